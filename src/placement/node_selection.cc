#include "placement/node_selection.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"

namespace pinkv {
namespace {

using PlacementsByFirstNode = std::map<std::string, std::vector<PlacementRecord*>>;

// Chooses the first node of `placement`. A breadth-first search follows placements that could have
// another first node, and shifts them along the path to the least loaded node that it reaches.
void AssignFirstNode(PlacementRecord& placement, PlacementsByFirstNode& assigned) {
  std::map<std::string, PlacementRecord*> reached_through;
  std::vector<PlacementRecord*> queue = {&placement};
  std::string best = placement.nodes.front();
  for (size_t index = 0; index < queue.size() && !assigned[best].empty(); ++index) {
    for (const std::string& node : queue[index]->nodes) {
      if (!reached_through.emplace(node, queue[index]).second) continue;
      if (assigned[node].size() < assigned[best].size()) best = node;
      queue.insert(queue.end(), assigned[node].begin(), assigned[node].end());
    }
  }
  reached_through.emplace(best, &placement);
  while (true) {
    PlacementRecord* shifted = reached_through.at(best);
    std::string previous = shifted->nodes.front();
    std::iter_swap(shifted->nodes.begin(), std::ranges::find(shifted->nodes, best));
    assigned[best].push_back(shifted);
    if (shifted == &placement) return;
    std::erase(assigned[previous], shifted);
    best = std::move(previous);
  }
}

}  // namespace

NodeSelector::NodeSelector(const ClusterView& view, std::span<const std::string> excluded_nodes)
    : view_(view) {
  for (const auto& [name, node] : view.nodes) {
    if (!node.record.is_retired && std::ranges::count(excluded_nodes, name) == 0) {
      candidates_.push_back(&node.record);
    }
  }
  for (const auto& [shard, placement] : view.placements) {
    const std::span nodes = placement.record.nodes;
    for (size_t index = 0; index < nodes.size(); ++index) {
      CountCopy(nodes[index], nodes.first(index));
    }
  }
}

std::optional<std::string> NodeSelector::SelectNode(std::span<const std::string> peers) {
  std::vector<std::string_view> peer_zones;
  for (const std::string& peer : peers) {
    const auto node = view_.nodes.find(peer);
    if (node != view_.nodes.end()) peer_zones.push_back(node->second.record.zone);
  }
  std::optional<std::tuple<size_t, size_t, size_t, std::string_view>> best;
  for (const NodeRecord* node : candidates_) {
    if (std::ranges::count(peers, node->name) > 0) continue;
    const size_t zone_count = node->zone.empty() ? 0 : std::ranges::count(peer_zones, node->zone);
    size_t shared_count = 0;
    for (const std::string& peer : peers) {
      const auto& counts = shared_shard_counts_[peer];
      if (counts.contains(node->name)) shared_count += counts.at(node->name);
    }
    const std::tuple cost(zone_count, copy_counts_[node->name], shared_count,
                          std::string_view(node->name));
    if (!best || cost < *best) best = cost;
  }
  if (!best) return std::nullopt;
  std::string name(std::get<std::string_view>(*best));
  CountCopy(name, peers);
  return name;
}

void NodeSelector::CountCopy(const std::string& node, std::span<const std::string> peers) {
  ++copy_counts_[node];
  for (const std::string& peer : peers) {
    ++shared_shard_counts_[node][peer];
    ++shared_shard_counts_[peer][node];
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
  for (PlacementRecord& placement : placements) AssignFirstNode(placement, assigned);
  return placements;
}

}  // namespace pinkv
