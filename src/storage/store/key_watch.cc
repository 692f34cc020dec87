#include "storage/store/key_watch.h"

#include <algorithm>
#include <utility>

#include "storage/store/store_impl.h"

namespace pinkv {

// In the two trees that hold an object.
constexpr size_t kBytesPerObject = 72;

KeyWatch::KeyWatch(Store& store, MemoryQuota* quota)
    : store_(store.impl()), watcher_(store_.watches_.CreateWatcher()) {
  if (quota != nullptr) watcher_->reservation.emplace(*quota, MemoryReservation::kSmallStepBytes);
}

KeyWatch::~KeyWatch() {
  AbandonLoggedWatch();
  store_.watches_.ReleaseWatcher(store_.core_.runtime, std::move(watcher_));
}

bool KeyWatch::Contains(SlotId slot, const Key& key) const {
  const ObjectId id = ObjectId::ForKey(slot, key.digest);
  return watcher_->objects.contains({id.low, id.high});
}

Result<LogAddress> KeyWatch::LogKeys(SlotId slot, std::span<const Key> keys, uint64_t host_hash) {
  if (logged_slots_.empty()) logged_number_ = store_.core_.runtime.GetRandom();
  if (key_count_ + keys.size() > kMaxLoggedWatchKeyCount) keys = {};
  // A logged watch knows the keys of one slot only, so one in several slots counts as modified.
  if (logged_slots_.size() > (logged_slots_.contains(slot) ? 1 : 0)) keys = {};
  const uint64_t watch_bytes =
      kBytesPerLoggedWatch * (logged_slots_.size() + (logged_slots_.contains(slot) ? 0 : 1)) +
      kBytesPerLoggedWatchKey * std::min(key_count_ + keys.size(), kMaxLoggedWatchKeyCount);
  RETURN_IF_ERROR(store_.watch_logger_.CheckCapacity(host_hash, watch_bytes));
  if (logged_slots_.size() == 1 && !logged_slots_.contains(slot)) {
    const SlotId first_slot = *logged_slots_.begin();
    if (store_.core_.slots.GetAccess(first_slot) == SlotAccess::kOwned) {
      store_.watch_logger_.AddKeys({first_slot, logged_number_}, host_hash, {});
    }
  }
  logged_slots_.insert(slot);
  return store_.watch_logger_.AddKeys({slot, logged_number_}, host_hash, keys);
}

std::optional<SlotId> KeyWatch::FindPausedSlot() const {
  if (logged_slots_.size() != 1) return std::nullopt;
  const SlotId slot = *logged_slots_.begin();
  return store_.core_.slots.GetAccess(slot) == SlotAccess::kHeld ? std::optional(slot)
                                                                 : std::nullopt;
}

void KeyWatch::EndLoggedWatch() {
  for (const SlotId slot : std::exchange(logged_slots_, {})) {
    store_.watch_logger_.EndWatch({slot, logged_number_});
  }
}

void KeyWatch::RestrictLoggedWatch(uint64_t block_digest) {
  for (const SlotId slot : logged_slots_) {
    store_.core_.logged_watches.RestrictToBlock({slot, logged_number_}, block_digest);
  }
}

void KeyWatch::AbandonLoggedWatch() {
  for (const SlotId slot : logged_slots_) {
    store_.core_.logged_watches.Abandon({slot, logged_number_});
  }
}

Status KeyWatch::Add(SlotId slot, const Key& key) {
  if (Contains(slot, key)) return {};
  if (key_count_ == kMaxWatchedKeyCount) {
    return MakeError(ErrorCode::kLimitExceeded, "a connection can watch at most {} keys",
                     kMaxWatchedKeyCount);
  }
  if (std::optional<MemoryReservation>& reservation = watcher_->reservation;
      reservation && !reservation->TryResize(watcher_->objects.size() * kBytesPerObject)) {
    return reservation->MakeRetryableError("the set of watched keys");
  }
  ++key_count_;
  store_.watches_.AddObject(*watcher_, ObjectId::ForKey(slot, key.digest));
  bool& has_existing_key = watcher_->has_existing_key[slot];
  if (!store_.core_.IsReadable()) {
    has_existing_key = true;
    return {};
  }
  const std::optional<KeyInfo> info = store_.writer_.FindNewestState(slot, key.digest);
  if (!info) return {};
  // A write to a member logs no record for its key.
  if (info->collection != CollectionId{}) {
    store_.watches_.AddObject(*watcher_, ObjectId::ForCollection(slot, info->collection));
  }
  store_.writer_.UpdateTime();
  if (info->expiry != kNoExpiry &&
      !store_.core_.expiry_state.IsExpired(slot, info->expiry, store_.writer_.time())) {
    first_expiry_ = std::min(first_expiry_, GetDeadline(info->expiry));
    has_existing_key = true;
  }
  has_existing_key |= info->expiry == kNoExpiry;
  // The removal of fields that are due already modifies the key.
  if (has_existing_key && info->field_deadlines.earliest > store_.writer_.time()) {
    first_expiry_ = std::min(first_expiry_, info->field_deadlines.earliest);
  }
  return {};
}

}  // namespace pinkv
