// Releases the effects of a copy's transactions once these are committed, in commit order.
//
// An effect runs at most once, and never unless its transaction is committed. If the copy cannot
// learn the outcome, as after a failure of its store, the effect is dropped.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <list>
#include <optional>
#include <vector>

#include "base/units.h"
#include "runtime/async/synchronization.h"
#include "server/execution/served_copy.h"
#include "storage/store/commit_effect.h"

namespace pinkv {

class EffectQueue {
 public:
  // `copy` is null on the seed port, which has no transactions.
  EffectQueue(Executor& executor, ServedCopy* copy)
      : copy_(copy), released_(executor), scope_(executor) {}

  // Call it in the step that commits the transaction. A read on a replica has no `barrier`.
  void AddEffects(std::vector<CommitEffect> effects, std::optional<ReplyBarrier> barrier);
  // Returns once the effects of every transaction that is committed by now have run.
  Task<> WaitForCommittedEffects();
  bool empty() const { return entries_.empty(); }

  // The effect that holds a message owns the result, which ends the charge.
  auto ChargeMessage(uint64_t size_bytes) {
    message_bytes_ += size_bytes;
    return absl::Cleanup([this, size_bytes] { message_bytes_ -= size_bytes; });
  }
  // While true, no transaction with effects may commit. Messages are not in the log, so nothing
  // else bounds them while commits stall.
  bool IsFull() const { return !entries_.empty() && message_bytes_ > kMaxMessageBytes; }

 private:
  static constexpr uint64_t kMaxMessageBytes = 128 * kMiB;

  struct Entry {
    std::vector<CommitEffect> effects;
    std::optional<ReplyBarrier> barrier;
  };

  bool IsPending(const Entry& entry) const;
  // Runs only while `entries_` is not empty.
  Task<> ReleaseEntries();

  ServedCopy* const copy_;
  uint64_t message_bytes_ = 0;  // Of running transactions too.
  std::list<Entry> entries_;
  uint64_t released_count_ = 0;  // Of entries, including the dropped ones.
  Notifier released_;
  TaskScope scope_;
};

}  // namespace pinkv
