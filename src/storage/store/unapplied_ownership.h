// The changes of ownership that a replica has committed and not applied. Its backlog can take
// minutes to apply.
#pragma once

#include "storage/store/store_view.h"

namespace pinkv {

class UnappliedOwnership {
 public:
  // The owned slots after the last such change, or null without one. Every call takes the same
  // `store`, and decodes only the control batches that were committed since the previous one.
  const SlotSet* FindOwnedSlots(const StoreView& store);
  // The end of the last change that FindOwnedSlots has seen.
  LogAddress change_address() const { return change_address_; }

 private:
  LogAddress scanned_address_;
  LogAddress change_address_;
  SlotSet owned_slots_;
};

}  // namespace pinkv
