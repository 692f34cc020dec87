#include "server/connection/connection_guards.h"

#include <array>

#include "base/logging.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kDiskProbeInterval = 100ms;
constexpr Duration kStalledReadPollInterval = 250ms;
constexpr Duration kPasswordPollInterval = 500ms;
constexpr Duration kHttpLogInterval = 1min;

}  // namespace

Task<> CancelAbandonedRequests(ClientSession& session) {
  Runtime& runtime = session.port.context.runtime;
  co_await session.socket.WaitForPeerClose();
  session.has_peer_closed = true;
  if (session.blocked != nullptr) session.blocked->Wake();
  // The client may send its block on a new connection while this one still has a reply to wait for.
  if (session.watch) session.watch->AbandonLoggedWatch();
  for (const ExecWatch& entry : session.exec_watches) entry.watch->AbandonLoggedWatch();
  std::optional<uint64_t> observed_number;
  MonotonicTime deadline = kNoDeadline;
  while (true) {
    // Closing thousands of connections at once would make the remaining clients time out too.
    session.is_input_abandoned =
        session.has_paused_input && session.shedder.DetectAbandonedInput(/*is_paused=*/true);
    if (session.is_input_abandoned) co_return;
    const bool is_broken = !co_await session.socket.WaitForOutput(SIZE_MAX);
    const std::optional<uint64_t> number = session.replies.GetRunningRequestNumber();
    if (std::exchange(observed_number, number) != number) {
      deadline = runtime.Now() + kAbandonedRequestTimeout;
    }
    const bool is_cancellable = !number || !session.MayWrite() || session.is_request_queued;
    if (is_cancellable && (is_broken || (number && runtime.Now() >= deadline))) {
      runtime.ReachProbe("client.abandoned_read_cancelled");
      co_return session.replies.Close();
    }
    co_await runtime.Sleep(kPollInterval);
  }
}

Task<> CloseRevokedLogins(ClientPort& port) {
  Runtime& runtime = port.context.runtime;
  const auto read_passwords = [&security = port.context.node.security] {
    return std::array{security.application_password.RevealAllValues(),
                      security.readonly_password.RevealAllValues(),
                      security.admin_password.RevealAllValues()};
  };
  for (auto checked_passwords = read_passwords();;) {
    co_await runtime.Sleep(kPasswordPollInterval);
    const auto passwords = read_passwords();
    if (std::exchange(checked_passwords, passwords) == passwords) continue;
    size_t closed_count = 0;
    // Connections may open and close at each yield.
    for (auto entry = port.sessions.begin(); entry != port.sessions.end();) {
      const auto [id, session] = *entry;
      if (!session->replies.is_closed() && session->access.IsPasswordRevoked()) {
        session->replies.Close();
        ++closed_count;
      }
      if (runtime.IsTimeSliceOver()) co_await runtime.Yield();
      entry = port.sessions.upper_bound(id);
    }
    if (closed_count == 0) continue;
    LogWarning("closed {} connections to port {}, whose password has been removed", closed_count,
               port.context.endpoint.port);
  }
}

Task<> RestartRequestsAfterHandover(ClientPort& port) {
  const Store& store = port.context.copy->store;
  const Replicator& replicator = port.context.copy->replicator;
  while (true) {
    while (!store.is_writing()) co_await port.router.changed().Wait();
    while (store.is_writing() || replicator.FindRedirectTarget() == nullptr) {
      co_await port.router.changed().Wait();
    }
    co_await port.context.runtime.Sleep(kPollInterval);
    if (store.is_writing()) continue;
    for (const auto& [id, session] : port.sessions) session->restart_request();
  }
}

Task<> CloseRedirectedConnectionsBeforePromotion(ClientPort& port) {
  Replicator& replicator = port.context.copy->replicator;
  while (true) {
    // Until the activation no copy redirects a client here, so no such request meets the close.
    const Epoch epoch = replicator.epoch();
    while (replicator.epoch() == epoch) co_await replicator.role_changed().Wait();
    if (!replicator.is_electing()) continue;
    for (const auto& [id, session] : port.sessions) {
      // A client whose request fails on a busy connection would repeat writes that have executed.
      if (session->HasUnfinishedRequest()) continue;
      // One that was redirected recently may have a stale slot map, and send at any moment.
      session->replies.RenewRedirects();
      if (!session->replies.IsSilentSinceRedirect()) continue;
      port.context.runtime.ReachProbe("client.redirected_connection_closed");
      session->replies.Close();
    }
  }
}

Task<> RedirectStalledReplicaReads(ClientPort& port) {
  Runtime& runtime = port.context.runtime;
  while (true) {
    co_await runtime.Sleep(kStalledReadPollInterval);
    if (port.context.copy->store.is_writing() ||
        runtime.file_system().MeasureOldestOperation() < kReadIndexTimeout) {
      continue;
    }
    for (const auto& [id, session] : port.sessions) {
      if (runtime.Now() - session->last_input_time >= kReadIndexTimeout &&
          std::exchange(session->routing.replica_read, ReplicaRead::kForbidden) !=
              ReplicaRead::kForbidden) {
        session->restart_request();
      }
    }
  }
}

Task<> ProbeDiskWhileReadsStall(ClientPort& port) {
  ServedCopy& copy = *port.context.copy;
  const auto is_primary = [&] { return copy.replicator.role() == ServingRole::kPrimary; };
  while (true) {
    while (!is_primary()) co_await port.router.changed().Wait();
    const uint64_t load_count = port.load_counts.started_count;
    const uint64_t write_count = copy.started_write_count;
    const LogAddress end = copy.store.GetPendingEnd();
    co_await port.context.runtime.Sleep(kDiskProbeInterval);
    if ((port.load_counts.finished_count < load_count || copy.finished_write_count < write_count) &&
        is_primary() && copy.store.GetPendingEnd() == end &&
        !copy.store.throttle().IsAdmissionDelayed()) {
      copy.store.AppendShardChange({});
      port.context.runtime.ReachProbe("client.disk_probed");
    }
  }
}

void DropHttpConnection(ClientSession& session) {
  session.replies.Close();
  ClientPort& port = session.port;
  ++port.http_connection_count;
  const MonotonicTime now = port.context.runtime.Now();
  if (now < port.next_http_log_time) return;
  port.next_http_log_time = now + kHttpLogInterval;
  LogWarning(
      "closed the connection from {} to port {}, which sent HTTP ({} such connections so far): a "
      "web page may be trying to run commands, or a health check uses the wrong port",
      session.socket.GetPeerEndpoint().ToString(), port.context.endpoint.port,
      port.http_connection_count);
}

}  // namespace pinkv
