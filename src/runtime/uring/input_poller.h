// The readiness of client sockets, in an epoll set. A system call on a ring runs all of its pending
// receives, and each of them ends a wait. Input in this set neither wakes the loop nor costs it
// anything until the loop asks for it.
#pragma once

#include "runtime/uring/io_ring.h"

namespace pinkv {

class InputHandler {
 public:
  // More input has arrived, or with `is_closing` its end. It is reported once.
  virtual void HandleInput(bool is_closing) = 0;

 protected:
  ~InputHandler() = default;
};

class InputPoller final : private CompletionHandler {
 public:
  InputPoller(IoRing& ring, FileDescriptor epoll) : ring_(ring), epoll_(std::move(epoll)) {}

  // `handler` lives until RemoveSocket. Returns false, with errno set, on failure.
  bool AddSocket(int descriptor, InputHandler& handler);
  void RemoveSocket(int descriptor);

  // Makes the next input end a wait on the ring.
  void RequestWakeup();
  // Calls the handlers of the sockets with new input.
  void DispatchInput();
  // Cancels its operation on the ring.
  void Close();

 private:
  void HandleCompletion(const io_uring_cqe& /*completion*/) override { is_polling_ = false; }

  IoRing& ring_;
  FileDescriptor epoll_;
  size_t socket_count_ = 0;
  bool is_polling_ = false;
};

}  // namespace pinkv
