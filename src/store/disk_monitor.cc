#include "store/disk_monitor.h"

#include <algorithm>

namespace pinkv {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kSpareSegmentTimeout = 3s;
// Writes stop waiting for revoked leases once the free space has not risen for this long.
constexpr Duration kReclamationTimeout = 3s;
// A replica with space may only be connecting, as after a handover, or lagging briefly.
constexpr Duration kReplicaRefusalDelay = 1s;
// Free space for two log segments and the output of one compaction in each index.
constexpr uint64_t kReservedSegmentCount = 4;
// Other copies may share the disk, and each needs room to checkpoint its log. So a copy also
// reserves this fraction of its size, and keeps its log since the cut within a fraction of the free
// space.
constexpr uint64_t kReservedSizeDivisor = 8;
constexpr uint64_t kUnflushedLogDivisor = 32;
// Below this multiple of the reserve, a copy frees what it can, well before writes are refused.
constexpr uint64_t kLowSpaceFactor = 4;
// A seeding copy gives up its log below this percentage of the reserve. It exceeds the 125 at which
// a node's `disk-full` mark clears.
constexpr uint64_t kMinSeedingSpacePercent = 150;

}  // namespace

Task<> DiskMonitor::Update(bool is_idle) {
  measured_end_ = core_.log->end().address;
  co_await MeasureFreeSpace();
  const bool is_low = free_bytes_ + revocable_bytes_ < kLowSpaceFactor * reserved_bytes_;
  if (core_.IsReadable() && (is_low || CountUnflushedBytes() > GetUnflushedLimit() / 2)) {
    checkpointer_.RequestToFreeSpace();
  }
  if (!is_idle) last_write_time_ = core_.runtime.Now();
  // A new segment is written twice, so a busy copy recycles all that a checkpoint releases.
  const bool needs_spare_segments = core_.IsReadable() &&
                                    free_bytes_ >= kLowSpaceFactor * reserved_bytes_ &&
                                    core_.runtime.Now() - last_write_time_ < kSpareSegmentTimeout;
  core_.leases->SetSpareSegmentDemand(
      needs_spare_segments ? checkpointer_.EstimateLogBytesPerCheckpoint() : 0);
}

Task<> DiskMonitor::WaitForNextUpdate() {
  const LogAddress next_end = measured_end_ + core_.options.segment_size_bytes / 2;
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
  }
}

uint64_t DiskMonitor::ComputeReserve() const {
  // The next checkpoint may copy all of the log since the cut before it releases any of it.
  const LogAddress end = core_.log->end().address;
  return kReservedSegmentCount * core_.options.segment_size_bytes +
         core_.context.files.GetDiskBytes() / kReservedSizeDivisor +
         (end - std::min(end, core_.leases->current_checkpoint().cut_address));
}

bool DiskMonitor::IsSeedingLogTooLarge() const {
  const RecordLog& log = *core_.log;
  // A complete copy keeps this much log too.
  if (log.CountBytesBefore(log.end().address) <
      kReservedSegmentCount * core_.options.segment_size_bytes) {
    return false;
  }
  return short_log_origin_ == log.first_address() ||
         free_bytes_ + revocable_bytes_ < node_reserved_bytes_ / 100 * kMinSeedingSpacePercent;
}

uint64_t DiskMonitor::CountUnflushedBytes() const {
  const LogAddress cut = core_.leases->current_checkpoint().cut_address;
  return core_.IsReadable() ? core_.applied.address - std::min(cut, core_.applied.address) : 0;
}

// What leases pin counts as free, so that a lease never slows a writer.
uint64_t DiskMonitor::GetUnflushedLimit() const {
  return std::max(core_.options.segment_size_bytes,
                  (free_bytes_ + revocable_bytes_) / kUnflushedLogDivisor);
}

Status DiskMonitor::CheckWrite(bool adds_data, bool needs_checkpoint) const {
  if (IsFull() && (adds_data || needs_checkpoint || core_.log->is_out_of_space())) [[unlikely]] {
    if (is_handover_expected_) {
      return MakeError(ErrorCode::kUnavailable, "the primary hands over because its disk is full");
    }
    return MakeError(ErrorCode::kNoSpace,
                     "the disk is nearly full: {} bytes are reserved for checkpoints and deletions",
                     reserved_bytes_);
  }
  if (adds_data && replica_refusal_time_) [[unlikely]] {
    return MakeError(IsAwaitingReplicaWithSpace() ? ErrorCode::kUnavailable : ErrorCode::kNoSpace,
                     "the disk is nearly full on every available replica");
  }
  return {};
}

bool DiskMonitor::CanReclaim() const {
  if (reclamation_) return core_.runtime.Now() < reclamation_->deadline;
  return core_.leases->budget().GetRevocableBytes() > 0;
}

Task<> DiskMonitor::MeasureFreeSpace() {
  LeaseBudget& budget = core_.leases->budget();
  const uint64_t previous_revocable_bytes = budget.GetRevocableBytes();
  const Result<uint64_t> free_bytes =
      co_await core_.runtime.file_system().GetFreeBytes(core_.options.directory);
  if (free_bytes) {
    free_bytes_ = *free_bytes;
    // A deletion that ended during the measurement may be missing from both of the later figures.
    revocable_bytes_ = std::max(previous_revocable_bytes, budget.GetRevocableBytes());
    reserved_bytes_ = ComputeReserve();
    // A quota or a lack of inodes fails allocations although blocks are free.
    core_.leases->ReportDiskSpace((HasFailedAllocation() ? 0 : free_bytes_) + revocable_bytes_,
                                  reserved_bytes_);
    node_reserved_bytes_ = budget.GetReservedDiskBytes();
  } else {
    core_.ReportIfFatal(free_bytes.error());
  }
  UpdateReclamation();
}

void DiskMonitor::UpdateReclamation() {
  const bool was_reclaiming = reclamation_.has_value();
  was_exhausted_ = IsSpaceExhausted();
  // With the reserve restored, a failed allocation only awaits its retry.
  if (!was_exhausted_ || (revocable_bytes_ == 0 && free_bytes_ < reserved_bytes_)) {
    reclamation_.reset();
  } else if (reclamation_ ? free_bytes_ > reclamation_->max_free_bytes : revocable_bytes_ > 0) {
    reclamation_ = {free_bytes_, core_.runtime.Now() + kReclamationTimeout};
    core_.runtime.ReachProbe("store.reclaiming_leased_space");
  }
  if (was_exhausted_) space_exhausted_.NotifyAll();
  if (was_reclaiming && !IsReclaiming()) core_.progress.NotifyAll();
}

}  // namespace pinkv
