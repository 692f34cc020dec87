// Shortens the runs of a migration whose leases are revoked. A lease pins what the source writes
// during its run, so a run of fewer slots pins less. Pure. See journal/bug-140-move-under-load.md.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/identifiers.h"
#include "base/slots.h"

namespace pinkv {

class RunSizeLimit {
 public:
  // The first of `slots` that a run may take. Another `operation` starts without a limit.
  SlotSet SelectSlots(OperationId operation, const SlotSet& slots) {
    if (operation != operation_) *this = {};
    operation_ = operation;
    if (slots.size() <= max_slot_count_) return slots;
    return slots & SlotSet(SlotId{0}, slots.ToVector()[max_slot_count_ - 1]);
  }

  // The first retry keeps its `slot_count` slots, and so reuses all of its files.
  void RecordRevocation(size_t slot_count) {
    if (std::exchange(was_revoked_, true)) max_slot_count_ = std::max<size_t>(slot_count / 2, 1);
  }

  void RecordSuccess() {
    max_slot_count_ = std::min<size_t>(max_slot_count_ + max_slot_count_ / 8 + 1, kSlotCount);
  }

 private:
  OperationId operation_;
  size_t max_slot_count_ = kSlotCount;
  bool was_revoked_ = false;
};

}  // namespace pinkv
