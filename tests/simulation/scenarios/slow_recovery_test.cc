// `recover-shard` from a closed copy whose log takes longer to read than any request may last.
#include <gmock/gmock.h>

#include "simulation/scenarios/damage_scenario.h"

namespace pinkv {
namespace {

TEST(SlowRecoveryScenario, RepeatedRequestsShareOneReadOfTheLog) {
  ClusterOptions options{.node_count = 3};
  options.node.checkpoint_interval = 1h;
  DamageScenario scenario("slow log scan", options);
  for (const char* key : {"first", "second", "third"}) {
    scenario.CallPrimary({"SET", key, fmt::format("{} logged value", key)});
  }
  scenario.RunFor(100ms);
  SimulatedNode& survivor = scenario.nodes().front();
  for (SimulatedNode& node : scenario.nodes()) {
    node.Crash();
    if (&node != &survivor) node.disk().Wipe();
  }
  DamageText(survivor, ".log", "first logged");
  for (SimulatedNode& node : scenario.nodes()) node.Start();
  scenario.RunFor(5s);

  const DiskOptions fast_disk = survivor.disk().options();
  survivor.disk().options().min_latency = survivor.disk().options().max_latency = 2s;
  const Duration start_time = scenario.GetElapsedTime();
  const std::string reply = scenario.RecoverShard(kShard, &scenario.nodes().back());
  ASSERT_THAT(reply, testing::HasSubstr("restarts from its damaged copy"));
  EXPECT_GT(scenario.GetElapsedTime() - start_time, 15s);
  survivor.disk().options() = fast_disk;
  scenario.WaitUntilSettled();
  scenario.RunAdminCommand({"accept-loss", "0-16383"});  // The log has a gap.
  EXPECT_EQ(scenario.CallPrimary({"EXISTS", "third"}), "1");
}

}  // namespace
}  // namespace pinkv
