// Ownership of concurrently running tasks.
#pragma once

#include <coroutine>
#include <exception>

#include "runtime/async/executor.h"
#include "runtime/async/task.h"

namespace pinkv {

// Owns spawned tasks and cancels them when destroyed. As a class member, declare it last, so that
// the tasks are destroyed before the members that they use.
class TaskScope {
 public:
  // The tasks belong to `group`, which may be null.
  explicit TaskScope(Executor& executor, SchedulingGroup* group = nullptr)
      : executor_(executor), group_(group) {}
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { CancelAll(); }

  // Queues `task`; it starts after the caller suspends.
  void Spawn(Task<> task) { RunRoot(*this, std::move(task)); }

  // Destroys every unfinished task, newest first. None of them may be the caller.
  void CancelAll() {
    while (!roots_.empty()) std::coroutine_handle<Promise>::from_promise(roots_.back()).destroy();
  }

  bool empty() const { return roots_.empty(); }

 private:
  struct Promise;
  struct Root {
    using promise_type = Promise;
  };

  struct StartAwaiter : Waiter {
    explicit StartAwaiter(Executor& executor) : Waiter(executor, nullptr) {}
    void await_suspend(std::coroutine_handle<Promise> handle) {
      Waiter::await_suspend(handle);
      handle.promise().executor.Start(*this, handle.promise().group);
    }
  };

  struct Promise : IntrusiveListHook, PoolAllocated {
    Promise(TaskScope& scope, Task<>& /*task*/) : executor(scope.executor_), group(scope.group_) {
      scope.roots_.push_back(*this);
    }
    Root get_return_object() { return {}; }
    StartAwaiter initial_suspend() noexcept { return StartAwaiter(executor); }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() noexcept { std::terminate(); }

    Executor& executor;
    SchedulingGroup* group;
  };

  static Root RunRoot(TaskScope& /*scope*/, Task<> task) { co_await task; }

  Executor& executor_;
  SchedulingGroup* group_;
  IntrusiveList<Promise> roots_;
};

}  // namespace pinkv
