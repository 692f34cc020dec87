#include "cluster/replication/speculation_throttle.h"

#include <algorithm>

namespace pinkv {
namespace {

// Half of the delay at which a replica refuses a batch.
constexpr Duration kMaxAckLatency = 100ms;
// After a refusal, this many bytes are sent without speculation for each repeated one.
constexpr uint64_t kBackoffFactor = 16;
// Applies if the write rate has fallen since the refusal.
constexpr Duration kMaxBackoffDuration = 60s;

}  // namespace

bool SpeculationThrottle::AllowsSpeculation(MonotonicTime now) const {
  const bool is_lagging = ack_latency_ > kMaxAckLatency || durable_address_ < large_payload_end_ ||
                          (timed_payload_ && now - timed_payload_->send_time > kMaxAckLatency);
  return !is_lagging && (durable_address_ >= backoff_end_address_ || now >= backoff_end_time_);
}

void SpeculationThrottle::RecordSend(MonotonicTime now, LogAddress begin, LogAddress end) {
  if (!timed_payload_) timed_payload_ = Payload{now, end};
  // A backlog enters the socket's buffers at once, long before its latency can be measured.
  if (end - begin > kMaxSpeculativeBytes) large_payload_end_ = end;
}

void SpeculationThrottle::RecordAck(MonotonicTime now, LogAddress durable_address) {
  durable_address_ = durable_address;
  if (!timed_payload_ || durable_address < timed_payload_->end) return;
  ack_latency_ = now - timed_payload_->send_time;
  timed_payload_.reset();
}

void SpeculationThrottle::RecordRewind(MonotonicTime now, LogAddress refused_address,
                                       LogAddress sent_end) {
  const uint64_t repeated_bytes = std::max(sent_end, refused_address) - refused_address;
  backoff_end_address_ = sent_end + kBackoffFactor * repeated_bytes;
  backoff_end_time_ = now + kMaxBackoffDuration;
}

}  // namespace pinkv
