#include "runtime/pacing/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <span>
#include <utility>

namespace pinkv {
namespace {

// How much evidence a decision needs.
struct Sensitivity {
  Duration window_duration;
  int slow_windows_per_decrease;
  // Fraction of the rate, per window.
  double min_increase;
  int max_windows_without_baseline;
};

// A steady baseline makes one slow window significant, and any overshoot visible in the p99.
constexpr Sensitivity kSteadySensitivity{20ms, 1, 0.0002, 100};
constexpr Sensitivity kNoisySensitivity{100ms, 3, 0.005, 300};

const Sensitivity& SelectSensitivity(bool is_noisy) {
  return is_noisy ? kNoisySensitivity : kSteadySensitivity;
}

constexpr double kMaxLatencyRatio = 1.5;
constexpr double kStallSeconds = 0.02;
constexpr Duration kNoiseDurationAfterStall = 30s;
// The baseline ignores the slowest of every so many windows.
constexpr size_t kWindowsPerOutlier = 12;
// A latency below this fraction of the previous window's shows that a queue is draining.
constexpr double kDrainingRatio = 0.9;

constexpr double kDecreaseRatio = 0.88;
// Fractions of the rate, per window.
constexpr GrowthGains kGains{.below_congested_rate = 0.08, .above_congested_rate = 0.25};
constexpr double kMaxIncrease = 0.12;
// The congested rate may be minutes old, or from noise, whereas a limit congests at the same rate
// again. So a transfer's rate grows by at least this fraction per second, until congestion has
// begun between these multiples of the congested rate. See journal/move-pacing.md.
constexpr double kMinUnconfirmedGrowth = 0.6;
constexpr double kMinConfirmingRatio = 0.95;
constexpr double kMaxConfirmingRatio = 1.5;
constexpr Duration kTransferIdleTimeout = 2s;
// Per window without background work.
constexpr double kUnusedRateDecay = 0.99;

constexpr int kSlowWindowsPerProbe = 6;
// A probe allows this multiple of the latency for a queue to drain.
constexpr double kDrainLatencyRatio = 10;
constexpr double kMaxDrainSeconds = 1;
constexpr double kProbeFractionOfMinRate = 0.25;

}  // namespace

RateController::RateController(double min_rate, Duration latency_tolerance)
    : min_rate_(min_rate),
      latency_tolerance_(ToFractionalSeconds(latency_tolerance)),
      pace_{.rate = 2 * min_rate, .congested_rate = min_rate},
      pace_before_congestion_(pace_) {}

double RateController::GetRate(MonotonicTime now) const {
  if (window_.IsIdle(now)) return kMaxRate;
  return probe_ ? kProbeFractionOfMinRate * min_rate_ : pace_.rate;
}

void RateController::RecordTransfer(MonotonicTime now) {
  if (now >= transfer_end_) pace_.is_confirmed = pace_before_congestion_.is_confirmed = false;
  transfer_end_ = now + kTransferIdleTimeout;
}

void RateController::RecordBaseline(double latency) {
  baseline_latencies_[baseline_count_++ % kBaselineWindowCount] = latency;
  windows_since_baseline_ = 0;
  auto copy = baseline_latencies_;
  const std::span latencies(copy.data(), std::min(baseline_count_, kBaselineWindowCount));
  std::ranges::sort(latencies, std::greater());
  latency_limit_ =
      kMaxLatencyRatio * latencies[latencies.size() / kWindowsPerOutlier] + latency_tolerance_;
  is_baseline_noisy_ =
      latencies.front() > kMaxLatencyRatio * latencies.back() + latency_tolerance_ / 4;
}

void RateController::RecordLatency(MonotonicTime now, Duration latency) {
  if (!window_.RecordSample(now, latency)) {
    // An interrupted probe counts, or bursts shorter than a probe would each start another one.
    if (probe_) windows_since_baseline_ = 0;
    probe_.reset();
    consecutive_slow_window_count_ = 0;
    window_.SetThroughput(kMaxRate);
    window_sums_ = {};
    return;
  }

  const double seconds = ToFractionalSeconds(latency);
  window_sums_.latencies += seconds;
  window_sums_.squared_latencies += seconds * seconds;
  const MonotonicTime window_start = window_.start_time();
  if (now - window_start < SelectSensitivity(is_noisy_).window_duration) return;
  // Each sample is weighted by its length, like the number of requests that arrive during it.
  const LatencySums sums = std::exchange(window_sums_, {});
  const double mean_latency = sums.latencies > 0 ? sums.squared_latencies / sums.latencies : 0;
  window_.Finish(now);
  if (probe_) {
    FinishProbeWindow(window_start, mean_latency);
  } else {
    FinishPacingWindow(now, mean_latency);
  }
  previous_latency_ = mean_latency;
}

void RateController::FinishPacingWindow(MonotonicTime now, double latency) {
  if (!window_.IsActive(min_rate_)) RecordBaseline(latency);
  const bool is_slow = latency > latency_limit_ && window_.IsActive(min_rate_);
  consecutive_slow_window_count_ = is_slow ? consecutive_slow_window_count_ + 1 : 0;
  // A queue builds gradually, so a sudden stall is noise unless it persists.
  if (consecutive_slow_window_count_ == 1 && latency > latency_limit_ + kStallSeconds) {
    noisy_until_ = now + kNoiseDurationAfterStall;
  }
  is_noisy_ = is_baseline_noisy_ || now < noisy_until_;

  const bool must_decrease =
      consecutive_slow_window_count_ >= SelectSensitivity(is_noisy_).slow_windows_per_decrease &&
      latency > kDrainingRatio * previous_latency_;
  if (!is_slow) {
    AdjustUncongestedRate(now);
  } else if (must_decrease) {
    DecreaseRate();
  }

  if (baseline_count_ == 0 || consecutive_slow_window_count_ >= kSlowWindowsPerProbe ||
      ++windows_since_baseline_ > SelectSensitivity(is_noisy_).max_windows_without_baseline) {
    probe_ = Probe{now, latency};
    consecutive_slow_window_count_ = 0;
  }
}

void RateController::FinishProbeWindow(MonotonicTime window_start, double latency) {
  probe_->max_latency = std::max(probe_->max_latency, latency);
  if (window_start == probe_->start) return;
  if (latency <= latency_limit_) {
    // This window still contains the end of the queue.
    if (previous_latency_ > latency_limit_ && !is_noisy_) return;
    probe_.reset();
  } else if (ToFractionalSeconds(window_start - probe_->start) <
             std::min(kDrainLatencyRatio * probe_->max_latency, kMaxDrainSeconds)) {
    return;
  } else {
    // The latency is high without background work too, so the decreases were wrong.
    pace_ = pace_before_congestion_;
  }
  RecordBaseline(latency);
}

void RateController::AdjustUncongestedRate(MonotonicTime now) {
  if (window_.throughput() >= kMinRateUtilization * pace_.rate) {
    IncreaseRate(now);
  } else if (!window_.IsActive(min_rate_) && pace_.rate > 2 * min_rate_) {
    pace_.rate *= kUnusedRateDecay;
  }
  pace_before_congestion_ = pace_;
}

void RateController::IncreaseRate(MonotonicTime now) {
  double increase = kGains.ComputeGrowth(pace_.rate, pace_.congested_rate);
  // A throttle's burst allowance hides an overshoot for several short windows.
  if (!is_noisy_) increase *= std::min(1.0, 2 * std::abs(1 - pace_.congested_rate / pace_.rate));
  const Sensitivity& sensitivity = SelectSensitivity(is_noisy_);
  const double min_increase =
      now < transfer_end_ && !pace_.is_confirmed
          ? kMinUnconfirmedGrowth * ToFractionalSeconds(sensitivity.window_duration)
          : sensitivity.min_increase;
  pace_.rate =
      std::min(pace_.rate * (1 + std::clamp(increase, min_increase, kMaxIncrease)), kMaxRate);
}

void RateController::DecreaseRate() {
  const double recent_throughput = window_.GetRecentThroughput();
  const double used_rate = std::clamp(recent_throughput / kMinRateUtilization,
                                      kMinRateUtilization * pace_.rate, pace_.rate);
  // Latency is reported on completion, so a short window shows the effect of the previous rate.
  const bool is_delayed = !is_noisy_ && consecutive_slow_window_count_ > 1;
  pace_.congested_rate = is_delayed ? used_rate / kDecreaseRatio : used_rate;
  // Work with a guaranteed rate may have caused the congestion, far above this controller's rate.
  if (kMinRateUtilization * recent_throughput > pace_.rate && recent_throughput < kMaxRate) {
    pace_.congested_rate = recent_throughput;
  }
  const double onset_ratio = pace_before_congestion_.rate / pace_before_congestion_.congested_rate;
  pace_.is_confirmed = onset_ratio >= kMinConfirmingRatio && onset_ratio <= kMaxConfirmingRatio;
  pace_.rate = std::max(kDecreaseRatio * used_rate, min_rate_);
}

}  // namespace pinkv
