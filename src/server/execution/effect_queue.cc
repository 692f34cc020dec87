#include "server/execution/effect_queue.h"

#include <utility>

namespace pinkv {

void EffectQueue::AddEffects(std::vector<CommitEffect> effects,
                             std::optional<ReplyBarrier> barrier) {
  if (entries_.empty()) scope_.Spawn(ReleaseEntries());
  entries_.push_back({std::move(effects), barrier});
}

Task<> EffectQueue::ReleaseEntries() {
  Replicator& replicator = copy_->replicator;
  Runtime& runtime = copy_->store.context().runtime;
  for (; !entries_.empty(); entries_.pop_front()) {
    auto& [effects, barrier] = entries_.front();
    // The wait has a timeout, after which the transaction can still commit.
    while (barrier && replicator.GetBarrierState(*barrier) == BarrierState::kPending) {
      co_await replicator.WaitForBarrier(*barrier);
    }
    if (barrier && replicator.GetBarrierState(*barrier) != BarrierState::kPassed) continue;
    for (CommitEffect& effect : effects) {
      effect();
      if (runtime.IsTimeSliceOver()) co_await runtime.Yield();
    }
  }
}

}  // namespace pinkv
