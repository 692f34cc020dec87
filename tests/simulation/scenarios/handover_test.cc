// Planned handovers to and from slow nodes.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

constexpr ShardId kShard{0};

void DelayIncomingLinks(Scenario& scenario, SimulatedNode& node, Duration delay) {
  for (SimulatedNode& other : scenario.nodes()) {
    if (&other != &node)
      scenario.simulation().network().SetLinkDelay(other.name(), node.name(), delay);
  }
}

// Returns the time for which no copy served as primary.
Duration WaitUntilPrimary(Scenario& scenario, SimulatedNode& successor) {
  const auto is_primary = [](SimulatedNode& node) {
    const ServedCopy* copy = node.FindCopy(kShard);
    return copy != nullptr && copy->replicator.role() == ServingRole::kPrimary;
  };
  Duration pause{};
  for (int step = 0; step < 60'000 && !is_primary(successor); ++step) {
    scenario.RunFor(1ms);
    if (std::ranges::none_of(scenario.nodes(), is_primary)) pause += 1ms;
  }
  EXPECT_TRUE(is_primary(successor));
  return pause;
}

TEST(HandoverScenario, WaitsUntilTheSuccessorsLinkIsNoLongerCongested) {
  Scenario scenario("congested successor", {.shard_count = 1});
  scenario.StartLoad();
  SimulatedNode& successor = scenario.FindReplicaNode();
  DelayIncomingLinks(scenario, successor, 150ms);
  scenario.simulation().clock().ScheduleAfter(1500ms,
                                              [&] { scenario.simulation().network().HealLinks(); });
  scenario.SubmitAdminCommand({"failover", "0", successor.name()});
  // A read on the congested replica can take three delays, which exceeds a timeout of 300 ms.
  auto& counters = scenario.traffic().counters();
  uint64_t late_replica_read_count = 0;
  scenario.faults().RunAtProbe("failover.reserving", [&](auto&) {
    late_replica_read_count = counters.unanswered_counts_by_host[successor.name()];
  });
  EXPECT_LE(WaitUntilPrimary(scenario, successor), 10ms);
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(counters.unanswered_count, late_replica_read_count);
}

TEST(HandoverScenario, AnswersEveryRequestIfThreeLinkDelaysFitInItsTimeout) {
  Scenario scenario("congested successor", {.shard_count = 1});
  scenario.StartLoad();
  SimulatedNode& successor = scenario.FindReplicaNode();
  DelayIncomingLinks(scenario, successor, 95ms);
  scenario.simulation().clock().ScheduleAfter(1500ms,
                                              [&] { scenario.simulation().network().HealLinks(); });
  scenario.SubmitAdminCommand({"failover", "0", successor.name()});
  WaitUntilPrimary(scenario, successor);
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.traffic().counters().unanswered_count, 0);
}

TEST(HandoverScenario, TakesAtMostThreeRoundTripsOnALinkThatStaysSlow) {
  Scenario scenario("slow successor", {.shard_count = 1});
  scenario.StartLoad();
  SimulatedNode& successor = scenario.FindReplicaNode();
  DelayIncomingLinks(scenario, successor, 60ms);
  scenario.SubmitAdminCommand({"failover", "0", successor.name()});
  EXPECT_LE(WaitUntilPrimary(scenario, successor), 3 * 60ms + 10ms);
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.GetShard(kShard).epoch, Epoch{2});
}

TEST(HandoverScenario, SealedPrimaryRedirectsWithoutItsSuccessorsLogStream) {
  Scenario scenario("late log stream", {.shard_count = 1});
  scenario.StartLoad();
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  SimulatedNode& successor = scenario.FindReplicaNode();
  scenario.SubmitAdminCommand({"failover", "0", successor.name()});
  scenario.RunUntilProbe("failover.recovered", [&](auto&) {
    scenario.simulation().network().BlockLink(successor.name(), primary.name());
  });
  const Duration start = scenario.GetElapsedTime();
  EXPECT_THAT(scenario.CallCopy(primary, kShard, {"SET", "key", "value"}),
              testing::ContainsRegex("MOVED [0-9]+ " + successor.name()));
  EXPECT_LE(scenario.GetElapsedTime() - start, 20ms);
  scenario.simulation().network().HealLinks();
  scenario.HealAndCheckConvergence();
}

TEST(HandoverScenario, ReplacedPrimaryWithAStalledDiskAnswersItsLastWrites) {
  Scenario scenario("stalled predecessor", {.shard_count = 1});
  scenario.StartLoad();
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  scenario.SubmitAdminCommand({"replace-node", primary.name(), scenario.FindSpareNode().name()});
  scenario.RunUntilProbe("failover.reserving", [&](auto&) {
    scenario.InjectFault(FaultKind::kDiskStall, primary, 800ms);
    DelayIncomingLinks(scenario, primary, 10ms);  // The write below arrives before the seal.
  });
  scenario.AddProbeObserver([&](SimulatedNode& node, std::string_view probe) {
    if (probe != "failover.recovered") return;
    SimulatedNetwork& network = scenario.simulation().network();
    network.BlockLink(node.name(), primary.name());
    scenario.simulation().clock().ScheduleAfter(1s, [&network] { network.HealLinks(); });
  });
  EXPECT_EQ(scenario.CallCopy(primary, kShard, {"INCR", "counter"}), "1");
  EXPECT_EQ(scenario.GetShard(kShard).epoch, Epoch{2});
  scenario.HealAndCheckConvergence();
}

}  // namespace
}  // namespace pinkv
