// Chooses the nodes for shard copies: distinct hosts, then distinct zones, then free memory and
// disk space, then, for a repair, the earliest finishing time, and then the fewest copies.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/metadata/failure_domains.h"

namespace pinkv {

// Whether the indexes of a further copy fit a node on which `copy_count` are placed. If they did
// not, every shard on that node would refuse writes.
bool HasMemoryForCopy(const NodeRecord& node, size_t copy_count);

// Starts from the placements in a view, and counts its own selections too.
class NodeSelector {
 public:
  // Retired nodes, down nodes and `excluded_nodes` are never selected. `view` outlives the
  // selector.
  explicit NodeSelector(const ClusterView& view, std::span<const std::string> excluded_nodes = {});

  size_t candidate_count() const { return candidates_.size(); }
  std::string_view GetZone(std::string_view node) const {
    return nodes_[indexes_by_name_.at(node)].record->zone;
  }

  // The node for one more copy of a shard that has copies on `peers`; nullopt if there is none.
  // It is `preferred_node`, available or not, unless another node shares its host, or else its
  // zone, with fewer peers.
  std::optional<std::string> SelectNode(std::span<const std::string> peers,
                                        std::string_view preferred_node = {});
  // SelectNode for a missing copy. A node's downloads share its link and its disk, so it prefers
  // the node with the fewest, even to an empty one. Memory ranks above hosts and zones.
  std::optional<std::string> SelectRepairNode(std::span<const std::string> peers,
                                              const std::map<std::string, size_t>& download_counts);

 private:
  struct NodeLoad {
    const NodeRecord* record;
    NodeLocation location;
    size_t copy_count = 0;
    // One entry per shared shard. Sharing few with any one node gives a rebuild many sources.
    std::vector<size_t> peer_indexes;
  };

  using DurationEstimate = std::function<size_t(const NodeRecord&)>;

  std::optional<std::string> SelectBestNode(std::span<const std::string> peers,
                                            std::string_view preferred_node, bool is_repair,
                                            const DurationEstimate& estimate_duration);
  // Omits the names that are not registered.
  std::vector<size_t> FindIndexes(std::span<const std::string> names) const;
  void CountCopy(size_t index, std::span<const size_t> peer_indexes);

  std::vector<NodeLoad> nodes_;
  std::map<std::string_view, size_t> indexes_by_name_;
  std::vector<size_t> candidates_;
};

// Placements for new shards, whose first nodes are spread over nodes and zones as evenly as their
// node sets allow. Requires at least kCopiesPerShard candidates.
std::vector<PlacementRecord> PlaceShards(NodeSelector& selector, std::span<const ShardId> shards);

}  // namespace pinkv
