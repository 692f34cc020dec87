// The load of each node's primaries, and the handovers that would even it out. It is a pure
// function of the view, so nodes with the same view agree without a message. See
// journal/load-balancing.md.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

// It refers to the view, which must outlive it.
class PrimaryLoadGraph {
 public:
  // Added to each shard's `primary_load`, so that idle primaries are balanced by their number.
  static constexpr int64_t kIdleShardLoad = 500;

  struct Node {
    const NodeRecord* record = nullptr;
    int64_t load = 0;
    std::vector<size_t> shard_indexes;  // Of its primaries.
    bool has_learner = false;           // It is down, catching up or receiving a sync.
  };

  struct Shard {
    const ShardRecord* record = nullptr;
    int64_t load = 0;
    size_t node_index = 0;
    std::vector<size_t> voter_indexes;  // The nodes of its placed voters.
  };

  struct Move {
    size_t shard_index = 0;
    size_t target_index = 0;
  };

  // Whether the role may go to the target node. `is_last` is false if that node passes another on.
  using MoveFilter = std::function<bool(const Move& move, bool is_last)>;
  // The highest load that any node on a path may have afterwards, given the load of its first
  // shard.
  using LoadLimit = std::function<int64_t(int64_t shard_load)>;

  explicit PrimaryLoadGraph(const ClusterView& view);

  const std::vector<Node>& nodes() const { return nodes_; }
  const std::vector<Shard>& shards() const { return shards_; }
  std::optional<size_t> FindNode(std::string_view name) const;

  // A limit under which moves lower the load of the source by clearly more than its measurement
  // varies. No sequence of such moves has a cycle.
  int64_t ComputeLoadLimit(size_t source_index, int64_t shard_load) const;
  // The shortest path of moves that takes one primary off the source: each node on it but the last
  // receives one primary and passes another on. Empty if there is none.
  std::vector<Move> FindMoves(size_t source_index, const LoadLimit& get_limit,
                              const MoveFilter& is_allowed) const;
  void ApplyMove(const Move& move);

 private:
  std::vector<Node> nodes_;  // In name order.
  std::vector<Shard> shards_;
};

// False if a flag of the node speaks against giving it a primary.
bool AcceptsPrimaries(const NodeRecord& node);
// The same, but true for a node that is only starved of CPU.
bool CanServePrimaries(const NodeRecord& node);

// The node that should succeed the primary of `shard` if the primary's node fails or stops. The
// successors of that node's primaries are chosen together. Empty if there is no other placed voter.
std::string FindPreferredSuccessor(const ClusterView& view, ShardId shard);
// The same. The calls of one thread share the work for one view, since every copy of a failed
// node's shards asks at once.
std::string FindPreferredSuccessor(const std::shared_ptr<const ClusterView>& view, ShardId shard);

}  // namespace pinkv
