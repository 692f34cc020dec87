#include "server/execution/effect_queue.h"

#include <utility>

namespace pinkv {

void EffectQueue::AddEffects(std::vector<CommitEffect> effects,
                             std::optional<ReplyBarrier> barrier) {
  if (entries_.empty()) scope_.Spawn(ReleaseEntries());
  entries_.push_back({std::move(effects), barrier});
}

Task<> EffectQueue::WaitForCommittedEffects() {
  const uint64_t end_count = released_count_ + entries_.size();
  while (released_count_ < end_count && !IsPending(entries_.front())) co_await released_.Wait();
}

bool EffectQueue::IsPending(const Entry& entry) const {
  return entry.barrier &&
         copy_->replicator.GetBarrierState(*entry.barrier) == BarrierState::kPending;
}

Task<> EffectQueue::ReleaseEntries() {
  Replicator& replicator = copy_->replicator;
  Runtime& runtime = copy_->store.context().runtime;
  while (!entries_.empty()) {
    auto& [effects, barrier] = entries_.front();
    // The wait has a timeout, after which the transaction can still commit.
    while (IsPending(entries_.front())) co_await replicator.WaitForBarrier(*barrier);
    if (barrier && replicator.GetBarrierState(*barrier) != BarrierState::kPassed) effects.clear();
    for (CommitEffect& effect : effects) {
      effect();
      if (runtime.IsTimeSliceOver()) co_await runtime.Yield();
    }
    entries_.pop_front();
    ++released_count_;
    released_.NotifyAll();
  }
}

}  // namespace pinkv
