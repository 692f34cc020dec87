#include "tools/feed/exporter.h"

#include <fmt/ranges.h>

#include <set>

#include "base/checksum.h"
#include "base/logging.h"
#include "streaming/archive/retention.h"
#include "streaming/archive/time_text.h"
#include "streaming/changes/change_decoder.h"
#include "streaming/changes/log_barrier.h"
#include "streaming/changes/log_follower.h"
#include "streaming/changes/slot_mirror.h"
#include "tools/feed/change_feed.h"
#include "tools/feed/target_writer.h"

namespace pinkv {
namespace {

using archive::FormatTime;

constexpr Duration kMaxRoundDuration = 1s;
constexpr Duration kControlPollInterval = 100ms;
constexpr Duration kPublishInterval = 1s;
constexpr Duration kReportInterval = 5s;
constexpr Duration kPlanInterval = 1s;
// A scan goes in slot order, so a single one would keep only one primary of the target busy.
constexpr size_t kScanConcurrency = 12;
// An idle slot's loss shows in no other way if the connection survives.
constexpr Duration kVerificationInterval = 60s;
// A shard's log that stands still for this long is exported as it is.
constexpr Duration kStallTimeout = 5s;
// A finish waits until the cluster has had no write for this long.
constexpr UnixMillis kQuietMillis = 1000;
constexpr Duration kEvictionCheckInterval = 1s;

// The archive has this object once an export with --follow has taken the target. It is not in the
// target, whose keys must equal the cluster's after the finish.
std::string GetTargetMarkName(const RedisLocation& target) {
  std::string text = std::to_string(target.database.value_or(0));
  for (const Endpoint& seed : target.seeds) text += "," + seed.ToString();
  return fmt::format("exports/{:016x}", ComputeChecksum(text));
}

// A supervisor may repeat the command of an export that has followed, while clients use the target.
Task<Result<ReplacementPolicy>> SelectReplacementPolicy(archive::Archive& archive,
                                                        const RedisLocation& target,
                                                        const ExportOptions& options) {
  if (!options.replaces_keys) co_return ReplacementPolicy::kNever;
  if (!options.follows) co_return ReplacementPolicy::kAlways;
  CO_ASSIGN_OR_RETURN(const auto mark, co_await archive.FindObject(GetTargetMarkName(target)));
  if (mark) co_return ReplacementPolicy::kAfterUnfinishedExport;
  CO_RETURN_IF_ERROR(co_await changes::CheckArchiveIsPresent(archive));
  co_return ReplacementPolicy::kUnlessUsedSinceExport;
}

// Fails only with a transient error.
Task<Status> WriteTargetMark(archive::Archive& archive, const RedisLocation& target) {
  const Status status = co_await archive.WriteObject(GetTargetMarkName(target), {});
  if (status || status.error().code == ErrorCode::kAlreadyExists) co_return {};
  if (archive::IsTransient(status.error())) co_return status;
  CO_RETURN_IF_ERROR(co_await changes::CheckArchiveIsPresent(archive));
  LogWarning(
      "cannot record this export, so repeating this command with --replace after its finish would "
      "delete the target's keys: {}",
      status.error());
  co_return {};
}

std::string DescribeStall(const changes::Cursor& lagging) {
  std::set<std::string> causes;
  for (const changes::LogTrack& track : lagging.tracks) {
    causes.insert(fmt::format("shard {} archives no log", track.shard));
  }
  for (const changes::Departure& departure : lagging.departures) {
    causes.insert(fmt::format("the next owner of slots {} has not archived their activation",
                              departure.slots.ToString()));
  }
  return fmt::format("{}", fmt::join(causes, ", "));
}

// It writes nothing to the target until the mirror has the cluster's state at the start.
class Exporter final : private changes::ChangeSink {
 public:
  Exporter(archive::Archive& archive, changes::SlotMirror& mirror, RedisCluster& target,
           ExportControl& control, TargetWriter& writer, const ExportOptions& options)
      : archive_(archive),
        runtime_(archive.runtime()),
        mirror_(mirror),
        target_(target),
        control_(control),
        writer_(writer),
        options_(options),
        registration_(archive, 0),
        follower_(archive, changes::LogFollower::Extent::kEndless),
        inspection_connections_(target) {}

  Task<Result<UnixMillis>> Run() {
    co_await registration_.Register();
    const Status status = co_await Race(runtime_, mirror_.scratch().RunUntilFailure(CopyUntilEnd()),
                                        PollControlKeys());
    co_await registration_.Unregister();
    CO_RETURN_IF_ERROR(status);
    activity_ = "finished";
    options_.report_progress(DescribeProgress());
    co_return target_time_;
  }

 private:
  enum class Phase : uint8_t { kCatchingUp, kClaimed, kWriting };

  Task<Status> CopyUntilEnd() {
    CO_ASSIGN_OR_RETURN(barrier_, co_await changes::LogBarrier::Create(archive_));
    while (true) {
      if (!absent_slots_.empty() && runtime_.Now() >= next_plan_time_) {
        CO_RETURN_IF_ERROR(IgnoreTransientError(co_await LoadAbsentSlots()));
        next_plan_time_ = runtime_.Now() + kPlanInterval;
      }
      if (!follower_.HasWork()) co_await follower_.changed().WaitFor(kControlPollInterval);
      CO_RETURN_IF_ERROR(co_await ApplyEvents());
      if (phase_ != Phase::kWriting)
        CO_RETURN_IF_ERROR(IgnoreTransientError(co_await TakeTarget()));
      if (phase_ == Phase::kWriting) {
        CO_RETURN_IF_ERROR(co_await VerifyTarget());
        CO_RETURN_IF_ERROR(co_await RepairTarget());
      }
      if (!absent_slots_.empty()) {
        if (options_.follows || !IsArchiveStalled()) continue;
        co_return MakeError(ErrorCode::kDataLoss, "the archive has no current state of slots {}",
                            absent_slots_.ToString());
      }
      registration_.set_time(follower_.GetCursor().GetTime());
      if (!writer_.ListUnsyncedSlots().empty()) continue;
      target_time_ = follower_.GetCursor().GetTime();
      const Result<bool> has_reached_end = co_await HasReachedEnd();
      if (!has_reached_end) {
        CO_RETURN_IF_ERROR(IgnoreTransientError(std::unexpected(has_reached_end.error())));
      } else if (*has_reached_end) {
        CO_ASSIGN_OR_RETURN(const bool is_released, co_await ReleaseTarget());
        if (is_released) co_return {};
      }
    }
  }

  // Of a request to the archive.
  Status IgnoreTransientError(Status status) const {
    if (status || !options_.follows || !archive::IsTransient(status.error())) return status;
    LogWarning("cannot use the archive, and will retry: {}", status.error());
    return {};
  }

  // Takes no step before the mirror has the cluster's state at the start of the export.
  Task<Status> TakeTarget() {
    if (phase_ == Phase::kCatchingUp) {
      current_shards_.clear();
      if (!absent_slots_.empty()) co_return {};
      const changes::Cursor cursor = follower_.GetCursor();
      CO_ASSIGN_OR_RETURN(const bool is_current, co_await barrier_.value().IsPassedBy(cursor));
      if (!is_current) {
        CO_ASSIGN_OR_RETURN(const changes::Cursor lagging, co_await SelectLaggingSlots(cursor));
        for (const changes::LogTrack& track : cursor.tracks) current_shards_.insert(track.shard);
        for (const changes::LogTrack& track : lagging.tracks) current_shards_.erase(track.shard);
        if (runtime_.Now() - progress_time_ < kStallTimeout ||
            (!lagging.departures.empty() && !follower_.IsAtEnd())) {
          co_return {};
        }
        CO_ASSIGN_OR_RETURN(const bool has_whole_archive, co_await HasWholeArchive(lagging));
        if (!has_whole_archive) co_return {};
        // Clients or an import that the archive does not show may be using the target's keys.
        if (options_.follows && options_.replaces_keys &&
            !co_await control_.CheckTarget(ReplacementPolicy::kAfterUnfinishedExport)) {
          progress_time_ = runtime_.Now();
          activity_ = fmt::format(
              "waiting for the archive to advance before it deletes the target's keys: {}",
              DescribeStall(lagging));
          co_return {};
        }
        LogWarning(
            "the archive does not advance, so it may lack the cluster's writes from {} on: {}",
            FormatTime(cursor.GetTime()), DescribeStall(lagging));
        current_shards_.clear();
      }
      activity_.clear();
      CO_RETURN_IF_ERROR(CheckHasNoImport());
      CO_ASSIGN_OR_RETURN(const ReplacementPolicy policy,
                          co_await SelectReplacementPolicy(archive_, target_.location(), options_));
      CO_RETURN_IF_ERROR(co_await control_.Claim(policy));
      phase_ = Phase::kClaimed;
    }
    if (options_.follows)
      CO_RETURN_IF_ERROR(co_await WriteTargetMark(archive_, target_.location()));
    // The first load replaces the keys that were evicted earlier.
    CO_RETURN_IF_ERROR(co_await CheckEvictions());
    phase_ = Phase::kWriting;
    co_return {};
  }

  // The part of `cursor` that has not passed the barrier.
  Task<Result<changes::Cursor>> SelectLaggingSlots(changes::Cursor cursor) {
    const std::vector<changes::LogTrack> tracks = std::exchange(cursor.tracks, {});
    for (const changes::LogTrack& track : tracks) {
      changes::Cursor single_track;
      single_track.tracks.push_back(track);
      CO_ASSIGN_OR_RETURN(const bool is_passed,
                          co_await barrier_.value().IsPassedBy(std::move(single_track)));
      if (!is_passed) cursor.tracks.push_back(track);
    }
    co_return cursor;
  }

  // True if the tracks of `lagging` are at the ends of their logs, and the archive cannot restore
  // the cluster to a later time than the follower's.
  Task<Result<bool>> HasWholeArchive(const changes::Cursor& lagging) {
    CO_ASSIGN_OR_RETURN(const archive::Catalog catalog, co_await LoadCatalog(archive_));
    CO_RETURN_IF_ERROR(co_await changes::CheckArchiveIsPresent(archive_));
    for (const changes::LogTrack& track : lagging.tracks) {
      const auto shard = catalog.shards.find(track.shard);
      if (shard == catalog.shards.end() || shard->second.spans.empty()) continue;
      if (track.point.position < shard->second.spans.back().end.position) co_return false;
    }
    const auto intervals = archive::Timeline(catalog).ListIntervals(SlotSet::All());
    co_return intervals.empty() || intervals.back().until <= follower_.GetCursor().GetTime();
  }

  // The target may be its source, whichever server and user the importer has.
  Status CheckHasNoImport() const {
    if (mirror_.importing_slots().empty()) return {};
    return MakeError(ErrorCode::kConflict,
                     "the archive's cluster has a running `pinkv import`, whose source the export "
                     "could empty; run `pinkv import finish` first");
  }

  Task<Status> VerifyTarget() {
    if (runtime_.Now() >= next_eviction_check_time_) CO_RETURN_IF_ERROR(co_await CheckEvictions());
    if (!writer_.NeedsVerification() && runtime_.Now() < next_verification_time_) co_return {};
    CO_RETURN_IF_ERROR(co_await writer_.VerifyPositions());
    next_verification_time_ = runtime_.Now() + kVerificationInterval;
    co_return {};
  }

  // Suspends every slot if a primary has evicted a key since the last call.
  Task<Status> CheckEvictions() {
    ServerCounts counts;
    CO_RETURN_IF_ERROR(co_await inspection_connections_.Retry([&]() -> Task<Status> {
      // A former primary keeps answering INFO.
      inspection_connections_.ForgetTopology();
      CO_ASSIGN_OR_RETURN(counts, co_await FetchEvictionCounts(inspection_connections_));
      co_return {};
    }));
    for (const auto& [server, count] : counts) {
      if (count <= eviction_counts_[server] || phase_ != Phase::kWriting) continue;
      LogWarning("the target has evicted keys, so it is loaded again");
      writer_.SuspendSlots(SlotSet::All());
    }
    eviction_counts_ = std::move(counts);
    next_eviction_check_time_ = runtime_.Now() + kEvictionCheckInterval;
    co_return {};
  }

  // Gives the mirror those that the archive can restore after their reset.
  Task<Status> LoadAbsentSlots() {
    CO_ASSIGN_OR_RETURN(const archive::Catalog catalog, co_await LoadCatalog(archive_));
    const auto plans = archive::Timeline(catalog).PlanRestore(absent_slots_, std::nullopt);
    if (!last_reset_) CO_RETURN_IF_ERROR(plans);
    if (!plans || PrecedesLastReset(catalog, plans->front().time)) co_return {};
    for (const archive::RestorePlan& plan : *plans) {
      activity_ = fmt::format("downloading: {} slots are left", absent_slots_.size());
      CO_ASSIGN_OR_RETURN(changes::LogTrack track,
                          co_await changes::FindTrackAfter(archive_, plan));
      CO_RETURN_IF_ERROR(co_await mirror_.LoadSlots(plan));
      follower_.AddTrack(std::move(track));
      absent_slots_ = absent_slots_ - plan.slots;
    }
    activity_.clear();
    progress_time_ = runtime_.Now();
    co_return {};
  }

  // Such a state would only lead to the reset again.
  bool PrecedesLastReset(const archive::Catalog& catalog, UnixMillis time) const {
    if (!last_reset_) return false;
    const auto shard = catalog.shards.find(last_reset_->shard);
    const bool has_time_gone_back = shard != catalog.shards.end() && !shard->second.spans.empty() &&
                                    shard->second.spans.back().end.time < last_reset_->point.time;
    return time < last_reset_->point.time && !has_time_gone_back;
  }

  // Afterwards the target has had the same events as the mirror.
  Task<Status> ApplyEvents() {
    writer_.set_mode(TargetWriter::Mode::kUpdate);
    for (const MonotonicTime deadline = runtime_.Now() + kMaxRoundDuration;;) {
      CO_ASSIGN_OR_RETURN(const std::optional<changes::LogEvent> event, follower_.ReadNextEvent());
      if (!event) break;
      CO_RETURN_IF_ERROR(co_await ApplyEvent(*event));
      if (!runtime_.IsTimeSliceOver() && writer_.HasCapacity()) continue;
      CO_RETURN_IF_ERROR(co_await writer_.WaitForCapacity());
      if (runtime_.Now() >= deadline) break;
    }
    co_return co_await writer_.Flush();
  }

  Task<Status> ApplyEvent(const changes::LogEvent& event) {
    event_time_ = event.end.time;
    if (event.is_activation || !current_shards_.contains(event.shard)) {
      progress_time_ = runtime_.Now();
    }
    CO_RETURN_IF_ERROR(co_await mirror_.ApplyEvent(event));
    if (phase_ != Phase::kCatchingUp) CO_RETURN_IF_ERROR(CheckHasNoImport());
    if (!event.records.empty()) {
      CO_ASSIGN_OR_RETURN(const SlotSet omitted_slots,
                          co_await DecodeChanges(archive_, event, *this));
      writer_.SuspendSlots(omitted_slots);
    }
    writer_.SuspendSlots(event.flushed_slots);
    if (!event.reset) co_return {};
    const SlotSet slots = event.reset->slots;
    LogWarning("the log does not explain slots {} at {}, so they await a snapshot",
               slots.ToString(), FormatTime(event_time_));
    last_reset_ = {slots, event.shard, event.end};
    absent_slots_ = absent_slots_ | slots;
    writer_.SuspendSlots(slots);
    follower_.RemoveSlots(slots);
    co_return {};
  }

  void AddChange(const changes::Change& change) override {
    if (!change.is_expiry) last_write_time_ = std::max(last_write_time_, event_time_);
    writer_.AddChange(change);
  }
  Task<Status> WaitForCapacity() override { return writer_.WaitForCapacity(); }

  // Loads the keys and slots in which the target differs from the mirror.
  Task<Status> RepairTarget() {
    writer_.set_mode(TargetWriter::Mode::kLoad);
    for (const std::string& key : writer_.TakeInvalidKeys()) {
      CO_RETURN_IF_ERROR(co_await mirror_.ReadKey(key, writer_));
      if (!writer_.HasCapacity()) CO_RETURN_IF_ERROR(co_await writer_.WaitForCapacity());
      ++reloaded_key_count_;
    }
    if (const SlotSet slots = writer_.ListUnsyncedSlots() - absent_slots_; !slots.empty()) {
      activity_ = fmt::format("loading {} slots", slots.size());
      options_.report_progress(activity_);
      const auto check_ownership = [this]() -> Task<Status> {
        CO_RETURN_IF_ERROR(co_await control_.Poll());
        co_return {};
      };
      // The new positions would stay in a target that another export has finished.
      CO_RETURN_IF_ERROR(co_await check_ownership());
      CO_RETURN_IF_ERROR(co_await writer_.ResetSlots(slots, check_ownership));
      CO_RETURN_IF_ERROR(co_await mirror_.ScanSlots(slots, writer_, kScanConcurrency));
      CO_RETURN_IF_ERROR(co_await writer_.Flush());
      options_.report_progress(fmt::format("loaded {} slots", slots.size()));
      activity_.clear();
      progress_time_ = runtime_.Now();
    }
    co_return co_await writer_.Flush();
  }

  bool IsArchiveStalled() const {
    return follower_.IsAtEnd() && runtime_.Now() - progress_time_ >= kStallTimeout;
  }

  // Without --follow, TakeTarget has waited for the end.
  Task<Result<bool>> HasReachedEnd() {
    if (!options_.follows) co_return true;
    const changes::Cursor cursor = follower_.GetCursor();
    // The last write cannot be later than every shard, unless their times have gone back.
    UnixMillis newest_time = 0;
    for (const changes::LogTrack& track : cursor.tracks) {
      newest_time = std::max(newest_time, track.point.time);
    }
    if (cursor.departures.empty()) last_write_time_ = std::min(last_write_time_, newest_time);

    const std::string request_id = request_id_;
    if (request_id.empty()) co_return false;
    if (request_id != barrier_request_id_) {
      CO_ASSIGN_OR_RETURN(barrier_, co_await changes::LogBarrier::Create(archive_));
      barrier_request_id_ = request_id;
    }
    CO_ASSIGN_OR_RETURN(const bool is_passed, co_await barrier_.value().IsPassedBy(cursor));
    co_return (target_time_ > last_write_time_ + kQuietMillis) && is_passed;
  }

  // Returns false if a slot turns out to be wrong, or the `--finish` no longer waits.
  Task<Result<bool>> ReleaseTarget() {
    CO_RETURN_IF_ERROR(co_await CheckEvictions());
    const ServerCounts servers = eviction_counts_;
    CO_RETURN_IF_ERROR(co_await writer_.VerifyPositions());
    if (!writer_.ListUnsyncedSlots().empty() || writer_.NeedsVerification()) co_return false;
    CO_ASSIGN_OR_RETURN(request_id_, co_await control_.Poll());
    if (options_.follows && request_id_ != barrier_request_id_) co_return false;

    CO_RETURN_IF_ERROR(co_await writer_.RemovePositions());
    CO_RETURN_IF_ERROR(co_await CheckEvictions());
    if (writer_.ListUnsyncedSlots().empty() && !writer_.NeedsVerification() &&
        eviction_counts_ == servers) {
      CO_ASSIGN_OR_RETURN(const bool is_released, co_await control_.Release(barrier_request_id_));
      if (is_released) co_return true;
    }
    // Without its position, a slot cannot be told from that of a server that has restarted empty.
    writer_.SuspendSlots(SlotSet::All());
    co_return false;
  }

  // Returns only an error.
  Task<Status> PollControlKeys() {
    MonotonicTime publish_time;
    MonotonicTime report_time = runtime_.Now() + kPublishInterval;
    for (;; co_await runtime_.Sleep(kControlPollInterval)) {
      std::string progress;
      if (runtime_.Now() >= publish_time) {
        progress = DescribeProgress();
        publish_time = runtime_.Now() + kPublishInterval;
      }
      if (!progress.empty() && runtime_.Now() >= report_time) {
        options_.report_progress(progress);
        report_time = runtime_.Now() + kReportInterval;
      }
      CO_ASSIGN_OR_RETURN(request_id_, co_await control_.Poll(progress));
    }
  }

  std::string DescribeProgress() const {
    std::string text = activity_;
    if (text.empty() && !absent_slots_.empty()) {
      text = fmt::format("waiting for a snapshot of {} slots", absent_slots_.size());
    } else if (text.empty() && target_time_ == 0) {
      text = "starting";
    } else if (text.empty()) {
      text = fmt::format("following: lag {:.1f} s",
                         static_cast<double>(runtime_.GetUnixTime() - target_time_) / 1000);
      if (last_write_time_ != 0) text += ", last write at " + FormatTime(last_write_time_);
    }
    return fmt::format("{}; {} changes sent, {} keys loaded again", text, writer_.change_count(),
                       reloaded_key_count_);
  }

  archive::Archive& archive_;
  Runtime& runtime_;
  changes::SlotMirror& mirror_;
  RedisCluster& target_;
  ExportControl& control_;
  TargetWriter& writer_;
  const ExportOptions& options_;
  archive::ReaderRegistration registration_;
  changes::LogFollower follower_;
  TargetConnections inspection_connections_;

  Phase phase_ = Phase::kCatchingUp;
  ServerCounts eviction_counts_;
  MonotonicTime next_eviction_check_time_;
  SlotSet absent_slots_ = SlotSet::All();  // Neither the mirror nor the follower has them.
  std::optional<changes::LogTrack> last_reset_;
  MonotonicTime next_plan_time_;
  MonotonicTime next_verification_time_;
  MonotonicTime progress_time_;
  // While others have yet to, these have passed the start's barrier. Their events are no progress.
  std::set<ShardId> current_shards_;

  // Times of the shards.
  UnixMillis event_time_ = 0;
  UnixMillis last_write_time_ = 0;
  UnixMillis target_time_ = 0;  // The target has had every earlier write.

  // Of the start, and later of the `--finish` with `barrier_request_id_`.
  std::optional<changes::LogBarrier> barrier_;
  std::string barrier_request_id_;
  std::string request_id_;  // Of the waiting `--finish`, or empty.

  std::string activity_;  // A long step that is running.
  uint64_t reloaded_key_count_ = 0;
};

}  // namespace

Task<Result<UnixMillis>> RunExport(archive::Archive& archive, RedisCluster& target,
                                   ExportOptions options) {
  CO_RETURN_IF_ERROR(CheckHasLog(archive));
  BackgroundScheduler scheduler;
  CO_ASSIGN_OR_RETURN(const auto mirror,
                      co_await changes::SlotMirror::Open(archive, scheduler, options.scratch));
  ExportControl control(target);
  CO_ASSIGN_OR_RETURN(const ReplacementPolicy policy,
                      co_await SelectReplacementPolicy(archive, target.location(), options));
  CO_ASSIGN_OR_RETURN(const TargetFeatures features, co_await control.CheckTarget(policy));
  TargetWriter writer(target, features, control.run_id());
  Exporter exporter(archive, *mirror, target, control, writer, options);
  co_return co_await exporter.Run();
}

}  // namespace pinkv
