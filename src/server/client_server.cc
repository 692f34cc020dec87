#include "server/client_server.h"

#include <absl/cleanup/cleanup.h>

#include "base/logging.h"
#include "server/client_connection.h"

namespace pinkv {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;

Task<> AdmitConnection(ClientPort& port, std::unique_ptr<Socket> socket) {
  if (port.connection_count >= port.context.max_connection_count) {
    ++port.rejected_connection_count;
    socket->Send("-ERR max number of clients reached\r\n");
    co_await FinishOutput(port.context.runtime, *socket);
    co_return;
  }
  NodeCounters& counters = port.context.counters;
  ++port.connection_count;
  ++counters.open_connection_count;
  ++counters.accepted_connection_count;
  const absl::Cleanup count_close = [&] {
    --port.connection_count;
    --counters.open_connection_count;
  };
  co_await ServeConnection(port, *socket, ++port.accepted_connection_count);
}

}  // namespace

Task<> ServeClients(ClientContext& context, Listener& listener) {
  ClientPort port(context);
  TaskScope connections(context.runtime);
  bool is_failing = false;
  while (true) {
    Result<std::unique_ptr<Socket>> socket = co_await listener.Accept();
    const bool was_failing = std::exchange(is_failing, !socket);
    if (socket) {
      connections.Spawn(AdmitConnection(port, std::move(*socket)));
      continue;
    }
    if (!was_failing) {
      LogWarning("cannot accept a client on port {}: {}", listener.port(), socket.error());
    }
    co_await context.runtime.Sleep(kAcceptRetryDelay);
  }
}

}  // namespace pinkv
