// A replica's node that reaches its memory limit before the primary's node does.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

enum class EtcdOutage { kNone, kBeforeGrowth, kBeforeDeletion };

void FillAndEmptyShard(EtcdOutage outage) {
  Scenario scenario("replica at its memory limit", {.node_count = 3, .shard_count = 1});
  SimulatedNode& replica = scenario.FindReplicaNode();
  replica.Crash();
  replica.set_memory_bytes(8 * kMiB);  // Its indexes may take 3.6 MiB.
  replica.Start();
  scenario.RunFor(5s);
  scenario.WaitUntilSettled();
  scenario.metadata().SetReachable(replica.machine(), outage != EtcdOutage::kBeforeGrowth);
  std::string reply = R"("OK")";
  for (int batch = 0; batch < 250 && reply == R"("OK")"; ++batch) {
    std::vector<std::string> command = {"MSET"};
    for (int index = 1000 * batch; index < 1000 * (batch + 1); ++index) {
      command.insert(command.end(), {scenario.MakeKey(std::to_string(index)), "v"});
    }
    reply = scenario.CallPrimary(command);
    scenario.RunFor(20ms);
  }
  EXPECT_THAT(reply, testing::HasSubstr("memory limit on " + replica.name()));
  scenario.metadata().SetReachable(replica.machine(), outage == EtcdOutage::kNone);
  EXPECT_EQ(scenario.CallPrimary({"DEL", scenario.MakeKey("0")}), "1");
  EXPECT_EQ(scenario.CallPrimary({"FLUSHALL", "SYNC"}), R"("OK")");
  scenario.RunFor(5s);
  EXPECT_EQ(scenario.CallPrimary({"SET", scenario.MakeKey("0"), "v"}), R"("OK")");
}

TEST(ReplicaMemoryScenario, FullReplicaStopsTheGrowthOfItsShardUntilKeysAreDeleted) {
  FillAndEmptyShard(EtcdOutage::kNone);
}

TEST(ReplicaMemoryScenario, GrowthStopsAndResumesWithoutEtcd) {
  FillAndEmptyShard(EtcdOutage::kBeforeGrowth);
}

TEST(ReplicaMemoryScenario, GrowthResumesIfEtcdFailsWhileTheReplicaIsFull) {
  FillAndEmptyShard(EtcdOutage::kBeforeDeletion);
}

}  // namespace
}  // namespace pinkv
