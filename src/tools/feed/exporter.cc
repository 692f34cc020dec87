#include "tools/feed/exporter.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "streaming/archive/retention.h"
#include "streaming/archive/time_text.h"
#include "streaming/changes/change_decoder.h"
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
// Without --follow: an archive that stands still for this long has ended.
constexpr Duration kStallTimeout = 5s;
// By which this machine's clock may be behind the shards' times.
constexpr UnixMillis kClockMarginMillis = 500;
// A finish waits until the cluster has had no write for this long.
constexpr UnixMillis kQuietMillis = 1000;

class Exporter final : private changes::ChangeSink {
 public:
  Exporter(archive::Archive& archive, changes::SlotMirror& mirror, ExportControl& control,
           TargetWriter& writer, const ExportOptions& options)
      : archive_(archive),
        runtime_(archive.runtime()),
        mirror_(mirror),
        control_(control),
        writer_(writer),
        options_(options),
        registration_(archive, 0),
        follower_(archive, changes::LogFollower::Extent::kEndless) {
    if (!options.follows) end_time_ = runtime_.GetUnixTime() + kClockMarginMillis;
  }

  Task<Result<UnixMillis>> Run() {
    co_await registration_.Register();
    Status status = co_await Race(runtime_, mirror_.scratch().RunUntilFailure(CopyUntilEnd()),
                                  PollControlKeys());
    if (status) status = co_await control_.Release(/*is_finished=*/options_.follows);
    co_await registration_.Unregister();
    CO_RETURN_IF_ERROR(status);
    activity_ = "finished";
    options_.report_progress(DescribeProgress());
    co_return target_time_;
  }

 private:
  Task<Status> CopyUntilEnd() {
    while (true) {
      if (!absent_slots_.empty() && runtime_.Now() >= next_plan_time_) {
        const Status status = co_await LoadAbsentSlots();
        if (!status && !(options_.follows && archive::IsTransient(status.error())))
          co_return status;
        if (!status) LogWarning("cannot read the archive, and will retry: {}", status.error());
        next_plan_time_ = runtime_.Now() + kPlanInterval;
      }
      if (!follower_.HasWork()) co_await follower_.changed().WaitFor(kControlPollInterval);
      CO_RETURN_IF_ERROR(co_await ApplyEvents());
      if (writer_.NeedsVerification() || runtime_.Now() >= next_verification_time_) {
        CO_RETURN_IF_ERROR(co_await writer_.VerifyPositions());
        next_verification_time_ = runtime_.Now() + kVerificationInterval;
      }
      CO_RETURN_IF_ERROR(co_await RepairTarget());
      if (!absent_slots_.empty() || !writer_.ListUnsyncedSlots().empty()) {
        if (options_.follows || !IsArchiveStalled()) continue;
        co_return MakeError(ErrorCode::kDataLoss, "the archive has no current state of slots {}",
                            absent_slots_.ToString());
      }
      target_time_ = follower_.GetCursor().GetTime();
      registration_.set_time(target_time_);
      if (!HasReachedEnd()) continue;
      CO_ASSIGN_OR_RETURN(const bool is_finished, co_await RemovePositions());
      if (is_finished) co_return {};
    }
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
    newest_time_ = std::max(newest_time_, event_time_);
    progress_time_ = runtime_.Now();
    CO_RETURN_IF_ERROR(co_await mirror_.ApplyEvent(event));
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
      // The next step deletes keys.
      CO_RETURN_IF_ERROR(co_await control_.Poll());
      CO_RETURN_IF_ERROR(co_await writer_.ResetSlots(slots));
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

  bool HasReachedEnd() const {
    if (!end_time_) return false;
    if (options_.follows)
      return target_time_ > std::max(*end_time_, last_write_time_ + kQuietMillis);
    return target_time_ > *end_time_ || IsArchiveStalled();
  }

  // Returns false if a slot turns out to be wrong.
  Task<Result<bool>> RemovePositions() {
    CO_RETURN_IF_ERROR(co_await writer_.VerifyPositions());
    if (!writer_.ListUnsyncedSlots().empty()) co_return false;
    CO_RETURN_IF_ERROR(co_await writer_.RemovePositions());
    co_return writer_.ListUnsyncedSlots().empty() && !writer_.NeedsVerification();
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
      CO_ASSIGN_OR_RETURN(const bool is_finish_requested, co_await control_.Poll(progress));
      if (!options_.follows || is_finish_requested == end_time_.has_value()) continue;
      end_time_.reset();
      if (is_finish_requested) {
        end_time_ = std::max(runtime_.GetUnixTime(), newest_time_) + kClockMarginMillis;
      }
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
  ExportControl& control_;
  TargetWriter& writer_;
  const ExportOptions& options_;
  archive::ReaderRegistration registration_;
  changes::LogFollower follower_;

  SlotSet absent_slots_ = SlotSet::All();  // Neither the mirror nor the follower has them.
  std::optional<changes::LogTrack> last_reset_;
  MonotonicTime next_plan_time_;
  MonotonicTime next_verification_time_;
  MonotonicTime progress_time_;

  // Times of the shards.
  UnixMillis event_time_ = 0;
  UnixMillis newest_time_ = 0;
  UnixMillis last_write_time_ = 0;
  UnixMillis target_time_ = 0;          // The target has had every earlier write.
  std::optional<UnixMillis> end_time_;  // Set while the export should end.

  std::string activity_;  // A long step that is running.
  uint64_t reloaded_key_count_ = 0;
};

// The archive has this object once `--finish` has succeeded. It is not in the target, whose keys
// must then equal the cluster's.
std::string GetFinishMarkName(const RedisLocation& target) {
  std::string text = std::to_string(target.database.value_or(0));
  for (const Endpoint& seed : target.seeds) text += "," + seed.ToString();
  return fmt::format("exports/{:016x}", ComputeChecksum(text));
}

// A supervisor may repeat the command of an export that has followed and finished.
Task<Result<ReplacementPolicy>> SelectReplacementPolicy(archive::Archive& archive,
                                                        const RedisLocation& target,
                                                        const ExportOptions& options) {
  if (!options.replaces_keys) co_return ReplacementPolicy::kNever;
  if (!options.follows) co_return ReplacementPolicy::kAlways;
  CO_ASSIGN_OR_RETURN(const auto mark, co_await archive.FindObject(GetFinishMarkName(target)));
  co_return mark ? ReplacementPolicy::kAfterUnfinishedExport : ReplacementPolicy::kAlways;
}

Task<> WriteFinishMark(archive::Archive& archive, const RedisLocation& target) {
  const Status status = co_await archive.WriteObject(GetFinishMarkName(target), {});
  if (status || status.error().code == ErrorCode::kAlreadyExists) co_return;
  LogWarning(
      "cannot record the finish, so repeating this command with --replace would delete the "
      "target's keys: {}",
      status.error());
}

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
  CO_ASSIGN_OR_RETURN(const TargetFeatures features, co_await control.Claim(policy));
  TargetWriter writer(target, features, control.run_id());
  Exporter exporter(archive, *mirror, control, writer, options);
  CO_ASSIGN_OR_RETURN(const UnixMillis time, co_await exporter.Run());
  if (options.follows) co_await WriteFinishMark(archive, target.location());
  co_return time;
}

}  // namespace pinkv
