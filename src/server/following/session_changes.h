// A primary's changes of the source sessions of its slots.
//
// Each is one ShardChange, which holds its slots until it is applied. The applied session of a slot
// that is not held is therefore its newest one.
#pragma once

#include "runtime/async/task.h"
#include "server/following/messages.h"

namespace pinkv {
class Store;
struct ServedCopy;
}  // namespace pinkv

namespace pinkv::following {

// The owned ones. Lost slots are included, so that an abort or a new snapshot can end their loss.
SlotSet SelectUnheldSlots(const Store& store, const SlotSet& slots);
uint64_t GetMaxSequence(const Store& store, const SlotSet& slots);
// `session` may be null. Fails with kAborted unless it follows, and with kConflict if it has
// another follower.
Status CheckFollower(const SourceSession* session, uint64_t follower_id);

// Both fail with kUnavailable unless the copy is the primary throughout.
Task<Result<StateReply>> ReadState(ServedCopy& copy, StateRequest request);
Task<Result<ChangeReply>> ChangeSessions(ServedCopy& copy, ChangeRequest request);

}  // namespace pinkv::following
