#include "load/topology.h"

#include <algorithm>
#include <utility>

namespace pinkv::bench {
namespace {

bool IsClusterDisabled(ReplyView reply) {
  return reply.type() == ReplyType::kError &&
         (reply.text().contains("cluster support disabled") ||
          reply.text().contains("Cluster mode is not enabled"));
}

// [first slot, last slot, [host, port, id, ...], ...]
bool IsSlotRangeEntry(ReplyView entry) {
  if (entry.size() < 3) return false;
  for (size_t index = 2; index < entry.size(); ++index) {
    if (entry[index].size() < 3 || !std::in_range<uint16_t>(entry[index][1].integer()))
      return false;
  }
  return entry[0].integer() >= 0 && entry[0].integer() <= entry[1].integer() &&
         entry[1].integer() < kSlotCount;
}

Endpoint ParseNodeEndpoint(ReplyView node, const Endpoint& source) {
  return {node[0].text().empty() ? source.host : std::string(node[0].text()),
          static_cast<uint16_t>(node[1].integer())};
}

}  // namespace

Result<std::vector<Topology::ListedShard>> Topology::ParseShards(ReplyView reply,
                                                                 const Endpoint& source) {
  std::vector<ListedShard> shards;
  if (IsClusterDisabled(reply)) {
    shards.push_back({{SlotSet::All(), source, {}}, {source.ToString()}});
    return shards;
  }
  const auto reject = [&](ReplyView part) {
    return MakeError(ErrorCode::kUnavailable, "CLUSTER SLOTS returned {}", part.ToString());
  };
  if (reply.type() != ReplyType::kArray) return reject(reply);
  std::map<std::string_view, size_t> indexes_by_primary;
  for (const ReplyView entry : reply) {
    if (!IsSlotRangeEntry(entry)) return reject(entry);
    const auto [position, is_new] = indexes_by_primary.emplace(entry[2][2].text(), shards.size());
    if (is_new) {
      ListedShard& listed = shards.emplace_back();
      listed.shard.primary = ParseNodeEndpoint(entry[2], source);
      for (size_t index = 2; index < entry.size(); ++index) {
        if (index > 2) listed.shard.replicas.push_back(ParseNodeEndpoint(entry[index], source));
        listed.node_ids.emplace_back(entry[index][2].text());
      }
    }
    SlotSet& slots = shards[position->second].shard.slots;
    slots = slots | SlotSet({static_cast<uint16_t>(entry[0].integer())},
                            {static_cast<uint16_t>(entry[1].integer())});
  }
  std::ranges::sort(shards, {}, [](const ListedShard& listed) {
    return listed.shard.slots.ranges().front().first;
  });
  return shards;
}

size_t Topology::FindShardIndex(const ListedShard& listed,
                                const std::vector<size_t>& taken_indexes) const {
  const auto is_free = [&](size_t index) { return std::ranges::count(taken_indexes, index) == 0; };
  for (const std::string& node_id : listed.node_ids) {
    const auto known = shard_indexes_.find(node_id);
    if (known != shard_indexes_.end() && is_free(known->second)) return known->second;
  }
  for (size_t index = 0; index < shards_.size(); ++index) {
    if (shards_[index].slots == listed.shard.slots && is_free(index)) return index;
  }
  return shards_.size();
}

Status Topology::Update(ReplyView reply, const Endpoint& source) {
  ASSIGN_OR_RETURN(std::vector<ListedShard> listed_shards, ParseShards(reply, source));
  std::vector<size_t> indexes;
  SlotSet listed_slots;
  for (const ListedShard& listed : listed_shards) {
    indexes.push_back(FindShardIndex(listed, indexes));
    if (indexes.back() == shards_.size()) shards_.emplace_back();
    listed_slots = listed_slots | listed.shard.slots;
  }
  for (ShardTopology& shard : shards_) shard.slots = shard.slots - listed_slots;
  for (size_t position = 0; position < listed_shards.size(); ++position) {
    ListedShard& listed = listed_shards[position];
    shards_[indexes[position]] = std::move(listed.shard);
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
