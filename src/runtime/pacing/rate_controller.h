// Finds the background rate just below the one at which a disk's foreground latency rises.
//
// A throttle delays the foreground in every window, and noise does not. So "slow" is relative to
// the tail of the windows without background work, and if those vary, only consecutive slow windows
// lower the rate. The rate grows slowly near the last congested rate and quickly far from it. A
// transfer trusts that rate only once it has confirmed it. See journal/background-pacing.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "runtime/pacing/controller_window.h"

namespace pinkv {

// A pure state machine. Rates are in bytes per second. `now` never decreases.
class RateController {
 public:
  static constexpr double kMaxRate = 64 * kGiB;

  // Outside probes the rate is at least `min_rate`. Latency may exceed its baseline by half
  // plus `latency_tolerance`.
  RateController(double min_rate, Duration latency_tolerance);

  void RecordBackgroundBytes(double byte_count) { window_.RecordBackgroundBytes(byte_count); }
  // Marks that the background work includes a transfer, whose duration matters.
  void RecordTransfer(MonotonicTime now);
  // Takes effect with the next baseline, within seconds.
  void SetLatencyTolerance(Duration tolerance) {
    latency_tolerance_ = ToFractionalSeconds(tolerance);
  }
  void RecordLatency(MonotonicTime now, Duration latency);
  // kMaxRate while there is no foreground work to protect.
  double GetRate(MonotonicTime now) const;
  // The rate is then very low. Work that continues would become part of the baseline.
  bool IsProbing(MonotonicTime now) const { return probe_ && !window_.IsIdle(now); }

 private:
  static constexpr size_t kBaselineWindowCount = 24;

  // Latencies are in seconds, here and below.
  struct LatencySums {
    double latencies = 0;
    double squared_latencies = 0;
  };

  struct Pace {
    double rate;
    double congested_rate;
    // The running transfers have met congestion near that rate again.
    bool is_confirmed = false;
  };

  // Almost stops the background work, to measure the baseline.
  struct Probe {
    MonotonicTime start;
    double max_latency;
  };

  void RecordBaseline(double latency);
  void FinishPacingWindow(MonotonicTime now, double latency);
  void FinishProbeWindow(MonotonicTime window_start, double latency);
  void AdjustUncongestedRate(MonotonicTime now);
  void IncreaseRate(MonotonicTime now);
  void DecreaseRate();

  double min_rate_;
  double latency_tolerance_;
  Pace pace_;
  Pace pace_before_congestion_;

  ControllerWindow window_;
  LatencySums window_sums_;
  double previous_latency_ = 0;
  int consecutive_slow_window_count_ = 0;

  // A ring of the latencies of windows with next to no background work.
  std::array<double, kBaselineWindowCount> baseline_latencies_{};
  size_t baseline_count_ = 0;
  int windows_since_baseline_ = 0;
  // Both follow from the ring.
  double latency_limit_ = 0;
  bool is_baseline_noisy_ = false;

  MonotonicTime transfer_end_;
  MonotonicTime noisy_until_;
  bool is_noisy_ = false;
  std::optional<Probe> probe_;
};

}  // namespace pinkv
