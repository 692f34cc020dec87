// Synchronization between tasks of one event loop. Nothing here is thread-safe.
#pragma once

#include <cstddef>
#include <memory>

#include "runtime/async/executor.h"
#include "runtime/async/task.h"

namespace pinkv {

// A condition variable: `while (!condition) co_await notifier.Wait();`. A task that still waits
// when the notifier is destroyed is never woken by it.
class Notifier {
 public:
  explicit Notifier(Executor& executor) : executor_(executor) {}

  // The co_await yields false if `deadline` passed first.
  [[nodiscard]] Waiter Wait(MonotonicTime deadline = kNoDeadline) {
    return {executor_, &waiters_, deadline};
  }
  [[nodiscard]] Waiter WaitFor(Duration timeout) { return Wait(executor_.Now() + timeout); }

  void NotifyAll() {
    while (!waiters_.empty()) executor_.Wake(waiters_.front());
  }

 private:
  Executor& executor_;
  IntrusiveList<Waiter> waiters_;
};

// Limits concurrency; with one permit it is a mutex. It must outlive its permits.
class Semaphore {
 public:
  struct Releaser {
    void operator()(Semaphore* semaphore) const {
      ++semaphore->available_count_;
      semaphore->released_.NotifyAll();
    }
  };
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  Semaphore(Executor& executor, size_t permit_count)
      : available_count_(permit_count), released_(executor) {}

  Task<Permit> Acquire() {
    while (available_count_ == 0) co_await released_.Wait();
    --available_count_;
    co_return Permit(this);
  }

 private:
  size_t available_count_;
  Notifier released_;
};

}  // namespace pinkv
