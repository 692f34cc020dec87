// Decides whether a link's delay is a queue of background bytes.
//
// A hypervisor or a foreign flow delays messages too, whatever the background rate is. So the
// detector probes: it has the background work nearly stop, and reports congestion only if the delay
// then falls. It skips the probe for delays within the size of those that were no congestion.
// See journal/link-controller.md.
#pragma once

#include <optional>

namespace pinkv {

// A pure state machine. Delays are in seconds, and rates in bytes per second.
class CongestionDetector {
 public:
  struct Window {
    double seconds;
    double delay;
    double delay_rise;     // Since the previous window.
    double throughput;     // Of background work.
    double backlog_bytes;  // The most that a receiver has buffered.
    bool exceeds_target;
    // False if no background work runs, or if the window precedes the effect of a decrease.
    bool reflects_rate;
  };

  struct Congestion {
    Window window;  // The last one at the full rate.
    // The delay began faster than the rate's growth explains, so it may also have ended by itself.
    bool is_uncertain;
  };

  std::optional<Congestion> RecordWindow(const Window& window);
  // Background work must then run at its minimum rate.
  bool is_probing() const { return probe_.has_value(); }

 private:
  struct BurstSize {
    double seconds = 0;
    double max_delay = 0;
  };

  // Consecutive windows that exceed the target.
  struct Burst {
    bool has_abrupt_start;
    BurstSize size{};  // Without the first window, which one stall can fill.
    bool has_congestion = false;
  };

  struct Probe {
    Window initial_window;
    double remaining_seconds;
    double max_backlog_bytes;
  };

  std::optional<Congestion> ContinueProbe(const Window& window);
  std::optional<Congestion> CheckBurst(const Window& window);
  Congestion ReportCongestion(const Window& window);
  void EndBurst();
  void ScaleTolerance(double ratio);
  void RaiseTolerance(BurstSize size, double weight);

  std::optional<Burst> burst_;
  std::optional<Probe> probe_;  // Only during a burst.
  BurstSize tolerated_size_;
};

}  // namespace pinkv
