#include "tools/cli/pin_schedule.h"

#include <algorithm>
#include <utility>

namespace pinkv {
namespace {

// A fraction of a core. Pinning a less busy thread has shown no gain.
constexpr double kMinLoad = 0.5;
constexpr Duration kLoadWindow = 100ms;
constexpr Duration kPinDuration = 2s;

// Kernel threads take some of every CPU. A pin ends once the thread has waited for
// kMaxExcessRunDelay more than this fraction of the time.
constexpr double kToleratedRunDelayFraction = 0.03;
constexpr Duration kMaxExcessRunDelay = 2ms;
// The delay doubles with each consecutive pin that ends sooner than this.
constexpr Duration kMinUsefulPinDuration = 500ms;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 30s;

}  // namespace

bool PinSchedule::IsPinDue(MonotonicTime now, Duration cpu_time) {
  if (now < next_decision_time_) return false;
  next_decision_time_ = now + kLoadWindow;
  const Duration window = now - std::exchange(window_start_, now);
  return cpu_time - std::exchange(window_start_cpu_time_, cpu_time) > kMinLoad * window;
}

void PinSchedule::StartPin(MonotonicTime now, Duration run_delay) {
  sample_time_ = now;
  run_delay_ = run_delay;
  excess_run_delay_ = 0s;
}

bool PinSchedule::ContinuePin(MonotonicTime now, const Sample& sample) {
  const auto tolerated_delay = std::chrono::duration_cast<Duration>(
      kToleratedRunDelayFraction * (now - std::exchange(sample_time_, now)));
  excess_run_delay_ += sample.run_delay - std::exchange(run_delay_, sample.run_delay);
  excess_run_delay_ = std::max(excess_run_delay_ - tolerated_delay, Duration{});
  if (sample.is_starved || excess_run_delay_ > kMaxExcessRunDelay) {
    retry_delay_ = now - window_start_ >= kMinUsefulPinDuration
                       ? kMinRetryDelay
                       : std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
    next_decision_time_ = now + retry_delay_;
    return false;
  }
  if (now - window_start_ < kPinDuration) return true;
  retry_delay_ = 0s;
  return false;
}

}  // namespace pinkv
