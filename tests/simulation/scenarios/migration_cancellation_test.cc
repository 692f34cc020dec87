// A migration that the operator cancels shortly before its handoff.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"
#include "simulation/workload/simulated_operator.h"

namespace pinkv {
namespace {

TEST(MigrationCancellationScenario, NoHandoffFollowsACancellationBeforeTheTail) {
  Scenario scenario("cancellation before the tail", {.node_count = 6});
  scenario.RequestMigration();
  scenario.RunUntilProbe("migration.copied", [](auto&) {});
  CancelMigration(scenario);
  scenario.RunFor(5s);
  EXPECT_EQ(scenario.GetOwner(), scenario.source_shard());
}

TEST(MigrationCancellationScenario, LaterMigrationToTheSourceKeepsTheSlotThere) {
  for (const char* step : {"migration.holding", "migration.prepared"}) {
    Scenario scenario(fmt::format("cancellation at {}", step), {.node_count = 6});
    // The later migration finishes before the messages of the handoff arrive.
    const std::string source = scenario.GetPrimaryNode(scenario.source_shard()).name();
    const std::string target = scenario.GetPrimaryNode(scenario.target_shard()).name();
    scenario.simulation().network().SetLinkDelay(target, source, 150ms);
    scenario.RequestMigration();
    scenario.RunUntilProbe(step, [](auto&) {});
    CancelMigration(scenario);
    scenario.RunFor(20ms);
    scenario.SubmitAdminCommand({"migrate", std::to_string(scenario.slot().value),
                                 std::to_string(scenario.source_shard().value)});
    scenario.RunFor(10s);
    scenario.WaitUntilSettled();
    EXPECT_EQ(scenario.GetOwner(), scenario.source_shard());
  }
}

}  // namespace
}  // namespace pinkv
