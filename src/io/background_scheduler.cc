#include "io/background_scheduler.h"

#include <algorithm>

namespace pinkv {

BackgroundScheduler::BackgroundScheduler(uint64_t max_transfer_bytes_per_second)
    : max_transfer_bytes_per_second_(max_transfer_bytes_per_second) {}

Task<> BackgroundScheduler::Acquire(Runtime& runtime, WorkClass work_class, uint64_t byte_count) {
  MonotonicTime start = runtime.Now();
  if (max_transfer_bytes_per_second_ != 0 &&
      (work_class == WorkClass::kRepair || work_class == WorkClass::kRebalance)) {
    const std::lock_guard lock(mutex_);
    start = std::max(start, next_transfer_time_);
    next_transfer_time_ = start + Duration(1s) * byte_count / max_transfer_bytes_per_second_;
  }
  co_await runtime.SleepUntil(start);
}

void BackgroundScheduler::ReportCommitLatency(Runtime& /*runtime*/, Duration /*latency*/) {}

}  // namespace pinkv
