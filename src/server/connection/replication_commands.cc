#include "server/connection/replication_commands.h"

#include <algorithm>

#include "server/commands/arguments.h"
#include "server/commands/blocking.h"
#include "server/connection/client_session.h"

namespace pinkv {
namespace {

// A client can vanish without closing its connection, so every wait is finite.
constexpr Duration kMaxWaitTimeout = 60s;
constexpr Duration kMinPollInterval = 100us;
constexpr Duration kMaxPollInterval = 50ms;

Task<Status> HandleRole(ServerRequest& request) {
  const ClientContext& context = request.context;
  ReplyWriter& reply = request.reply;
  if (!IsReportedAsPrimary(context)) {
    const Member* primary = context.copy->replicator.FindPrimary();
    const bool is_serving = context.copy->replicator.role() == ServingRole::kReplica;
    const std::string_view link_state = primary != nullptr ? "sync" : "connect";
    reply.WriteArrayHeader(5);
    reply.WriteBulkString("slave");
    reply.WriteBulkString(primary != nullptr ? primary->host : "?");
    reply.WriteInteger(primary != nullptr ? primary->client_port : 0);
    reply.WriteBulkString(is_serving ? "connected" : link_state);
    reply.WriteInteger(GetReplicationOffset(context));
    co_return {};
  }
  const std::vector<ReplicaProgress> replicas = ListReplicas(context);
  reply.WriteArrayHeader(3);
  reply.WriteBulkString("master");
  reply.WriteInteger(GetReplicationOffset(context));
  reply.WriteArrayHeader(replicas.size());
  for (const auto& [endpoint, durable_address] : replicas) {
    reply.WriteArrayHeader(3);
    reply.WriteBulkString(endpoint.host);
    reply.WriteBulkString(fmt::to_string(endpoint.port));
    reply.WriteBulkString(fmt::to_string(durable_address.value));
  }
  co_return {};
}

// `arguments` are the replica count and the timeout. Waits until the connection's writes are
// committed, and returns the number of replicas that have them on disk.
Task<Result<int64_t>> WaitForReplicas(ServerRequest& request, Arguments arguments) {
  CO_ASSIGN_OR_RETURN(const int64_t required_count, ParseIntegerArgument(arguments[0]));
  CO_ASSIGN_OR_RETURN(Duration timeout, ParseTimeoutMillis(arguments[1]));
  if (timeout == 0s || timeout > kMaxWaitTimeout) timeout = kMaxWaitTimeout;

  const ClientContext& context = request.context;
  const MonotonicTime deadline = context.runtime.Now() + timeout;
  const BlockedClient blocked(request.session);
  co_await request.session.replies.WaitUntilEmpty();
  const LogAddress address = request.session.replies.last_write_address();
  const bool has_written = address != LogAddress{};
  if (!has_written && !IsReportedAsPrimary(context)) {
    co_return MakeUserError(
        fmt::format("ERR {} cannot be used with replica instances.", request.arguments[0]));
  }
  ClientSession& session = request.session;
  for (Duration delay = kMinPollInterval;; delay = std::min(2 * delay, kMaxPollInterval)) {
    int64_t count = std::ranges::count_if(ListReplicas(context), [&](const auto& replica) {
      return replica.durable_address >= address;
    });
    // A commit implies one replica, even if this copy has handed over its role since.
    if (has_written) count = std::max<int64_t>(count, 1);
    if (blocked.unblock_mode() == BlockedClient::UnblockMode::kError) {
      co_return MakeUserError(kUnblockedError);
    }
    if (count >= required_count || blocked.unblock_mode() == BlockedClient::UnblockMode::kTimeout ||
        context.runtime.Now() >= deadline || context.copy == nullptr ||
        !IsReportedAsPrimary(context)) {
      co_return count;
    }
    // Pushes would queue behind an open reply. CancelAbandonedRequests times only an open one.
    if (!session.has_peer_closed) session.replies.DiscardRunningReply();
    context.copy->replicator.FlushFeeds();
    co_await context.runtime.SleepUntil(std::min(deadline, context.runtime.Now() + delay));
    session.replies.ReopenWriter(request.reply);
  }
}

Task<Status> HandleWait(ServerRequest& request) {
  CO_ASSIGN_OR_RETURN(const int64_t count,
                      co_await WaitForReplicas(request, request.arguments.subspan(1)));
  request.reply.WriteInteger(count);
  co_return {};
}

Task<Status> HandleWaitForDisks(ServerRequest& request) {
  CO_ASSIGN_OR_RETURN(const int64_t local_count, ParseIntegerArgument(request.arguments[1]));
  if (local_count != 0 && local_count != 1) {
    co_return MakeUserError("ERR value is out of range, value must between 0 and 1");
  }
  CO_ASSIGN_OR_RETURN(const int64_t count,
                      co_await WaitForReplicas(request, request.arguments.subspan(2)));
  request.reply.WriteArrayHeader(2);
  request.reply.WriteInteger(1);  // A committed write is on this copy's disk.
  request.reply.WriteInteger(count);
  co_return {};
}

constexpr uint32_t kWaitFlags = CommandFlag::kBlocking | CommandFlag::kNoMulti;

constexpr ServerCommand kCommands[] = {
    {"role", 1, kAnyRoleFlags | CommandFlag::kNoScript | CommandFlag::kFast,
     AclCategory::kAdmin | AclCategory::kDangerous, HandleRole},
    {"wait", 3, kWaitFlags, AclCategory::kConnection, HandleWait},
    {"waitaof", 4, kWaitFlags, AclCategory::kConnection, HandleWaitForDisks},
};

}  // namespace

std::vector<ReplicaProgress> ListReplicas(const ClientContext& context) {
  std::vector<ReplicaProgress> replicas;
  if (context.copy == nullptr) return replicas;
  const auto& shards = context.cluster.view()->shards;
  const auto shard = shards.find(context.copy->shard);
  if (shard == shards.end()) return replicas;
  const uint64_t log_end = context.copy->store.log().end().address.value;
  for (const auto& status : context.copy->replicator.GetStatus().replicas) {
    const Member* member = shard->second.record.FindMember(status.copy);
    if (member == nullptr || !status.is_caught_up) continue;
    replicas.push_back({member->GetClientEndpoint(), {log_end - status.lag_bytes}});
  }
  return replicas;
}

uint64_t GetReplicationOffset(const ClientContext& context) {
  return context.copy != nullptr ? context.copy->store.applied().address.value : 0;
}

std::span<const ServerCommand> GetReplicationCommands() { return kCommands; }

}  // namespace pinkv
