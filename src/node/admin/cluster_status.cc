#include "node/admin/cluster_status.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "base/slot_ranges.h"
#include "cluster/election/handover.h"
#include "cluster/metadata/write_probe.h"
#include "cluster/placement/copy_moves.h"
#include "cluster/placement/domain_spread.h"
#include "cluster/placement/initialization.h"
#include "cluster/placement/replacement.h"
#include "cluster/placement/resharding.h"
#include "node/admin/etcd_health.h"
#include "node/loops/node_loop.h"

namespace pinkv {
namespace {

constexpr Duration kEtcdProbeTimeout = 500ms;

bool MayClientsBeReconnecting(const CopyReport& copy, const CopyReport& primary) {
  return !copy.is_primary && copy.reopened_ms >= 0 &&
         copy.reopened_ms < kClientReconnectionTime / 1ms &&
         primary.library_client_ms > copy.reopened_ms;
}

// The report of the copy `id`, or of any copy of `shard` if `id` is zero. If there is no such open
// copy, the result has id zero and its detail says why.
CopyReport FindCopyReport(const NodeReports& reports, const std::string& node, ShardId shard,
                          CopyId id = {}) {
  const auto report = reports.find(node);
  if (report == reports.end() || !report->second) return {.detail = "the node is down"};
  const std::vector<CopyReport>& copies = report->second->copies;
  const auto copy = std::ranges::find(copies, shard, &CopyReport::shard);
  if (copy == copies.end()) return {.detail = "the node runs no copy of this shard"};
  if (id != CopyId{} && copy->id != CopyId{} && copy->id != id) {
    return {.detail = "its data is lost, and the node has created a new copy"};
  }
  return *copy;
}

Json BuildCopyStatus(const ShardRecord& shard, const Member& member, const CopyReport& report,
                     const CopyReport& primary) {
  const bool is_primary = member.copy == shard.primary;
  const bool is_open = report.id != CopyId{};
  const auto replica =
      std::ranges::find(primary.followers, member.copy, &ReplicationStatus::Replica::copy);
  const bool is_replica = replica != primary.followers.end();
  const bool is_caught_up = report.is_serving && report.epoch == shard.epoch &&
                            (is_primary ? report.is_primary : is_replica && replica->is_caught_up);
  Json status = is_open ? Json(report.store) : Json::object();
  status.update({{"node", member.node},
                 {"id", fmt::format("{:016x}", member.copy)},
                 {"address", member.GetClientEndpoint().ToString()},
                 {"role", is_primary ? "primary" : (member.is_voter ? "replica" : "learner")},
                 {"up", is_open},
                 {"caught_up", is_caught_up},
                 {"lag_bytes", is_replica ? replica->lag_bytes : 0},
                 {"detail", report.detail}});
  return status;
}

std::string DescribeMissingPlacement(const ClusterView& view) {
  return fmt::format("not placed yet: {} nodes are registered, and at least {} are required",
                     view.nodes.size(),
                     GetRequiredNodeCount(view.cluster.value_or(ClusterRecord{})));
}

std::string DescribeSharedDomains(const DomainSpread& spread) {
  std::vector<std::string> descriptions;
  for (const FailureDomain domain : kFailureDomains) {
    DomainSharingSummary summary = spread.Summarize(domain);
    if (summary.first_shard != nullptr) descriptions.push_back(std::move(summary.description));
  }
  return fmt::to_string(fmt::join(descriptions, "; "));
}

// Empty unless a node that could otherwise receive copies lacks the memory.
std::string DescribeMemoryShortage(const ClusterView& view) {
  const auto count = std::ranges::count_if(view.nodes, [&](const auto& entry) {
    return entry.second.record.is_memory_low && IsNodeAvailable(view, entry.first);
  });
  if (count == 0) return {};
  return fmt::format(
      "{} nodes have no memory for the indexes of another copy, so moves may wait; add a node or "
      "raise `memory`",
      count);
}

// Sums the counts of all copies. A copy that reports no count may have such files.
Json SummarizeOlderFormats(const Json& shards) {
  int64_t file_count = 0;
  size_t unknown_copy_count = 0;
  for (const Json& shard : shards) {
    for (const Json& copy : shard.at("copies")) {
      const int64_t count = copy.value("older_format_file_count", int64_t{-1});
      file_count += std::max<int64_t>(count, 0);
      unknown_copy_count += size_t{count < 0};
    }
  }
  return {{"file_count", file_count}, {"unknown_copy_count", unknown_copy_count}};
}

// A retired node that holds no copy cannot affect a write or a failover. It may retain some.
Json BuildConditionList(const ClusterView& view, const NodeReports& reports) {
  Json conditions = Json::array();
  for (const auto& [node, report] : reports) {
    if (!report) continue;
    const bool is_unused =
        report->copies.empty() && view.HasNodeFlag(node, &NodeRecord::is_retired);
    for (const ConditionReport& condition : report->conditions) {
      if (is_unused && !condition.shard) continue;
      conditions.emplace_back(condition)["node"] = node;
    }
  }
  return conditions;
}

// Null unless exactly one voter's node is silent, and a declaration of its disk's loss is possible.
const Member* FindOnlySilentVoter(const ClusterView& view, const NodeReports& reports,
                                  const ShardRecord& shard) {
  const auto is_silent = [&](const Member& member) {
    return member.is_voter && view.nodes.contains(member.node) && reports.contains(member.node) &&
           !reports.at(member.node);
  };
  if (!view.IsFormatLevel5Enabled() || std::ranges::count_if(shard.members, is_silent) != 1 ||
      std::ranges::count_if(shard.members, &Member::is_voter) < 3) {
    return nullptr;
  }
  const Member& voter = *std::ranges::find_if(shard.members, is_silent);
  return view.nodes.at(voter.node).record.lost_copies.empty() ? &voter : nullptr;
}

// `shard` with the primary of the latest election, which etcd may not have yet.
ShardRecord ApplyReportedElection(const NodeReports& reports, ShardRecord shard) {
  for (const Member& member : shard.members) {
    const CopyReport report = FindCopyReport(reports, member.node, shard.id, member.copy);
    if (!report.is_primary || report.epoch <= shard.epoch) continue;
    shard.epoch = report.epoch;
    shard.primary = member.copy;
  }
  return shard;
}

// `condition_problems` describes the unhealthy conditions of the shard's copies.
Json BuildShardStatus(const ClusterView& view, const NodeReports& reports, const ShardRecord& shard,
                      const std::vector<std::string>& condition_problems) {
  const Member* primary_member = shard.FindMember(shard.primary);
  const CopyReport primary =
      primary_member == nullptr
          ? CopyReport{}
          : FindCopyReport(reports, primary_member->node, shard.id, shard.primary);
  std::vector<std::string> problems;
  if (!primary.is_primary) problems.emplace_back("no primary is serving");
  const auto add_problem = [&](const std::string& node, const CopyReport& report,
                               const char* fallback) {
    problems.push_back(
        fmt::format("{}: {}", node, report.detail.empty() ? fallback : report.detail));
  };

  Json copies = Json::array();
  size_t caught_up_voter_count = 0;
  bool awaits_clients = false;
  for (const Member& member : shard.members) {
    const CopyReport report = FindCopyReport(reports, member.node, shard.id, member.copy);
    copies.push_back(BuildCopyStatus(shard, member, report, primary));
    if (member.is_voter && copies.back().at("caught_up")) {
      ++caught_up_voter_count;
      if (!MayClientsBeReconnecting(report, primary)) continue;
      awaits_clients = true;
      problems.push_back(member.node + ": clients may still be reconnecting");
    } else if (report.id != CopyId{} && view.HasNodeFlag(member.node, &NodeRecord::is_disk_full)) {
      problems.push_back(member.node + ": the disk is nearly full");
    } else {
      add_problem(member.node, report, "catching up");
    }
  }
  const auto placement = view.placements.find(shard.id);
  const bool is_placed = placement != view.placements.end();
  const auto placed_nodes = is_placed ? placement->second.record.nodes : std::vector<std::string>();
  if (!is_placed) problems = {DescribeMissingPlacement(view)};
  for (const std::string& node : placed_nodes) {
    if (std::ranges::count(shard.members, node, &Member::node) == 0) {
      add_problem(node, FindCopyReport(reports, node, shard.id), "joining");
    }
  }
  if (const Member* silent = FindOnlySilentVoter(view, reports, shard);
      silent != nullptr && (!primary.is_primary || caught_up_voter_count < 2)) {
    problems.push_back(
        fmt::format("if the disk of {0} will never return, run `pinkv drain-node {0} --disk-lost`",
                    silent->node));
  }
  problems.insert(problems.end(), condition_problems.begin(), condition_problems.end());
  const bool is_replicated = primary.is_primary && caught_up_voter_count >= kCopiesPerShard;
  return {{"id", shard.id},
          {"epoch", shard.epoch},
          {"healthy", is_replicated && !awaits_clients && condition_problems.empty()},
          {"replicated", is_replicated},
          {"serving", primary.is_primary && caught_up_voter_count >= 2},
          {"saturation", primary.saturation},
          {"placement", placed_nodes},
          {"copies", std::move(copies)},
          {"detail", fmt::format("{}", fmt::join(problems, "; "))}};
}

Json BuildNodeStatus(const NodeRecord& node, const NodeReports& reports) {
  const auto entry = reports.find(node.name);
  const Result<NodeReport> report =
      entry != reports.end() ? entry->second
                             : MakeError(ErrorCode::kNotFound, "the node has just registered");
  Json status = report.value_or(NodeReport{});
  status.erase("copies");
  status.erase("conditions");
  status.update({{"name", node.name},
                 {"address", node.seed_endpoint.ToString()},
                 {"zone", node.zone},
                 {"host_id", node.host_id},
                 {"boot_id", node.boot_id},
                 {"retired", node.is_retired},
                 {"lost", node.is_lost},
                 {"disk_lost", !node.lost_copies.empty()},
                 {"disk_low", node.is_disk_low},
                 {"memory_low", node.is_memory_low},
                 {"disk_full", node.is_disk_full},
                 {"up", report.has_value()},
                 {"detail", report ? "" : report.error().message}});
  // A script that passed pid 0 to kill(2) would signal its own process group.
  if (!report) status["pid"] = nullptr;
  return status;
}

Json BuildLeaseList(const NodeReports& reports) {
  Json leases = Json::array();
  for (const auto& [node, report] : reports) {
    if (!report) continue;
    for (const CopyReport& copy : report->copies) {
      for (const LeaseReport& lease : copy.leases) {
        leases.emplace_back(lease).update({{"node", node}, {"shard", copy.shard}});
      }
    }
  }
  return leases;
}

std::map<ShardId, SlotSet> GroupSlotsByOwner(const ClusterView& view) {
  std::map<ShardId, std::vector<SlotRange>> ranges;
  for (uint16_t first = 0, end = 0; first < kSlotCount; first = end) {
    const std::optional<ShardId> owner = view.FindSlotOwner({first});
    while (end < kSlotCount && view.FindSlotOwner({end}) == owner) ++end;
    if (owner) ranges[*owner].push_back({{first}, {static_cast<uint16_t>(end - 1)}});
  }
  std::map<ShardId, SlotSet> slots;
  for (const auto& [owner, owned_ranges] : ranges) slots[owner] = UniteSlotRanges(owned_ranges);
  return slots;
}

// The shards that run the unfinished migrations of `operation`, which may itself be one.
std::vector<const ShardRecord*> ListMigrationTargets(const ClusterView& view,
                                                     const OperationRecord& operation) {
  std::vector<const ShardRecord*> targets;
  if (operation.IsFinished()) return targets;
  const auto add_target = [&](const OperationRecord& migration) {
    if (migration.type == OperationType::kMigration && !migration.IsFinished() &&
        view.shards.contains(migration.shard)) {
      targets.push_back(&view.shards.at(migration.shard).record);
    }
  };
  add_target(operation);
  for (const SlotMove& move : operation.slot_moves) {
    const auto migration = view.operations.find(move.migration);
    if (migration != view.operations.end()) add_target(migration->second.record);
  }
  return targets;
}

// Only the target's primary writes a migration's detail, so that never reports the target's outage.
std::string DescribeTargetOutage(const ClusterView& view, const NodeReports& reports,
                                 const OperationRecord& operation) {
  for (const ShardRecord* target : ListMigrationTargets(view, operation)) {
    std::set<std::string> down_nodes;
    size_t up_voter_count = 0;
    for (const Member& member : target->members) {
      if (reports.contains(member.node) && !reports.at(member.node)) {
        down_nodes.insert(member.node);
      } else if (member.is_voter) {
        ++up_voter_count;
      }
    }
    if (up_voter_count >= 2 || down_nodes.empty()) continue;
    return fmt::format("target shard {} cannot commit while {} {} down", target->id,
                       fmt::join(down_nodes, " and "), down_nodes.size() == 1 ? "is" : "are");
  }
  return {};
}

// Why the node's copy of `shard` cannot become a voter. Empty if no reason is known. A copy that
// cannot be created has no sync operation that could report it.
std::string DescribeAwaitedCopy(const ClusterView& view, const NodeReports& reports,
                                const std::string& node, ShardId shard) {
  const std::string prefix = fmt::format("shard {} waits for its copy on {}", shard, node);
  const auto report = reports.find(node);
  if (report != reports.end() && !report->second) {
    return fmt::format("{0}, which is down; start, drain or replace {1}", prefix, node);
  }
  if (view.HasNodeFlag(node, &NodeRecord::is_disk_full)) {
    return fmt::format("{0}, whose disk is full; add space, or drain or replace {1}", prefix, node);
  }
  if (report == reports.end()) return {};
  const std::vector<CopyReport>& copies = report->second->copies;
  const auto copy = std::ranges::find(copies, shard, &CopyReport::shard);
  if (copy == copies.end() || copy->id != CopyId{}) return {};
  return fmt::format("{}: {}", prefix, copy->detail);
}

// Empty unless the drain or replacement has copies left to place, and may wait for a silent node.
std::string DescribeSilentReceivers(const ClusterView& view, const OperationRecord& operation) {
  std::vector<std::string> nodes = ListSilentNodes(view, operation);
  std::erase(nodes, operation.source_node);
  const auto has_old_node = [&](const auto& entry) {
    return entry.second.record.HasNode(operation.source_node);
  };
  if (nodes.empty() ||
      (IsOldNodeUnreachable(view, operation) && operation.type != OperationType::kDrainNode) ||
      std::ranges::none_of(view.placements, has_old_node)) {
    return {};
  }
  return fmt::format(
      "copies that need the host or zone of a silent node wait until it answers, is drained or is "
      "marked as down: {}",
      fmt::join(nodes, ", "));
}

void AppendDetail(OperationRecord& operation, const std::string& detail) {
  if (!operation.detail.empty() && !detail.empty()) operation.detail += "; ";
  operation.detail += detail;
}

Json BuildOperationStatus(const ClusterView& view, const NodeReports& reports,
                          OperationRecord operation) {
  using enum OperationType;
  const bool empties_node = operation.type == kReplaceNode || operation.type == kDrainNode;
  const bool has_moves = HasMovePlan(operation.type);
  const bool has_shard = !empties_node && operation.type != kRebalance &&
                         operation.type != kResize &&
                         (operation.type != kAddShard || operation.attempt > 0);
  if (empties_node && !operation.IsFinished()) SumSyncProgress(view, operation);
  if (has_moves && !operation.IsFinished()) SumMoveProgress(view, operation);
  if (operation.type == kDrainNode && !operation.IsFinished() && operation.detail.empty()) {
    operation.detail = DescribeMemoryShortage(view);
  }
  if (empties_node && !operation.IsFinished())
    AppendDetail(operation, DescribeSilentReceivers(view, operation));
  for (const auto& [node, shard] : FindAwaitedNodes(view, operation)) {
    AppendDetail(operation, DescribeAwaitedCopy(view, reports, node, shard));
  }
  if (operation.type == kSync && !operation.IsFinished() && operation.detail.empty()) {
    operation.detail = DescribeAwaitedCopy(view, reports, operation.target_node, operation.shard);
  }
  if (const std::string outage = DescribeTargetOutage(view, reports, operation); !outage.empty()) {
    operation.detail = has_moves ? operation.detail + "; " + outage : outage;
  }
  if (has_moves && operation.state == OperationState::kSucceeded)
    operation.bytes_done = operation.bytes_total;
  return {{"id", std::to_string(operation.id.value)},
          {"type", GetName(operation.type)},
          {"state", GetName(operation.state)},
          {"attempt", operation.attempt},
          {"bytes_done", operation.bytes_done},
          {"bytes_total", operation.bytes_total},
          {"shard", has_shard ? Json(operation.shard) : Json()},
          {"slots", operation.slots},
          {"source_node", operation.source_node},
          {"target_node", operation.target_node},
          {"detail", operation.detail},
          {"added_shards", operation.added_shards},
          {"removed_shards", operation.removed_shards},
          {"created_at", operation.created_at},
          {"finished_at", operation.finished_at}};
}

// `statuses` has one element for each operation of `view`, in the same order.
void AddElapsedTimes(const ClusterView& view, MonotonicTime now, Json& statuses) {
  size_t index = 0;
  for (const auto& [id, observation] : view.operation_observations) {
    if (!observation.is_finished && !observation.is_from_first_view) {
      statuses.at(index)["elapsed_ms"] = (now - observation.time) / 1ms;
    }
    ++index;
  }
}

}  // namespace

Json BuildClusterStatus(const ClusterView& view, const NodeReports& reports) {
  Json status = {{"initialized", view.cluster.has_value()},
                 {"revision", view.revision},
                 {"format_level", GetRequiredFormatLevel(view.cluster.value_or(ClusterRecord{}))},
                 {"nodes", Json::array()},
                 {"shards", Json::array()},
                 {"conditions", BuildConditionList(view, reports)},
                 {"leases", BuildLeaseList(reports)},
                 {"operations", Json::array()}};
  for (const auto& [name, node] : view.nodes) {
    status["nodes"].push_back(BuildNodeStatus(node.record, reports));
  }
  bool has_unhealthy_condition = false;
  std::map<ShardId, std::vector<std::string>> condition_problems;
  for (const Json& condition : status["conditions"]) {
    if (condition.at("severity") != Json(Severity::kUnhealthy)) continue;
    has_unhealthy_condition = true;
    if (condition.at("shard").is_null()) continue;
    condition_problems[condition.at("shard").get<ShardId>()].push_back(
        fmt::format("{}: {}", condition.at("node").get<std::string>(),
                    condition.at("name").get<std::string>()));
  }
  std::map<ShardId, SlotSet> slots = GroupSlotsByOwner(view);
  size_t routed_slot_count = 0;
  bool are_shards_healthy = true;
  const DomainSpread spread(view);
  for (const auto& [id, shard] : view.shards) {
    for (const FailureDomain domain : kFailureDomains) {
      const std::optional<SharedDomain> shared = spread.FindSharedDomain(shard.record, domain);
      if (!shared || !shared->IsAvoidable()) continue;
      condition_problems[id].push_back(fmt::format("{} share the {} {}, until a copy has moved",
                                                   fmt::join(shared->nodes, " and "),
                                                   GetName(domain), shared->name));
    }
    const ShardRecord elected = ApplyReportedElection(reports, shard.record);
    if (elected.epoch != shard.record.epoch) {
      condition_problems[id].push_back(
          fmt::format("etcd does not have epoch {} yet", elected.epoch));
    }
    Json& shard_status = status["shards"].emplace_back(
        BuildShardStatus(view, reports, elected, condition_problems[id]));
    shard_status["slots"] = slots[id];
    routed_slot_count += slots[id].size();
    are_shards_healthy = are_shards_healthy && shard_status.at("healthy");
  }
  status["older_formats"] = SummarizeOlderFormats(status["shards"]);
  const Status repair_status = CheckRepairAllowed(view);
  status["repair_detail"] = repair_status ? "" : repair_status.error().message;
  const auto awaits_repair = [&](const auto& entry) {
    return std::ranges::any_of(entry.second.record.nodes, [&](const std::string& node) {
      return view.HasNodeFlag(node, &NodeRecord::is_lost);
    });
  };
  if (repair_status && std::ranges::any_of(view.placements, awaits_repair)) {
    status["repair_detail"] = DescribeMemoryShortage(view);
  }
  status["balancer_paused"] = view.cluster && view.cluster->is_balancer_paused;
  status["placement_detail"] = DescribeSharedDomains(spread);
  status["healthy"] =
      are_shards_healthy && !has_unhealthy_condition && routed_slot_count == kSlotCount;
  for (const auto& [id, operation] : view.operations) {
    status["operations"].push_back(BuildOperationStatus(view, reports, operation.record));
  }
  return status;
}

Json BuildClusterOverview(const ClusterView& view) {
  Json overview = {
      {"nodes", Json::array()}, {"shards", Json::array()}, {"operations", Json::array()}};
  std::set<std::string_view> used_nodes;
  for (const auto& [id, shard] : view.shards) {
    overview["shards"].push_back({{"id", id}});
    for (const Member& member : shard.record.members) used_nodes.insert(member.node);
  }
  for (const auto& [name, node] : view.nodes) {
    if (node.record.is_retired && !used_nodes.contains(name)) continue;
    overview["nodes"].push_back(
        {{"name", name}, {"address", node.record.seed_endpoint.ToString()}});
  }
  for (const auto& [id, operation] : view.operations) {
    if (operation.record.IsFinished()) continue;
    overview["operations"].push_back(BuildOperationStatus(view, {}, operation.record));
  }
  return overview;
}

Task<Json> CollectOperationStatus(NodeLoop& loop, OperationRecord operation) {
  const auto view = loop.cluster.view();
  auto awaited_nodes = FindAwaitedNodes(*view, operation);
  for (const ShardRecord* target : ListMigrationTargets(*view, operation)) {
    for (const Member& member : target->members) awaited_nodes.emplace(member.node, target->id);
  }
  std::vector<NodeRecord> nodes;
  for (const auto& [name, shard] : awaited_nodes) {
    if (view->nodes.contains(name)) nodes.push_back(view->nodes.at(name).record);
  }
  const NodeReports reports =
      co_await FetchNodeReports(loop.runtime, std::move(nodes), loop.GetNodeCredentials());
  co_return BuildOperationStatus(*view, reports, std::move(operation));
}

Task<Json> CollectClusterStatus(NodeLoop& loop) {
  const auto view = loop.cluster.view();
  NodeReports reports;
  Status read_status;
  Status write_status;
  Notifier read_finished(loop.runtime);
  (void)co_await RunConcurrently(loop.runtime, 3, 3, [&](size_t index) -> Task<Status> {
    if (index == 0) {
      reports = co_await FetchNodeReports(loop.runtime, *view, loop.GetNodeCredentials());
    } else if (index == 1) {
      read_status =
          co_await WithTimeout(loop.runtime, kEtcdProbeTimeout, ProbeEtcdRead(*loop.metadata));
      read_finished.NotifyAll();
    } else {
      // A read that arrives after the transaction would wait for etcd's sync of it.
      co_await read_finished.WaitFor(kEtcdProbeTimeout / 4);
      write_status =
          co_await WithTimeout(loop.runtime, kEtcdProbeTimeout, ProbeEtcdWrite(*loop.metadata));
    }
    co_return {};
  });
  // MonitorEtcdHealth repeats a slow transaction with a longer timeout.
  const bool is_write_slow = !write_status && write_status.error().code == ErrorCode::kTimeout;
  const Status& etcd_status = !read_status || is_write_slow ? read_status : write_status;
  Json status = BuildClusterStatus(*loop.cluster.view(), reports);
  status["time"] = loop.runtime.GetUnixTime();
  AddElapsedTimes(*loop.cluster.view(), loop.runtime.Now(), status["operations"]);
  status["etcd_reachable"] = read_status.has_value();
  status["etcd_detail"] = etcd_status ? "" : etcd_status.error().message;
  if (!etcd_status) status["healthy"] = false;
  co_return status;
}

}  // namespace pinkv
