#include "node/standby/archive_follower.h"

#include <algorithm>

#include "base/logging.h"
#include "base/slot_ranges.h"
#include "node/standby/event_encoder.h"
#include "node/standby/source_time.h"
#include "server/connection/client_session.h"
#include "server/following/session_changes.h"
#include "server/following/source_applier.h"
#include "streaming/changes/change_decoder.h"
#include "streaming/changes/log_follower.h"

namespace pinkv::standby {
namespace {

using changes::LogEvent;
using changes::LogTrack;

constexpr Duration kIdleDelay = 100ms;
constexpr Duration kRetryDelay = 200ms;
// Bounds the log that a new primary reads again for the slots without writes.
constexpr UnixMillis kMaxPositionAgeMillis = 15'000;
constexpr Duration kRefreshInterval = 1s;
constexpr Duration kReportInterval = 250ms;
// After so many consecutive runs, an unreadable log object is taken to be gone.
constexpr int kMaxUnreadableRunCount = 3;

std::optional<UnixMillis> GetMinTime(std::optional<UnixMillis> first, UnixMillis second) {
  return std::min(first.value_or(second), second);
}

// Its slots and their positions change only by its own writes, or else it ends.
class FollowerRun {
 public:
  FollowerRun(StandbyContext& context, int& unreadable_run_count)
      : context_(context),
        runtime_(context.copy.runtime),
        store_(context.copy.store),
        unreadable_run_count_(unreadable_run_count) {}

  // Succeeds if the slots have changed.
  Task<Status> Run() {
    CO_RETURN_IF_ERROR(co_await context_.term.WaitForCommit());
    if (!IsCurrent()) co_return {};
    AddStoredTracks();
    ReportProgress();
    const Status status = co_await ReadEvents();
    if (!IsCurrent()) co_return {};
    if (status || !has_unreadable_log_ || ++unreadable_run_count_ < kMaxUnreadableRunCount) {
      co_return status;
    }
    unreadable_run_count_ = 0;
    CO_RETURN_IF_ERROR(co_await AbandonOldestTracks(status.error()));
    co_return status;
  }

 private:
  bool IsCurrent() const {
    return context_.load_count == load_count_ && store_.ownership_version() == ownership_version_ &&
           store_.lost_slots() == lost_slots_ && GetStandbySlots(store_) == slots_;
  }

  void AddStoredTracks() {
    std::map<std::string_view, std::vector<SlotRange>> groups;
    for (const SlotId slot : slots_.ToVector()) {
      const std::optional<StandbyPosition> position = FindStandbyPosition(store_, slot);
      if (!position) {
        unloaded_slots_ = unloaded_slots_ | SlotSet(slot);
      } else {
        groups[store_.sources().FindPosition(slot)->position].push_back({slot, slot});
      }
    }
    for (const auto& [encoded, ranges] : groups) {
      const StandbyPosition position = Decode<StandbyPosition>(encoded).value();
      if (position.is_outdated) {
        RecordOutdatedSlots(UniteSlotRanges(ranges), position.point.time);
      } else {
        follower_.AddTrack({UniteSlotRanges(ranges), position.shard, position.point});
      }
    }
  }

  Task<Status> ReadEvents() {
    while (IsCurrent()) {
      if (!context_.superseded_slots.empty()) {
        CO_RETURN_IF_ERROR(co_await MarkAsOutdated(
            (std::exchange(context_.superseded_slots, {}) & slots_) - unloaded_slots_,
            "their log has ended, and the archive has a later snapshot of them"));
      }
      const Result<std::optional<LogEvent>> event = follower_.ReadNextEvent();
      if (!event) {
        has_unreadable_log_ = event.error().code == ErrorCode::kDataLoss;
        CO_RETURN_IF_ERROR(co_await CommitEvents());
        co_return std::unexpected(event.error());
      }
      if (*event) CO_RETURN_IF_ERROR(co_await HandleEvent(**event));
      if (!*event || encoder_.is_full() || runtime_.Now() >= report_time_ + kReportInterval) {
        CO_RETURN_IF_ERROR(co_await CommitEvents());
      }
      if (!*event && follower_.IsAtEnd()) {
        unreadable_run_count_ = 0;
        context_.progress.follower_error.clear();
      }
      if (!*event) co_await follower_.changed().WaitFor(kIdleDelay);
      if (runtime_.IsTimeSliceOver()) co_await runtime_.Yield();
    }
    co_return {};
  }

  Task<Status> HandleEvent(const LogEvent& event) {
    const StandbyPosition position{event.shard, event.end};
    if (!event.records.empty()) {
      Result<SlotSet> omitted_slots =
          co_await changes::DecodeChanges(context_.archive, event, encoder_);
      // The start of a new collection may be in an earlier object, which is damaged.
      if (!omitted_slots && omitted_slots.error().code == ErrorCode::kDataLoss) {
        omitted_slots = *event.slots;
      }
      CO_RETURN_IF_ERROR(omitted_slots);
      encoder_.EndEvent(Encode(position), *omitted_slots);
      co_return co_await MarkAsOutdated(*omitted_slots, "the log does not describe some writes");
    }
    if (event.expired) CO_RETURN_IF_ERROR(co_await KeepKeysExpired(*event.expired));
    // A promotion tells from the stored positions which handoffs the slots have passed.
    if (event.is_activation) {
      const std::string encoded = Encode(position);
      for (const SlotId slot : event.slots->ToVector()) encoder_.AddPosition(slot, encoded);
    }
    retired_slots_ = retired_slots_ | event.retired_slots;
    if (!event.flushed_slots.empty()) {
      CO_RETURN_IF_ERROR(co_await ClearSlots(event.flushed_slots, position));
    }
    if (!event.reset) co_return {};
    co_return co_await MarkAsOutdated(event.reset->slots,
                                      "the source has had a gap, a recovery or a restore");
  }

  // A repetition is harmless: a slot that reads the event again has none of the later writes.
  Task<Status> KeepKeysExpired(changes::ExpiredSlots expired) {
    CO_RETURN_IF_ERROR(co_await ApplyBatches());
    if (!IsCurrent()) co_return MakeError(ErrorCode::kUnavailable, "the slots have changed");
    CO_RETURN_IF_ERROR(co_await AdoptSourceTime(store_, context_.term,
                                                expired.slots - outdated_slots_, expired.time));
    // A promotion must not apply the earlier time to the later writes.
    ReportProgress();
    co_return {};
  }

  // Afterwards the slots have every event that has been read, or are outdated.
  Task<Status> CommitEvents() {
    if (runtime_.Now() >= refresh_time_ + kRefreshInterval) RefreshIdlePositions();
    CO_RETURN_IF_ERROR(co_await ApplyBatches());
    follower_.RemoveSlots(std::exchange(failed_slots_, {}));
    ReportProgress();
    co_return {};
  }

  void RefreshIdlePositions() {
    refresh_time_ = runtime_.Now();
    for (const LogTrack& track : follower_.GetCursor().tracks) {
      const std::string encoded = Encode(StandbyPosition{track.shard, track.point});
      for (const SlotId slot : track.slots.ToVector()) {
        const std::optional<StandbyPosition> stored = FindStandbyPosition(store_, slot);
        if (stored && std::abs(track.point.time - stored->point.time) > kMaxPositionAgeMillis) {
          encoder_.AddPosition(slot, encoded);
        }
      }
    }
  }

  Task<Status> ApplyFills() {
    CO_RETURN_IF_ERROR(co_await ApplyBatches());
    runtime_.ReachProbe("standby.event_split");
    co_return {};
  }

  // It may run during an event, so it must not change `follower_`.
  Task<Status> ApplyBatches() {
    EventEncoder::Batches batches = encoder_.TakeBatches();
    std::erase_if(batches,
                  [&](const auto& entry) { return outdated_slots_.Contains(entry.first); });
    CO_ASSIGN_OR_RETURN(const auto failures, co_await SendBatches(batches));
    for (const auto& [slot, error] : failures) {
      // The standby cannot repeat that write, or has lost a key that it needs.
      if (error.code != ErrorCode::kInvalidArgument && error.code != ErrorCode::kLimitExceeded &&
          error.code != ErrorCode::kDataLoss) {
        co_return std::unexpected(error);
      }
      runtime_.ReachProbe("standby.write_failed");
      CO_RETURN_IF_ERROR(co_await WriteOutdatedPositions(SlotSet(slot), error.message));
    }
    co_return {};
  }

  Task<Result<std::vector<following::BatchFailure>>> SendBatches(
      const EventEncoder::Batches& batches) {
    if (!IsCurrent()) co_return MakeError(ErrorCode::kUnavailable, "the slots have changed");
    if (batches.empty()) co_return {};
    following::ApplyRequest request{.follower_id = context_.session.follower_id};
    for (const auto& [slot, transactions] : batches) {
      request.batches.push_back({slot, store_.sources().GetNewestSequence(slot) + 1, transactions});
    }
    CO_ASSIGN_OR_RETURN(following::ApplyReply reply,
                        co_await following::ApplyBatches(context_.port, request));
    co_return std::move(reply.failures);
  }

  Task<Status> ClearSlots(SlotSet slots, StandbyPosition position) {
    CO_RETURN_IF_ERROR(co_await ApplyBatches());
    if (!IsCurrent()) co_return MakeError(ErrorCode::kUnavailable, "the slots have changed");
    slots = slots - outdated_slots_;
    const SourceChange change{slots, context_.session, following::GetMaxSequence(store_, slots) + 1,
                              Encode(position)};
    CO_ASSIGN_OR_RETURN(
        const following::ChangeReply reply,
        co_await following::ChangeSessions(*context_.port.context.copy,
                                           {following::SessionAction::kClear, change}));
    if (reply.slots == slots) co_return {};
    co_return MakeError(ErrorCode::kUnavailable, "slots {} are in transit",
                        (slots - reply.slots).ToString());
  }

  Task<Status> MarkAsOutdated(SlotSet slots, std::string_view cause) {
    if (slots.empty()) co_return {};
    CO_RETURN_IF_ERROR(co_await ApplyBatches());
    CO_RETURN_IF_ERROR(co_await WriteOutdatedPositions(slots - outdated_slots_, cause));
    co_return co_await CommitEvents();
  }

  Task<Status> WriteOutdatedPositions(SlotSet slots, std::string_view cause) {
    if (slots.empty()) co_return {};
    LogWarning("{}: the standby must load slots {} again: {}", context_.copy.GetName(),
               slots.ToString(), cause);
    EventEncoder positions(archive_id_, nullptr);
    std::optional<UnixMillis> min_time;
    for (const SlotId slot : slots.ToVector()) {
      StandbyPosition position = FindStandbyPosition(store_, slot).value_or(StandbyPosition{});
      position.is_outdated = true;
      min_time = GetMinTime(min_time, position.point.time);
      positions.AddPosition(slot, Encode(position));
    }
    CO_ASSIGN_OR_RETURN(const auto failures, co_await SendBatches(positions.TakeBatches()));
    if (!failures.empty()) co_return std::unexpected(failures.front().error);
    RecordOutdatedSlots(slots, *min_time);
    failed_slots_ = failed_slots_ | slots;
    runtime_.ReachProbe("standby.slots_outdated");
    co_return {};
  }

  // The error names no shard, but the tracks of the others advance with every run.
  Task<Status> AbandonOldestTracks(const Error& error) {
    const std::vector<LogTrack> tracks = follower_.GetCursor().tracks;
    if (tracks.empty()) co_return {};
    const LogTrack& oldest = *std::ranges::min_element(
        tracks, {}, [](const LogTrack& track) { return track.point.time; });
    co_return co_await MarkAsOutdated(oldest.slots, error.message);
  }

  void RecordOutdatedSlots(const SlotSet& slots, UnixMillis time) {
    outdated_slots_ = outdated_slots_ | slots;
    outdated_time_ = GetMinTime(outdated_time_, time);
  }

  void ReportProgress() {
    report_time_ = runtime_.Now();
    if (!IsCurrent()) return;
    const changes::Cursor cursor = follower_.GetCursor();
    following::StandbyProgress& progress = context_.progress;
    const SlotSet waiting_slots = unloaded_slots_ | outdated_slots_;
    progress.is_loading |= !(waiting_slots - progress.waiting_slots).empty();
    progress.slots = slots_;
    progress.unloaded_slots = unloaded_slots_;
    progress.waiting_slots = waiting_slots;
    progress.retired_slots = (progress.retired_slots | retired_slots_) & (slots_ - waiting_slots);
    progress.awaits_handoff = !cursor.departures.empty();
    context_.tracks = cursor.tracks;
    progress.log_positions.clear();
    for (const LogTrack& track : cursor.tracks) {
      LogPosition& position =
          progress.log_positions.try_emplace(track.shard, track.point.position).first->second;
      position = std::min(position, track.point.position);
    }
    context_.follower_time.reset();
    if (!cursor.tracks.empty() || !cursor.departures.empty())
      context_.follower_time = cursor.GetTime();
    progress.source_time = outdated_time_ ? GetMinTime(context_.follower_time, *outdated_time_)
                                          : context_.follower_time;
  }

  StandbyContext& context_;
  Runtime& runtime_;
  Store& store_;
  int& unreadable_run_count_;
  const uint64_t archive_id_ = context_.archive.root().archive_id;
  const uint64_t load_count_ = context_.load_count;
  const uint64_t ownership_version_ = store_.ownership_version();
  const SlotSet lost_slots_ = store_.lost_slots();
  const SlotSet slots_ = GetStandbySlots(store_);

  changes::LogFollower follower_{context_.archive, changes::LogFollower::Extent::kEndless};
  EventEncoder encoder_{archive_id_, [this] { return ApplyFills(); }};
  SlotSet unloaded_slots_;
  SlotSet outdated_slots_;
  SlotSet failed_slots_;  // Outdated ones that `follower_` still has.
  SlotSet retired_slots_;
  std::optional<UnixMillis> outdated_time_;
  bool has_unreadable_log_ = false;
  MonotonicTime refresh_time_;
  MonotonicTime report_time_;
};

}  // namespace

Task<> FollowArchive(StandbyContext& context) {
  int unreadable_run_count = 0;
  while (true) {
    const Status status = co_await FollowerRun(context, unreadable_run_count).Run();
    if (status) continue;
    context.progress.follower_error = status.error().message;
    co_await context.copy.runtime.Sleep(kRetryDelay);
  }
}

}  // namespace pinkv::standby
