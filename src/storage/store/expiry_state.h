// The replicated exceptions to the rule that a key is expired once the logged time reaches its
// deadline. Both kinds are usually absent. See journal/clock-jumps.md and journal/expiry.md.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/slots.h"
#include "storage/log/stored_expiry.h"

namespace pinkv {

// The keys of `slots` were once judged by `time`, which is later than the shard's time. Those with
// a deadline up to `time` and a generation below `generation` stay expired. The floor is removed
// from a slot once they are deleted.
struct ExpiryWatermark {
  SlotSet slots;
  uint32_t generation = 0;
  UnixMillis time = 0;

  bool operator==(const ExpiryWatermark&) const = default;
};

// A write that began at `time` is running on `slot`, and may extend a key that was alive then. Only
// the primary, which has the locks, can tell whether a key with a later deadline has expired.
struct PendingExpiryUpdate {
  SlotId slot;
  UnixMillis time = 0;

  auto operator<=>(const PendingExpiryUpdate&) const = default;
};

struct ExpiryState {
  // At least that of every floor and of every tagged deadline in the shard.
  uint32_t generation = 0;
  std::vector<ExpiryWatermark> floors;
  std::vector<PendingExpiryUpdate> holds;

  bool operator==(const ExpiryState&) const = default;
  // Nullopt for the initial state, which the formats of version 0.2 imply.
  std::optional<ExpiryState> ToOptional() const;

  bool IsBelowFloor(SlotId slot, UnixMillis stored_expiry) const {
    return !floors.empty() && HasCoveringFloor(slot, stored_expiry);
  }
  bool IsExpired(SlotId slot, UnixMillis stored_expiry, UnixMillis now) const {
    return stored_expiry != kNoExpiry &&
           (GetDeadline(stored_expiry) <= now || IsBelowFloor(slot, stored_expiry));
  }
  bool IsHeld(SlotId slot, UnixMillis stored_expiry) const;
  // The stored form of a new `deadline`, which no existing floor covers.
  UnixMillis EncodeDeadline(SlotId slot, UnixMillis deadline) const {
    return IsBelowFloor(slot, deadline) ? TagDeadline(deadline, generation) : deadline;
  }

  bool CanAddFloor() const { return generation < kMaxExpiryGeneration; }
  // Starts a generation. Requires CanAddFloor().
  void AddFloor(const SlotSet& slots, UnixMillis time);
  void RemoveFloors(const SlotSet& slots);
  // Replaces the floors of `slots` by those that they have in the shard that their keys come from.
  void ImportFloors(const SlotSet& slots, const ExpiryState& source);

 private:
  bool HasCoveringFloor(SlotId slot, UnixMillis stored_expiry) const;
};

// By what another shard, or a backup, has judged the keys that it exports.
struct SourceTime {
  UnixMillis logged_time = 0;
  ExpiryState expiry_state;
};

}  // namespace pinkv
