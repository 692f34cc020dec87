// Applies archived log to a snapshot, in a scratch store.
#pragma once

#include "streaming/archive/scratch_store.h"

namespace pinkv::archive {

// The state of the source that a scratch store does not follow.
struct ReplayedState {
  UnixMillis logged_time = 0;
  ExpiryState expiry_state;
  SlotSet lost_slots;  // With those that are loading, because they have no state of their source.
  SlotSet importing_slots{};  // They follow a `pinkv import`.
};

// Returns `importing_slots` after the session of `slots` has become `session`.
SlotSet UpdateImportingSlots(const SlotSet& importing_slots, const SlotSet& slots,
                             const SourceSession& session);

// Gives plan.slots their state after plan.pieces, from their state `base`, which `store` has
// downloaded.
Task<Result<ReplayedState>> ReplayLog(Archive& archive, const RestorePlan& plan,
                                      ScratchStore& store, Checkpoint base);

}  // namespace pinkv::archive
