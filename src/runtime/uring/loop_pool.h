// Event loops that share a set of threads. Each runs on one thread at a time, and moves between
// them as LoopBalancer decides.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "runtime/uring/uring_runtime.h"

namespace pinkv {

class LoopPool {
 public:
  static Result<std::unique_ptr<LoopPool>> Create(size_t loop_count, size_t thread_count,
                                                  const EventLoopOptions& options = {});
  // Requires that all calls of RunThread have returned, or that there was none.
  virtual ~LoopPool() = default;

  virtual std::span<Runtime* const> runtimes() const = 0;
  // Each index needs a thread of its own. Returns after Stop, once every loop is closed.
  virtual void RunThread(size_t thread_index) = 0;
  // Calls `close_loop` on each loop with its index, after the functions posted to it so far. That
  // must destroy the loop's tasks, files and sockets. Thread-safe.
  virtual void Stop(std::function<void(size_t)> close_loop) = 0;

  // Moves a loop after its next turn, until the balancer decides otherwise. Thread-safe.
  virtual void RequestMove(size_t loop_index, size_t thread_index) = 0;
};

}  // namespace pinkv
