#include "node/admin/node_probe.h"

#include <algorithm>
#include <utility>

#include "cluster/metadata/json.h"
#include "node/admin/admin_client.h"
#include "server/resp/client_login.h"

namespace pinkv {
namespace {

constexpr Duration kTimeoutPerHop = 750ms;
constexpr Duration kConnectTimeout = kTimeoutPerHop / 2;
// Above a jumbo frame, so that a link which drops only large packets fails the probe.
constexpr size_t kEchoBytes = 10 * kKiB;

Task<Result<std::string>> ExchangeProbe(NodeLoop& loop, Endpoint endpoint,
                                        std::vector<std::string> path) {
  CO_ASSIGN_OR_RETURN(const auto socket, co_await ConnectForAdministration(
                                             loop.runtime, endpoint, loop.GetNodeCredentials()));
  // A port at its connection limit serves a node only if this command comes first.
  std::vector<std::string_view> command = {"PINKV", "PROBE"};
  command.insert(command.end(), path.begin(), path.end());
  CO_ASSIGN_OR_RETURN(std::string reply, co_await CallCommand(*socket, std::move(command)));
  // Version 0.4 denies other nodes this command.
  if (loop.cluster.view()->IsFormatLevel5Enabled()) {
    const std::string padding(kEchoBytes, '.');
    CO_RETURN_IF_ERROR(co_await CallCommand(*socket, {"PING", padding}));
  }
  co_return reply;
}

Task<Status> ConnectToPeerPort(Runtime& runtime, Endpoint endpoint) {
  const auto socket =
      co_await WithTimeout(runtime, kConnectTimeout, runtime.network().Connect(endpoint));
  if (socket) co_return {};
  co_return MakeError(socket.error().code, "cannot connect to peer port {}: {}",
                      endpoint.ToString(), socket.error());
}

// A healthy node costs one connection, however many copies it has.
Task<Status> ConnectToAnyPeerPort(Runtime& runtime, std::string host, PeerPorts ports) {
  if (ports.empty()) co_return {};
  Status status = co_await ConnectToPeerPort(runtime, {host, ports.front()});
  if (status) co_return status;
  const auto connect = [&](size_t index) -> Task<Status> {
    if (co_await ConnectToPeerPort(runtime, {host, ports[index + 1]})) status = {};
    co_return {};
  };
  (void)co_await RunConcurrently(runtime, ports.size() - 1, ports.size(), connect);
  co_return status;
}

Task<PeerPorts> ListOpenPeerPorts(NodeLoop& loop) {
  co_return PeerPorts(loop.open_peer_ports.begin(), loop.open_peer_ports.end());
}

}  // namespace

Task<Result<PeerPorts>> SendProbe(NodeLoop& loop, std::vector<std::string> path) {
  const auto& nodes = loop.cluster.view()->nodes;
  if (!nodes.contains(path.front())) {
    co_return MakeError(ErrorCode::kNotFound, "no node named {:?} is registered", path.front());
  }
  const NodeRecord node = nodes.at(path.front()).record;
  const Duration timeout = kTimeoutPerHop * std::ssize(path);
  CO_ASSIGN_OR_RETURN(
      const std::string reply,
      co_await WithTimeout(loop.runtime, timeout,
                           ExchangeProbe(loop, node.seed_endpoint, std::move(path))));
  CO_ASSIGN_OR_RETURN(PeerPorts ports, ParseJson<PeerPorts>(reply));
  CO_RETURN_IF_ERROR(co_await ConnectToAnyPeerPort(loop.runtime, node.seed_endpoint.host, ports));
  co_return ports;
}

Task<Result<PeerPorts>> AnswerProbe(NodeLoop& loop, std::vector<std::string> path) {
  if (path.front() != loop.node.info.name) {
    co_return MakeError(ErrorCode::kNotFound, "the probe is for node {:?}, but this is {:?}",
                        path.front(), loop.node.info.name);
  }
  PeerPorts ports;
  for (const PeerPorts& loop_ports : co_await loop.CallOnAllLoops<PeerPorts>(ListOpenPeerPorts)) {
    ports.insert(ports.end(), loop_ports.begin(), loop_ports.end());
  }
  // Otherwise a restart would clear the flag before the first port opens.
  if (ports.empty() && loop.cluster.view()->HasNodeFlag(path.front(), &NodeRecord::is_down)) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "node {:?} is marked as down and has no open peer port", path.front());
  }
  path.erase(path.begin());
  if (!path.empty()) CO_RETURN_IF_ERROR(co_await SendProbe(loop, std::move(path)));
  co_return ports;
}

Task<Status> ProbeCopy(NodeLoop& loop, Member member) {
  // A healthy voter costs one connection.
  if (member.is_voter &&
      co_await ConnectToPeerPort(loop.runtime, member.GetPeerAddress().endpoint)) {
    co_return {};
  }
  std::vector<std::string> path = {member.node, loop.node.info.name};
  CO_ASSIGN_OR_RETURN(const PeerPorts ports, co_await SendProbe(loop, std::move(path)));
  if (std::ranges::count(ports, member.peer_port) == 0) co_return {};
  co_return co_await ConnectToPeerPort(loop.runtime, member.GetPeerAddress().endpoint);
}

}  // namespace pinkv
