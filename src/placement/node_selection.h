// Chooses the nodes for shard copies: distinct zones first, then the fewest copies.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "metadata/cluster_view.h"

namespace pinkv {

// Starts from the placements in a view, and counts its own selections too.
class NodeSelector {
 public:
  // Retired nodes and `excluded_nodes` are never selected. `view` outlives the selector.
  explicit NodeSelector(const ClusterView& view, std::span<const std::string> excluded_nodes = {});

  size_t candidate_count() const { return candidates_.size(); }

  // The node for one more copy of a shard that has copies on `peers`; nullopt if there is none.
  std::optional<std::string> SelectNode(std::span<const std::string> peers);

 private:
  void CountCopy(const std::string& node, std::span<const std::string> peers);

  const ClusterView& view_;
  std::vector<const NodeRecord*> candidates_;
  std::map<std::string, size_t> copy_counts_;
  // How many shards two nodes share. Keeping it low lets a rebuild draw on many sources.
  std::map<std::string, std::map<std::string, size_t>> shared_shard_counts_;
};

// Placements for new shards, whose first nodes are spread as evenly as their node sets allow.
// Requires at least kCopiesPerShard candidates.
std::vector<PlacementRecord> PlaceShards(NodeSelector& selector, std::span<const ShardId> shards);

}  // namespace pinkv
