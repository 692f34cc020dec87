#include "placement/recovery.h"

#include <algorithm>
#include <set>
#include <utility>

#include "placement/node_selection.h"

namespace pinkv {
namespace {

// Far more than the epochs that a shard can reserve after the last save of the records.
constexpr uint64_t kEpochGap = 1'000'000;
// Each recovery starts a new range of operation ids, because a command may still await an old one.
constexpr uint64_t kOperationIdGap = 1'000'000'000;

Result<ClusterView> FindNewestView(std::span<const NodeExport> exports) {
  ClusterView newest;
  for (const NodeExport& node : exports) {
    ClusterView view;
    view.ApplyChanges(node.records);
    if (!view.cluster) continue;
    if (newest.cluster && newest.cluster->cluster_id != view.cluster->cluster_id) {
      return MakeError(ErrorCode::kConflict,
                       "node {} belongs to cluster {}, but others to cluster {}", node.name,
                       view.cluster->cluster_id, newest.cluster->cluster_id);
    }
    if (!newest.cluster || std::pair(view.cluster->recovery_count, view.revision) >
                               std::pair(newest.cluster->recovery_count, newest.revision)) {
      newest = std::move(view);
    }
  }
  if (!newest.cluster)
    return MakeError(ErrorCode::kNotFound, "none of the {} exports holds the cluster's records",
                     exports.size());
  return newest;
}

Status CheckExportsCoverShard(const ClusterView& view, const ShardRecord& shard,
                              std::span<const NodeExport> exports,
                              std::span<const std::string> missing_nodes) {
  std::set<std::string> nodes;
  for (const Member& member : shard.members) nodes.insert(member.node);
  if (const auto placement = view.placements.find(shard.id); placement != view.placements.end()) {
    nodes.insert(placement->second.record.nodes.begin(), placement->second.record.nodes.end());
  }
  for (const std::string& name : nodes) {
    const auto node = std::ranges::find(exports, name, &NodeExport::name);
    if (node == exports.end() && std::ranges::count(missing_nodes, name) == 0) {
      return MakeError(ErrorCode::kNotFound,
                       "node {0} has a copy of shard {1} but no export; if its disk is lost, pass "
                       "--missing-node {0}",
                       name, shard.id);
    }
  }
  return {};
}

struct MissingCopies {
  std::set<std::string> nodes;
  bool may_lose_writes = false;
};

// The empty successor of a wiped copy is on the same node, so members are matched by copy id. The
// saved records may be stale, so a learner or a node that is only placed may have become a voter.
MissingCopies FindMissingCopies(const ClusterView& view, const ShardRecord& shard,
                                std::span<const NodeExport> exports) {
  const auto has_copy = [&](const std::string& name, std::optional<CopyId> id) {
    const auto node = std::ranges::find(exports, name, &NodeExport::name);
    return node != exports.end() &&
           std::ranges::any_of(node->copies, [&](const NodeExport::Copy& copy) {
             return copy.shard == shard.id && copy.id == id.value_or(copy.id);
           });
  };
  bool has_voter = shard.epoch == Epoch{};  // Such a record has none to miss.
  std::set<std::string> nodes_without_copy;
  for (const Member& member : shard.members) {
    if (has_copy(member.node, member.copy)) {
      has_voter |= member.is_voter;
    } else {
      nodes_without_copy.insert(member.node);
    }
  }
  if (const auto placement = view.placements.find(shard.id); placement != view.placements.end()) {
    for (const std::string& name : placement->second.record.nodes) {
      if (!has_copy(name, std::nullopt)) nodes_without_copy.insert(name);
    }
  }
  return {nodes_without_copy, !has_voter || nodes_without_copy.size() >= 2};
}

// Such a copy has stored nothing since the accepted loss, and its checkpoint may hold the abandoned
// writes, which a voter would supply to backups, migrations and repairs.
bool IsAbandoned(const ClusterView& view, const NodeExport::Copy& copy) {
  if (!copy.end_epoch || !view.shards.contains(copy.shard)) return false;
  const ShardRecord& shard = view.shards.at(copy.shard).record;
  const Member* member = shard.FindMember(copy.id);
  return *copy.end_epoch < shard.recovery_epoch && (member == nullptr || !member->is_voter);
}

// The slots that are routed to `shard` and that a migration has moved at some time.
SlotSet FindMigratedSlots(const ClusterView& view, ShardId shard) {
  if (!view.routes.contains(shard)) return {};
  const RoutingRecord& route = view.routes.at(shard).record;
  SlotSet slots;
  for (const auto* claims : {&route.claims, &route.saved_claims}) {
    for (const SlotClaim& claim : *claims) {
      if (claim.generation > 0) slots = slots | claim.slots;
    }
  }
  for (const SlotId slot : slots.ToVector()) {
    if (view.FindSlotOwner(slot).value_or(shard) != shard) slots = slots - SlotSet(slot);
  }
  return slots;
}

// Routes without claims, whose saved claims cover every slot.
std::map<ShardId, RoutingRecord> RebuildRoutes(const ClusterView& view,
                                               const std::map<ShardId, ShardRecord>& shards) {
  std::map<ShardId, RoutingRecord> routes;
  SlotSet unclaimed_slots = SlotSet::All();
  for (const auto& [id, shard] : shards) {
    std::vector<SlotClaim>& claims = (routes[id] = {.id = id}).saved_claims;
    if (!view.routes.contains(id)) continue;
    const RoutingRecord& saved = view.routes.at(id).record;
    claims = saved.claims;
    claims.insert(claims.end(), saved.saved_claims.begin(), saved.saved_claims.end());
    for (const SlotClaim& claim : claims) unclaimed_slots = unclaimed_slots - claim.slots;
  }
  if (!unclaimed_slots.empty() && !routes.empty()) {
    routes.begin()->second.saved_claims.push_back({.slots = unclaimed_slots});
  }
  return routes;
}

}  // namespace

Result<PlanStep> PlanShardRecovery(const ClusterView& view, ShardId id,
                                   const RecoverySurvivor& survivor,
                                   std::span<const std::string> unreachable_nodes) {
  const auto is_unreachable = [&](const std::string& node) {
    return std::ranges::count(unreachable_nodes, node) > 0;
  };
  Versioned<PlacementRecord> placement = view.placements.at(id);
  std::vector<std::string>& nodes = placement.record.nodes;
  NodeSelector selector(view, unreachable_nodes);
  for (std::string& node : nodes) {
    std::vector<std::string> peers = nodes;
    std::erase_if(peers, is_unreachable);
    if (is_unreachable(node)) node = selector.SelectNode(peers).value_or(node);
  }
  if (std::ssize(nodes) - std::ranges::count_if(nodes, is_unreachable) < 2) {
    return MakeError(ErrorCode::kUnavailable, "shard {} requires a second running node; add one",
                     id);
  }
  Versioned<ShardRecord> shard = view.shards.at(id);
  std::vector<Member>& members = shard.record.members;
  std::erase_if(members, [&](const Member& member) {
    return is_unreachable(member.node) || member.client_port == 0 ||
           (!survivor.is_open && member.node == survivor.node);
  });
  if (shard.record.FindMember(survivor.copy) == nullptr) {
    members.push_back(
        {survivor.copy, survivor.node, view.nodes.at(survivor.node).record.seed_endpoint.host});
  }
  for (Member& member : members) member.is_voter = member.copy == survivor.copy;
  shard.record.primary = shard.record.reserved_by = survivor.copy;
  // The new epoch deposes the old primary and fences an election in progress.
  shard.record.epoch = shard.record.recovery_epoch = {++shard.record.reserved_epoch.value};
  PlanStep step{.description = fmt::format("shard {} is placed on {}", id, fmt::join(nodes, ", "))};
  AddSwap(step.transaction, shard.record, shard.revision);
  AddSwap(step.transaction, placement.record, placement.revision);
  const RecoveryRecord recovery{id, shard.record.recovery_epoch};
  step.transaction.writes.push_back({GetRecordKey(recovery), EncodeRecord(recovery)});
  // The log may get shorter, and a primary publishes only claims above the stored address.
  if (const auto route = view.routes.find(id); route != view.routes.end()) {
    RoutingRecord record = route->second.record;
    record.address = {};
    AddSwap(step.transaction, record, route->second.revision);
  }
  return step;
}

SlotSet FindEndangeredSlots(const ClusterView& view, ShardId id,
                            const std::optional<SlotSet>& held_slots,
                            const std::set<ShardId>& serving_shards) {
  // The slots may have passed through any other shard.
  const bool has_other_recovery =
      (view.cluster && !view.cluster->removed_recoveries.empty()) ||
      std::ranges::any_of(view.shards, [&](const auto& entry) {
        return entry.first != id && entry.second.record.recovery_epoch != Epoch{};
      });
  SlotSet slots;
  for (const auto& [owner, route] : view.routes) {
    if (owner != id && (has_other_recovery || !serving_shards.contains(owner))) {
      slots = slots | FindMigratedSlots(view, owner);
    }
  }
  return slots & held_slots.value_or(SlotSet::All());
}

SlotSet FindMissedSlots(const ClusterView& view, ShardId id, const SlotSet& held_slots) {
  return FindMigratedSlots(view, id) - held_slots;
}

Result<std::vector<MetadataTransaction::Write>> RebuildMetadata(
    std::vector<NodeExport> exports, std::span<const std::string> missing_nodes,
    bool accepts_data_loss, uint64_t recovery_id) {
  // An export may be older than the loss of its disk.
  for (NodeExport& node : exports) {
    if (std::ranges::count(missing_nodes, node.name) > 0) node.copies.clear();
  }
  ASSIGN_OR_RETURN(const ClusterView view, FindNewestView(exports));
  std::map<ShardId, ShardRecord> shards;
  std::set<ShardId> incomplete_shards;
  for (const auto& [id, shard] : view.shards) {
    RETURN_IF_ERROR(CheckExportsCoverShard(view, shard.record, exports, missing_nodes));
    const MissingCopies missing = FindMissingCopies(view, shard.record, exports);
    if (missing.may_lose_writes && !accepts_data_loss) {
      return MakeError(ErrorCode::kUnavailable,
                       "the copies of shard {} on {} are missing, and only they may hold some "
                       "acknowledged writes; --accept-data-loss continues without them",
                       id, fmt::join(missing.nodes, " and "));
    }
    if (missing.may_lose_writes) incomplete_shards.insert(id);
    (shards[id] = shard.record).members.clear();
    // The records of an earlier rebuild omit the copies that it lacked.
    if (shard.record.epoch != shard.record.rebuilt_epoch) shards[id].missing_copy_count = 0;
    shards[id].missing_copy_count =
        std::max<size_t>(shards[id].missing_copy_count, missing.nodes.size());
  }
  for (const NodeExport& node : exports) {
    // A copy corrects its own address when it starts.
    const std::string host =
        view.nodes.contains(node.name) ? view.nodes.at(node.name).record.seed_endpoint.host : "";
    for (const NodeExport::Copy& copy : node.copies) {
      if (view.IsShardRemoved(copy.shard)) continue;
      shards[copy.shard].members.push_back({copy.id, node.name, host, copy.client_port,
                                            copy.peer_port, /*is_voter=*/!IsAbandoned(view, copy)});
    }
  }

  std::vector<MetadataTransaction::Write> writes;
  const auto add_record = [&](const auto& record) {
    writes.push_back({GetRecordKey(record), EncodeRecord(record)});
  };
  for (const auto& [name, node] : view.nodes) add_record(node.record);
  const std::map<ShardId, RoutingRecord> routes = RebuildRoutes(view, shards);
  for (auto& [id, shard] : shards) {
    shard.id = id;
    if (const auto voter = std::ranges::find_if(shard.members, &Member::is_voter);
        voter != shard.members.end()) {
      shard.primary = shard.reserved_by = voter->copy;
      shard.epoch = shard.reserved_epoch = {shard.reserved_epoch.value + kEpochGap};
      shard.rebuilt_epoch = shard.epoch;
      if (incomplete_shards.contains(id)) shard.recovery_epoch = shard.epoch;
    }
    add_record(shard);
    if (shard.recovery_epoch != Epoch{}) add_record(RecoveryRecord{id, shard.recovery_epoch});
    add_record(routes.at(id));
    PlacementRecord placement{.id = id};
    for (const Member& member : shard.members) placement.nodes.push_back(member.node);
    if (view.placements.contains(id)) placement.nodes = view.placements.at(id).record.nodes;
    if (!placement.nodes.empty()) add_record(placement);
  }
  ClusterRecord cluster = *view.cluster;
  ++cluster.recovery_count;
  cluster.recovery_source = {
      recovery_id, view.revision, {missing_nodes.begin(), missing_nodes.end()}};
  add_record(OperationCounterRecord{{cluster.recovery_count * kOperationIdGap}});
  add_record(cluster);
  return writes;
}

}  // namespace pinkv
