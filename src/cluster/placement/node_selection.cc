#include "cluster/placement/node_selection.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "cluster/placement/plan_step.h"

namespace pinkv {
namespace {

// The relative duration of a download. An overloaded node is slower, but its first download beats
// another node's second one, and its second a third one, which would have to wait.
constexpr size_t kDownloadDuration = 3;
constexpr size_t kOverloadedDownloadDuration = 4;

using PlacementsByFirstNode = std::map<std::string, std::vector<PlacementRecord*>>;

// Chooses the first node of `placement`. A breadth-first search follows placements that could have
// another first node, and shifts them along the path to the least loaded node that it reaches.
// It stops early at a node with at most `average_load` primaries. Returns the node that gains one.
std::string AssignFirstNode(PlacementRecord& placement, PlacementsByFirstNode& assigned,
                            size_t average_load) {
  std::map<std::string, PlacementRecord*> reached_through;
  std::vector<PlacementRecord*> queue = {&placement};
  std::string best = placement.nodes.front();
  for (size_t index = 0; index < queue.size() && assigned[best].size() > average_load; ++index) {
    for (const std::string& node : queue[index]->nodes) {
      if (!reached_through.emplace(node, queue[index]).second) continue;
      if (assigned[node].size() < assigned[best].size()) best = node;
      queue.insert(queue.end(), assigned[node].begin(), assigned[node].end());
    }
  }
  reached_through.emplace(best, &placement);
  for (std::string node = best;;) {
    PlacementRecord* shifted = reached_through.at(node);
    std::string previous = shifted->nodes.front();
    std::iter_swap(shifted->nodes.begin(), std::ranges::find(shifted->nodes, node));
    assigned[node].push_back(shifted);
    if (shifted == &placement) return best;
    std::erase(assigned[previous], shifted);
    node = std::move(previous);
  }
}

}  // namespace

bool HasMemoryForCopy(const NodeRecord& node, size_t copy_count) {
  return node.max_copy_count == 0 || copy_count < node.max_copy_count;
}

NodeSelector::NodeSelector(const ClusterView& view, std::span<const std::string> excluded_nodes) {
  for (const auto& [name, node] : view.nodes) {
    const size_t index = indexes_by_name_[name] = nodes_.size();
    nodes_.push_back({.record = &node.record, .location = GetLocation(view, node.record)});
    if (IsNodeAvailable(view, name) && std::ranges::count(excluded_nodes, name) == 0) {
      candidates_.push_back(index);
    }
  }
  for (const auto& [shard, placement] : view.placements) {
    for (auto indexes = FindIndexes(placement.record.nodes); !indexes.empty(); indexes.pop_back()) {
      CountCopy(indexes.back(), std::span(indexes).first(indexes.size() - 1));
    }
  }
}

std::optional<std::string> NodeSelector::SelectNode(std::span<const std::string> peers,
                                                    std::string_view preferred_node) {
  return SelectBestNode(peers, preferred_node, /*is_repair=*/false,
                        [](const NodeRecord& /*node*/) { return 0; });
}

std::optional<std::string> NodeSelector::SelectRepairNode(
    std::span<const std::string> peers, const std::map<std::string, size_t>& download_counts) {
  // Copies have about the same size.
  const auto estimate_duration = [&](const NodeRecord& node) {
    const auto entry = download_counts.find(node.name);
    const size_t download_count = 1 + (entry == download_counts.end() ? 0 : entry->second);
    return download_count * (node.is_overloaded || node.is_cpu_starved ? kOverloadedDownloadDuration
                                                                       : kDownloadDuration);
  };
  return SelectBestNode(peers, {}, /*is_repair=*/true, estimate_duration);
}

std::optional<std::string> NodeSelector::SelectBestNode(std::span<const std::string> peers,
                                                        std::string_view preferred_node,
                                                        bool is_repair,
                                                        const DurationEstimate& estimate_duration) {
  const std::vector<size_t> peer_indexes = FindIndexes(peers);
  std::vector<NodeLocation> peer_locations;
  std::vector<size_t> shared_shard_counts(nodes_.size());
  std::vector<size_t> eligible = candidates_;
  if (indexes_by_name_.contains(preferred_node)) {
    eligible.push_back(indexes_by_name_.at(preferred_node));
  }
  for (const size_t peer : peer_indexes) {
    std::erase(eligible, peer);
    peer_locations.push_back(nodes_[peer].location);
    for (const size_t index : nodes_[peer].peer_indexes) ++shared_shard_counts[index];
  }
  if (eligible.empty()) return std::nullopt;
  const auto compute_rank = [&](size_t index) {
    const NodeLoad& node = nodes_[index];
    const bool lacks_memory = !HasMemoryForCopy(*node.record, node.copy_count);
    return std::tuple(is_repair && lacks_memory,
                      CountDomainPeers(FailureDomain::kHost, node.location, peer_locations),
                      CountDomainPeers(FailureDomain::kZone, node.location, peer_locations),
                      node.record->name != preferred_node, lacks_memory, node.record->is_disk_low,
                      estimate_duration(*node.record), node.copy_count, shared_shard_counts[index],
                      index);
  };
  auto best_rank = compute_rank(eligible.front());
  for (const size_t index : eligible) best_rank = std::min(best_rank, compute_rank(index));
  const size_t best = std::get<9>(best_rank);
  CountCopy(best, peer_indexes);
  return nodes_[best].record->name;
}

std::vector<size_t> NodeSelector::FindIndexes(std::span<const std::string> names) const {
  std::vector<size_t> indexes;
  for (const std::string& name : names) {
    const auto entry = indexes_by_name_.find(name);
    if (entry != indexes_by_name_.end()) indexes.push_back(entry->second);
  }
  return indexes;
}

void NodeSelector::CountCopy(size_t index, std::span<const size_t> peer_indexes) {
  ++nodes_[index].copy_count;
  for (const size_t peer : peer_indexes) {
    nodes_[index].peer_indexes.push_back(peer);
    nodes_[peer].peer_indexes.push_back(index);
  }
}

std::vector<PlacementRecord> PlaceShards(NodeSelector& selector, std::span<const ShardId> shards) {
  PINKV_CHECK(selector.candidate_count() >= kCopiesPerShard);
  std::vector<PlacementRecord> placements;
  for (const ShardId shard : shards) {
    std::vector<std::string> nodes;
    while (nodes.size() < kCopiesPerShard) nodes.push_back(*selector.SelectNode(nodes));
    placements.push_back({.id = shard, .nodes = std::move(nodes)});
  }
  PlacementsByFirstNode assigned;
  std::map<std::string_view, size_t> zone_counts;
  for (size_t index = 0; index < placements.size(); ++index) {
    // Among equally loaded nodes the first one wins.
    std::vector<std::string>& nodes = placements[index].nodes;
    std::iter_swap(nodes.begin(), std::ranges::min_element(nodes, {}, [&](const std::string& node) {
                     return zone_counts[selector.GetZone(node)];
                   }));
    const std::string node =
        AssignFirstNode(placements[index], assigned, index / selector.candidate_count());
    ++zone_counts[selector.GetZone(node)];
  }
  return placements;
}

}  // namespace pinkv
