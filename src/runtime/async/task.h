// The coroutine type.
//
// A Task starts when it is awaited or spawned. Destroying a suspended Task cancels it: its frame
// and the frames it awaits are destroyed, and their destructors run. Consequences:
//   - Any co_await may be the last statement to run. Restore invariants in destructors.
//   - A task must never destroy itself or an ancestor. It notifies the owner, which destroys it.
//   - Cancellation does not withdraw an operation that the kernel or a peer already has.
//   - Reference and view parameters must outlive the task. That holds for `co_await F(argument)`;
//     a spawned task takes its arguments by value. A capturing lambda must outlive its task too.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "runtime/async/memory_pool.h"

namespace pinkv {

template <typename T>
class TaskResult {
 public:
  void return_value(T value) { value_.emplace(std::move(value)); }
  T TakeValue() { return std::move(*value_); }

 private:
  std::optional<T> value_;
};

template <>
class TaskResult<void> {
 public:
  void return_void() {}
  void TakeValue() {}
};

template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct Promise;
  using promise_type = Promise;
  using Handle = std::coroutine_handle<Promise>;

  struct FinalAwaiter : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle handle) noexcept {
      return handle.promise().continuation;
    }
  };

  struct Promise : TaskResult<T>, PoolAllocated {
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() noexcept { std::terminate(); }

    // User-declared, so that the coroutine's arguments never aggregate-initialize the promise.
    Promise() = default;

    std::coroutine_handle<> continuation = std::noop_coroutine();
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  Handle await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().TakeValue(); }

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace pinkv
