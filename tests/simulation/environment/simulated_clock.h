// Virtual time and the events that advance it.
#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "base/units.h"

namespace pinkv {

class SimulatedClock {
 public:
  using Callback = std::move_only_function<void()>;

  MonotonicTime now() const { return now_; }

  // Events with equal times run in scheduling order. A time in the past means now.
  void ScheduleAt(MonotonicTime time, Callback callback);
  void ScheduleAfter(Duration delay, Callback callback) {
    ScheduleAt(now_ + delay, std::move(callback));
  }

  // Runs the earliest event. If none is due by `deadline`, advances to it and returns false.
  bool RunNextEvent(MonotonicTime deadline);
  bool has_events() const { return !events_.empty(); }

 private:
  // Callbacks stay outside the heap, so that sifting moves 24 trivially copyable bytes.
  struct Event {
    MonotonicTime time;
    uint64_t sequence;
    size_t callback_index;

    auto operator<=>(const Event&) const = default;
  };

  // Not zero, so that a default-constructed MonotonicTime is long past, as on a real machine.
  MonotonicTime now_{24h};
  uint64_t next_sequence_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Callback> callbacks_;
  std::vector<size_t> free_indexes_;
};

// The time that `count` units take at `count_per_second`; 0 means unlimited.
inline Duration ComputeServiceTime(uint64_t count, uint64_t count_per_second) {
  return Duration(count_per_second == 0 ? 0 : count * std::nano::den / count_per_second);
}

}  // namespace pinkv
