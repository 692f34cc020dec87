#include "runtime/pacing/read_load_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pinkv {
namespace {

constexpr Duration kStallTime = 3ms;
constexpr Duration kSlowReadLatency = 8ms;
// Slow reads that complete closer together belong to one stall.
constexpr Duration kMinStallInterval = 50ms;
// A throttle that grants a quota per period stalls once in each, typically every 100 ms.
constexpr Duration kMaxStallInterval = 250ms;
constexpr int kSeriesStallCount = 4;
constexpr double kMinCap = 10;
// The estimate returns from a low measurement to the highest recent one.
constexpr Duration kRecoveryDoublingTime = 3s;
constexpr Duration kHighestRateLifetime = 90s;
// Unused quota carries over, so a measurement may be too high. Similar ones correct it.
constexpr double kMinSimilarRateRatio = 0.75;
// A burst within a throttle's period lifts the average rate above the cap by less than this factor.
constexpr double kMaxAverageError = 1.1;
// After the hold time the estimate grows, so that reads test whether the cap still exists.
constexpr Duration kCapHoldTime = 60s;
constexpr Duration kCapDoublingTime = 20s;
constexpr Duration kCapLifetime = 5min;

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

double ComputeGrowth(Duration elapsed, Duration doubling_time) {
  return elapsed > 0s ? std::exp2(ToSeconds(elapsed) / ToSeconds(doubling_time)) : 1;
}

}  // namespace

double ReadLoadMeter::DecayingRate::GetRate(MonotonicTime now) const {
  if (now <= update_time) return rate;
  return rate * std::exp(-ToSeconds(now - update_time) / ToSeconds(time_constant));
}

void ReadLoadMeter::DecayingRate::AddEvent(MonotonicTime now) {
  rate = GetRate(now) + 1 / ToSeconds(time_constant);
  update_time = std::max(update_time, now);
}

void ReadLoadMeter::BeginRead(MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  if (pending_count_++ == 0) progress_time_ = now;
  recent_rate_.AddEvent(now);
}

void ReadLoadMeter::EndRead(MonotonicTime start_time, MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  --pending_count_;
  ++completed_count_;
  average_rate_.AddEvent(now);
  highest_.rate = std::max(highest_.rate, average_rate_.rate / kMaxAverageError);
  progress_time_ = std::max(progress_time_, now);
  if (now - start_time >= kSlowReadLatency) RecordSlowRead(now);
}

void ReadLoadMeter::RecordSlowRead(MonotonicTime now) {
  if (stall_count_ > 0 && now - last_stall_time_ < kMinStallInterval) return;
  if (now - std::exchange(last_stall_time_, now) > kMaxStallInterval) stall_count_ = 0;
  if (++stall_count_ == kSeriesStallCount) {
    const auto read_count = static_cast<double>(completed_count_ - series_start_.read_count);
    const bool is_first = !latest_;
    latest_ = {now, std::max(read_count / ToSeconds(now - series_start_.time), kMinCap)};
    if (is_first || now - highest_.time > kHighestRateLifetime || latest_->rate >= highest_.rate) {
      highest_ = *latest_;
    } else if (latest_->rate >= highest_.rate * kMinSimilarRateRatio) {
      highest_.rate += (latest_->rate - highest_.rate) / 4;
    }
    stall_count_ = 1;
  }
  if (stall_count_ == 1) series_start_ = {now, completed_count_};
}

ReadLoad ReadLoadMeter::GetLoad(MonotonicTime now) const {
  const std::lock_guard lock(mutex_);
  ReadLoad load{.reads_per_second = average_rate_.GetRate(now),
                .is_stalled = pending_count_ > 0 && now - progress_time_ >= kStallTime};
  if (latest_ && now - latest_->time < kCapLifetime) {
    const Duration age = now - latest_->time;
    load.cap = std::min(ComputeGrowth(age, kRecoveryDoublingTime) * latest_->rate,
                        ComputeGrowth(age - kCapHoldTime, kCapDoublingTime) * highest_.rate);
    load.utilization = recent_rate_.GetRate(now) / load.cap;
  }
  return load;
}

Duration ReadLoadMeter::EstimateQueueDelay(double cap) const {
  if (cap <= 0) return {};
  const std::lock_guard lock(mutex_);
  return std::chrono::duration_cast<Duration>(1s * (static_cast<double>(pending_count_) / cap));
}

}  // namespace pinkv
