#include "simulation/checks/state_monitor.h"

#include "cluster/migration/migration_state.h"
#include "simulation/checks/copy_files.h"

namespace pinkv {
namespace {

void CheckManifestIsInstalled(const SimulatedNode& node, const std::string& directory) {
  if (node.HasFlippedBit(directory)) return;
  const CopyFiles files = ReadCopyFiles(node.disk().FindInode(directory)->durable_entries());
  PINKV_CHECK(files.has_installed_checkpoint, "P4: {} is complete without a durable checkpoint",
              directory);
}

}  // namespace

StateMonitor::StateMonitor(SimulatedCluster& cluster) {
  for (SimulatedNode& node : cluster.nodes()) {
    node.machine().SetTurnObserver([this, &node] {
      node.VisitCopies([&](const ServedCopy& copy) { InspectCopy(node, copy); });
      lease_space_monitor_.InspectNode(node);
    });
  }
  cluster.AddProbeObserver([](const SimulatedNode& node, std::string_view probe) {
    PINKV_CHECK(probe != "node.copy_damaged" || node.HasFlippedBit(),
                "{} discarded a copy as damaged, although no bit was flipped on it", node.name());
  });
}

void StateMonitor::InspectCopy(const SimulatedNode& node, const ServedCopy& copy) {
  const Store& store = copy.store;
  if (store.state() != StoreState::kComplete) {
    incomplete_copies_.insert(copy.id);
    return;
  }
  if (incomplete_copies_.erase(copy.id) > 0) {
    CheckManifestIsInstalled(node, copy.store.context().files.directory());
  }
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
  shard.migration_state = store.migration_state();
  if (shard.owned_slots == store.owned_slots()) return;
  CheckTargetsArePrepared(shard, shard.owned_slots - store.owned_slots());
  shard.owned_slots = store.owned_slots();
  ++ownership_change_count_;
  for (const auto& [other_id, other] : shards_) {
    const SlotSet shared_slots = other.owned_slots & shard.owned_slots;
    PINKV_CHECK(other_id == copy.shard || shared_slots.empty(),
                "P3: shards {} and {} both own slots {}", copy.shard, other_id,
                shared_slots.ToString());
  }
}

void StateMonitor::CheckTargetsArePrepared(const ShardState& source,
                                           const SlotSet& lost_slots) const {
  const MigrationState state = DecodeMigrationState(source.migration_state).value();
  for (const Handoff& handoff : state.handoffs) {
    if ((handoff.slots & lost_slots).empty()) continue;
    const auto incoming =
        DecodeMigrationState(shards_.at(handoff.target).migration_state).value().incoming;
    PINKV_CHECK(incoming && incoming->id == handoff.id && incoming->is_prepared,
                "P3: slots {} were handed off before shard {} committed its prepare record",
                handoff.slots.ToString(), handoff.target);
  }
}

}  // namespace pinkv
