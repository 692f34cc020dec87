#include "cluster/placement/reconciler.h"

#include <algorithm>
#include <array>
#include <functional>
#include <iterator>
#include <optional>
#include <utility>

#include "cluster/placement/copy_balance.h"
#include "cluster/placement/copy_moves.h"
#include "cluster/placement/resize.h"
#include "cluster/placement/slot_moves.h"

namespace pinkv {
namespace {

// A plan gives no new work to a node that has been silent for this long.
constexpr Duration kExclusionDelay = 5s;
// A copy on a silent node is given up once a typical transfer could have replaced it.
constexpr uint64_t kTypicalBytesPerMillisecond = 150'000;
// The operation and a condition on each ShardRecord accompany the placements.
constexpr size_t kMaxReversalsPerStep = (MetadataTransaction::kMaxOperations - 1) / 2;

bool IsRunningPlan(const OperationRecord& operation) {
  return HasMovePlan(operation.type) && operation.state == OperationState::kRunning;
}

// It has no plan, but selects nodes until it ends.
bool IsEvacuation(const OperationRecord& operation) {
  return (operation.type == OperationType::kDrainNode ||
          operation.type == OperationType::kReplaceNode) &&
         !operation.IsFinished() && operation.parent == OperationId{};
}

bool IsSilentForTooLong(const Survey& survey, const std::string& node, uint64_t copy_bytes) {
  const auto silence = survey.silent_nodes.find(node);
  return silence != survey.silent_nodes.end() &&
         silence->second >= kExclusionDelay + 1ms * (copy_bytes / kTypicalBytesPerMillisecond);
}

std::vector<ShardId> ListRemovedShards(const OperationRecord& operation) {
  if (operation.type == OperationType::kRemoveShard) return {operation.shard};
  return operation.removed_shards;
}

// Whether a shard that `operation` removes has slots for which no move is planned.
bool HasUnplannedSlots(const ClusterView& view, const OperationRecord& operation) {
  const std::vector<ShardId> shards = ListRemovedShards(operation);
  if (shards.empty()) return false;
  const std::vector<std::optional<ShardId>> destinations = FindSlotDestinations(view);
  for (uint16_t slot = 0; slot < kSlotCount; ++slot) {
    const std::optional<ShardId> owner = view.FindSlotOwner({slot});
    if (owner && !destinations[slot] && std::ranges::binary_search(shards, *owner)) return true;
  }
  return false;
}

// The missing copies on unreachable nodes for which `operation` would wait until their repair.
std::map<ShardId, std::string> ListAwaitedCopies(const ClusterView& view,
                                                 const OperationRecord& operation) {
  std::map<ShardId, std::string> copies;
  if (operation.type == OperationType::kRelieveShard) return copies;
  const auto add_shard = [&](ShardId id) {
    if (!view.shards.contains(id) || !view.placements.contains(id)) return;
    for (const std::string& node : view.placements.at(id).record.nodes) {
      if (view.nodes.contains(node) && IsNodeUnreachable(view, operation, node) &&
          !view.shards.at(id).record.HasVoterOn(node)) {
        copies.emplace(id, node);
      }
    }
  };
  std::ranges::for_each(operation.added_shards, add_shard);
  for (const SlotMove& move : operation.slot_moves) {
    if (move.migration == OperationId{}) add_shard(move.target);
  }
  return copies;
}

std::optional<PlanStep> PlanEarlyRepair(const ClusterView& view, const Survey& survey,
                                        const OperationRecord& operation) {
  for (const auto& [id, node] : ListAwaitedCopies(view, operation)) {
    const bool is_empty = view.shards.at(id).record.epoch == Epoch{};
    if ((!is_empty && !survey.loads.contains(id)) ||
        !IsSilentForTooLong(survey, node, is_empty ? 0 : SumBytes(survey.loads.at(id)))) {
      continue;
    }
    if (auto step = PlanCopyRepair(view, id, node, operation.excluded_nodes)) return step;
  }
  return std::nullopt;
}

// Returns the number of nodes that are no longer excluded.
size_t ReadmitReachableNodes(const Survey& survey, OperationRecord& operation) {
  return std::erase_if(operation.excluded_nodes, [&](const std::string& node) {
    return survey.reachable_nodes.contains(node);
  });
}

std::optional<PlanStep> PlanReadmission(const Survey& survey,
                                        Versioned<OperationRecord> evacuation) {
  OperationRecord& operation = evacuation.record;
  if (ReadmitReachableNodes(survey, operation) == 0) return std::nullopt;
  PlanStep step{.description = fmt::format("operation {} now avoids {} unreachable nodes",
                                           operation.id, operation.excluded_nodes.size())};
  AddSwap(step.transaction, operation, evacuation.revision);
  return step;
}

void UpdateExcludedNodes(const Survey& survey, OperationRecord& operation) {
  ReadmitReachableNodes(survey, operation);
  for (const auto& [node, silence] : survey.silent_nodes) {
    if (silence >= kExclusionDelay && std::ranges::count(operation.excluded_nodes, node) == 0) {
      operation.excluded_nodes.push_back(node);
    }
  }
}

// Returns the copies that were moving to a failed node to their sources, which still have them.
void ReverseStalledMoves(const ClusterView& view, const Survey& survey, OperationRecord& operation,
                         MetadataTransaction& transaction) {
  std::set<ShardId> shards;
  std::erase_if(operation.copy_moves, [&](const CopyMove& move) {
    if (!move.is_started || shards.size() == kMaxReversalsPerStep ||
        !view.placements.contains(move.shard) ||
        (!IsNodeFailing(view, move.target_node) &&
         !IsSilentForTooLong(survey, move.target_node, move.bytes))) {
      return false;
    }
    const Versioned<ShardRecord>& shard = view.shards.at(move.shard);
    Versioned<PlacementRecord> placement = view.placements.at(move.shard);
    if (!placement.record.HasNode(move.target_node) || placement.record.HasNode(move.source_node) ||
        shard.record.HasVoterOn(move.target_node) || !shard.record.HasVoterOn(move.source_node) ||
        !IsNodeAvailable(view, move.source_node) || !shards.insert(move.shard).second) {
      return false;
    }
    std::ranges::replace(placement.record.nodes, move.target_node, move.source_node);
    RequireUnchanged(transaction, shard);
    AddSwap(transaction, placement.record, placement.revision);
    return true;
  });
}

bool IsStarted(const CopyMove& move) { return move.is_started; }

// A shard's size is taken from an earlier move of it, or else is the mean of the earlier moves.
void ReplanCopyMoves(const ClusterView& view, OperationRecord& operation) {
  std::map<ShardId, uint64_t> shard_bytes;
  uint64_t mean_bytes = 0;
  for (const CopyMove& move : operation.copy_moves) {
    shard_bytes[move.shard] = move.bytes;
    mean_bytes += move.bytes / operation.copy_moves.size();
  }
  std::erase_if(operation.copy_moves, std::not_fn(IsStarted));
  for (CopyMove& move : BalanceCopies(view, operation)) {
    move.bytes = shard_bytes.emplace(move.shard, mean_bytes).first->second;
    operation.copy_moves.push_back(std::move(move));
  }
}

void DropObsoleteSlotMoves(const ClusterView& view, OperationRecord& operation) {
  const std::set<ShardId> leaving_shards = ListLeavingShards(view);
  std::erase_if(operation.slot_moves, [&](const SlotMove& move) {
    // A relief does not wait for a repair. The next one chooses other targets.
    const bool is_too_slow = operation.type == OperationType::kRelieveShard &&
                             move.migration == OperationId{} && !IsShardSettled(view, move.target);
    return is_too_slow || HasLostTarget(view, move, leaving_shards);
  });
}

void SumPlannedBytes(OperationRecord& operation) {
  operation.bytes_total = 0;
  for (const SlotMove& move : operation.slot_moves) operation.bytes_total += move.bytes;
  for (const CopyMove& move : operation.copy_moves) operation.bytes_total += move.bytes;
}

std::optional<PlanStep> PlanRevision(const ClusterView& view, const Survey& survey,
                                     const Versioned<OperationRecord>& stored) {
  OperationRecord operation = stored.record;
  PlanStep step;
  UpdateExcludedNodes(survey, operation);
  ReverseStalledMoves(view, survey, operation, step.transaction);
  // After a reversal, the next round has the placements from which to plan.
  if (BalancesCopies(operation) && step.transaction.writes.empty() &&
      (operation.excluded_nodes != stored.record.excluded_nodes ||
       std::ranges::all_of(operation.copy_moves, IsStarted) ||
       !AreCopyMovesPossible(view, operation))) {
    ReplanCopyMoves(view, operation);
  }
  DropObsoleteSlotMoves(view, operation);
  if (!survey.loads.empty() && HasUnplannedSlots(view, operation)) {
    std::ranges::move(EmptyShards(view, survey.loads, ListRemovedShards(operation)),
                      std::back_inserter(operation.slot_moves));
  }
  if (operation == stored.record) return std::nullopt;
  SumPlannedBytes(operation);
  step.description = fmt::format(
      "operation {} now has {} slot moves and {} copy moves, and avoids {} unreachable nodes",
      operation.id, operation.slot_moves.size(), operation.copy_moves.size(),
      operation.excluded_nodes.size());
  AddSwap(step.transaction, operation, stored.revision);
  return step;
}

}  // namespace

Result<OperationRecord> AddFirstPlan(ClusterView view, ShardLoads loads,
                                     OperationRecord operation) {
  ASSIGN_OR_RETURN(const auto placements, PlaceAddedShards(view, operation));
  for (const PlacementRecord& placement : placements) {
    view.shards[placement.id].record.id = placement.id;
    view.placements[placement.id] = {placement};
    loads.try_emplace(placement.id);
  }
  OperationRecord& running = view.operations[OperationId{UINT64_MAX}].record = operation;
  running.state = OperationState::kRunning;
  if (const std::vector<ShardId> shards = ListRemovedShards(operation); !shards.empty()) {
    operation.slot_moves = EmptyShards(view, loads, shards);
  } else if (operation.type == OperationType::kResize) {
    operation.slot_moves = BalanceSlotBytes(view, loads);
  } else {
    operation.slot_moves = BalanceSlots(view, loads);
  }
  if (BalancesCopies(operation)) operation.copy_moves = BalanceCopies(view, operation);
  std::map<ShardId, uint64_t> shard_bytes;
  for (const auto& [id, slots] : loads) shard_bytes[id] = SumBytes(slots);
  // A copy moves after its shard's exports, and before its imports.
  for (const SlotMove& move : operation.slot_moves) shard_bytes[move.source] -= move.bytes;
  for (CopyMove& move : operation.copy_moves) move.bytes = shard_bytes[move.shard];
  SumPlannedBytes(operation);
  return operation;
}

bool BalancesCopies(const OperationRecord& operation) {
  if (operation.type != OperationType::kResize) return operation.type == OperationType::kRebalance;
  return operation.removed_shards.empty() || !operation.drained_nodes.empty();
}

std::set<std::string> ListNodesToProbe(const ClusterView& view) {
  std::set<std::string> nodes;
  bool has_plan = false;
  for (const auto& [id, operation] : view.operations) {
    if (!IsRunningPlan(operation.record) && !IsEvacuation(operation.record)) continue;
    has_plan |= IsRunningPlan(operation.record);
    for (const std::string& node : operation.record.excluded_nodes) {
      if (!view.HasNodeFlag(node, &NodeRecord::is_down)) nodes.insert(node);
    }
  }
  if (!has_plan) return nodes;
  for (const auto& [id, placement] : view.placements) {
    for (const std::string& node : placement.record.nodes) {
      if (view.shards.contains(id) && !view.shards.at(id).record.HasVoterOn(node))
        nodes.insert(node);
    }
  }
  return nodes;
}

std::set<ShardId> ListShardsToMeasure(const ClusterView& view) {
  std::set<ShardId> shards;
  for (const auto& [id, operation] : view.operations) {
    if (!IsRunningPlan(operation.record)) continue;
    for (const auto& [shard, node] : ListAwaitedCopies(view, operation.record))
      shards.insert(shard);
    if (!HasUnplannedSlots(view, operation.record)) continue;
    for (const auto& [shard, record] : view.shards) shards.insert(shard);
    break;
  }
  std::erase_if(shards, [&](ShardId id) { return view.shards.at(id).record.epoch == Epoch{}; });
  return shards;
}

std::vector<PlanStep> PlanRevisions(const ClusterView& view, const Survey& survey) {
  std::vector<PlanStep> steps;
  // Each revision counts the moves of the earlier ones.
  std::optional<ClusterView> revised_view;
  for (const auto& [id, operation] : view.operations) {
    if (IsEvacuation(operation.record)) {
      if (auto step = PlanReadmission(survey, operation)) steps.push_back(std::move(*step));
    }
    if (!IsRunningPlan(operation.record)) continue;
    const ClusterView& current = revised_view ? *revised_view : view;
    std::optional<PlanStep> step = PlanEarlyRepair(current, survey, operation.record);
    if (!step) step = PlanRevision(current, survey, operation);
    if (!step) continue;
    if (!revised_view) revised_view = view;
    for (const auto& [key, value] : step->transaction.writes) {
      // No record has this revision, so a second step on the same placement has no effect.
      revised_view->ApplyChanges(std::array{MetadataEntry{key, value, 0}});
    }
    steps.push_back(std::move(*step));
  }
  return steps;
}

}  // namespace pinkv
