// INFO. Its figures describe this port and its copy, and are not confirmed by another voter.
#include <algorithm>

#include "client/client_session.h"
#include "client/replication_commands.h"
#include "commands/arguments.h"

namespace pinkv {
namespace {

void AppendField(std::string& text, std::string_view name, const auto& value) {
  text += fmt::format("{}:{}\r\n", name, value);
}

StoreStatistics GetStoreStatistics(const ClientPort& port) {
  return port.FindStore() != nullptr ? port.FindStore()->GetStatistics() : StoreStatistics{};
}

void AppendServerSection(const ClientPort& port, std::string& text) {
  const ClientContext& context = port.context;
  const UnixMillis now = context.runtime.GetUnixTime();
  const Duration uptime = std::max<int64_t>(now - context.node.started_at, 0) * 1ms;
  AppendField(text, "redis_version", kCompatibleRedisVersion);
  AppendField(text, "server_name", "pinkv");
  AppendField(text, "pinkv_version", PINKV_VERSION);
  AppendField(text, "redis_mode", "cluster");
  AppendField(text, "server_mode", "cluster");
  AppendField(text, "arch_bits", 8 * sizeof(void*));
  AppendField(text, "process_id", context.node.process_id);
  AppendField(text, "run_id",
              fmt::format("{:.24}{:016x}", FormatOwnNodeId(context), context.node.started_at));
  AppendField(text, "tcp_port", context.endpoint.port);
  AppendField(text, "server_time_usec", now * 1000);
  AppendField(text, "uptime_in_seconds", uptime / 1s);
  AppendField(text, "uptime_in_days", uptime / 24h);
  AppendField(text, "availability_zone", context.node.zone);
  AppendField(text, "pinkv_node", context.node.name);
  if (context.copy != nullptr) AppendField(text, "pinkv_shard", context.copy->shard);
}

void AppendClientsSection(const ClientPort& port, std::string& text) {
  AppendField(text, "connected_clients", port.connection_count);
  AppendField(text, "maxclients", port.context.max_connection_count);
  AppendField(text, "pinkv_node_connected_clients",
              port.context.counters.open_connection_count.load());
}

void AppendMemorySection(const ClientPort& port, std::string& text) {
  AppendField(text, "used_memory", GetStoreStatistics(port).index_memory_bytes);
  AppendField(text, "maxmemory", port.context.node.memory_limit_bytes);
  const MemoryQuota& client_memory = port.context.counters.client_memory;
  AppendField(text, "mem_clients_normal", client_memory.used_bytes());
  AppendField(text, "maxmemory_clients", client_memory.limit_bytes());
  AppendField(text, "maxmemory_policy", "noeviction");
}

void AppendPersistenceSection(const ClientPort& port, std::string& text) {
  const StoreStatistics statistics = GetStoreStatistics(port);
  AppendField(text, "loading", 0);  // The port opens after recovery.
  AppendField(text, "aof_enabled", 1);
  AppendField(text, "pinkv_disk_bytes", statistics.disk_bytes);
  AppendField(text, "pinkv_checkpoints", statistics.checkpoint_count);
}

void AppendStatsSection(const ClientPort& port, std::string& text) {
  AppendField(text, "total_connections_received", port.accepted_connection_count);
  AppendField(text, "total_commands_processed", port.request_count);
  AppendField(text, "rejected_connections", port.rejected_connection_count);
  AppendField(text, "pinkv_node_connections_received",
              port.context.counters.accepted_connection_count.load());
}

void AppendReplicationSection(const ClientPort& port, std::string& text) {
  const ClientContext& context = port.context;
  AppendField(text, "role", IsReportedAsPrimary(context) ? "master" : "slave");
  if (!IsReportedAsPrimary(context)) {
    const Replicator& replicator = context.copy->replicator;
    if (const Member* primary = replicator.FindPrimary()) {
      AppendField(text, "master_host", primary->host);
      AppendField(text, "master_port", primary->client_port);
    }
    AppendField(text, "master_link_status",
                replicator.role() == ServingRole::kReplica ? "up" : "down");
    AppendField(text, "master_sync_in_progress",
                context.copy->store.state() == StoreState::kSeeding ? 1 : 0);
    AppendField(text, "slave_repl_offset", GetReplicationOffset(context));
    AppendField(text, "slave_read_only", 1);
  }
  const std::vector<ReplicaProgress> replicas = ListReplicas(context);
  AppendField(text, "connected_slaves", replicas.size());
  for (size_t index = 0; const auto& [endpoint, durable_address] : replicas) {
    // A caught-up replica lags by less than a second.
    text += fmt::format("slave{}:ip={},port={},state=online,offset={},lag=0\r\n", index++,
                        endpoint.host, endpoint.port, durable_address);
  }
  AppendField(text, "master_repl_offset", GetReplicationOffset(context));
}

void AppendClusterSection(const ClientPort& /*port*/, std::string& text) {
  AppendField(text, "cluster_enabled", 1);
}

void AppendKeyspaceSection(const ClientPort& port, std::string& text) {
  const StoreStatistics statistics = GetStoreStatistics(port);
  if (statistics.key_count == 0) return;
  text += fmt::format("db0:keys={},expires={},avg_ttl=0\r\n", statistics.key_count,
                      statistics.expiring_key_count);
}

struct InfoSection {
  std::string_view name;
  void (*append)(const ClientPort&, std::string&);
};

constexpr InfoSection kSections[] = {
    {"server", AppendServerSection},   {"clients", AppendClientsSection},
    {"memory", AppendMemorySection},   {"persistence", AppendPersistenceSection},
    {"stats", AppendStatsSection},     {"replication", AppendReplicationSection},
    {"cluster", AppendClusterSection}, {"keyspace", AppendKeyspaceSection},
};

Task<Status> HandleInfo(ServerRequest& request) {
  const Arguments names = request.arguments.subspan(1);
  std::string text;
  for (const InfoSection& section : kSections) {
    const auto selects_section = [&](std::string_view name) {
      return IsKeyword(name, section.name) || IsKeyword(name, "default") ||
             IsKeyword(name, "all") || IsKeyword(name, "everything");
    };
    if (!names.empty() && std::ranges::none_of(names, selects_section)) continue;
    text += fmt::format("{}# {}{}\r\n", text.empty() ? "" : "\r\n",
                        absl::ascii_toupper(section.name[0]), section.name.substr(1));
    section.append(request.session.port, text);
  }
  request.reply.WriteVerbatimString(text);
  co_return {};
}

constexpr ServerCommand kCommands[] = {
    {"info", -1, kAnyRoleFlags, AclCategory::kDangerous, HandleInfo},
};

}  // namespace

std::span<const ServerCommand> GetInfoCommands() { return kCommands; }

}  // namespace pinkv
