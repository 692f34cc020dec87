// Which servers own which slots.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/slots.h"
#include "runtime/async/network.h"
#include "server/resp/reply_parser.h"
#include "tools/redis/redis_topology.h"

namespace pinkv::bench {

struct ShardTopology {
  SlotSet slots;  // Empty once all have moved away.
  Endpoint primary;
  std::vector<Endpoint> replicas;
};

// A shard keeps its index through failovers, node replacements and migrations. The first reply
// numbers the shards by their lowest slots.
class Topology {
 public:
  // Applies a reply to CLUSTER SLOTS from `source`. Slots that it omits keep their owners. A server
  // without cluster support owns every slot. After an error nothing has changed.
  Status Update(ReplyView reply, const Endpoint& source);

  const std::vector<ShardTopology>& shards() const { return shards_; }
  SlotSet GetAssignedSlots() const;

 private:
  size_t FindShardIndex(const RedisShard& listed, const std::vector<size_t>& taken_indexes) const;

  std::vector<ShardTopology> shards_;
  std::map<std::string, size_t> shard_indexes_;  // By node id.
};

}  // namespace pinkv::bench
