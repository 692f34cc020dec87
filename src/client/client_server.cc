#include "client/client_server.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/logging.h"
#include "client/client_connection.h"
#include "client/connection_guards.h"
#include "io/combinators.h"
#include "io/tls_socket.h"

namespace pinkv {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;
constexpr char kTlsHandshakeRecordType = 22;
// After this time without a redirect, the active clients have refreshed their slot maps.
constexpr Duration kDrainQuietTime = 500ms;
constexpr Duration kDrainPollInterval = 20ms;
constexpr Duration kClientDrainTimeout = 5s;

bool HasUnfinishedRequest(const ClientSession& session) {
  return !session.socket.input().empty() || session.multi || !session.replies.IsIdle();
}

// Some clients start every request at a seed port, so its redirects never end.
bool IsPortActive(const ClientPort& port) {
  const Duration quiet_time = port.context.runtime.Now() - port.router.last_redirect_time();
  return (port.context.copy != nullptr && quiet_time < kDrainQuietTime) ||
         std::ranges::any_of(port.sessions,
                             [](const auto& entry) { return HasUnfinishedRequest(*entry.second); });
}

// Tells a client that speaks RESP why it is refused. It could not decode a TLS alert.
Task<Result<std::unique_ptr<Socket>>> AcceptTlsClient(Runtime& runtime,
                                                      std::unique_ptr<Socket> socket,
                                                      SharedTlsContext tls) {
  CO_RETURN_IF_ERROR(co_await socket->Receive());
  if (socket->input().starts_with(kTlsHandshakeRecordType)) {
    co_return co_await SecureAcceptedSocket(runtime, std::move(socket), std::move(tls));
  }
  socket->Send("-ERR this port requires TLS\r\n");
  co_await FinishOutput(runtime, *socket);
  co_return MakeError(ErrorCode::kInvalidArgument, "the client does not use TLS");
}

void RecordRefusal(ClientContext& context, const Error& cause) {
  if (context.copy == nullptr) return;
  context.copy->connection_refusal =
      MakeError(cause.code, "port {} refuses new clients: {}", context.endpoint.port, cause);
}

Task<> AdmitConnection(ClientPort& port, std::unique_ptr<Socket> socket) {
  if (port.connection_count >= port.context.max_connection_count) {
    ++port.rejected_connection_count;
    RecordRefusal(port.context, {ErrorCode::kLimitExceeded,
                                 fmt::format("it has {} connections", port.connection_count)});
    socket->Send("-ERR max number of clients reached\r\n");
    co_await FinishOutput(port.context.runtime, *socket);
    co_return;
  }
  if (port.context.copy != nullptr) socket->DeferInputToTick();
  NodeCounters& counters = port.context.counters;
  ++port.connection_count;
  ++counters.open_connection_count;
  ++counters.accepted_connection_count;
  const absl::Cleanup count_close = [&] {
    --port.connection_count;
    --counters.open_connection_count;
  };
  if (const SharedTlsContext& tls = port.context.node.security.client_tls) {
    Runtime& runtime = port.context.runtime;
    auto secured = co_await WithTimeout(runtime, kAuthenticationTimeout,
                                        AcceptTlsClient(runtime, std::move(socket), tls));
    if (!secured) co_return LogDebug("port {}: {}", port.context.endpoint.port, secured.error());
    socket = std::move(*secured);
  }
  co_await ServeConnection(port, *socket, ++port.accepted_connection_count);
}

}  // namespace

Task<> ServeClients(ClientContext& context, Listener& listener) {
  ClientPort port(context);
  if (context.open_ports != nullptr) context.open_ports->push_back(&port);
  const absl::Cleanup unregister = [&] {
    if (context.open_ports != nullptr) std::erase(*context.open_ports, &port);
  };
  TaskScope connections(context.runtime);
  if (context.copy != nullptr) {
    connections.Spawn(RestartRequestsAfterHandover(port));
    connections.Spawn(ProbeDiskWhileReadsStall(port));
  }
  bool is_failing = false;
  while (true) {
    Result<std::unique_ptr<Socket>> socket = co_await listener.Accept();
    const bool was_failing = std::exchange(is_failing, !socket);
    if (socket) {
      connections.Spawn(AdmitConnection(port, std::move(*socket)));
      // A handshake takes far longer than a request, so a burst of them is spread over turns.
      if (context.node.security.client_tls) co_await context.runtime.Yield();
      continue;
    }
    RecordRefusal(context, socket.error());
    if (!was_failing) {
      LogWarning("cannot accept a client on port {}: {}", listener.port(), socket.error());
    }
    co_await context.runtime.Sleep(kAcceptRetryDelay);
  }
}

Task<Status> DrainClients(Runtime& runtime, const std::vector<const ClientPort*>& ports) {
  const MonotonicTime deadline = runtime.Now() + kClientDrainTimeout;
  if (std::ranges::any_of(ports, &ClientPort::FindStore)) co_await runtime.Sleep(kDrainQuietTime);
  while (true) {
    const auto port =
        std::ranges::find_if(ports, [](const ClientPort* port) { return IsPortActive(*port); });
    if (port == ports.end()) co_return {};
    if (runtime.Now() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout, "clients still use port {} after {} s",
                          (*port)->context.endpoint.port, kClientDrainTimeout / 1s);
    }
    co_await runtime.Sleep(kDrainPollInterval);
  }
}

}  // namespace pinkv
