#include "runtime/pacing/congestion_detector.h"

#include <algorithm>
#include <cmath>

namespace pinkv {
namespace {

// A probe allows for the socket buffers of both ends, and for the foreground's share of the link.
constexpr double kMinProbeSeconds = 0.02;
constexpr double kProbeSecondsPerDelay = 4;
constexpr double kMinBacklogGrowthBytes = 100'000;
// A queue falls to this fraction of its delay during a probe.
constexpr double kDrainedDelayRatio = 0.6;
// A queue that the rate's growth builds normally rises by less in its first window.
constexpr double kMinAbruptDelayRise = 0.004;

// An unrelated burst that nearly reaches a tolerance moves it toward a multiple of its own size.
// Without that margin, bursts of a regular duration would end during their probes.
constexpr double kMinRaisingFraction = 0.8;
constexpr double kToleranceFactor = 1.5;
// For a burst that no probe has shown to be unrelated.
constexpr double kUnprovenBurstWeight = 0.5;
// A longer burst is congestion even if a probe does not end it: other nodes' transfers may fill a
// shared link, or the foreground may need all of it.
constexpr double kMaxToleratedSeconds = 1;
constexpr double kMaxToleratedDelay = 0.05;
// The tolerance also delays the response to congestion, so each instance of that lowers it.
constexpr double kToleranceRatioAfterCongestion = 0.7;
constexpr double kToleranceDecaySeconds = 20;

}  // namespace

std::optional<CongestionDetector::Congestion> CongestionDetector::RecordWindow(
    const Window& window) {
  ScaleTolerance(std::max(0.0, 1 - window.seconds / kToleranceDecaySeconds));
  if (!burst_) {
    if (window.exceeds_target) burst_ = Burst{window.delay_rise > kMinAbruptDelayRise};
    return std::nullopt;
  }
  if (window.exceeds_target) {
    BurstSize& size = burst_->size;
    size = {size.seconds + window.seconds, std::max(size.max_delay, window.delay)};
  }
  const std::optional<Congestion> congestion = probe_ ? ContinueProbe(window) : CheckBurst(window);
  if (!window.exceeds_target) EndBurst();
  return congestion;
}

std::optional<CongestionDetector::Congestion> CongestionDetector::CheckBurst(const Window& window) {
  const BurstSize size = burst_.value().size;
  const bool is_tolerated =
      size.seconds <= tolerated_size_.seconds && size.max_delay <= tolerated_size_.max_delay;
  // A queue that drains needs no decrease.
  if (!window.exceeds_target || !window.reflects_rate || window.delay_rise < 0 || is_tolerated) {
    return std::nullopt;
  }
  if (size.seconds > kMaxToleratedSeconds) return ReportCongestion(window);
  probe_ =
      Probe{window, kMinProbeSeconds + kProbeSecondsPerDelay * window.delay, window.backlog_bytes};
  return std::nullopt;
}

std::optional<CongestionDetector::Congestion> CongestionDetector::ContinueProbe(
    const Window& window) {
  Probe& probe = probe_.value();
  const Window initial_window = probe.initial_window;
  if (!window.exceeds_target || window.delay <= kDrainedDelayRatio * initial_window.delay) {
    probe_.reset();
    return ReportCongestion(initial_window);
  }
  // A receiver slows its sender only once its buffers are full.
  if (window.backlog_bytes > probe.max_backlog_bytes + kMinBacklogGrowthBytes) {
    probe.max_backlog_bytes = window.backlog_bytes;
    return std::nullopt;
  }
  probe.remaining_seconds -= window.seconds;
  if (probe.remaining_seconds <= 0) {
    probe_.reset();
    RaiseTolerance(burst_.value().size, /*weight=*/1);
  }
  return std::nullopt;
}

CongestionDetector::Congestion CongestionDetector::ReportCongestion(const Window& window) {
  Burst& burst = burst_.value();
  burst.has_congestion = true;
  return {window, burst.has_abrupt_start};
}

void CongestionDetector::EndBurst() {
  const Burst burst = burst_.value();
  burst_.reset();
  if (burst.has_congestion && !burst.has_abrupt_start) {
    ScaleTolerance(kToleranceRatioAfterCongestion);
  } else {
    RaiseTolerance(burst.size, kUnprovenBurstWeight);
  }
}

void CongestionDetector::ScaleTolerance(double ratio) {
  tolerated_size_ = {ratio * tolerated_size_.seconds, ratio * tolerated_size_.max_delay};
}

void CongestionDetector::RaiseTolerance(BurstSize size, double weight) {
  const auto raise_bound = [weight](double& bound, double value, double max_bound) {
    if (value <= kMinRaisingFraction * bound) return;
    bound = std::min(std::lerp(bound, kToleranceFactor * value, weight), max_bound);
  };
  raise_bound(tolerated_size_.seconds, size.seconds, kMaxToleratedSeconds);
  raise_bound(tolerated_size_.max_delay, size.max_delay, kMaxToleratedDelay);
}

}  // namespace pinkv
