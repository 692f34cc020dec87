// Detects modifications of keys, for WATCH. Writes pay for it only while some watch exists.
#pragma once

#include <limits>
#include <memory>

#include "base/units.h"
#include "storage/store/watch_table.h"

namespace pinkv {

class Store;
class StoreImpl;

inline constexpr size_t kMaxWatchedKeyCount = 1 << 20;

// Destroy it before the store. Transaction::IsModified evaluates it.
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
  // Transaction::IsModified also considers expiry.
  bool is_written() const { return watcher_->is_modified; }
  size_t key_count() const { return key_count_; }

 private:
  friend class Transaction;

  bool IsModified(UnixMillis now) const { return now >= first_expiry_ || watcher_->is_modified; }

  StoreImpl& store_;
  std::unique_ptr<Watcher> watcher_;
  size_t key_count_ = 0;
  UnixMillis first_expiry_ = std::numeric_limits<UnixMillis>::max();
};

}  // namespace pinkv
