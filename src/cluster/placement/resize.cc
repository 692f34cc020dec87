#include "cluster/placement/resize.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <tuple>
#include <utility>

#include "cluster/placement/initialization.h"
#include "cluster/placement/node_selection.h"
#include "cluster/placement/slot_moves.h"

namespace pinkv {
namespace {

// A step also compares the resize, and the cluster record or the operation counter.
constexpr size_t kMaxWritesPerStep = MetadataTransaction::kMaxOperations - 2;
constexpr size_t kRecordsPerShard = 3;
// After a growth the newest shards are alone on the newest nodes, so their removal empties those.
// It is preferred if it moves at most this percentage of the least bytes.
constexpr uint64_t kMaxNewestBytesPercent = 105;

std::vector<std::string> ListUnusableNodes(const OperationRecord& resize) {
  std::vector<std::string> nodes = resize.excluded_nodes;
  nodes.insert(nodes.end(), resize.drained_nodes.begin(), resize.drained_nodes.end());
  return nodes;
}

Status CheckNodeCount(const NodeSelector& selector) {
  if (selector.candidate_count() >= kCopiesPerShard) return {};
  return MakeError(ErrorCode::kConflict,
                   "only {} nodes would be available, and {} are required; add a node",
                   selector.candidate_count(), kCopiesPerShard);
}

std::vector<ShardId> SelectRemovedShards(const ClusterView& view, const ShardLoads& loads,
                                         const OperationRecord& resize, size_t count) {
  struct Candidate {
    int64_t leaving_copy_count;
    uint64_t bytes;
    ShardId id;
  };
  const auto is_leaving = [&](const std::string& node) {
    return view.HasNodeFlag(node, &NodeRecord::is_retired) ||
           std::ranges::count(resize.drained_nodes, node) > 0;
  };
  std::vector<Candidate> newest;
  for (const auto& [id, placement] : view.placements) {
    // One byte per slot tells the shards of an empty cluster apart.
    const uint64_t bytes = loads.contains(id) ? SumBytes(loads.at(id)) + loads.at(id).size() : 0;
    newest.push_back({std::ranges::count_if(placement.record.nodes, is_leaving), bytes, id});
  }
  std::ranges::sort(newest, std::greater{}, [](const Candidate& shard) {
    return std::pair(shard.leaving_copy_count, shard.id);
  });
  std::vector<Candidate> smallest = newest;
  std::ranges::sort(smallest, {}, [](const Candidate& shard) {
    return std::tuple(-shard.leaving_copy_count, shard.bytes, ~shard.id.value);
  });
  const auto sum_bytes = [&](const std::vector<Candidate>& shards) {
    uint64_t bytes = 0;
    for (const Candidate& shard : std::span(shards).first(count)) bytes += shard.bytes;
    return bytes;
  };
  const bool takes_newest = sum_bytes(newest) * 100 <= sum_bytes(smallest) * kMaxNewestBytesPercent;
  std::vector<ShardId> shards;
  for (const Candidate& shard : std::span(takes_newest ? newest : smallest).first(count)) {
    shards.push_back(shard.id);
  }
  std::ranges::sort(shards);
  return shards;
}

std::vector<ShardId> ListMissingShards(const ClusterView& view, const OperationRecord& resize) {
  std::vector<ShardId> shards = resize.added_shards;
  std::erase_if(shards,
                [&](ShardId id) { return view.shards.contains(id) || view.IsShardRemoved(id); });
  return shards;
}

PlanStep PlanShardCreation(const PlanInputs& inputs, const Versioned<OperationRecord>& resize) {
  const ClusterView& view = inputs.view;
  auto placements = PlaceAddedShards(view, resize.record);
  if (!placements) {
    return PlanOperationEnd(resize, inputs.now, OperationState::kFailed,
                            placements.error().message);
  }
  placements->resize(std::min(placements->size(), kMaxWritesPerStep / kRecordsPerShard));
  PlanStep step{.description = fmt::format("operation {} creates {} shards", resize.record.id,
                                           placements->size())};
  RequireUnchanged(step.transaction, resize);
  // Without this condition, a delayed step could create a shard that was added and removed since.
  RequireUnchanged(step.transaction,
                   Versioned<ClusterRecord>{*view.cluster, view.cluster_revision});
  for (const PlacementRecord& placement : *placements)
    AddShardCreation(step.transaction, placement);
  return step;
}

bool IsNodeEmptied(const ClusterView& view, const std::string& node) {
  return view.HasNodeFlag(node, &NodeRecord::is_retired) &&
         std::ranges::none_of(
             view.placements,
             [&](const auto& entry) { return entry.second.record.HasNode(node); }) &&
         std::ranges::none_of(view.shards, [&](const auto& entry) {
           return std::ranges::count(entry.second.record.members, node, &Member::node) > 0;
         });
}

// The removals of the shards that have no slot left, and the drains that are due.
std::vector<OperationRecord> ListDueChildren(const ClusterView& view, const OperationRecord& resize,
                                             bool are_moves_done) {
  std::set<ShardId> shards;
  for (const ShardId id : resize.removed_shards) {
    if (view.shards.contains(id)) shards.insert(id);
  }
  std::set<std::string> nodes;
  if (are_moves_done && shards.empty()) {
    nodes.insert(resize.drained_nodes.begin(), resize.drained_nodes.end());
  }
  for (const SlotMove& move : resize.slot_moves) {
    if (!IsMoveDone(view, move)) shards.erase(move.source);
  }
  for (const auto& [id, entry] : view.operations) {
    const OperationRecord& other = entry.record;
    if (other.IsFinished()) continue;
    if (other.type == OperationType::kRemoveShard) shards.erase(other.shard);
    if (other.type == OperationType::kDrainNode) nodes.erase(other.source_node);
  }
  for (uint16_t slot = 0; slot < kSlotCount && !shards.empty(); ++slot) {
    if (const auto owner = view.FindSlotOwner({slot})) shards.erase(*owner);
  }
  std::vector<OperationRecord> children;
  children.reserve(shards.size() + nodes.size());
  for (const ShardId id : shards)
    children.push_back({.type = OperationType::kRemoveShard, .shard = id});
  for (const std::string& node : nodes) {
    if (IsNodeEmptied(view, node)) continue;
    children.push_back({.type = OperationType::kDrainNode,
                        .source_node = node,
                        .excluded_nodes = ListUnusableNodes(resize)});
  }
  return children;
}

}  // namespace

ShardId GetNextShardId(const ClusterView& view) {
  const std::vector<ShardId>& removed_shards = view.cluster.value().removed_shards;
  ShardId shard{static_cast<uint32_t>(view.shards.size() + removed_shards.size())};
  // `pinkv recover-etcd` skips ids.
  if (!view.shards.empty()) shard = std::max(shard, ShardId{view.shards.rbegin()->first.value + 1});
  for (const ShardId removed : removed_shards) shard = std::max(shard, ShardId{removed.value + 1});
  return shard;
}

void AddShardCreation(MetadataTransaction& transaction, const PlacementRecord& placement) {
  AddSwap(transaction, ShardRecord{.id = placement.id}, 0);
  AddSwap(transaction, RoutingRecord{.id = placement.id}, 0);
  AddSwap(transaction, placement, 0);
}

Status SetResizeTarget(const ClusterView& view, const ShardLoads& loads, size_t shard_count,
                       OperationRecord& resize) {
  if (view.placements.size() != view.shards.size()) {
    return MakeError(ErrorCode::kConflict, "only {} of {} shards are placed yet",
                     view.placements.size(), view.shards.size());
  }
  if (shard_count > view.shards.size() || !resize.drained_nodes.empty()) {
    RETURN_IF_ERROR(CheckNodeCount(NodeSelector(view, ListUnusableNodes(resize))));
  }
  if (shard_count < view.shards.size()) {
    resize.removed_shards =
        SelectRemovedShards(view, loads, resize, view.shards.size() - shard_count);
  }
  for (ShardId id = GetNextShardId(view);
       view.shards.size() + resize.added_shards.size() < shard_count; ++id.value) {
    resize.added_shards.push_back(id);
  }
  return {};
}

size_t CountShardsAfterResize(const ClusterView& view, const OperationRecord& resize) {
  return view.shards.size() + ListMissingShards(view, resize).size() -
         std::ranges::count_if(resize.removed_shards,
                               [&](ShardId id) { return view.shards.contains(id); });
}

Result<std::vector<PlacementRecord>> PlaceAddedShards(const ClusterView& view,
                                                      const OperationRecord& resize) {
  const std::vector<ShardId> shards = ListMissingShards(view, resize);
  if (shards.empty()) return std::vector<PlacementRecord>();
  NodeSelector selector(view, ListUnusableNodes(resize));
  RETURN_IF_ERROR(CheckNodeCount(selector));
  return PlaceShards(selector, shards);
}

std::optional<PlanStep> PlanResizeStep(const PlanInputs& inputs,
                                       const Versioned<OperationRecord>& resize,
                                       bool are_moves_done) {
  const ClusterView& view = inputs.view;
  if (!ListMissingShards(view, resize.record).empty()) return PlanShardCreation(inputs, resize);
  std::vector<OperationRecord> children = ListDueChildren(view, resize.record, are_moves_done);
  if (children.empty()) return std::nullopt;
  children.resize(std::min(children.size(), kMaxWritesPerStep));
  for (OperationRecord& child : children) child.parent = resize.record.id;
  PlanStep step = PlanOperationCreation(inputs, std::move(children));
  RequireUnchanged(step.transaction, resize);
  return step;
}

bool IsResizeTargetReached(const ClusterView& view, const OperationRecord& resize) {
  const auto is_serving = [&](ShardId id) {
    if (!view.shards.contains(id)) return view.IsShardRemoved(id);
    return view.shards.at(id).record.epoch != Epoch{} && HasShardConverged(view, resize, id);
  };
  return std::ranges::all_of(resize.added_shards, is_serving) &&
         std::ranges::none_of(resize.removed_shards,
                              [&](ShardId id) { return view.shards.contains(id); }) &&
         std::ranges::all_of(resize.drained_nodes,
                             [&](const std::string& node) { return IsNodeEmptied(view, node); });
}

}  // namespace pinkv
