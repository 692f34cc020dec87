// The rate that a repair gets from one resource however much that delays commits, unless the
// resource is too slow for it. See journal/urgent-repairs.md.
//
// A saturated resource has a standing queue, which delays every sample. Throttles and noise delay
// only some. So only the lowest delay of a window counts.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/units.h"

namespace pinkv {

// A pure state machine. Rates are in bytes per second. `now` never decreases.
class RepairFloor {
 public:
  // It is 80% of a link of 500 Mbit/s.
  static constexpr double kMaxRate = 48'000'000;
  static constexpr double kMinRate = kMaxRate / 6;

  explicit RepairFloor(Duration saturated_delay) : saturated_delay_(saturated_delay) {}

  // A new repair starts low: on a slow link, the first window at kMaxRate would fill the queue.
  void RecordRepairActivity(MonotonicTime now) {
    if (!activity_time_ || now - *activity_time_ > kIdleTimeout) {
      ramp_ = {now, kMinRate, kStartIncreasePerSecond};
    }
    activity_time_ = now;
  }

  void RecordDelay(MonotonicTime now, Duration delay) {
    // The start is too steep for two windows of evidence, so it pauses while samples are delayed.
    const MonotonicTime previous_time = std::exchange(sample_time_, now);
    if (delay >= saturated_delay_ && ramp_.increase_per_second == kStartIncreasePerSecond) {
      ramp_ = {now, GetRate(previous_time), kStartIncreasePerSecond};
    }
    min_delay_ = std::min(min_delay_, delay);
    if (now - window_start_ < kWindowDuration) return;
    const bool had_repair = activity_time_ >= std::exchange(window_start_, now);
    const Duration current = std::exchange(min_delay_, Duration::max());
    const Duration previous = std::exchange(previous_min_delay_, current);
    // One stall can fill a window, and a queue that drains needs no further decrease.
    if (had_repair && previous >= saturated_delay_ / 2 && current >= saturated_delay_ &&
        current >= previous / 10 * 9) {
      ramp_ = {now, std::max(kMinRate, kDecreaseRatio * GetRate(now)), kIncreasePerSecond};
    }
  }

  double GetRate(MonotonicTime now) const {
    // The scheduler records a period at its end, and may then ask for the rate at its start.
    const double seconds = ToFractionalSeconds(now - std::min(now, ramp_.start_time));
    return std::min(kMaxRate, ramp_.start_rate + ramp_.increase_per_second * seconds);
  }

  // True until the rate has recovered from a decrease.
  bool IsReduced(MonotonicTime now) const {
    return ramp_.increase_per_second == kIncreasePerSecond && GetRate(now) < kMaxRate;
  }

 private:
  static constexpr Duration kWindowDuration = 100ms;
  static constexpr Duration kIdleTimeout = 10s;
  static constexpr double kDecreaseRatio = 0.75;
  static constexpr double kStartIncreasePerSecond = 20'000'000;
  static constexpr double kIncreasePerSecond = 1'000'000;

  struct Ramp {
    MonotonicTime start_time;
    double start_rate = kMinRate;
    double increase_per_second = 0;
  };

  Duration saturated_delay_;
  std::optional<MonotonicTime> activity_time_;
  MonotonicTime sample_time_;
  MonotonicTime window_start_;
  Duration min_delay_ = Duration::max();
  Duration previous_min_delay_{};
  Ramp ramp_;
};

}  // namespace pinkv
