// Releases the effects of a copy's transactions once these are committed, in commit order.
//
// An effect runs at most once, and never unless its transaction is committed. If the copy cannot
// learn the outcome, as after a failure of its store, the effect is dropped.
#pragma once

#include <list>
#include <optional>
#include <vector>

#include "server/execution/served_copy.h"
#include "storage/store/commit_effect.h"

namespace pinkv {

class EffectQueue {
 public:
  // `copy` is null on the seed port, which has no transactions.
  EffectQueue(Executor& executor, ServedCopy* copy) : copy_(copy), scope_(executor) {}

  // Call it in the step that commits the transaction. A read on a replica has no `barrier`.
  void AddEffects(std::vector<CommitEffect> effects, std::optional<ReplyBarrier> barrier);

 private:
  struct Entry {
    std::vector<CommitEffect> effects;
    std::optional<ReplyBarrier> barrier;
  };

  // Runs only while `entries_` is not empty.
  Task<> ReleaseEntries();

  ServedCopy* const copy_;
  std::list<Entry> entries_;
  TaskScope scope_;
};

}  // namespace pinkv
