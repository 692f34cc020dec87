// Detects modifications of keys, for WATCH and for blocked clients. Writes pay for it only while
// some watch exists.
#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "base/units.h"
#include "storage/store/watch_table.h"

namespace pinkv {

class Store;
class StoreImpl;
struct BlockOrigin;

inline constexpr size_t kMaxWatchedKeyCount = 1 << 20;

// A logged watch with more keys, or in several slots, covers those slots.
inline constexpr size_t kMaxLoggedWatchKeyCount = 64;

// Destroy it before the store. Transaction::IsModified evaluates it. If it is logged, destruction
// without EndLoggedWatch abandons it: see LoggedWatchTable.
class KeyWatch {
 public:
  // Its memory is charged to `quota`, which outlives the store, unless that is null.
  explicit KeyWatch(Store& store, MemoryQuota* quota = nullptr);
  KeyWatch(const KeyWatch&) = delete;
  KeyWatch& operator=(const KeyWatch&) = delete;
  ~KeyWatch();

  // Has no effect if the key is already watched. Fails with kLimitExceeded past
  // kMaxWatchedKeyCount or the quota.
  Status Add(SlotId slot, const Key& key);
  bool Contains(SlotId slot, const Key& key) const;
  // Logs `keys` before they are added, and returns the address at which that is applied. Requires
  // format level 5, and a writing store that owns `slot` without a hold. Fails with kLimitExceeded
  // if that host has too many watches.
  Result<LogAddress> LogKeys(SlotId slot, std::span<const Key> keys, uint64_t host_hash);
  // The slot whose part of the watch LogKeys would have to change, but cannot during its pause.
  std::optional<SlotId> FindPausedSlot() const;
  // Declares that the client will send no block that relies on this watch.
  void EndLoggedWatch();
  // Declares that only a block with that digest may still rely on this watch.
  void RestrictLoggedWatch(uint64_t block_digest);
  // Declares that the client may send such a block on another connection.
  void AbandonLoggedWatch();
  // Transaction::IsModified also considers expiry.
  bool is_written() const { return watcher_->is_modified; }
  // `notifier` outlives the watch, and is notified when is_written becomes true.
  void SetNotifier(Notifier& notifier) { watcher_->notifier = &notifier; }
  size_t key_count() const { return key_count_; }

 private:
  friend class Transaction;

  bool IsModified(UnixMillis now) const { return now >= first_expiry_ || watcher_->is_modified; }

  StoreImpl& store_;
  std::unique_ptr<Watcher> watcher_;
  size_t key_count_ = 0;
  uint64_t logged_number_ = 0;
  std::set<SlotId> logged_slots_;
  UnixMillis first_expiry_ = std::numeric_limits<UnixMillis>::max();
};

}  // namespace pinkv
