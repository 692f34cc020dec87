#include "store/resource_monitor.h"

namespace pinkv {
namespace {

constexpr Duration kOverloadPollInterval = 1ms;

}  // namespace

ResourceMonitor::ResourceMonitor(StoreCore& core, Checkpointer& checkpointer, LogWriter& writer)
    : core_(core),
      checkpointer_(checkpointer),
      writer_(writer),
      disk_(core, checkpointer),
      budget_bytes_(core.options.memory_budget_bytes),
      overload_reported_(core.runtime),
      scope_(core.runtime) {}

void ResourceMonitor::Start() {
  ResizeCaches();
  scope_.Spawn(MonitorUsage());
  scope_.Spawn(NotifyWhenOverloadEnds());
}

void ResourceMonitor::SetMemoryBudget(uint64_t budget_bytes) {
  budget_bytes_ = budget_bytes;
  if (ComputeShares() != shares_) ResizeCaches();
}

void ResourceMonitor::ResizeCaches() {
  shares_ = ComputeShares();
  core_.log->SetCacheCapacity(shares_.log_cache_bytes);
  core_.context.flush_buffer_bytes = shares_.flush_buffer_bytes;
  if (core_.keys) {
    core_.keys->SetCacheCapacity(shares_.value_cache_bytes);
    core_.keys->SetSectionMemoryLimit(shares_.section_directory_bytes);
  }
  if (core_.ranges) core_.ranges->SetMemoryBudget(shares_.range_index_bytes);
  core_.progress.NotifyAll();
}

bool ResourceMonitor::IsOverloaded() const {
  if (!core_.is_writing) {
    return core_.log->end().address - core_.log->durable_address() >= shares_.pending_bytes ||
           (disk_.CountUnflushedBytes() > disk_.GetUnflushedLimit() &&
            !checkpointer_.is_out_of_space());
  }
  if (disk_.IsReclaiming()) return true;
  // A write that would wait for disk space fails in CheckWrite instead.
  if (core_.log->is_out_of_space()) return false;
  if (writer_.GetPendingEnd() - core_.applied.address >= shares_.pending_bytes) return true;
  if (!IsBackgroundWorkBehind() || disk_.IsFull()) return false;
  overload_reported_.NotifyAll();
  return true;
}

Status ResourceMonitor::CheckWrite(bool adds_data) const {
  const bool needs_checkpoint =
      disk_.IsFull() && (core_.ranges->IsOverloaded() || checkpointer_.IsFarBehind());
  RETURN_IF_ERROR(disk_.CheckWrite(adds_data, needs_checkpoint));
  if (adds_data && is_index_memory_exhausted_) [[unlikely]] {
    return MakeError(ErrorCode::kLimitExceeded, "the indexes have reached the node's memory limit");
  }
  return {};
}

Task<> ResourceMonitor::MonitorUsage() {
  std::optional<LogAddress> checked_end;
  while (!core_.failure) {
    if (ComputeShares() != shares_) ResizeCaches();
    const LogAddress end = core_.log->end().address;
    const bool is_idle = std::exchange(checked_end, end) == end;
    if (is_idle) writer_.overlay().ReleaseSpareMemory();
    co_await disk_.Update(is_idle);
    co_await disk_.WaitForNextUpdate();
  }
}

// Flushes and merges catch up without a notification of their own.
Task<> ResourceMonitor::NotifyWhenOverloadEnds() {
  while (true) {
    while (core_.is_writing && IsBackgroundWorkBehind() && !disk_.IsFull()) {
      co_await core_.runtime.Sleep(kOverloadPollInterval);
    }
    core_.progress.NotifyAll();
    co_await overload_reported_.Wait();
  }
}

MemoryShares ResourceMonitor::ComputeShares() const {
  return DivideMemoryBudget(budget_bytes_, core_.keys ? core_.keys->GetIndexMemoryBytes() : 0,
                            core_.ranges ? core_.ranges->GetIndexMemoryBytes() : 0,
                            core_.options.segment_size_bytes);
}

bool ResourceMonitor::IsBackgroundWorkBehind() const {
  return core_.ranges->IsOverloaded() || checkpointer_.IsFarBehind() ||
         disk_.CountUnflushedBytes() > disk_.GetUnflushedLimit();
}

}  // namespace pinkv
