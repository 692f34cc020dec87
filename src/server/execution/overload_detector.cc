#include "server/execution/overload_detector.h"

#include <algorithm>
#include <utility>

#include "runtime/pacing/rate_controller.h"

namespace pinkv {
namespace {

// Clients that wait for their replies lose nothing by a shorter delay, and are not refused. At this
// one, a growing queue is stopped before it reaches a timeout of 1 s.
constexpr Duration kMinOverloadDelay = 400ms;
constexpr Duration kMinStandingDuration = 300ms;
// A longer gap between two samples is a stall, after which the queue gets its chance to drain.
constexpr Duration kMaxSampleGap = 1s;
constexpr Duration kOverloadLifetime = 1s;
// The clients' retries hide an overload that is this short.
constexpr Duration kMaxRetriedDuration = 1s;
// Each turn of a connection costs a receive and a send, which should take a fiftieth of the loop.
constexpr Duration kDelayPerPausedConnection = 500us;
// The rate of a stalled queue approaches 0.
constexpr Duration kMaxDrainTime = 1h;
// The throttle of a cloud disk releases requests in bursts that are up to this far apart.
constexpr Duration kRateSampleInterval = 100ms;

}  // namespace

bool StandingDelayMonitor::AddHighSample(MonotonicTime now, Duration delay) {
  const bool follows_stall = now - std::exchange(last_time_, now) > kMaxSampleGap;
  if (start_time_ && !follows_stall) {
    if (now - *start_time_ < kMinStandingDuration) return false;
    if (delay >= start_delay_) return delay >= kMinOverloadDelay;
  }
  start_time_ = now;
  start_delay_ = delay;
  return false;
}

bool StandingDelayMonitor::IsHigh(MonotonicTime now) const {
  return start_time_ && now - last_time_ < kMaxQueueingDelay;
}

Duration DrainTimeEstimator::EstimateDrainTime(MonotonicTime now, uint64_t started_count,
                                               uint64_t finished_count, bool is_overloaded) {
  if (const Duration elapsed = now - sample_time_; elapsed >= kRateSampleInterval) {
    const bool has_rate =
        elapsed <= kMaxSampleGap && (finished_count > sampled_count_ || is_overloaded);
    const double rate =
        static_cast<double>(finished_count - sampled_count_) / ToFractionalSeconds(elapsed);
    const double previous_rate = finished_per_second_ > 0 ? finished_per_second_ : rate;
    finished_per_second_ = has_rate ? (previous_rate + rate) / 2 : 0;
    sample_time_ = now;
    sampled_count_ = finished_count;
  }
  if (finished_per_second_ == 0 || started_count <= finished_count) return {};
  const std::chrono::duration<double> drain_time(
      static_cast<double>(started_count - finished_count) / finished_per_second_);
  return std::chrono::duration_cast<Duration>(
      std::min<std::chrono::duration<double>>(drain_time, kMaxDrainTime));
}

void OverloadDetector::RecordBacklog(MonotonicTime now, uint64_t client_id) {
  auto* backlog = std::ranges::find(tolerated_backlogs_, client_id, &Backlog::client_id);
  if (backlog == tolerated_backlogs_.end()) {
    backlog = std::ranges::min_element(tolerated_backlogs_, {}, &Backlog::expiry_time);
    if (now < backlog->expiry_time) return ProlongOverload(now);
  }
  *backlog = {client_id, now + kOverloadLifetime};
}

Duration OverloadDetector::GetBacklogLimit(MonotonicTime now,
                                           size_t paused_connection_count) const {
  if (monitors_[kInput].IsHigh(now)) return kMaxInputDelay;
  return std::clamp(static_cast<int64_t>(paused_connection_count) * kDelayPerPausedConnection,
                    kMaxQueueingDelay, kMaxInputDelay);
}

bool OverloadDetector::IsOverloadLasting(MonotonicTime now) const {
  return IsOverloaded(now) && end_time_ - kOverloadLifetime - start_time_ >= kMaxRetriedDuration;
}

void OverloadDetector::ProlongOverload(MonotonicTime now) {
  if (!IsOverloaded(now)) start_time_ = now;
  end_time_ = now + kOverloadLifetime;
}

}  // namespace pinkv
