// Runs tasks that must not be destroyed while suspended, because the kernel uses their memory.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <set>

#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"

namespace pinkv {

class CancellationShield {
 public:
  // Counts in MeasureOldestOperation while it exists.
  struct TrackedOperation : IntrusiveListHook {
    explicit TrackedOperation(CancellationShield& shield) : start_time(shield.executor_.Now()) {
      shield.operations_.push_back(*this);
    }
    MonotonicTime start_time;
  };

  explicit CancellationShield(Executor& executor)
      : executor_(executor), abandoned_task_finished_(executor), scope_(executor) {}

  // Returns the result of `task`. If the caller is cancelled, `task` is abandoned: it runs to
  // completion and its result is dropped. It must therefore own its arguments.
  template <typename T>
  Task<T> RunToCompletion(Task<T> task) {
    const auto call = std::make_shared<Call<T>>(executor_);
    scope_.Spawn(StoreResult(call, std::move(task)));
    const absl::Cleanup abandon = [&] {
      if (call->result) return;
      call->abandonment_id = ++abandonment_count_;
      abandoned_ids_.insert(call->abandonment_id);
    };
    co_await call->finished.Wait();
    co_return std::move(*call->result);
  }

  // Waits for the tasks that were abandoned before this call.
  Task<> WaitForAbandonedTasks() {
    const uint64_t last_id = abandonment_count_;
    while (!abandoned_ids_.empty() && *abandoned_ids_.begin() <= last_id) {
      co_await abandoned_task_finished_.Wait();
    }
  }

  // The age of the oldest running task or TrackedOperation; 0 without any.
  Duration MeasureOldestOperation() const {
    return operations_.empty() ? Duration{} : executor_.Now() - operations_.front().start_time;
  }

  // Must be true at destruction.
  bool empty() const { return scope_.empty(); }

 private:
  template <typename T>
  struct Call {
    explicit Call(Executor& executor) : finished(executor) {}
    Notifier finished;
    std::optional<T> result;
    uint64_t abandonment_id = 0;
  };

  template <typename T>
  Task<> StoreResult(std::shared_ptr<Call<T>> call, Task<T> task) {
    const TrackedOperation operation(*this);
    call->result.emplace(co_await task);
    call->finished.NotifyAll();
    if (abandoned_ids_.erase(call->abandonment_id) > 0) abandoned_task_finished_.NotifyAll();
  }

  Executor& executor_;
  IntrusiveList<TrackedOperation> operations_;  // Oldest first.
  uint64_t abandonment_count_ = 0;
  std::set<uint64_t> abandoned_ids_;
  Notifier abandoned_task_finished_;
  TaskScope scope_;
};

}  // namespace pinkv
