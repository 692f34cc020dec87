#include "tools/cli/pin_schedule.h"

#include <gtest/gtest.h>

namespace pinkv {
namespace {

constexpr Duration kStep = 10ms;

class PinScheduleTest : public testing::Test {
 protected:
  struct Outcome {
    double pinned_fraction = 0;
    int pin_count = 0;
  };

  // While it is pinned, the thread waits for `run_delay` in each step.
  Outcome RunFor(Duration duration, Duration cpu_time_per_step, Duration run_delay = 0s,
                 bool is_starved = false) {
    Outcome outcome;
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += kStep) {
      cpu_time_ += cpu_time_per_step;
      if (is_pinned) {
        outcome.pinned_fraction += kStep / (1.0 * duration);
        run_delay_ += run_delay;
        is_pinned = schedule_.ContinuePin(now_, {run_delay_, is_starved});
      } else if (schedule_.IsPinDue(now_, cpu_time_)) {
        schedule_.StartPin(now_, run_delay_);
        is_pinned = true;
        ++outcome.pin_count;
      }
    }
    return outcome;
  }

  bool is_pinned = false;

 private:
  PinSchedule schedule_;
  MonotonicTime now_{1h};
  Duration cpu_time_{};
  Duration run_delay_{};
};

TEST_F(PinScheduleTest, BusyThreadIsPinnedAndGetsANewCpuRegularly) {
  const Outcome outcome = RunFor(60s, 7ms, /*run_delay=*/200us);
  EXPECT_GT(outcome.pinned_fraction, 0.98);
  EXPECT_EQ(outcome.pin_count, 30);
}

TEST_F(PinScheduleTest, LightlyLoadedThreadIsNotPinned) {
  EXPECT_EQ(RunFor(10s, 4700us).pin_count, 0);
  RunFor(1s, 7ms);
  ASSERT_TRUE(is_pinned);
  RunFor(4s, 1ms);
  EXPECT_EQ(RunFor(10s, 1ms).pinned_fraction, 0);
}

TEST_F(PinScheduleTest, CompetitorEndsThePinAtTheNextSample) {
  RunFor(1s, 7ms);
  ASSERT_TRUE(is_pinned);
  RunFor(kStep, 5ms, /*run_delay=*/3ms);
  EXPECT_FALSE(is_pinned);
  RunFor(1s, 7ms);
  ASSERT_TRUE(is_pinned);
  RunFor(kStep, 0ms, 0s, /*is_starved=*/true);
  EXPECT_FALSE(is_pinned);
}

TEST_F(PinScheduleTest, OccasionalCompetitorDoesNotMakePinsRare) {
  RunFor(1s, 7ms);
  for (int second = 0; second < 20; ++second) {
    RunFor(kStep, 5ms, /*run_delay=*/3ms);
    EXPECT_GT(RunFor(1s, 7ms).pinned_fraction, 0.9);
  }
}

TEST_F(PinScheduleTest, OversubscribedMachineRarelyPinsAndRecovers) {
  ASSERT_GT(RunFor(60s, 6ms, /*run_delay=*/1ms).pin_count, 0);
  EXPECT_LT(RunFor(300s, 6ms, /*run_delay=*/1ms).pinned_fraction, 0.0015);
  RunFor(33s, 7ms);
  // A complete pin has reset the retry delay.
  ASSERT_TRUE(is_pinned);
  RunFor(kStep, 5ms, /*run_delay=*/3ms);
  EXPECT_GT(RunFor(1s, 7ms).pinned_fraction, 0.9);
}

}  // namespace
}  // namespace pinkv
