#include "runtime/pacing/commit_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "runtime/pacing/rate_controller.h"
#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

constexpr Duration kQuotaPeriod = 100ms;
constexpr int64_t kNoCap = 1'000'000;

struct Measurement {
  double writes_per_second = 0;
  // Of the logs' time, that spent in writes which waited over 10 ms for the disk.
  double stalled_fraction = 0;
};

// Logs that write in a closed loop, to a disk with a quota per period as under a Linux cgroup.
class CommitPacerTest : public testing::Test {
 protected:
  void StartLogs(int count) {
    log_count += count;
    for (int index = 0; index < count; ++index) scope.Spawn(RunLog());
  }

  Task<> RunLog() {
    while (true) {
      co_await machine.Sleep(pacer.ReserveWrite(machine.Now()));
      const MonotonicTime start_time = machine.Now();
      co_await machine.SleepUntil(std::max(ConsumeQuota(), stall_end) + write_latency);
      const Duration latency = machine.Now() - start_time;
      pacer.RecordLatency(machine.Now(), latency);
      ++write_count;
      if (latency > write_latency + 10ms) stalled_duration += latency;
      was_limited = was_limited || pacer.GetRateLimit().has_value();
    }
  }

  // Returns the time at which the operation may start.
  MonotonicTime ConsumeQuota() {
    while (period_start + kQuotaPeriod <= machine.Now() || remaining_quota == 0) {
      period_start += kQuotaPeriod;
      remaining_quota = iops_cap * kQuotaPeriod / 1s;
    }
    --remaining_quota;
    return std::max(period_start, machine.Now());
  }

  Task<> InjectStalls(int count, Duration period, Duration duration) {
    for (int index = 0; index < count; ++index) {
      co_await machine.Sleep(period);
      stall_end = machine.Now() + duration;
    }
  }

  Measurement Measure(Duration warmup, Duration duration) {
    simulation.RunFor(warmup);
    write_count = 0;
    stalled_duration = 0s;
    simulation.RunFor(duration);
    const double seconds = ToFractionalSeconds(duration);
    return {write_count / seconds, ToFractionalSeconds(stalled_duration) / log_count / seconds};
  }

  Simulation simulation{1};
  SimulatedMachine& machine = simulation.AddMachine("a");
  CommitPacer pacer;
  int64_t iops_cap = kNoCap;
  Duration write_latency = 1ms;
  MonotonicTime period_start = machine.Now() - kQuotaPeriod;
  int64_t remaining_quota = 0;
  MonotonicTime stall_end;
  int log_count = 0;
  int write_count = 0;
  Duration stalled_duration = 0s;
  bool was_limited = false;
  TaskScope scope{machine};
};

TEST_F(CommitPacerTest, StopsTheStallsOfACapWithinOneSecond) {
  iops_cap = 3000;
  StartLogs(4);
  EXPECT_GT(Measure(0s, 500ms).stalled_fraction, 0.15);
  const Measurement result = Measure(500ms, 5s);
  EXPECT_EQ(result.stalled_fraction, 0);
  EXPECT_NEAR(result.writes_per_second, 2100, 50);
}

TEST_F(CommitPacerTest, ProbesOfAPermanentCapBecomeRare) {
  iops_cap = 1500;
  StartLogs(12);
  const double early_fraction = Measure(1s, 30s).stalled_fraction;
  EXPECT_LT(early_fraction, 0.003);
  EXPECT_LT(Measure(30s, 200s).stalled_fraction, early_fraction / 3);
}

TEST_F(CommitPacerTest, FollowsAChangingCap) {
  StartLogs(12);
  for (const int cap : {3000, 1500, 6000}) {
    iops_cap = cap;
    const Measurement result = Measure(20s, 20s);
    EXPECT_LT(result.stalled_fraction, 0.005) << cap;
    EXPECT_GT(result.writes_per_second, 0.55 * cap);
    EXPECT_LT(result.writes_per_second, 0.75 * cap);
  }
}

TEST_F(CommitPacerTest, RemovesTheLimitWithTheCap) {
  StartLogs(6);
  const double uncapped_rate = Measure(0s, 1s).writes_per_second;
  iops_cap = 3000;
  simulation.RunFor(2s);
  ASSERT_TRUE(pacer.GetRateLimit());
  iops_cap = kNoCap;
  EXPECT_NEAR(Measure(14s, 1s).writes_per_second, uncapped_rate, 30);
  EXPECT_FALSE(pacer.GetRateLimit());
}

TEST_F(CommitPacerTest, DoesNotDelayALoadBelowTheLimit) {
  iops_cap = 3000;
  StartLogs(4);
  simulation.RunFor(2s);
  scope.CancelAll();
  for (int round = 0; round < 100; ++round) {
    simulation.RunFor(4ms);
    for (int log = 0; log < 4; ++log) ASSERT_EQ(pacer.ReserveWrite(machine.Now()), 0s);
  }
  EXPECT_TRUE(pacer.GetRateLimit());
}

TEST_F(CommitPacerTest, StartsDelayedWritesInGroupsOfFour) {
  iops_cap = 3000;
  StartLogs(12);
  simulation.RunFor(2s);
  std::set<Duration> delays;
  for (int index = 0; index < 41; ++index) delays.insert(pacer.ReserveWrite(machine.Now()));
  EXPECT_EQ(delays.size(), 11);
}

TEST_F(CommitPacerTest, IgnoresIsolatedStallsShortStallsAndShortSeries) {
  StartLogs(12);
  simulation.RunTask(machine, InjectStalls(20, 300ms, 80ms));
  simulation.RunTask(machine, InjectStalls(50, 50ms, 10ms));
  simulation.RunTask(machine, InjectStalls(7, 100ms, 50ms));
  simulation.RunFor(1s);
  EXPECT_FALSE(was_limited);
}

TEST_F(CommitPacerTest, IgnoresADiskThatIsAlwaysSlow) {
  write_latency = 16ms;
  StartLogs(24);
  simulation.RunFor(5s);
  EXPECT_FALSE(was_limited);
}

TEST_F(CommitPacerTest, IgnoresStallsAtALowWriteRate) {
  write_latency = 3ms;
  StartLogs(1);
  simulation.RunTask(machine, InjectStalls(50, 100ms, 30ms));
  EXPECT_FALSE(was_limited);
}

TEST_F(CommitPacerTest, IsolatedStallsDoNotLowerTheLimit) {
  iops_cap = 3000;
  StartLogs(4);
  simulation.RunFor(1s);
  const std::optional<double> limit = pacer.GetRateLimit();
  ASSERT_TRUE(limit);
  simulation.RunTask(machine, InjectStalls(20, 300ms, 50ms));
  EXPECT_EQ(pacer.GetRateLimit(), limit);
}

TEST_F(CommitPacerTest, IgnoresASaturatedDiskWithFewFastWrites) {
  StartLogs(16);
  simulation.RunTask(machine, InjectStalls(200, 20ms, 18ms));
  EXPECT_FALSE(was_limited);
}

TEST_F(CommitPacerTest, UndoesADecreaseThatDoesNotStopTheStalls) {
  StartLogs(12);
  for (const int64_t cap : {kNoCap, int64_t{3000}}) {
    iops_cap = cap;
    simulation.RunFor(2s);
    const std::optional<double> limit = pacer.GetRateLimit();
    ASSERT_EQ(limit.has_value(), cap != kNoCap);
    simulation.RunTask(machine, InjectStalls(12, 100ms, 30ms));
    EXPECT_NE(pacer.GetRateLimit(), limit);
    simulation.RunTask(machine, InjectStalls(40, 100ms, 30ms));
    simulation.RunFor(1s);
    EXPECT_EQ(pacer.GetRateLimit(), limit);
  }
}

TEST(CommitIntervalTest, GrowsWithTheNumberOfBusyLogs) {
  CommitPacer pacer;
  MonotonicTime now = MonotonicTime{} + 1h;
  // Twenty other logs write ten times a second.
  const auto run_logs = [&](uint64_t busy_count) {
    for (int step = 0; step < 40; ++step, now += 25ms) {
      for (uint64_t id = 0; id < busy_count; ++id) pacer.CountWrite(now, id);
      for (uint64_t id = 100; step % 4 == 0 && id < 120; ++id) pacer.CountWrite(now, id);
    }
    return pacer.GetMinCommitInterval();
  };
  EXPECT_EQ(run_logs(1), 1ms);
  EXPECT_EQ(run_logs(3), 3ms);
  EXPECT_EQ(run_logs(12), 4ms);
  EXPECT_EQ(run_logs(0), 0ms);
  run_logs(4);
  pacer.CountWrite(now + 1s, 0);
  EXPECT_EQ(pacer.GetMinCommitInterval(), 0ms);
}

}  // namespace
}  // namespace pinkv
