#include "streaming/archiver/uploader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/logging.h"
#include "streaming/archive/heartbeats.h"
#include "streaming/archive/retention.h"
#include "streaming/archiver/removed_shards.h"

namespace pinkv::archive {
namespace {

// With the time of one request, this is what the loss of the whole cluster loses.
constexpr Duration kUploadInterval = 1500ms;
constexpr size_t kTargetObjectBytes = 8 * kMiB;
// A longer upload is accompanied by heartbeats.
constexpr Duration kMaxSilentUploadTime = 500ms;
// Often enough to find the batches in the log's in-memory tail.
constexpr Duration kReadInterval = 100ms;
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kSnapshotRetryDelay = 1s;
// Lets one snapshot follow several runs of a migration.
constexpr Duration kMinOptionalSnapshotDelay = 10s;
constexpr Duration kMaxRetentionInterval = 10min;
constexpr Duration kRemovalPollInterval = 1s;
constexpr Duration kRemovalRetryDelay = 4s;
constexpr uint64_t kObjectsPerSpanPruning = 256;
// A larger backlog is read at the pace of background work.
constexpr uint64_t kMaxUnpacedLagBytes = 4 * kTargetObjectBytes;

// Nullopt if `history` does not reach back to `position`.
std::optional<bool> IsInHistory(const EpochHistory& history, const LogPosition& position) {
  const auto next =
      std::ranges::upper_bound(history.starts, position.epoch, {}, &EpochStart::epoch);
  if (next == history.starts.begin()) return std::nullopt;
  return std::prev(next)->epoch == position.epoch &&
         position.address <= (next == history.starts.end() ? history.end : next->address);
}

bool EndsGap(const LogSpan& span) {
  return span.origin == SpanOrigin::kGap || span.origin == SpanOrigin::kRecovered;
}

std::string GetErrorText(const auto& result) { return result ? "" : result.error().message; }

}  // namespace

Uploader::Uploader(CopyContext& context, ObjectStoreFactory open_store, JobLimiter& jobs,
                   ArchiveSettings settings)
    : context_(context),
      runtime_(context.runtime),
      store_(context.store),
      open_store_(std::move(open_store)),
      jobs_(jobs),
      settings_(std::move(settings)),
      scope_(runtime_) {
  scope_.Spawn(Run());
}

UploaderStatus Uploader::GetStatus() const {
  UploaderStatus status = status_;
  if (archive_ && archive_->transient_failure()) {
    status.log_error = archive_->transient_failure()->message;
  }
  if (status.is_uploading_snapshot && snapshot_progress_.is_queued) {
    status.snapshot_error = snapshot_progress_.queue_reason;
  }
  if (newest_snapshot_) {
    status.needs_snapshot = newest_snapshot_->cut < min_restorable_cut_;
    status.snapshot_source = newest_snapshot_->source;
  }
  return status;
}

Task<> Uploader::Run() {
  while (!archive_) {
    auto archive =
        co_await Archive::Open(runtime_, open_store_, GetLocation(settings_), settings_.archive_id);
    status_.log_error = GetErrorText(archive);
    if (archive) archive_ = std::move(*archive);
    if (!archive) co_await runtime_.Sleep(kRetryDelay);
  }
  scope_.Spawn(RunSnapshots());
  scope_.Spawn(RunRetention());
  scope_.Spawn(WatchRemovedShards());
  scope_.Spawn(WriteHeartbeats(runtime_, open_store_, GetLocation(settings_), settings_.archive_id,
                               context_.shard,
                               [this] { return runtime_.Now() >= heartbeat_time_; }));
  while (true) {
    const Status status = co_await ResumeLog();
    status_.log_error = GetErrorText(status);
    co_await runtime_.Sleep(kRetryDelay);
  }
}

// ---- The log

Task<Status> Uploader::ResumeLog() {
  const ShardId shard = context_.shard;
  CO_RETURN_IF_ERROR(co_await archive_->CheckRoot());
  CO_RETURN_IF_ERROR(co_await LoadNewestSnapshot());
  CO_ASSIGN_OR_RETURN(const uint64_t sequence,
                      co_await FindLogSequence(*archive_, shard, LogEnd::kNewest));
  LogHeader header;
  SpanOrigin origin = SpanOrigin::kStarted;
  if (sequence > 0) {
    std::vector<Error> errors;
    CO_ASSIGN_OR_RETURN(auto newest,
                        co_await FindReadableLogHeader(*archive_, shard, sequence, 1, errors));
    header = std::move(newest).value_or(LogHeader{});
    origin = SpanOrigin::kGap;
    if (errors.empty()) {
      CO_ASSIGN_OR_RETURN(origin, co_await WaitForOrigin(header.end().position));
    }
  }
  if (origin == SpanOrigin::kContinued) {
    RecordArchivedEnd(header);
    BeginObject(header, sequence + 1);
    co_return co_await UploadLog(std::move(header));
  }
  if (origin != SpanOrigin::kStarted) {
    runtime_.ReachProbe(origin == SpanOrigin::kGap ? "archive.gap" : "archive.new_history");
    LogWarning("{}: the archive has a gap, and needs a new snapshot", context_.GetName());
  }
  RestartLog(header, sequence + 1, origin, co_await WaitForStartState(origin));
  co_return co_await UploadLog(std::move(header));
}

Task<ShardState> Uploader::WaitForStartState(SpanOrigin origin) {
  for (;; co_await store_.state_changed().Wait()) {
    const std::optional<CursorState> cursor = FindCursorState(store_);
    if (!cursor) continue;
    if (origin == SpanOrigin::kStarted && cursor->initial_state &&
        cursor->initial_state->position.epoch >= cursor->recovery_epoch &&
        cursor->initial_state->position.address >= store_.log().first_streamable_address()) {
      co_return *cursor->initial_state;
    }
    // The logged time of an earlier primary, or an unconfirmed one, may be far behind. It would
    // hide the later times of the previous span.
    if (cursor->epoch == store_.applied().epoch && cursor->is_time_confirmed) {
      co_return GetAppliedState(store_);
    }
  }
}

Task<Epoch> Uploader::WaitForRecoveryEpoch() {
  for (;; co_await store_.state_changed().Wait()) {
    const std::optional<CursorState> cursor = FindCursorState(store_);
    if (cursor && cursor->epoch == store_.applied().epoch) co_return cursor->recovery_epoch;
  }
}

Task<Result<SpanOrigin>> Uploader::WaitForOrigin(LogPosition end) {
  const absl::Cleanup forget_end = [this] { status_.missing_end.reset(); };
  for (;; co_await runtime_.Sleep(kReadInterval)) {
    // This copy lags, or belongs to a history that a recovery has abandoned.
    if (store_.applied() < end) continue;
    if (end.epoch < co_await WaitForRecoveryEpoch()) co_return SpanOrigin::kRecovered;
    const std::optional<bool> is_in_history = IsInHistory(store_.log().history(), end);
    if (is_in_history == false) {
      co_return MakeError(
          ErrorCode::kConflict,
          "{} has log that this shard never wrote, so the cluster is a clone or its "
          "disks were rolled back; start the archive at another URL",
          settings_.url);
    }
    if (is_in_history && end.address >= store_.log().first_streamable_address()) {
      co_return SpanOrigin::kContinued;
    }
    status_.archived_end.reset();
    status_.missing_end = end;
    if (const auto cursor = FindCursorState(store_); cursor && cursor->abandoned_end == end) {
      co_return SpanOrigin::kGap;
    }
  }
}

Task<Status> Uploader::UploadLog(LogHeader header) {
  LogSubscription subscription(store_, header.end().position.address);
  // The first object is due at once, so that a snapshot can follow it.
  MonotonicTime deadline = runtime_.Now();
  for (bool is_first = true;; is_first = false) {
    const uint64_t sequence = header.begin.sequence;
    if (sequence % kObjectsPerSpanPruning == 0) {
      CO_ASSIGN_OR_RETURN(const uint64_t oldest,
                          co_await FindLogSequence(*archive_, context_.shard, LogEnd::kOldest));
      PruneSpans(header, oldest);
    }
    std::string body;
    const Status status = co_await FillObject(subscription, body, deadline);
    deadline = runtime_.Now() + kUploadInterval;
    const bool starts_span = is_first && header.spans.back().begin.sequence == sequence;
    if (!body.empty() || starts_span) {
      Status tracked;
      co_await runtime_.RunOnWorker([&](const auto&) { tracked = TrackBatches(header, body); });
      CO_RETURN_IF_ERROR(tracked);
      if (const Epoch epoch = header.begin.position.epoch; epoch != header.end().position.epoch) {
        if (epoch < co_await WaitForRecoveryEpoch())
          co_return MakeError(ErrorCode::kAborted, "the shard was recovered");
      }
      heartbeat_time_ = runtime_.Now() + kMaxSilentUploadTime;
      const absl::Cleanup end_heartbeats = [this] { heartbeat_time_ = kNoDeadline; };
      CO_RETURN_IF_ERROR(co_await archive_->WriteObject(GetLogName(context_.shard, sequence),
                                                        Encode(header), body));
      runtime_.ReachProbe("archive.log_written");
      RecordArchivedEnd(header);
      BeginObject(header, sequence + 1);
    }
    CO_RETURN_IF_ERROR(status);
  }
}

Task<Status> Uploader::FillObject(LogSubscription& subscription, std::string& body,
                                  MonotonicTime deadline) {
  while (true) {
    const LogAddress end = store_.applied().address;
    const uint64_t initial_lag_bytes = subscription.CountLagBytes();
    while (subscription.address() < end && body.size() < kTargetObjectBytes) {
      LogSubscription::ReadOptions options;
      // Only a reader that gains on the writers is paced, so the lag never grows for it.
      if (const uint64_t lag_bytes = subscription.CountLagBytes();
          lag_bytes > kMaxUnpacedLagBytes && lag_bytes < initial_lag_bytes) {
        options.admit_disk_read = [this, byte_count = options.max_disk_bytes] {
          return store_.context().scheduler.Acquire(runtime_, WorkClass::kCompaction, byte_count);
        };
      }
      CO_ASSIGN_OR_RETURN(const Buffer batches,
                          co_await subscription.ReadCommittedBatches(end, std::move(options)));
      body += batches.view();
      co_await runtime_.Yield();
    }
    if (body.size() >= kTargetObjectBytes || runtime_.Now() >= deadline) co_return {};
    co_await runtime_.SleepUntil(std::min(deadline, runtime_.Now() + kReadInterval));
  }
}

void Uploader::RecordArchivedEnd(const LogHeader& header) {
  status_.archived_end = header.end();
  status_.log_error.clear();
  min_restorable_cut_ = header.min_restorable_cut;
  min_independent_cut_ = header.min_independent_cut;
  const auto gap = std::find_if(header.spans.rbegin(), header.spans.rend(), EndsGap);
  if (gap != header.spans.rend()) status_.gap_end_time = gap->begin.time;
}

// ---- Snapshots

Task<Status> Uploader::LoadNewestSnapshot() {
  CO_ASSIGN_OR_RETURN(const auto sequences,
                      co_await archive_->ListNumbers(GetSnapshotDirectory(context_.shard)));
  Result<SnapshotHeader> header;
  if (!sequences.empty()) {
    header = co_await archive_->ReadHeader<SnapshotHeader>(
        GetSnapshotName(context_.shard, sequences.back()));
  }
  if (!header && header.error().code != ErrorCode::kDataLoss) CO_RETURN_IF_ERROR(header);
  newest_snapshot_ = header.value_or(SnapshotHeader{});
  co_return {};
}

bool Uploader::IsSnapshotDue() const {
  if (!status_.archived_end || !newest_snapshot_) return false;
  const SnapshotHeader& newest = *newest_snapshot_;
  return newest.cut < min_restorable_cut_ ||
         (newest.cut < min_independent_cut_ && runtime_.Now() >= next_optional_snapshot_time_) ||
         std::abs(store_.logged_time() - newest.time) >= settings_.snapshot_interval_ms;
}

Task<> Uploader::RunSnapshots() {
  while (true) {
    while (!IsSnapshotDue()) co_await runtime_.Sleep(kReadInterval);
    const Status status = co_await TakeSnapshot();
    status_.snapshot_error = GetErrorText(status);
    if (status) continue;
    co_await runtime_.Sleep(kSnapshotRetryDelay);
    // Another uploader may have written one. If this fails, so does the next attempt.
    (void)co_await LoadNewestSnapshot();
  }
}

Task<Status> Uploader::TakeSnapshot() {
  status_.is_uploading_snapshot = true;
  const absl::Cleanup end_upload = [this] { status_.is_uploading_snapshot = false; };
  const JobLimiter::Permit permit = co_await jobs_.Acquire(runtime_);
  snapshot_progress_ = {};
  CO_ASSIGN_OR_RETURN(
      UploadedSnapshot snapshot,
      co_await UploadSnapshot(*archive_, store_,
                              {context_.shard, context_.self.copy, store_.applied().address},
                              snapshot_progress_));
  LogInfo("{}: archived snapshot {} of {} bytes, of which {} were new", context_.GetName(),
          snapshot.sequence, snapshot.header.size_bytes, snapshot_progress_.bytes_received);
  newest_snapshot_ = std::move(snapshot.header);
  next_optional_snapshot_time_ = runtime_.Now() + kMinOptionalSnapshotDelay;
  co_return {};
}

// ---- Removed shards

Task<> Uploader::WatchRemovedShards() {
  for (std::vector<ShardId> ended_shards;; co_await runtime_.Sleep(kRemovalPollInterval)) {
    const std::shared_ptr<const ClusterView> view = context_.cluster.view();
    const std::optional<ClusterRecord>& cluster = view->cluster;
    if (!cluster || cluster->removed_shards == ended_shards || !status_.archived_end ||
        !store_.owned_slots().Contains(SlotId{0})) {
      continue;
    }
    const Result<bool> is_complete =
        co_await EndLogsOfRemovedShards(*archive_, view, store_.logged_time());
    if (is_complete.value_or(false)) {
      ended_shards = cluster->removed_shards;
    } else {
      co_await runtime_.Sleep(kRemovalRetryDelay);
    }
  }
}

// ---- Retention

Task<> Uploader::RunRetention() {
  const RetentionPolicy policy{1ms * settings_.log_retention_ms, 1ms * settings_.retention_ms};
  const Duration interval = std::min(policy.log_retention / 8, kMaxRetentionInterval);
  // The first passes come sooner, so that a new archive gets its first backup and its metric.
  for (Duration delay = std::min<Duration>(interval, 5s);; delay = std::min(interval, 2 * delay)) {
    co_await runtime_.Sleep(delay);
    Result<UnixMillis> restorable_from = 0;
    if (store_.owned_slots().Contains(SlotId{0})) {
      restorable_from = co_await ApplyRetention(*archive_, policy);
    }
    status_.retention_error = GetErrorText(restorable_from);
    status_.restorable_from = restorable_from.value_or(status_.restorable_from);
  }
}

}  // namespace pinkv::archive
