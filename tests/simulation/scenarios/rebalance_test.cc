// Plans that depend on a recent import or a recent failover.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

OperationRecord PlanRebalance(Scenario& scenario) {
  return DecodeRecord<OperationRecord>(GetRecordKey(OperationRecord{}),
                                       scenario.RunAdminCommand({"plan-rebalance"}))
      .value();
}

TEST(RebalanceScenario, ImportedSlotsHaveTheirWeightBeforeTheNextCheckpoint) {
  ClusterOptions options{.node_count = 3, .shard_count = 1};
  options.node.checkpoint_interval = 1h;
  options.node.segment_size_bytes = 16 * kMiB;
  Scenario scenario("second rebalance", options);
  for (int index = 0; index < 1000; ++index) {
    scenario.CallPrimary({"SET", std::to_string(index), std::string(1000, 'x')});
  }
  scenario.RunAdminCommand({"verify", "0"});
  for (const char* command : {"add-shard", "rebalance"}) {
    scenario.RunAdminCommand({command});
    scenario.WaitUntilSettled();
  }
  EXPECT_THAT(PlanRebalance(scenario).slot_moves, testing::IsEmpty());
}

TEST(RebalanceScenario, LoadCountsOnlyWhileItLasts) {
  Scenario scenario("ended load", {.node_count = 3, .shard_count = 2});
  bool is_loaded = true;
  const auto add_load = [&]() -> Task<> {
    while (is_loaded) {
      for (uint16_t slot = 0; slot < 100; ++slot) {
        scenario.GetPrimaryNode({0}).FindCopy({0})->slot_loads.AddRequest(
            {.slot = {slot}, .weight = 50});
      }
      co_await scenario.client_machine().Sleep(100ms);
    }
  };
  TaskScope scope(scenario.client_machine());
  scope.Spawn(add_load());
  scenario.RunFor(10s);
  EXPECT_THAT(PlanRebalance(scenario).slot_moves, testing::Not(testing::IsEmpty()));
  is_loaded = false;
  EXPECT_THAT(PlanRebalance(scenario).slot_moves, testing::IsEmpty());
}

TEST(RebalanceScenario, FailoverKeepsTheOtherPrimaryOfItsTarget) {
  ClusterOptions options{.node_count = 3, .shard_count = 3};
  options.node.primary_spread_delay = 25s;
  Scenario scenario("failover in an old cluster", options);
  scenario.RunFor(1min);
  SimulatedNode& target = scenario.GetPrimaryNode({1});
  ASSERT_NE(&scenario.GetPrimaryNode({0}), &target);
  scenario.RunAdminCommand({"failover", "0", target.name()});
  scenario.RunFor(20s);
  EXPECT_EQ(&scenario.GetPrimaryNode({0}), &target);
  EXPECT_EQ(&scenario.GetPrimaryNode({1}), &target);
  scenario.RunFor(20s);
  EXPECT_NE(&scenario.GetPrimaryNode({0}), &scenario.GetPrimaryNode({1}));
}

TEST(RebalanceScenario, FullDisksDoNotPreventAPlanAfterAMigration) {
  ClusterOptions options{.node_count = 3, .shard_count = 2};
  options.node.checkpoint_interval = 1h;
  options.node.segment_size_bytes = 16 * kMiB;
  Scenario scenario("rebalance on full disks", options);
  scenario.RequestMigration();
  scenario.WaitUntilSettled();
  for (int index = 0; index < 1000; ++index) {
    scenario.CallPrimary({"SET", std::to_string(index), std::string(1000, 'x')});
  }
  for (SimulatedNode& node : scenario.nodes()) {
    node.disk().options().capacity_bytes = node.disk().GetUsedBytes();
  }
  EXPECT_EQ(PlanRebalance(scenario).type, OperationType::kRebalance);
}

}  // namespace
}  // namespace pinkv
