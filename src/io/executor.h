// Run queues and timers of one event loop. The io_uring loop and the simulator both drive it.
//
// Only the loop's thread uses an Executor. A task is always resumed from the run queue, never from
// inside the call that wakes it, so code between two co_awaits is atomic.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include <coroutine>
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
  bool timed_out_ = false;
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
  // Resumes in the next turn, after the loop has polled for I/O. Long computations call it after
  // a fixed amount of work (about 100 microseconds), counted in items: simulated time stands still.
  [[nodiscard]] Waiter Yield() { return {*this, &yielded_}; }
  // Resumes in this turn once no other task is ready, before I/O is submitted. For batching.
  [[nodiscard]] Waiter WaitForEndOfTurn() { return {*this, &deferred_}; }

  // Moves a suspended waiter to the run queue.
  void Wake(Waiter& waiter);

 protected:
  // Runs woken tasks, then expired timers and yielded tasks, each with everything that they wake.
  // A message that has arrived therefore takes precedence over its timeout.
  void RunTurn();
  bool HasReadyTasks() const { return !ready_.empty() || !yielded_.empty() || !deferred_.empty(); }
  // kNoDeadline if no timer is set.
  MonotonicTime GetNextDeadline() const;

  // Requests one call of HandleActivation, when a task is next woken or suspended. It lets a driver
  // of many executors avoid polling them.
  void MarkIdle() { is_idle_ = true; }
  virtual void HandleActivation() {}

 private:
  friend class Waiter;

  static void ResumeFirst(IntrusiveList<Waiter>& queue);
  void MarkActive();

  bool is_idle_ = false;
  IntrusiveList<Waiter> ready_;
  IntrusiveList<Waiter> deferred_;
  IntrusiveList<Waiter> yielded_;
  boost::intrusive::multiset<
      Waiter, boost::intrusive::member_hook<Waiter, Waiter::TimerHook, &Waiter::timer_hook_>,
      boost::intrusive::constant_time_size<false>>
      timers_;
};

}  // namespace pinkv
