// Chooses the slots that a rebalance or a shard removal moves.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

struct SlotLoad {
  SlotId slot;
  uint64_t bytes = 0;
  uint64_t write_count = 0;  // In one second.
};

// A slot's weight is the sum of its shares of all bytes and of all writes. Without `removed_shard`,
// the moves bring each shard's weight near the mean, and there are none if all are within 10% of
// it. With it, they move only that shard's slots. `loads` has one entry per slot.
std::vector<SlotMove> BalanceSlots(const ClusterView& view, std::span<const SlotLoad> loads,
                                   std::optional<ShardId> removed_shard = {});

}  // namespace pinkv
