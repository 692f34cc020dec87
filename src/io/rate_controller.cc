#include "io/rate_controller.h"

#include <algorithm>
#include <utility>

namespace pinkv {

constexpr Duration kMinWindowDuration = 20ms;
constexpr Duration kIdleTimeout = 500ms;
// Latency may exceed the baseline by a quarter plus this much.
constexpr Duration kLatencyTolerance = 500us;
// One commit this slow starts a probe. Otherwise it takes two congested windows in a row.
// It also limits the baseline, because a long queue may drain too slowly for a probe to notice.
constexpr Duration kStallLatency = 20ms;
constexpr double kProbeRate = RateController::kMinRate / 8;
// A probe waits up to this multiple of the congested latency for the disk's queue to drain.
constexpr int kProbeLatencyRatio = 10;
constexpr Duration kMaxProbeDuration = 1s;
// The plateau is this fraction of the congested rate. The curve starts kDecreaseFraction below it.
constexpr double kPlateauFraction = 0.9;
constexpr double kDecreaseFraction = 0.15;
// Here the curve is 45% above the previously congested rate.
constexpr double kMaxSameRateProgress = 2.6;
constexpr int kMaxEarlyDecreaseCount = 1;
constexpr Duration kMaxRecoveryDuration = 10s;
constexpr int kBaselineDecayWindowCount = 512;
constexpr int kBaselineSmoothingWindowCount = 8;

double RateController::GetRate(MonotonicTime now) const {
  if (IsIdle(now)) return kMaxRate;
  return probe_deadline_ ? kProbeRate : ComputePacingRate();
}

bool RateController::IsIdle(MonotonicTime now) const {
  return !last_commit_time_ || now - *last_commit_time_ > kIdleTimeout;
}

bool RateController::IsCongested(const Window& window) const {
  return window.GetMeanLatency() > baseline_latency_ * 5 / 4 + kLatencyTolerance;
}

double RateController::ComputePacingRate() const {
  const double distance = recovery_progress_ - 1;
  return std::clamp(plateau_rate_ * (1 + kDecreaseFraction * distance * distance * distance),
                    kMinRate, kMaxRate);
}

void RateController::RecordCommit(MonotonicTime now, Duration latency) {
  const bool was_idle = IsIdle(now - latency);
  last_commit_time_ = now;
  if (was_idle) {
    // This commit competed with unpaced work, so it says nothing about the pacing rate.
    probe_deadline_.reset();
    congested_window_.reset();
    window_ = {.start = now};
    return;
  }

  ++window_.commit_count;
  window_.total_latency += latency;
  window_.max_latency = std::max(window_.max_latency, latency);
  window_.duration = now - window_.start;
  if (window_.duration < kMinWindowDuration) return;
  if (!probe_deadline_) {
    FinishPacingWindow(now);
  } else if (!IsCongested(window_) || window_.start >= *probe_deadline_) {
    FinishProbe();
  }
  window_ = {.start = now};
}

void RateController::FinishPacingWindow(MonotonicTime now) {
  const Duration latency = window_.GetMeanLatency();
  const bool has_background_load = window_.GetThroughput() > kMinRate * 1.01;
  if (has_background_load) {
    // Otherwise a baseline that is too high would never cause the probe that corrects it.
    baseline_latency_ -= baseline_latency_ / kBaselineDecayWindowCount;
  } else {
    baseline_latency_ +=
        (std::min(latency, kStallLatency) - baseline_latency_) / kBaselineSmoothingWindowCount;
  }
  if (has_background_load && IsCongested(window_)) {
    if (congested_window_ || window_.max_latency >= kStallLatency) {
      probe_deadline_ = now + std::min(latency * kProbeLatencyRatio, kMaxProbeDuration);
    }
    congested_window_ = window_;
    return;
  }
  congested_window_.reset();
  // A rate that is not used is not known to be safe.
  if (!IsCongested(window_) && window_.GetThroughput() >= ComputePacingRate() / 2) {
    recovery_progress_ +=
        ToFractionalSeconds(window_.duration) / ToFractionalSeconds(recovery_duration_);
  }
}

void RateController::FinishProbe() {
  probe_deadline_.reset();
  baseline_latency_ = std::min(window_.GetMeanLatency(), kStallLatency);
  const Window congested = *std::exchange(congested_window_, std::nullopt);
  if (!IsCongested(congested)) return;

  AdaptRecoveryDuration();
  const double rate = ComputePacingRate();
  plateau_rate_ =
      std::max(kPlateauFraction * std::clamp(congested.GetThroughput(), rate / 2, rate), kMinRate);
  recovery_progress_ = 0;
}

// A throttle causes congestion at the same rate every time, and is then approached less often.
// Unrelated load causes it at arbitrary rates, and then a quick recovery limits the cost.
void RateController::AdaptRecoveryDuration() {
  early_decrease_count_ = recovery_progress_ < 1 ? early_decrease_count_ + 1 : 0;
  if (recovery_progress_ > kMaxSameRateProgress || early_decrease_count_ > kMaxEarlyDecreaseCount) {
    recovery_duration_ = std::max(recovery_duration_ / 4, kMinRecoveryDuration);
  } else if (early_decrease_count_ == 0) {
    recovery_duration_ = std::min(recovery_duration_ * 8, kMaxRecoveryDuration);
  }
}

}  // namespace pinkv
