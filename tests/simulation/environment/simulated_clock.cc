#include "simulation/environment/simulated_clock.h"

#include <algorithm>

namespace pinkv {

void SimulatedClock::ScheduleAt(MonotonicTime time, Callback callback) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const size_t index = free_indexes_.back();
  free_indexes_.pop_back();
  callbacks_[index] = std::move(callback);
  events_.push({std::max(time, now_), next_sequence_++, index});
}

bool SimulatedClock::RunNextEvent(MonotonicTime deadline) {
  if (events_.empty() || events_.top().time > deadline) {
    now_ = std::max(now_, deadline);
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  now_ = event.time;
  Callback callback = std::move(callbacks_[event.callback_index]);
  free_indexes_.push_back(event.callback_index);
  callback();
  return true;
}

}  // namespace pinkv
