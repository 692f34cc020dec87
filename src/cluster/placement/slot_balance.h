// Chooses the slots that a rebalance, a resize or a shard removal moves.
//
// Each function counts the unfinished moves of all operations in the view as done, and leaves their
// slots alone. A shard that is being removed receives nothing.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

struct SlotLoad {
  SlotId slot;
  uint64_t bytes = 0;
  uint64_t load = 0;  // See server/execution/slot_load_meter.h.
};

// The slots of each shard in ascending order, as its primary has measured them. A shard that is
// absent neither gives nor receives any.
using ShardLoads = std::map<ShardId, std::vector<SlotLoad>>;

uint64_t SumBytes(std::span<const SlotLoad> slots);
uint64_t SumLoads(std::span<const SlotLoad> slots);

// A slot's weight is the sum of its shares of all bytes and of all load. The moves bring each
// shard's weight near the mean, and there are none if all are within 10% of it.
std::vector<SlotMove> BalanceSlots(const ClusterView& view, const ShardLoads& loads);

// The same by bytes alone, which moves the least data to new shards. A hot shard receives nothing.
std::vector<SlotMove> BalanceSlotBytes(const ClusterView& view, const ShardLoads& loads);

// Moves all slots of `sources`, which are being removed, to the shards with the least weight.
std::vector<SlotMove> EmptyShards(const ClusterView& view, const ShardLoads& loads,
                                  std::span<const ShardId> sources);

}  // namespace pinkv
