#include "cluster/placement/copy_moves.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <utility>

#include "cluster/metadata/failure_domains.h"
#include "cluster/placement/copy_balance.h"
#include "cluster/placement/domain_spread.h"
#include "cluster/placement/node_selection.h"
#include "cluster/placement/replacement.h"
#include "cluster/placement/slot_moves.h"

namespace pinkv {
namespace {

constexpr size_t kMinDownNodeLimit = 2;
constexpr size_t kDownNodeLimitPercent = 20;
// Each move writes a placement and at most one operation.
constexpr size_t kMaxMovesPerStep = MetadataTransaction::kMaxOperations / 2;

// A shard never has two incomplete copies, so an unsettled one may only replace a copy that is
// unreachable or cannot catch up.
bool IsReadyForMove(const ClusterView& view, const OperationRecord& operation,
                    const CopyMove& move) {
  if (!view.shards.contains(move.shard) || !view.placements.contains(move.shard)) return false;
  if (!IsFullLearner(view, move.shard, move.source_node) &&
      !IsNodeUnreachable(view, operation, move.source_node)) {
    return IsShardSettled(view, move.shard);
  }
  return std::ranges::all_of(view.placements.at(move.shard).record.nodes, [&](const auto& node) {
    return node == move.source_node || view.shards.at(move.shard).record.HasVoterOn(node);
  });
}

// The reachable nodes of `placement` that have no voter yet, and room for one.
std::vector<std::string> ListReceivers(const ClusterView& view, const PlacementRecord& placement) {
  const auto shard = view.shards.find(placement.id);
  std::vector<std::string> nodes = placement.nodes;
  std::erase_if(nodes, [&](const std::string& node) {
    return shard == view.shards.end() || shard->second.record.HasVoterOn(node) ||
           IsNodeFailing(view, node) || view.HasNodeFlag(node, &NodeRecord::is_disk_full);
  });
  return nodes;
}

bool NeedsRepair(const NodeRecord& node) { return node.is_lost || node.is_disk_failed; }

std::vector<std::string> ListNodesWithoutRoom(const ClusterView& view) {
  std::vector<std::string> nodes;
  for (const auto& [name, node] : view.nodes) {
    if (!AcceptsOptionalCopy(view, name)) nodes.push_back(name);
  }
  return nodes;
}

std::map<std::string, size_t> CountPlacedCopies(const ClusterView& view) {
  std::map<std::string, size_t> copy_counts;
  for (const auto& [shard, placement] : view.placements) {
    for (const std::string& node : placement.record.nodes) ++copy_counts[node];
  }
  return copy_counts;
}

class MoveScheduler {
 public:
  explicit MoveScheduler(const ClusterView& view)
      : view_(view), incoming_(CountIncomingCopies(view)) {}

  void ScheduleRepairs() {
    const auto needs_repair = [](const auto& node) { return NeedsRepair(node.second.record); };
    if (std::ranges::none_of(view_.nodes, needs_repair) || !CheckRepairAllowed(view_)) return;
    NodeSelector selector(view_);
    for (const auto& [shard, placement] : view_.placements) {
      for (const std::string& node : placement.record.nodes) {
        if (view_.nodes.contains(node) && NeedsRepair(view_.nodes.at(node).record)) {
          TryRepair(selector, shard, node);
        }
      }
    }
  }

  void ScheduleRepair(ShardId shard, const std::string& source,
                      const std::vector<std::string>& excluded_nodes) {
    NodeSelector selector(view_, excluded_nodes);
    if (CheckRepairAllowed(view_)) TryRepair(selector, shard, source);
  }

  void ScheduleOperations(bool are_drains) {
    for (const auto& [id, operation] : view_.operations) {
      const bool is_selected = are_drains ? operation.record.type == OperationType::kDrainNode
                                          : !operation.record.copy_moves.empty();
      if (!is_selected || operation.record.state != OperationState::kRunning) continue;
      OperationRecord record = operation.record;
      if (are_drains) {
        ScheduleDrain(record);
      } else {
        SchedulePlannedMoves(record);
      }
      if (record != operation.record) AddSwap(transaction_, record, operation.revision);
    }
  }

  // A drain or a replacement may have placed a shard on one host, because the nodes of the others
  // were down. If one is back while the old node still votes, it gets the copy instead.
  void ScheduleRedirections() {
    for (const auto& [id, entry] : view_.operations) {
      const OperationRecord& operation = entry.record;
      if (operation.IsFinished() || IsOldNodeUnreachable(view_, operation)) continue;
      for (const ShardId shard : operation.moved_shards) TryRedirection(operation, shard);
    }
  }

  // Moves one copy of each shard that has several on one host or in one zone, if another has none.
  void ScheduleSeparations() {
    const DomainSpread spread(view_);
    std::optional<NodeSelector> selector;
    std::map<std::string, size_t> copy_counts;
    for (const FailureDomain domain : kFailureDomains) {
      for (const auto& [id, shard] : view_.shards) {
        const std::optional<SharedDomain> shared = spread.FindSharedDomain(shard.record, domain);
        if (!shared || !shared->IsAvoidable() || !IsReadyForSeparation(id)) continue;
        if (!selector) {
          selector.emplace(view_, ListNodesWithoutRoom(view_));
          copy_counts = CountPlacedCopies(view_);
        }
        const Member* primary = shard.record.FindMember(shard.record.primary);
        const std::string source(
            std::ranges::max(shared->movable_nodes, {}, [&](std::string_view node) {
              return std::pair(copy_counts[std::string(node)],
                               primary == nullptr || primary->node != node);
            }));
        const std::optional<std::string> target = selector->SelectNode(ListPeers(id, source));
        if (target && TryOptionalMove(id, source, *target)) --copy_counts[source];
      }
    }
  }

  std::optional<PlanStep> BuildStep() && {
    if (edited_.empty()) return std::nullopt;
    for (const auto& [shard, placement] : edited_) {
      AddSwap(transaction_, placement, view_.placements.at(shard).revision);
    }
    return PlanStep{fmt::format("moves {}", fmt::join(descriptions_, ", ")),
                    std::move(transaction_)};
  }

 private:
  const PlacementRecord& GetPlacement(ShardId shard) const {
    return edited_.contains(shard) ? edited_.at(shard) : view_.placements.at(shard).record;
  }

  // A planned move of the shard goes first, because it may separate the copies too.
  bool IsReadyForSeparation(ShardId id) const {
    if (!IsShardSettled(view_, id) || edited_.contains(id)) return false;
    const auto has_pending_move = [&](const auto& entry) {
      const OperationRecord& operation = entry.second.record;
      return !operation.IsFinished() &&
             std::ranges::any_of(operation.copy_moves, [&](const CopyMove& move) {
               return move.shard == id && !move.is_started;
             });
    };
    // A node that has changed its address updates its member later than its own record.
    const auto is_current = [&](const Member& member) {
      return view_.nodes.contains(member.node) && !view_.nodes.at(member.node).record.is_down &&
             view_.nodes.at(member.node).record.seed_endpoint.host == member.host;
    };
    return std::ranges::none_of(view_.operations, has_pending_move) &&
           std::ranges::all_of(view_.shards.at(id).record.members, is_current);
  }

  // The moves of one shard run one at a time and in order, because each may depend on the last.
  // They follow the shard's exports, which leave less to copy, unless their source needs the space.
  void SchedulePlannedMoves(OperationRecord& operation) {
    std::set<ShardId> exporting_shards;
    for (const SlotMove& move : operation.slot_moves) {
      if (!IsMoveDone(view_, move)) exporting_shards.insert(move.source);
    }
    std::set<ShardId> visited_shards;
    for (CopyMove& move : operation.copy_moves) {
      if (move.is_started || !visited_shards.insert(move.shard).second) continue;
      move.is_started = (!exporting_shards.contains(move.shard) ||
                         view_.HasNodeFlag(move.source_node, &NodeRecord::is_disk_low)) &&
                        IsReadyForMove(view_, operation, move) && !edited_.contains(move.shard) &&
                        IsCopyMovePossible(view_, operation, GetPlacement(move.shard), move) &&
                        TryOptionalMove(move.shard, move.source_node, move.target_node);
    }
  }

  void ScheduleDrain(OperationRecord& drain) {
    NodeSelector selector(view_, ListExcludedNodes(view_, drain));
    for (const auto& [shard, placement] : view_.placements) {
      if (GetPlacement(shard).HasNode(drain.source_node) && TryEvacuate(selector, shard, drain)) {
        drain.moved_shards.push_back(shard);
      }
    }
  }

  std::vector<std::string> ListPeers(ShardId shard, const std::string& source) const {
    std::vector<std::string> peers = GetPlacement(shard).nodes;
    std::erase(peers, source);
    return peers;
  }

  // Only an operator may reduce a placement to one host, because commits then need only that host.
  void TryRepair(NodeSelector& selector, ShardId shard, const std::string& source) {
    std::vector<std::string> nodes = ListPeers(shard, source);
    const std::optional<std::string> target = selector.SelectRepairNode(nodes, incoming_.counts);
    if (!target) return;
    nodes.push_back(*target);
    if (CountHosts(view_, nodes) > 1 || CountHosts(view_, GetPlacement(shard).nodes) == 1) {
      if (TryMove(shard, source, *target)) incoming_.repair_nodes.insert(*target);
    }
  }

  // If the best node is at its limit, the move waits for it, so that hosts and zones stay distinct.
  bool TryEvacuate(NodeSelector& selector, ShardId shard, const OperationRecord& drain) {
    const std::string& source = drain.source_node;
    const std::vector<std::string> peers = ListPeers(shard, source);
    const std::optional<std::string> target =
        IsNodeUnreachable(view_, drain, source) ? selector.SelectRepairNode(peers, incoming_.counts)
                                                : selector.SelectNode(peers);
    return target && !FindSilentReceiver(view_, drain, GetPlacement(shard), *target) &&
           TryMove(shard, source, *target);
  }

  void TryRedirection(const OperationRecord& operation, ShardId id) {
    if (!view_.shards.contains(id) || !view_.placements.contains(id)) return;
    const ShardRecord& shard = view_.shards.at(id).record;
    const std::vector<std::string> nodes = GetPlacement(id).nodes;
    const auto receiver = std::ranges::find_if(
        nodes, [&](const std::string& node) { return !shard.HasVoterOn(node); });
    if (receiver == nodes.end() || !shard.HasVoterOn(operation.source_node) ||
        CountHosts(view_, nodes) > 1 ||
        CountDomains(FailureDomain::kHost, ListVoterLocations(view_, shard)) == 1) {
      return;
    }
    std::vector<std::string> excluded_nodes = ListExcludedNodes(view_, operation);
    std::ranges::copy(ListNodesWithoutRoom(view_), std::back_inserter(excluded_nodes));
    std::vector<std::string> peers = ListPeers(id, *receiver);
    const auto target = NodeSelector(view_, excluded_nodes).SelectNode(peers);
    if (!target) return;
    peers.push_back(*target);
    if (CountHosts(view_, peers) > 1) TryMove(id, *receiver, *target);
  }

  bool HasMemory(const std::string& target) const {
    const NodeRecord& node = view_.nodes.at(target).record;
    const auto is_on_target = [&](const auto& entry) {
      return GetPlacement(entry.first).HasNode(target);
    };
    return node.max_copy_count == 0 ||
           HasMemoryForCopy(node, std::ranges::count_if(view_.placements, is_on_target));
  }

  bool TryOptionalMove(ShardId shard, const std::string& source, const std::string& target) {
    return !incoming_.repair_nodes.contains(target) && TryMove(shard, source, target);
  }

  bool TryMove(ShardId shard, const std::string& source, const std::string& target) {
    PlacementRecord placement = GetPlacement(shard);
    if (!placement.HasNode(source) || placement.HasNode(target) ||
        incoming_.counts[target] >= kMaxIncomingCopies ||
        descriptions_.size() == kMaxMovesPerStep || !HasMemory(target)) {
      return false;
    }
    ++incoming_.counts[target];
    std::ranges::replace(placement.nodes, source, target);
    edited_[shard] = std::move(placement);
    descriptions_.push_back(fmt::format("shard {} from {} to {}", shard, source, target));
    return true;
  }

  const ClusterView& view_;
  IncomingCopies incoming_;
  std::map<ShardId, PlacementRecord> edited_;
  std::vector<std::string> descriptions_;
  MetadataTransaction transaction_;
};

}  // namespace

Status CheckRepairAllowed(const ClusterView& view) {
  const std::map<std::string, size_t> nodes = CountPlacedCopies(view);
  const size_t down_count = std::ranges::count_if(
      nodes, [&](const auto& node) { return IsNodeFailing(view, node.first); });
  const size_t limit = std::max(kMinDownNodeLimit, nodes.size() * kDownNodeLimitPercent / 100);
  if (down_count <= limit) return {};
  return MakeError(
      ErrorCode::kUnavailable,
      "automatic repair is suspended: {} nodes with copies are down, and the limit is {}",
      down_count, limit);
}

IncomingCopies CountIncomingCopies(const ClusterView& view) {
  IncomingCopies incoming;
  for (const auto& [shard, placement] : view.placements) {
    for (const std::string& node : ListReceivers(view, placement.record)) {
      ++incoming.counts[node];
      const ShardRecord& record = view.shards.at(shard).record;
      if (std::cmp_less(std::ranges::count_if(record.members, &Member::is_voter),
                        kCopiesPerShard)) {
        incoming.repair_nodes.insert(node);
      }
    }
  }
  return incoming;
}

std::optional<PlanStep> PlanCopyMoves(const ClusterView& view) {
  MoveScheduler scheduler(view);
  scheduler.ScheduleRepairs();
  scheduler.ScheduleOperations(/*are_drains=*/true);
  scheduler.ScheduleRedirections();
  scheduler.ScheduleSeparations();
  scheduler.ScheduleOperations(/*are_drains=*/false);
  return std::move(scheduler).BuildStep();
}

std::optional<PlanStep> PlanCopyRepair(const ClusterView& view, ShardId shard,
                                       const std::string& source,
                                       std::vector<std::string> excluded_nodes) {
  const std::vector<Member>& members = view.shards.at(shard).record.members;
  std::vector<NodeLocation> peers = ListVoterLocations(view, view.shards.at(shard).record);
  std::erase_if(peers, [&](const NodeLocation& peer) { return peer.node == source; });
  const auto count_voters_on_host = [&](const NodeRecord& node) {
    return CountDomainPeers(FailureDomain::kHost, GetLocation(view, node), peers);
  };
  // A copy on a host that has one already adds nothing, and ScheduleSeparations would move it back.
  const auto max_voter_count = count_voters_on_host(view.nodes.at(source).record);
  for (const auto& [name, node] : view.nodes) {
    if (std::ranges::count(members, name, &Member::node) > 0 ||
        count_voters_on_host(node.record) > max_voter_count) {
      excluded_nodes.push_back(name);
    }
  }
  MoveScheduler scheduler(view);
  scheduler.ScheduleRepair(shard, source, excluded_nodes);
  return std::move(scheduler).BuildStep();
}

std::optional<PlanStep> PlanRepairRelocation(const ClusterView& view, const OperationRecord& sync) {
  if (!sync.needs_other_node || !view.shards.contains(sync.shard) ||
      !view.placements.contains(sync.shard) || !view.nodes.contains(sync.target_node) ||
      view.shards.at(sync.shard).record.HasVoterOn(sync.target_node)) {
    return std::nullopt;
  }
  return PlanCopyRepair(view, sync.shard, sync.target_node, ListNodesWithoutRoom(view));
}

Status CheckDrain(const ClusterView& view, const OperationRecord& drain) {
  const size_t node_count = NodeSelector(view, ListExcludedNodes(view, drain)).candidate_count();
  if (node_count >= kCopiesPerShard) return {};
  return MakeError(ErrorCode::kConflict,
                   "without {} only {} nodes are available, and {} are required; add a node",
                   drain.source_node, node_count, kCopiesPerShard);
}

std::optional<PlanStep> PlanDrain(const PlanInputs& inputs, Versioned<OperationRecord> operation) {
  const ClusterView& view = inputs.view;
  OperationRecord& drain = operation.record;
  const std::string& node = drain.source_node;
  if (drain.state == OperationState::kQueued) {
    PlanStep step = PlanOperationStart(operation);
    SetRetired(step.transaction, view, node, true);
    return step;
  }
  if (!view.HasNodeFlag(node, &NodeRecord::is_retired)) {
    return PlanOperationEnd(operation, inputs.now, OperationState::kFailed,
                            fmt::format("another operation returned {} to service", node));
  }
  for (const auto& [id, placement] : view.placements) {
    if (!placement.record.HasNode(node)) continue;
    const Status status = CheckDrain(view, drain);
    if (status) return std::nullopt;
    PlanStep step =
        PlanOperationEnd(operation, inputs.now, OperationState::kFailed, status.error().message);
    RevertRetirement(step.transaction, view, drain);
    return step;
  }
  for (const auto& [id, shard] : view.shards) {
    if (std::ranges::count(shard.record.members, node, &Member::node) > 0 ||
        (std::ranges::count(drain.moved_shards, id) > 0 && !IsShardSettled(view, id))) {
      return std::nullopt;
    }
  }
  return PlanOperationEnd(operation, inputs.now, OperationState::kSucceeded);
}

}  // namespace pinkv
