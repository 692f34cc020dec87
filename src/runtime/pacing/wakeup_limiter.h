// Limits how often a busy event loop wakes up, like the interrupt moderation of a network card.
// A wakeup costs as much CPU time as several requests. See journal/wakeup-interval.md.
#pragma once

#include <cstddef>

#include "base/units.h"

namespace pinkv {

class WakeupLimiter {
 public:
  // An `interval` of 0 never delays a wakeup.
  explicit WakeupLimiter(Duration interval) : interval_(interval) {}

  void RecordTurn(MonotonicTime start_time, size_t completion_count) {
    if (interval_ == 0s) return;
    window_completion_count_ += completion_count;
    if (const size_t interval_count = (start_time - window_start_) / interval_;
        interval_count >= kWindowIntervalCount) {
      is_busy_ = window_completion_count_ >= kBusyCompletionsPerInterval * interval_count;
      window_start_ = start_time;
      window_completion_count_ = 0;
    }
    earliest_wakeup_ = is_busy_ && completion_count > 0 ? start_time + interval_ : MonotonicTime{};
  }

  // Before this time, only timers wake the loop.
  MonotonicTime earliest_wakeup() const { return earliest_wakeup_; }

 private:
  static constexpr size_t kWindowIntervalCount = 32;
  // At a lower rate, waiting would add latency and save few wakeups.
  static constexpr size_t kBusyCompletionsPerInterval = 4;

  Duration interval_;
  MonotonicTime window_start_;
  size_t window_completion_count_ = 0;
  bool is_busy_ = false;
  MonotonicTime earliest_wakeup_;
};

}  // namespace pinkv
