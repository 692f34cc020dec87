#include "storage/store/disk_monitor.h"

#include <algorithm>

#include "base/condition_registry.h"
#include "storage/log/rewrite_space.h"

namespace pinkv {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kSpareSegmentTimeout = 3s;
// Writes stop waiting for revoked leases once the free space has not risen for this long.
constexpr Duration kReclamationTimeout = 3s;
// A replica with space may only be connecting, as after a handover, or lagging briefly.
constexpr Duration kReplicaRefusalDelay = 1s;
// Other copies may share the disk, and each needs room to checkpoint its log. So a copy keeps
// its log since the cut within this fraction of the free space.
constexpr uint64_t kUnflushedLogDivisor = 32;
// A copy may have twice its limit unflushed, so all copies together get half of the free space.
constexpr uint64_t kUnflushedLogDivisorPerCopy = 4;
// Below this percentage of the reserve, the log grows by at most a fraction of a segment per
// window.
constexpr uint64_t kPacedSpacePercent = 75;
constexpr uint64_t kPacedSegmentDivisor = 16;
constexpr uint64_t kMaxPacedBytes = 256 * kKiB;
constexpr Duration kPacingWindowDuration = 100ms;
// A write takes its size in the log, and again in the checkpoint that releases that log.
constexpr uint64_t kDiskBytesPerLogByte = 2;
// The reserved segments cover smaller writes, and a larger one may take this many of them.
constexpr uint64_t kMinLargeWriteBytes = kMiB;
constexpr uint64_t kLargeWriteSegmentCount = 2;

}  // namespace

DiskMonitor::DiskMonitor(StoreCore& core, Checkpointer& checkpointer)
    : core_(core), checkpointer_(checkpointer) {
  core.context.compute_rewrite_limit = std::bind_front(&DiskMonitor::ComputeRewriteLimit, this);
}

Task<Status> DiskMonitor::Attach(DiskSpaceManager& manager) {
  core_.context.disk_space = &manager;
  account_.emplace(manager);
  CO_ASSIGN_OR_RETURN(space_, co_await manager.Measure(core_.runtime));
  co_return {};
}

Task<> DiskMonitor::Update(bool is_idle) {
  measured_end_ = core_.log->end().address;
  co_await MeasureFreeSpace();
  // A seeding copy's log must also leave room for what downloads have yet to write.
  core_.context.disk_pressure =
      space_.ComputePressure(core_.state == StoreState::kSeeding ? space_.reserved_bytes : 0);
  const bool is_sync_waiting = core_.HasIndexes() && (core_.context.is_compaction_requested ||
                                                      manager().IsSyncWaiting(core_.runtime.Now()));
  core_.context.is_compacting_for_sync = is_sync_waiting;
  if (core_.HasIndexes() && core_.context.MustMinimizeGarbage()) core_.keys->PlanCompactions();
  const bool is_low =
      is_sync_waiting || space_.GetAvailableBytes() < kLowSpaceFactor * reserve_bytes_;
  if (core_.HasIndexes() && (is_low || CountUnflushedBytes() > GetUnflushedLimit() / 2)) {
    checkpointer_.RequestToFreeSpace();
  }
  if (!is_idle) last_write_time_ = core_.runtime.Now();
  // A new segment is written twice, so a busy copy recycles all that a checkpoint releases.
  const bool needs_spare_segments = core_.HasIndexes() &&
                                    space_.free_bytes >= kLowSpaceFactor * reserve_bytes_ &&
                                    core_.runtime.Now() - last_write_time_ < kSpareSegmentTimeout;
  core_.leases->SetSpareSegmentDemand(
      needs_spare_segments ? checkpointer_.EstimateLogBytesPerCheckpoint() : 0);
}

Task<> DiskMonitor::WaitForNextUpdate() {
  const LogAddress next_end =
      measured_end_ + ComputeLogStepBytes(core_.context, space_.free_bytes) / 2;
  const MonotonicTime deadline =
      core_.runtime.Now() + (was_exhausted_ ? kOutOfSpaceRetryInterval : kPollInterval);
  // Each notification may stand for a commit, which is padded to a block.
  for (uint64_t padding_bytes = 0;
       core_.log->end().address + padding_bytes < next_end && core_.runtime.Now() < deadline &&
       IsSpaceExhausted() == was_exhausted_;
       padding_bytes += kBlockSize) {
    co_await core_.progress.Wait(deadline);
  }
}

void DiskMonitor::SetReplicaDiskFull(bool is_full) {
  if (!is_full) {
    replica_refusal_time_.reset();
  } else if (!replica_refusal_time_) {
    replica_refusal_time_ = core_.runtime.Now() + kReplicaRefusalDelay;
    replica_refusal_address_ = core_.log->end().address;
  }
}

uint64_t DiskMonitor::ComputeReserve() const {
  // The next checkpoint may copy all of the log since the cut before it releases any of it.
  const LogAddress end = core_.log->end().address;
  return kReservedSegmentCount * core_.options.segment_size_bytes +
         core_.context.files.GetDiskBytes() / kReservedSizeDivisor +
         (end - std::min(end, core_.leases->current_checkpoint().cut_address));
}

// The throttle permits GetUnflushedLimit() in the running checkpoint, and as much after it. That
// limit falls with the free space, but a seeding copy takes no checkpoint that would follow it.
uint64_t DiskMonitor::CountBacklogBytes() const {
  const LogAddress end = core_.log->end().address;
  LogAddress permitted_end = core_.leases->current_checkpoint().cut_address;
  if (core_.state != StoreState::kSeeding) permitted_end = permitted_end + 2 * GetUnflushedLimit();
  return end - std::min(end, permitted_end);
}

bool DiskMonitor::IsSeedingLogTooLarge() const {
  return short_log_origin_ == core_.log->first_address();
}

uint64_t DiskMonitor::CountUnflushedBytes() const {
  const LogAddress cut = core_.leases->current_checkpoint().cut_address;
  return core_.HasIndexes() ? core_.applied.address - std::min(cut, core_.applied.address) : 0;
}

// What leases pin counts as free, so that a lease never slows a writer.
uint64_t DiskMonitor::GetUnflushedLimit() const {
  const uint64_t available_bytes = space_.GetAvailableBytes();
  const uint64_t copy_count =
      core_.context.disk_pressure == DiskPressure::kLow ? 1 : space_.copy_count;
  const uint64_t divisor = std::max(kUnflushedLogDivisor, kUnflushedLogDivisorPerCopy * copy_count);
  return std::max(ComputeLogStepBytes(core_.context, available_bytes), available_bytes / divisor);
}

uint64_t DiskMonitor::EstimateUnmeasuredBytes(uint64_t byte_count) const {
  const LogAddress end = core_.log->end().address;
  return kDiskBytesPerLogByte * (end - std::min(end, allocated_end_) + byte_count);
}

bool DiskMonitor::FitsInReserve(WriteKind kind, uint64_t byte_count, bool needs_checkpoint) const {
  if (kind == WriteKind::kGrowth || core_.log->is_out_of_space()) return false;
  if (kind == WriteKind::kKeyDeletion) return true;
  return !needs_checkpoint && !HasFailedAllocation() &&
         space_.free_bytes >= reserve_bytes_ / 2 + EstimateUnmeasuredBytes(byte_count);
}

// The replicas' free space is unknown. They had about this copy's reserve when they became full, so
// updates get a quarter of that, or what FitsInReserve allows once this disk is full too.
bool DiskMonitor::FitsOnFullReplicas(WriteKind kind, uint64_t byte_count) const {
  if (kind != WriteKind::kUpdate) return kind == WriteKind::kKeyDeletion;
  const LogAddress end = core_.log->end().address;
  const uint64_t log_bytes = end - std::min(end, replica_refusal_address_) + byte_count;
  return IsFull() || kDiskBytesPerLogByte * log_bytes <= reserve_bytes_ / 4;
}

// Each copy on the node may get such a write at the same time, from a primary on another node.
Status DiskMonitor::CheckLargeWrite(uint64_t byte_count) const {
  const uint64_t copy_count = core_.leases->budget().CountOpenCopies();
  const uint64_t needed_bytes = copy_count * EstimateUnmeasuredBytes(byte_count) +
                                space_.demand.reserve_bytes -
                                kLargeWriteSegmentCount * core_.options.segment_size_bytes;
  if (reserve_bytes_ == 0 || needed_bytes <= space_.GetAvailableBytes()) return {};
  return MakeError(ErrorCode::kNoSpace,
                   "the disk is nearly full: a write of {} bytes needs {} free bytes, and the "
                   "node has {}",
                   byte_count, needed_bytes, space_.GetAvailableBytes());
}

Status DiskMonitor::CheckWrite(WriteKind kind, uint64_t byte_count, bool needs_checkpoint) const {
  if (IsFull() && !FitsInReserve(kind, byte_count, needs_checkpoint)) [[unlikely]] {
    if (is_handover_expected_) {
      return MakeError(ErrorCode::kUnavailable, "the primary hands over because its disk is full");
    }
    return MakeError(ErrorCode::kNoSpace,
                     "the disk is nearly full: {} bytes are reserved for checkpoints and deletions",
                     reserve_bytes_);
  }
  if (replica_refusal_time_ && !FitsOnFullReplicas(kind, byte_count)) [[unlikely]] {
    return MakeError(IsAwaitingReplicaWithSpace() ? ErrorCode::kUnavailable : ErrorCode::kNoSpace,
                     "the disk is nearly full on every available replica");
  }
  if (byte_count < kMinLargeWriteBytes ||
      (kind != WriteKind::kGrowth && FitsInReserve(kind, byte_count, needs_checkpoint))) {
    return {};
  }
  return CheckLargeWrite(byte_count);
}

bool DiskMonitor::CanReclaim() const {
  if (reclamation_) return core_.runtime.Now() < reclamation_->deadline;
  return core_.leases->budget().GetRevocableBytes() > 0;
}

// Only a checkpoint releases the inputs of a rewrite. So rewrites share what is free beyond the
// reserve, and use up to 3/4 of it one at a time, each after the previous one's checkpoint.
uint64_t DiskMonitor::ComputeRewriteLimit(const DiskSpace& space) const {
  const auto subtract = [](uint64_t left, uint64_t right) { return left - std::min(left, right); };
  const uint64_t reserve_bytes = space.demand.reserve_bytes;
  const uint64_t shared_bytes = subtract(space.free_bytes, space.reserved_bytes + reserve_bytes);
  if (shared_bytes >= reserve_bytes || space.reserved_bytes > 0 || !core_.HasIndexes() ||
      checkpointer_.is_running() ||
      core_.keys->GetObsoleteBytes() + core_.ranges->GetObsoleteBytes() > 0) {
    return shared_bytes;
  }
  const uint64_t unneeded_bytes =
      subtract(space.free_bytes, kDiskBytesPerLogByte * CountUnflushedBytes());
  // A compaction cannot divide a segment.
  return std::max({shared_bytes, subtract(unneeded_bytes, reserve_bytes / 4),
                   std::min(unneeded_bytes / 2, 2 * core_.options.segment_size_bytes)});
}

Task<> DiskMonitor::MeasureFreeSpace() {
  const LogAddress durable_address = core_.log->durable_address();
  const uint64_t reserve_bytes = ComputeReserve();
  account_->ReportDemand({.reserve_bytes = reserve_bytes,
                          .backlog_bytes = CountBacklogBytes(),
                          .copy_bytes = core_.context.files.GetDiskBytes(),
                          .leased_garbage_bytes = core_.leases->charged_garbage_bytes(),
                          .has_failed_allocation = HasFailedAllocation()});
  const Result<DiskSpace> space = co_await manager().Measure(core_.runtime);
  if (space) {
    space_ = *space;
    allocated_end_ = durable_address;
    reserve_bytes_ = reserve_bytes;
  } else {
    core_.ReportIfFatal(space.error());
  }
  UpdateReclamation();
  UpdatePacingWindow();
}

void DiskMonitor::UpdatePacingWindow() {
  const MonotonicTime now = core_.runtime.Now();
  if (space_.free_bytes >= reserve_bytes_ / 100 * kPacedSpacePercent) {
    pacing_window_.reset();
  } else if (!pacing_window_ || now >= pacing_window_->end_time) {
    const uint64_t window_bytes =
        std::min(core_.options.segment_size_bytes / kPacedSegmentDivisor, kMaxPacedBytes);
    pacing_window_ = {core_.log->end().address + window_bytes, now + kPacingWindowDuration};
  }
}

void DiskMonitor::UpdateReclamation() {
  const bool was_reclaiming = reclamation_.has_value();
  was_exhausted_ = IsSpaceExhausted();
  // With the reserve restored, a failed allocation only awaits its retry.
  if (!was_exhausted_ || (space_.leased_bytes == 0 && space_.free_bytes < reserve_bytes_)) {
    reclamation_.reset();
  } else if (reclamation_ ? space_.free_bytes > reclamation_->max_free_bytes
                          : space_.leased_bytes > 0) {
    reclamation_ = {space_.free_bytes, core_.runtime.Now() + kReclamationTimeout};
    core_.runtime.ReachProbe("store.reclaiming_leased_space");
  }
  if (was_exhausted_) space_exhausted_.NotifyAll();
  if (was_reclaiming && !IsReclaiming()) core_.progress.NotifyAll();
}

}  // namespace pinkv
