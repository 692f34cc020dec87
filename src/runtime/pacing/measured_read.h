// Shows the scheduler the stalls of a disk's read quota, which the latency of commits does not.
#pragma once

#include <utility>

#include "runtime/pacing/background_scheduler.h"

namespace pinkv {

// Runs `read`, one step of background work, and reports its latency.
template <typename T>
Task<T> MeasureRead(BackgroundScheduler& scheduler, Runtime& runtime, Task<T> read) {
  const MonotonicTime start_time = runtime.Now();
  T result = co_await std::move(read);
  scheduler.ReportReadLatency(runtime, runtime.Now() - start_time);
  co_return result;
}

}  // namespace pinkv
