#include "runtime/pacing/input_tick.h"

#include <gtest/gtest.h>

#include <deque>

#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

constexpr Duration kInterval = 2ms;
constexpr Duration kStep = 50us;
constexpr Duration kUnixTimeOffset = 300us;

// A loop that has a turn at every step.
class InputTickTest : public testing::Test {
 protected:
  struct Outcome {
    double active_fraction = 0;
    double request_rate = 0;
  };

  // Requests arrive at random times.
  Outcome RunOpenLoop(Duration duration, double request_rate) {
    constexpr int kDrawsPerStep = 20;
    return RunSteps(duration, [&] {
      for (int draw = 0; draw < kDrawsPerStep; ++draw) {
        if (random_.DrawBool(request_rate * (1.0 * kStep / 1s) / kDrawsPerStep)) {
          arrivals_.push_back(now_);
        }
      }
    });
  }

  // Each client sends its next request `latency` after the loop has taken its previous one.
  Outcome RunClosedLoop(Duration duration, int client_count, Duration latency) {
    return RunSteps(duration, [&] {
      while (std::ssize(arrivals_) < client_count) arrivals_.push_back(tick.last_time() + latency);
    });
  }

  InputTick tick{kInterval};
  std::vector<Duration> tick_unix_times;

 private:
  Outcome RunSteps(Duration duration, const std::function<void()>& add_arrivals) {
    Outcome outcome;
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += kStep) {
      add_arrivals();
      const Duration unix_time = now_.time_since_epoch() + kUnixTimeOffset;
      const bool was_active = tick.is_active();
      if (was_active) outcome.active_fraction += kStep / (1.0 * duration);
      if (!tick.StartTurn(now_, unix_time)) continue;
      if (was_active) tick_unix_times.push_back(unix_time);
      for (; !arrivals_.empty() && arrivals_.front() <= now_; arrivals_.pop_front()) {
        tick.RecordRequests(1);
        outcome.request_rate += 1s / (1.0 * duration);
      }
    }
    return outcome;
  }

  SeededRandom random_{1};
  MonotonicTime now_{1h};
  std::deque<MonotonicTime> arrivals_;
};

TEST_F(InputTickTest, OpenLoopIsTakenAtMultiplesOfTheUnixTime) {
  for (const double rate : {5'000, 14'000, 100'000}) {
    EXPECT_GT(RunOpenLoop(30s, rate).active_fraction, 0.9) << rate;
  }
  for (const Duration time : tick_unix_times) ASSERT_EQ(time % kInterval, 0s);
}

TEST_F(InputTickTest, LightLoadIsNeverDelayed) {
  EXPECT_EQ(RunOpenLoop(10s, 1'000).active_fraction, 0);
}

TEST_F(InputTickTest, ClosedLoopsKeepTheirRate) {
  for (const auto [client_count, latency] :
       {std::pair{1, 100us}, {16, 800us}, {50, 2500us}, {1024, 1000us}}) {
    EXPECT_GT(RunClosedLoop(30s, client_count, latency).request_rate,
              0.98 * client_count * (1.0s / latency))
        << client_count;
  }
}

TEST_F(InputTickTest, StopsWhenTheLoadBecomesAClosedLoop) {
  ASSERT_GT(RunOpenLoop(10s, 20'000).active_fraction, 0.9);
  RunClosedLoop(2100ms, 40, 500us);
  EXPECT_LT(RunClosedLoop(10s, 40, 500us).active_fraction, 0.03);
}

TEST_F(InputTickTest, StopsSoonAfterTheLoad) {
  ASSERT_GT(RunOpenLoop(10s, 20'000).active_fraction, 0.9);
  RunOpenLoop(250ms, 0);
  EXPECT_FALSE(tick.is_active());
}

TEST_F(InputTickTest, HoldPostponesTheTickByOneIntervalAtMost) {
  RunOpenLoop(1s, 20'000);
  ASSERT_TRUE(tick.is_active());
  const MonotonicTime regular_time = tick.next_time();
  InputTick::Hold hold = tick.HoldInput();
  EXPECT_FALSE(tick.StartTurn(regular_time, 0s));
  EXPECT_EQ(tick.next_time(), tick.last_time() + 2 * kInterval);
  hold.reset();
  EXPECT_TRUE(tick.StartTurn(regular_time, 0s));
}

TEST_F(InputTickTest, IntervalDoublesNearSaturationWithoutIoThreads) {
  tick.SetThreadLoad(0.88, /*uses_io_threads=*/false);
  RunOpenLoop(1s, 20'000);
  EXPECT_EQ(tick.interval(), 4ms);
  EXPECT_FALSE(tick.is_staggered());
}

TEST_F(InputTickTest, IoThreadsStaggerTheTicksUnlessALongerIntervalIsRequested) {
  tick.SetThreadLoad(1.2, /*uses_io_threads=*/true);
  EXPECT_FALSE(tick.is_staggered());
  RunOpenLoop(1s, 20'000);
  EXPECT_EQ(tick.interval(), kInterval);
  EXPECT_TRUE(tick.is_staggered());
  tick.RequestMinInterval(tick.last_time(), 2 * kInterval);
  RunOpenLoop(10ms, 20'000);
  EXPECT_EQ(tick.interval(), 2 * kInterval);
  EXPECT_FALSE(tick.is_staggered());
}

TEST_F(InputTickTest, IntervalGrowsByHalfUnderHighLoad) {
  tick.SetThreadLoad(0.8, /*uses_io_threads=*/false);
  RunOpenLoop(1s, 20'000);
  EXPECT_EQ(tick.interval(), 3ms);
  tick.SetThreadLoad(0.6, /*uses_io_threads=*/false);
  RunOpenLoop(10ms, 20'000);
  EXPECT_EQ(tick.interval(), kInterval);
}

TEST_F(InputTickTest, HighRequestRateLengthensTheIntervalAtALowerLoad) {
  const auto run_with_load = [&](double request_rate, double load) {
    tick.SetThreadLoad(load, /*uses_io_threads=*/false);
    RunOpenLoop(1s, request_rate);
    return tick.interval();
  };
  EXPECT_EQ(run_with_load(19'000, 0.7), kInterval);
  EXPECT_EQ(run_with_load(45'000, 0.5), kInterval);
  EXPECT_EQ(run_with_load(45'000, 0.6), 3ms);
  EXPECT_EQ(run_with_load(45'000, 0.45), 3ms);
  EXPECT_EQ(run_with_load(45'000, 0.35), kInterval);
  EXPECT_EQ(run_with_load(45'000, 0.6), 3ms);
  EXPECT_EQ(run_with_load(19'000, 0.6), kInterval);
  EXPECT_EQ(run_with_load(65'000, 0.9), 3ms);
  EXPECT_EQ(run_with_load(65'000, 0.97), 4ms);
}

TEST_F(InputTickTest, ClosedLoopsKeepTheirRateAtALoadThatLengthensTheInterval) {
  tick.SetThreadLoad(0.7, /*uses_io_threads=*/false);
  for (const auto [client_count, latency] :
       {std::pair{50, 1000us}, {128, 1900us}, {128, 3000us}, {512, 5000us}}) {
    EXPECT_GT(RunClosedLoop(30s, client_count, latency).request_rate,
              0.98 * client_count * (1.0s / latency))
        << client_count << " clients, " << latency / 1us << " us";
  }
}

// A window has only three or four of their cycles.
TEST_F(InputTickTest, ClosedLoopsWithLongCyclesKeepTheirRate) {
  constexpr int kClientCount = 512;
  for (const double load : {0.0, 0.7, 0.96}) {
    tick.SetThreadLoad(load, /*uses_io_threads=*/false);
    for (const Duration latency : {6750us, 7250us}) {
      EXPECT_GT(RunClosedLoop(30s, kClientCount, latency).request_rate,
                0.98 * kClientCount * (1.0s / latency))
          << "load " << load << ", " << latency / 1us << " us";
    }
  }
}

TEST_F(InputTickTest, ZeroIntervalDisablesIt) {
  tick = InputTick(0s);
  EXPECT_EQ(RunOpenLoop(1s, 100'000).active_fraction, 0);
}

TEST(InputTickIntervalTest, DoublesWhileALongerIntervalIsRequested) {
  InputTick tick(kInterval);
  const MonotonicTime start = MonotonicTime{} + 1h;
  const auto get_interval_at = [&](Duration time) {
    tick.StartTurn(start + time, time);
    return tick.interval();
  };
  tick.RequestMinInterval(start, kInterval);
  EXPECT_EQ(get_interval_at(0ms), kInterval);
  tick.RequestMinInterval(start, 5 * kInterval);
  EXPECT_EQ(get_interval_at(100ms), 2 * kInterval);
  EXPECT_EQ(get_interval_at(1s), kInterval);
}

}  // namespace
}  // namespace pinkv
