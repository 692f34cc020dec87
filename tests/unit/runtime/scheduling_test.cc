// How an executor divides its time, with a stopwatch that only the tasks advance.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/async/combinators.h"

namespace pinkv {
namespace {

class SchedulingTest : public testing::Test, public Executor {
 protected:
  MonotonicTime Now() const override { return now_; }
  MonotonicTime ReadStopwatch() override { return now_; }

  Task<Status> Compute(Duration step, Duration& used_time) {
    while (true) {
      now_ += step;
      used_time += step;
      co_await Yield();
    }
  }
  Task<> ComputeConcurrently(size_t task_count, Duration step, Duration& used_time) {
    (void)co_await RunConcurrently(*this, task_count, task_count, [&](size_t) -> Task<Status> {
      if (IsYieldDue()) co_await Yield();
      co_return co_await Compute(step, used_time);
    });
  }

  // Returns the duration of the longest turn.
  Duration RunFor(Duration duration, Duration poll_time = 5us) {
    Duration max_turn_time{};
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += poll_time) {
      const MonotonicTime start = now_;
      RunTurn();
      max_turn_time = std::max(max_turn_time, now_ - start);
    }
    return max_turn_time;
  }

  MonotonicTime now_ = MonotonicTime{} + 1h;
};

double Divide(Duration numerator, Duration denominator) {
  return std::chrono::duration<double>(numerator) / denominator;
}

TEST_F(SchedulingTest, SharesFollowWeightsAndNotTaskCountsOrStepLengths) {
  SchedulingGroup clients(100);
  SchedulingGroup background(50);
  Duration client_time{};
  Duration background_time{};
  TaskScope client_scope(*this, &clients);
  TaskScope background_scope(*this, &background);
  client_scope.Spawn(ComputeConcurrently(3000, 300us, client_time));
  background_scope.Spawn(ComputeConcurrently(1, 20us, background_time));
  EXPECT_LT(RunFor(2s), 5ms);
  EXPECT_NEAR(Divide(background_time, client_time), 0.5, 0.02);

  background.set_weight(400);
  client_time = background_time = {};
  EXPECT_LT(RunFor(2s), 5ms);
  EXPECT_NEAR(Divide(background_time, client_time), 4, 0.1);
}

TEST_F(SchedulingTest, BackgroundWorkGetsItsShareOfALoopThatSocketsOccupy) {
  SchedulingGroup background(50);
  Duration background_time{};
  TaskScope scope(*this, &background);
  scope.Spawn(ComputeConcurrently(1, 50us, background_time));
  RunFor(3s, /*poll_time=*/2ms);
  EXPECT_NEAR(Divide(background_time, 3s), 1.0 / 3, 0.02);
}

TEST_F(SchedulingTest, OtherwiseIdleLoopPollsAfterEachStep) {
  SchedulingGroup background(400);
  Duration background_time{};
  TaskScope scope(*this, &background);
  scope.Spawn(ComputeConcurrently(1, 100us, background_time));
  EXPECT_EQ(RunFor(1s), 100us);
  EXPECT_GT(background_time, 900ms);
}

TEST_F(SchedulingTest, GroupGainsNoCreditWhileItSleeps) {
  SchedulingGroup busy;
  SchedulingGroup late;
  Duration busy_time{};
  Duration late_time{};
  TaskScope busy_scope(*this, &busy);
  TaskScope late_scope(*this, &late);
  busy_scope.Spawn(ComputeConcurrently(4, 100us, busy_time));
  RunFor(10s);
  busy_time = {};
  late_scope.Spawn(ComputeConcurrently(4, 100us, late_time));
  RunFor(50ms);
  EXPECT_NEAR(Divide(late_time, busy_time), 1, 0.1);
}

TEST_F(SchedulingTest, NewWorkDoesNotOvertakeTheQueueOfItsGroup) {
  SchedulingGroup group;
  std::vector<int> order;
  const auto serve = [&](int index) -> Task<> {
    if (IsYieldDue()) co_await Yield();
    now_ += 600us;
    order.push_back(index);
  };
  TaskScope scope(*this, &group);
  for (int index = 0; index < 20; ++index) scope.Spawn(serve(index));
  RunTurn();
  ASSERT_LT(order.size(), 20);
  scope.Spawn(serve(20));
  RunFor(1s);
  EXPECT_EQ(order.size(), 21);
  EXPECT_TRUE(std::ranges::is_sorted(order));
}

}  // namespace
}  // namespace pinkv
