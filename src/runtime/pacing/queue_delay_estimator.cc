#include "runtime/pacing/queue_delay_estimator.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace pinkv {
namespace {

constexpr size_t kMinWindowSampleCount = 16;
constexpr Duration kMinWindowDuration = 20ms;
constexpr Duration kBasePeriod = 30s;
constexpr Duration kMaxEmptyQueueDelay = 250us;

}  // namespace

std::optional<QueueDelayEstimator::Estimate> QueueDelayEstimator::RecordSample(MonotonicTime now,
                                                                               Sample sample) {
  if (window_.empty()) window_start_ = now;
  window_.push_back(sample);
  if (window_.size() >= kMinWindowSampleCount && now - window_start_ >= kMinWindowDuration) {
    FinishWindow(now);
  }
  if (GetBaseRoundTrip() == Duration::max()) return std::nullopt;
  const Duration delay = std::max(sample.round_trip - GetBaseRoundTrip(), Duration{});
  const std::chrono::microseconds increase(
      static_cast<int32_t>(sample.incoming_delay - base_incoming_delay_));
  const Duration incoming_delay = std::clamp<Duration>(increase, Duration{}, delay);
  return Estimate{incoming_delay, delay - incoming_delay};
}

void QueueDelayEstimator::FinishWindow(MonotonicTime now) {
  const auto quartile = window_.begin() + std::ssize(window_) / 4;
  std::ranges::nth_element(window_, quartile, {}, &Sample::round_trip);
  if (now - period_start_ >= kBasePeriod) {
    period_start_ = now;
    previous_min_round_trip_ = std::exchange(min_round_trip_, Duration::max());
  }
  min_round_trip_ = std::min(min_round_trip_, quartile->round_trip);
  if (quartile->round_trip - GetBaseRoundTrip() <= kMaxEmptyQueueDelay) {
    base_incoming_delay_ = quartile->incoming_delay;
  }
  window_.clear();
}

}  // namespace pinkv
