#include "runtime/pacing/link_controller.h"

#include <algorithm>
#include <span>
#include <utility>

namespace pinkv {
namespace {

constexpr Duration kWindowDuration = 20ms;
constexpr size_t kWindowSampleCount = 8;
// A queue that has just begun shows only in the last samples of a window.
constexpr size_t kLatestSampleCount = 2;
// A window this long needs only one sample.
constexpr Duration kMaxWindowDuration = 60ms;

// Any transfer adds about one of its frames, which takes 1 to 1.5 ms on a link of 500 Mbit/s.
constexpr double kTargetDelay = 0.0025;
// A slow machine delays most messages without any transfer. The target rises by a multiple of that.
constexpr double kBaselineFactor = 2;
constexpr double kMaxBaselineDelay = 0.003;
constexpr double kAverageSeconds = 1;

// Work that another link limits comes in bursts, each of which uses all of the rate for a window.
// The rate grows only under sustained use, so that it keeps spreading such bursts.
constexpr double kMinSustainedUtilization = 0.8;
constexpr double kUtilizationSeconds = 0.1;
// Fractions of the rate per second.
constexpr double kMinGrowth = 0.05;
constexpr double kMaxGrowth = 3.5;
constexpr GrowthGains kGains{.below_congested_rate = 8, .above_congested_rate = 4};
// Few samples show a queue late, so a longer window does not permit a larger step.
constexpr double kMaxGrowthSeconds = 0.05;
constexpr double kUnusedRateDecayPerSecond = 0.2;

constexpr double kDecreaseRatio = 0.9;
constexpr double kMinDecreaseRatio = 0.5;
constexpr double kDrainSeconds = 0.2;
// A delay that rises faster than this many seconds per second is a stall, not a queue.
constexpr double kMaxDelaySlope = 0.3;

}  // namespace

std::optional<double> LinkController::GetRate(MonotonicTime now) const {
  return window_.IsIdle(now) ? std::nullopt : std::optional(rate_);
}

void LinkController::RecordQueueDelay(MonotonicTime now, Duration delay) {
  if (!window_.RecordSample(now, delay)) return window_delays_.clear();
  window_delays_.push_back(delay);
  const Duration duration = now - window_.start_time();
  const bool has_enough_samples = window_delays_.size() >= kWindowSampleCount;
  if (duration < (has_enough_samples ? kWindowDuration : kMaxWindowDuration)) return;
  const Duration latest_delay = std::ranges::min(
      std::span(window_delays_).last(std::min(window_delays_.size(), kLatestSampleCount)));
  const auto octile = window_delays_.begin() + std::ssize(window_delays_) / 8;
  std::ranges::nth_element(window_delays_, octile);
  window_.Finish(now);
  FinishWindow(ToFractionalSeconds(duration), ToFractionalSeconds(*octile),
               ToFractionalSeconds(latest_delay));
  window_delays_.clear();
}

void LinkController::FinishWindow(double seconds, double delay, double latest_delay) {
  const double previous_delay = std::exchange(previous_delay_, delay);
  utilization_ += std::min(1.0, seconds / kUtilizationSeconds) *
                  (std::min(1.0, window_.throughput() / rate_) - utilization_);
  const bool shows_earlier_rate = std::exchange(lag_seconds_, lag_seconds_ - seconds) > 0;
  const bool is_active = window_.IsActive(min_rate_);
  UpdateBaseline(seconds, delay, is_active);

  const double target_delay = kTargetDelay + kBaselineFactor * baseline_delay_;
  if (delay <= target_delay && utilization_ >= kMinSustainedUtilization) {
    IncreaseRate(seconds, std::clamp((latest_delay - delay) / kTargetDelay, 0.0, 1.0));
  } else if (!is_active) {
    // The foreground may take more of the link by the time of the next transfer.
    const double ratio = 1 - kUnusedRateDecayPerSecond * std::min(seconds, kMaxGrowthSeconds);
    rate_ = std::max(rate_ * ratio, std::min(rate_, 2 * min_rate_));
  } else if (previous_delay > target_delay && delay >= previous_delay && !shows_earlier_rate) {
    // One stall can fill a window, and a queue that drains needs no decrease.
    DecreaseRate(previous_delay, (delay - previous_delay) / seconds, window_.GetRecentThroughput());
  }
}

void LinkController::UpdateBaseline(double seconds, double delay, bool is_active) {
  const double weight = std::min(1.0, seconds / kAverageSeconds);
  const double limited_delay = std::min(delay, kMaxBaselineDelay);
  mean_delay_ += weight * (limited_delay - mean_delay_);
  if (!is_active) baseline_delay_ += weight * (limited_delay - baseline_delay_);
  baseline_delay_ = std::min(baseline_delay_, mean_delay_);
}

// Above the congested rate the capacity is unknown, so the growth falls as a queue begins.
void LinkController::IncreaseRate(double seconds, double relative_delay_rise) {
  const double growth =
      kMinGrowth + std::min(kGains.ComputeGrowth(rate_, congested_rate_), kMaxGrowth) *
                       (rate_ > congested_rate_ ? 1 - relative_delay_rise : 1);
  rate_ *= 1 + growth * std::min(seconds, kMaxGrowthSeconds);
}

// A queue grows by the fraction of the link's capacity by which the rate exceeds it.
void LinkController::DecreaseRate(double delay, double delay_slope, double throughput) {
  const double used_rate = std::clamp(throughput, kMinRateUtilization * rate_, rate_);
  congested_rate_ = used_rate / (1 + std::min(delay_slope, kMaxDelaySlope));
  const double ratio = std::max(kDecreaseRatio - delay / kDrainSeconds, kMinDecreaseRatio);
  rate_ = std::max(ratio * congested_rate_, min_rate_);
  lag_seconds_ = previous_delay_ + ToFractionalSeconds(kWindowDuration);
}

}  // namespace pinkv
