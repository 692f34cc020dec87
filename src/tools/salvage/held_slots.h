// Follows a log to find the slots whose data a copy holds at its end.
#pragma once

#include <string>

#include "storage/log/batch.h"
#include "storage/store/replicated_log.h"

namespace pinkv {

class HeldSlotTracker {
 public:
  // The state before the first batch.
  HeldSlotTracker(SlotSet owned_slots, std::string migration_state)
      : owned_slots_(std::move(owned_slots)), migration_state_(std::move(migration_state)) {}

  Status ApplyBatch(const Batch& batch);
  // The owned slots, and the handed-off ones that are not dropped yet.
  Result<SlotSet> GetHeldSlots() const;

 private:
  SlotSet owned_slots_;
  std::string migration_state_;
};

// Includes the batches that `store` has not applied, as after a restart without a primary.
Task<Result<SlotSet>> FindHeldSlots(ReplicatedLog& store);

}  // namespace pinkv
