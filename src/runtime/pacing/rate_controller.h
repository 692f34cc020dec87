// Finds the background rate just below the one at which one resource's foreground latency rises.
//
// A throttle delays the foreground in every window, and noise does not. So "slow" is relative to
// the tail of the windows without background work, and if those vary, only consecutive slow windows
// lower the rate. The rate grows slowly near the last congested rate and quickly far from it.
//
// The two directions of a link are two flows, which share the latency and have a rate each. A flow
// whose own queue is known to be empty is not the cause of a slow window. See
// journal/background-pacing.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/units.h"

namespace pinkv {

// A pure state machine. Rates are in bytes per second. `now` never decreases.
class RateController {
 public:
  static constexpr double kMaxRate = 64 * kGiB;
  static constexpr size_t kFlowCount = 2;

  // Outside probes the rate is at least `min_rate`. Latency may exceed its baseline by half
  // plus `latency_tolerance`.
  RateController(double min_rate, Duration latency_tolerance);

  void RecordBackgroundBytes(double byte_count, size_t flow = 0) {
    flows_.at(flow).window.byte_count += byte_count;
  }
  // Optional. The time that the bytes of `flow` have recently waited for the resource.
  void RecordQueueDelay(Duration delay, size_t flow);
  void RecordLatency(MonotonicTime now, Duration latency);
  // kMaxRate while there is no foreground work to protect.
  double GetRate(MonotonicTime now, size_t flow = 0) const;

 private:
  static constexpr size_t kBaselineWindowCount = 24;

  // Measurements between two decisions. Latencies are in seconds, here and below.
  struct Window {
    MonotonicTime start;
    double latency_sum = 0;
    double squared_latency_sum = 0;
  };

  struct Pace {
    double rate;
    double congested_rate;
  };

  struct FlowWindow {
    double byte_count = 0;
    double queue_delay_sum = 0;
    int queue_delay_count = 0;
  };

  struct Flow {
    Pace pace{};
    Pace pace_before_congestion{};
    FlowWindow window;
    // These describe the last finished window.
    double throughput = 0;
    double recent_throughput = 0;  // The maximum with the window before.
    bool is_queue_empty = false;   // Also false if it is unknown.
  };

  // Almost stops the background work, to measure the baseline.
  struct Probe {
    MonotonicTime start;
    double max_latency;
  };

  bool IsIdle(MonotonicTime now) const;
  void RecordBaseline(double latency);
  void FinishFlowWindow(Flow& flow, double seconds) const;
  bool IsActive(const Flow& flow) const;
  bool MayCauseLatency(const Flow& flow) const;
  void FinishPacingWindow(MonotonicTime now, double latency);
  void FinishProbeWindow(double latency);
  void AdjustUncongestedRate(Flow& flow) const;
  void IncreaseRate(Pace& pace) const;
  void DecreaseRate(Flow& flow) const;

  double min_rate_;
  double latency_tolerance_;
  std::array<Flow, kFlowCount> flows_;

  std::optional<MonotonicTime> last_sample_time_;
  Window window_;
  double previous_latency_ = 0;
  int consecutive_slow_window_count_ = 0;

  // A ring of the latencies of windows with next to no background work.
  std::array<double, kBaselineWindowCount> baseline_latencies_{};
  size_t baseline_count_ = 0;
  int windows_since_baseline_ = 0;
  // Both follow from the ring.
  double latency_limit_ = 0;
  bool is_baseline_noisy_ = false;

  MonotonicTime noisy_until_;
  bool is_noisy_ = false;
  std::optional<Probe> probe_;
};

}  // namespace pinkv
