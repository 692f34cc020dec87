#include "cluster/rpc/peer_network.h"

#include <utility>

#include "base/logging.h"
#include "runtime/async/pending_connections.h"
#include "runtime/security/tls_socket.h"

namespace pinkv {
namespace {

constexpr uint32_t kPeerProtocolVersion = 1;
constexpr uint64_t kMaxHelloBytes = 1024;
constexpr Duration kHelloTimeout = 5s;
// Shorter than any service waits for its first message.
constexpr Duration kPreparedConnectionTimeout = 1s;
constexpr size_t kMaxPendingConnections = 256;
constexpr Duration kWarningInterval = 10s;

struct Hello {
  uint32_t protocol_version = 0;
  uint64_t cluster_id = 0;
  CopyId receiver;
  PeerService service{};
  std::string nonce;  // Empty if the sender has no cluster secret.
};

struct ServerProof {
  std::string nonce;
  std::string proof;
};

PeerChallenge MakeChallenge(const Hello& hello, std::string server_nonce) {
  return {fmt::format("cluster {:016x} copy {:016x} service {}", hello.cluster_id, hello.receiver,
                      std::to_underlying(hello.service)),
          hello.nonce, std::move(server_nonce)};
}

Task<Status> AuthenticateAsClient(PeerConnection& connection, const Hello& hello,
                                  const Secret& secret) {
  CO_ASSIGN_OR_RETURN(const ServerProof reply, co_await connection.Receive<ServerProof>());
  const PeerChallenge challenge = MakeChallenge(hello, reply.nonce);
  const Status status = challenge.VerifyProof(secret, PeerChallenge::Role::kServer, reply.proof);
  // The empty proof lets the server tell a wrong secret from a cancelled call.
  connection.Send(status ? challenge.ComputeProof(secret, PeerChallenge::Role::kClient)
                         : std::string());
  if (!status) (void)co_await connection.WaitForOutput(0);
  co_return status;
}

// Fails with kAborted if the client disconnects.
Task<Status> AuthenticateAsServer(PeerConnection& connection, const Hello& hello,
                                  const Secret& secret) {
  if (secret.empty() != hello.nonce.empty()) {
    co_return MakeError(ErrorCode::kUnavailable, "the {} node has no cluster secret",
                        secret.empty() ? "accepting" : "connecting");
  }
  if (secret.empty()) co_return {};
  const PeerChallenge challenge = MakeChallenge(hello, GenerateNonce());
  connection.Send(ServerProof{challenge.server_nonce,
                              challenge.ComputeProof(secret, PeerChallenge::Role::kServer)});
  Result<std::string> proof = co_await connection.Receive<std::string>();
  if (proof) co_return challenge.VerifyProof(secret, PeerChallenge::Role::kClient, *proof);
  if (proof.error().code == ErrorCode::kUnavailable) proof.error().code = ErrorCode::kAborted;
  co_return std::unexpected(proof.error());
}

}  // namespace

PeerNetwork::PeerNetwork(Runtime& runtime, std::unique_ptr<Listener> listener, uint64_t cluster_id,
                         CopyId copy, PeerSecurity security)
    : runtime_(runtime),
      listener_(std::move(listener)),
      cluster_id_(cluster_id),
      copy_(copy),
      security_(std::move(security)),
      connection_admitted_(runtime),
      scope_(runtime) {
  if (listener_) scope_.Spawn(AcceptConnections());
}

Task<Result<std::unique_ptr<PeerConnection>>> PeerNetwork::Connect(PeerAddress address,
                                                                   PeerService service) {
  const auto prepared = std::ranges::find_if(prepared_, [&](const PreparedConnection& candidate) {
    return candidate.address == address && candidate.service == service &&
           runtime_.Now() < candidate.expiry_time;
  });
  if (prepared == prepared_.end()) co_return co_await OpenConnection(std::move(address), service);
  std::unique_ptr<PeerConnection> connection = std::move(prepared->connection);
  prepared_.erase(prepared);
  co_return connection;
}

Task<> PeerNetwork::PrepareConnection(PeerAddress address, PeerService service) {
  const MonotonicTime expiry_time = runtime_.Now() + kPreparedConnectionTimeout;
  auto connection =
      co_await WithTimeout(runtime_, kPreparedConnectionTimeout, OpenConnection(address, service));
  if (!connection) co_return;
  prepared_.push_back({std::move(address), service, expiry_time, std::move(*connection)});
  scope_.Spawn(CloseExpiredConnections(expiry_time));
}

Task<> PeerNetwork::CloseExpiredConnections(MonotonicTime expiry_time) {
  co_await runtime_.SleepUntil(expiry_time);
  std::erase_if(prepared_,
                [&](const auto& prepared) { return prepared.expiry_time <= expiry_time; });
}

Task<Result<std::unique_ptr<PeerConnection>>> PeerNetwork::OpenConnection(PeerAddress address,
                                                                          PeerService service) {
  CO_ASSIGN_OR_RETURN(auto socket,
                      co_await ConnectSocket(runtime_, address.endpoint, security_.tls));
  auto connection = std::make_unique<PeerConnection>(std::move(socket));
  const Secret& secret = security_.cluster_secret;
  const Hello hello{kPeerProtocolVersion, cluster_id_, address.copy, service,
                    secret.empty() ? "" : GenerateNonce()};
  connection->Send(hello);
  if (secret.empty()) co_return connection;
  connection->set_max_frame_bytes(kMaxHelloBytes);
  CO_RETURN_IF_ERROR(co_await AuthenticateAsClient(*connection, hello, secret));
  connection->set_max_frame_bytes(PeerConnection::kMaxFrameBytes);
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
  PendingConnections handshakes(runtime_, kMaxPendingConnections);
  while (true) {
    if (auto socket = co_await listener_->Accept()) {
      co_await handshakes.Add([&](auto&) { return AdmitConnection(std::move(*socket)); });
    } else {
      LogWarning("cannot accept on peer port {}: {}", listener_->port(), socket.error());
      co_await runtime_.Sleep(100ms);
    }
  }
}

Task<> PeerNetwork::AdmitConnection(std::unique_ptr<Socket> socket) {
  if (security_.tls) {
    auto secured = co_await WithTimeout(
        runtime_, kHelloTimeout, SecureAcceptedSocket(runtime_, std::move(socket), security_.tls));
    if (!secured) co_return LogAuthenticationFailure(secured.error());
    socket = std::move(*secured);
  }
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
  const Status status = co_await AuthenticateAsServer(connection, hello, security_.cluster_secret);
  if (status) co_return hello.service;
  LogAuthenticationFailure(status.error());
  co_return std::unexpected(status.error());
}

void PeerNetwork::LogAuthenticationFailure(const Error& error) {
  // Peers cancel calls routinely, for example once an election has enough replies.
  if (error.code == ErrorCode::kAborted || runtime_.Now() < next_warning_time_) return;
  next_warning_time_ = runtime_.Now() + kWarningInterval;
  LogWarning("a connection to peer port {} did not authenticate: {}", listener_->port(), error);
}

}  // namespace pinkv
