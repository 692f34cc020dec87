// Cold reads that other copies serve for the primary.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

constexpr int kKeyCount = 50;

ClusterOptions MakeOptions(uint32_t host_count) {
  ClusterOptions options{
      .node_count = 3, .shard_count = 1, .host_count = host_count, .has_memory_pressure = true};
  options.node.memory_bytes = 4 * kMiB;
  options.node.checkpoint_interval = 1h;
  return options;
}

// No value fits into a cache, and all are in value segments.
class PeerReadFixture : public Scenario {
 public:
  explicit PeerReadFixture(std::string_view name, uint32_t host_count = 0)
      : Scenario(name, MakeOptions(host_count)), primary_(GetPrimaryNode(source_shard())) {
    RunFor(2s);
    for (int index = 0; index < kKeyCount; ++index) {
      CallPrimary({"SET", MakeKey(std::to_string(index)), MakeValue(index)});
    }
    for (SimulatedNode& node : nodes()) TakeCheckpoint(node);
    RunFor(2s);
  }

  static std::string MakeValue(int number) {
    return std::to_string(number) + std::string(9 * kKiB, '.');
  }
  SimulatedNode& primary() { return primary_; }
  Store& GetStore(SimulatedNode& node) { return node.FindCopy(source_shard())->store; }
  void TakeCheckpoint(SimulatedNode& node) {
    const LogAddress cut = GetStore(primary_).applied().address;
    PINKV_CHECK(simulation().RunTask(node.machine(), GetStore(node).WaitForCheckpoint(cut)));
  }

  bool IsOverloaded(const SimulatedNode& node) {
    return GetView().HasNodeFlag(node.name(), &NodeRecord::is_overloaded);
  }

  void ThrottleReads(uint64_t reads_per_second) {
    for (SimulatedNode& node : nodes()) {
      node.disk().options().reads_per_second = reads_per_second;
      node.disk().options().burst_duration = 100ms;
    }
  }

  // One client reads each key. Returns the answers per second.
  double MeasureClosedLoopRate() {
    const ShardRecord& shard = GetShard(source_shard());
    const Endpoint endpoint = shard.FindMember(shard.primary)->GetClientEndpoint();
    int answer_count = 0;
    const auto read_key = [&](int index) -> Task<> {
      const std::string key = MakeKey(std::to_string(index));
      const std::string expected_reply = fmt::format("{:?}", MakeValue(index).substr(0, 4));
      while (true) {
        answer_count += co_await SendCommand(client_machine(), endpoint,
                                             {"GETRANGE", key, "0", "3"}) == expected_reply;
      }
    };
    TaskScope scope(client_machine());
    for (int index = 0; index < kKeyCount; ++index) scope.Spawn(read_key(index));
    RunFor(10s);
    answer_count = 0;
    RunFor(5s);
    return answer_count / 5.0;
  }

  // Reads the keys in turn, open-loop, and checks the values. Returns the sorted latencies.
  std::vector<Duration> ReadKeys(int reads_per_second, Duration duration) {
    const Endpoint endpoint = GetShard(source_shard())
                                  .FindMember(primary_.FindCopy(source_shard())->id)
                                  ->GetClientEndpoint();
    std::vector<Duration> latencies;
    const auto read_key = [&](int index) -> Task<> {
      const MonotonicTime start_time = client_machine().Now();
      const std::string key = MakeKey(std::to_string(index));
      const auto reply =
          co_await SendCommand(client_machine(), endpoint, {"GETRANGE", key, "0", "3"});
      EXPECT_EQ(reply.value_or(""), fmt::format("{:?}", MakeValue(index).substr(0, 4)));
      latencies.push_back(client_machine().Now() - start_time);
    };
    TaskScope scope(client_machine());
    for (int count = 0; count < duration * reads_per_second / 1s; ++count) {
      scope.Spawn(read_key(count % kKeyCount));
      RunFor(Duration(1s) / reads_per_second);
    }
    EXPECT_TRUE(simulation().RunUntil([&] { return scope.empty(); }, 1min));
    std::ranges::sort(latencies);
    return latencies;
  }

 private:
  SimulatedNode& primary_;
};

TEST(PeerReadScenario, FastDiskServesEveryReadItself) {
  PeerReadFixture scenario("cold reads on a fast disk");
  const uint64_t read_count = scenario.primary().disk().counters().read_count;
  scenario.ReadKeys(2000, 1s);
  EXPECT_GE(scenario.primary().disk().counters().read_count - read_count, 2000U);
  EXPECT_EQ(scenario.GetProbeCount("peer_read.used"), 0U);
}

TEST(PeerReadScenario, StalledDiskDelaysNoRead) {
  PeerReadFixture scenario("cold reads on a stalled disk");
  scenario.primary().disk().Stall(400ms);
  EXPECT_LT(scenario.ReadKeys(500, 400ms).back(), 15ms);
  EXPECT_GT(scenario.GetProbeCount("peer_read.hedged"), 0U);
  EXPECT_GT(scenario.GetProbeCount("peer_read.spilled"), 150U);
  scenario.HealAndCheckConvergence();
}

TEST(PeerReadScenario, CopiesOnOneHostReadNothingForEachOther) {
  PeerReadFixture scenario("cold reads on one host", /*host_count=*/1);
  scenario.primary().disk().Stall(200ms);
  EXPECT_GT(scenario.ReadKeys(500, 200ms).back(), 190ms);
  EXPECT_EQ(scenario.GetProbeCount("peer_read.used"), 0U);
}

TEST(PeerReadScenario, ThreeThrottledDisksServeTwiceTheCapOfOne) {
  PeerReadFixture scenario("cold reads above the IOPS cap");
  for (SimulatedNode& node : scenario.nodes()) {
    node.disk().options().operations_per_second = 1000;
    node.disk().options().burst_duration = 100ms;
  }
  scenario.ReadKeys(2000, 2s);
  const uint64_t read_count = scenario.primary().disk().counters().read_count;
  const std::vector<Duration> latencies = scenario.ReadKeys(2000, 2s);
  EXPECT_LT(latencies[latencies.size() * 99 / 100], 10ms);
  // The primary's own disk stays in use, just below its cap.
  EXPECT_NEAR(scenario.primary().disk().counters().read_count - read_count, 1750, 200);
}

// Bug 514. A copy that had once been slow or busy got no reads for a long time.
TEST(PeerReadScenario, OverloadUsesAllThreeDisks) {
  PeerReadFixture scenario("cold reads at the cap of all disks");
  scenario.ThrottleReads(600);
  EXPECT_GT(scenario.MeasureClosedLoopRate(), 3 * 600 * 0.97);
  EXPECT_TRUE(scenario.IsOverloaded(scenario.primary()));
}

// Bug 514. With that flag, the replicas' nodes could not relieve a node with several primaries.
TEST(PeerReadScenario, NodeThatOnlyReadsForOthersIsNotOverloaded) {
  PeerReadFixture scenario("cold reads at the cap of the replicas' disks");
  scenario.ThrottleReads(600);
  scenario.primary().disk().options().reads_per_second = 100;
  EXPECT_GT(scenario.MeasureClosedLoopRate(), (2 * 600 + 100) * 0.97);
  EXPECT_FALSE(scenario.IsOverloaded(scenario.FindReplicaNode()));
}

TEST(PeerReadScenario, SilentCopyDelaysReadsOnlyUntilTheirTimeout) {
  PeerReadFixture scenario("cold reads from a paused copy");
  scenario.InjectFault(FaultKind::kPause, scenario.FindReplicaNode(), 10s);
  scenario.RunFor(500ms);
  scenario.primary().disk().Stall(400ms);
  EXPECT_LT(scenario.ReadKeys(500, 400ms).back(), 50ms);
}

TEST(PeerReadScenario, LaggingCopiesDoNotReturnTheirOlderRecord) {
  PeerReadFixture scenario("cold read of a record that no replica has applied");
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node != &scenario.primary()) scenario.GetStore(node).DeferApply();
  }
  const std::string key = scenario.MakeKey("0");
  scenario.CallPrimary({"SET", key, PeerReadFixture::MakeValue(1)});
  scenario.TakeCheckpoint(scenario.primary());
  scenario.primary().disk().Stall(200ms);
  EXPECT_EQ(scenario.CallPrimary({"GETRANGE", key, "0", "0"}), R"("1")");
  EXPECT_GT(scenario.GetProbeCount("peer_read.missed"), 0U);
}

}  // namespace
}  // namespace pinkv
