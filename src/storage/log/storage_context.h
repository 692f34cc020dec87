// What the storage components of one shard copy share. Everything in it outlives them.
#pragma once

#include <functional>
#include <memory>

#include "base/checksum.h"
#include "runtime/async/runtime.h"
#include "runtime/async/synchronization.h"
#include "runtime/pacing/background_scheduler.h"
#include "storage/files/file_registry.h"
#include "storage/log/read_memory_limiter.h"
#include "storage/retention/disk_pressure.h"

namespace pinkv {

// How long background work waits before it retries after kNoSpace.
inline constexpr Duration kOutOfSpaceRetryInterval = 100ms;
inline constexpr uint64_t kMaxFlushBufferBytes = 32 * kMiB;

class DiskSpaceManager;
struct DiskSpace;
class MemoryQuota;
class PeerValueSource;
class RepairSource;

// For monitoring. They start at 0 when the copy is opened.
struct StorageCounters {
  // Key lookups of read-only transactions.
  uint64_t found_key_count = 0;
  uint64_t absent_key_count = 0;
  uint64_t lookup_count = 0;      // Uses of a value, or of a collection in the range index.
  uint64_t range_miss_count = 0;  // Range index queries that read the disk.
  uint64_t block_read_count = 0;  // The reads of those queries.
  uint64_t expired_key_count = 0;
};

struct StorageContext {
  Runtime& runtime;
  BackgroundScheduler& scheduler;
  FileRegistry& files;
  const KeyHasher& hasher;
  // Size of a log segment, and the target size of an immutable file. At least 64 KiB.
  uint64_t segment_size_bytes = 0;
  // Stops the copy. Called for storage failures; background work retries after kNoSpace.
  std::function<void(const Error&)> report_failure;
  // Memory in which a checkpoint sorts records by slot. It also limits the segments that it writes.
  uint64_t flush_buffer_bytes = kMaxFlushBufferBytes;
  // No client waits for a copy that is being synced, so its latency does not pace anything.
  bool is_seeding = false;
  // Set while writes will soon have to wait for a checkpoint or a merge.
  bool is_background_work_urgent = false;
  // Set while a compaction runs, and the garbage is well above its target.
  bool is_compaction_lagging = false;
  // Set once ClusterView::IsFormatLevel5Enabled. Until then, nothing of that level is written.
  bool is_format_level_5_enabled = false;
  // Set while an archive runs. The primary then logs annotations for the archive's readers.
  bool is_log_annotated = false;
  // Flushes, merges and compactions. Its weight follows their backlog.
  SchedulingGroup background_group{};
  // Restores damaged data from other copies. If null, damage stops the copy.
  RepairSource* repair = nullptr;
  // Lets other copies serve cold reads. Null while the copy is not connected to its shard.
  PeerValueSource* peer_values = nullptr;
  // The values that requests did not find in the cache, whichever copy has read them.
  uint64_t cold_read_count = 0;
  StorageCounters counters{};
  // Bound the memory of concurrent reads of range blocks above 64 KiB and above 1 MiB.
  Semaphore medium_block_reads{runtime, 32};
  Semaphore large_block_reads{runtime, 1};
  // The same for the values of up to 1 MiB that requests read.
  ReadMemoryLimiter value_reads{runtime, 8 * kMiB};
  // Null in tools that only read or convert files.
  DiskSpaceManager* disk_space = nullptr;
  // The part of the free space that one compaction or merge step may write.
  std::function<uint64_t(const DiskSpace&)> compute_rewrite_limit{};
  DiskPressure disk_pressure = DiskPressure::kModerate;
  // Set while this copy is a possible source of a sync whose receiver lacks disk space.
  bool is_compaction_requested = false;
  // Set while a full sync waits for this copy to remove its garbage, whatever `disk_pressure` is.
  bool is_compacting_for_sync = false;
  // What the node's indexes may still grow by, for imports that can be refused. Null if unlimited.
  std::shared_ptr<MemoryQuota> import_memory{};

  // Whether compactions and merges tolerate much less garbage than usual.
  bool MustMinimizeGarbage() const {
    return disk_pressure == DiskPressure::kHigh || is_compacting_for_sync;
  }
};

}  // namespace pinkv
