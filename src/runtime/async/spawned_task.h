// The bridge from synchronous code to a task.
#pragma once

#include <type_traits>

#include "runtime/async/task_scope.h"

namespace pinkv {

// Spawns a task and keeps its result for the code that drives the loop. Destruction cancels it.
template <typename T>
class SpawnedTask {
 public:
  SpawnedTask(Executor& executor, Task<T> task) : scope_(executor) {
    scope_.Spawn(StoreResult(std::move(task)));
  }

  bool is_finished() const { return scope_.empty(); }
  // Requires is_finished().
  T TakeResult() { return result_.TakeValue(); }

 private:
  Task<> StoreResult(Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
    } else {
      result_.return_value(co_await task);
    }
  }

  TaskResult<T> result_;
  TaskScope scope_;
};

}  // namespace pinkv
