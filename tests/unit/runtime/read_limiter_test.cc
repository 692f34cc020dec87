#include "runtime/pacing/read_limiter.h"

#include <gtest/gtest.h>

#include "runtime/async/task_scope.h"
#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

struct Loop {
  Loop(Simulation& simulation, std::string host)
      : machine(simulation.AddMachine(std::move(host))) {}

  Task<> Read(int index) {
    const ReadLimiter::Permit permit = co_await limiter.Acquire();
    started.push_back(index);
    co_await machine.Sleep(read_latency);
  }
  void StartReads(int count) {
    for (int index = 0; index < count; ++index) scope.Spawn(Read(index));
  }

  SimulatedMachine& machine;
  Duration read_latency = 1s;
  ReadLimiter limiter{machine};
  std::vector<int> started;
  TaskScope scope{machine};
};

TEST(ReadLimiterTest, LoopsShareTheLimitAndEachKeepsAMinimum) {
  Simulation simulation(1);
  Loop first(simulation, "first");
  Loop second(simulation, "second");
  first.StartReads(200);
  simulation.RunFor(10ms);
  second.StartReads(200);
  simulation.RunFor(10ms);
  EXPECT_EQ(first.started.size(), ReadLimiter::kMaxProcessReadCount);
  EXPECT_EQ(second.started.size(), ReadLimiter::kMinLoopReadCount);

  simulation.RunFor(60s);
  for (const Loop* loop : {&first, &second}) {
    EXPECT_EQ(loop->started.size(), 200);
    EXPECT_TRUE(std::ranges::is_sorted(loop->started));
  }
}

TEST(ReadLimiterTest, OnlyAFastDiskGetsMoreReads) {
  for (const auto& [latency, expected_count] : {std::pair{1ms, ReadLimiter::kMaxLoopReadCount},
                                                {16ms, ReadLimiter::kMaxProcessReadCount}}) {
    Simulation simulation(1);
    Loop loop(simulation, "host");
    loop.read_latency = latency;
    loop.StartReads(80'000);
    simulation.RunFor(300ms);
    loop.read_latency = 1h;
    const size_t started_count = loop.started.size();
    simulation.RunFor(1s);
    EXPECT_EQ(loop.started.size() - started_count, expected_count);
  }
}

TEST(ReadLimiterTest, CancellationReturnsEveryPermit) {
  Simulation simulation(1);
  Loop loop(simulation, "host");
  for (size_t round = 1; round <= 3; ++round) {
    loop.StartReads(100);
    simulation.RunFor(10ms);
    EXPECT_EQ(loop.started.size(), round * ReadLimiter::kMaxProcessReadCount);
    loop.scope.CancelAll();
  }
}

}  // namespace
}  // namespace pinkv
