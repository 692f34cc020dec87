// The Network of a node's event loop.
#pragma once

#include <memory>

#include "runtime/posix/posix_network.h"
#include "runtime/uring/uring_socket.h"

namespace pinkv {

class UringNetwork final : public PosixNetwork {
 public:
  UringNetwork(Runtime& runtime, IoRing& ring, UringSocketGroup& sockets)
      : PosixNetwork(runtime), ring_(ring), sockets_(sockets) {}

 private:
  Task<> WaitForEvents(int descriptor, unsigned events) override;
  std::unique_ptr<Socket> MakeSocket(FileDescriptor descriptor, Endpoint peer) override {
    return sockets_.MakeSocket(std::move(descriptor), std::move(peer));
  }

  IoRing& ring_;
  UringSocketGroup& sockets_;
};

}  // namespace pinkv
