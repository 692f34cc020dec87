// Loopback ports for tests that start other processes.
#pragma once

#include <memory>
#include <thread>

#include "base/check.h"
#include "runtime/async/runtime.h"

namespace pinkv {

// Waits for a free block. While the result exists, no concurrent test uses the 99 ports above its
// port.
inline std::unique_ptr<Listener> ReservePortBlock(Runtime& runtime) {
  while (true) {
    for (uint16_t port = 23000; port < 24000; port += 100) {
      auto listener = runtime.network().Listen({"127.0.0.1", port});
      if (listener) return std::move(*listener);
      PINKV_CHECK(listener.error().code == ErrorCode::kAlreadyExists, "{}", listener.error());
    }
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace pinkv
