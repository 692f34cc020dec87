// Threads for blocking calls and long computations.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "runtime/async/job_queue.h"
#include "runtime/async/runtime.h"
#include "runtime/async/synchronization.h"

namespace pinkv {

// Belongs to one event loop. Threads start on demand. Destruction waits for the submitted calls.
class WorkerPool {
 public:
  WorkerPool(Runtime& runtime, size_t max_thread_count)
      : runtime_(runtime), jobs_(max_thread_count) {}

  // Returns the result of calling `function` on a worker thread. It owns its captures, because
  // cancelling the task does not interrupt it. It is skipped if it has not started by then.
  template <typename Function, typename T = std::invoke_result_t<Function>>
  Task<T> RunBlocking(Function function) {
    struct Call {
      explicit Call(Executor& executor) : finished(executor) {}
      Notifier finished;
      std::optional<T> result;
    };
    const auto call = std::make_shared<Call>(runtime_);
    Submit([this, weak_call = std::weak_ptr(call), function = std::move(function)]() mutable {
      std::shared_ptr<Call> started = weak_call.lock();
      if (!started) return;
      started->result.emplace(function());
      runtime_.Post([started = std::move(started)] { started->finished.NotifyAll(); });
    });
    co_await call->finished.Wait();
    co_return std::move(*call->result);
  }

  // Implements Runtime::RunOnWorker.
  Task<> RunComputation(std::function<void(const std::stop_token&)> function);
  // Calls `job` on a worker thread.
  void Submit(std::move_only_function<void()> job) { jobs_.Submit(std::move(job)); }

 private:
  Runtime& runtime_;
  JobQueue jobs_;
};

}  // namespace pinkv
