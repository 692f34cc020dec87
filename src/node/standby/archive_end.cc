#include "node/standby/archive_end.h"

#include <algorithm>

namespace pinkv::standby {

using archive::LogSpan;
using archive::SpanOrigin;

namespace {

// Whether the log of `slot` is unbroken from the span before `index` into that at `index`.
bool ContinuesSlot(const std::vector<LogSpan>& spans, size_t index, SlotId slot) {
  return spans[index].origin == SpanOrigin::kContinued &&
         spans[index - 1].owned_slots.Contains(slot) && spans[index].owned_slots.Contains(slot) &&
         !spans[index].replaced_slots.Contains(slot);
}

// The index of the span that begins with the slot's handoff, if its log is unbroken from `position`
// to a handoff.
std::optional<size_t> FindNextHandoff(const std::vector<LogSpan>& spans, SlotId slot,
                                      const LogPosition& position) {
  const auto current = std::ranges::find_if(spans, [&](const LogSpan& span) {
    return span.owned_slots.Contains(slot) && span.begin.position <= position &&
           position <= span.end.position;
  });
  auto index = static_cast<size_t>(current - spans.begin()) + 1;
  while (index < spans.size() && ContinuesSlot(spans, index, slot)) ++index;
  if (index >= spans.size()) return std::nullopt;
  const LogSpan& next = spans[index];
  if (!next.handoff || !next.handoff->slots.Contains(slot)) return std::nullopt;
  return index;
}

}  // namespace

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

SlotSet ArchiveEnd::ListLostSlots() const {
  SlotSet slots;
  for (const archive::RestorePlan& plan : plans_) {
    const auto& snapshot = catalog_.shards.at(plan.shard).snapshots.at(plan.snapshot);
    slots = slots | (plan.slots & snapshot.lost_slots);
  }
  return slots;
}

const archive::RestorePlan* ArchiveEnd::FindPlan(SlotId slot) const {
  const auto plan = std::ranges::find_if(plans_, [&](const archive::RestorePlan& candidate) {
    return candidate.slots.Contains(slot);
  });
  return plan != plans_.end() ? &*plan : nullptr;
}

bool ArchiveEnd::HasLaterState(SlotId slot, ShardId shard, const archive::LogPoint& end) const {
  const archive::RestorePlan* plan = FindPlan(slot);
  if (plan == nullptr) return false;
  const archive::LogPiece& piece = plan->pieces.back();
  if (piece.shard == shard) return piece.end.position > end.position;
  return plan->time > end.time &&
         catalog_.shards.at(piece.shard).spans.back().owned_slots.Contains(slot);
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
  while (first > 0 && ContinuesSlot(spans, first, slot)) --first;
  if (position.point.position < spans[first].begin.position) {
    // A slot that has left and returned reaches them only through the logs of its other owners.
    const std::optional<size_t> handoff = FindNextHandoff(spans, slot, position.point.position);
    if (!handoff) return Continuation::kLog;
    end = *handoff;
  }
  if (end < spans.size() &&
      (!spans[end].handoff || activations_.contains(spans[end].handoff->id))) {
    return Continuation::kLog;
  }
  return HasLaterState(slot, position.shard, spans[end - 1].end) ? Continuation::kSnapshot
                                                                 : Continuation::kNone;
}

}  // namespace pinkv::standby
