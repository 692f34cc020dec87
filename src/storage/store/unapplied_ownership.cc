#include "storage/store/unapplied_ownership.h"

#include <algorithm>

#include "storage/store/shard_change.h"

namespace pinkv {

const SlotSet* UnappliedOwnership::FindOwnedSlots(const StoreView& store) {
  if (store.is_writing() || store.state() != StoreState::kComplete) return nullptr;
  const auto& batches = store.log().control_batches();
  const auto get_end = [](const ControlBatch& batch) { return batch.end.address; };
  for (auto batch = std::ranges::upper_bound(batches, scanned_address_, {}, get_end);
       batch != batches.end() && batch->end.address <= store.commit_address(); ++batch) {
    scanned_address_ = batch->end.address;
    // A malformed change stops the copy when it is applied.
    const Result<ShardChange> change = ReadShardChange({.records = batch->records});
    if (!change || !change->owned_slots) continue;
    owned_slots_ = *change->owned_slots;
    change_address_ = scanned_address_;
  }
  return change_address_ > store.applied().address ? &owned_slots_ : nullptr;
}

}  // namespace pinkv
