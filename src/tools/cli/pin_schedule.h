// Decides when one thread is pinned to its CPU. See journal/cpu-pinning.md.
//
// The kernel cannot move a pinned thread away from a competitor. So a pin ends as soon as the
// thread waits for its CPU, and pins become rare while that happens often. Any other pin
// expires, which lets the kernel correct what causes no wait, such as a busy sibling of the core.
#pragma once

#include "base/units.h"

namespace pinkv {

// A pure state machine. `now` never decreases.
class PinSchedule {
 public:
  struct Sample {
    // The thread's total time in a run queue. The kernel adds a wait only when it has ended.
    Duration run_delay{};
    // The thread is runnable, but has not run since the previous sample.
    bool is_starved = false;
  };

  // For an unpinned thread. Returns whether it has been busy enough since the last decision.
  bool IsPinDue(MonotonicTime now, Duration cpu_time);
  void StartPin(MonotonicTime now, Duration run_delay);
  // For a pinned thread. Returns false if the pin ends.
  bool ContinuePin(MonotonicTime now, const Sample& sample);

 private:
  // The load is measured from here on.
  MonotonicTime window_start_;
  Duration window_start_cpu_time_{};
  MonotonicTime next_decision_time_;
  Duration retry_delay_{};

  MonotonicTime sample_time_;
  Duration run_delay_{};
  Duration excess_run_delay_{};
};

}  // namespace pinkv
