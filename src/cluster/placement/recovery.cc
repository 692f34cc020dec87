#include "cluster/placement/recovery.h"

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/placement/export_selection.h"
#include "cluster/placement/node_selection.h"

namespace pinkv {
namespace {

// Far more than the epochs that a shard can reserve after the last save of the records.
constexpr uint64_t kEpochGap = 1'000'000;
// Each recovery starts a new range of operation ids, because a command may still await an old one.
constexpr uint64_t kOperationIdGap = 1'000'000'000;
constexpr UnixMillis kShardIdTimeOrigin = 1'767'225'600'000;  // 2026-01-01.

// A node may create a copy before it saves the shard's records. The other copies of such a shard
// are assumed to be on `missing_nodes`.
void AddUnsavedPlacements(ClusterView& view, std::span<const NodeExport> exports,
                          std::span<const std::string> missing_nodes) {
  std::map<ShardId, std::set<std::string>> nodes_by_shard;
  for (const NodeExport& node : exports) {
    for (const NodeExport::Copy& copy : node.copies) {
      if (view.placements.contains(copy.shard) || view.IsShardRemoved(copy.shard)) continue;
      nodes_by_shard[copy.shard].insert(node.name);
    }
  }
  for (auto& [id, nodes] : nodes_by_shard) {
    for (const std::string& name : missing_nodes) {
      if (nodes.size() < kCopiesPerShard && view.nodes.contains(name)) nodes.insert(name);
    }
    view.shards[id].record.id = id;
    view.placements[id].record = {.id = id, .nodes = {nodes.begin(), nodes.end()}};
  }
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
  std::set<std::string> possible_voter_nodes{};  // Set if only outdated records imply a loss.
};

// The empty successor of a wiped copy is on the same node, so members are matched by copy id. The
// saved records may be stale, so a learner or a node that is only placed may have become a voter.
MissingCopies FindMissingCopies(const ClusterView& view, const ShardRecord& shard,
                                std::span<const NodeExport> exports,
                                std::span<const std::string> missing_nodes) {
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
  if (!has_voter || nodes_without_copy.size() >= 2) return {nodes_without_copy, true};
  // While the exported nodes were down, a missing copy may have replaced theirs with copies on any
  // missing node. A name that the records lack shows that the cluster has changed since.
  const bool may_have_moved =
      !nodes_without_copy.empty() || std::ranges::any_of(missing_nodes, [&](const auto& name) {
        return !view.nodes.contains(name);
      });
  std::set<std::string> candidates = nodes_without_copy;
  candidates.insert(missing_nodes.begin(), missing_nodes.end());
  if (may_have_moved && candidates.size() >= 2) return {nodes_without_copy, true, candidates};
  return {nodes_without_copy};
}

// Such a copy has stored nothing since the accepted loss, and its checkpoint may hold the abandoned
// writes, which a voter would supply to backups, migrations and repairs.
bool IsAbandoned(const ClusterView& view, const NodeExport::Copy& copy) {
  if (!copy.end_epoch || !view.shards.contains(copy.shard)) return false;
  const ShardRecord& shard = view.shards.at(copy.shard).record;
  const Member* member = shard.FindMember(copy.id);
  return *copy.end_epoch < shard.recovery_epoch && (member == nullptr || !member->is_voter);
}

// The nodes whose copies of `shard` have served after a discarded recovery without some of its
// voters. Their logs have higher epochs, but may lack acknowledged writes.
std::set<std::string> FindDivergedNodes(const SelectedRecords& records, const ShardRecord& shard,
                                        std::span<const NodeExport> exports) {
  std::set<std::string> names;
  for (const DiscardedRecovery& recovery : records.discarded) {
    if (!recovery.view.shards.contains(shard.id)) continue;
    const ShardRecord& other = recovery.view.shards.at(shard.id).record;
    if (std::ranges::all_of(shard.members, [&](const Member& member) {
          return !member.is_voter || other.FindMember(member.copy) != nullptr;
        })) {
      continue;
    }
    for (const NodeExport& node : exports) {
      const auto copy = std::ranges::find(node.copies, shard.id, &NodeExport::Copy::shard);
      if (recovery.nodes.contains(node.name) && copy != node.copies.end() &&
          copy->end_epoch.value_or(other.epoch) > other.rebuilt_epoch) {
        names.insert(node.name);
      }
    }
  }
  return names;
}

// Whether `shard` has exported copies that would become voters, but none that could be elected.
bool HasOnlyIncompleteVoters(const ClusterView& view, ShardId shard,
                             std::span<const NodeExport> exports,
                             const std::set<std::string>& diverged_nodes) {
  bool has_voter = false;
  for (const NodeExport& node : exports) {
    for (const NodeExport::Copy& copy : node.copies) {
      if (copy.shard != shard || IsAbandoned(view, copy) || diverged_nodes.contains(node.name)) {
        continue;
      }
      if (copy.state == NodeExport::CopyState::kMayBeComplete) return false;
      has_voter = true;
    }
  }
  return has_voter;
}

// Whether the exports prove that `shard` has never served, however stale the saved records are.
// Serving takes a log on two nodes, so at most one node may be unverified. A node without records
// is unverified, because its disk may have been emptied.
bool HasNeverServed(const SelectedRecords& records, const ShardRecord& shard,
                    std::span<const NodeExport> exports,
                    std::span<const std::string> missing_nodes) {
  if (shard.epoch != Epoch{} || !records.discarded.empty()) return false;
  std::set<std::string> unverified_nodes(missing_nodes.begin(), missing_nodes.end());
  for (const auto& [name, node] : records.view.nodes) {
    if (!node.record.is_retired && std::ranges::count(exports, name, &NodeExport::name) == 0) {
      unverified_nodes.insert(name);
    }
  }
  for (const NodeExport& node : exports) {
    if (node.records.empty() || !node.retained_shards) unverified_nodes.insert(node.name);
    if (node.retained_shards && std::ranges::count(*node.retained_shards, shard.id) > 0) {
      return false;
    }
    for (const NodeExport::Copy& copy : node.copies) {
      if (copy.shard == shard.id && copy.state != NodeExport::CopyState::kUninitialized) {
        return false;
      }
    }
  }
  return unverified_nodes.size() < 2;
}

// The highest epoch that the exports show for `shard`.
Epoch FindHighestEpoch(const SelectedRecords& records, const ShardRecord& shard,
                       std::span<const NodeExport> exports) {
  Epoch epoch = shard.reserved_epoch;
  for (const DiscardedRecovery& recovery : records.discarded) {
    if (const auto other = recovery.view.shards.find(shard.id);
        other != recovery.view.shards.end()) {
      epoch = std::max(epoch, other->second.record.reserved_epoch);
    }
  }
  for (const NodeExport& node : exports) {
    for (const NodeExport::Copy& copy : node.copies) {
      if (copy.shard == shard.id) epoch = std::max(epoch, copy.end_epoch.value_or(epoch));
    }
  }
  return epoch;
}

ClusterRecord RebuildClusterRecord(const SelectedRecords& records, uint64_t recovery_id,
                                   std::span<const std::string> missing_nodes) {
  ClusterRecord cluster = records.view.cluster.value();
  cluster.recovery_source = {recovery_id,
                             records.view.revision,
                             {missing_nodes.begin(), missing_nodes.end()},
                             cluster.recovery_count};
  for (const DiscardedRecovery& recovery : records.discarded) {
    const RecordVersion version = GetRecordVersion(recovery.view);
    cluster.recovery_count = std::max(cluster.recovery_count, version.recovery_count);
    cluster.recovery_source.discarded_recovery_ids.push_back(version.recovery_id);
  }
  ++cluster.recovery_count;
  return cluster;
}

// The missing nodes may have copies of shards that no export knows, even from after an earlier
// recovery. Removing a higher id, one per second, keeps new shards from taking theirs. Such a copy
// is closed, but never deleted.
void SkipUnknownShardIds(ClusterRecord& cluster, ShardId highest_id, Epoch epoch, UnixMillis now) {
  for (const ShardId id : cluster.removed_shards) highest_id = std::max(highest_id, id);
  const auto elapsed_seconds =
      static_cast<uint32_t>((std::max(now, kShardIdTimeOrigin) - kShardIdTimeOrigin) / 1000);
  const ShardId id{std::max({kShardIdGap, highest_id.value + 1, elapsed_seconds})};
  cluster.removed_shards.push_back(id);
  cluster.removed_recoveries.push_back({id, epoch});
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

// Operations are not saved, so any slot may have gone to any shard. No operation has this id.
UncertainHandoff MakeHandoffToUnknownTarget(const ClusterRecord& cluster, ShardId source) {
  return {cluster.recovery_count * kOperationIdGap, source, SlotSet::All()};
}

// The record of an epoch that no election has begun, so no log describes it.
void ClearLoggedState(ShardRecord& shard) {
  shard.change_count = 0;
  shard.witness = {};
  shard.reservations.clear();
  shard.successions.clear();
  shard.is_quorum_waived = false;
}

Result<PlanStep> ReplaceUnreachableNodes(const ClusterView& view, ShardId id,
                                         const std::string& survivor_node,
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
  const auto lacks_running_node = [&] {
    return std::ssize(nodes) - std::ranges::count_if(nodes, is_unreachable) < 2;
  };
  // The selector skips a node that is being replaced.
  if (const auto unreachable = std::ranges::find_if(nodes, is_unreachable);
      unreachable != nodes.end() && lacks_running_node() &&
      !placement.record.HasNode(survivor_node)) {
    *unreachable = survivor_node;
  }
  if (lacks_running_node()) {
    return MakeError(ErrorCode::kUnavailable, "shard {} requires a second running node; add one",
                     id);
  }
  PlanStep step{.description = fmt::format("shard {} is placed on {}", id, fmt::join(nodes, ", "))};
  AddSwap(step.transaction, placement.record, placement.revision);
  return step;
}

}  // namespace

Result<PlanStep> PlanQuorumWaiver(const ClusterView& view, ShardId id,
                                  const std::string& survivor_node,
                                  std::span<const std::string> unreachable_nodes) {
  ASSIGN_OR_RETURN(PlanStep step,
                   ReplaceUnreachableNodes(view, id, survivor_node, unreachable_nodes));
  Versioned<ShardRecord> shard = view.shards.at(id);
  shard.record.is_quorum_waived = true;
  AddSwap(step.transaction, shard.record, shard.revision);
  return step;
}

Result<PlanStep> PlanShardRecovery(const ClusterView& view, ShardId id,
                                   const RecoverySurvivor& survivor,
                                   std::span<const std::string> unreachable_nodes) {
  ASSIGN_OR_RETURN(PlanStep step,
                   ReplaceUnreachableNodes(view, id, survivor.node, unreachable_nodes));
  Versioned<ShardRecord> shard = view.shards.at(id);
  std::vector<Member>& members = shard.record.members;
  std::erase_if(members, [&](const Member& member) {
    return std::ranges::count(unreachable_nodes, member.node) > 0 || member.client_port == 0 ||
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
  ClearLoggedState(shard.record);
  AddSwap(step.transaction, shard.record, shard.revision);
  const RecoveryRecord recovery{
      .id = id,
      .recovery_epoch = shard.record.recovery_epoch,
      .absent_nodes = {unreachable_nodes.begin(), unreachable_nodes.end()},
      .other_closed_copies = survivor.other_closed_copies,
      .uncertain_handoffs = FindUncertainHandoffs(view, id)};
  step.transaction.writes.push_back({GetRecordKey(recovery), EncodeRecord(recovery)});
  // The log may get shorter, and a primary publishes only claims above the stored address.
  if (const auto route = view.routes.find(id); route != view.routes.end()) {
    RoutingRecord record = route->second.record;
    record.address = {};
    AddSwap(step.transaction, record, route->second.revision);
  }
  return step;
}

// A cancellation may have followed the handoff. Only success proves a publication, or the `epoch`
// in which the target has found no unpublished handoff afterwards.
bool MayHaveUnpublishedHandoff(const ClusterView& view, const OperationRecord& operation) {
  return operation.type == OperationType::kMigration &&
         operation.state != OperationState::kSucceeded && operation.epoch == Epoch{} &&
         view.shards.contains(operation.shard);
}

std::vector<UncertainHandoff> FindUncertainHandoffs(const ClusterView& view, ShardId id) {
  std::vector<UncertainHandoff> handoffs;
  if (view.recoveries.contains(id)) handoffs = view.recoveries.at(id).record.uncertain_handoffs;
  // Such a shard has not published its slots since `pinkv recover-etcd` lost the operations.
  const bool has_unpublished_shard = std::ranges::any_of(view.routes, [&](const auto& route) {
    return route.first != id && !route.second.record.IsPublished();
  });
  if (has_unpublished_shard && view.cluster && view.cluster->recovery_count > 0 &&
      std::ranges::count(handoffs, id, &UncertainHandoff::target) == 0) {
    handoffs.push_back(MakeHandoffToUnknownTarget(*view.cluster, id));
  }
  for (const auto& [operation_id, entry] : view.operations) {
    const OperationRecord& operation = entry.record;
    if (!MayHaveUnpublishedHandoff(view, operation) || operation.shard == id ||
        std::ranges::count(handoffs, operation_id.value, &UncertainHandoff::operation_id) > 0) {
      continue;
    }
    SlotSet slots = operation.slots;
    for (const SlotId slot : operation.slots.ToVector()) {
      if (view.FindSlotOwner(slot).value_or(id) != id) slots = slots - SlotSet(slot);
    }
    if (!slots.empty()) handoffs.push_back({operation_id.value, operation.shard, std::move(slots)});
  }
  return handoffs;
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
    bool accepts_data_loss, uint64_t recovery_id, UnixMillis now) {
  // An export may be older than the loss of its disk.
  for (NodeExport& node : exports) {
    if (std::ranges::count(missing_nodes, node.name) > 0) node.copies.clear();
  }
  ASSIGN_OR_RETURN(SelectedRecords records, SelectRecords(exports, missing_nodes));
  AddUnsavedPlacements(records.view, exports, missing_nodes);
  const ClusterView& view = records.view;
  std::map<ShardId, std::set<std::string>> diverged_nodes;
  std::map<ShardId, ShardRecord> shards;
  std::set<ShardId> incomplete_shards;
  std::set<ShardId> voterless_shards;  // Although they have an exported copy.
  // The flag accepts the losses of all shards, so the error names each.
  std::vector<Error> losses;
  for (const auto& [id, shard] : view.shards) {
    RETURN_IF_ERROR(CheckExportsCoverShard(view, shard.record, exports, missing_nodes));
    diverged_nodes[id] = FindDivergedNodes(records, shard.record, exports);
    (shards[id] = shard.record).members.clear();
    ClearLoggedState(shards[id]);
    if (HasOnlyIncompleteVoters(view, id, exports, diverged_nodes[id])) {
      voterless_shards.insert(id);
    }
    // It keeps epoch 0, so its copies initialize themselves.
    if (HasNeverServed(records, shard.record, exports, missing_nodes)) continue;
    const MissingCopies missing = FindMissingCopies(view, shard.record, exports, missing_nodes);
    if (!missing.possible_voter_nodes.empty()) {
      losses.push_back(
          MakeError(ErrorCode::kUnavailable,
                    "if the exported nodes were down before etcd was lost, shard {} may have "
                    "moved to {}, and only they may hold some acknowledged writes; "
                    "--accept-data-loss continues without them",
                    id, fmt::join(missing.possible_voter_nodes, " and "))
              .error());
    } else if (missing.may_lose_writes &&
               !(missing.nodes.empty() && voterless_shards.contains(id))) {
      losses.push_back(
          MakeError(ErrorCode::kUnavailable,
                    "the copies of shard {} on {} are missing, and only they may hold some "
                    "acknowledged writes; --accept-data-loss continues without them",
                    id, fmt::join(missing.nodes, " and "))
              .error());
    } else if (voterless_shards.contains(id)) {
      losses.push_back(MakeError(ErrorCode::kUnavailable,
                                 "no exported copy of shard {} is complete, and it may have "
                                 "acknowledged writes; --accept-data-loss continues without it",
                                 id)
                           .error());
    }
    if (!diverged_nodes[id].empty()) {
      losses.push_back(
          MakeError(ErrorCode::kConflict,
                    "the copies of shard {} on {} have served since a recovery from outdated "
                    "exports, and may lack earlier writes; --accept-data-loss abandons their "
                    "writes and returns to the records of recovery {}. If those are the obsolete "
                    "ones, pass --missing-node for each node that exits with `outdated exports`",
                    id, fmt::join(diverged_nodes[id], " and "), view.cluster.value().recovery_count)
              .error());
    }
    if (missing.may_lose_writes || !diverged_nodes[id].empty() || voterless_shards.contains(id)) {
      incomplete_shards.insert(id);
    }
    // The records of an earlier rebuild omit the copies that it lacked.
    if (shard.record.epoch != shard.record.rebuilt_epoch) shards[id].missing_copy_count = 0;
    shards[id].missing_copy_count =
        std::max<size_t>(shards[id].missing_copy_count, missing.nodes.size());
  }
  if (!losses.empty() && !accepts_data_loss) {
    Error error = losses.front();
    for (const Error& loss : std::span(losses).subspan(1)) error.message += "\n" + loss.message;
    return std::unexpected(std::move(error));
  }
  for (const NodeExport& node : exports) {
    // A copy corrects its own address when it starts.
    const std::string host =
        view.nodes.contains(node.name) ? view.nodes.at(node.name).record.seed_endpoint.host : "";
    for (const NodeExport::Copy& copy : node.copies) {
      if (view.IsShardRemoved(copy.shard)) continue;
      shards[copy.shard].members.push_back(
          {copy.id, node.name, host, copy.client_port, copy.peer_port,
           /*is_voter=*/!voterless_shards.contains(copy.shard) && !IsAbandoned(view, copy) &&
               !diverged_nodes[copy.shard].contains(node.name)});
    }
  }

  std::vector<MetadataTransaction::Write> writes;
  const auto add_record = [&](const auto& record) {
    writes.push_back({GetRecordKey(record), EncodeRecord(record)});
  };
  for (const auto& [name, node] : view.nodes) add_record(node.record);
  const std::map<ShardId, RoutingRecord> routes = RebuildRoutes(view, shards);
  ClusterRecord cluster = RebuildClusterRecord(records, recovery_id, missing_nodes);
  // The missing nodes may have seen any number of recoveries that no export shows. Only the time
  // orders this one after them: each took over a second, and added at most kEpochGap.
  Epoch min_epoch;
  if (!incomplete_shards.empty() && !missing_nodes.empty()) {
    min_epoch = {std::max<UnixMillis>(now / 1000, 1) * kEpochGap};
    SkipUnknownShardIds(cluster, shards.rbegin()->first, min_epoch, now);
  }
  NodeSelector selector(view, missing_nodes);
  for (auto& [id, shard] : shards) {
    // Also without a voter, so that a later `pinkv recover-shard` reuses no epoch.
    shard.reserved_epoch =
        std::max(min_epoch, Epoch{FindHighestEpoch(records, shard, exports).value + kEpochGap});
    if (const auto voter = std::ranges::find_if(shard.members, &Member::is_voter);
        voter != shard.members.end()) {
      shard.primary = shard.reserved_by = voter->copy;
      shard.epoch = shard.rebuilt_epoch = shard.reserved_epoch;
      if (incomplete_shards.contains(id)) shard.recovery_epoch = shard.epoch;
    } else if (incomplete_shards.contains(id) &&
               (voterless_shards.contains(id) || shard.epoch == Epoch{})) {
      // The saved epoch may be 0, in which the copies would initialize themselves as empty.
      shard.epoch = shard.rebuilt_epoch = shard.reserved_epoch;
    }
    add_record(shard);
    if (shard.recovery_epoch != Epoch{} || shard.missing_copy_count > 0) {
      RecoveryRecord recovery{.id = id,
                              .recovery_epoch = shard.recovery_epoch,
                              .absent_nodes = {missing_nodes.begin(), missing_nodes.end()}};
      // The uncertain handoffs of an earlier recovery are lost too.
      if (shard.recovery_epoch != Epoch{}) {
        recovery.uncertain_handoffs = {MakeHandoffToUnknownTarget(cluster, id)};
      }
      add_record(recovery);
    }
    add_record(routes.at(id));
    if (!view.placements.contains(id)) continue;
    PlacementRecord placement{.id = id, .nodes = view.placements.at(id).record.nodes};
    // The planner only replaces the nodes of a placement.
    while (placement.nodes.size() < kCopiesPerShard) {
      const std::optional<std::string> node = selector.SelectNode(placement.nodes);
      if (!node) break;
      placement.nodes.push_back(*node);
    }
    add_record(placement);
  }
  add_record(OperationCounterRecord{{cluster.recovery_count * kOperationIdGap}});
  add_record(cluster);
  return writes;
}

}  // namespace pinkv
