// The slots on which an overload has refused a connection's requests, in the order of the replies.
//
// An overloaded port adds far more entries than it looks up, so this is a list and no hash table.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/identifiers.h"
#include "base/memory_quota.h"

namespace pinkv {

class RefusedSlots {
 public:
  explicit RefusedSlots(MemoryQuota& quota)
      : reservation_(quota, MemoryReservation::kSmallStepBytes) {}

  bool empty() const { return slots_.empty() && !shard_reply_number_; }
  bool Contains(SlotId slot) const {
    // Unlike a search, a count is vectorized.
    return shard_reply_number_ || std::ranges::count(slots_, slot.value) > 0;
  }

  // A `slot` of nullopt stands for all slots, and so does one that does not fit in the list.
  void AddRefusal(std::optional<SlotId> slot, uint64_t reply_number) {
    if (slot && (slots_.size() < slots_.capacity() || TryGrow())) {
      slots_.push_back(slot->value);
      reply_numbers_.push_back(reply_number);
    } else {
      shard_reply_number_ = reply_number;
    }
  }

  void RemoveSentRefusals(uint64_t sent_reply_count) {
    if (shard_reply_number_ < sent_reply_count) shard_reply_number_.reset();
    const auto count =
        std::ranges::lower_bound(reply_numbers_, sent_reply_count) - reply_numbers_.begin();
    slots_.erase(slots_.begin(), slots_.begin() + count);
    reply_numbers_.erase(reply_numbers_.begin(), reply_numbers_.begin() + count);
    if (!slots_.empty()) return;
    slots_.shrink_to_fit();
    reply_numbers_.shrink_to_fit();
    reservation_.Resize(0);
  }

 private:
  static constexpr size_t kMinCapacity = 16;
  static constexpr size_t kMaxCapacity = 4096;

  bool TryGrow() {
    const size_t capacity = std::max(kMinCapacity, 4 * slots_.capacity());
    if (capacity > kMaxCapacity ||
        !reservation_.TryResize(capacity * (sizeof(uint16_t) + sizeof(uint64_t))))
      return false;
    slots_.reserve(capacity);
    reply_numbers_.reserve(capacity);
    return true;
  }

  std::vector<uint16_t> slots_;
  std::vector<uint64_t> reply_numbers_;  // Parallel to `slots_`.
  std::optional<uint64_t> shard_reply_number_;
  MemoryReservation reservation_;
};

}  // namespace pinkv
