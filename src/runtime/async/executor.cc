#include "runtime/async/executor.h"

#include <algorithm>

namespace pinkv {

// A turn starts new work for this long before it polls for I/O. It goes on while a group has had
// less than its share, but not for more than kMaxYieldedDuration.
constexpr Duration kTurnDuration = 1ms;
constexpr Duration kMaxYieldedDuration = 4ms;
// How long a task that has waited for its group's share runs before the next one does.
constexpr Duration kTimeSlice = 200us;
// A smaller deficit is not worth a step, which takes about this long.
constexpr Duration kMinDeficit = 100us;
// Bounds the charge for a pause of the thread.
constexpr Duration kMaxVirtualTimeLead = 10ms;

void Waiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  group_ = executor_.current_group_;
  suspension_turn_ = executor_.turn_number_;
  if (list_ != nullptr) list_->push_back(*this);
  if (deadline_ != kNoDeadline) executor_.timers_.insert(*this);
  executor_.MarkActive();
}

void Executor::MarkActive() {
  if (is_idle_) [[unlikely]] {
    is_idle_ = false;
    HandleActivation();
  }
}

void Executor::Wake(Waiter& waiter) {
  waiter.unlink();
  waiter.timer_hook_.unlink();
  ready_.push_back(waiter);
  MarkActive();
}

Waiter Executor::Yield() {
  SchedulingGroup& group = GetYieldGroup();
  if (!group.is_linked()) {
    group.virtual_time_ = std::max(group.virtual_time_, min_virtual_time_);
    yielded_groups_.push_back(group);
  }
  return {*this, &group.yielded_};
}

void Executor::RunTurn() {
  ++turn_number_;
  const MonotonicTime start_time = ReadStopwatch();
  slice_end_ = start_time + kTurnDuration;
  if (yielded_groups_.empty()) {
    min_virtual_time_ = std::max(min_virtual_time_, polling_group_.virtual_time_);
  }
  RunWokenTasks();

  const MonotonicTime now = Now();
  while (!timers_.empty() && timers_.begin()->deadline_ <= now) {
    timers_.begin()->timed_out_ = true;
    Wake(*timers_.begin());
  }
  RunWokenTasks();

  const MonotonicTime woken_end_time = SwitchChargedGroup(nullptr);
  Charge(polling_group_, woken_end_time - busy_since_.value_or(start_time));
  RunYieldedTasks(woken_end_time, start_time + kTurnDuration - woken_end_time);
  busy_since_ = SwitchChargedGroup(nullptr);

  while (!deferred_.empty()) {
    ResumeWoken(deferred_);
    RunWokenTasks();
  }
  if (charged_group_ != nullptr) SwitchChargedGroup(nullptr);
  current_group_ = nullptr;
  yielded_groups_.remove_if([](const SchedulingGroup& group) { return group.yielded_.empty(); });
  if (yielded_groups_.empty()) busy_since_.reset();
}

void Executor::RunWokenTasks() {
  has_yielded_ = false;
  while (!ready_.empty()) ResumeWoken(ready_);
}

void Executor::ResumeWoken(IntrusiveList<Waiter>& queue) {
  if (queue.front().group_ != charged_group_) SwitchChargedGroup(queue.front().group_);
  ResumeFirst(queue);
}

// The first task runs whatever `minimum_duration` is.
void Executor::RunYieldedTasks(MonotonicTime start_time, Duration minimum_duration) {
  for (MonotonicTime now = start_time; now - start_time < kMaxYieldedDuration;) {
    SchedulingGroup* group = SelectGroup(now > start_time && now - start_time >= minimum_duration);
    if (group == nullptr) return;
    min_virtual_time_ = std::max(min_virtual_time_, group->virtual_time_);
    charged_group_ = group;
    slice_end_ = now + kTimeSlice;
    has_yielded_ = true;
    ResumeFirst(group->yielded_);
    RunWokenTasks();
    now = SwitchChargedGroup(nullptr);
  }
}

// A task that has yielded in this turn runs again only to make up for a deficit. Otherwise a
// background computation would delay the requests that arrive at an idle loop.
SchedulingGroup* Executor::SelectGroup(bool is_minimum_spent) {
  SchedulingGroup* next = nullptr;
  bool has_task_from_earlier_turn = false;
  yielded_groups_.remove_if([](const SchedulingGroup& group) { return group.yielded_.empty(); });
  for (SchedulingGroup& group : yielded_groups_) {
    has_task_from_earlier_turn |= group.yielded_.front().suspension_turn_ != turn_number_;
    if (next == nullptr || group.virtual_time_ < next->virtual_time_) next = &group;
  }
  if (next == nullptr || (has_task_from_earlier_turn && !is_minimum_spent)) return next;
  return next->virtual_time_ + kMinDeficit < polling_group_.virtual_time_ ? next : nullptr;
}

void Executor::ResumeFirst(IntrusiveList<Waiter>& queue) {
  const std::coroutine_handle<> handle = queue.front().handle_;
  current_group_ = queue.front().group_;
  queue.pop_front();
  handle.resume();
}

MonotonicTime Executor::SwitchChargedGroup(SchedulingGroup* group) {
  const MonotonicTime now = ReadStopwatch();
  if (charged_group_ != nullptr) Charge(*charged_group_, now - charge_start_);
  charged_group_ = group;
  return charge_start_ = now;
}

void Executor::Charge(SchedulingGroup& group, Duration duration) const {
  group.yielded_time_ += duration;
  group.virtual_time_ = std::min(std::max(group.virtual_time_, min_virtual_time_) +
                                     duration * SchedulingGroup::kDefaultWeight / group.weight_,
                                 min_virtual_time_ + kMaxVirtualTimeLead);
}

MonotonicTime Executor::GetNextDeadline() const {
  return timers_.empty() ? kNoDeadline : timers_.begin()->deadline_;
}

}  // namespace pinkv
