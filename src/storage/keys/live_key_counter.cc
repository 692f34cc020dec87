#include "storage/keys/live_key_counter.h"

namespace pinkv {

// In units of one examined cell.
constexpr size_t kStepCost = 16384;
constexpr size_t kPartitionCost = 4;

LiveKeyCounter::LiveKeyCounter(KeyIndex& keys, SlotSet slots, UnixMillis max_deadline,
                               ExpiryPredicate is_expired)
    : keys_(keys),
      max_deadline_(max_deadline),
      is_expired_(std::move(is_expired)),
      key_count_(keys.CountKeysIn(slots)) {
  if (keys.CountExpiringKeys() > 0 && keys.expiry_cycle_.earliest_expiry <= max_deadline) {
    remaining_slots_ = std::move(slots);
  }
  keys_.live_key_counters_.push_back(this);
}

LiveKeyCounter::~LiveKeyCounter() { std::erase(keys_.live_key_counters_, this); }

bool LiveKeyCounter::RunStep() {
  for (size_t cost = 0; cost < kStepCost && !remaining_slots_.empty();) {
    const SlotRange range = remaining_slots_.ranges().front();
    SlotId slot = range.first;
    while (cost < kStepCost && slot <= range.last) {
      KeyTable::ExpiryScan scan;
      if (KeyTable* table = keys_.space_.tables().FindTable(slot)) {
        scan = table->ScanExpired(cursor_, max_deadline_, [&](const KeyEntry& entry) {
          if (IsExpiredKey(slot, table->GetInfo(entry))) --*key_count_;
        });
      }
      cost += kPartitionCost + scan.scanned_entry_count;
      cursor_ = scan.next_cursor.value_or(0);
      if (!scan.next_cursor) ++slot.value;
    }
    if (slot == range.first) continue;
    const SlotId last_searched_slot{static_cast<uint16_t>(slot.value - 1)};
    remaining_slots_ = remaining_slots_ - SlotSet(range.first, last_searched_slot);
    cost += remaining_slots_.ranges().size();
  }
  return !remaining_slots_.empty();
}

void LiveKeyCounter::HandleKeyChange(SlotId slot, const KeyDigest& digest, const KeyInfo& old_info,
                                     const KeyInfo& new_info) {
  if (!remaining_slots_.Contains(slot)) return;
  if (slot == remaining_slots_.ranges().front().first && digest.words[0] < cursor_) return;
  if (IsExpiredKey(slot, new_info)) ++*key_count_;
  if (IsExpiredKey(slot, old_info)) --*key_count_;
}

void LiveKeyCounter::HandleDroppedSlots(const SlotSet& slots) {
  if ((remaining_slots_ & slots).empty()) return;
  remaining_slots_ = {};
  key_count_.reset();
}

// The key counts exclude anchors already.
bool LiveKeyCounter::IsExpiredKey(SlotId slot, const KeyInfo& info) const {
  return info.expiry != kNoExpiry && !info.IsTemporaryKey() && is_expired_(slot, info.expiry);
}

}  // namespace pinkv
