#include "runtime/pacing/commit_pacer.h"

#include <algorithm>
#include <utility>

namespace pinkv {
namespace {

// A stall is a slow write after many fast ones. So concurrent writes count as one
// stall, and a disk that is slow or saturated has few.
constexpr Duration kMinStallLatency = 15ms;
constexpr Duration kMaxFastLatency = 4ms;
constexpr uint64_t kMinFastWriteCount = 32;
// Between the ends of two stalls of one series. Linux grants a quota every 100 ms.
constexpr Duration kMinStallPeriod = 75ms;
constexpr Duration kMaxStallPeriod = 150ms;
// RateController almost stops background work sooner, which ends a series that such work causes.
constexpr int kStallsPerDecision = 8;

// The rest of the measured cap is left to reads and background work.
constexpr double kFractionOfCap = 0.7;
// Stalls that suggest a lower limit do not come from the number of log writes.
constexpr double kMinRate = 400;

// The delay doubles with each probe that confirms the cap.
constexpr Duration kMinProbeDelay = 8s;
constexpr Duration kMaxProbeDelay = 64s;
constexpr Duration kProbeDuration = 2s;
// Exceeds the cap by 40%, which gives a stall of 29 ms per 100 ms.
constexpr double kProbeRateRatio = 2;
// A probe without a stall that raises the rate by less was limited by the load.
constexpr double kMinIncreaseRatio = 1.1;

// Unused time that later writes may consume, so that a load below the limit rarely waits.
constexpr Duration kMaxCredit = 5ms;
// Writes that start together share the disk's cache flushes, which a cap may count too.
constexpr int kWritesPerGroup = 4;

// Two thirds of what a cap of 3,000 IOPS allows, where a durable write takes two operations.
constexpr double kDefaultRateBudget = 1000;
// A longer interval would cost more latency than delaying single writes does.
constexpr Duration kMaxCommitInterval = 4ms;
// A replica with a delayed feed counts as busy too, so that all nodes of a cluster decide alike:
// the primaries of other nodes set the write rate of this node's replicas.
constexpr Duration kCountWindow = 400ms;
constexpr int kMinBusyWriteCount = 10;

}  // namespace

std::optional<double> CommitPacer::GetRateLimit() const {
  return rate_ && probe_start_ ? kProbeRateRatio * *rate_ : rate_;
}

void CommitPacer::CountWrite(MonotonicTime now, uint64_t log_id) {
  if (now >= count_window_end_) {
    if (now >= count_window_end_ + kCountWindow) log_write_counts_.clear();
    busy_log_count_ = std::ranges::count_if(
        log_write_counts_, [](const auto& entry) { return entry.second >= kMinBusyWriteCount; });
    log_write_counts_.clear();
    count_window_end_ = now + kCountWindow;
  }
  ++log_write_counts_[log_id];
}

Duration CommitPacer::GetMinCommitInterval() const {
  const double rate = std::min(rate_.value_or(kDefaultRateBudget), kDefaultRateBudget);
  return std::min(std::chrono::floor<Duration>(busy_log_count_ * 1s / rate), kMaxCommitInterval);
}

Duration CommitPacer::ReserveWrite(MonotonicTime now) {
  const std::optional<double> rate = GetRateLimit();
  if (!rate) return 0s;
  const auto interval = std::chrono::ceil<Duration>(1s / *rate);
  MonotonicTime start_time = std::max(next_write_time_, now - kMaxCredit);
  next_write_time_ = start_time + interval;
  start_time -= (start_time - MonotonicTime()) % (kWritesPerGroup * interval);
  return std::max(start_time, now) - now;
}

void CommitPacer::RecordLatency(MonotonicTime now, Duration latency) {
  ++write_count_;
  if (latency <= kMaxFastLatency) {
    ++fast_write_count_;
  } else if (latency >= kMinStallLatency &&
             std::exchange(fast_write_count_, 0) >= kMinFastWriteCount &&
             now - last_stall_end_ >= kMinStallPeriod) {
    RecordStall(now);
  }
  if (!rate_ || now < probe_deadline_) return;
  if (probe_start_) {
    const double safe_rate = ComputeSafeRate(*probe_start_, now);
    probe_start_.reset();
    if (safe_rate < kMinIncreaseRatio * *rate_) {
      rate_.reset();
      return;
    }
    rate_ = safe_rate;
    probe_delay_ = 0s;
  }
  probe_start_ = Sample{now, write_count_};
  probe_deadline_ = now + kProbeDuration;
}

double CommitPacer::ComputeSafeRate(const Sample& start, MonotonicTime now) const {
  return kFractionOfCap * static_cast<double>(write_count_ - start.write_count) /
         ToFractionalSeconds(now - start.time);
}

void CommitPacer::RecordStall(MonotonicTime now) {
  if (probe_start_) ScheduleProbe(now, 2 * probe_delay_);
  if (now - std::exchange(last_stall_end_, now) > kMaxStallPeriod) stall_count_ = 0;
  if (++stall_count_ == 1) {
    series_start_ = {now, write_count_};
  } else if (stall_count_ == kStallsPerDecision) {
    DecreaseRate(now);
  } else if (stall_count_ == 2 * kStallsPerDecision) {
    // The decrease has not ended the series.
    rate_ = rate_before_decrease_;
    stall_count_ = 0;
  }
}

void CommitPacer::DecreaseRate(MonotonicTime now) {
  const double safe_rate = ComputeSafeRate(series_start_, now);
  if (safe_rate < kMinRate) {
    stall_count_ = 0;
    return;
  }
  rate_before_decrease_ = std::exchange(rate_, safe_rate);
  ScheduleProbe(now, kMinProbeDelay);
}

void CommitPacer::ScheduleProbe(MonotonicTime now, Duration delay) {
  probe_start_.reset();
  probe_delay_ = std::clamp(delay, kMinProbeDelay, kMaxProbeDelay);
  probe_deadline_ = now + probe_delay_;
}

}  // namespace pinkv
