#include "simulation/environment/tcp_stack.h"

#include <deque>

#include "base/check.h"

namespace pinkv {

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(TcpStack& stack, uint16_t port)
      : stack_(stack), port_(port), backlog_changed_(stack.executor_) {
    stack_.listeners_[port_] = this;
  }
  ~SimulatedListener() override { stack_.listeners_.erase(port_); }

  Task<Result<std::unique_ptr<Socket>>> Accept() override {
    while (backlog_.empty()) co_await backlog_changed_.Wait();
    std::unique_ptr<Socket> socket = std::move(backlog_.front());
    backlog_.pop_front();
    co_return socket;
  }

  uint16_t port() const override { return port_; }

  void AddToBacklog(std::unique_ptr<Socket> socket) {
    backlog_.push_back(std::move(socket));
    backlog_changed_.NotifyAll();
  }

 private:
  TcpStack& stack_;
  uint16_t port_;
  std::deque<std::unique_ptr<Socket>> backlog_;
  Notifier backlog_changed_;
};

// Owned by the connecting task, so cancelling the task closes `socket`.
struct TcpStack::Handshake {
  explicit Handshake(Executor& executor) : answered(executor) {}

  Notifier answered;
  std::unique_ptr<Socket> socket;
};

TcpStack::TcpStack(SimulatedNetwork& network, Executor& executor, std::string host,
                   std::function<void()> request_turn)
    : network_(network),
      executor_(executor),
      host_(std::move(host)),
      request_turn_(std::move(request_turn)) {
  const bool is_new = network_.hosts_.emplace(host_, this).second;
  PINKV_CHECK(is_new, "duplicate host {}", host_);
}

Result<std::unique_ptr<Listener>> TcpStack::Listen(const Endpoint& endpoint) {
  RestorePower();
  if (listeners_.contains(endpoint.port)) {
    return MakeError(ErrorCode::kAlreadyExists, "listen on {}: Address already in use",
                     endpoint.ToString());
  }
  return std::make_unique<SimulatedListener>(*this,
                                             endpoint.port == 0 ? AllocatePort() : endpoint.port);
}

Task<Result<std::unique_ptr<Socket>>> TcpStack::Connect(Endpoint endpoint) {
  RestorePower();
  TcpStack* server = this;
  if (TcpStack* found = network_.FindServer(endpoint.host, endpoint.port)) {
    server = found;
  } else if (endpoint.host != "localhost" && endpoint.host != "127.0.0.1") {
    co_await executor_.Sleep(network_.options_.max_latency);
    co_return MakeError(ErrorCode::kUnavailable, "resolve {}: unknown host", endpoint.ToString());
  }

  const auto handshake = std::make_shared<Handshake>(executor_);
  const std::weak_ptr weak_handshake = handshake;
  network_.Transmit(*this, *server, 0, [this, server, weak_handshake, port = endpoint.port] {
    if (network_.GetLink(*this, *server).silent_ports.contains(port)) return;
    if (const auto pending = weak_handshake.lock()) {
      pending->socket = server->AcceptHandshake(*this, port);
    }
    network_.Transmit(*server, *this, 0, [weak_handshake] {
      if (const auto pending = weak_handshake.lock()) pending->answered.NotifyAll();
    });
  });
  co_await handshake->answered.Wait();
  if (handshake->socket) co_return std::move(handshake->socket);
  co_return MakeError(ErrorCode::kUnavailable, "connect to {}: Connection refused",
                      endpoint.ToString());
}

Task<bool> TcpStack::IsPortUnused(Endpoint endpoint) {
  co_return network_.FindServer(endpoint.host, endpoint.port) != nullptr &&
      !co_await Connect(endpoint);
}

std::unique_ptr<Socket> TcpStack::AcceptHandshake(TcpStack& client, uint16_t port) {
  const auto listener = listeners_.find(port);
  const auto link = network_.GetLink(client, *this);
  if (listener == listeners_.end() || link.rejects_connections ||
      link.rejected_ports.contains(port)) {
    return nullptr;
  }
  const auto client_end = std::make_shared<TcpConnection>(client, *this, port);
  const auto server_end = std::make_shared<TcpConnection>(*this, client, client.AllocatePort());
  TcpConnection::Pair(*client_end, *server_end);
  listener->second->AddToBacklog(server_end->MakeSocket());
  return client_end->MakeSocket();
}

uint16_t TcpStack::AllocatePort() {
  while (true) {
    const uint16_t port = kFirstEphemeralPort | allocated_port_count_++;
    if (!listeners_.contains(port)) return port;
  }
}

void TcpStack::RequestFlush(std::shared_ptr<TcpConnection> connection) {
  flush_queue_.push_back(std::move(connection));
  request_turn_();
}

void TcpStack::FlushOutput() {
  for (const auto& connection : flush_queue_) connection->Flush();
  flush_queue_.clear();
}

void TcpStack::SendResets() {
  for (TcpConnection& connection : connections_) connection.SendReset();
}

void TcpStack::ResetConnectionsTo(const TcpStack& remote) {
  for (TcpConnection& connection : connections_) {
    if (&connection.remote() == &remote) connection.Fail("reset by peer");
  }
}

void TcpStack::LosePower() {
  is_powered_ = false;
  for (TcpConnection& connection : connections_) connection.LosePower();
}

void TcpStack::RestorePower() {
  if (!std::exchange(is_powered_, true)) network_.RetransmitHeldPackets();
}

}  // namespace pinkv
