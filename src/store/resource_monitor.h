// Keeps a copy within its memory and disk space: sizes the caches, and delays or refuses writes.
#pragma once

#include "io/task_scope.h"
#include "store/checkpointer.h"
#include "store/log_writer.h"
#include "store/memory_budget.h"

namespace pinkv {

class ResourceMonitor {
 public:
  ResourceMonitor(StoreCore& core, Checkpointer& checkpointer, LogWriter& writer);

  // Requires an open log.
  void Start();
  void SetMemoryBudget(uint64_t budget_bytes);
  void SetIndexMemoryExhausted(bool is_exhausted) { is_index_memory_exhausted_ = is_exhausted; }
  void SetReplicaDiskFull(bool is_full) { is_replica_disk_full_ = is_full; }
  // The free bytes that checkpoints and deletions need.
  uint64_t ComputeDiskReserve() const;
  // Sizes the caches of the log and the indexes. Call it when one of them is replaced.
  void ResizeCaches();

  // See Store.
  bool IsOverloaded() const;
  // The error with which the primary refuses a write now, if any.
  Status CheckWrite(bool adds_data) const;

 private:
  Task<> MonitorUsage();
  Task<> NotifyWhenOverloadEnds();
  Task<> CheckDiskSpace();
  MemoryShares ComputeShares() const;
  bool IsBackgroundWorkBehind() const;
  bool IsDiskSpaceLow() const;
  bool IsDiskFull() const;

  StoreCore& core_;
  Checkpointer& checkpointer_;
  LogWriter& writer_;
  uint64_t budget_bytes_;
  MemoryShares shares_;
  bool is_index_memory_exhausted_ = false;
  bool is_replica_disk_full_ = false;
  uint64_t free_disk_bytes_ = 0;
  uint64_t reserved_disk_bytes_ = 0;
  mutable Notifier overload_reported_;
  TaskScope scope_;
};

}  // namespace pinkv
