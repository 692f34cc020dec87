#include "node/admin/node_report.h"

#include <map>
#include <utility>

#include "node/admin/admin_client.h"
#include "node/loops/node_loop.h"
#include "server/connection/client_session.h"
#include "storage/store/store_repair.h"

namespace pinkv {
namespace {

// `pinkv status` takes this long when a node is paused.
constexpr Duration kNodeReportTimeout = 750ms;
constexpr size_t kMaxConcurrentReports = 512;

int64_t CountOlderFormatFiles(Store& store) {
  if (store.state() != StoreState::kComplete || store.failure() ||
      !store.context().is_format_level_5_enabled)
    return -1;
  return std::ssize(StoreRepair(store).ListOlderFormatFiles());
}

CopyReport MakeCopyReport(const ServedCopy& copy) {
  ReplicationStatus replication = copy.replicator.GetStatus();
  const StoreStatistics statistics = copy.store.GetStatistics();
  CopyReport report{.shard = copy.shard,
                    .id = copy.id,
                    .is_primary = replication.role == ServingRole::kPrimary,
                    .is_serving = replication.role != ServingRole::kNone,
                    .has_caught_up_since_restart = replication.has_caught_up_since_restart,
                    .epoch = replication.epoch,
                    .promised_epoch = replication.promised_epoch,
                    .has_primary_role = replication.has_primary_role,
                    .detail = std::move(replication.detail),
                    .store = {.first_address = copy.store.log().first_address(),
                              .applied_address = copy.store.applied().address,
                              .end_address = copy.store.log().end().address,
                              .key_count = statistics.key_count,
                              .disk_bytes = statistics.disk_bytes,
                              .index_memory_bytes = statistics.index_memory_bytes,
                              .checkpoint_count = statistics.checkpoint_count,
                              .end_epoch = copy.store.log().end().epoch,
                              .is_complete = copy.store.state() == StoreState::kComplete,
                              .older_format_file_count = CountOlderFormatFiles(copy.store)},
                    .followers = std::move(replication.replicas),
                    .request_count = copy.request_count,
                    .follows_primary = replication.follows_primary,
                    .pending_configuration = std::move(replication.pending_configuration),
                    .saturation = copy.saturation,
                    .commit_waits = replication.commit_waits,
                    .archive = archive::FindCursorState(copy.store)};
  if (copy.standby_time) {
    report.standby_lag_ms =
        std::max<UnixMillis>(copy.store.clock().EstimateTime() - *copy.standby_time, 0);
  }
  for (const LeaseStatus& lease : copy.store.leases().GetStatus()) {
    report.leases.push_back({lease.holder, lease.is_checkpoint_lease ? "checkpoint" : "log",
                             lease.address, lease.pinned_bytes, lease.idle_time / 1ms});
  }
  return report;
}

void AddClientTimes(const ClientPort& port, CopyReport& report) {
  const MonotonicTime now = port.context.runtime.Now();
  if (port.reopening_time) report.reopened_ms = (now - *port.reopening_time) / 1ms;
  const auto oldest = std::ranges::find_if(
      port.sessions, [](const auto& entry) { return !entry.second->library_name.empty(); });
  if (oldest != port.sessions.end()) {
    report.library_client_ms = (now - oldest->second->connect_time) / 1ms;
  }
  report.may_renew_redirects =
      now - port.router.last_redirect_time() < kExpiredRefusalRetention + 2 * kPipelineEndGap &&
      std::ranges::any_of(
          port.sessions,
          [](const auto& entry) {
            const std::string& library = entry.second->library_name;
            return library.starts_with("ioredis") || library.starts_with("Glide") ||
                   library.starts_with("redis-py");
          });
}

Task<std::vector<CopyReport>> CollectCopyReports(NodeLoop& loop) {
  std::vector<CopyReport> reports;
  reports.reserve(loop.closed_copy_details.size() + loop.open_copies.size());
  for (const auto& [shard, detail] : loop.closed_copy_details) {
    reports.push_back({.shard = shard, .detail = detail});
  }
  for (const auto& [shard, copy] : loop.open_copies) {
    reports.push_back(MakeCopyReport(*copy));
    reports.back().is_converting = loop.converting_shards.contains(shard);
    for (const ClientPort* port : loop.client_ports) {
      if (port->context.copy == copy) AddClientTimes(*port, reports.back());
    }
  }
  co_return reports;
}

}  // namespace

void to_json(Json& output, Severity severity) { output = GetSeverityName(severity); }

void from_json(const Json& input, Severity& severity) {
  severity = input == Json(Severity::kWarning) ? Severity::kWarning : Severity::kUnhealthy;
}

const CopyReport* FindMemberReport(const NodeReports& reports, const Member& member) {
  const auto report = reports.find(member.node);
  if (report == reports.end() || !report->second) return nullptr;
  const auto copy = std::ranges::find(report->second->copies, member.copy, &CopyReport::id);
  return copy == report->second->copies.end() ? nullptr : &*copy;
}

Task<NodeReport> CollectNodeReport(NodeLoop& loop) {
  // The control loop is first, so the report of an open copy replaces that of the closed one.
  std::map<ShardId, CopyReport> copies;
  for (auto& reports : co_await loop.CallOnAllLoops<std::vector<CopyReport>>(CollectCopyReports)) {
    for (CopyReport& copy : reports) copies[copy.shard] = std::move(copy);
  }
  const NodeState& node = loop.node;
  NodeReport report{.name = node.info.name,
                    .cluster_id = loop.cluster.view()->cluster.value_or(ClusterRecord{}).cluster_id,
                    .pid = node.info.process_id,
                    .started_at = node.info.started_at,
                    .version = PINKV_VERSION,
                    .format_level = kFormatLevel,
                    .data_dir = node.info.data_directory,
                    .revision = loop.cluster.view()->revision,
                    .lease_bytes = node.disk_space.lease_budget().GetPinnedBytes(),
                    .lease_cap_bytes = node.disk_space.lease_budget().GetCapBytes(),
                    .leases_revoked = node.disk_space.lease_budget().GetRevokedCount(),
                    .connection_count = node.counters.open_connection_count,
                    .free_disk_bytes = node.disk_space.GetSpace().free_bytes,
                    .conditions = node.conditions.ListRaised()};
  for (auto& [shard, copy] : copies) report.copies.push_back(std::move(copy));
  co_return report;
}

Task<Result<NodeReport>> FetchNodeReport(Runtime& runtime, NodeRecord node,
                                         AdminCredentials credentials) {
  CO_ASSIGN_OR_RETURN(const std::string reply,
                      co_await CallAdminCommand(runtime, node.seed_endpoint, {"node-status"},
                                                kNodeReportTimeout, credentials));
  CO_ASSIGN_OR_RETURN(NodeReport report, ParseJson<NodeReport>(reply));
  if (report.name != node.name) {
    co_return MakeError(ErrorCode::kNotFound, "{} now belongs to node {:?}",
                        node.seed_endpoint.ToString(), report.name);
  }
  if (report.cluster_id != 0 && credentials.cluster_id != 0 &&
      report.cluster_id != credentials.cluster_id) {
    co_return MakeError(ErrorCode::kNotFound, "{} now belongs to a node of cluster {}",
                        node.seed_endpoint.ToString(), report.cluster_id);
  }
  co_return report;
}

Task<NodeReports> FetchNodeReports(Runtime& runtime, std::vector<NodeRecord> nodes,
                                   AdminCredentials credentials) {
  NodeReports reports;
  const auto fetch_report = [&](size_t index) -> Task<Status> {
    reports.emplace(nodes[index].name,
                    co_await FetchNodeReport(runtime, nodes[index], credentials));
    co_return {};
  };
  (void)co_await RunConcurrently(runtime, nodes.size(), kMaxConcurrentReports, fetch_report);
  co_return reports;
}

Task<NodeReports> FetchNodeReports(Runtime& runtime, const ClusterView& view,
                                   AdminCredentials credentials) {
  std::vector<NodeRecord> nodes;
  nodes.reserve(view.nodes.size());
  for (const auto& [name, node] : view.nodes) nodes.push_back(node.record);
  return FetchNodeReports(runtime, std::move(nodes), std::move(credentials));
}

}  // namespace pinkv
