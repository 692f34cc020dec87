#include "client/connection_guards.h"

#include "base/logging.h"

namespace pinkv {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kHttpLogInterval = 1min;

bool MayWrite(const ClientSession& session) {
  const Command& command = *session.last_command;
  return (command.flags & CommandFlag::kWrite) != 0 || command.name == "pinkv" ||
         (command.name == "exec" && session.has_writes_in_exec);
}

}  // namespace

Task<> CancelAbandonedReads(ClientSession& session) {
  Runtime& runtime = session.port.context.runtime;
  co_await session.socket.WaitForPeerClose();
  std::optional<uint64_t> observed_number;
  MonotonicTime deadline = kNoDeadline;
  while (true) {
    const bool is_broken = !co_await session.socket.WaitForOutput(SIZE_MAX);
    const std::optional<uint64_t> number = session.replies.GetRunningRequestNumber();
    if (std::exchange(observed_number, number) != number) {
      deadline = runtime.Now() + kAbandonedRequestTimeout;
    }
    if (number && !MayWrite(session) && (is_broken || runtime.Now() >= deadline)) {
      runtime.ReachProbe("client.abandoned_read_cancelled");
      co_return session.replies.Close();
    }
    co_await runtime.Sleep(kPollInterval);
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
