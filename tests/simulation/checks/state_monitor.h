// Inspects a node's copies after each of its turns, and aborts the process unless:
//   - no slot is owned by two shards, each as of the newest state that any copy has applied (P3);
//   - copies that have applied the same address have the same log up to it (P1, P2);
//   - each epoch has one primary, and it starts with everything that earlier epochs applied (P1);
//   - a handoff is applied only after its target has applied the prepare record (P3);
//   - a lease goes before a write is refused for lack of disk space;
//   - a seeded copy becomes complete only after its manifest is durable (P4);
//   - no copy is discarded as damaged, by the scrubber or otherwise, on a disk without corruption.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>

#include "simulation/checks/lease_space_monitor.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pinkv {

class StateMonitor {
 public:
  explicit StateMonitor(SimulatedCluster& cluster);

  // As of the newest state that any copy of `shard` has applied.
  const SlotSet& GetOwnedSlots(ShardId shard) const { return shards_.at(shard).owned_slots; }
  // How often that has changed for any shard.
  uint64_t ownership_change_count() const { return ownership_change_count_; }

 private:
  struct ShardState {
    LogPosition newest_position;
    SlotSet owned_slots;
    std::string migration_state;
    absl::flat_hash_map<LogAddress, uint64_t> checksums;
    std::map<Epoch, CopyId> primaries;
  };

  void InspectCopy(const SimulatedNode& node, const ServedCopy& copy);
  void CheckTargetsArePrepared(const ShardState& source, const SlotSet& lost_slots) const;

  std::map<ShardId, ShardState> shards_;
  std::set<CopyId> incomplete_copies_;
  uint64_t ownership_change_count_ = 0;
  LeaseSpaceMonitor lease_space_monitor_;
};

}  // namespace pinkv
