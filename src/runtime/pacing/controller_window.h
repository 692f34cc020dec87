// What the disk's and the link's controllers share: the window between two of their decisions, with
// its background throughput, and the shape of their growth.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "base/units.h"

namespace pinkv {

// A rate is known to be safe only if this fraction of it is used.
inline constexpr double kMinRateUtilization = 0.7;

// Growth is proportional to the relative distance from the last congested rate.
struct GrowthGains {
  double below_congested_rate;
  double above_congested_rate;

  double ComputeGrowth(double rate, double congested_rate) const {
    const double distance = 1 - congested_rate / rate;
    return std::abs(distance) * (distance < 0 ? below_congested_rate : above_congested_rate);
  }
};

// Pure. Rates are in bytes per second. `now` never decreases.
class ControllerWindow {
 public:
  void RecordBackgroundBytes(double byte_count) { byte_count_ += byte_count; }

  // True while there is no foreground work to protect.
  bool IsIdle(MonotonicTime now) const {
    return !last_sample_time_ || now - *last_sample_time_ > kIdleTimeout;
  }

  // Of foreground work that took `duration`. After an idle period it has competed with unpaced
  // work, and says nothing about the rate: then a new window starts, and the result is false.
  bool RecordSample(MonotonicTime now, Duration duration) {
    const bool was_idle = IsIdle(now - duration);
    last_sample_time_ = now;
    if (was_idle) Restart(now);
    return !was_idle;
  }

  // Measures the throughput, and starts the next window.
  void Finish(MonotonicTime now) {
    SetThroughput(byte_count_ / ToFractionalSeconds(now - start_time_));
    Restart(now);
  }
  void SetThroughput(double rate) { previous_throughput_ = std::exchange(throughput_, rate); }

  MonotonicTime start_time() const { return start_time_; }
  // Of the last finished window.
  double throughput() const { return throughput_; }
  // The higher one of the last two.
  double GetRecentThroughput() const { return std::max(throughput_, previous_throughput_); }
  // Whether background work has used more than `min_rate`, which it gets whatever the latency is.
  bool IsActive(double min_rate) const { return GetRecentThroughput() > 1.01 * min_rate; }

 private:
  static constexpr Duration kIdleTimeout = 500ms;

  void Restart(MonotonicTime now) {
    start_time_ = now;
    byte_count_ = 0;
  }

  std::optional<MonotonicTime> last_sample_time_;
  MonotonicTime start_time_;
  double byte_count_ = 0;
  double throughput_ = 0;
  double previous_throughput_ = 0;
};

}  // namespace pinkv
