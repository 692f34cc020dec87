// Finds the background I/O rate just below the one at which commit latency rises.
//
// High latency alone does not lower the rate. The controller first probes: it almost stops the
// background work briefly, and blames that work only if latency then recovers. After a decrease the
// rate follows a cubic curve, flat just below the rate that caused congestion and steep beyond it.
// See journal/background-pacing.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace pinkv {

inline double ToFractionalSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// A pure state machine. Rates are in bytes per second. `now` never decreases.
class RateController {
 public:
  static constexpr double kMinRate = 16 * kMiB;
  static constexpr double kMaxRate = 64 * kGiB;

  void RecordBackgroundBytes(double byte_count) { window_.background_bytes += byte_count; }
  void RecordCommit(MonotonicTime now, Duration latency);
  // kMaxRate while there are no commits to protect.
  double GetRate(MonotonicTime now) const;

 private:
  static constexpr Duration kMinRecoveryDuration = 200ms;

  // Measurements between two decisions.
  struct Window {
    MonotonicTime start;
    Duration duration = 0s;
    double background_bytes = 0;
    int64_t commit_count = 0;
    Duration total_latency = 0s;
    Duration max_latency = 0s;

    Duration GetMeanLatency() const { return total_latency / commit_count; }
    double GetThroughput() const { return background_bytes / ToFractionalSeconds(duration); }
  };

  bool IsIdle(MonotonicTime now) const;
  bool IsCongested(const Window& window) const;
  double ComputePacingRate() const;
  void FinishPacingWindow(MonotonicTime now);
  void FinishProbe();
  void AdaptRecoveryDuration();

  // Set during a probe.
  std::optional<MonotonicTime> probe_deadline_;
  Window window_;
  // The previous window, if it was congested. During a probe, the window that caused it.
  std::optional<Window> congested_window_;
  std::optional<MonotonicTime> last_commit_time_;
  // Mean commit latency without background work.
  Duration baseline_latency_ = 0s;

  // The curve reaches `plateau_rate_` when `recovery_progress_` is 1.
  double plateau_rate_ = 256 * kMiB;
  double recovery_progress_ = 1;
  Duration recovery_duration_ = kMinRecoveryDuration;
  // Consecutive decreases that began below the plateau.
  int early_decrease_count_ = 0;
};

}  // namespace pinkv
