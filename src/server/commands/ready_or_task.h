// The result of an operation that usually completes without suspending.
#pragma once

#include <concepts>
#include <coroutine>
#include <optional>
#include <utility>

#include "runtime/async/task.h"

namespace pinkv {

// An awaitable that holds either its value, which costs no coroutine frame, or a task.
template <typename T>
class [[nodiscard]] ReadyOrTask {
 public:
  template <std::convertible_to<T> Value>
  ReadyOrTask(Value&& value) : value_(std::in_place, std::forward<Value>(value)) {}
  ReadyOrTask(Task<T> task) : task_(std::move(task)) {}

  bool await_ready() const noexcept { return !task_; }
  auto await_suspend(std::coroutine_handle<> continuation) noexcept {
    return task_->await_suspend(continuation);
  }
  T await_resume() { return task_ ? task_->await_resume() : std::move(*value_); }

 private:
  std::optional<T> value_;
  std::optional<Task<T>> task_;
};

}  // namespace pinkv
