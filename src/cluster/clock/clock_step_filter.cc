#include "cluster/clock/clock_step_filter.h"

#include <algorithm>
#include <cstdlib>

#include "storage/store/shard_clock.h"

namespace pinkv {
namespace {

constexpr int64_t kMaxDelayMillis = 60'000;
// A return is expected for this multiple of the step's delay.
constexpr int kReturnTimeoutFactor = 60;
constexpr int64_t kAdoptionMarginMillis = 4000;

bool IsStep(int64_t change_ms) { return std::abs(change_ms) > ShardClock::kMaxAdjustmentMillis; }

}  // namespace

Duration ClockStepFilter::Step::GetDelay() const {
  return 1ms * std::min(std::abs(size_ms), kMaxDelayMillis);
}

bool ClockStepFilter::AcceptCorrection(int64_t correction_ms,
                                       std::span<const OffsetRange> extrapolations) {
  const MonotonicTime now = runtime_.Now();
  const UnixMillis origin = ComputeOrigin(correction_ms);
  if (pending_step_ && IsStep(origin - pending_step_->origin)) pending_step_.reset();
  if (MayClocksReturn() && !IsStep(origin - previous_origin_)) {
    return_deadline_ = {};
    return true;
  }

  const auto get_change = [&](const OffsetRange& range) {
    return correction_ms - range.FindNearest(correction_ms);
  };
  if (!extrapolations.empty() && std::ranges::all_of(extrapolations, IsStep, get_change)) {
    if (!pending_step_) pending_step_ = Step{origin, get_change(extrapolations.front()), now};
    if (now - pending_step_->start_time < pending_step_->GetDelay()) return false;
  }

  // Another copy's delay may end first. Support that comes much earlier is from a monotonic clock
  // that kept running while the others were suspended, so there was no step.
  if (pending_step_ && now - pending_step_->start_time >= pending_step_->GetDelay() / 2) {
    previous_origin_ = origin - pending_step_->size_ms;
    return_deadline_ = now + kReturnTimeoutFactor * pending_step_->GetDelay();
    runtime_.ReachProbe("clock.step_accepted");
  }
  pending_step_.reset();
  return true;
}

std::optional<ExpectedClockReversal> ClockStepFilter::GetExpectedClockReversal() const {
  if (!MayClocksReturn()) return std::nullopt;
  return ExpectedClockReversal{previous_origin_ - ComputeOrigin(0),
                               (return_deadline_ - runtime_.Now()) / 1ms};
}

void ClockStepFilter::AdoptExpectedClockReversal(const ExpectedClockReversal& expected,
                                                 int64_t correction_ms) {
  // The margin exceeds a reading's age, so two copies cannot renew each other's expectation.
  const int64_t timeout_ms =
      std::clamp<int64_t>(expected.timeout_ms, 0, kReturnTimeoutFactor * kMaxDelayMillis) -
      kAdoptionMarginMillis;
  if (MayClocksReturn() || !IsStep(expected.correction_ms - correction_ms)) return;
  previous_origin_ = ComputeOrigin(expected.correction_ms);
  return_deadline_ = runtime_.Now() + 1ms * timeout_ms;
}

UnixMillis ClockStepFilter::ComputeOrigin(int64_t correction_ms) const {
  return runtime_.GetUnixTime() + correction_ms - runtime_.Now().time_since_epoch() / 1ms;
}

}  // namespace pinkv
