// Where primaries go when a loaded node fails, returns or has a slow disk.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

constexpr uint64_t kRequestsPerSecond = 10'000;

// The shape of a fleet: each node has four copies, and two of the nodes have two primaries.
class LoadedFleet : public Scenario {
 public:
  explicit LoadedFleet(std::string_view name)
      : Scenario(name, {.node_count = 6,
                        .shard_count = 8,
                        .zone_count = 3,
                        .node = {.memory_bytes = 64 * kMiB, .segment_size_bytes = 128 * kKiB}}) {
    RunUnderLoad(20s);
  }

  // Only the primaries' counters see the load, which would otherwise take minutes to simulate.
  void RunUnderLoad(Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      for (SimulatedNode& node : nodes()) {
        node.VisitCopies([&](ServedCopy& copy) {
          if (copy.replicator.role() != ServingRole::kPrimary) return;
          copy.request_count += kRequestsPerSecond / 10 * (copy.shard == hot_shard ? 3 : 1);
        });
      }
      RunFor(100ms);
    }
  }

  std::vector<ShardId> ListPrimaries(const SimulatedNode& node) {
    std::vector<ShardId> shards;
    for (ShardId shard; shard.value < options().shard_count; ++shard.value) {
      if (&GetPrimaryNode(shard) == &node) shards.push_back(shard);
    }
    return shards;
  }

  std::vector<size_t> CountPrimaries() {
    std::vector<size_t> counts;
    for (const SimulatedNode& node : nodes()) counts.push_back(ListPrimaries(node).size());
    return counts;
  }

  SimulatedNode& FindNodeWithTwoPrimaries() {
    return *std::ranges::find(nodes(), 2, [&](auto& node) { return ListPrimaries(node).size(); });
  }

  void ExpectNoMoveFor(Duration duration) {
    const uint64_t election_count = GetProbeCount("failover.activated");
    RunUnderLoad(duration);
    EXPECT_EQ(GetProbeCount("failover.activated"), election_count);
  }

  std::optional<ShardId> hot_shard;
};

TEST(LoadBalancingScenario, SurvivorsShareTheLoadAndAReturningNodeGetsItsPart) {
  for (size_t index = 0; index < 6; ++index) {
    const FaultKind kind = index % 2 == 0 ? FaultKind::kPause : FaultKind::kCrash;
    LoadedFleet scenario(fmt::format("{} of loaded node {}", GetName(kind), index));
    SimulatedNode& node = scenario.nodes()[index];
    scenario.InjectFault(kind, node, 10s);
    scenario.RunUnderLoad(kind == FaultKind::kCrash ? 100ms : 700ms);
    EXPECT_THAT(scenario.ListPrimaries(node), testing::IsEmpty());
    scenario.RunUnderLoad(2s);
    EXPECT_THAT(scenario.CountPrimaries(), testing::Each(testing::Le(2)));
    scenario.RunUnderLoad(30s);
    EXPECT_THAT(scenario.CountPrimaries(), testing::Each(testing::AnyOf(1, 2)));
    scenario.ExpectNoMoveFor(40s);
    scenario.HealAndCheckConvergence();
  }
}

TEST(LoadBalancingScenario, HotShardGetsANodeOfItsOwn) {
  LoadedFleet scenario("hot shard");
  const ShardId shard = scenario.ListPrimaries(scenario.FindNodeWithTwoPrimaries()).front();
  scenario.hot_shard = shard;
  scenario.RunUnderLoad(30s);
  EXPECT_THAT(scenario.ListPrimaries(scenario.GetPrimaryNode(shard)), testing::ElementsAre(shard));
  EXPECT_THAT(scenario.CountPrimaries(), testing::Each(testing::AnyOf(1, 2)));
  scenario.ExpectNoMoveFor(90s);
}

TEST(LoadBalancingScenario, PausesInTheTrafficMoveNothing) {
  LoadedFleet scenario("pauses in the traffic");
  const uint64_t election_count = scenario.GetProbeCount("failover.activated");
  for (const Duration pause : {5s, 7s, 29s, 31s, 40s}) {
    scenario.RunFor(pause);
    scenario.RunUnderLoad(25s);
  }
  EXPECT_EQ(scenario.GetProbeCount("failover.activated"), election_count);
}

TEST(LoadBalancingScenario, FailoverByTheOperatorHoldsForThePrimarySpreadDelay) {
  LoadedFleet scenario("operator's failover");
  SimulatedNode& node = scenario.FindNodeWithTwoPrimaries();
  ShardId shard;
  while (node.FindCopy(shard) == nullptr || &scenario.GetPrimaryNode(shard) == &node) ++shard.value;
  scenario.SubmitAdminCommand({"failover", std::to_string(shard.value), node.name()});
  scenario.RunUnderLoad(9min);
  EXPECT_EQ(scenario.ListPrimaries(node).size(), 3);
  scenario.RunUnderLoad(70s);
  EXPECT_THAT(scenario.CountPrimaries(), testing::Each(testing::AnyOf(1, 2)));
}

// Writes on one connection to `endpoint` until a reply is not OK. Returns that reply.
Task<std::string> WriteUntilRefused(Runtime& runtime, Endpoint endpoint, std::string key,
                                    size_t value_bytes, Duration think_time) {
  const std::string value(value_bytes, 'v');
  while (true) {
    const auto reply = co_await SendCommand(runtime, endpoint, {"SET", key, value});
    if (reply != R"("OK")") co_return reply ? *reply : reply.error().message;
    co_await runtime.Sleep(think_time);
  }
}

class Writers {
 public:
  Writers(Scenario& scenario, size_t count, size_t value_bytes, Duration think_time) {
    const ShardRecord& shard = scenario.GetShard({0});
    for (size_t index = 0; index < count; ++index) {
      tasks_.emplace_back(
          scenario.client_machine(),
          WriteUntilRefused(scenario.client_machine(),
                            shard.FindMember(shard.primary)->GetClientEndpoint(),
                            fmt::format("writer{}", index), value_bytes, think_time));
    }
  }

  void ExpectRedirects() {
    for (auto& task : tasks_) {
      ASSERT_TRUE(task.is_finished());
      EXPECT_THAT(task.TakeResult(), testing::HasSubstr("MOVED"));
    }
  }

 private:
  std::deque<SpawnedTask<std::string>> tasks_;
};

TEST(LoadBalancingScenario, PrimariesLeaveAStarvedMachineUntilItHasLongRecovered) {
  LoadedFleet scenario("starved machine");
  SimulatedNode& node = scenario.FindNodeWithTwoPrimaries();
  node.ReportStolenCpuRatio(0.2);
  scenario.ExpectNoMoveFor(20s);
  node.ReportStolenCpuRatio(0.4);
  scenario.RunUnderLoad(20s);
  EXPECT_THAT(scenario.ListPrimaries(node), testing::IsEmpty());
  EXPECT_THAT(scenario.CountPrimaries(), testing::Each(testing::Le(2)));
  node.ReportStolenCpuRatio(0);
  scenario.ExpectNoMoveFor(100s);
  scenario.RunUnderLoad(50s);
  EXPECT_THAT(scenario.CountPrimaries(), testing::Each(testing::AnyOf(1, 2)));
  scenario.HealAndCheckConvergence();
}

TEST(LoadBalancingScenario, OnlyAMachineWithMoreStealTimeThanTheOthersIsStarved) {
  LoadedFleet scenario("steal time everywhere");
  const auto count_starved_nodes = [&] {
    return std::ranges::count_if(scenario.GetView().nodes, [](const auto& entry) {
      return entry.second.record.is_cpu_starved;
    });
  };
  for (const double base_ratio : {0.2, 0.5}) {
    double ratio = base_ratio;
    for (SimulatedNode& node : scenario.nodes()) node.ReportStolenCpuRatio(ratio += 0.02);
    scenario.ExpectNoMoveFor(20s);
    EXPECT_EQ(count_starved_nodes(), 0);
  }
  SimulatedNode& node = scenario.FindNodeWithTwoPrimaries();
  node.ReportStolenCpuRatio(0.8);
  scenario.RunUnderLoad(20s);
  EXPECT_EQ(count_starved_nodes(), 1);
  EXPECT_THAT(scenario.ListPrimaries(node), testing::IsEmpty());
  scenario.HealAndCheckConvergence();
}

TEST(SlowDiskScenario, WritesResumeElsewhereWithinTwoSeconds) {
  for (const auto& [writer_count, think_time] :
       {std::pair(1, 200ms), std::pair(1, 1ms), std::pair(32, 5ms)}) {
    Scenario scenario(fmt::format("slow disk, {} writers, {} ms", writer_count, think_time / 1ms),
                      {.shard_count = 1});
    Writers writers(scenario, writer_count, 500, think_time);
    scenario.RunFor(1s);
    // A durable write takes two operations of a disk with 10 IOPS.
    scenario.GetPrimaryNode({0}).disk().options().operations_per_second = 5;
    scenario.RunFor(think_time == 200ms ? 3s : 1500ms);
    writers.ExpectRedirects();
    EXPECT_EQ(scenario.GetShard({0}).epoch, Epoch{2});
    EXPECT_EQ(scenario.CallPrimary({"SET", "key", "value"}), R"("OK")");
    for (SimulatedNode& node : scenario.nodes()) node.disk().options() = {};
    scenario.HealAndCheckConvergence();
  }
}

TEST(SlowDiskScenario, RequestsThatWaitForAColdReadAreRedirected) {
  Scenario scenario("stalled cold read", {.shard_count = 1});
  scenario.CreateSortedSet("members", 2000);
  scenario.RunFor(3s);
  SimulatedNode& node = scenario.GetPrimaryNode({0});
  // The restart empties its caches.
  scenario.InjectFault(FaultKind::kShutdown, node, 1s);
  scenario.RunFor(5s);
  scenario.WaitUntilSettled();
  scenario.SubmitAdminCommand({"failover", "0", node.name()});
  scenario.WaitUntilSettled();

  // No other client writes, so only the disk probes show that the disk has stalled.
  const ShardRecord& shard = scenario.GetShard({0});
  const Endpoint endpoint = shard.FindMember(shard.primary)->GetClientEndpoint();
  Runtime& client = scenario.client_machine();
  node.disk().Stall(20s);
  SpawnedTask increment(client, SendCommand(client, endpoint, {"ZINCRBY", "members", "1", "7"}));
  scenario.RunFor(1500ms);
  ASSERT_TRUE(increment.is_finished());
  EXPECT_THAT(increment.TakeResult().value(), testing::HasSubstr("MOVED"));
  EXPECT_GT(scenario.GetProbeCount("client.request_restarted"), 0);
  EXPECT_EQ(scenario.CallPrimary({"ZSCORE", "members", "7"}), R"("7")");
  scenario.RunFor(20s);
  scenario.HealAndCheckConvergence();
}

TEST(SlowDiskScenario, SaturatedDiskCausesNoHandover) {
  Scenario scenario("saturated disk", {.shard_count = 1});
  const Writers writers(scenario, 4, 500, 5ms);
  SimulatedNode& primary = scenario.GetPrimaryNode({0});
  primary.disk().options().operations_per_second = 500;
  // Each log write waits 200 ms, as long as on the disk of the previous test.
  const auto use_disk = [&]() -> Task<> {
    while (true) (void)co_await primary.disk().SyncDirectory(primary.options().data_directory);
  };
  {
    TaskScope scope(primary.machine());
    for (int index = 0; index < 100; ++index) scope.Spawn(use_disk());
    scenario.RunFor(20s);
    EXPECT_TRUE(scenario.GetView().HasNodeFlag(primary.name(), &NodeRecord::is_overloaded));
  }
  scenario.RunFor(20s);
  EXPECT_FALSE(scenario.GetView().HasNodeFlag(primary.name(), &NodeRecord::is_overloaded));
  EXPECT_EQ(scenario.GetShard({0}).epoch, Epoch{1});
}

TEST(SlowDiskScenario, SlowDisksOnAllNodesCauseNoHandover) {
  Scenario scenario(
      "all disks slow",
      {.shard_count = 1, .node = {.memory_bytes = 64 * kMiB, .segment_size_bytes = kMiB}});
  const Writers writers(scenario, 4, 500, 5ms);
  scenario.RunFor(1s);
  for (SimulatedNode& node : scenario.nodes()) node.disk().options().operations_per_second = 5;
  scenario.RunFor(20s);
  EXPECT_EQ(scenario.GetShard({0}).epoch, Epoch{1});
}

}  // namespace
}  // namespace pinkv
