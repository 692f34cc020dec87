#include "storage/store/key_locks.h"

#include <algorithm>

namespace pinkv {

namespace {

// A queue is overloaded if it exceeds both, so a burst of any size passes.
constexpr size_t kMaxWaiterCount = 256;
constexpr Duration kMaxQueueAge = 250ms;

ObjectId GetSlotId(SlotId slot) {
  return {slot.value * 0x9e3779b97f4a7c15, uint64_t{1} << 62 | uint64_t{slot.value} << 32};
}

}  // namespace

bool KeyLockTable::Queue::IsCompatible(ClaimMode mode) const {
  // For each mode, a bit for each mode that conflicts with it.
  constexpr uint8_t kConflicts[] = {1 << kExclusive | 1 << kExclusiveIntent, 0b1111,
                                    1 << kExclusive, 1 << kShared | 1 << kExclusive};
  for (size_t held = 0; held < holder_counts.size(); ++held) {
    if (holder_counts[held] > 0 && (kConflicts[mode] >> held & 1) != 0) return false;
  }
  return true;
}

KeyLockTable::ClaimMode KeyLockTable::GetClaimMode(LockMode mode, bool is_intent) {
  if (mode == LockMode::kShared) return is_intent ? kSharedIntent : kShared;
  return is_intent ? kExclusiveIntent : kExclusive;
}

bool KeyLockTable::IsGrantable(ObjectId id, ClaimMode mode) const {
  const auto entry = queues_.find(id);
  return entry == queues_.end() ||
         (entry->second.waiters.empty() && entry->second.IsCompatible(mode));
}

bool KeyLockTable::IsAvailable(SlotId slot, std::span<const Key> keys, LockMode mode) const {
  if (!IsGrantable(GetSlotId(slot), GetClaimMode(mode, !CoversSlot(keys)))) return false;
  return CoversSlot(keys) ||
         std::ranges::all_of(keys, [&](const Key& key) { return IsKeyAvailable(slot, key, mode); });
}

bool KeyLockTable::IsKeyAvailable(SlotId slot, const Key& key, LockMode mode) const {
  return IsGrantable(ObjectId::ForKey(slot, key.digest), GetClaimMode(mode, /*is_intent=*/false));
}

void KeyLockTable::AddClaim(Claim& claim) {
  Queue& queue = queues_[claim.key];
  queue.waiters.push_back(claim);
  ++queue.waiter_count;
  GrantWaiters(queue);
}

void KeyLockTable::RemoveClaim(Claim& claim) {
  const auto entry = queues_.find(claim.key);
  Queue& queue = entry->second;
  if (claim.is_linked()) {
    claim.unlink();
    --queue.waiter_count;
  } else {
    --queue.holder_counts[claim.mode];
  }
  GrantWaiters(queue);
  if (queue.IsCompatible(kExclusive)) queues_.erase(entry);
}

void KeyLockTable::GrantWaiters(Queue& queue) {
  while (!queue.waiters.empty()) {
    const Claim& claim = queue.waiters.front();
    if (!queue.IsCompatible(claim.mode)) return;
    queue.waiters.pop_front();
    --queue.waiter_count;
    ++queue.holder_counts[claim.mode];
    KeyLock& lock = *claim.lock;
    if (--lock.waiting_count_ == 0) lock.granted_.NotifyAll();
  }
}

KeyLock::KeyLock(Executor& executor, KeyLockTable& table, SlotId slot, std::span<const Key> keys,
                 LockMode mode)
    : table_(table), mode_(mode), request_time_(executor.Now()), granted_(executor) {
  const bool covers_slot = CoversSlot(keys);
  if (covers_slot) keys = {};
  claims_.reserve(1 + keys.size());
  claims_.push_back({{}, GetSlotId(slot), this, KeyLockTable::GetClaimMode(mode, !covers_slot)});
  ObjectSet distinct_keys;
  for (const Key& key : keys) {
    const ObjectId id = ObjectId::ForKey(slot, key.digest);
    if (keys.size() == 1 || distinct_keys.insert(id).second) {
      claims_.push_back({{}, id, this, KeyLockTable::GetClaimMode(mode, /*is_intent=*/false)});
    }
  }
  waiting_count_ = claims_.size();
  for (KeyLockTable::Claim& claim : claims_) table_.AddClaim(claim);
}

KeyLock::~KeyLock() {
  for (KeyLockTable::Claim& claim : claims_) table_.RemoveClaim(claim);
}

bool KeyLock::IsInOverloadedQueue() const {
  return std::ranges::any_of(claims_, [this](const KeyLockTable::Claim& claim) {
    if (!claim.is_linked()) return false;
    const KeyLockTable::Queue& queue = table_.queues_.find(claim.key)->second;
    return queue.waiter_count > kMaxWaiterCount &&
           request_time_ - queue.waiters.front().lock->request_time_ > kMaxQueueAge;
  });
}

Task<bool> KeyLock::WaitUntilGranted(MonotonicTime deadline) {
  while (!is_granted()) {
    if (!co_await granted_.Wait(deadline)) break;
  }
  co_return is_granted();
}

}  // namespace pinkv
