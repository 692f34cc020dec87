// What the source session of a slot means for its keys. Commands, scans, expiry and backups all
// use these functions. See journal/following.md.
//
//   Session           Clients' writes   Deadlines   Reads
//   None, or ended    Accepted          Apply       Served
//   Import, standby   Refused           Suspended   Served unless the slot is loading
//   Retired           Refused           Apply       Served
//
// SourceTable::IsFollowing answers only the first question. Where it is true, expiry logs no
// deletion either.
#pragma once

#include "storage/store/source_table.h"

namespace pinkv {

// True if the source may still renew a key whose deadline has passed.
inline bool IsExpirySuspended(const SourceTable& sources, SlotId slot) {
  return sources.IsFollowing(slot) && sources.FindSession(slot)->kind != SourceKind::kRetired;
}

// Those of `slots` whose keys are no state of their source: they await a load, or have a part of
// one. Such a slot has no position, or an import's position with the snapshot id 0.
SlotSet SelectLoadingSlots(const SourceTable& sources, const SlotSet& slots);
// The same for the state that a checkpoint stores.
SlotSet SelectLoadingSlots(const std::optional<SourceState>& state, const SlotSet& slots);
// Fails with kInProgress if one of `slots` is loading.
Status CheckSlotsAreLoaded(const SourceTable& sources, const SlotSet& slots);
// Fails with kInvalidArgument if one of `slots` is loading in the checkpoint that has `state`.
Status CheckBackupIsLoaded(const std::optional<SourceState>& state, const SlotSet& slots);

}  // namespace pinkv
