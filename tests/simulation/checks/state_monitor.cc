#include "simulation/checks/state_monitor.h"

namespace pinkv {

StateMonitor::StateMonitor(SimulatedCluster& cluster) {
  for (SimulatedNode& node : cluster.nodes()) {
    node.machine().SetTurnObserver([this, &node] {
      node.VisitCopies([&](const ServedCopy& copy) { InspectCopy(node, copy); });
    });
  }
}

void StateMonitor::InspectCopy(const SimulatedNode& node, const ServedCopy& copy) {
  const Store& store = copy.store;
  if (store.state() != StoreState::kComplete) return;
  ShardState& shard = shards_[copy.shard];
  const LogPosition& applied = store.applied();
  if (store.is_writing()) {
    const CopyId primary = shard.primaries.try_emplace(applied.epoch, copy.id).first->second;
    PINKV_CHECK(primary == copy.id, "P1: {} is a second primary of shard {} in epoch {}",
                node.name(), copy.shard, applied.epoch);
  }
  if (applied == shard.newest_position) return;

  const uint64_t checksum =
      shard.checksums.try_emplace(applied.address, applied.checksum).first->second;
  const bool is_newest = applied > shard.newest_position;
  PINKV_CHECK(
      checksum == applied.checksum &&
          is_newest == (applied.address > shard.newest_position.address),
      "P1: the committed logs of shard {} diverge: {} applied address {} in epoch {}, and the "
      "newest applied address is {} in epoch {}",
      copy.shard, node.name(), applied.address, applied.epoch, shard.newest_position.address,
      shard.newest_position.epoch);
  if (!is_newest) return;

  shard.newest_position = applied;
  if (shard.owned_slots == store.owned_slots()) return;
  shard.owned_slots = store.owned_slots();
  for (const auto& [other_id, other] : shards_) {
    const SlotSet shared_slots = other.owned_slots & shard.owned_slots;
    PINKV_CHECK(other_id == copy.shard || shared_slots.empty(),
                "P3: shards {} and {} both own slots {}", copy.shard, other_id,
                shared_slots.ToString());
  }
}

}  // namespace pinkv
