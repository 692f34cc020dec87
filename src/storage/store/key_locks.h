// Shared and exclusive locks on keys, granted in arrival order.
//
// A request joins the queues of all its keys in one step. Any two requests therefore have the same
// order in every queue that they share, and no deadlock can form.
//
// A request with very many keys locks their slot instead, which takes constant time. Every other
// request announces its mode in the slot's queue, where such announcements do not conflict.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "runtime/async/synchronization.h"
#include "storage/store/key.h"

namespace pinkv {

enum class LockMode { kShared, kExclusive };

// Locking this many keys takes about a millisecond.
inline constexpr size_t kMaxLockedKeyCount = 8192;

// For the requests of clients.
inline constexpr Duration kLockTimeout = 8s;

inline bool CoversSlot(std::span<const Key> keys) { return keys.size() > kMaxLockedKeyCount; }

class KeyLock;

class KeyLockTable {
 public:
  bool empty() const { return queues_.empty(); }
  // True if a new request would be granted at once.
  bool IsAvailable(SlotId slot, std::span<const Key> keys, LockMode mode) const;
  // The same for one more key of a request that has its announcement in the slot's queue already.
  bool IsKeyAvailable(SlotId slot, const Key& key, LockMode mode) const;

 private:
  friend class KeyLock;

  enum ClaimMode : uint8_t { kShared, kExclusive, kSharedIntent, kExclusiveIntent };

  // One key or slot of one request. It is linked while it waits.
  struct Claim : IntrusiveListHook {
    ObjectId key;
    KeyLock* lock = nullptr;
    ClaimMode mode = kShared;
  };

  // Exists while it has a holder.
  struct Queue {
    std::array<uint32_t, 4> holder_counts{};  // By ClaimMode.
    IntrusiveList<Claim> waiters;
    size_t waiter_count = 0;

    bool IsCompatible(ClaimMode mode) const;
  };

  static ClaimMode GetClaimMode(LockMode mode, bool is_intent);
  bool IsGrantable(ObjectId id, ClaimMode mode) const;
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
  bool covers_slot() const { return claims_.front().mode <= KeyLockTable::kExclusive; }
  bool is_granted() const { return waiting_count_ == 0; }
  // True if so many requests have waited so long for one of its keys that it should not wait too.
  bool IsInOverloadedQueue() const;
  // Returns false if `deadline` passes first.
  Task<bool> WaitUntilGranted(MonotonicTime deadline = kNoDeadline);

 private:
  friend class KeyLockTable;

  KeyLockTable& table_;
  LockMode mode_;
  MonotonicTime request_time_;
  std::vector<KeyLockTable::Claim> claims_;  // The first is for the slot.
  size_t waiting_count_ = 0;
  Notifier granted_;
};

}  // namespace pinkv
