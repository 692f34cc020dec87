#include "store/key_locks.h"

#include <algorithm>

namespace pinkv {

bool KeyLockTable::IsAvailable(SlotId slot, std::span<const Key> keys, LockMode mode) const {
  return std::ranges::all_of(keys, [&](const Key& key) {
    const auto entry = queues_.find(ObjectId::ForKey(slot, key.digest));
    return entry == queues_.end() ||
           (entry->second.waiters.empty() && entry->second.IsCompatible(mode));
  });
}

void KeyLockTable::AddClaim(Claim& claim) {
  Queue& queue = queues_[claim.key];
  queue.waiters.push_back(claim);
  GrantWaiters(queue);
}

void KeyLockTable::RemoveClaim(Claim& claim) {
  const auto entry = queues_.find(claim.key);
  Queue& queue = entry->second;
  if (claim.is_linked()) {
    claim.unlink();
  } else {
    --queue.holder_count;
  }
  GrantWaiters(queue);
  if (queue.holder_count == 0) queues_.erase(entry);
}

void KeyLockTable::GrantWaiters(Queue& queue) {
  while (!queue.waiters.empty()) {
    KeyLock& lock = *queue.waiters.front().lock;
    if (!queue.IsCompatible(lock.mode_)) return;
    queue.waiters.pop_front();
    queue.held_mode = lock.mode_;
    ++queue.holder_count;
    if (--lock.waiting_count_ == 0) lock.granted_.NotifyAll();
  }
}

KeyLock::KeyLock(Executor& executor, KeyLockTable& table, SlotId slot, std::span<const Key> keys,
                 LockMode mode)
    : table_(table), mode_(mode), granted_(executor) {
  claims_.reserve(keys.size());
  ObjectSet distinct_keys;
  for (const Key& key : keys) {
    const ObjectId id = ObjectId::ForKey(slot, key.digest);
    if (keys.size() == 1 || distinct_keys.insert(id).second) claims_.push_back({{}, id, this});
  }
  waiting_count_ = claims_.size();
  for (KeyLockTable::Claim& claim : claims_) table_.AddClaim(claim);
}

KeyLock::~KeyLock() {
  for (KeyLockTable::Claim& claim : claims_) table_.RemoveClaim(claim);
}

Task<> KeyLock::WaitUntilGranted() {
  while (!is_granted()) co_await granted_.Wait();
}

}  // namespace pinkv
