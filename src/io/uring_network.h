// The production Network: name resolution, listening and connecting.
#pragma once

#include <memory>

#include "io/uring_socket.h"
#include "io/worker_pool.h"

namespace pinkv {

struct SocketAddress;

class UringNetwork final : public Network {
 public:
  UringNetwork(Runtime& runtime, IoRing& ring, UringSocketGroup& sockets);

  // Blocks to resolve `endpoint.host` unless it is a numeric address.
  Result<std::unique_ptr<Listener>> Listen(const Endpoint& endpoint) override;
  // Tries each address of `endpoint.host` in turn.
  Task<Result<std::unique_ptr<Socket>>> Connect(Endpoint endpoint) override;

 private:
  friend class UringListener;

  // Waits until `descriptor` reports one of the poll(2) `events`, or an error. Connections are made
  // by polling and nonblocking calls, so that cancellation cannot leak or lose one.
  Task<> WaitForEvents(int descriptor, unsigned events);
  // Returns 0 or an errno value.
  Task<int> ConnectDescriptor(int descriptor, const SocketAddress& address);

  Executor& executor_;
  IoRing& ring_;
  UringSocketGroup& sockets_;
  WorkerPool resolvers_;
};

}  // namespace pinkv
