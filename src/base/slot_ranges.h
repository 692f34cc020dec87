// Builds a SlotSet from many parts. Adding them one by one would take quadratic time.
#pragma once

#include <span>
#include <vector>

#include "base/slots.h"

namespace pinkv {

// `ranges` may overlap, and be in any order.
inline SlotSet UniteSlotRanges(std::span<const SlotRange> ranges) {
  if (ranges.empty()) return {};
  if (ranges.size() == 1) return {ranges.front().first, ranges.front().last};
  const size_t middle = ranges.size() / 2;
  return UniteSlotRanges(ranges.first(middle)) | UniteSlotRanges(ranges.subspan(middle));
}

SlotSet FilterSlots(const SlotSet& slots, const auto& is_selected) {
  std::vector<SlotRange> ranges;
  for (const SlotId slot : slots.ToVector()) {
    if (!is_selected(slot)) continue;
    if (ranges.empty() || ranges.back().last.value + 1 != slot.value)
      ranges.push_back({slot, slot});
    ranges.back().last = slot;
  }
  return UniteSlotRanges(ranges);
}

}  // namespace pinkv
