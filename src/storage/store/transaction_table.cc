#include "storage/store/transaction_table.h"

#include <algorithm>

namespace pinkv {

constexpr size_t kMaxUnindexedKeyCount = 32;
// Bounds the memory of ScriptState::used_keys, which is not charged.
constexpr size_t kMaxUsedKeyCount = 1024;

bool TransactionEntry::HasKey(const KeyDigest& digest) {
  if (CoversSlot(keys)) return false;
  if (added_keys || keys.size() > kMaxUnindexedKeyCount) {
    return IndexKeys().ids.contains(ObjectId::ForKey(slot, digest));
  }
  return std::ranges::find(keys, digest, &Key::digest) != keys.end();
}

AddedKeys& TransactionEntry::IndexKeys() {
  if (!added_keys) {
    added_keys = std::make_unique<AddedKeys>();
    added_keys->keys.assign(keys.begin(), keys.end());
    for (const Key& key : keys) added_keys->ids.insert(ObjectId::ForKey(slot, key.digest));
  }
  return *added_keys;
}

Task<Status> TransactionTable::WaitForAdmission(TransactionEntry& entry) {
  while (true) {
    const SlotAccess access = core_.slots.GetAccess(entry.slot);
    if (access == SlotAccess::kNotOwned || core_.failure) {
      entry.lock.reset();
      co_return MakeError(ErrorCode::kUnavailable, "this shard copy does not serve slot {}",
                          entry.slot);
    }
    if (access == SlotAccess::kLost) {
      entry.lock.reset();
      co_return MakeLostSlotsError(SlotSet(entry.slot));
    }
    LockSuspendedTransaction();
    // The lock comes first and is kept during a hold, which preserves the arrival order.
    if (!entry.lock || entry.lock->mode() != GetLockMode(entry.mode)) RequestLock(entry);
    if (!entry.lock->is_granted()) {
      // The requests on a held slot wait for its handoff, and not for each other.
      const bool is_limited = entry.is_lock_wait_limited && access != SlotAccess::kHeld;
      const MonotonicTime now = core_.runtime.Now();
      if ((is_limited && entry.lock->IsInOverloadedQueue()) ||
          !co_await entry.lock->WaitUntilGranted(is_limited ? now + kLockTimeout : kNoDeadline)) {
        entry.lock.reset();
        co_return MakeError(ErrorCode::kTimeout, "a key of slot {} stays locked", entry.slot);
      }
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
  if (!entry.lock) RequestLock(entry);
  if (entry.lock->covers_slot()) return true;
  const Key key{.digest = digest};
  const LockMode mode = entry.lock->mode();
  AddedKeys& added = entry.IndexKeys();
  added.keys.push_back(key);
  entry.keys = added.keys;
  if (CoversSlot(added.keys) || !entry.lock->is_granted() ||
      !locks_.IsKeyAvailable(entry.slot, key, mode)) {
    added.lacks_lock = entry.is_aborted = true;
    return false;
  }
  added.ids.insert(ObjectId::ForKey(entry.slot, digest));
  added.locks.emplace_back(core_.runtime, locks_, entry.slot, std::span(&key, 1), mode);
  return true;
}

void TransactionTable::End(TransactionEntry& entry) {
  entry.unlink();
  if (std::exchange(entry.script, nullptr)) std::erase(scripts_, &entry);
  if (!scripts_.empty() && !entry.is_aborted) RecordUsedKeys(entry);
  entry.added_keys.reset();
  entry.lock.reset();
  if (is_draining_ && running_.empty()) FinishDraining();
  changed_.NotifyAll();
}

void TransactionTable::AddScript(TransactionEntry& entry, UnixMillis time) {
  if (entry.script) return;
  entry.script = std::make_unique<ScriptState>();
  entry.script->unheld_time = time;
  // The writes of an earlier suspension were not recorded.
  entry.script->has_added_changed_key = time > entry.now;
  entry.script->has_unrecorded_keys = time > entry.now;
  scripts_.push_back(&entry);
}

bool TransactionTable::IsAliveForScript(SlotId slot, UnixMillis deadline) const {
  return std::ranges::any_of(scripts_, [&](const TransactionEntry* entry) {
    return entry->slot == slot && entry->now < deadline;
  });
}

void TransactionTable::RecordWrite(ObjectId id) {
  for (TransactionEntry* entry : scripts_) {
    if (entry->slot == id.GetSlot() && entry->mode == TransactionMode::kReadOnly) {
      entry->script->changed_objects.insert(id);
    }
  }
}

void TransactionTable::RecordExpiredKey(ObjectId id, UnixMillis deadline) {
  for (TransactionEntry* entry : scripts_) {
    if (entry->slot == id.GetSlot() && entry->mode == TransactionMode::kReadWrite &&
        entry->now < deadline) {
      entry->script->changed_objects.insert(id);
    }
  }
}

void TransactionTable::RecordUsedKeys(const TransactionEntry& entry) {
  for (TransactionEntry* running : scripts_) {
    if (running->slot != entry.slot || running->mode != TransactionMode::kReadWrite) continue;
    ScriptState& script = *running->script;
    script.has_unrecorded_keys |= script.used_keys.size() + entry.keys.size() > kMaxUsedKeyCount;
    if (script.has_unrecorded_keys) continue;
    for (const Key& key : entry.keys) {
      script.used_keys.insert(ObjectId::ForKey(entry.slot, key.digest));
    }
  }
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

TransactionSummary TransactionTable::SummarizeTransactions(const SlotSet& slots) const {
  TransactionSummary summary;
  for (const TransactionEntry& entry : running_) {
    if (!slots.Contains(entry.slot)) continue;
    summary.slots = summary.slots | SlotSet(entry.slot);
    summary.oldest_start_time = std::min(summary.oldest_start_time, entry.now);
  }
  return summary;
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
