// The seeded runs use adaptive group commit only, and their disks do not stall periodically.
#include <gtest/gtest.h>

#include <tuple>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

ClusterOptions MakeFixedGroupOptions() {
  ClusterOptions options;
  options.node.group_commit = {.interval = 2ms, .is_adaptive = false};
  return options;
}

TEST(FixedGroupCommitTest, ClientsContinueThroughAFailover) {
  Scenario scenario("fixed groups through a failover", MakeFixedGroupOptions());
  scenario.StartLoad();
  scenario.InjectFault(FaultKind::kPowerLoss, scenario.GetPrimaryNode(scenario.source_shard()), 1s);
  scenario.RunFor(3s);
  scenario.HealAndCheckConvergence();
}

TEST(FixedGroupCommitTest, ReadDoesNotWaitForAStalledWrite) {
  Scenario scenario("fixed groups with a stalled disk", MakeFixedGroupOptions());
  const std::string key = scenario.MakeKey("committed");
  scenario.CallPrimary({"SET", key, "value"});
  const std::string expected = scenario.CallPrimary({"GET", key});

  const ShardId shard = scenario.source_shard();
  SimulatedNode& primary = scenario.GetPrimaryNode(shard);
  primary.machine().disk().Stall(200ms);
  const auto write_other_key = [&]() -> Task<> {
    const Member* member = scenario.GetShard(shard).FindMember(primary.FindCopy(shard)->id);
    const std::string other_key = scenario.MakeKey("stalled");
    std::ignore = co_await SendCommand(scenario.client_machine(), member->GetClientEndpoint(),
                                       {"SET", other_key, "value"});
  };
  TaskScope scope(scenario.client_machine());
  scope.Spawn(write_other_key());
  scenario.RunFor(10ms);

  const MonotonicTime start_time = scenario.client_machine().Now();
  EXPECT_EQ(scenario.CallPrimary({"GET", key}), expected);
  const Duration latency = scenario.client_machine().Now() - start_time;
  EXPECT_LT(latency, 6ms);
  EXPECT_FALSE(scope.empty());
}

TEST(CommitPacingTest, ClientsContinueThroughAMigrationAndAFailover) {
  Scenario scenario("paced log writes through a migration and a failover");
  scenario.StartLoad();
  SimulatedNode& primary = scenario.GetPrimaryNode(scenario.source_shard());
  const std::string key = scenario.MakeKey("paced");
  const auto write_serially = [&](Duration duration) {
    const MonotonicTime end_time = scenario.client_machine().Now() + duration;
    while (scenario.client_machine().Now() < end_time) scenario.CallPrimary({"SET", key, "value"});
  };
  // Every node, because the migration moves the writes to those of another shard.
  for (int period = 0; period < 10; ++period) {
    for (SimulatedNode& node : scenario.nodes()) node.disk().Stall(20ms);
    write_serially(100ms);
  }
  scenario.RequestMigration();
  write_serially(2s);
  // The number of writes in that time depends on the seed.
  for (int period = 0; period < 10 && scenario.GetProbeCount("log.write_delayed") <= 500;
       ++period) {
    write_serially(100ms);
  }
  EXPECT_GT(scenario.GetProbeCount("log.write_delayed"), 500);
  scenario.InjectFault(FaultKind::kPowerLoss, primary, 1s);
  scenario.RunFor(3s);
  scenario.HealAndCheckConvergence();
}

}  // namespace
}  // namespace pinkv
