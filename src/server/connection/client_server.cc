#include "server/connection/client_server.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/logging.h"
#include "runtime/async/combinators.h"
#include "server/connection/connection_admission.h"
#include "server/connection/connection_guards.h"
#include "server/connection/field_expiry.h"
#include "server/connection/pubsub_commands.h"

namespace pinkv {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;
// After this time without a redirect, the active clients have refreshed their slot maps.
constexpr Duration kDrainQuietTime = 500ms;
constexpr Duration kDrainPollInterval = 20ms;
constexpr Duration kClientDrainTimeout = 5s;
// After a topology refresh, GLIDE skips the next ones for 15 s plus a jitter of up to 15 s.
constexpr Duration kMaxGlideRefreshDelay = 30s;

// Some clients start every request at a seed port, so its redirects never end.
bool IsPortActive(const ClientPort& port) {
  const Duration quiet_time = port.context.runtime.Now() - port.router.last_redirect_time();
  return (port.context.copy != nullptr && quiet_time < kDrainQuietTime) ||
         std::ranges::any_of(
             port.sessions, [](const auto& entry) { return entry.second->HasUnfinishedRequest(); });
}

// MOVED corrects only GLIDE's primary. It reads from an unlisted replica until its next refresh.
bool AwaitsGlideRefresh(const ClientPort& port) {
  return port.context.copy != nullptr && port.context.copy->is_stopping &&
         std::ranges::any_of(port.sessions, [](const auto& entry) {
           const ClientSession& session = *entry.second;
           return session.allows_replica_reads && session.library_name.starts_with("Glide");
         });
}

// Never returns.
Task<Status> AcceptClients(ClientContext& context, Listener& listener,
                           ConnectionAdmission& admission) {
  bool is_failing = false;
  while (true) {
    Result<std::unique_ptr<Socket>> socket = co_await listener.Accept();
    const bool was_failing = std::exchange(is_failing, !socket);
    if (socket) {
      co_await admission.AddConnection(std::move(*socket));
      continue;
    }
    admission.RecordRefusal(socket.error());
    if (!was_failing) {
      LogWarning("cannot accept a client on port {}: {}", listener.port(), socket.error());
    }
    co_await context.runtime.Sleep(kAcceptRetryDelay);
  }
}

}  // namespace

Task<> ServeClients(ClientContext& context, Listener& listener,
                    std::function<Task<>(ClientPort&)> use_port) {
  ClientPort port(context);
  if (context.open_ports != nullptr) context.open_ports->push_back(&port);
  const absl::Cleanup unregister = [&] {
    if (context.open_ports != nullptr) std::erase(*context.open_ports, &port);
  };
  TaskScope guards(context.runtime);
  if (context.copy != nullptr) {
    guards.Spawn(RestartRequestsAfterHandover(port));
    guards.Spawn(CloseRedirectedConnectionsBeforePromotion(port));
    guards.Spawn(RedirectStalledReplicaReads(port));
    guards.Spawn(RedirectBlockedClients(port));
    guards.Spawn(RequestApplyForBlockedClients(port));
    guards.Spawn(ProbeDiskWhileReadsStall(port));
    guards.Spawn(UnsubscribeFromDepartedSlots(port));
    guards.Spawn(RemoveExpiredFields(port));
  }
  if (context.node.security.client_tls) guards.Spawn(DetectTlsCloses(port));
  if (use_port) guards.Spawn(use_port(port));
  if (context.node.security.RequiresAuthentication()) guards.Spawn(CloseRevokedLogins(port));
  ConnectionAdmission admission(port);
  (void)co_await RunInGroup(context.runtime, admission.setup_group(),
                            AcceptClients(context, listener, admission));
}

Task<Status> DrainClients(Runtime& runtime, const std::vector<const ClientPort*>& ports) {
  const MonotonicTime start_time = runtime.Now();
  if (std::ranges::any_of(ports, &ClientPort::FindStore)) co_await runtime.Sleep(kDrainQuietTime);
  while (true) {
    const auto port =
        std::ranges::find_if(ports, [](const ClientPort* port) { return IsPortActive(*port); });
    if (port == ports.end()) co_return {};
    const bool awaits_glide = std::ranges::any_of(ports, [](const ClientPort* candidate) {
      return IsPortActive(*candidate) && AwaitsGlideRefresh(*candidate);
    });
    const Duration timeout = kClientDrainTimeout + (awaits_glide ? kMaxGlideRefreshDelay : 0s);
    if (runtime.Now() >= start_time + timeout) {
      co_return MakeError(ErrorCode::kTimeout, "clients still use port {} after {} s",
                          (*port)->context.endpoint.port, timeout / 1s);
    }
    co_await runtime.Sleep(kDrainPollInterval);
  }
}

}  // namespace pinkv
