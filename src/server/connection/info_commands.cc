// INFO. Its figures describe this port and its copy, and are not confirmed by another voter.
#include <algorithm>
#include <numeric>

#include "server/commands/arguments.h"
#include "server/connection/client_session.h"
#include "server/connection/replication_commands.h"
#include "server/resp/redis_version.h"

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
  AppendField(text, "blocked_clients", port.blocked_connection_count);
  AppendField(text, "tracking_clients", port.observer.tracking().client_count());
  AppendField(text, "pubsub_clients", port.client_subscribers.subscribers().size());
  AppendField(text, "maxclients", port.context.node.max_connection_count.load());
  AppendField(text, "pinkv_node_connected_clients",
              port.context.counters.open_connection_count.load());
}

void AppendMemorySection(const ClientPort& port, std::string& text) {
  AppendField(text, "used_memory", GetStoreStatistics(port).index_memory_bytes);
  if (port.context.resident_bytes != nullptr) {
    AppendField(text, "used_memory_rss", port.context.resident_bytes->load());
  }
  AppendField(text, "maxmemory", uint64_t{port.context.node.memory_limit_bytes});
  const MemoryQuota& client_memory = port.context.counters.client_memory;
  AppendField(text, "mem_clients_normal", client_memory.used_bytes());
  AppendField(text, "maxmemory_clients", client_memory.limit_bytes());
  AppendField(text, "maxmemory_policy", "noeviction");
}

void AppendPersistenceSection(const ClientPort& port, std::string& text) {
  const StoreStatistics statistics = GetStoreStatistics(port);
  AppendField(text, "loading", 0);  // The port opens after recovery.
  AppendField(text, "rdb_bgsave_in_progress", 0);
  AppendField(text, "aof_enabled", 1);
  AppendField(text, "aof_rewrite_in_progress", 0);
  AppendField(text, "pinkv_disk_bytes", statistics.disk_bytes);
  AppendField(text, "pinkv_checkpoints", statistics.checkpoint_count);
}

void AppendStatsSection(const ClientPort& port, std::string& text) {
  AppendField(text, "total_connections_received", port.accepted_connection_count);
  AppendField(text, "total_commands_processed", port.request_count);
  const RequestStatistics& requests = port.statistics;
  AppendField(text, "instantaneous_ops_per_sec", requests.requests_per_second());
  AppendField(text, "total_net_input_bytes", requests.input_bytes());
  AppendField(text, "total_net_output_bytes", requests.output_bytes());
  AppendField(text, "rejected_connections", port.rejected_connection_count);
  AppendField(text, "evicted_clients", port.dropped_connection_count);
  if (port.context.copy != nullptr) {
    AppendField(text, "overload_refusals", port.context.copy->overload_refusal_count);
  }
  Store* store = port.FindStore();
  const StorageCounters counters = store != nullptr ? store->context().counters : StorageCounters{};
  AppendField(text, "expired_keys", counters.expired_key_count);
  AppendField(text, "evicted_keys", 0);
  AppendField(text, "keyspace_hits", counters.found_key_count);
  AppendField(text, "keyspace_misses", counters.absent_key_count);
  const SubscriptionTable& topics = port.client_subscribers.table();
  AppendField(text, "pubsub_channels", topics.GetTopics(TopicKind::kChannel).size());
  AppendField(text, "pubsub_patterns", topics.GetTopics(TopicKind::kPattern).size());
  AppendField(text, "pubsubshard_channels", topics.GetTopics(TopicKind::kShardChannel).size());
  AppendField(text, "tracking_total_keys", port.observer.tracking().key_count());
  AppendField(text, "total_error_replies",
              std::reduce(requests.error_counts().begin(), requests.error_counts().end()));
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

void AppendCommandSection(const ClientPort& port, std::string& text) {
  for (const CommandStatistics& statistics : port.statistics.ListCommands()) {
    const double total_us = statistics.latencies.sum_seconds * 1e6;
    const auto timed_count = static_cast<double>(statistics.latencies.GetCount());
    text += fmt::format(
        "cmdstat_{}:calls={},usec={:.0f},usec_per_call={:.2f},rejected_calls={},failed_calls={}"
        "\r\n",
        statistics.command->name, statistics.call_count, total_us,
        total_us / std::max(timed_count, 1.0), statistics.rejected_count, statistics.failed_count);
  }
}

void AppendErrorSection(const ClientPort& port, std::string& text) {
  for (size_t index = 0; index < kErrorCodes.size(); ++index) {
    const uint64_t count = port.statistics.error_counts()[index];
    if (count > 0) text += fmt::format("errorstat_{}:count={}\r\n", kErrorCodes[index], count);
  }
}

void AppendLatencySection(const ClientPort& port, std::string& text) {
  for (const CommandStatistics& statistics : port.statistics.ListCommands()) {
    if (statistics.latencies.GetCount() == 0) continue;
    const auto get_quantile_us = [&](double quantile) {
      return *statistics.latencies.EstimateQuantile(quantile) / 1.0us;
    };
    text += fmt::format("latency_percentiles_usec_{}:p50={:.3f},p99={:.3f},p99.9={:.3f}\r\n",
                        statistics.command->name, get_quantile_us(0.5), get_quantile_us(0.99),
                        get_quantile_us(0.999));
  }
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
  bool is_default = true;
};

constexpr InfoSection kSections[] = {
    {"server", AppendServerSection},
    {"clients", AppendClientsSection},
    {"memory", AppendMemorySection},
    {"persistence", AppendPersistenceSection},
    {"stats", AppendStatsSection},
    {"replication", AppendReplicationSection},
    {"commandstats", AppendCommandSection, /*is_default=*/false},
    {"errorstats", AppendErrorSection},
    {"latencystats", AppendLatencySection, /*is_default=*/false},
    {"cluster", AppendClusterSection},
    {"keyspace", AppendKeyspaceSection},
};

Task<Status> HandleInfo(ServerRequest& request) {
  const Arguments names = request.arguments.subspan(1);
  std::string text;
  for (const InfoSection& section : kSections) {
    const auto selects_section = [&](std::string_view name) {
      return IsKeyword(name, section.name) || (section.is_default && IsKeyword(name, "default")) ||
             IsKeyword(name, "all") || IsKeyword(name, "everything");
    };
    if (names.empty() ? !section.is_default : std::ranges::none_of(names, selects_section))
      continue;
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
