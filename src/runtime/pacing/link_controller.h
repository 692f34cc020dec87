// Finds the rate of background bytes at which one direction of a link has only a short queue.
//
// The signal is the lowest octile of the log streams' queue delays in about 20 ms. A link near its
// capacity delays nearly all messages, whereas a busy event loop or one slow peer delays only some.
// The rate doubles every 200 ms far from the last congested rate, and grows slowly near it. It
// falls only for a delay that a CongestionDetector attributes to it. See
// journal/link-controller.md.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "runtime/pacing/congestion_detector.h"
#include "runtime/pacing/controller_window.h"

namespace pinkv {

// A pure state machine. Rates are in bytes per second. `now` never decreases.
class LinkController {
 public:
  // The rate starts at twice `min_rate`.
  explicit LinkController(double min_rate) : min_rate_(min_rate), rate_(2 * min_rate) {}

  void RecordBackgroundBytes(double byte_count) { window_.RecordBackgroundBytes(byte_count); }
  // The bytes that have been received, and now wait for the rate.
  void RecordBacklog(double byte_count) {
    max_backlog_bytes_ = std::max(max_backlog_bytes_, byte_count);
  }
  // Up to RepairFloor::kMaxRate, the rate of a running repair yields only to a saturated link.
  void RecordRepairActivity(MonotonicTime now);
  // Of one message that clients wait for.
  void RecordQueueDelay(MonotonicTime now, Duration delay);
  // nullopt while there are no such messages to protect.
  std::optional<double> GetRate(MonotonicTime now) const;

 private:
  // Of one window. Delays are in seconds, here and below.
  struct WindowDelays {
    double minimum;
    double octile;
    double latest;
  };

  void FinishWindow(double seconds, WindowDelays delays, bool has_repair);
  void UpdateBaseline(double seconds, double delay, bool is_active);
  // A fraction of the rate per second, beyond the minimum.
  double ComputeGrowth(double delay_rise) const;
  void DecreaseRate(const CongestionDetector::Congestion& congestion, double min_rate);

  double min_rate_;
  double rate_;
  double congested_rate_ = 0;
  double utilization_ = 0;  // A moving average of the fraction of the rate that is used.

  MonotonicTime repair_end_time_;

  CongestionDetector detector_;
  ControllerWindow window_;
  double max_backlog_bytes_ = 0;  // In the current window.
  std::vector<Duration> window_delays_;
  double previous_delay_ = 0;  // Of the last finished window.
  // Windows that start within this time have messages from before the last decrease.
  double lag_seconds_ = 0;

  // Moving averages of the delay: of all windows, and of those without background work.
  double mean_delay_ = 0;
  double baseline_delay_ = 0;
};

}  // namespace pinkv
