#include "storage/store/checkpointer.h"

#include <algorithm>

#include "base/logging.h"
#include "storage/log/rewrite_space.h"

namespace pinkv {
namespace {

// Compaction makes files obsolete without a notification.
constexpr Duration kPollInterval = 1s;
constexpr Duration kFullDiskInterval = 1s;
// Log and replaced files each stay on disk for up to two checkpoints, so this fraction of the data
// in either triggers one.
constexpr uint64_t kThresholdDivisor = 48;
// Bounds, in segments, on the log bytes that trigger a checkpoint. The upper one bounds replay.
constexpr uint64_t kMinLogThresholdSegments = 4;
constexpr uint64_t kMaxLogThresholdSegments = 16;
// Replaying a record takes ten times as long as loading a key. So that tiny records do not dominate
// a restart, this fraction of the keys triggers a checkpoint, but at least the minimum.
constexpr uint64_t kRecordThresholdDivisor = 64;
constexpr uint64_t kMinRecordThreshold = 1 << 20;
constexpr uint64_t kBatchesPerDiskCheck = 64;
constexpr size_t kMaxMovedRecordCount = 8192;
constexpr Duration kMaxFreezeDelay = 2s;
constexpr Duration kDigestRecordTimeout = 10s;
constexpr Duration kMaxUrgentPostponement = 500ms;

uint64_t GetUsedBytes(const FileSetEntry& entry) {
  return HasLiveSection(entry) ? entry.file->data_file()->file().size() : 0;
}

Error MakeDigestSpaceError() {
  return {ErrorCode::kNoSpace, "its disk has no space for the digest's checkpoint"};
}

}  // namespace

Checkpointer::Checkpointer(StoreCore& core, ManifestPublisher& publisher, DigestTable& digests)
    : core_(core),
      publisher_(publisher),
      digests_(digests),
      changed_(core.runtime),
      scope_(core.runtime, &core.context.background_group) {}

void Checkpointer::Start() {
  uint64_t data_bytes = 0;
  for (const FileSetEntry& entry : core_.leases->current_checkpoint().files)
    data_bytes += GetUsedBytes(entry);
  UpdateSchedule(data_bytes);
  published_missing_slots_ = core_.missing_slots;
  scope_.Spawn(Run());
}

Task<> Checkpointer::WaitForPublication() {
  while (is_publishing_) co_await changed_.Wait();
}

Task<> Checkpointer::Stop() {
  co_await WaitForPublication();
  scope_.CancelAll();
  frozen_.reset();
  flushed_.reset();
  flushed_ranges_.reset();
  is_requested_ = is_out_of_space_ = false;
  requested_cut_ = {};
  changed_.NotifyAll();
}

void Checkpointer::Begin() {
  PINKV_CHECK(!frozen_ && !core_.has_partial_batch);
  const LogAddress cut = core_.applied.address;
  frozen_ = CheckpointMetadata{{core_.applied, TruncateHistory(core_.log->history(), cut)},
                               core_.logged_time,
                               core_.slots.owned_slots(),
                               core_.migration_state,
                               core_.expiry_state.ToOptional()};
  frozen_->SetLostSlots(core_.slots.lost_slots());
  frozen_->properties = core_.properties.ToOptional();
  frozen_->watches = core_.logged_watches.ListWatches();
  frozen_->sources = core_.sources.ExportSlots(SlotSet::All());
  if (!core_.missing_slots.empty()) frozen_->missing_slots = core_.missing_slots;
  previous_log_bytes_ = CountReleasableLogBytes();
  core_.keys->Freeze(cut);
  frozen_->ranges = core_.ranges->Freeze();
  freeze_deadline_ = postponement_deadline_ = kNoDeadline;
  is_requested_ = is_space_needed_ = false;
  changed_.NotifyAll();
  core_.runtime.ReachProbe("store.checkpoint_begun");
}

// A later cut omits what has been deleted since this one, and may fit although this one never will.
void Checkpointer::RestartAtAppliedAddress() {
  if (flushed_ || !core_.HasIndexes() || core_.has_partial_batch ||
      core_.applied.address == frozen_->cut.position.address ||
      core_.ranges->CountStagedRecords() > kMaxMovedRecordCount) {
    return;
  }
  frozen_.reset();
  flushed_ranges_.reset();
  Begin();
  core_.runtime.ReachProbe("store.checkpoint_restarted");
}

void Checkpointer::ExpectDigestRecord() {
  digest_record_deadline_ = core_.runtime.Now() + kDigestRecordTimeout;
}

void Checkpointer::HandleDigestRecord() {
  digest_record_deadline_ = {};
  digests_.AddRequest(core_.applied.address);
  if (!frozen_) return Begin();
  core_.runtime.ReachProbe("store.digest_skipped");
  digests_.FailRequest(core_.applied.address,
                       is_out_of_space_
                           ? MakeDigestSpaceError()
                           : Error{ErrorCode::kAborted, "it was writing another checkpoint"});
}

bool Checkpointer::IsPostponedForDigest() {
  const MonotonicTime now = core_.runtime.Now();
  if (now >= digest_record_deadline_) return false;
  if (is_space_needed_ || CountUnfrozenBytes() > GetUnfrozenLimit() / 2) {
    postponement_deadline_ = std::min(postponement_deadline_, now + kMaxUrgentPostponement);
  }
  return now < postponement_deadline_;
}

void Checkpointer::BeginIfDue() {
  if (frozen_ || core_.has_partial_batch) return;
  if (requested_cut_ <= cut_ && published_missing_slots_ == core_.missing_slots &&
      (!is_requested_ || IsPostponedForDigest()))
    return;
  // Freezing moves every staged record in one step, so it gives a large transaction time to end.
  freeze_deadline_ = std::min(freeze_deadline_, core_.runtime.Now() + kMaxFreezeDelay);
  if (core_.ranges->CountStagedRecords() <= kMaxMovedRecordCount ||
      core_.runtime.Now() >= freeze_deadline_) {
    Begin();
  }
}

void Checkpointer::HandleAppliedBatch() {
  if (frozen_) return;
  // Each commit is padded to a block, so small batches fill segments faster than addresses.
  is_requested_ |= core_.applied.address - cut_ >= log_threshold_bytes_ ||
                   core_.keys->unfrozen_record_count() >= record_threshold_ ||
                   (++batch_count_ % kBatchesPerDiskCheck == 0 &&
                    CountReleasableLogBytes() >= log_threshold_bytes_);
  BeginIfDue();
}

void Checkpointer::RequestToFreeSpace() {
  if (frozen_) return;
  const uint64_t obsolete_bytes = GetObsoleteBytes();
  // A few bytes of log can delete a lot of data, which compaction reclaims only after a checkpoint.
  const bool has_changes = core_.applied.address > cut_ || obsolete_bytes > 0;
  // Writers reach this before their limit as long as half of the reserved segments are free.
  const uint64_t threshold_bytes = ComputeLogStepBytes(
      core_.context, kReservedSegmentCount / 2 * core_.options.segment_size_bytes);
  // The active segment may be larger than a lowered threshold, and none of it is releasable.
  is_requested_ |=
      threshold_bytes < core_.options.segment_size_bytes && CountUnfrozenBytes() >= threshold_bytes;
  is_requested_ |= CountReleasableLogBytes() + obsolete_bytes >= threshold_bytes ||
                   (has_changes && core_.runtime.Now() >= publication_time_ + kFullDiskInterval);
  is_space_needed_ = is_requested_;
  BeginIfDue();
}

Task<Status> Checkpointer::WaitForCheckpoint(LogAddress minimum_cut) {
  while (true) {
    CO_RETURN_IF_ERROR(core_.CheckReadable());
    if (cut_ >= minimum_cut) co_return Status{};
    if (core_.applied.address < minimum_cut) {
      co_await core_.progress.Wait();
      continue;
    }
    requested_cut_ = std::max(requested_cut_, minimum_cut);
    BeginIfDue();
    co_await changed_.Wait();
  }
}

Task<> Checkpointer::Run() {
  const Duration poll_interval =
      std::clamp<Duration>(core_.options.checkpoint_interval / 4, 1ms, kPollInterval);
  while (core_.HasIndexes()) {
    if (!frozen_) {
      const uint64_t obsolete_bytes = GetObsoleteBytes();
      const bool has_changes = core_.applied.address > cut_ || obsolete_bytes > 0;
      is_requested_ |= CountUnfrozenBytes() >= log_threshold_bytes_ ||
                       obsolete_bytes >= obsolete_threshold_bytes_ ||
                       (has_changes && core_.runtime.Now() >= interval_end_);
      BeginIfDue();
      if (!frozen_) co_await changed_.WaitFor(poll_interval);
      continue;
    }
    const Status status = co_await FlushAndPublish();
    if (!status && status.error().code != ErrorCode::kNoSpace) {
      core_.context.report_failure(status.error());
      co_return;
    }
    if (!status && !is_out_of_space_) LogWarning("checkpoint is delayed: {}", status.error());
    is_out_of_space_ = !status;
    if (!status) digests_.FailRequest(frozen_->cut.position.address, MakeDigestSpaceError());
    changed_.NotifyAll();
    // Suspending also lets Store::OrderDigest run before the next checkpoint begins.
    co_await core_.runtime.Sleep(status ? 0ms : kOutOfSpaceRetryInterval);
    if (!status) RestartAtAppliedAddress();
  }
}

Task<Status> Checkpointer::FlushAndPublish() {
  // The frozen memtable occupies memory, so it goes first.
  if (!flushed_ranges_) {
    CO_ASSIGN_OR_RETURN(flushed_ranges_, co_await core_.ranges->Flush());
  }
  if (!flushed_) {
    CO_ASSIGN_OR_RETURN(KeyIndexSnapshot keys, co_await core_.keys->Flush());
    flushed_ =
        AssembleCheckpoint({*frozen_, std::move(keys), std::move(*flushed_ranges_)}, core_.hasher);
  }
  core_.runtime.ReachProbe("store.checkpoint_flushed");
  uint64_t data_bytes = 0;
  co_await VisitFileSet(core_.runtime, flushed_->files,
                        [&](const FileSetEntry& entry) { data_bytes += GetUsedBytes(entry); });
  is_publishing_ = true;
  const Status status = co_await publisher_.PublishCheckpoint(*flushed_, *frozen_);
  is_publishing_ = false;
  CO_RETURN_IF_ERROR(status);
  Checkpoint checkpoint = *std::exchange(flushed_, std::nullopt);
  published_missing_slots_ = frozen_->missing_slots.value_or(SlotSet());
  if (core_.state == StoreState::kSeeding && published_missing_slots_.empty()) {
    core_.SetState(StoreState::kComplete);
  }
  frozen_.reset();
  flushed_ranges_.reset();
  ++published_count_;
  UpdateSchedule(data_bytes);
  digests_.HandleCheckpoint();
  scope_.Spawn(ReleaseFileSet(core_.runtime, std::move(checkpoint.files)));
  co_return Status{};
}

void Checkpointer::UpdateSchedule(uint64_t data_bytes) {
  const uint64_t segment_bytes = core_.options.segment_size_bytes;
  cut_ = core_.leases->current_checkpoint().cut_address;
  log_threshold_bytes_ =
      std::clamp(data_bytes / kThresholdDivisor, kMinLogThresholdSegments * segment_bytes,
                 kMaxLogThresholdSegments * segment_bytes);
  record_threshold_ = std::max(core_.keys->CountKeysIn(SlotSet::All()) / kRecordThresholdDivisor,
                               kMinRecordThreshold);
  obsolete_threshold_bytes_ = std::max(data_bytes / kThresholdDivisor, 2 * segment_bytes);
  // The jitter keeps copies that started together from flushing together.
  const Duration interval = core_.options.checkpoint_interval;
  const Duration jitter = interval / 1024 * static_cast<int>(core_.runtime.GetRandom() % 128);
  publication_time_ = core_.runtime.Now();
  interval_end_ = publication_time_ + interval - jitter;
}

uint64_t Checkpointer::CountUnfrozenBytes() const {
  if (!core_.HasIndexes()) return 0;
  return core_.applied.address - (frozen_ ? frozen_->cut.position.address : cut_);
}

double Checkpointer::EstimateProgress() const {
  if (!frozen_) return 1;
  return static_cast<double>(std::max(core_.keys->flushed_address(), cut_) - cut_ + 1) /
         static_cast<double>(frozen_->cut.position.address - cut_ + 1);
}

uint64_t Checkpointer::EstimateLogBytesPerCheckpoint() const {
  return std::min(std::max(previous_log_bytes_, CountReleasableLogBytes()), log_threshold_bytes_);
}

uint64_t Checkpointer::CountReleasableLogBytes() const {
  return core_.log->CountBytesBefore(core_.applied.address) - core_.log->CountBytesBefore(cut_);
}

uint64_t Checkpointer::GetObsoleteBytes() const {
  return core_.keys->GetObsoleteBytes() + core_.ranges->GetObsoleteBytes();
}

}  // namespace pinkv
