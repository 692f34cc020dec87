#include "cluster/sync/slot_sync.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "cluster/membership/timeouts.h"
#include "cluster/sync/checkpoint_update.h"
#include "cluster/sync/damaged_slots.h"
#include "cluster/sync/log_admission.h"
#include "cluster/sync/slot_sizes.h"
#include "cluster/sync/sync_sources.h"
#include "storage/store/manifest.h"

namespace pinkv {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kMaxSlotSizeTimeout = 1min;
// A group adds a part of each of the source's files. Beyond half of the key index's limit, the next
// one waits until compaction has merged some.
constexpr size_t kMaxFileCount = 128 * 1024;
// A download that receives nothing for this long no longer justifies keeping a log that is too
// large.
constexpr Duration kDownloadIdleTimeout = 10s;
// A log release was useful if the missing bytes fell by this fraction of the bytes received since.
constexpr uint64_t kMinRetainedBytesDivisor = 4;
// Garbage is at most this fraction of a checkpoint.
constexpr uint64_t kMaxGarbageDivisor = 2;

uint64_t CountMissingBytes(const TransferProgress& progress) {
  return progress.bytes_total - std::min(progress.bytes_total, progress.bytes_done);
}

// True if writes replace the files about as fast as they arrive. `previous` is the progress at the
// last log release.
bool HasReleaseUndoneProgress(const TransferProgress& previous, const TransferProgress& current) {
  const uint64_t received_bytes = current.bytes_received - previous.bytes_received;
  return received_bytes > 0 &&
         CountMissingBytes(current) + received_bytes / kMinRetainedBytesDivisor >
             CountMissingBytes(previous);
}

bool MayFitWithoutGarbage(const DiskSpace& space, const TransferProgress& progress) {
  return CountMissingBytes(progress) <=
         space.free_bytes + progress.bytes_total / kMaxGarbageDivisor;
}

Error DescribeCancellation(CancelReason reason, LogAddress cursor) {
  switch (reason) {
    case CancelReason::kCursorPassedCut:
      return {ErrorCode::kConflict,
              fmt::format("the primary no longer had the log that this copy needed, or this disk "
                          "had no room for it, so the copy requires a checkpoint after address {}",
                          cursor)};
    case CancelReason::kSourceSilent:
      return {ErrorCode::kUnavailable, "the source was demoted and sends no data"};
    case CancelReason::kSourceSlow:
      return {ErrorCode::kUnavailable, "another source will send these slots sooner"};
  }
  std::unreachable();
}

}  // namespace

SlotSync::SlotSync(CopyContext& context, const ShardMetadata& metadata, SyncStatus previous)
    : context_(context),
      runtime_(context.runtime),
      store_(context.store),
      metadata_(metadata),
      status_(std::move(previous)),
      lacks_space_(store_.conditions(), "sync_lacks_space", Severity::kWarning),
      changed_(runtime_),
      scope_(runtime_) {
  scope_.Spawn(Run());
  scope_.Spawn(MonitorLogSpace());
  scope_.Spawn(UninstallDamagedSlots(context_));
}

// ---- Starting groups

Task<> SlotSync::Run() {
  co_await RestoreGroups();
  for (Duration size_timeout = kPeerTimeout;;) {
    // The store is already kSeeding while BeginFullSync replaces its log.
    co_await store_.WaitForLogMutations();
    if (!NeedsSlotSizes()) {
      StartGroups();
    } else if (const Status status = co_await FetchSlotSizes(size_timeout); status) {
      continue;
    } else {
      SetError(status.error().message);
      if (status.error().code == ErrorCode::kTimeout) {
        size_timeout = std::min(2 * size_timeout, kMaxSlotSizeTimeout);
      }
      if (planner_.has_slot_sizes()) StartGroups();
    }
    co_await changed_.WaitFor(kPollInterval);
  }
}

Task<> SlotSync::RestoreGroups() {
  const std::vector<Member> sources = ListSyncSources(context_, metadata_);
  const auto source = std::ranges::find(sources, status_.source_node, &Member::node);
  for (size_t index = 0; index < kMaxSyncDownloadCount; ++index) {
    std::set<FileId> staged_ids;
    SlotSet slots;
    for (const StagedFile& file :
         store_.leases().staging().ListFiles(GetSyncDownloadId(context_.self.copy, index))) {
      staged_ids.insert(file.id);
      slots = slots | ~file.omitted_slots;
    }
    // No file may serve two groups.
    const auto is_staged = [&](const FileSetEntry& entry) {
      return staged_ids.contains(entry.file->data_file()->id());
    };
    if (std::ranges::any_of(store_.leases().current_checkpoint().files, is_staged)) {
      co_await DiscardStagedFiles(index);
    } else if (!slots.empty() && source != sources.end()) {
      if (!NeedsSlotSizes() && index > 0) continue;
      planner_.RestoreGroup(index, NeedsSlotSizes() ? slots : SlotSet::All(), source->copy,
                            runtime_.Now());
    }
  }
}

// Installed slots prove that format level 5 is enabled, before the copy learns that from etcd.
bool SlotSync::NeedsSlotSizes() const {
  return are_slot_sizes_outdated_ &&
         (context_.cluster.view()->IsFormatLevel5Enabled() || HasInstalledSlots());
}

Task<Status> SlotSync::FetchSlotSizes(Duration timeout) {
  Result<SlotSizeReply> reply = MakeError(ErrorCode::kUnavailable, "no other copy is a voter");
  for (const Member& source : ListSyncSources(context_, metadata_)) {
    if (!IsEligibleSource(metadata_.record(), source.copy)) continue;
    reply = co_await RequestSlotSizes(context_.peers, source.GetPeerAddress(), timeout);
    if (reply) break;
  }
  CO_RETURN_IF_ERROR(reply);
  const GroupSizeLimits limits = ComputeGroupSizeLimits(*reply, store_.context().segment_size_bytes,
                                                        context_.sync_group_bytes);
  planner_.SetSlotSizes(std::move(reply->slot_bytes), limits);
  are_slot_sizes_outdated_ = false;
  co_return {};
}

void SlotSync::StartGroups() {
  if (store_.state() != StoreState::kSeeding || !CheckLogRelease() ||
      store_.leases().current_checkpoint().files.size() > kMaxFileCount) {
    return;
  }
  const SyncView view = BuildSyncView(context_, metadata_);
  while (const std::optional<size_t> index = planner_.StartGroup(view)) {
    const SlotGroup& group = planner_.FindGroup(*index).value();
    const Member& source = *metadata_.record().FindMember(group.source);
    Attempt& attempt = attempts_.at(*index);
    if (std::exchange(attempt.slots, group.slots) != group.slots) {
      attempt.progress = {.bytes_received = attempt.progress.bytes_received};
    }
    attempt.earlier_bytes = attempt.progress.bytes_received;
    attempt.is_too_slow = attempt.has_released_log = false;
    attempt.uses_spare_capacity = source.copy == metadata_.record().primary &&
                                  planner_.CountGroups(GroupState::kDownloading) > 1;
    if (!attempt.uses_spare_capacity) status_.source_node = source.node;
    status_.attempt += std::exchange(is_next_start_new_attempt_, false) ? 1 : 0;
    scope_.Spawn(RunGroup(*index, {.source = source.GetPeerAddress(),
                                   .lease = {.id = LeaseId{context_.self.copy.value},
                                             .holder = context_.self.node,
                                             .slots = group.slots},
                                   .work_class = attempt.uses_spare_capacity
                                                     ? WorkClass::kRebalance
                                                     : ChooseSyncWorkClass(context_, metadata_),
                                   .download_id = GetSyncDownloadId(context_.self.copy, *index),
                                   .transfer_bytes = planner_.CountBytes(SlotSet::All())}));
  }
  store_.LimitApply(planner_.GetApplyLimit());
}

void SlotSync::HandlePlanChange() {
  store_.LimitApply(planner_.GetApplyLimit());
  changed_.NotifyAll();
}

// ---- One group

Task<> SlotSync::RunGroup(size_t index, DownloadRequest request) {
  if (const Status status = co_await DownloadAndInstall(index, std::move(request)); !status) {
    if (status.error().code == ErrorCode::kCorruption) co_await DiscardStagedFiles(index);
    HandleFailure(index, status.error());
    // The retries of a dead source must not hide the one that sends.
    for (size_t other_index = 0; other_index < attempts_.size(); ++other_index) {
      const auto& other = planner_.FindGroup(other_index);
      if (!other || other->state != GroupState::kDownloading) continue;
      if (const Member* source = metadata_.record().FindMember(other->source)) {
        status_.source_node = source->node;
      }
    }
    co_return HandlePlanChange();
  }
  planner_.RecordInstallation(index);
  HandlePlanChange();
  runtime_.ReachProbe("sync.group_installed");
  // After an error the slots are missing again, or the store has failed.
  if (co_await store_.PublishInstalledSlots()) runtime_.ReachProbe("sync.group_published");
  co_await DiscardStagedFiles(index);
  attempts_.at(index).slots = {};
  planner_.EndGroup(index);
  HandlePlanChange();
}

Task<Status> SlotSync::DownloadAndInstall(size_t index, DownloadRequest request) {
  const SlotSet slots = request.lease.slots;
  const MonotonicTime start_time = runtime_.Now();
  CO_RETURN_IF_ERROR(co_await ReserveSpaceForLaterGroups());
  runtime_.ReachProbe("sync.downloading");
  Result<Checkpoint> downloaded = co_await Download(index, request);
  RecordProgress(index);
  CO_ASSIGN_OR_RETURN(Checkpoint checkpoint, std::move(downloaded));
  planner_.RecordDownload(index, BuildSyncView(context_, metadata_));
  revocation_count_ = 0;
  lacks_space_.Clear();
  SetError("");
  // The next group holds the cursor at this cut, for which its source needs no new checkpoint.
  if (!NeedsSlotSizes()) StartGroups();
  HandlePlanChange();
  runtime_.ReachProbe("sync.downloaded");
  if (slots == SlotSet::All()) {
    const double bytes_per_second =
        static_cast<double>(planner_.FindGroup(index).value().received_bytes) /
        ToFractionalSeconds(runtime_.Now() - start_time + 1ms);
    checkpoint = co_await UpdateCheckpoint(context_, std::move(request), std::move(checkpoint),
                                           bytes_per_second);
    planner_.RecordOffer(index, checkpoint.cut_address);
    HandlePlanChange();
  }
  CO_ASSIGN_OR_RETURN(const CheckpointMetadata metadata,
                      ReadCheckpointMetadata({.metadata = checkpoint.metadata}));
  CO_RETURN_IF_ERROR(co_await WaitUntilInstallable(index, metadata.cut.position));
  LogInfo("{}: installing slots {} at address {}", context_.GetName(), slots.ToString(),
          checkpoint.cut_address);
  co_return co_await store_.InstallCheckpoint(std::move(checkpoint), slots);
}

// Syncs that each took a part of the disk would otherwise wait for each other.
Task<Status> SlotSync::ReserveSpaceForLaterGroups() {
  const Semaphore::Permit permit = co_await reservation_mutex_.Acquire();
  const uint64_t byte_count =
      planner_.CountBytes(planner_.FindUnassignedSlots(store_.missing_slots()));
  if (reservation_.byte_count() >= byte_count) {
    // The download reserves those bytes.
    reservation_.Shrink(byte_count);
    co_return {};
  }
  reservation_ = {};
  const bool is_repair = ChooseSyncWorkClass(context_, metadata_) == WorkClass::kRepair;
  CO_ASSIGN_OR_RETURN(
      reservation_,
      co_await store_.context().disk_space->Reserve(
          runtime_, is_repair ? SpacePriority::kRepair : SpacePriority::kSync, byte_count));
  co_return {};
}

// A download is resumed with a higher priority once the shard has lost a voter.
Task<Result<Checkpoint>> SlotSync::Download(size_t index, DownloadRequest& request) {
  request.update.check_offer = [this, index](LogAddress cut, uint64_t /*missing_bytes*/) {
    planner_.RecordOffer(index, cut);
    HandlePlanChange();
    return Status{};
  };
  while (true) {
    const WorkClass work_class = request.work_class;
    request.is_repair = ChooseSyncWorkClass(context_, metadata_) == WorkClass::kRepair;
    request.lease.minimum_cut = planner_.FindGroup(index).value().cut;
    Result<Checkpoint> checkpoint = co_await Race(
        runtime_, context_.transfers.DownloadCheckpoint(request, attempts_.at(index).progress),
        MonitorDownload(index, request));
    if (checkpoint || request.work_class == work_class) co_return checkpoint;
    runtime_.ReachProbe("sync.priority_raised");
  }
}

// Returns only an error, once `request` should be abandoned or has been given another work class.
Task<Result<Checkpoint>> SlotSync::MonitorDownload(size_t index, DownloadRequest& request) {
  Attempt& attempt = attempts_.at(index);
  while (true) {
    CO_RETURN_IF_ERROR(CheckLogRelease());
    RecordProgress(index);
    const SyncView view = BuildSyncView(context_, metadata_);
    if (const std::optional<CancelReason> reason = planner_.FindCancelReason(index, view)) {
      attempt.is_too_slow = reason == CancelReason::kSourceSlow;
      co_return std::unexpected(DescribeCancellation(*reason, view.cursor));
    }
    const auto is_other_source = [&](const SyncSource& source) {
      return source.is_eligible && source.copy != request.source.copy;
    };
    attempt.uses_spare_capacity &= std::ranges::any_of(view.sources, is_other_source);
    if (request.work_class != WorkClass::kRepair && !attempt.uses_spare_capacity &&
        ChooseSyncWorkClass(context_, metadata_) == WorkClass::kRepair &&
        IsEligibleSource(metadata_.record(), request.source.copy)) {
      request.work_class = WorkClass::kRepair;
      co_return MakeError(ErrorCode::kUnavailable, "the shard has lost a voter");
    }
    co_await store_.state_changed().WaitFor(kPollInterval);
  }
}

void SlotSync::RecordProgress(size_t index) {
  const Attempt& attempt = attempts_.at(index);
  planner_.RecordProgress(index, attempt.progress.bytes_received - attempt.earlier_bytes,
                          CountMissingBytes(attempt.progress));
  if (attempt.progress.unverified_bytes > 0 &&
      attempt.progress.bytes_received == attempt.earlier_bytes) {
    planner_.RecordVerification(index, runtime_.Now());
  }
}

// Also returns once the log has been replaced by a later one, whose origin is durable.
Task<Status> SlotSync::WaitUntilInstallable(size_t index, LogPosition cut) {
  while (store_.log().durable_address() < cut.address) {
    // After `recover-shard`, the log may not grow until this copy is complete.
    if (const LogPosition end = store_.log().end();
        end.epoch > cut.epoch && end.address < cut.address) {
      co_return MakeError(ErrorCode::kConflict,
                          "the log of epoch {} has abandoned the cut {} of epoch {}", end.epoch,
                          cut.address, cut.epoch);
    }
    if (context_.cluster.view()->HasNodeFlag(context_.self.node, &NodeRecord::is_disk_full)) {
      SetError(fmt::format("the disk of {} is too full to receive the log up to address {}",
                           context_.self.node, cut.address));
    }
    // Applying the log up to the cut frees it too.
    if (IsSeedingLogShortOfSpace(store_) && !HasInstalledSlots()) RequestLogRelease();
    co_await store_.progress().WaitFor(kPollInterval);
  }
  while (!planner_.CanInstall(index)) co_await changed_.Wait();
  co_return {};
}

Task<> SlotSync::DiscardStagedFiles(size_t index) {
  const LeaseId id = GetSyncDownloadId(context_.self.copy, index);
  while (!co_await context_.transfers.DiscardStagedFiles(id)) co_await runtime_.Sleep(kRetryDelay);
}

void SlotSync::HandleFailure(size_t index, const Error& error) {
  const SlotGroup& group = planner_.FindGroup(index).value();
  const Member* source = metadata_.record().FindMember(group.source);
  const bool is_revoked = error.code == ErrorCode::kAborted;
  const bool is_too_large = is_revoked || attempts_.at(index).has_released_log;
  Attempt& attempt = attempts_.at(index);
  attempt.progress.is_queued = false;
  SetError(error.message);
  revocation_count_ = is_revoked ? revocation_count_ + 1 : 0;
  // Received data does not show that a repeated revocation is overcome.
  if (revocation_count_ > 1) bytes_received_at_error_ = UINT64_MAX;
  if (error.code == ErrorCode::kNoSpace) {
    reservation_ = {};
    RequestLogRelease();
    lacks_space_.Raise(error.message);
    space_shortage_.RecordRefusal(runtime_.Now(), SumProgress().bytes_done);
    status_.needs_compaction =
        MayFitWithoutGarbage(store_.context().disk_space->GetSpace(), SumProgress());
    if (status_.needs_compaction) status_.delay += "; it may fit once its source has compacted";
  } else if (error.code != ErrorCode::kConflict) {
    // kConflict follows a log release, which a lack of space causes too.
    lacks_space_.Clear();
  }
  LogWarning("{}: attempt {} of the full sync from {} failed for slots {}: {}", context_.GetName(),
             status_.attempt, source != nullptr ? source->node : "a removed copy",
             group.slots.ToString(), status_.delay);
  are_slot_sizes_outdated_ |= is_revoked || error.code == ErrorCode::kNoSpace;
  is_next_start_new_attempt_ = true;
  // After kNotFound, that copy has lost its files.
  const bool is_abandoned = attempt.is_too_slow || error.code == ErrorCode::kNotFound;
  if (attempt.is_too_slow) runtime_.ReachProbe("sync.group_reassigned");
  planner_.RecordFailure(index,
                         is_abandoned   ? GroupFailure::kAbandoned
                         : is_too_large ? GroupFailure::kTooLarge
                                        : GroupFailure::kInterrupted,
                         runtime_.Now(), runtime_.GetRandom());
}

// ---- Disk space

// A release keeps the node's reserve free, but abandons the checkpoints that are being downloaded.
// Once that has undone their progress, the log stays, and LogAdmission pauses its stream instead.
Task<> SlotSync::MonitorLogSpace() {
  std::optional<TransferProgress> progress_at_release;
  std::optional<LogAddress> retained_cursor;
  uint64_t bytes_received = 0;
  for (MonotonicTime receive_time = runtime_.Now();;
       co_await runtime_.Sleep(kLogSpacePollInterval)) {
    const TransferProgress progress = SumProgress();
    if (std::exchange(bytes_received, progress.bytes_received) != progress.bytes_received) {
      receive_time = runtime_.Now();
    }
    const bool is_installing = planner_.CountGroups(GroupState::kDownloaded) > 0;
    if (!IsSeedingLogShortOfSpace(store_) || is_installing || store_.IsSeedingLogTooLarge() ||
        !CheckLogRelease()) {
      continue;
    }
    if (progress_at_release && HasReleaseUndoneProgress(*progress_at_release, progress)) {
      retained_cursor = store_.applied().address;
    }
    if (retained_cursor != store_.applied().address ||
        runtime_.Now() - receive_time >= kDownloadIdleTimeout) {
      if (progress.bytes_total > 0) progress_at_release = progress;
      RequestLogRelease();
    }
  }
}

// A copy with installed slots applies its log, and its next checkpoint frees it. Any other one has
// its stream begin at a later origin.
void SlotSync::RequestLogRelease() {
  if (!IsSeedingLogLarge(store_)) return;
  for (Attempt& attempt : attempts_) attempt.has_released_log = true;
  if (!HasInstalledSlots()) return store_.ReportDownloadSpaceShortage();
  release_address_ = std::min(store_.commit_address(), store_.log().durable_address());
  runtime_.ReachProbe("sync.cursor_released");
}

Status SlotSync::CheckLogRelease() const {
  if (!HasInstalledSlots() || store_.applied().address >= release_address_) return {};
  return MakeError(ErrorCode::kConflict, "this disk has no room for the log after address {}",
                   store_.applied().address);
}

// ---- Status

void SlotSync::SetError(std::string message) {
  status_.delay = std::move(message);
  status_.needs_compaction = false;
  bytes_received_at_error_ = SumProgress().bytes_received;
}

// An offer replaces the estimate for its slots.
TransferProgress SlotSync::SumProgress() const {
  TransferProgress sum;
  SlotSet estimated_slots = store_.missing_slots();
  SlotSet installed_slots = ~estimated_slots;
  for (size_t index = 0; index < attempts_.size(); ++index) {
    const TransferProgress& progress = attempts_[index].progress;
    const std::optional<SlotGroup>& group = planner_.FindGroup(index);
    sum.bytes_received += progress.bytes_received;
    sum.unverified_bytes += progress.unverified_bytes;
    if (progress.is_queued && !attempts_[index].uses_spare_capacity) {
      sum.is_queued = true;
      sum.queue_reason = progress.queue_reason;
    }
    if (!group || progress.bytes_total == 0) continue;
    sum.bytes_total += progress.bytes_total;
    sum.bytes_done += progress.bytes_done;
    estimated_slots = estimated_slots - group->slots;
    installed_slots = installed_slots - group->slots;
  }
  sum.bytes_done += planner_.CountBytes(installed_slots);
  sum.bytes_total += planner_.CountBytes(installed_slots | estimated_slots);
  return sum;
}

SyncStatus SlotSync::GetStatus() const {
  SyncStatus status = status_;
  const TransferProgress progress = SumProgress();
  if (progress.bytes_total > 0) {
    status.bytes_total = progress.bytes_total;
    status.bytes_done = progress.bytes_done;
  }
  status.is_queued = progress.is_queued;
  status.needs_other_node = context_.cluster.view()->IsFormatLevel5Enabled() &&
                            space_shortage_.IsExpired(runtime_.Now(), progress.bytes_done) &&
                            ChooseSyncWorkClass(context_, metadata_) == WorkClass::kRepair;
  if (progress.is_queued || progress.bytes_received > bytes_received_at_error_) {
    status.delay = progress.is_queued ? progress.queue_reason : "";
    status.needs_compaction = false;
  }
  if (progress.unverified_bytes > 0) status.delay = DescribeVerification(progress);
  return status;
}

}  // namespace pinkv
