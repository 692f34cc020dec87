#include "cluster/placement/recovery.h"
#include "cluster/membership/recovery_fence.h"

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/placement/node_selection.h"

namespace pinkv {
namespace {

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
  shard.record.reserved_epoch = ChooseRecoveryEpoch(shard.record);
  std::vector<Member>& members = shard.record.members;
  if (view.IsFormatLevel5Enabled()) {
    for (const Member& member : members) AddAbandonedCopy(shard.record, member.copy);
    std::erase(shard.record.abandoned_copies, survivor.copy);
  }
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
  shard.record.epoch = shard.record.recovery_epoch = shard.record.reserved_epoch;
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

UncertainHandoff MakeHandoffToUnknownTarget(const ClusterRecord& cluster, ShardId source) {
  return {cluster.recovery_count * kOperationIdGap, source, SlotSet::All()};
}

void AddAbandonedCopy(ShardRecord& shard, CopyId copy) {
  if (std::ranges::count(shard.abandoned_copies, copy) == 0) shard.abandoned_copies.push_back(copy);
}

void ClearLoggedState(ShardRecord& shard) {
  shard.change_count = 0;
  shard.witness = {};
  shard.reservations.clear();
  shard.successions.clear();
  shard.is_quorum_waived = false;
  shard.node_count = 0;
}

}  // namespace pinkv
