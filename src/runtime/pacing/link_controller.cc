#include "runtime/pacing/link_controller.h"

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

#include "runtime/pacing/repair_floor.h"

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
constexpr double kMinRepairGrowth = 0.15;
constexpr double kMaxGrowth = 3.5;
constexpr GrowthGains kGains{.below_congested_rate = 8, .above_congested_rate = 4};
// Few samples show a queue late, so a longer window does not permit a larger step.
constexpr double kMaxGrowthSeconds = 0.05;
constexpr double kUnusedRateDecayPerSecond = 0.2;

constexpr double kDecreaseRatio = 0.9;
constexpr double kMinUncertainRateRatio = 0.95;  // Of the previous congested rate.
// A delay that rises faster than this many seconds per second is a stall, not a queue.
constexpr double kMaxDelaySlope = 0.3;

// The receive windows keep the queue of a saturated link of 500 Mbit/s below 14 ms.
constexpr double kRepairTargetDelay = 0.004;
// A repair pauses between its slot groups, and for the stalls of both disks. Its rate therefore
// grows without sustained use, but only by this many bytes per second in each second.
constexpr double kMaxUnusedRepairGrowth = 20'000'000;
constexpr Duration kRepairIdleTimeout = 10s;

}  // namespace

std::optional<double> LinkController::GetRate(MonotonicTime now) const {
  if (window_.IsIdle(now)) return std::nullopt;
  return detector_.is_probing() ? min_rate_ : rate_;
}

void LinkController::RecordRepairActivity(MonotonicTime now) {
  repair_end_time_ = now + kRepairIdleTimeout;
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
  FinishWindow(ToFractionalSeconds(duration),
               {.minimum = ToFractionalSeconds(std::ranges::min(window_delays_)),
                .octile = ToFractionalSeconds(*octile),
                .latest = ToFractionalSeconds(latest_delay)},
               /*has_repair=*/now < repair_end_time_);
  window_delays_.clear();
}

void LinkController::FinishWindow(double seconds, WindowDelays delays, bool has_repair) {
  const bool is_urgent = has_repair && rate_ <= RepairFloor::kMaxRate;
  const double delay = is_urgent ? delays.minimum : delays.octile;
  const double previous_delay = std::exchange(previous_delay_, delay);
  const bool shows_earlier_rate = std::exchange(lag_seconds_, lag_seconds_ - seconds) > 0;
  const bool was_probing = detector_.is_probing();
  const double min_rate = has_repair ? RepairFloor::kMinRate : min_rate_;
  const bool is_active = was_probing || window_.IsActive(min_rate);
  UpdateBaseline(seconds, delay, is_active);

  const double repair_target_delay = kRepairTargetDelay + kBaselineFactor * baseline_delay_;
  const bool exceeds_target =
      delay > (is_urgent ? repair_target_delay : kTargetDelay + kBaselineFactor * baseline_delay_);
  const std::optional<CongestionDetector::Congestion> congestion =
      detector_.RecordWindow({.seconds = seconds,
                              .delay = delay,
                              .delay_rise = delay - previous_delay,
                              .throughput = window_.GetRecentThroughput(),
                              .backlog_bytes = std::exchange(max_backlog_bytes_, 0),
                              .exceeds_target = exceeds_target,
                              .reflects_rate = is_active && !shows_earlier_rate});
  if (congestion) {
    const bool keeps_floor = has_repair && congestion->window.delay <= repair_target_delay;
    return DecreaseRate(*congestion,
                        keeps_floor ? std::min(rate_, RepairFloor::kMaxRate) : min_rate);
  }
  if (was_probing) return;

  utilization_ += std::min(1.0, seconds / kUtilizationSeconds) *
                  (std::min(1.0, window_.throughput() / rate_) - utilization_);
  const double step_seconds = std::min(seconds, kMaxGrowthSeconds);
  const double growth =
      rate_ * ((is_urgent ? kMinRepairGrowth : kMinGrowth) + ComputeGrowth(delays.latest - delay));
  if (!exceeds_target && utilization_ >= kMinSustainedUtilization) {
    rate_ += growth * step_seconds;
  } else if (!exceeds_target && is_urgent) {
    rate_ = std::min(rate_ + std::min(growth, kMaxUnusedRepairGrowth) * step_seconds,
                     RepairFloor::kMaxRate);
  } else if (!is_active) {
    // The foreground may take more of the link by the time of the next transfer.
    const double idle_rate = has_repair ? RepairFloor::kMaxRate : 2 * min_rate_;
    rate_ = std::max(rate_ * (1 - kUnusedRateDecayPerSecond * step_seconds),
                     std::min(rate_, idle_rate));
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
double LinkController::ComputeGrowth(double delay_rise) const {
  const double damping =
      rate_ > congested_rate_ ? 1 - std::clamp(delay_rise / kTargetDelay, 0.0, 1.0) : 1;
  return damping * std::min(kGains.ComputeGrowth(rate_, congested_rate_), kMaxGrowth);
}

// A queue grows by the fraction of the link's capacity by which the rate exceeds it.
void LinkController::DecreaseRate(const CongestionDetector::Congestion& congestion,
                                  double min_rate) {
  const CongestionDetector::Window& window = congestion.window;
  const double used_rate = std::clamp(window.throughput, kMinRateUtilization * rate_, rate_);
  const double capacity =
      used_rate / (1 + std::min(window.delay_rise / window.seconds, kMaxDelaySlope));
  // After an uncertain one the rate grows back quickly, which measures the capacity again.
  congested_rate_ = !congestion.is_uncertain ? capacity
                                             : std::max(std::midpoint(congested_rate_, capacity),
                                                        kMinUncertainRateRatio * congested_rate_);
  rate_ = std::max(kDecreaseRatio * capacity, min_rate);
  lag_seconds_ = previous_delay_ + ToFractionalSeconds(kWindowDuration);
}

}  // namespace pinkv
