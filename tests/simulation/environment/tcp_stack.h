// One simulated host's listeners and connections.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/async/network.h"
#include "simulation/environment/simulated_network.h"
#include "simulation/environment/tcp_connection.h"

namespace pinkv {

class SimulatedListener;

class TcpStack final : public Network {
 public:
  // `request_turn` must cause a later call of FlushOutput.
  TcpStack(SimulatedNetwork& network, Executor& executor, std::string host,
           std::function<void()> request_turn);

  // Ignores `endpoint.host`: a simulated host has one address.
  Result<std::unique_ptr<Listener>> Listen(const Endpoint& endpoint) override;
  // "localhost" and "127.0.0.1" mean this host, unless a machine has that name.
  Task<Result<std::unique_ptr<Socket>>> Connect(Endpoint endpoint) override;
  // No simulated firewall refuses connections, so this works for every host, as for loopback.
  Task<bool> IsPortUnused(Endpoint endpoint) override;

  const std::string& host() const { return host_; }
  uint64_t sent_bytes() const { return sent_bytes_; }

  // Transmits what the sockets queued since the last call.
  void FlushOutput();
  void SendResets();
  // The host answers no packet until its next Listen or Connect.
  void LosePower();

 private:
  friend class SimulatedListener;
  friend class SimulatedNetwork;
  friend class TcpConnection;

  struct Handshake;

  static constexpr uint16_t kFirstEphemeralPort = 32768;

  void RestorePower();
  uint16_t AllocatePort();
  // Runs on the server. Returns the client's socket, or null if `port` has no listener.
  std::unique_ptr<Socket> AcceptHandshake(TcpStack& client, uint16_t port);
  void RequestFlush(std::shared_ptr<TcpConnection> connection);
  void ResetConnectionsTo(const TcpStack& remote);

  SimulatedNetwork& network_;
  Executor& executor_;
  std::string host_;
  std::function<void()> request_turn_;
  std::map<uint16_t, SimulatedListener*> listeners_;
  IntrusiveList<TcpConnection> connections_;
  std::vector<std::shared_ptr<TcpConnection>> flush_queue_;
  uint16_t allocated_port_count_ = 0;
  bool is_powered_ = true;
  uint64_t sent_bytes_ = 0;
  MonotonicTime busy_until_;
};

}  // namespace pinkv
