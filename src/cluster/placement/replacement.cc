#include "cluster/placement/replacement.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "cluster/metadata/failure_domains.h"
#include "cluster/placement/domain_spread.h"
#include "cluster/placement/node_selection.h"

namespace pinkv {
namespace {

// The operation and two NodeRecords are written with the placements.
constexpr size_t kPlacementsPerTransaction = MetadataTransaction::kMaxOperations - 3;

// The operation whose `excluded_nodes` are current for `operation`.
const OperationRecord& GetRootOperation(const ClusterView& view, const OperationRecord& operation) {
  const auto parent = view.operations.find(operation.parent);
  return parent == view.operations.end() ? operation : parent->second.record;
}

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
  NodeSelector selector(view, ListExcludedNodes(view, operation));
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
    if (const auto node = FindSilentReceiver(view, operation, placement, *successor)) {
      return MakeError(ErrorCode::kUnavailable,
                       "the copy of shard {} needs the host or zone of {}, which does not answer; "
                       "start or drain that node",
                       placement.id, *node);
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
  if (!edited && edited.error().code == ErrorCode::kUnavailable) return std::nullopt;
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

std::vector<std::string> ListSilentNodes(const ClusterView& view,
                                         const OperationRecord& operation) {
  const OperationRecord& root = GetRootOperation(view, operation);
  std::vector<std::string> nodes = root.excluded_nodes;
  std::erase_if(nodes, [&](const std::string& node) {
    return !IsNodeAvailable(view, node) || std::ranges::count(root.drained_nodes, node) > 0;
  });
  return nodes;
}

std::optional<std::string> FindSilentReceiver(const ClusterView& view,
                                              const OperationRecord& operation,
                                              const PlacementRecord& placement,
                                              const std::string& target) {
  const bool is_repair = IsOldNodeUnreachable(view, operation);
  if (is_repair && operation.type != OperationType::kDrainNode) return std::nullopt;
  const auto keeps_spread = [&](const std::string& node) {
    if (!is_repair) return DoesMoveKeepSpread(view, placement, operation.source_node, node);
    std::vector<std::string> nodes = placement.nodes;
    std::ranges::replace(nodes, operation.source_node, node);
    return CountHosts(view, nodes) > 1 || CountHosts(view, placement.nodes) == 1;
  };
  for (const std::string& node : ListSilentNodes(view, operation)) {
    if (!placement.HasNode(node) && keeps_spread(node) && !keeps_spread(target)) return node;
  }
  return std::nullopt;
}

std::vector<std::string> ListExcludedNodes(const ClusterView& view,
                                           const OperationRecord& operation) {
  const OperationRecord& root = GetRootOperation(view, operation);
  std::vector<std::string> nodes = root.excluded_nodes;
  nodes.insert(nodes.end(), root.drained_nodes.begin(), root.drained_nodes.end());
  nodes.push_back(operation.source_node);
  return nodes;
}

bool IsOldNodeUnreachable(const ClusterView& view, const OperationRecord& operation) {
  return IsNodeUnreachable(view, GetRootOperation(view, operation), operation.source_node);
}

}  // namespace pinkv
