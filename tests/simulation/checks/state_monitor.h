// Inspects a node's copies after each of its turns, and aborts the process unless:
//   - no slot is owned by two shards, each as of the newest state that any copy has applied (P3);
//   - copies that have applied the same address have the same log up to it (P1, P2);
//   - each epoch has one primary, and it starts with everything that earlier epochs applied (P1).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "simulation/cluster/simulated_cluster.h"

namespace pinkv {

class StateMonitor {
 public:
  explicit StateMonitor(SimulatedCluster& cluster);

  // As of the newest state that any copy of `shard` has applied.
  const SlotSet& GetOwnedSlots(ShardId shard) const { return shards_.at(shard).owned_slots; }

 private:
  struct ShardState {
    LogPosition newest_position;
    SlotSet owned_slots;
    absl::flat_hash_map<LogAddress, uint64_t> checksums;
    std::map<Epoch, CopyId> primaries;
  };

  void InspectCopy(const SimulatedNode& node, const ServedCopy& copy);

  std::map<ShardId, ShardState> shards_;
};

}  // namespace pinkv
