// Which servers of a Redis cluster own which slots. A single server owns all of them.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/slots.h"
#include "tools/redis/redis_connection.h"
#include "tools/redis/redis_location.h"

namespace pinkv {

struct RedisShard {
  SlotSet slots;
  Endpoint primary;
  std::vector<Endpoint> replicas;
  std::vector<std::string> node_ids;  // The primary's is first. Without a cluster, its address.
};

struct RedisTopology {
  // Null if `slot` has no owner.
  const RedisShard* FindShard(SlotId slot) const;
  SlotSet GetAssignedSlots() const;

  bool is_cluster = false;
  std::vector<RedisShard> shards;  // Ordered by their lowest slots. Each has a slot.
};

// `reply` is the answer of `source` to CLUSTER SLOTS.
Result<RedisTopology> ParseRedisTopology(ReplyView reply, const Endpoint& source);

// A server without a cluster, and the replication history that it had last.
struct FollowedServer {
  Endpoint endpoint;
  std::string replication_id;
};

// Remembers every node that it has heard of, so that it outlives its seeds.
class RedisCluster {
 public:
  RedisCluster(Runtime& runtime, RedisLocation location)
      : runtime_(runtime), location_(std::move(location)), nodes_(location_.seeds) {}

  Runtime& runtime() const { return runtime_; }
  const RedisLocation& location() const { return location_; }

  // Also selects the URL's database.
  Task<Result<RedisConnection>> Connect(Endpoint endpoint) const;
  // Continues from the last FetchTopology of an earlier process. It has no effect on a cluster.
  void SetFollowedServer(FollowedServer server);
  // Asks the known nodes in turn, each call starting with another. Calls may be concurrent. Without
  // a cluster, the result is the first primary that continues the previous result's history.
  // Otherwise it is the previous result's server, or else the first replica.
  //
  // It skips a server with other data than the earlier results: a node of another cluster, or a
  // single server that neither has the followed one's history nor was promoted from it.
  Task<Result<RedisTopology>> FetchTopology();
  // Fails with kConflict if two seeds have separate data: they are primaries without a cluster, or
  // belong to different clusters. It ignores the seeds that do not answer.
  Task<Status> CheckSeedsShareData() const;

 private:
  struct NodeView {
    bool SharesDataWith(const NodeView& other) const;
    bool HasHistory(const std::string& id) const {
      return replication_id == id || inherited_id == id;
    }

    RedisTopology topology;
    bool is_single_replica = false;
    std::string replication_id;  // Without a cluster.
    // The history that it has received as a replica, before its current one.
    std::optional<std::string> inherited_id;
  };

  Task<Result<NodeView>> FetchView(Endpoint endpoint) const;
  // Fails with kUnavailable if FetchTopology must skip `node`.
  Status CheckContinuity(const Endpoint& node, const NodeView& view) const;
  RedisTopology FollowServer(NodeView view);
  void AddNodes(const RedisTopology& topology);

  Runtime& runtime_;
  RedisLocation location_;
  std::vector<Endpoint> nodes_;
  std::set<std::string> cluster_node_ids_;
  std::optional<FollowedServer> followed_server_;
};

}  // namespace pinkv
