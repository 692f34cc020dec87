// One shard copy's peer port, and its connections to other copies.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>

#include "base/identifiers.h"
#include "cluster/rpc/peer_connection.h"
#include "cluster/rpc/peer_security.h"
#include "runtime/async/combinators.h"
#include "runtime/async/runtime.h"

namespace pinkv {

// Each connection belongs to one service, which defines its messages. Append only.
enum class PeerService : uint8_t {
  kLogStream,
  kMembership,
  kTransfer,
  kMigration,
  kRepair,
  kClock,
  kValueRead,
  kArchive,  // This and the later ones require format level 5.
  kFollowing
};
inline constexpr size_t kPeerServiceCount = 9;

struct PeerAddress {
  CopyId copy;
  Endpoint endpoint;

  bool operator==(const PeerAddress&) const = default;
};

class PeerNetwork {
 public:
  using Handler = std::function<Task<>(std::unique_ptr<PeerConnection>)>;

  // Accepts only connections that name `cluster_id` and `copy`, so a peer never reaches another
  // incarnation that took over the port. With a null `listener` it only opens connections.
  PeerNetwork(Runtime& runtime, std::unique_ptr<Listener> listener, uint64_t cluster_id,
              CopyId copy, PeerSecurity security = {});

  // Has no timeout of its own. If the peer rejects the connection, this or the first Receive fails:
  // with kNotFound if another copy has the port.
  Task<Result<std::unique_ptr<PeerConnection>>> Connect(PeerAddress address, PeerService service);
  // Opens a connection that the next Connect to `address` and `service` returns without a round
  // trip. An unused one closes after a second. A failure is left for Connect to report.
  Task<> PrepareConnection(PeerAddress address, PeerService service);

  // One request and its reply, on a connection of their own.
  template <typename Response, typename Request>
  Task<Result<Response>> Call(PeerAddress address, PeerService service, Request request,
                              Duration timeout) {
    const auto exchange = [&]() -> Task<Result<Response>> {
      CO_ASSIGN_OR_RETURN(const auto connection, co_await Connect(address, service));
      connection->Send(request);
      co_return co_await connection->template Receive<Response>();
    };
    co_return co_await WithTimeout(runtime_, timeout, exchange());
  }

  // Runs `handler` for each incoming connection of `service`, concurrently. Never returns;
  // cancelling it cancels the handlers.
  Task<> Serve(PeerService service, Handler handler);

 private:
  struct PreparedConnection {
    PeerAddress address;
    PeerService service;
    MonotonicTime expiry_time;
    std::unique_ptr<PeerConnection> connection;
  };

  Task<Result<std::unique_ptr<PeerConnection>>> OpenConnection(PeerAddress address,
                                                               PeerService service);
  Task<> CloseExpiredConnections(MonotonicTime expiry_time);
  Task<> AcceptConnections();
  Task<> AdmitConnection(std::unique_ptr<Socket> socket);
  Task<Result<PeerService>> ReceiveHello(PeerConnection& connection);
  void LogAuthenticationFailure(const Error& error);

  Runtime& runtime_;
  std::unique_ptr<Listener> listener_;
  uint64_t cluster_id_;
  CopyId copy_;
  PeerSecurity security_;
  MonotonicTime next_warning_time_;
  std::array<std::deque<std::unique_ptr<PeerConnection>>, kPeerServiceCount> admitted_;
  std::vector<PreparedConnection> prepared_;
  Notifier connection_admitted_;
  TaskScope scope_;
};

}  // namespace pinkv
