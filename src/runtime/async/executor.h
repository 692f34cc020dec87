// Run queues and timers of one event loop. The io_uring loop and the simulator both drive it.
//
// Only the loop's thread uses an Executor. A task is always resumed from the run queue, never from
// inside the call that wakes it, so code between two co_awaits is atomic.
//
// A woken task runs in the next turn, whatever its group. Tasks that yield compete: their groups
// get shares of the measured time in proportion to their weights. See journal/loop-scheduling.md.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include <coroutine>
#include <cstdint>
#include <optional>

#include "base/units.h"

namespace pinkv {

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
// Base class for elements of an IntrusiveList. An element leaves its list when destroyed.
using IntrusiveListHook = boost::intrusive::list_base_hook<AutoUnlink>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

inline constexpr MonotonicTime kNoDeadline = MonotonicTime::max();

class Executor;
class SchedulingGroup;

// Awaiter that suspends a task until Executor::Wake or a deadline. Destroying it deregisters it.
class Waiter : public IntrusiveListHook {
 public:
  // While suspended, the waiter is an element of `list`, unless that is null.
  Waiter(Executor& executor, IntrusiveList<Waiter>* list, MonotonicTime deadline = kNoDeadline)
      : executor_(executor), list_(list), deadline_(deadline) {}
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle);
  // False if the deadline resumed the task.
  bool await_resume() const noexcept { return !timed_out_; }

  bool operator<(const Waiter& other) const { return deadline_ < other.deadline_; }

 private:
  friend class Executor;
  using TimerHook = boost::intrusive::set_member_hook<AutoUnlink>;

  Executor& executor_;
  IntrusiveList<Waiter>* list_;
  MonotonicTime deadline_;
  TimerHook timer_hook_;
  std::coroutine_handle<> handle_;
  SchedulingGroup* group_ = nullptr;
  uint32_t suspension_turn_ = 0;
  bool timed_out_ = false;
};

// Tasks that share one portion of a busy loop's time. It outlives them. A task joins it through the
// TaskScope that spawns it.
class SchedulingGroup : public IntrusiveListHook {
 public:
  // Also the weight of the tasks without a group, and that of I/O and woken tasks together.
  static constexpr uint32_t kDefaultWeight = 100;

  explicit SchedulingGroup(uint32_t weight = kDefaultWeight) : weight_(weight) {}

  void set_weight(uint32_t weight) { weight_ = weight; }
  // The total time for which its tasks have run after a yield.
  Duration yielded_time() const { return yielded_time_; }

 private:
  friend class Executor;

  uint32_t weight_;
  // Time used, scaled by kDefaultWeight / weight_. The group with the lowest value runs next.
  Duration virtual_time_{};
  Duration yielded_time_{};
  IntrusiveList<Waiter> yielded_;
};

class Executor {
 public:
  Executor() = default;
  Executor(const Executor&) = delete;
  Executor& operator=(const Executor&) = delete;
  virtual ~Executor() = default;

  // The clock may stop while the machine is paused, so no safety property may depend on it.
  virtual MonotonicTime Now() const = 0;

  [[nodiscard]] Waiter SleepUntil(MonotonicTime deadline) { return {*this, nullptr, deadline}; }
  [[nodiscard]] Waiter Sleep(Duration duration) { return SleepUntil(Now() + duration); }
  // Resumes when the task's group is next entitled to the loop, which is in this turn only if other
  // work has had more than its share. Long computations call it after a fixed amount of work (about
  // 100 microseconds), counted in items: simulated time stands still.
  [[nodiscard]] Waiter Yield();
  // True if the running task has used its time slice. It reads the clock.
  bool IsTimeSliceOver() { return ReadStopwatch() >= slice_end_; }
  // True if a task that is about to start new work should yield first: its time slice is over, or
  // it would overtake the tasks of its group that have yielded.
  bool IsYieldDue() {
    return (!has_yielded_ && !GetYieldGroup().yielded_.empty()) || IsTimeSliceOver();
  }
  // That of the running task. Null if it has none.
  SchedulingGroup* current_group() const { return current_group_; }
  // Resumes in this turn once no other task is ready, before I/O is submitted. For batching.
  [[nodiscard]] Waiter WaitForEndOfTurn() { return {*this, &deferred_}; }
  // Resumes after the tasks that are woken now, and before those that they wake.
  [[nodiscard]] Waiter WaitForWokenTasks() { return {*this, &ready_}; }

  // Moves a suspended waiter to the run queue.
  void Wake(Waiter& waiter);
  // Wake for a task that has not started yet. `group` may be null.
  void Start(Waiter& waiter, SchedulingGroup* group) {
    waiter.group_ = group;
    Wake(waiter);
  }

 protected:
  // Runs woken tasks, then expired timers and yielded tasks, each with everything that they wake.
  // A message that has arrived therefore takes precedence over its timeout.
  void RunTurn();
  bool HasReadyTasks() const {
    return !ready_.empty() || !deferred_.empty() || !yielded_groups_.empty();
  }
  // Unlike Now(), it advances during a turn. Only differences are meaningful.
  virtual MonotonicTime ReadStopwatch() = 0;
  // kNoDeadline if no timer is set.
  MonotonicTime GetNextDeadline() const;

  // Requests one call of HandleActivation, when a task is next woken or suspended. It lets a driver
  // of many executors avoid polling them.
  void MarkIdle() { is_idle_ = true; }
  virtual void HandleActivation() {}

 private:
  friend class Waiter;

  SchedulingGroup& GetYieldGroup() {
    return current_group_ != nullptr ? *current_group_ : default_group_;
  }
  void RunWokenTasks();
  void RunYieldedTasks(MonotonicTime start_time, Duration minimum_duration);
  // Null if the turn should end. `is_minimum_spent` is true once only a deficit may prolong it.
  SchedulingGroup* SelectGroup(bool is_minimum_spent);
  void ResumeWoken(IntrusiveList<Waiter>& queue);
  void ResumeFirst(IntrusiveList<Waiter>& queue);
  // Charges the time since the previous call, and returns the stopwatch's reading.
  MonotonicTime SwitchChargedGroup(SchedulingGroup* group);
  void Charge(SchedulingGroup& group, Duration duration) const;
  void MarkActive();

  bool is_idle_ = false;
  IntrusiveList<Waiter> ready_;
  IntrusiveList<Waiter> deferred_;
  SchedulingGroup default_group_;
  // Is charged for everything but yielded tasks. Selecting it ends the turn.
  SchedulingGroup polling_group_;
  // Includes every group that has a yielded task.
  IntrusiveList<SchedulingGroup> yielded_groups_;
  // The virtual time of the last selected group. No group keeps credit from before it.
  Duration min_virtual_time_{};
  uint32_t turn_number_ = 0;
  SchedulingGroup* current_group_ = nullptr;
  bool has_yielded_ = false;  // Whether the running task was resumed from a yield.
  SchedulingGroup* charged_group_ = nullptr;
  MonotonicTime charge_start_;
  MonotonicTime slice_end_;
  // When yielded tasks last ran, if some are left. The loop does not sleep meanwhile.
  std::optional<MonotonicTime> busy_since_;
  boost::intrusive::multiset<
      Waiter, boost::intrusive::member_hook<Waiter, Waiter::TimerHook, &Waiter::timer_hook_>,
      boost::intrusive::constant_time_size<false>>
      timers_;
};

}  // namespace pinkv
