// Releases the effects of a copy's transactions once these are committed, in commit order.
//
// An effect runs at most once, and never unless its transaction is committed. If the copy cannot
// learn the outcome, as after a failure of its store, the effect is dropped.
#pragma once

#include <list>
#include <optional>
#include <vector>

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

 private:
  struct Entry {
    std::vector<CommitEffect> effects;
    std::optional<ReplyBarrier> barrier;
  };

  bool IsPending(const Entry& entry) const;
  // Runs only while `entries_` is not empty.
  Task<> ReleaseEntries();

  ServedCopy* const copy_;
  std::list<Entry> entries_;
  uint64_t released_count_ = 0;  // Of entries, including the dropped ones.
  Notifier released_;
  TaskScope scope_;
};

}  // namespace pinkv
