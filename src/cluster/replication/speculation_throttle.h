// Decides whether one replica's stream may carry speculative batches. A pure state machine.
//
// A replica that refuses a batch ignores all that was sent behind it, so a refusal repeats the
// stream's whole backlog. A replica therefore gets no such batch while it would arrive late, and
// refusals of any cause repeat only a small share of the bytes. No safety property depends on this.
// See journal/bug-565-refused-speculative-batches-fill-a-link.md.
#pragma once

#include <optional>

#include "base/identifiers.h"
#include "base/units.h"

namespace pinkv {

// Beyond this size the transfer takes longer than the round, and the copy would stall the loop.
inline constexpr size_t kMaxSpeculativeBytes = 256 * kKiB;

class SpeculationThrottle {
 public:
  bool AllowsSpeculation(MonotonicTime now) const;

  // A payload from `begin` to `end`, whether speculative or not.
  void RecordSend(MonotonicTime now, LogAddress begin, LogAddress end);
  void RecordAck(MonotonicTime now, LogAddress durable_address);
  // The replica has ignored the log from `refused_address` to `sent_end`, which is sent again.
  void RecordRewind(MonotonicTime now, LogAddress refused_address, LogAddress sent_end);

 private:
  struct Payload {
    MonotonicTime send_time;
    LogAddress end;
  };

  LogAddress durable_address_;
  // One payload at a time measures the latency of acknowledgements.
  std::optional<Payload> timed_payload_;
  Duration ack_latency_{};
  LogAddress large_payload_end_;
  // Reaching either ends the backoff after a refusal.
  LogAddress backoff_end_address_;
  MonotonicTime backoff_end_time_;
};

}  // namespace pinkv
