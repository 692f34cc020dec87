// Which servers of a Redis cluster own which slots. A single server owns all of them.
#pragma once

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

// Remembers every node that it has heard of, so that it outlives its seeds.
class RedisCluster {
 public:
  RedisCluster(Runtime& runtime, RedisLocation location)
      : runtime_(runtime), location_(std::move(location)), nodes_(location_.seeds) {}

  Runtime& runtime() const { return runtime_; }
  const RedisLocation& location() const { return location_; }

  // Also selects the URL's database.
  Task<Result<RedisConnection>> Connect(Endpoint endpoint) const;
  // Asks the known nodes in turn, each call starting with another. Calls may be concurrent. Without
  // a cluster, the result is the previous one while that answers as a primary. Otherwise it is the
  // first seed that does, or else the first replica.
  Task<Result<RedisTopology>> FetchTopology();
  // Fails with kConflict if two seeds have separate data: they are primaries without a cluster, or
  // belong to different clusters. It ignores the seeds that do not answer.
  Task<Status> CheckSeedsShareData() const;

 private:
  struct NodeView {
    bool SharesDataWith(const NodeView& other) const;

    RedisTopology topology;
    bool is_single_replica = false;
    std::string replication_id;  // Without a cluster.
  };

  Task<Result<NodeView>> FetchView(Endpoint endpoint) const;
  void AddNodes(const RedisTopology& topology);

  Runtime& runtime_;
  RedisLocation location_;
  std::vector<Endpoint> nodes_;
};

}  // namespace pinkv
