// Estimates how long each message has waited in both directions of one network path. That includes
// the two event loops, so the base is the lower quartile of the round trips. Pure. See
// journal/link-controller.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/units.h"

namespace pinkv {

class QueueDelayEstimator {
 public:
  struct Sample {
    Duration round_trip;
    // The incoming message's time of arrival minus its send time, by the two ends' unrelated
    // clocks. In microseconds, modulo 2^32.
    uint32_t incoming_delay = 0;
  };

  struct Estimate {
    Duration incoming_delay;
    Duration outgoing_delay;
  };

  // Returns nullopt until the first window of samples has given a base.
  std::optional<Estimate> RecordSample(MonotonicTime now, Sample sample);

 private:
  void FinishWindow(MonotonicTime now);
  // The lowest quartile of the last one or two periods.
  Duration GetBaseRoundTrip() const { return std::min(min_round_trip_, previous_min_round_trip_); }

  std::vector<Sample> window_;
  MonotonicTime window_start_;
  MonotonicTime period_start_;
  Duration min_round_trip_ = Duration::max();
  Duration previous_min_round_trip_ = Duration::max();
  // Of the last window without a queue, so that the clocks drift for only as long as a queue lasts.
  uint32_t base_incoming_delay_ = 0;
};

}  // namespace pinkv
