#include "cluster/placement/replacement.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "cluster/placement/node_selection.h"

namespace pinkv {
namespace {

// The operation and two NodeRecords are written with the placements.
constexpr size_t kPlacementsPerTransaction = MetadataTransaction::kMaxOperations - 3;

// An operation edits each placement once, so two opposite replacements cannot alternate forever.
Result<std::vector<Versioned<PlacementRecord>>> EditPlacements(const ClusterView& view,
                                                               const OperationRecord& operation) {
  std::vector<Versioned<PlacementRecord>> edited;
  for (const auto& [shard, placement] : view.placements) {
    if (placement.record.HasNode(operation.source_node) &&
        std::ranges::count(operation.moved_shards, shard) == 0) {
      edited.push_back(placement);
    }
  }
  if (edited.empty()) return edited;
  std::vector<std::string> excluded_nodes = operation.excluded_nodes;
  excluded_nodes.push_back(operation.source_node);
  NodeSelector selector(view, excluded_nodes);
  for (auto& [placement, revision] : edited) {
    std::vector<std::string> peers = placement.nodes;
    std::erase(peers, operation.source_node);
    const auto successor = selector.SelectNode(peers, operation.target_node);
    if (!successor) {
      return MakeError(ErrorCode::kConflict,
                       "shard {} already has a copy on {}, and no other node can take the copy on "
                       "{}; add a node",
                       placement.id, operation.target_node, operation.source_node);
    }
    std::ranges::replace(placement.nodes, operation.source_node, *successor);
  }
  return edited;
}

PlanStep PlanPlacementEdits(const ClusterView& view, Versioned<OperationRecord> operation,
                            std::vector<Versioned<PlacementRecord>> edited) {
  OperationRecord& record = operation.record;
  edited.resize(std::min(edited.size(), kPlacementsPerTransaction));
  PlanStep step{.description = fmt::format("operation {} moves {} copies from node {}", record.id,
                                           edited.size(), record.source_node)};
  for (const auto& [placement, revision] : edited) {
    AddSwap(step.transaction, placement, revision);
    record.moved_shards.push_back(placement.id);
  }
  SetRetired(step.transaction, view, record.source_node, true);
  SetRetired(step.transaction, view, record.target_node, false);
  record.state = OperationState::kRunning;
  record.attempt = 1;
  AddSwap(step.transaction, record, operation.revision);
  return step;
}

std::map<ShardId, const OperationRecord*> FindLatestSyncs(const ClusterView& view,
                                                          const OperationRecord& replacement) {
  std::map<ShardId, const OperationRecord*> latest_syncs;
  for (const auto& [id, operation] : view.operations) {
    const OperationRecord& sync = operation.record;
    if (id > replacement.id && sync.type == OperationType::kSync &&
        std::ranges::count(replacement.moved_shards, sync.shard) > 0) {
      latest_syncs[sync.shard] = &sync;
    }
  }
  return latest_syncs;
}

// The old node may still be a member of a shard that an earlier operation moved.
bool IsShardAffected(const ShardRecord& shard, const OperationRecord& operation) {
  return std::ranges::count(operation.moved_shards, shard.id) > 0 ||
         std::ranges::count(shard.members, operation.source_node, &Member::node) > 0;
}

bool IsShardAwaited(const ShardRecord& shard, const OperationRecord& operation) {
  using enum OperationType;
  if (operation.type == kReplaceNode || operation.type == kDrainNode)
    return IsShardAffected(shard, operation);
  if (operation.type == kAddShard) return operation.shard == shard.id;
  const auto moves_copy = [&](const CopyMove& move) {
    return move.is_started && move.shard == shard.id;
  };
  const auto waits_for_target = [&](const SlotMove& move) {
    return move.migration == OperationId{} && move.target == shard.id;
  };
  return std::ranges::any_of(operation.copy_moves, moves_copy) ||
         std::ranges::any_of(operation.slot_moves, waits_for_target);
}

std::optional<PlanStep> PlanCompletion(const PlanInputs& inputs,
                                       Versioned<OperationRecord> operation) {
  OperationRecord& record = operation.record;
  for (const auto& [id, placement] : inputs.view.placements) {
    if (placement.record.HasNode(record.source_node)) {
      return PlanOperationEnd(
          operation, inputs.now, OperationState::kFailed,
          fmt::format("another operation placed shard {} on {} again", id, record.source_node));
    }
  }
  for (const auto& [id, shard] : inputs.view.shards) {
    if (IsShardAffected(shard.record, record) && !IsShardSettled(inputs.view, id))
      return std::nullopt;
  }
  for (const auto& [shard, sync] : FindLatestSyncs(inputs.view, record)) {
    if (!sync->IsFinished()) return std::nullopt;
  }
  SumSyncProgress(inputs.view, record);
  record.bytes_done = record.bytes_total;
  return PlanOperationEnd(operation, inputs.now, OperationState::kSucceeded);
}

}  // namespace

std::optional<PlanStep> PlanReplacement(const PlanInputs& inputs,
                                        const Versioned<OperationRecord>& operation) {
  auto edited = EditPlacements(inputs.view, operation.record);
  if (!edited) {
    return PlanOperationEnd(operation, inputs.now, OperationState::kFailed, edited.error().message);
  }
  if (!edited->empty() || operation.record.state == OperationState::kQueued) {
    return PlanPlacementEdits(inputs.view, operation, std::move(*edited));
  }
  return PlanCompletion(inputs, operation);
}

Status CheckReplacement(const ClusterView& view, const OperationRecord& operation) {
  RETURN_IF_ERROR(EditPlacements(view, operation));
  return {};
}

void RevertRetirement(MetadataTransaction& transaction, const ClusterView& view,
                      const OperationRecord& operation) {
  using enum OperationType;
  for (const auto& [id, entry] : view.operations) {
    const OperationRecord& other = entry.record;
    if (id == operation.id || other.source_node != operation.source_node ||
        (other.type != kDrainNode && other.type != kReplaceNode)) {
      continue;
    }
    // Its start or its cancellation may leave the NodeRecord unchanged.
    if (!other.IsFinished()) RequireUnchanged(transaction, entry);
    if (other.state == OperationState::kRunning ||
        (other.state == OperationState::kSucceeded && id > operation.id)) {
      return;
    }
  }
  SetRetired(transaction, view, operation.source_node, false);
}

void SumSyncProgress(const ClusterView& view, OperationRecord& replacement) {
  replacement.bytes_done = replacement.bytes_total = 0;
  for (const auto& [shard, sync] : FindLatestSyncs(view, replacement)) {
    replacement.bytes_done += sync->bytes_done;
    replacement.bytes_total += sync->bytes_total;
    if (!sync->IsFinished() && !sync->detail.empty()) {
      replacement.detail =
          fmt::format("shard {} on {}: {}", shard, sync->target_node, sync->detail);
    }
  }
}

std::map<std::string, ShardId> FindAwaitedNodes(const ClusterView& view,
                                                const OperationRecord& operation) {
  std::map<std::string, ShardId> nodes;
  if (operation.state != OperationState::kRunning) return nodes;
  for (const auto& [id, shard] : view.shards) {
    if (!IsShardAwaited(shard.record, operation) || !view.placements.contains(id)) continue;
    for (const std::string& node : view.placements.at(id).record.nodes) {
      if (node != operation.source_node && !shard.record.HasVoterOn(node)) nodes.emplace(node, id);
    }
  }
  return nodes;
}

}  // namespace pinkv
