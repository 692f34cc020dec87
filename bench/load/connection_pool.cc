#include "load/connection_pool.h"

#include "runtime/async/combinators.h"

namespace pinkv::bench {
namespace {

constexpr Duration kConnectTimeout = 2s;
constexpr Duration kReconnectDelay = 10ms;
constexpr Duration kMaxWaitForConnection = 100ms;
constexpr size_t kConnectConcurrency = 32;

}  // namespace

ConnectionPool::ConnectionPool(ClientContext& context, Endpoint endpoint)
    : context_(context),
      endpoint_(std::move(endpoint)),
      changed_(context.runtime),
      tasks_(context.runtime) {
  tasks_.Spawn(DispatchRequests());
  tasks_.Spawn(MaintainConnections());
}

Duration ConnectionPool::GetSilence() const {
  const MonotonicTime now = context_.runtime.Now();
  if (open_count_ == 0 && !queue_.empty()) {
    return has_connect_failed_ ? Duration::max() : now - std::min(now, connecting_since_);
  }
  Duration silence{};
  for (const auto& connection : connections_)
    silence = std::max(silence, connection->GetSilence(now));
  return silence;
}

void ConnectionPool::ExpireRequests(Duration timeout) {
  const MonotonicTime now = context_.runtime.Now();
  for (const auto& connection : connections_) {
    const Duration silence = context_.model == ClientModel::kPooled
                                 ? connection->GetSilence(now)
                                 : connection->GetOldestAttemptAge(now);
    if (silence <= timeout) continue;
    connection->Close({ErrorCode::kTimeout, fmt::format("no reply for {} ms", silence / 1ms)});
  }
  // An application whose workers are all busy rejects new work, instead of starting it late.
  while (context_.model == ClientModel::kBlocking && open_count_ > 0 && !queue_.empty() &&
         now - queue_.front().scheduled_at >= kMaxWaitForConnection) {
    context_.observer.AbandonRequest(queue_.front());
    queue_.pop_front();
  }
  // The observer may queue a request here again.
  for (size_t count = queue_.size(); count > 0 && now - queue_.front().scheduled_at >= timeout;
       --count) {
    context_.observer.RetryRequest(queue_.front());
    queue_.pop_front();
  }
}

Task<> ConnectionPool::DispatchRequests() {
  while (true) {
    co_await context_.runtime.WaitForEndOfTurn();
    while (!queue_.empty()) {
      // On an idle connection, a request does not wait behind a slow one.
      auto& available = idle_connections_.empty() ? partly_used_connections_ : idle_connections_;
      if (available.empty()) break;
      Connection& connection = available.front();
      connection.SendRequests(queue_);
      UpdateAvailability(connection);
    }
    co_await changed_.Wait();
  }
}

Task<> ConnectionPool::MaintainConnections() {
  while (true) {
    if (open_count_ < connections_.size()) {
      std::erase_if(connections_, [](const auto& connection) { return !connection->is_open(); });
    }
    if (queue_.empty() || open_count_ >= context_.connection_count) {
      has_connect_failed_ = false;
      connecting_since_ = kNoDeadline;
      co_await changed_.Wait();
      continue;
    }
    // A server that may be down gets one attempt at a time.
    const size_t count = open_count_ == 0 ? 1 : context_.connection_count - open_count_;
    connecting_since_ = context_.runtime.Now();
    has_connect_failed_ = !co_await RunConcurrently(context_.runtime, count, kConnectConcurrency,
                                                    [this](size_t) { return OpenConnection(); });
    if (has_connect_failed_) co_await context_.runtime.Sleep(kReconnectDelay);
  }
}

Task<Status> ConnectionPool::OpenConnection() {
  Runtime& runtime = context_.runtime;
  CO_ASSIGN_OR_RETURN(
      auto socket,
      co_await WithTimeout(runtime, kConnectTimeout,
                           ConnectAndLogIn(runtime, endpoint_, context_.options.credentials)));
  const auto on_progress = [this](Connection& connection) {
    if (!connection.is_open()) --open_count_;
    UpdateAvailability(connection);
    changed_.NotifyAll();
  };
  connections_.push_back(
      std::make_unique<Connection>(context_, endpoint_, std::move(socket), on_progress));
  ++open_count_;
  on_progress(*connections_.back());
  co_return {};
}

void ConnectionPool::UpdateAvailability(Connection& connection) {
  connection.unlink();
  if (connection.GetFreeCapacity() == 0) return;
  (connection.is_idle() ? idle_connections_ : partly_used_connections_).push_back(connection);
}

}  // namespace pinkv::bench
