// Counts the unexpired keys that a KeyIndex had when the counter was created. It searches for the
// expired ones in steps, between which records may be applied.
#pragma once

#include <functional>

#include "storage/keys/key_index.h"

namespace pinkv {

class LiveKeyCounter {
 public:
  using ExpiryPredicate = std::function<bool(SlotId, UnixMillis stored_expiry)>;

  // `is_expired` is false for every deadline after `max_deadline`, and never changes its result.
  LiveKeyCounter(KeyIndex& keys, SlotSet slots, UnixMillis max_deadline,
                 ExpiryPredicate is_expired);
  LiveKeyCounter(const LiveKeyCounter&) = delete;
  LiveKeyCounter& operator=(const LiveKeyCounter&) = delete;
  ~LiveKeyCounter();

  // Returns false once no step is left.
  bool RunStep();
  // Valid after the last step. Nullopt if one of the slots was dropped or replaced meanwhile.
  std::optional<uint64_t> key_count() const { return key_count_; }

  // Called by the KeyIndex.
  void HandleKeyChange(SlotId slot, const KeyDigest& digest, const KeyInfo& old_info,
                       const KeyInfo& new_info);
  void HandleDroppedSlots(const SlotSet& slots);

 private:
  bool IsExpiredKey(SlotId slot, const KeyInfo& info) const;

  KeyIndex& keys_;
  SlotSet remaining_slots_;
  uint32_t cursor_ = 0;  // In the first remaining slot.
  UnixMillis max_deadline_;
  ExpiryPredicate is_expired_;
  // The result, plus the expired keys that the index now has from the cursor on.
  std::optional<uint64_t> key_count_;
};

}  // namespace pinkv
