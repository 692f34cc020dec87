#include "cluster/sync/checkpoint_update.h"

#include <algorithm>

#include "base/logging.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

// Between the rate at which one core applies a log, and that at which it also flushes and merges
// it.
constexpr double kReplayBytesPerSecond = 100e6;
// Bounds on file bytes per skipped log byte. Up to the first, the files take less of the disk than
// the replay would. Above the second, they take more CPU time.
constexpr double kMinFileToLogRatio = 1;
constexpr double kMaxFileToLogRatio = 8;
// Less log than this fraction of a segment is replayed, which spares the source a checkpoint.
constexpr uint64_t kMinBacklogSegmentDivisor = 2;
constexpr Duration kSpacePollInterval = 100ms;

// The most file bytes that are worth a download at `bytes_per_second` to skip `log_bytes`.
uint64_t ComputeMaxUpdateBytes(uint64_t log_bytes, double bytes_per_second) {
  const double ratio =
      std::clamp(bytes_per_second / kReplayBytesPerSecond, kMinFileToLogRatio, kMaxFileToLogRatio);
  return static_cast<uint64_t>(ratio * static_cast<double>(log_bytes));
}

uint64_t CountBacklogBytes(const StoreView& store, const Checkpoint& checkpoint) {
  return store.commit_address() - std::min(store.commit_address(), checkpoint.cut_address);
}

// Returns only an error, once `progress` has received nothing for `timeout`.
Task<Result<Checkpoint>> DetectStall(Runtime& runtime, const TransferProgress& progress,
                                     Duration timeout) {
  uint64_t bytes_received = 0;
  do {
    co_await runtime.Sleep(timeout);
  } while (std::exchange(bytes_received, progress.bytes_received) < progress.bytes_received);
  co_return MakeError(ErrorCode::kTimeout, "the source sent no file data for {} ms", timeout / 1ms);
}

// Returns only an error. The log grows during an update, and only an installation releases it.
Task<Result<Checkpoint>> DetectSpaceShortage(CopyContext& context) {
  while (context.store.context().disk_pressure != DiskPressure::kHigh) {
    co_await context.runtime.Sleep(kSpacePollInterval);
  }
  co_return MakeError(ErrorCode::kNoSpace, "the disk is nearly full");
}

Task<Result<Checkpoint>> DownloadUpdate(CopyContext& context, DownloadRequest request,
                                        const Checkpoint& base, double bytes_per_second) {
  const uint64_t backlog_bytes = CountBacklogBytes(context.store, base);
  // A source that takes checkpoints often enough has such a one already.
  request.lease.minimum_cut = base.cut_address + backlog_bytes / 2;
  request.update.open_files = base.files;
  request.update.check_offer = [&](LogAddress cut, uint64_t missing_bytes) -> Status {
    const uint64_t log_bytes = cut - std::min(cut, base.cut_address);
    if (log_bytes > 0 && missing_bytes <= ComputeMaxUpdateBytes(log_bytes, bytes_per_second)) {
      context.runtime.ReachProbe("sync.updating");
      return {};
    }
    return MakeError(ErrorCode::kAborted, "its files have {} new bytes for {} bytes of log",
                     missing_bytes, log_bytes);
  };
  const std::chrono::duration<double> replay_time(static_cast<double>(backlog_bytes) /
                                                  kReplayBytesPerSecond);
  TransferProgress progress;
  co_return co_await Race(
      context.runtime, context.transfers.DownloadCheckpoint(std::move(request), progress),
      DetectStall(context.runtime, progress,
                  kPeerTimeout + std::chrono::duration_cast<Duration>(replay_time)));
}

}  // namespace

Task<Checkpoint> UpdateCheckpoint(CopyContext& context, DownloadRequest request,
                                  Checkpoint checkpoint, double bytes_per_second) {
  // An update saves work, but over such a link it takes longer than the replay.
  if (request.is_repair && bytes_per_second < kReplayBytesPerSecond) co_return checkpoint;
  const uint64_t min_backlog_bytes =
      context.store.context().segment_size_bytes / kMinBacklogSegmentDivisor;
  // Each update has to shrink the backlog by a quarter, so their number is logarithmic.
  for (uint64_t max_backlog_bytes = UINT64_MAX;;) {
    const uint64_t backlog_bytes = CountBacklogBytes(context.store, checkpoint);
    if (backlog_bytes < min_backlog_bytes || backlog_bytes > max_backlog_bytes) break;
    max_backlog_bytes = backlog_bytes / 4 * 3;
    Result<Checkpoint> newer =
        co_await Race(context.runtime, DetectSpaceShortage(context),
                      DownloadUpdate(context, request, checkpoint, bytes_per_second));
    if (!newer) {
      LogInfo("{}: takes no checkpoint after address {}: {}", context.GetName(),
              checkpoint.cut_address, newer.error());
      context.runtime.ReachProbe("sync.update_abandoned");
      break;
    }
    checkpoint = std::move(*newer);
    context.runtime.ReachProbe("sync.updated");
  }
  co_return checkpoint;
}

}  // namespace pinkv
