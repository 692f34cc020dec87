// Running tasks concurrently: first result, timeout, all results. The tasks belong to the
// caller's scheduling group.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "base/result.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"

namespace pinkv {

// Returns the result of the task that finishes first and cancels the other.
template <typename T>
Task<T> Race(Executor& executor, Task<T> first, Task<T> second) {
  std::optional<T> result;
  Notifier finished(executor);
  const auto run = [&](Task<T> task) -> Task<> {
    T value = co_await task;
    if (!result) result.emplace(std::move(value));
    finished.NotifyAll();
  };
  TaskScope scope(executor, executor.current_group());
  scope.Spawn(run(std::move(first)));
  scope.Spawn(run(std::move(second)));
  co_await finished.Wait();
  co_return std::move(*result);
}

// Runs `task` in `group` instead of the caller's.
template <typename T>
Task<T> RunInGroup(Executor& executor, SchedulingGroup& group, Task<T> task) {
  std::optional<T> result;
  Notifier finished(executor);
  const auto run = [&]() -> Task<> {
    result.emplace(co_await task);
    finished.NotifyAll();
  };
  TaskScope scope(executor, &group);
  scope.Spawn(run());
  co_await finished.Wait();
  co_return std::move(*result);
}

// Cancels `task` and fails with kTimeout if it has not finished after `timeout`.
template <typename T>
Task<Result<T>> WithTimeout(Executor& executor, Duration timeout, Task<Result<T>> task) {
  const auto expire = [&]() -> Task<Result<T>> {
    co_await executor.Sleep(timeout);
    co_return MakeError(ErrorCode::kTimeout, "timed out after {} ms", timeout / 1ms);
  };
  co_return co_await Race(executor, std::move(task), expire());
}

// Runs function(0) to function(count - 1), started in order and at most `concurrency` at a time.
// The first error cancels the rest and is returned.
inline Task<Status> RunConcurrently(Executor& executor, size_t count, size_t concurrency,
                                    std::function<Task<Status>(size_t)> function) {
  Status status;
  size_t next_index = 0;
  size_t worker_count = std::min(count, concurrency);
  Notifier finished(executor);
  const auto run_worker = [&]() -> Task<> {
    while (status && next_index < count) {
      Status result = co_await function(next_index++);
      if (status) status = std::move(result);
    }
    --worker_count;
    finished.NotifyAll();
  };
  TaskScope scope(executor, executor.current_group());
  for (size_t index = 0; index < worker_count; ++index) scope.Spawn(run_worker());
  while (status && worker_count > 0) co_await finished.Wait();
  co_return status;
}

}  // namespace pinkv
