// Waiters compute their own start time, so threads never wake each other.
#include "runtime/pacing/background_scheduler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "runtime/async/low_memory_mode.h"
#include "runtime/pacing/input_tick.h"
#include "runtime/pacing/rate_allocator.h"

namespace pinkv {

// Holds the mutex, and advances the allocator to the time of `runtime`.
class BackgroundScheduler::LockedAllocator {
 public:
  LockedAllocator(BackgroundScheduler& scheduler, Runtime& runtime)
      : lock_(scheduler.mutex_), allocator_(*scheduler.allocator_) {
    allocator_.ServeUntil(runtime.Now());
  }

  RateAllocator* operator->() const { return &allocator_; }

 private:
  std::lock_guard<std::mutex> lock_;
  RateAllocator& allocator_;
};

BackgroundScheduler::BackgroundScheduler(uint64_t max_transfer_bytes_per_second,
                                         uint64_t min_transfer_bytes_per_second)
    : allocator_(std::make_unique<RateAllocator>()) {
  SetTransferRates(max_transfer_bytes_per_second, min_transfer_bytes_per_second);
}

BackgroundScheduler::~BackgroundScheduler() = default;

BackgroundScheduler::LockedAllocator BackgroundScheduler::LockAllocator(Runtime& runtime) {
  return {*this, runtime};
}

void BackgroundScheduler::SetTransferRates(uint64_t max_bytes_per_second,
                                           uint64_t min_bytes_per_second) {
  const std::lock_guard lock(mutex_);
  allocator_->SetTransferRates(max_bytes_per_second, min_bytes_per_second);
}

Task<> BackgroundScheduler::Acquire(Runtime& runtime, WorkClass work_class, uint64_t byte_count) {
  return WaitInQueue(runtime, static_cast<size_t>(work_class), byte_count);
}

Task<> BackgroundScheduler::AcquireForUpload(Runtime& runtime, WorkClass work_class,
                                             uint64_t byte_count) {
  return WaitInQueue(
      runtime, RateAllocator::FindTransferQueue(work_class, LinkDirection::kOutgoing), byte_count);
}

Task<> BackgroundScheduler::AcquireForVerification(Runtime& runtime, WorkClass work_class,
                                                   uint64_t byte_count) {
  return WaitInQueue(runtime, RateAllocator::FindTransferQueue(work_class, std::nullopt),
                     byte_count);
}

Task<> BackgroundScheduler::WaitInQueue(Runtime& runtime, size_t queue_index, uint64_t byte_count) {
  const double position = LockAllocator(runtime)->EnqueueStep(queue_index, byte_count);
  absl::Cleanup cancel_step = [&] {
    const std::lock_guard lock(mutex_);
    allocator_->CancelStep(queue_index, byte_count);
  };
  const auto compute_delay = [&] {
    return LockAllocator(runtime)->ComputeDelay(queue_index, position);
  };
  co_await runtime.Yield();
  while (const auto delay = compute_delay()) co_await runtime.Sleep(*delay);
  std::move(cancel_step).Cancel();
}

Task<> BackgroundScheduler::AcquireForRelay(Runtime& runtime, uint64_t byte_count) {
  const auto try_start_step = [&] {
    return LockAllocator(runtime)->TryStartRelayStep(runtime.Now(), byte_count);
  };
  // It does not yield, because a relay has one step at a time, and would get one per turn.
  while (const auto delay = try_start_step()) co_await runtime.Sleep(*delay);
}

uint64_t BackgroundScheduler::ChooseStepBytes(Runtime& runtime) {
  if (IsLowMemoryModeEnabled()) return kBackgroundStepBytes;
  return LockAllocator(runtime)->ChooseStepBytes();
}

Duration BackgroundScheduler::ChargeCatchUp(Runtime& runtime, uint64_t byte_count) {
  return LockAllocator(runtime)->ChargeCatchUp(byte_count);
}

void BackgroundScheduler::PauseTransfers(Runtime& runtime, Duration duration) {
  LockAllocator(runtime)->PauseTransfers(duration);
}

Duration BackgroundScheduler::ReserveLogWrite(Runtime& runtime) {
  const LockedAllocator allocator = LockAllocator(runtime);
  return commit_pacer_.ReserveWrite(allocator->now());
}

void BackgroundScheduler::CountLogWrite(Runtime& runtime, uint64_t log_id) {
  const std::lock_guard lock(mutex_);
  commit_pacer_.CountWrite(std::max(runtime.Now(), allocator_->now()), log_id);
  if (InputTick* tick = runtime.FindInputTick()) {
    tick->RequestMinInterval(runtime.Now(), commit_pacer_.GetMinCommitInterval());
  }
}

std::optional<double> BackgroundScheduler::GetLogWriteLimit() {
  const std::lock_guard lock(mutex_);
  return commit_pacer_.GetRateLimit();
}

void BackgroundScheduler::ReportCommitLatency(Runtime& runtime, Duration latency) {
  const LockedAllocator allocator = LockAllocator(runtime);
  allocator->RecordCommitLatency(latency);
  commit_pacer_.RecordLatency(allocator->now(), latency);
}

void BackgroundScheduler::ReportReadLatency(Runtime& runtime, Duration latency) {
  LockAllocator(runtime)->RecordReadLatency(latency);
}

void BackgroundScheduler::ReportRoundTrip(Runtime& runtime, Duration round_trip) {
  LockAllocator(runtime)->RecordRoundTrip(round_trip);
}

void BackgroundScheduler::ReportQueueDelay(LinkDirection direction, Duration delay) {
  const std::lock_guard lock(mutex_);
  allocator_->RecordQueueDelay(direction, delay);
}

void BackgroundScheduler::ReportRequiredWork(Runtime& runtime, uint64_t byte_count) {
  LockAllocator(runtime)->RecordRequiredWork(byte_count);
}

PacingStatistics BackgroundScheduler::GetStatistics(Runtime& runtime) {
  return LockAllocator(runtime)->GetStatistics();
}

}  // namespace pinkv
