// Measures a log stream's round trip from timestamps that its two ends echo, and reports it to the
// background scheduler. The time that an end holds a timestamp, such as for a disk write, does not
// count, so what remains is the queueing in the links and the event loops. A
// QueueDelayEstimator tells the two apart.
#pragma once

#include <optional>

#include "cluster/membership/messages.h"
#include "cluster/membership/timeouts.h"
#include "runtime/pacing/background_scheduler.h"
#include "runtime/pacing/queue_delay_estimator.h"

namespace pinkv {

class RoundTripMeter {
 public:
  RoundTripMeter(Runtime& runtime, BackgroundScheduler& scheduler)
      : runtime_(runtime), scheduler_(scheduler) {}

  StreamTimestamps MakeTimestamps() const {
    const uint32_t now = ReadClock();
    return {now, peer_offset_.transform([now](uint32_t offset) { return now + offset; })};
  }

  // Only a message that clients wait for is reported, so an idle shard slows nothing. Nobody waited
  // for one that took clearly longer than `max_round_trip`, so it is not echoed either. A shortened
  // sample would hide the queue that the node's other streams see. Returns what it has reported.
  std::optional<Duration> RecordTimestamps(const StreamTimestamps& timestamps,
                                           bool has_waiting_clients,
                                           Duration max_round_trip = kPeerTimeout) {
    const uint32_t now = ReadClock();
    peer_offset_ = timestamps.send_time - now;
    if (!has_waiting_clients || !timestamps.echoed_time) return std::nullopt;
    const Duration round_trip = std::chrono::microseconds(now - *timestamps.echoed_time);
    // A longer one means that a process was paused.
    if (round_trip >= kPeerTimeout) return std::nullopt;
    if (round_trip > max_round_trip + kMaxRoundTripExcess) {
      peer_offset_.reset();
      return std::nullopt;
    }
    if (const auto queues = queue_estimator_.RecordSample(
            runtime_.Now(), {round_trip, now - timestamps.send_time})) {
      scheduler_.ReportQueueDelay(LinkDirection::kIncoming, queues->incoming_delay);
      scheduler_.ReportQueueDelay(LinkDirection::kOutgoing, queues->outgoing_delay);
    }
    scheduler_.ReportRoundTrip(runtime_, round_trip);
    return round_trip;
  }

 private:
  static constexpr Duration kMaxRoundTripExcess = 1ms;

  uint32_t ReadClock() const {
    return static_cast<uint32_t>((runtime_.Now() - MonotonicTime{}) / 1us);
  }

  Runtime& runtime_;
  BackgroundScheduler& scheduler_;
  std::optional<uint32_t> peer_offset_;
  QueueDelayEstimator queue_estimator_;
};

}  // namespace pinkv
