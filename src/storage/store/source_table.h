// Which slots follow an outside source, and how far each has got. See journal/following.md.
//
// A slot that follows takes only the writes of its follower. source_rules.h says what else that
// means. Its session and position belong to its data: they are dropped and migrated with it.
#pragma once

#include <bitset>
#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "storage/store/source_state.h"

namespace pinkv {

// The kPermissionDenied error of a client's write to a slot that follows.
std::unexpected<Error> MakeFollowingError(SourceKind kind);

class SourceTable {
 public:
  // ---- The state as of the applied log

  bool IsFollowing(SlotId slot) const { return !entries_.empty() && is_following_[slot.value]; }
  const std::vector<SessionSlots>& sessions() const { return sessions_; }
  // Null if there is none. Both are valid until the log is next applied.
  const SourceSession* FindSession(SlotId slot) const;
  const SlotPosition* FindPosition(SlotId slot) const;
  // Fails with MakeFollowingError if one of `slots` follows.
  Status CheckNotFollowing(const SlotSet& slots) const;
  // Fails with kInProgress if `slot` is loading. See SelectLoadingSlots.
  Status CheckLoaded(SlotId slot) const;
  // Nullopt if none of `slots` has a session.
  std::optional<SourceState> ExportSlots(const SlotSet& slots) const;

  // `slots` have no session before.
  void ImportSlots(const std::optional<SourceState>& state, const SlotSet& slots);
  void ClearSlots(const SlotSet& slots);
  void ApplyChange(const SourceChange& change);
  // An empty `position` keeps the earlier one. It has no effect unless the slot follows.
  void ApplyPosition(SlotId slot, uint64_t sequence, std::string_view position);

  // ---- The state of the primary alone

  // Includes the transactions that are not applied yet.
  uint64_t GetNewestSequence(SlotId slot) const;
  // Requires a slot that follows.
  void SetPendingSequence(SlotId slot, uint64_t sequence) {
    entries_.at(slot.value).pending_sequence = sequence;
  }
  void ClearPendingSequences();

 private:
  struct Entry {
    SlotPosition applied;  // Its sequence is 0 if there is none.
    uint64_t pending_sequence = 0;
  };

  // Null removes the session of `slots`.
  void SetSession(const SlotSet& slots, const SourceSession* session);
  void ErasePositions(const SlotSet& slots);

  std::vector<SessionSlots> sessions_;
  std::vector<Entry> entries_;  // By slot. Empty unless some slot follows.
  std::bitset<kSlotCount> is_following_;
};

}  // namespace pinkv
