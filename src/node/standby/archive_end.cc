#include "node/standby/archive_end.h"

#include <algorithm>

namespace pinkv::standby {

using archive::LogSpan;
using archive::SpanOrigin;

bool IsImprovement(const archive::Catalog& catalog, const archive::RestorePlan& plan,
                   const StandbyPosition& position) {
  const archive::LogPoint& end = plan.pieces.back().end;
  const archive::LogPoint& log_end = catalog.shards.at(plan.pieces.back().shard).spans.back().end;
  return (end.sequence == log_end.sequence && end.position == log_end.position) ||
         plan.time > position.point.time;
}

ArchiveEnd::ArchiveEnd(const archive::Catalog& catalog)
    : catalog_(catalog), plans_(archive::Timeline(catalog).PlanLatestStates(SlotSet::All())) {
  for (const auto& [id, shard] : catalog.shards) {
    for (const LogSpan& span : shard.spans) {
      if (span.activation) activations_.insert(span.activation->id);
    }
  }
}

const archive::RestorePlan* ArchiveEnd::FindPlan(SlotId slot) const {
  const auto plan = std::ranges::find_if(plans_, [&](const archive::RestorePlan& candidate) {
    return candidate.slots.Contains(slot);
  });
  return plan != plans_.end() ? &*plan : nullptr;
}

bool ArchiveEnd::HasLaterOwner(SlotId slot, const StandbyPosition& position,
                               UnixMillis time) const {
  const archive::RestorePlan* plan = FindPlan(slot);
  if (plan == nullptr || plan->time <= time) return false;
  const ShardId owner = plan->pieces.back().shard;
  return owner != position.shard &&
         catalog_.shards.at(owner).spans.back().owned_slots.Contains(slot);
}

Continuation ArchiveEnd::FindContinuation(SlotId slot, const StandbyPosition& position) const {
  if (position.is_outdated) {
    const archive::RestorePlan* plan = FindPlan(slot);
    return plan != nullptr && IsImprovement(catalog_, *plan, position) ? Continuation::kSnapshot
                                                                       : Continuation::kNone;
  }
  const auto shard = catalog_.shards.find(position.shard);
  if (shard == catalog_.shards.end()) return Continuation::kNone;
  const std::vector<LogSpan>& spans = shard->second.spans;
  // The position is newer than the catalog.
  if (spans.empty() || position.point.sequence > spans.back().end.sequence) {
    return Continuation::kNone;
  }
  // The spans from `first` to before `end` are the last ones in which the slot's log is unbroken.
  size_t end = spans.size();
  while (end > 0 && !spans[end - 1].owned_slots.Contains(slot)) --end;
  if (end == 0) return Continuation::kLog;
  size_t first = end - 1;
  while (first > 0 && spans[first].origin == SpanOrigin::kContinued &&
         spans[first - 1].owned_slots.Contains(slot) &&
         !spans[first].replaced_slots.Contains(slot)) {
    --first;
  }
  if (position.point.position < spans[first].begin.position) return Continuation::kLog;
  if (end < spans.size() &&
      (!spans[end].handoff || activations_.contains(spans[end].handoff->id))) {
    return Continuation::kLog;
  }
  return HasLaterOwner(slot, position, spans[end - 1].end.time) ? Continuation::kSnapshot
                                                                : Continuation::kNone;
}

}  // namespace pinkv::standby
