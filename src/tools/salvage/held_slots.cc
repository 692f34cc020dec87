#include "tools/salvage/held_slots.h"

#include "cluster/migration/migration_state.h"

namespace pinkv {

Status HeldSlotTracker::ApplyBatch(const Batch& batch) {
  if (!batch.has_control_record) return {};
  ASSIGN_OR_RETURN(ShardChange change, ReadShardChange(batch));
  if (change.owned_slots) owned_slots_ = std::move(*change.owned_slots);
  if (change.migration_state) migration_state_ = std::move(*change.migration_state);
  return {};
}

Result<SlotSet> HeldSlotTracker::GetHeldSlots() const {
  ASSIGN_OR_RETURN(const MigrationState state, DecodeMigrationState(migration_state_));
  return owned_slots_ | state.GetHandedOffSlots();
}

Task<Result<SlotSet>> FindHeldSlots(ReplicatedLog& store) {
  HeldSlotTracker tracker(store.owned_slots(), store.migration_state());
  for (LogAddress address = store.applied().address; address < store.log().end().address;) {
    CO_ASSIGN_OR_RETURN(const Buffer batches, co_await store.ReadBatches(address, kMiB));
    for (std::string_view input = batches.view(); !input.empty();) {
      CO_ASSIGN_OR_RETURN(const Batch batch, ReadBatch(input));
      CO_RETURN_IF_ERROR(tracker.ApplyBatch(batch));
      address = batch.end.address;
    }
  }
  co_return tracker.GetHeldSlots();
}

}  // namespace pinkv
