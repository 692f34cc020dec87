#include "store/shard_clock.h"

#include <cstdlib>
#include <utility>

namespace pinkv {
namespace {

// The two clocks are not read at the same instant.
constexpr int64_t kMaxUnnoticedStepMillis = 50;
// A pause cannot be told from a jump of both clocks. After the first of these the correction needs
// a confirmation, and after the second it is no evidence either.
constexpr Duration kMaxUnnoticedPause = 3 * ShardClock::kCheckInterval;
constexpr Duration kMaxExtrapolatedPause = 5s;

}  // namespace

void ShardClock::RequireAgreement() {
  requires_agreement_ = true;
  CheckContinuity();
  is_confirmed_ = false;
  correction_ms_.reset();
}

UnixMillis ShardClock::EstimateTime() {
  CheckContinuity();
  return checked_wall_time_ + correction_ms_.value_or(0);
}

void ShardClock::CheckContinuity() {
  checked_wall_time_ = runtime_.GetUnixTime();
  if (!requires_agreement_) return;
  const MonotonicTime now = runtime_.Now();
  const Duration pause = now - std::exchange(check_time_, now);
  const int64_t step_ms = checked_wall_time_ - now.time_since_epoch() / 1ms - wall_offset_ms_;
  if (std::abs(step_ms) <= kMaxUnnoticedStepMillis && pause <= kMaxUnnoticedPause) return;
  wall_offset_ms_ += step_ms;
  if (correction_ms_) *correction_ms_ -= step_ms;
  if (pause > kMaxExtrapolatedPause) correction_ms_.reset();
  is_confirmed_ = false;
  ++discontinuity_count_;
  changed_.NotifyAll();
}

void ShardClock::Confirm(int64_t correction_ms) {
  correction_ms_ = correction_ms;
  if (!std::exchange(is_confirmed_, true)) changed_.NotifyAll();
}

}  // namespace pinkv
