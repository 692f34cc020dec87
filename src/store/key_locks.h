// Shared and exclusive locks on keys, granted in arrival order.
//
// A request joins the queues of all its keys in one step. Any two requests therefore have the same
// order in every queue that they share, and no deadlock can form.
#pragma once

#include <span>
#include <vector>

#include "io/synchronization.h"
#include "store/key.h"

namespace pinkv {

enum class LockMode { kShared, kExclusive };

class KeyLock;

class KeyLockTable {
 public:
  bool empty() const { return queues_.empty(); }
  // True if a new request would be granted at once.
  bool IsAvailable(SlotId slot, std::span<const Key> keys, LockMode mode) const;

 private:
  friend class KeyLock;

  // One key of one request. It is linked while it waits.
  struct Claim : IntrusiveListHook {
    ObjectId key;
    KeyLock* lock = nullptr;
  };

  // Exists while it has a holder.
  struct Queue {
    size_t holder_count = 0;
    LockMode held_mode = LockMode::kShared;
    IntrusiveList<Claim> waiters;

    bool IsCompatible(LockMode mode) const {
      return holder_count == 0 || (mode == LockMode::kShared && held_mode == LockMode::kShared);
    }
  };

  void AddClaim(Claim& claim);
  void RemoveClaim(Claim& claim);
  static void GrantWaiters(Queue& queue);

  ObjectMap<Queue> queues_;
};

// A request for all of `keys`, which may repeat. Destruction releases or withdraws it.
class KeyLock {
 public:
  KeyLock(Executor& executor, KeyLockTable& table, SlotId slot, std::span<const Key> keys,
          LockMode mode);
  KeyLock(const KeyLock&) = delete;
  KeyLock& operator=(const KeyLock&) = delete;
  ~KeyLock();

  LockMode mode() const { return mode_; }
  bool is_granted() const { return waiting_count_ == 0; }
  Task<> WaitUntilGranted();

 private:
  friend class KeyLockTable;

  KeyLockTable& table_;
  LockMode mode_;
  std::vector<KeyLockTable::Claim> claims_;
  size_t waiting_count_ = 0;
  Notifier granted_;
};

}  // namespace pinkv
