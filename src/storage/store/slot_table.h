// Which slots a copy owns, and which of them are held.
#pragma once

#include <bitset>
#include <vector>

#include "base/slots.h"
#include "runtime/async/synchronization.h"

namespace pinkv {

enum class SlotAccess { kNotOwned, kOwned, kHeld };

class SlotTable {
 public:
  // `changed` is notified by every mutation.
  explicit SlotTable(Notifier& changed) : changed_(changed) {}

  const SlotSet& owned_slots() const { return owned_slots_; }
  // Rises with every change of owned_slots(), also with one that restores an earlier set.
  uint64_t ownership_version() const { return ownership_version_; }
  // Includes the pending slots, as GetAccess does.
  SlotSet GetAccessibleSlots() const { return owned_slots_ | pending_slots_; }
  SlotAccess GetAccess(SlotId slot) const {
    if (!is_owned_[slot.value]) return SlotAccess::kNotOwned;
    return !holds_.empty() && is_held_[slot.value] ? SlotAccess::kHeld : SlotAccess::kOwned;
  }
  bool HasHeldSlots() const { return (is_owned_ & is_held_).any(); }

  void SetOwnedSlots(SlotSet slots);
  // Makes `slots` accessible before owned_slots() includes them. Replaces the earlier ones.
  void SetPendingSlots(SlotSet slots);
  void AddHold(const SlotSet& slots);
  // Removes one hold on exactly `slots`, if there is one.
  void RemoveHold(const SlotSet& slots);
  void RemoveAllHolds();

 private:
  void UpdateOwnedSlots();
  void UpdateHeldSlots();

  Notifier& changed_;
  SlotSet owned_slots_;
  uint64_t ownership_version_ = 0;
  SlotSet pending_slots_;
  std::vector<SlotSet> holds_;
  std::bitset<kSlotCount> is_owned_;
  std::bitset<kSlotCount> is_held_;
};

}  // namespace pinkv
