#include "cluster/placement/copy_balance.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "cluster/placement/domain_spread.h"

namespace pinkv {
namespace {

bool IsDrained(const OperationRecord& operation, const std::string& node) {
  return std::ranges::count(operation.drained_nodes, node) > 0;
}

bool AcceptsCopy(const ClusterView& view, const OperationRecord& operation,
                 const std::string& node) {
  return IsNodeAvailable(view, node) && !IsNodeUnreachable(view, operation, node) &&
         !view.HasNodeFlag(node, &NodeRecord::is_disk_low) &&
         !view.HasNodeFlag(node, &NodeRecord::is_memory_low) && !IsDrained(operation, node);
}

// A shard never has two incomplete copies, so no other copy can move before such a one.
bool BlocksOtherMoves(const ClusterView& view, const OperationRecord& operation, ShardId shard,
                      const std::string& node) {
  return IsNodeUnreachable(view, operation, node) || IsFullLearner(view, shard, node);
}

bool CanLeave(const ClusterView& view, const OperationRecord& operation,
              const PlacementRecord& placement, const std::string& source) {
  return view.nodes.contains(source) && placement.HasNode(source) &&
         std::ranges::none_of(placement.nodes, [&](const std::string& node) {
           return node != source && BlocksOtherMoves(view, operation, placement.id, node);
         });
}

class CopyBalancer {
 public:
  CopyBalancer(const ClusterView& view, const OperationRecord& operation)
      : view_(view), operation_(operation) {
    for (const auto& [name, node] : view.nodes) {
      NodeCopies& copies = copies_by_node_[name] = {name, AcceptsCopy(view, operation, name)};
      // Drains and repairs empty the other nodes.
      if (!node.record.is_retired && !node.record.is_lost && !node.record.is_disk_failed &&
          !IsDrained(operation, name)) {
        nodes_.push_back(&copies);
      }
    }
    const std::set<ShardId> leaving_shards = ListLeavingShards(view);
    for (const auto& [shard, placement] : view.placements) {
      if (leaving_shards.contains(shard)) continue;
      placements_.push_back(placement.record);
      for (const std::string& node : placement.record.nodes) ++copies_by_node_[node].copy_count;
    }
  }

  std::vector<CopyMove> PlanMoves(size_t max_move_count) && {
    for (PlacementRecord& placement : placements_) EvacuateCopies(placement);
    for (PlacementRecord& placement : placements_) ListMovableCopies(placement);
    while (moves_.size() < max_move_count && MoveOneCopy()) {
    }
    return std::move(moves_);
  }

 private:
  struct NodeCopies {
    std::string name;
    bool accepts_copies = false;
    size_t copy_count = 0;
    std::vector<PlacementRecord*> movable_copies{};
  };

  bool CanReceive(const NodeCopies& target, const PlacementRecord& placement,
                  const std::string& source) const {
    return target.accepts_copies && !placement.HasNode(target.name) &&
           DoesMoveKeepSpread(view_, placement, source, target.name);
  }

  void AddMove(PlacementRecord& placement, NodeCopies& source, NodeCopies& target) {
    std::ranges::replace(placement.nodes, source.name, target.name);
    --source.copy_count;
    ++target.copy_count;
    moves_.push_back({placement.id, source.name, target.name});
  }

  void EvacuateCopies(PlacementRecord& placement) {
    for (const std::string& source : view_.placements.at(placement.id).record.nodes) {
      if ((!IsDrained(operation_, source) && !IsFullLearner(view_, placement.id, source)) ||
          !CanLeave(view_, operation_, placement, source)) {
        continue;
      }
      NodeCopies* best = nullptr;
      for (NodeCopies* target : nodes_) {
        if ((best == nullptr || target->copy_count < best->copy_count) &&
            CanReceive(*target, placement, source)) {
          best = target;
        }
      }
      if (best != nullptr) AddMove(placement, copies_by_node_[source], *best);
    }
  }

  // A copy that is still arriving stays.
  void ListMovableCopies(PlacementRecord& placement) {
    const auto shard = view_.shards.find(placement.id);
    if (shard == view_.shards.end()) return;
    for (const std::string& node : placement.nodes) {
      if ((shard->second.record.HasVoterOn(node) || IsNodeUnreachable(view_, operation_, node)) &&
          CanLeave(view_, operation_, placement, node)) {
        copies_by_node_[node].movable_copies.push_back(&placement);
      }
    }
  }

  bool MoveOneCopy() {
    std::ranges::sort(
        nodes_, {}, [](const NodeCopies* node) { return std::tie(node->copy_count, node->name); });
    for (NodeCopies* target : nodes_) {
      for (size_t index = nodes_.size() - 1;
           target->accepts_copies && nodes_[index]->copy_count > target->copy_count + 1; --index) {
        NodeCopies& source = *nodes_[index];
        const auto copy =
            std::ranges::find_if(source.movable_copies, [&](const PlacementRecord* placement) {
              return CanReceive(*target, *placement, source.name);
            });
        if (copy == source.movable_copies.end()) continue;
        AddMove(**copy, source, *target);
        source.movable_copies.erase(copy);
        return true;
      }
    }
    return false;
  }

  const ClusterView& view_;
  const OperationRecord& operation_;
  std::map<std::string, NodeCopies> copies_by_node_;
  std::vector<NodeCopies*> nodes_;           // Those whose counts are evened out.
  std::vector<PlacementRecord> placements_;  // After `moves_`.
  std::vector<CopyMove> moves_;
};

}  // namespace

bool IsFullLearner(const ClusterView& view, ShardId shard, const std::string& node) {
  return view.HasNodeFlag(node, &NodeRecord::is_disk_full) && view.shards.contains(shard) &&
         !view.shards.at(shard).record.HasVoterOn(node);
}

bool IsCopyMovePossible(const ClusterView& view, const OperationRecord& operation,
                        const PlacementRecord& placement, const CopyMove& move) {
  return CanLeave(view, operation, placement, move.source_node) &&
         !placement.HasNode(move.target_node) && AcceptsCopy(view, operation, move.target_node) &&
         DoesMoveKeepSpread(view, placement, move.source_node, move.target_node);
}

bool AreCopyMovesPossible(const ClusterView& view, const OperationRecord& operation) {
  const std::set<ShardId> leaving_shards = ListLeavingShards(view);
  std::map<ShardId, PlacementRecord> placements;
  for (const CopyMove& move : operation.copy_moves) {
    if (move.is_started) continue;
    if (!view.placements.contains(move.shard) || leaving_shards.contains(move.shard)) return false;
    PlacementRecord& placement =
        placements.try_emplace(move.shard, view.placements.at(move.shard).record).first->second;
    if (!IsCopyMovePossible(view, operation, placement, move)) return false;
    std::ranges::replace(placement.nodes, move.source_node, move.target_node);
  }
  return true;
}

std::vector<CopyMove> BalanceCopies(const ClusterView& view, const OperationRecord& operation,
                                    size_t max_move_count) {
  return CopyBalancer(view, operation).PlanMoves(max_move_count);
}

}  // namespace pinkv
