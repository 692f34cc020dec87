#include "cluster/election/slow_disk_detector.h"

#include <algorithm>

#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

// A disk that a primary saturates has a few thousand, and a failing one a few dozen.
constexpr double kMinBusyOperationsPerSecond = 200;
// A throttle may serve a busy disk's operations in bursts that are 100 ms apart.
constexpr Duration kRateWindow = 150ms;
constexpr Duration kMaxBlockedTime = 3s;
// Sparse writes keep what earlier ones have shown for this many times as long as they waited.
constexpr int kIdleDecayDivisor = 20;

}  // namespace

void SlowDiskDetector::AddSample(const Sample& sample) {
  const std::optional<Sample> previous = std::exchange(previous_, sample);
  if (!previous || sample.time <= previous->time) return;
  const Duration interval = sample.time - previous->time;
  const double rate = static_cast<double>(sample.operation_count - previous->operation_count) /
                      ToFractionalSeconds(interval);
  const double weight =
      std::min(1.0, ToFractionalSeconds(interval) / ToFractionalSeconds(kRateWindow));
  operations_per_second_ += (rate - operations_per_second_) * weight;

  const bool is_blocked = sample.local_address < previous->replica_address;
  const bool is_busy = std::min(rate, operations_per_second_) >= kMinBusyOperationsPerSecond;
  // A handover helps only if the replica's disk is fast.
  const bool is_replica_slow =
      sample.replica_address < std::exchange(earlier_end_address_, previous->end_address);
  // A longer interval means that the process did not run.
  const Duration step = std::min(interval, 2 * kHeartbeatInterval);
  if (is_busy || is_replica_slow ||
      (!is_blocked && !was_blocked_ && sample.local_address > previous->local_address)) {
    blocked_time_ /= 2;
  } else if (is_blocked) {
    // On average, a wait begins and ends half an interval outside the samples that show it.
    blocked_time_ = std::min(blocked_time_ + (was_blocked_ ? 1 : 2) * step, kMaxBlockedTime);
  } else {
    blocked_time_ -= std::min(blocked_time_, step / kIdleDecayDivisor);
  }
  was_blocked_ = is_blocked;
}

}  // namespace pinkv
