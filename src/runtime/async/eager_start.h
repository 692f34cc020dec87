// Starts a task without the delay of TaskScope::Spawn.
#pragma once

#include <coroutine>

#include "runtime/async/task.h"

namespace pinkv {

// Runs `task`, which nothing awaits, until it suspends. Returns true if it has finished. Otherwise
// it goes on while it exists.
inline bool StartEagerly(Task<>& task) {
  const std::coroutine_handle<> handle = task.await_suspend(std::noop_coroutine());
  handle.resume();
  return handle.done();
}

}  // namespace pinkv
