#include "cluster/election/primary_load_graph.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

namespace pinkv {
namespace {

constexpr size_t kMaxPathLength = 4;
// Of the load of the shard that leaves. With equal shards, a move needs two primaries difference.
constexpr int64_t kMinGainPercent = 60;
// A path can pick the shards whose loads are measured most favourably, so its end needs this more.
constexpr int64_t kPathMarginPercent = 15;
// Bounds the time of choosing successors, which runs on an event loop during a failover.
constexpr size_t kMaxRefinementCount = 16;
// A successor that is overloaded by its primaries counts as having this much more load, in percent
// of that of the shard. Without a bound, the only node that has no flag would get every primary.
constexpr int64_t kOverloadPenaltyPercent = 125;
// Keeps sums of the numbers from etcd from overflowing.
constexpr uint64_t kMaxShardLoad = uint64_t{1} << 40;

bool HasFailureFlag(const NodeRecord& node) {
  return node.is_retired || node.is_down || node.is_stopping || node.is_disk_full ||
         node.is_disk_failed;
}

// Gives each primary of the source to the least loaded of its other voters, the heaviest first.
std::vector<size_t> EvacuateNode(PrimaryLoadGraph& graph, size_t source_index) {
  std::vector<size_t> shard_indexes = graph.nodes()[source_index].shard_indexes;
  std::ranges::sort(shard_indexes, {},
                    [&](size_t index) { return std::pair(-graph.shards()[index].load, index); });
  for (const size_t shard_index : shard_indexes) {
    const int64_t penalty = graph.shards()[shard_index].load * kOverloadPenaltyPercent / 100;
    const auto get_rank = [&](size_t index) {
      const PrimaryLoadGraph::Node& node = graph.nodes()[index];
      const NodeRecord& record = *node.record;
      // A node that is overloaded without a primary has a slow disk or CPU.
      const bool is_unfit = HasFailureFlag(record) || record.is_cpu_starved ||
                            (record.is_overloaded && node.shard_indexes.empty());
      return std::tuple(index == source_index, is_unfit,
                        node.load + (record.is_overloaded ? penalty : 0));
    };
    const std::vector<size_t>& voters = graph.shards()[shard_index].voter_indexes;
    if (!voters.empty()) graph.ApplyMove({shard_index, std::ranges::min(voters, {}, get_rank)});
  }
  return shard_indexes;
}

using SuccessorMap = std::map<ShardId, std::string>;

// For `shard` and the other shards whose primary is on the same node.
SuccessorMap ChooseSuccessors(const ClusterView& view, ShardId shard) {
  PrimaryLoadGraph graph(view);
  const auto entry = std::ranges::find(graph.shards(), shard,
                                       [](const auto& candidate) { return candidate.record->id; });
  if (entry == graph.shards().end()) return {{shard, ""}};
  const size_t source_index = entry->node_index;
  const std::vector<size_t> moved_shards = EvacuateNode(graph, source_index);
  std::vector<bool> is_moved(graph.shards().size());
  for (const size_t shard_index : moved_shards) is_moved[shard_index] = true;
  // An early choice may have taken the only good successor of a later shard.
  const auto is_allowed = [&](const PrimaryLoadGraph::Move& move, bool /*is_last*/) {
    return move.target_index != source_index && is_moved[move.shard_index] &&
           AcceptsPrimaries(*graph.nodes()[move.target_index].record);
  };
  std::set<size_t> settled_nodes;  // A search has found no move off them since the last change.
  size_t search_count = 0;
  for (const size_t shard_index : moved_shards) {
    const size_t node_index = graph.shards()[shard_index].node_index;
    if (!settled_nodes.insert(node_index).second) continue;
    if (++search_count > kMaxRefinementCount) break;
    const auto get_limit = std::bind_front(&PrimaryLoadGraph::ComputeLoadLimit, &graph, node_index);
    for (const auto& move : graph.FindMoves(node_index, get_limit, is_allowed)) {
      graph.ApplyMove(move);
      settled_nodes.clear();
    }
  }
  SuccessorMap successors;
  for (const size_t shard_index : moved_shards) {
    const PrimaryLoadGraph::Shard& moved = graph.shards()[shard_index];
    successors[moved.record->id] =
        moved.node_index == source_index ? "" : graph.nodes()[moved.node_index].record->name;
  }
  return successors;
}

}  // namespace

PrimaryLoadGraph::PrimaryLoadGraph(const ClusterView& view) {
  nodes_.reserve(view.nodes.size());
  for (const auto& [name, node] : view.nodes) nodes_.push_back({.record = &node.record});
  for (const auto& [id, entry] : view.shards) {
    const ShardRecord& record = entry.record;
    const Member* primary = record.FindMember(record.primary);
    const auto primary_index = primary != nullptr ? FindNode(primary->node) : std::nullopt;
    const auto placement = view.placements.find(id);
    if (!primary_index || placement == view.placements.end()) continue;
    const uint64_t load = std::min(placement->second.record.primary_load, kMaxShardLoad);
    Shard shard{.record = &record,
                .load = kIdleShardLoad + static_cast<int64_t>(load),
                .node_index = *primary_index};
    for (const std::string& name : placement->second.record.nodes) {
      const std::optional<size_t> index = FindNode(name);
      if (!index) continue;
      if (record.HasVoterOn(name)) {
        shard.voter_indexes.push_back(*index);
      } else {
        nodes_[*index].has_learner = true;
      }
    }
    nodes_[*primary_index].load += shard.load;
    nodes_[*primary_index].shard_indexes.push_back(shards_.size());
    shards_.push_back(std::move(shard));
  }
}

std::optional<size_t> PrimaryLoadGraph::FindNode(std::string_view name) const {
  const auto node = std::ranges::lower_bound(
      nodes_, name, {}, [](const Node& entry) { return std::string_view(entry.record->name); });
  if (node == nodes_.end() || node->record->name != name) return std::nullopt;
  return node - nodes_.begin();
}

int64_t PrimaryLoadGraph::ComputeLoadLimit(size_t source_index, int64_t shard_load) const {
  return nodes_[source_index].load - shard_load * kMinGainPercent / 100;
}

std::vector<PrimaryLoadGraph::Move> PrimaryLoadGraph::FindMoves(
    size_t source_index, const LoadLimit& get_limit, const MoveFilter& is_allowed) const {
  struct Path {
    std::vector<Move> moves;
    size_t end_index = 0;
    int64_t end_load = 0;  // With the primary that it has received.
    int64_t limit = 0;
  };
  std::vector<Path> paths = {{.end_index = source_index}};
  std::set<size_t> visited = {source_index};
  for (size_t length = 1; length <= kMaxPathLength; ++length) {
    std::vector<Path> longer_paths;
    for (const Path& path : paths) {
      for (const size_t shard_index : nodes_[path.end_index].shard_indexes) {
        const Shard& shard = shards_[shard_index];
        const int64_t limit = length == 1 ? get_limit(shard.load) : path.limit;
        const int64_t end_load = length == 1 ? nodes_[source_index].load : path.end_load;
        if (end_load - shard.load > limit) continue;
        for (const size_t target_index : shard.voter_indexes) {
          if (visited.contains(target_index)) continue;
          Path& longer = longer_paths.emplace_back(
              Path{path.moves, target_index, nodes_[target_index].load + shard.load, limit});
          longer.moves.push_back({shard_index, target_index});
        }
      }
    }
    std::ranges::sort(longer_paths, {}, [](const Path& path) {
      return std::tuple(path.end_load, path.end_index, path.moves.back().shard_index);
    });
    paths.clear();
    for (Path& path : longer_paths) {
      const int64_t first_load = shards_[path.moves.front().shard_index].load;
      const int64_t margin = length == 1 ? 0 : first_load * kPathMarginPercent / 100;
      if (path.end_load + margin <= path.limit && is_allowed(path.moves.back(), /*is_last=*/true)) {
        return std::move(path.moves);
      }
      // A node with as much load as the source rarely has an outlet that the source lacks, and
      // searching through such nodes would visit the whole cluster.
      if (nodes_[path.end_index].load < nodes_[source_index].load &&
          is_allowed(path.moves.back(), /*is_last=*/false) &&
          visited.insert(path.end_index).second) {
        paths.push_back(std::move(path));
      }
    }
  }
  return {};
}

void PrimaryLoadGraph::ApplyMove(const Move& move) {
  Shard& shard = shards_[move.shard_index];
  Node& source = nodes_[std::exchange(shard.node_index, move.target_index)];
  source.load -= shard.load;
  std::erase(source.shard_indexes, move.shard_index);
  nodes_[move.target_index].load += shard.load;
  nodes_[move.target_index].shard_indexes.push_back(move.shard_index);
}

bool CanServePrimaries(const NodeRecord& node) {
  return !HasFailureFlag(node) && !node.is_overloaded;
}

bool AcceptsPrimaries(const NodeRecord& node) {
  return CanServePrimaries(node) && !node.is_cpu_starved;
}

std::string FindPreferredSuccessor(const ClusterView& view, ShardId shard) {
  return ChooseSuccessors(view, shard).at(shard);
}

std::string FindPreferredSuccessor(const std::shared_ptr<const ClusterView>& view, ShardId shard) {
  thread_local std::weak_ptr<const ClusterView> cached_view;
  thread_local SuccessorMap successors;
  if (cached_view.lock() != view) {
    cached_view = view;
    successors.clear();
  }
  if (!successors.contains(shard)) successors.merge(ChooseSuccessors(*view, shard));
  return successors.at(shard);
}

}  // namespace pinkv
