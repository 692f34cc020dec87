#include "load/topology.h"

#include <algorithm>
#include <utility>

namespace pinkv::bench {

size_t Topology::FindShardIndex(const RedisShard& listed,
                                const std::vector<size_t>& taken_indexes) const {
  const auto is_free = [&](size_t index) { return std::ranges::count(taken_indexes, index) == 0; };
  for (const std::string& node_id : listed.node_ids) {
    const auto known = shard_indexes_.find(node_id);
    if (known != shard_indexes_.end() && is_free(known->second)) return known->second;
  }
  for (size_t index = 0; index < shards_.size(); ++index) {
    if (shards_[index].slots == listed.slots && is_free(index)) return index;
  }
  return shards_.size();
}

Status Topology::Update(ReplyView reply, const Endpoint& source) {
  ASSIGN_OR_RETURN(RedisTopology topology, ParseRedisTopology(reply, source));
  std::vector<RedisShard>& listed_shards = topology.shards;
  std::vector<size_t> indexes;
  SlotSet listed_slots;
  for (const RedisShard& listed : listed_shards) {
    indexes.push_back(FindShardIndex(listed, indexes));
    if (indexes.back() == shards_.size()) shards_.emplace_back();
    listed_slots = listed_slots | listed.slots;
  }
  for (ShardTopology& shard : shards_) shard.slots = shard.slots - listed_slots;
  for (size_t position = 0; position < listed_shards.size(); ++position) {
    RedisShard& listed = listed_shards[position];
    shards_[indexes[position]] = {std::move(listed.slots), std::move(listed.primary),
                                  std::move(listed.replicas)};
    for (const std::string& node_id : listed.node_ids) shard_indexes_[node_id] = indexes[position];
  }
  return {};
}

SlotSet Topology::GetAssignedSlots() const {
  SlotSet slots;
  for (const ShardTopology& shard : shards_) slots = slots | shard.slots;
  return slots;
}

}  // namespace pinkv::bench
