// Listening on a port that the previous process of this node may still hold.
#pragma once

#include <memory>

#include "runtime/async/runtime.h"

namespace pinkv {

inline bool IsPortInUse(const Result<std::unique_ptr<Listener>>& listener) {
  return !listener && listener.error().code == ErrorCode::kAlreadyExists;
}

// The kernel closes the io_uring sockets of a killed process some time after its exit, so this
// retries for 2 seconds while the port is in use.
inline Task<Result<std::unique_ptr<Listener>>> ListenWithRetry(Runtime& runtime,
                                                               Endpoint endpoint) {
  for (int remaining_attempts = 100;; --remaining_attempts) {
    auto listener = runtime.network().Listen(endpoint);
    if (!IsPortInUse(listener) || remaining_attempts == 0) co_return listener;
    co_await runtime.Sleep(20ms);
  }
}

}  // namespace pinkv
