#include "rpc/peer_network.h"

#include <utility>

#include "base/logging.h"

namespace pinkv {
namespace {

constexpr uint32_t kPeerProtocolVersion = 1;
constexpr uint64_t kMaxHelloBytes = 1024;
constexpr Duration kHelloTimeout = 5s;
constexpr size_t kMaxPendingConnections = 256;

struct Hello {
  uint32_t protocol_version = 0;
  uint64_t cluster_id = 0;
  CopyId receiver;
  PeerService service{};
};

}  // namespace

PeerNetwork::PeerNetwork(Runtime& runtime, std::unique_ptr<Listener> listener, uint64_t cluster_id,
                         CopyId copy)
    : runtime_(runtime),
      listener_(std::move(listener)),
      cluster_id_(cluster_id),
      copy_(copy),
      connection_admitted_(runtime),
      handshake_permits_(runtime, kMaxPendingConnections),
      scope_(runtime) {
  scope_.Spawn(AcceptConnections());
}

Task<Result<std::unique_ptr<PeerConnection>>> PeerNetwork::Connect(PeerAddress address,
                                                                   PeerService service) {
  CO_ASSIGN_OR_RETURN(auto socket, co_await runtime_.network().Connect(address.endpoint));
  auto connection = std::make_unique<PeerConnection>(std::move(socket));
  connection->Send(Hello{kPeerProtocolVersion, cluster_id_, address.copy, service});
  co_return connection;
}

Task<> PeerNetwork::Serve(PeerService service, Handler handler) {
  auto& queue = admitted_[std::to_underlying(service)];
  TaskScope handlers(runtime_);
  while (true) {
    for (; !queue.empty(); queue.pop_front()) handlers.Spawn(handler(std::move(queue.front())));
    co_await connection_admitted_.Wait();
  }
}

Task<> PeerNetwork::AcceptConnections() {
  while (true) {
    Semaphore::Permit permit = co_await handshake_permits_.Acquire();
    if (auto socket = co_await listener_->Accept()) {
      scope_.Spawn(AdmitConnection(std::move(*socket), std::move(permit)));
    } else {
      LogWarning("cannot accept on peer port {}: {}", listener_->port(), socket.error());
      co_await runtime_.Sleep(100ms);
    }
  }
}

Task<> PeerNetwork::AdmitConnection(std::unique_ptr<Socket> socket, Semaphore::Permit /*permit*/) {
  auto connection = std::make_unique<PeerConnection>(std::move(socket));
  connection->set_max_frame_bytes(kMaxHelloBytes);
  const auto service = co_await WithTimeout(runtime_, kHelloTimeout, ReceiveHello(*connection));
  if (!service) {
    connection->SendError(service.error());
    (void)co_await WithTimeout(runtime_, kHelloTimeout, connection->WaitForOutput(0));
    co_return;
  }
  connection->set_max_frame_bytes(PeerConnection::kMaxFrameBytes);
  auto& queue = admitted_[std::to_underlying(*service)];
  if (queue.size() == kMaxPendingConnections) queue.pop_front();
  queue.push_back(std::move(connection));
  connection_admitted_.NotifyAll();
}

Task<Result<PeerService>> PeerNetwork::ReceiveHello(PeerConnection& connection) {
  CO_ASSIGN_OR_RETURN(const Hello hello, co_await connection.Receive<Hello>());
  if (hello.protocol_version != kPeerProtocolVersion) {
    co_return MakeError(ErrorCode::kUnsupportedVersion, "peer protocol version is {}, expected {}",
                        hello.protocol_version, kPeerProtocolVersion);
  }
  if (hello.cluster_id != cluster_id_ || hello.receiver != copy_) {
    co_return MakeError(ErrorCode::kNotFound, "port {} does not belong to copy {:016x}",
                        listener_->port(), hello.receiver);
  }
  if (std::to_underlying(hello.service) >= kPeerServiceCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "unknown peer service {}",
                        std::to_underlying(hello.service));
  }
  co_return hello.service;
}

}  // namespace pinkv
