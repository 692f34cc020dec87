#include "simulation/checks/operation_checks.h"

#include <set>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {
namespace {

// What has held at some revision since the operation was created. Another operation may undo it.
struct OperationEffects {
  bool has_reached_goal = false;
  SlotSet routed_slots;
  std::set<std::pair<ShardId, std::string>> placed_copies;
  std::optional<OperationState> final_state;
};

SlotSet GetClaimedSlots(const ClusterView& view, std::optional<ShardId> shard = {}) {
  SlotSet slots;
  for (const auto& [id, route] : view.routes) {
    if (shard.value_or(id) != id) continue;
    for (const SlotClaim& claim : route.record.claims) slots = slots | claim.slots;
  }
  return slots;
}

bool IsNodeInUse(const ClusterView& view, const std::string& node) {
  return std::ranges::any_of(view.placements, [&](const auto& entry) {
    return entry.second.record.HasNode(node) ||
           std::ranges::count(view.shards.at(entry.first).record.members, node, &Member::node) > 0;
  });
}

bool HaveAllMovesRun(const ClusterView& view, const OperationRecord& operation,
                     OperationEffects& effects) {
  const auto was_placed = [&](const CopyMove& move) {
    return effects.placed_copies.contains({move.shard, move.target_node});
  };
  for (const CopyMove& move : operation.copy_moves) {
    if (view.IsShardRemoved(move.shard) ||
        (view.placements.contains(move.shard) &&
         view.placements.at(move.shard).record.HasNode(move.target_node))) {
      effects.placed_copies.emplace(move.shard, move.target_node);
    }
  }
  const auto has_succeeded = [&](const SlotMove& move) {
    const auto migration = view.operations.find(move.migration);
    // A finished operation may have been deleted.
    if (migration == view.operations.end()) return move.migration != OperationId{};
    return migration->second.record.state == OperationState::kSucceeded;
  };
  return std::ranges::all_of(operation.copy_moves, was_placed) &&
         std::ranges::all_of(operation.slot_moves, has_succeeded);
}

bool IsResizeGoalReached(const ClusterView& view, const OperationRecord& resize) {
  const auto was_activated = [&](ShardId id) {
    return view.IsShardRemoved(id) ||
           (view.shards.contains(id) && view.shards.at(id).record.epoch != Epoch{});
  };
  return std::ranges::all_of(resize.added_shards, was_activated) &&
         std::ranges::none_of(resize.removed_shards,
                              [&](ShardId id) { return view.shards.contains(id); }) &&
         std::ranges::none_of(resize.drained_nodes,
                              [&](const std::string& node) { return IsNodeInUse(view, node); }) &&
         GetClaimedSlots(view) == SlotSet::All();
}

bool IsGoalReached(const ClusterView& view, const OperationRecord& operation,
                   OperationEffects& effects) {
  const ShardRecord shard = view.shards.contains(operation.shard)
                                ? view.shards.at(operation.shard).record
                                : ShardRecord{};
  switch (operation.type) {
    case OperationType::kSync:
      return true;  // StateMonitor checks what a sync installs.
    case OperationType::kMigration:
      effects.routed_slots = effects.routed_slots | GetClaimedSlots(view, operation.shard);
      return (operation.slots - effects.routed_slots).empty();
    case OperationType::kReplaceNode:
    case OperationType::kDrainNode:
      return !IsNodeInUse(view, operation.source_node);
    case OperationType::kFailover: {
      const Member* primary = shard.FindMember(shard.primary);
      return primary != nullptr && primary->node == operation.target_node;
    }
    case OperationType::kAddShard:
      return operation.state != OperationState::kQueued &&
             (view.IsShardRemoved(operation.shard) ||
              std::cmp_greater_equal(std::ranges::count_if(shard.members, &Member::is_voter),
                                     kCopiesPerShard));
    case OperationType::kRemoveShard:
      return !view.shards.contains(operation.shard) && GetClaimedSlots(view) == SlotSet::All();
    case OperationType::kRebalance:
    case OperationType::kRelieveShard:
      return HaveAllMovesRun(view, operation, effects);
    case OperationType::kResize:
      return HaveAllMovesRun(view, operation, effects) && IsResizeGoalReached(view, operation);
  }
  std::unreachable();
}

Status CheckOperation(const ClusterView& view, const OperationRecord& operation,
                      OperationEffects& effects) {
  const auto make_error = [&](std::string_view problem) {
    return MakeError(ErrorCode::kConflict, "operation {} {}: {}", operation.id, problem,
                     EncodeRecord(operation));
  };
  if (effects.final_state) {
    if (effects.final_state != operation.state) return make_error("left its final state");
    return {};
  }
  // A plan can grow after all its moves have run, so only its final form counts.
  if (!effects.has_reached_goal || !operation.slot_moves.empty() || !operation.copy_moves.empty()) {
    effects.has_reached_goal = IsGoalReached(view, operation, effects);
  }
  if (operation.IsFinished()) effects.final_state = operation.state;
  if (operation.state == OperationState::kSucceeded && !effects.has_reached_goal) {
    return make_error("succeeded without reaching its goal");
  }
  if (operation.state == OperationState::kFailed && operation.type == OperationType::kMigration &&
      !view.IsShardRemoved(operation.shard)) {
    return make_error("failed although its target exists");
  }
  return {};
}

}  // namespace

Status CheckOperations(std::span<const MetadataEntry> history) {
  ClusterView view;
  std::map<OperationId, OperationEffects> effects;
  while (!history.empty()) {
    const auto transaction_end =
        std::ranges::upper_bound(history, history.front().revision, {}, &MetadataEntry::revision);
    view.ApplyChanges({history.begin(), transaction_end});
    history = {transaction_end, history.end()};
    for (const auto& [id, operation] : view.operations) {
      RETURN_IF_ERROR(CheckOperation(view, operation.record, effects[id]));
    }
  }
  return {};
}

}  // namespace pinkv
