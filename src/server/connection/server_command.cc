#include "server/connection/server_command.h"

#include <absl/strings/ascii.h>

#include "runtime/async/combinators.h"
#include "server/connection/client_session.h"

namespace pinkv {
namespace {

Task<Status> HandleHelp(ServerRequest& request) {
  const CommandTable::Entry& entry = *request.session.port.commands.Find(request.arguments[0]);
  const auto to_upper = [](std::string_view name) {
    return absl::AsciiStrToUpper(std::string(name));
  };
  request.reply.WriteArrayHeader(entry.subcommands.size() + 1);
  request.reply.WriteSimpleString(to_upper(entry.command.name) +
                                  " <subcommand> [<arg> ...]. Subcommands are:");
  for (const Command& subcommand : entry.subcommands) {
    request.reply.WriteSimpleString(
        to_upper(subcommand.name.substr(entry.command.name.size() + 1)));
  }
  co_return {};
}

// Cached replies are produced faster than thousands of clients read them. The delay grows with the
// number of clients, which bounds their polls, and is short if a few have used the memory.
Task<> WaitForClientMemory(ServerRequest& request) {
  constexpr int kMaxPollCount = 50;
  constexpr Duration kMaxDelayPerConnection = 200us;
  // It would keep the memory that the others wait for.
  if (request.session.replies.buffered_bytes() >= MemoryReservation::kStepBytes) co_return;
  Runtime& runtime = request.context.runtime;
  const MemoryQuota& quota = request.context.counters.client_memory;
  for (int count = 0; count < kMaxPollCount && quota.used_bytes() > quota.limit_bytes() / 2;
       ++count) {
    const Duration max_delay = kMaxDelayPerConnection * std::ssize(request.session.port.sessions);
    co_await runtime.Sleep(Duration(runtime.GetRandom() % max_delay.count()));
    co_await runtime.Yield();
  }
}

Task<Status> YieldToEventLoop(Runtime& runtime) {
  co_await runtime.Yield();
  co_return {};
}

}  // namespace

ReadyOrTask<Status> PaceLoop(ServerRequest& request, uint64_t iteration_count) {
  if (const Status status = request.reply.CheckSize(); !status) {
    return Status(MakeError(status.error().code, "ERR {}", status.error().message));
  }
  if (!request.pacer.AddIterations(iteration_count)) return Status();
  return YieldToEventLoop(request.context.runtime);
}

bool IsWithinExec(const ServerRequest& request) {
  return request.session.last_command != request.command;
}

Task<Status> RunInDiscoveryGroup(ServerRequest& request, ServerHandler handler) {
  if (IsWithinExec(request)) co_return co_await handler(request);
  Runtime& runtime = request.context.runtime;
  const auto run = [&]() -> Task<Status> {
    if (runtime.IsYieldDue()) co_await runtime.Yield();
    co_return co_await handler(request);
  };
  co_return co_await RunInGroup(runtime, request.session.port.discovery_group, run());
}

Task<Status> WriteCachedReply(ServerRequest& request, CachedReply kind, ServerHandler handler) {
  // It bounds the age of the replication offset in CLUSTER SHARDS.
  constexpr Duration kMaxAge = 100ms;
  Runtime& runtime = request.context.runtime;
  ClientPort& port = request.session.port;
  TopologyCache::Entry& entry = port.topology_cache.GetEntry(kind, request.reply.is_resp3());
  if (!IsWithinExec(request)) co_await WaitForClientMemory(request);
  const uint64_t version = port.router.version();
  if (entry.version == version && runtime.Now() < entry.expiry_time) {
    request.reply.WriteEncoded(entry.bytes);
    co_return co_await PaceLoop(request);
  }
  const size_t offset = request.reply.size();
  CO_RETURN_IF_ERROR(co_await handler(request));
  entry = {std::string(request.reply.GetBytesFrom(offset)), version,
           kind == CachedReply::kShards ? runtime.Now() + kMaxAge : kNoDeadline};
  runtime.ReachProbe("client.reply_cached");
  co_return {};
}

Task<Status> ConfirmTopology(ServerRequest& request) {
  if (IsWithinExec(request) || !request.context.confirm_view) co_return {};
  co_return co_await request.context.confirm_view();
}

ServerCommandTable::ServerCommandTable() {
  for (const auto family :
       {GetConnectionCommands(), GetClientCommands(), GetMultiCommands(), GetKeyspaceCommands(),
        GetClusterCommands(), GetReplicationCommands(), GetInfoCommands(), GetStatisticsCommands(),
        GetIntrospectionCommands(), GetManagementCommands(), GetScriptCommands(),
        GetPubSubCommands(), GetTrackingCommands()}) {
    for (const ServerCommand& command : family) AddServerCommand(command);
  }
  for (const std::string_view name :
       {"acl|help", "nodeauth|help", "client|help", "cluster|help", "command|help", "config|help",
        "latency|help", "memory|help", "object|help", "pubsub|help", "script|help",
        "slowlog|help"}) {
    AddServerCommand({name, 2, kAnyRoleFlags, 0, HandleHelp});
  }
  for (const std::string_view name : {"xgroup|help", "xinfo|help"}) {
    AddServerCommand({name, 2, kAnyRoleFlags, AclCategory::kStream, HandleHelp});
  }
}

Task<Status> ServerCommandTable::Execute(ServerRequest& request) const {
  const size_t offset = request.reply.size();
  Status status = co_await handlers_[request.command->server_handler_index](request);
  if (!status) request.reply.Truncate(offset);
  co_return status;
}

void ServerCommandTable::AddServerCommand(const ServerCommand& command) {
  Add({.name = command.name,
       .arity = command.arity,
       .flags = command.flags,
       .keys = command.keys,
       .categories = command.categories,
       .server_handler_index = static_cast<uint32_t>(handlers_.size())});
  handlers_.push_back(command.handler);
}

Task<Status> HandleNoOperation(ServerRequest& request) {
  request.reply.WriteOk();
  co_return {};
}

}  // namespace pinkv
