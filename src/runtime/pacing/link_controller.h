// Finds the rate of background bytes at which one direction of a link has only a short queue.
//
// The signal is the lowest octile of the log streams' queue delays in about 20 ms. A link near its
// capacity delays nearly all messages, whereas a busy event loop or one slow peer delays only some.
// The rate doubles every 200 ms far from the last congested rate, and grows slowly near it. See
// journal/link-controller.md.
#pragma once

#include <optional>
#include <vector>

#include "runtime/pacing/controller_window.h"

namespace pinkv {

// A pure state machine. Rates are in bytes per second. `now` never decreases.
class LinkController {
 public:
  // The rate starts at twice `min_rate`.
  explicit LinkController(double min_rate) : min_rate_(min_rate), rate_(2 * min_rate) {}

  void RecordBackgroundBytes(double byte_count) { window_.RecordBackgroundBytes(byte_count); }
  // Of one message that clients wait for.
  void RecordQueueDelay(MonotonicTime now, Duration delay);
  // nullopt while there are no such messages to protect.
  std::optional<double> GetRate(MonotonicTime now) const;

 private:
  // Delays are in seconds, here and below.
  void FinishWindow(double seconds, double delay, double latest_delay);
  void UpdateBaseline(double seconds, double delay, bool is_active);
  void IncreaseRate(double seconds, double relative_delay_rise);
  void DecreaseRate(double delay, double delay_slope, double throughput);

  double min_rate_;
  double rate_;
  double congested_rate_ = 0;
  double utilization_ = 0;  // A moving average of the fraction of the rate that is used.

  ControllerWindow window_;
  std::vector<Duration> window_delays_;
  double previous_delay_ = 0;  // Of the last finished window.
  // Windows that start within this time have messages from before the last decrease.
  double lag_seconds_ = 0;

  // Moving averages of the delay: of all windows, and of those without background work.
  double mean_delay_ = 0;
  double baseline_delay_ = 0;
};

}  // namespace pinkv
