#include "cluster/sync/sync_planner.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 3s;
// A source that has delivered data gets half the duration of that attempt to come back. It gets at
// least this long if the group is the whole sync, or if the duration is unknown.
constexpr Duration kSourceChangeDelay = 30s;
// A source that has delivered nothing is avoided for this multiple of the time that it has cost.
constexpr int kAvoidanceFactor = 10;
constexpr Duration kMinAvoidanceTime = 5s;
// A remainder below this fraction of a group is not worth a lease of its own.
constexpr uint64_t kMinRemainderDivisor = 4;
constexpr uint64_t kGroupGrowthDivisor = 8;
// A short download is a poor sample of the two rates.
constexpr double kMaxGroupGrowthFactor = 4;

uint64_t SumSlotBytes(const SlotSet& slots, std::span<const uint64_t> slot_bytes) {
  uint64_t byte_count = 0;
  for (const auto [first, last] : slots.ranges()) {
    byte_count +=
        std::reduce(slot_bytes.begin() + first.value, slot_bytes.begin() + last.value + 1);
  }
  return byte_count;
}

const SyncSource* FindSource(const SyncView& view, CopyId copy) {
  const auto source = std::ranges::find(view.sources, copy, &SyncSource::copy);
  return source == view.sources.end() ? nullptr : &*source;
}

bool IsEligible(const SyncView& view, CopyId copy) {
  const SyncSource* source = FindSource(view, copy);
  return source != nullptr && source->is_eligible;
}

}  // namespace

SlotSet SelectSlotGroup(const SlotSet& candidates, std::span<const uint64_t> slot_bytes,
                        uint64_t group_bytes) {
  const uint64_t total_bytes = SumSlotBytes(candidates, slot_bytes);
  uint64_t selected_bytes = 0;
  for (const SlotId slot : candidates.ToVector()) {
    selected_bytes += slot_bytes[slot.value];
    if (selected_bytes < group_bytes) continue;
    if (total_bytes - selected_bytes <= group_bytes / kMinRemainderDivisor) break;
    return candidates & SlotSet(SlotId{0}, slot);
  }
  return candidates;
}

void SyncPlanner::SetSlotSizes(std::vector<uint64_t> slot_bytes, GroupSizeLimits limits) {
  slot_bytes_ = std::move(slot_bytes);
  limits_ = limits;
  limits_.min_bytes = std::min(limits.min_bytes, limits.max_bytes);
  group_bytes_ = std::clamp(group_bytes_, limits_.min_bytes, limits_.max_bytes);
}

uint64_t SyncPlanner::CountBytes(const SlotSet& slots) const {
  return has_slot_sizes() ? SumSlotBytes(slots, slot_bytes_) : 0;
}

size_t SyncPlanner::CountGroups(GroupState state) const {
  return std::ranges::count_if(groups_,
                               [&](const auto& group) { return group && group->state == state; });
}

SlotSet SyncPlanner::FindUnassignedSlots(const SlotSet& missing_slots) const {
  SlotSet slots = missing_slots;
  for (const std::optional<SlotGroup>& group : groups_) {
    if (group) slots = slots - group->slots;
  }
  return slots;
}

LogAddress SyncPlanner::GetApplyLimit() const {
  LogAddress limit{UINT64_MAX};
  for (const std::optional<SlotGroup>& group : groups_) {
    if (!group || group->state == GroupState::kInstalled ||
        group->state == GroupState::kSuspended) {
      continue;
    }
    limit = std::min(limit, group->cut);
  }
  return limit;
}

std::optional<CancelReason> SyncPlanner::FindCancelReason(size_t index,
                                                          const SyncView& view) const {
  const SlotGroup& group = groups_.at(index).value();
  // Only a new log moves the cursor beyond the limit.
  if (view.cursor > group.cut) return CancelReason::kCursorPassedCut;
  // The primary demotes a silent copy long before the download times out.
  if (!IsEligible(view, group.source) && group.received_bytes == 0 &&
      view.now - group.start_time >= kPeerTimeout &&
      (!AwaitsSource(group, view) || FindIndexForNewGroup(view))) {
    return CancelReason::kSourceSilent;
  }
  if (WouldIdleSourceBeFaster(group, view)) return CancelReason::kSourceSlow;
  return std::nullopt;
}

// A slow group ends the sync late, and meanwhile keeps the groups with later cuts from installing.
bool SyncPlanner::WouldIdleSourceBeFaster(const SlotGroup& group, const SyncView& view) const {
  if (CountGroups(GroupState::kDownloading) >= view.max_download_count ||
      FindIndexForNewGroup(view)) {
    return false;
  }
  const SyncSource* other = ChooseSource(view);
  if (other == nullptr || GetSourceState(other->copy).bytes_per_second == 0) return false;
  const auto group_bytes = static_cast<double>(CountBytes(group.slots));
  const double other_seconds = group_bytes / GetSourceState(other->copy).bytes_per_second;
  const double seconds = ToFractionalSeconds(view.now - group.start_time);
  if (seconds < std::max(other_seconds, ToFractionalSeconds(kPeerTimeout))) return false;
  return group.received_bytes == 0 ||
         seconds * static_cast<double>(group.missing_bytes) >
             2 * other_seconds * static_cast<double>(group.received_bytes);
}

void SyncPlanner::RestoreGroup(size_t index, const SlotSet& slots, CopyId source,
                               MonotonicTime now) {
  groups_.at(index) = {.slots = FindUnassignedSlots(slots),
                       .source = source,
                       .source_deadline = now + kSourceChangeDelay};
}

std::optional<size_t> SyncPlanner::StartGroup(const SyncView& view) {
  if (CountGroups(GroupState::kDownloading) >= view.max_download_count) return std::nullopt;
  const SyncSource* source = ChooseSource(view);
  const std::optional<size_t> new_index =
      source != nullptr ? FindIndexForNewGroup(view) : std::nullopt;
  for (size_t index = 0; index < groups_.size(); ++index) {
    std::optional<SlotGroup>& group = groups_[index];
    if (!group || group->state != GroupState::kSuspended) continue;
    group->slots = group->slots & view.missing_slots;
    if (group->slots.empty()) {
      group.reset();
    } else if (!AwaitsSource(*group, view)) {
      if (source != nullptr) return BeginAttempt(index, source->copy, view);
    } else if (IsIdle(group->source, view.now) &&
               (!new_index ||
                (IsEligible(view, group->source) && !IsAvoided(group->source, view.now)))) {
      return BeginAttempt(index, group->source, view);
    }
  }
  if (!new_index) return std::nullopt;
  groups_.at(*new_index) = {
      .slots = SelectSlots(FindUnassignedSlots(view.missing_slots), source->copy, view)};
  return BeginAttempt(*new_index, source->copy, view);
}

size_t SyncPlanner::BeginAttempt(size_t index, CopyId source, const SyncView& view) {
  // A lower cut would delay the groups that only wait for the cursor.
  LogAddress cut = view.cursor;
  for (const std::optional<SlotGroup>& other : groups_) {
    if (other && other->state == GroupState::kDownloaded) cut = std::max(cut, other->cut);
  }
  SlotGroup& group = groups_.at(index).value();
  if (group.is_too_large && has_slot_sizes()) {
    group_bytes_ = std::clamp(CountBytes(group.slots) / 2, limits_.min_bytes, group_bytes_);
  }
  if (group.is_too_large || source != group.source) {
    group.slots = SelectSlots(group.slots, source, view);
  }
  group = {.slots = std::move(group.slots),
           .source = source,
           .state = GroupState::kDownloading,
           .cut = cut,
           .source_deadline = source == group.source ? group.source_deadline : MonotonicTime{},
           .start_time = view.now,
           .start_commit_address = view.commit_address};
  return index;
}

void SyncPlanner::RecordOffer(size_t index, LogAddress cut) {
  SlotGroup& group = groups_.at(index).value();
  group.cut = std::max(group.cut, cut);
}

void SyncPlanner::RecordProgress(size_t index, uint64_t received_bytes, uint64_t missing_bytes) {
  SlotGroup& group = groups_.at(index).value();
  group.received_bytes = received_bytes;
  group.missing_bytes = missing_bytes;
}

void SyncPlanner::RecordDownload(size_t index, const SyncView& view) {
  SlotGroup& group = groups_.at(index).value();
  group.state = GroupState::kDownloaded;
  sources_[group.source] = {
      .bytes_per_second = static_cast<double>(group.received_bytes) /
                          ToFractionalSeconds(view.now - group.start_time + 1ms),
      .safe_group_bytes = EstimateSafeGroupBytes(group, view)};
  if (!has_slot_sizes()) return;
  group_bytes_ += std::min(group_bytes_ / kGroupGrowthDivisor, limits_.max_bytes - group_bytes_);
}

// The garbage that a lease pins follows the writes during it, and not the size of its group.
uint64_t SyncPlanner::EstimateSafeGroupBytes(const SlotGroup& group, const SyncView& view) const {
  const uint64_t logged_bytes =
      view.commit_address - std::min(view.commit_address, group.start_commit_address);
  const double factor = std::min(
      static_cast<double>(limits_.max_logged_bytes) / static_cast<double>(logged_bytes + 1),
      kMaxGroupGrowthFactor);
  return static_cast<uint64_t>(factor * static_cast<double>(group.received_bytes));
}

void SyncPlanner::RecordFailure(size_t index, GroupFailure failure, MonotonicTime now,
                                uint64_t random) {
  SlotGroup& group = groups_.at(index).value();
  SourceState& source = sources_[group.source];
  const Duration duration = now - group.start_time;
  group.state = GroupState::kSuspended;
  group.is_too_large = failure == GroupFailure::kTooLarge;
  if (failure == GroupFailure::kAbandoned) group.source_deadline = now;
  if (group.received_bytes > 0 && failure != GroupFailure::kAbandoned) {
    const Duration min_delay = group.slots == SlotSet::All() ? kSourceChangeDelay : kPeerTimeout;
    group.source_deadline = now + std::max(min_delay, duration / 2);
    source.retry_delay = kMinRetryDelay;
    source.avoidance_end = {};
  } else {
    source.retry_delay = std::clamp(2 * source.retry_delay, kMinRetryDelay, kMaxRetryDelay);
    // A lease can be revoked while the copy still verifies the files that it has from that source.
    const bool is_resuming = group.is_too_large && now < group.source_deadline;
    if (!is_resuming)
      source.avoidance_end = now + std::max(kMinAvoidanceTime, kAvoidanceFactor * duration);
  }
  source.retry_time = now + source.retry_delay + Duration(random % source.retry_delay.count());
}

SyncPlanner::SourceState SyncPlanner::GetSourceState(CopyId copy) const {
  const auto entry = sources_.find(copy);
  return entry == sources_.end() ? SourceState{} : entry->second;
}

bool SyncPlanner::IsIdle(CopyId copy, MonotonicTime now) const {
  return now >= GetSourceState(copy).retry_time &&
         std::ranges::none_of(groups_, [&](const auto& group) {
           return group && group->source == copy && group->state == GroupState::kDownloading;
         });
}

bool SyncPlanner::IsAvoided(CopyId copy, MonotonicTime now) const {
  return now < GetSourceState(copy).avoidance_end;
}

// An avoided source is the last resort, and those take turns.
const SyncSource* SyncPlanner::ChooseSource(const SyncView& view) const {
  const bool is_downloading = CountGroups(GroupState::kDownloading) > 0;
  const SyncSource* best = nullptr;
  for (const SyncSource& source : view.sources) {
    if (!source.is_eligible) continue;
    if (!IsAvoided(source.copy, view.now)) {
      if (IsIdle(source.copy, view.now)) return &source;
      // It has just been interrupted, and resumes shortly.
      if (!is_downloading) return nullptr;
    } else if (!is_downloading && (best == nullptr || GetSourceState(source.copy).retry_time <
                                                          GetSourceState(best->copy).retry_time)) {
      best = &source;
    }
  }
  return best != nullptr && IsIdle(best->copy, view.now) ? best : nullptr;
}

bool SyncPlanner::AwaitsSource(const SlotGroup& group, const SyncView& view) {
  const SyncSource* source = FindSource(view, group.source);
  return source != nullptr && view.now < group.source_deadline &&
         (source->may_return || group.received_bytes > 0);
}

std::optional<size_t> SyncPlanner::FindIndexForNewGroup(const SyncView& view) const {
  const auto unused = std::ranges::find_if(groups_, [](const auto& group) { return !group; });
  if (unused == groups_.end() || FindUnassignedSlots(view.missing_slots).empty())
    return std::nullopt;
  return unused - groups_.begin();
}

SlotSet SyncPlanner::SelectSlots(const SlotSet& candidates, CopyId source,
                                 const SyncView& view) const {
  if (!has_slot_sizes()) return candidates;
  const uint64_t source_bytes =
      std::max(limits_.initial_bytes, GetSourceState(source).safe_group_bytes);
  const uint64_t max_bytes =
      view.is_repair ? std::min(group_bytes_, limits_.max_repair_bytes) : group_bytes_;
  return SelectSlotGroup(candidates, slot_bytes_, std::min(source_bytes, max_bytes));
}

}  // namespace pinkv
