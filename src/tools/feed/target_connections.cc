#include "tools/feed/target_connections.h"

#include <algorithm>

#include "base/logging.h"

namespace pinkv {
namespace {

constexpr Duration kReceiveTimeout = 10s;
constexpr Duration kFirstRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr Duration kWarningInterval = 5s;
// Redis 6 wraps the error of a script's command in a text of its own.
constexpr std::string_view kTransientErrorTexts[] = {"READONLY", "NOREPLICAS", "NOSCRIPT",
                                                     "non local key", "cluster is down"};

}  // namespace

Status CheckTargetReply(ReplyView reply) {
  Status status = CheckReply(reply);
  const auto is_in_reply = [&](std::string_view text) { return reply.text().contains(text); };
  if (!status && std::ranges::any_of(kTransientErrorTexts, is_in_reply)) {
    status.error().code = ErrorCode::kUnavailable;
  }
  return status;
}

Task<Result<const RedisTopology*>> TargetConnections::GetTopology() {
  if (topology_) co_return &*topology_;
  CO_ASSIGN_OR_RETURN(RedisTopology topology, co_await cluster_.FetchTopology());
  if (const SlotSet slots = ~topology.GetAssignedSlots(); !slots.empty()) {
    co_return MakeError(ErrorCode::kUnavailable, "slots {} have no owner", slots.ToString());
  }
  co_return &topology_.emplace(std::move(topology));
}

Task<Result<RedisConnection*>> TargetConnections::Connect(Endpoint endpoint) {
  const std::string address = endpoint.ToString();
  if (const auto entry = connections_.find(address); entry != connections_.end())
    co_return &entry->second;
  CO_ASSIGN_OR_RETURN(RedisConnection connection, co_await cluster_.Connect(std::move(endpoint)));
  connection.set_receive_timeout(kReceiveTimeout);
  if (!greeting_.empty()) CO_RETURN_IF_ERROR(co_await connection.Call(greeting_));
  co_return &connections_.emplace(address, std::move(connection)).first->second;
}

Task<Result<ReplyView>> TargetConnections::Call(std::string_view key,
                                                std::initializer_list<std::string_view> arguments) {
  CO_ASSIGN_OR_RETURN(const RedisTopology* topology, co_await GetTopology());
  CO_ASSIGN_OR_RETURN(RedisConnection * connection,
                      co_await Connect(topology->FindShard(ComputeSlot(key))->primary));
  connection->Send(arguments);
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await connection->ReceiveReply());
  CO_RETURN_IF_ERROR(CheckTargetReply(reply));
  co_return reply;
}

Task<Status> TargetConnections::Retry(absl::FunctionRef<Task<Status>()> attempt,
                                      MonotonicTime deadline) {
  for (Duration delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const Status status = co_await attempt();
    if (status || !IsTransientError(status.error())) co_return status;
    Reset();
    if (runtime().Now() >= deadline) co_return status;
    if (delay > kFirstRetryDelay && runtime().Now() >= next_warning_time_) {
      LogWarning("retrying at the target: {}", status.error());
      next_warning_time_ = runtime().Now() + kWarningInterval;
    }
    co_await runtime().Sleep(delay);
  }
}

void TargetConnections::Reset() {
  ++failure_count_;
  topology_.reset();
  connections_.clear();
}

}  // namespace pinkv
