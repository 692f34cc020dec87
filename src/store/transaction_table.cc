#include "store/transaction_table.h"

#include <algorithm>

namespace pinkv {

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

void TransactionTable::End(TransactionEntry& entry) {
  entry.unlink();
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
