#include "streaming/archive/timeline.h"

#include <algorithm>
#include <map>

#include "streaming/archive/time_text.h"

namespace pinkv::archive {
namespace {

struct SnapshotPoint {
  uint64_t sequence = 0;
  LogPosition cut;
  UnixMillis time = 0;
  SlotSet slots;
};

struct SpanNode {
  ShardId shard;
  LogSpan span;
  bool has_successor = false;            // The next node continues it.
  std::vector<SnapshotPoint> snapshots;  // In log order.
  UnixMillis recovery_time = 0;  // At which the shard's last recovery before it began a history.
};

bool ContainsCut(const LogSpan& span, const LogPosition& cut) {
  return span.begin.position <= cut && cut <= span.end.position &&
         span.begin.position.address <= cut.address && cut.address <= span.end.position.address;
}

void AddSpanNodes(ShardId id, const ShardCatalog& shard, std::vector<SpanNode>& all_nodes) {
  std::vector<SpanNode> nodes;
  UnixMillis recovery_time = 0;
  for (LogSpan& span : MakeTimesMonotonic(shard.spans)) {
    if (!nodes.empty()) nodes.back().has_successor = span.origin == SpanOrigin::kContinued;
    if (span.origin == SpanOrigin::kRecovered) recovery_time = span.begin.time;
    nodes.push_back({id, std::move(span), /*has_successor=*/false, {}, recovery_time});
  }
  for (const auto& [sequence, snapshot] : shard.snapshots) {
    // A cut at a boundary has the slots of the later span.
    const auto node = std::find_if(nodes.rbegin(), nodes.rend(), [&](const SpanNode& candidate) {
      return ContainsCut(candidate.span, snapshot.cut);
    });
    if (node == nodes.rend() || snapshot.slots != node->span.owned_slots) continue;
    node->snapshots.push_back(
        {sequence, snapshot.cut, std::min(snapshot.time, node->span.end.time), snapshot.slots});
  }
  for (SpanNode& node : nodes) {
    std::ranges::sort(node.snapshots, {}, &SnapshotPoint::cut);
    all_nodes.push_back(std::move(node));
  }
}

// The slots of `plan` enter node `index` at `entry`, with their state from `from` on.
struct Walk {
  RestorePlan plan;
  size_t index = 0;
  LogPiece entry;
  size_t next_snapshot = 0;  // Of the node. It ends the walk.
  UnixMillis from = 0;
};

class SpanGraph {
 public:
  explicit SpanGraph(const Catalog& catalog) {
    for (const auto& [id, shard] : catalog.shards) AddSpanNodes(id, shard, nodes_);
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (const auto& activation = nodes_[index].span.activation) {
        activations_.emplace(activation->id, index);
      }
    }
  }

  // Follows the slots of each snapshot until a later snapshot has them.
  void VisitCoverages(const std::function<void(TimeInterval, const RestorePlan&)>& visit) {
    for (size_t index = 0; index < nodes_.size(); ++index) StartWalks(index);
    while (!walks_.empty()) {
      Walk walk = std::move(walks_.back());
      walks_.pop_back();
      const SpanNode& node = nodes_[walk.index];
      const bool meets_snapshot = walk.next_snapshot < node.snapshots.size();
      // Later batches may have the same time as the last one.
      const UnixMillis end_time =
          meets_snapshot ? node.snapshots[walk.next_snapshot].time : node.span.end.time;
      walk.plan.pieces.push_back(walk.entry);
      if (node.span.has_known_times && walk.from < end_time) {
        visit({walk.from, end_time - 1}, walk.plan);
      }
      walk.from = std::max(walk.from, end_time);
      // No real chain is longer, and a forged one may have a cycle.
      const bool is_cyclic = walk.plan.pieces.size() > nodes_.size();
      if (!meets_snapshot && node.has_successor && !is_cyclic) ContinueWalk(walk);
    }
  }

 private:
  void StartWalks(size_t index) {
    const SpanNode& node = nodes_[index];
    for (size_t next_snapshot = 1; const SnapshotPoint& snapshot : node.snapshots) {
      const LogPoint begin{node.span.begin.sequence, snapshot.cut, snapshot.time};
      walks_.push_back({.plan = {snapshot.slots, node.shard, snapshot.sequence},
                        .index = index,
                        .entry = {node.shard, begin, node.span.end},
                        .next_snapshot = next_snapshot++,
                        .from = snapshot.time});
    }
  }

  void ContinueWalk(const Walk& walk) {
    const LogSpan& next = nodes_[walk.index + 1].span;
    EnterNode(walk, walk.index + 1, next.owned_slots - next.replaced_slots, std::nullopt);
    if (!next.handoff) return;
    // A target that was recovered may have activated the slots twice. The second activation lacks
    // the writes of the times before that recovery.
    const auto [begin, end] = activations_.equal_range(next.handoff->id);
    for (auto activation = begin; activation != end; ++activation) {
      const LogSpan& target = nodes_[activation->second].span;
      EnterNode(walk, activation->second,
                (next.handoff->slots & target.activation->slots) - target.replaced_slots,
                target.expiry_state);
    }
  }

  void EnterNode(const Walk& walk, size_t index, SlotSet slots,
                 std::optional<ExpiryState> expiry_state) {
    slots = slots & walk.plan.slots;
    if (slots.empty()) return;
    const SpanNode& node = nodes_[index];
    walks_.push_back(
        {.plan = walk.plan,
         .index = index,
         .entry = {node.shard, node.span.begin, node.span.end, std::move(expiry_state)},
         .from = std::max(walk.from, node.recovery_time)});
    walks_.back().plan.slots = std::move(slots);
  }

  std::vector<SpanNode> nodes_;
  std::multimap<ImportId, size_t> activations_;
  std::vector<Walk> walks_;
};

std::string DescribeNearestTimes(const std::vector<TimeInterval>& intervals, UnixMillis time) {
  const auto later = std::ranges::upper_bound(intervals, time, {}, &TimeInterval::from);
  if (later == intervals.begin()) {
    return fmt::format("the earliest restorable time is {}", FormatTime(later->from));
  }
  const std::string earlier = FormatTime(std::prev(later)->until);
  if (later == intervals.end()) return fmt::format("the latest restorable time is {}", earlier);
  return fmt::format("it is in a gap, and the nearest restorable times are {} and {}", earlier,
                     FormatTime(later->from));
}

}  // namespace

std::vector<LogSpan> MakeTimesMonotonic(std::vector<LogSpan> spans) {
  UnixMillis max_time = INT64_MAX;
  for (auto span = spans.rbegin(); span != spans.rend(); ++span) {
    span->end.time = std::min(span->end.time, max_time);
    max_time = span->begin.time = std::min(span->begin.time, max_time);
  }
  return spans;
}

Timeline::Timeline(const Catalog& catalog) {
  UnixMillis min_log_time = INT64_MIN;
  for (const auto& [name, deletions] : catalog.announcements) {
    min_log_time = std::max(min_log_time, deletions.min_log_time);
  }
  const auto is_announced = [&](const LogPiece& piece) { return piece.begin.time < min_log_time; };
  SpanGraph(catalog).VisitCoverages([&](TimeInterval interval, const RestorePlan& plan) {
    if (std::ranges::none_of(plan.pieces, is_announced)) coverages_.push_back({interval, plan});
  });
  std::ranges::sort(coverages_, std::greater(),
                    [](const Coverage& coverage) { return coverage.interval.from; });
}

std::vector<TimeInterval> Timeline::ListIntervals(const SlotSet& slots) const {
  std::map<UnixMillis, std::vector<std::pair<SlotSet, int>>> changes;
  for (const auto& [interval, plan] : coverages_) {
    changes[interval.from].emplace_back(plan.slots & slots, 1);
    changes[interval.until + 1].emplace_back(plan.slots & slots, -1);
  }
  std::vector<int> coverage_counts(kSlotCount);
  size_t missing_count = slots.size();
  std::vector<TimeInterval> intervals;
  for (const auto& [time, slot_changes] : changes) {
    const bool was_complete = missing_count == 0;
    for (const auto& [changed_slots, change] : slot_changes) {
      for (const SlotId slot : changed_slots.ToVector()) {
        int& count = coverage_counts[slot.value];
        if (count == 0) --missing_count;
        count += change;
        if (count == 0) ++missing_count;
      }
    }
    if (!was_complete && missing_count == 0) intervals.push_back({time, time});
    if (was_complete && missing_count > 0) intervals.back().until = time - 1;
  }
  return intervals;
}

std::vector<RestorePlan> Timeline::PlanAvailableSlots(const SlotSet& slots, UnixMillis time) const {
  SlotSet remaining = slots;
  std::vector<RestorePlan> plans;
  for (const auto& [interval, plan] : coverages_) {
    if (time < interval.from || time > interval.until || (plan.slots & remaining).empty()) continue;
    plans.push_back({plan.slots & remaining, plan.shard, plan.snapshot, plan.pieces, time});
    remaining = remaining - plan.slots;
  }
  return plans;
}

std::vector<RestorePlan> Timeline::PlanLatestStates(SlotSet slots) const {
  std::vector<Coverage> coverages = coverages_;
  std::ranges::sort(coverages, std::greater(),
                    [](const Coverage& coverage) { return coverage.interval.until; });
  std::vector<RestorePlan> plans;
  for (const auto& [interval, plan] : coverages) {
    if ((plan.slots & slots).empty()) continue;
    plans.push_back({plan.slots & slots, plan.shard, plan.snapshot, plan.pieces, interval.until});
    slots = slots - plan.slots;
  }
  return plans;
}

UnixMillis Timeline::FindOldestNeededTime(UnixMillis time) const {
  UnixMillis min_time = time;
  for (const auto& [interval, plan] : coverages_) {
    if (interval.until < time) continue;
    for (const LogPiece& piece : plan.pieces) min_time = std::min(min_time, piece.begin.time);
  }
  return min_time;
}

Result<std::vector<RestorePlan>> Timeline::PlanRestore(const SlotSet& slots,
                                                       std::optional<UnixMillis> time) const {
  const std::vector<TimeInterval> intervals = ListIntervals(slots);
  if (intervals.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the archive has no time at which all of the slots {} can be restored",
                     slots.ToString());
  }
  if (!time) time = intervals.back().until;
  std::vector<RestorePlan> plans = PlanAvailableSlots(slots, *time);
  SlotSet missing_slots = slots;
  for (const RestorePlan& plan : plans) missing_slots = missing_slots - plan.slots;
  if (missing_slots.empty()) return plans;
  return MakeError(ErrorCode::kInvalidArgument, "the archive cannot restore slots {} to {}: {}",
                   missing_slots.ToString(), FormatTime(*time),
                   DescribeNearestTimes(intervals, *time));
}

std::vector<RestorePlan> PlanBackupRestore(const BackupHeader& backup, const SlotSet& slots) {
  std::vector<RestorePlan> plans;
  for (const BackupPartReference& part : backup.parts) {
    if ((part.slots & slots).empty()) continue;
    plans.push_back({.slots = part.slots & slots,
                     .shard = part.shard,
                     .snapshot = part.snapshot,
                     .time = backup.time});
  }
  return plans;
}

}  // namespace pinkv::archive
