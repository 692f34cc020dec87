// Delays a step of most wall clocks that no monotonic clock supports, so that a short one expires
// no key. See journal/clock-jumps.md.
#pragma once

#include <optional>
#include <span>

#include "cluster/clock/clock_vote.h"
#include "runtime/async/runtime.h"

namespace pinkv {

// An accepted step, from which the clocks are expected to return.
struct ExpectedClockReversal {
  int64_t correction_ms = 0;  // The correction that gives the time before the step.
  int64_t timeout_ms = 0;
};

class ClockStepFilter {
 public:
  explicit ClockStepFilter(Runtime& runtime) : runtime_(runtime) {}

  // Records the result of a vote, and returns whether the shard's time may follow it. A step away
  // from all `extrapolations` must first last as long as it is large, or a minute. A return from
  // the last accepted step is accepted at once.
  bool AcceptCorrection(int64_t correction_ms, std::span<const OffsetRange> extrapolations);
  // The size of the step for which AcceptCorrection last returned false, or zero.
  int64_t GetPendingStepMillis() const { return pending_step_ ? pending_step_->size_ms : 0; }
  // Whether a step was accepted so recently that the clocks are expected to return from it.
  bool MayClocksReturn() const { return runtime_.Now() < return_deadline_; }
  std::optional<ExpectedClockReversal> GetExpectedClockReversal() const;
  // Takes over another copy's expectation, unless the agreed time, at `correction_ms`, has
  // returned.
  void AdoptExpectedClockReversal(const ExpectedClockReversal& expected, int64_t correction_ms);

 private:
  // An origin is the Unix time at which the own monotonic clock was zero.
  struct Step {
    UnixMillis origin = 0;
    int64_t size_ms = 0;
    MonotonicTime start_time;

    Duration GetDelay() const;
  };

  UnixMillis ComputeOrigin(int64_t correction_ms) const;

  Runtime& runtime_;
  std::optional<Step> pending_step_;
  UnixMillis previous_origin_ = 0;  // Before the last accepted step.
  MonotonicTime return_deadline_;
};

}  // namespace pinkv
