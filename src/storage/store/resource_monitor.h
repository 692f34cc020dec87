// Keeps a copy within its memory and disk space: sizes the caches, and delays or refuses writes.
#pragma once

#include "runtime/async/task_scope.h"
#include "storage/store/checkpointer.h"
#include "storage/store/disk_monitor.h"
#include "storage/store/log_writer.h"
#include "storage/store/memory_budget.h"
#include "storage/store/write_throttle.h"

namespace pinkv {

class ResourceMonitor {
 public:
  ResourceMonitor(StoreCore& core, Checkpointer& checkpointer, LogWriter& writer);

  // Requires an open log.
  void Start();
  void SetMemoryBudget(uint64_t budget_bytes, std::optional<uint64_t> cache_bytes);
  MemoryUsage GetMemoryUsage() const;
  void SetIndexMemoryExhausted(bool is_exhausted) { is_index_memory_exhausted_ = is_exhausted; }
  bool is_index_memory_exhausted() const { return is_index_memory_exhausted_; }
  void SetIndexMemoryLimit(uint64_t limit_bytes);
  void SetFullReplicaNode(std::optional<std::string> node) { full_replica_node_ = std::move(node); }
  // True if a temporary copy of `member_count` members fits in the memory that the indexes leave.
  bool HasMemoryForMembers(uint64_t member_count) const;
  DiskMonitor& disk() { return disk_; }
  const DiskMonitor& disk() const { return disk_; }
  WriteThrottle& throttle() { return throttle_; }
  // Sizes the caches of the log and the indexes. Call it when one of them is replaced.
  void ResizeCaches();

  bool IsOverloaded() const { return throttle_.IsOverloaded(); }
  // The error with which the primary refuses a write of `byte_count` log bytes now, if any.
  Status CheckWrite(WriteKind kind, uint64_t byte_count = 0) const;

 private:
  Task<> MonitorUsage();
  MemoryShares ComputeShares() const;

  StoreCore& core_;
  Checkpointer& checkpointer_;
  LogWriter& writer_;
  DiskMonitor disk_;
  WriteThrottle throttle_;
  uint64_t budget_bytes_;
  std::optional<uint64_t> cache_bytes_;
  MemoryShares shares_;
  bool is_index_memory_exhausted_ = false;
  uint64_t max_key_index_bytes_ = UINT64_MAX;
  std::optional<std::string> full_replica_node_;
  TaskScope scope_;
};

}  // namespace pinkv
