// Selects the sections of many slot ranges in one pass over a SectionList.
#pragma once

#include "storage/files/section_list.h"

namespace pinkv {

class SectionCursor {
 public:
  explicit SectionCursor(const SectionList& sections)
      : sections_(sections), position_(sections.begin()) {}

  // SectionList::SelectSlots for `slots` that follow those of the previous call.
  SectionRange SelectSlots(SlotRange slots) {
    return {AdvanceTo(slots.first), AdvanceTo({static_cast<uint16_t>(slots.last.value + 1)})};
  }

 private:
  // A search decodes about this many sections.
  static constexpr int kMaxScannedSlotCount = 32;

  SectionIterator AdvanceTo(SlotId slot) {
    if (slot.value > position_->slot.value + kMaxScannedSlotCount) {
      position_ = sections_.FindLowerBound(slot);
    }
    while (position_->slot < slot) ++position_;
    return position_;
  }

  const SectionList& sections_;
  SectionIterator position_;
};

}  // namespace pinkv
