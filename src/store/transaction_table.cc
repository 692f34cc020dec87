#include "store/transaction_table.h"

#include <algorithm>

namespace pinkv {

bool TransactionEntry::HasKey(const KeyDigest& digest) const {
  if (added_keys) return added_keys->ids.contains(ObjectId::ForKey(slot, digest));
  return std::ranges::find(keys, digest, &Key::digest) != keys.end();
}

Task<Status> TransactionTable::WaitForAdmission(TransactionEntry& entry) {
  while (true) {
    const SlotAccess access = core_.slots.GetAccess(entry.slot);
    if (access == SlotAccess::kNotOwned || core_.failure) {
      entry.lock.reset();
      co_return MakeError(ErrorCode::kUnavailable, "this shard copy does not serve slot {}",
                          entry.slot);
    }
    LockSuspendedTransaction();
    // The lock comes first and is kept during a hold, which preserves the arrival order.
    if (!entry.lock || entry.lock->mode() != GetLockMode(entry.mode)) RequestLock(entry);
    if (!entry.lock->is_granted()) {
      co_await entry.lock->WaitUntilGranted();
    } else if (access == SlotAccess::kHeld) {
      co_await core_.state_changed.Wait();
    } else if (!IsAdmitting()) {
      co_await changed_.Wait();
    } else {
      co_return Status{};
    }
  }
}

bool TransactionTable::TryAddKey(TransactionEntry& entry, const KeyDigest& digest) {
  LockSuspendedTransaction();
  const Key key{.digest = digest};
  const LockMode mode = entry.lock->mode();
  if (!locks_.IsAvailable(entry.slot, {&key, 1}, mode)) return false;
  if (!entry.added_keys) {
    entry.added_keys = std::make_unique<AddedKeys>();
    entry.added_keys->keys.assign(entry.keys.begin(), entry.keys.end());
    for (const Key& initial_key : entry.keys) {
      entry.added_keys->ids.insert(ObjectId::ForKey(entry.slot, initial_key.digest));
    }
  }
  AddedKeys& added = *entry.added_keys;
  added.keys.push_back(key);
  added.ids.insert(ObjectId::ForKey(entry.slot, digest));
  added.locks.emplace_back(core_.runtime, locks_, entry.slot, std::span(&key, 1), mode);
  entry.keys = added.keys;
  return true;
}

void TransactionTable::End(TransactionEntry& entry) {
  entry.unlink();
  entry.added_keys.reset();
  entry.lock.reset();
  if (is_draining_ && running_.empty()) FinishDraining();
  changed_.NotifyAll();
}

void TransactionTable::SetAdmissionPaused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) && !is_paused) changed_.NotifyAll();
}

void TransactionTable::AbortTransactions(const SlotSet& slots) {
  // The lock mode depends on the role, which the caller may be about to change.
  LockSuspendedTransaction();
  for (TransactionEntry& entry : running_) {
    if (slots.Contains(entry.slot)) entry.is_aborted = true;
  }
}

void TransactionTable::AbortAndDrain() {
  AbortTransactions(SlotSet::All());
  is_draining_ = true;
  if (running_.empty()) FinishDraining();
  changed_.NotifyAll();
}

bool TransactionTable::HasTransactions(const SlotSet& slots) const {
  return std::ranges::any_of(
      running_, [&](const TransactionEntry& entry) { return slots.Contains(entry.slot); });
}

Task<> TransactionTable::WaitForTransactions(SlotSet slots) {
  while (HasTransactions(slots)) co_await changed_.Wait();
}

void TransactionTable::RequestLock(TransactionEntry& entry) {
  entry.lock.emplace(core_.runtime, locks_, entry.slot, entry.keys, GetLockMode(entry.mode));
}

void TransactionTable::FinishDraining() {
  is_draining_ = false;
  if (core_.ranges) core_.ranges->DiscardStagedRecords();
}

}  // namespace pinkv
