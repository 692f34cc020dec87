#include "runtime/pacing/link_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pinkv {
namespace {

constexpr Duration kIdleTimeout = 500ms;
constexpr Duration kWindowDuration = 20ms;
constexpr size_t kWindowSampleCount = 8;
// A window this long needs only one sample.
constexpr Duration kMaxWindowDuration = 60ms;

// Any transfer adds about one of its frames, which takes 1 to 1.5 ms on a link of 500 Mbit/s.
constexpr double kTargetDelay = 0.0025;
// A slow machine delays most messages without any transfer. The target rises by a multiple of that.
constexpr double kBaselineFactor = 2;
constexpr double kMaxBaselineDelay = 0.003;
constexpr double kAverageSeconds = 1;

// A rate is known to be safe only if this fraction of it is used.
constexpr double kMinUtilization = 0.7;
// Fractions of the rate per second. The gains multiply the distance from the congested rate.
constexpr double kMinGrowth = 0.05;
constexpr double kMaxGrowth = 3.5;
constexpr double kGainBelowCongestedRate = 8;
constexpr double kGainAboveCongestedRate = 4;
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
  if (!last_sample_time_ || now - *last_sample_time_ > kIdleTimeout) return std::nullopt;
  return rate_;
}

void LinkController::RecordQueueDelay(MonotonicTime now, Duration delay) {
  const bool was_idle = !GetRate(now - delay);
  last_sample_time_ = now;
  window_delays_.push_back(delay);
  // After an idle period the sample has competed with unpaced work, and says nothing about the
  // rate.
  if (!was_idle) {
    const bool has_enough_samples = window_delays_.size() >= kWindowSampleCount;
    if (now - window_start_ < (has_enough_samples ? kWindowDuration : kMaxWindowDuration)) return;
    const auto octile = window_delays_.begin() + std::ssize(window_delays_) / 8;
    std::ranges::nth_element(window_delays_, octile);
    FinishWindow(ToFractionalSeconds(now - window_start_), ToFractionalSeconds(*octile));
  }
  window_start_ = now;
  window_delays_.clear();
  window_bytes_ = 0;
}

void LinkController::FinishWindow(double seconds, double delay) {
  const double previous_delay = std::exchange(previous_delay_, delay);
  const double throughput = window_bytes_ / seconds;
  const double recent_throughput =
      std::max(throughput, std::exchange(previous_throughput_, throughput));
  const bool shows_earlier_rate = std::exchange(lag_seconds_, lag_seconds_ - seconds) > 0;
  const bool is_active = recent_throughput > 1.01 * min_rate_;
  UpdateBaseline(seconds, delay, is_active);

  const double target_delay = kTargetDelay + kBaselineFactor * baseline_delay_;
  if (delay <= target_delay && recent_throughput >= kMinUtilization * rate_) {
    IncreaseRate(seconds);
  } else if (!is_active) {
    // The foreground may take more of the link by the time of the next transfer.
    const double ratio = 1 - kUnusedRateDecayPerSecond * std::min(seconds, kMaxGrowthSeconds);
    rate_ = std::max(rate_ * ratio, std::min(rate_, 2 * min_rate_));
  } else if (previous_delay > target_delay && delay >= previous_delay && !shows_earlier_rate) {
    // One stall can fill a window, and a queue that drains needs no decrease.
    DecreaseRate(previous_delay, (delay - previous_delay) / seconds, recent_throughput);
  }
}

void LinkController::UpdateBaseline(double seconds, double delay, bool is_active) {
  const double weight = std::min(1.0, seconds / kAverageSeconds);
  const double limited_delay = std::min(delay, kMaxBaselineDelay);
  mean_delay_ += weight * (limited_delay - mean_delay_);
  if (!is_active) baseline_delay_ += weight * (limited_delay - baseline_delay_);
  baseline_delay_ = std::min(baseline_delay_, mean_delay_);
}

void LinkController::IncreaseRate(double seconds) {
  const double distance = 1 - congested_rate_ / rate_;
  const double gain = distance < 0 ? kGainBelowCongestedRate : kGainAboveCongestedRate;
  const double growth = std::min(kMinGrowth + gain * std::abs(distance), kMaxGrowth);
  rate_ *= 1 + growth * std::min(seconds, kMaxGrowthSeconds);
}

// A queue grows by the fraction of the link's capacity by which the rate exceeds it.
void LinkController::DecreaseRate(double delay, double delay_slope, double throughput) {
  const double used_rate = std::clamp(throughput, kMinUtilization * rate_, rate_);
  congested_rate_ = used_rate / (1 + std::min(delay_slope, kMaxDelaySlope));
  const double ratio = std::max(kDecreaseRatio - delay / kDrainSeconds, kMinDecreaseRatio);
  rate_ = std::max(ratio * congested_rate_, min_rate_);
  lag_seconds_ = previous_delay_ + ToFractionalSeconds(kWindowDuration);
}

}  // namespace pinkv
