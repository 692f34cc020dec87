// Paces a node's background I/O, so that it leaves room for commits, and its commits, so that they
// stay below an IOPS cap.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>

#include "runtime/async/runtime.h"
#include "runtime/pacing/commit_pacer.h"

namespace pinkv {

class RateAllocator;
struct PacingStatistics;

// In order of decreasing priority. Under contention each class gets twice the rate of the next,
// but the transfers together get half of the disk's rate if the required work leaves that much.
enum class WorkClass {
  kFlush,   // Checkpoint output. Client writes stall if it falls behind.
  kRepair,  // A transfer that restores a missing copy. It also gets its RepairShare.
  kCompaction,
  kRebalance,    // Any other sync or migration.
  kMaintenance,  // Verification and file deletion.
};

enum class LinkDirection { kIncoming, kOutgoing };

// The largest single background read, write or send, unless the disk or link is known to be fast.
inline constexpr uint64_t kBackgroundStepBytes = 256 * kKiB;

// One per node, shared by its event loops. Thread-safe.
class BackgroundScheduler {
 public:
  // Bytes per second, whatever the latency is.
  static constexpr double kMinDiskRate = 16 * kMiB;
  static constexpr double kMinLinkRate = 6 * kMiB;
  // Disks limit operations as well as bytes, so a smaller step takes this much of the disk's rate.
  static constexpr double kBytesPerOperation = 32 * kKiB;

  // The arguments are those of SetTransferRates.
  explicit BackgroundScheduler(uint64_t max_transfer_bytes_per_second = 0,
                               uint64_t min_transfer_bytes_per_second = 0);
  ~BackgroundScheduler();

  // `max_bytes_per_second` limits kRepair plus kRebalance; 0 means no ceiling. Up to that ceiling,
  // they get `min_bytes_per_second` whatever the commit latency is. The other classes together get
  // the same floor. The rates also apply to the steps that are waiting.
  void SetTransferRates(uint64_t max_bytes_per_second, uint64_t min_bytes_per_second);

  // Waits until the caller may move `byte_count` bytes. Always yields to the event loop. Those of
  // kRepair and kRebalance count as received over the link.
  Task<> Acquire(Runtime& runtime, WorkClass work_class, uint64_t byte_count);
  // Acquire for bytes of kRepair or kRebalance that the caller reads and sends.
  Task<> AcquireForUpload(Runtime& runtime, WorkClass work_class, uint64_t byte_count);
  // Acquire for staged bytes that a transfer of `work_class` rereads. They need no link.
  Task<> AcquireForVerification(Runtime& runtime, WorkClass work_class, uint64_t byte_count);
  // Acquire for forwarding bytes that this node is downloading. They need no disk, so all relays
  // together get the uploads' rate once more. So does the ceiling. It yields only if it waits.
  Task<> AcquireForRelay(Runtime& runtime, uint64_t byte_count);
  // The size for a sequential read that takes the disk only a few milliseconds. At least
  // kBackgroundStepBytes.
  uint64_t ChooseStepBytes(Runtime& runtime);

  // Reports log that was sent to a replica to reduce its lag. Returns the time to wait before
  // sending more. The ceiling on transfers does not apply.
  Duration ChargeCatchUp(Runtime& runtime, uint64_t byte_count);
  // The downloads that share the node's incoming link.
  std::atomic<uint64_t>& download_count() { return download_count_; }
  // Lowers the transfers to their configured floor for `duration`.
  void PauseTransfers(Runtime& runtime, Duration duration);

  // Returns the time for which the record log must delay its next write.
  Duration ReserveLogWrite(Runtime& runtime);
  // Counts a write of the log `log_id`, and lengthens the tick of `runtime` if the node has many.
  void CountLogWrite(Runtime& runtime, uint64_t log_id);
  // Log writes per second. nullopt unless the disk has throttled them.
  std::optional<double> GetLogWriteLimit();
  // The record log calls it with the latency of each of its writes.
  void ReportCommitLatency(Runtime& runtime, Duration latency);
  // Background work calls it with the latency of each of its reads.
  void ReportReadLatency(Runtime& runtime, Duration latency);
  // Both ends of a log stream call it. A rising round trip slows only the transfers.
  void ReportRoundTrip(Runtime& runtime, Duration round_trip);
  // A log stream's QueueDelayEstimator::Estimate. A direction without a queue is not slowed
  // by the round trips, which also include the event loops and the other direction.
  void ReportQueueDelay(LinkDirection direction, Duration delay);
  // Reports background I/O that a log write has made necessary. Flushes, compactions and
  // maintenance together get at least the recent rate of such bytes, because writes would otherwise
  // stall.
  void ReportRequiredWork(Runtime& runtime, uint64_t byte_count);

  PacingStatistics GetStatistics(Runtime& runtime);

 private:
  class LockedAllocator;

  LockedAllocator LockAllocator(Runtime& runtime);
  Task<> WaitInQueue(Runtime& runtime, size_t queue_index, uint64_t byte_count);

  std::atomic<uint64_t> download_count_ = 0;
  std::mutex mutex_;
  const std::unique_ptr<RateAllocator> allocator_;
  CommitPacer commit_pacer_;
};

}  // namespace pinkv
