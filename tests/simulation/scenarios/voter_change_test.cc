// Voter changes and elections that meet a second event.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

constexpr ShardId kShard{0};

std::vector<SimulatedNode*> ListReplicaNodes(Scenario& scenario) {
  std::vector<SimulatedNode*> nodes;
  const ShardRecord& record = scenario.GetShard(kShard);
  for (const Member& member : record.members) {
    if (member.copy != record.primary) nodes.push_back(&scenario.GetNode(member.node));
  }
  return nodes;
}

OperationRecord GetSyncOperation(Scenario& scenario, std::string_view target_node) {
  for (const auto& [id, operation] : scenario.GetView().operations) {
    const OperationRecord& record = operation.record;
    if (record.type == OperationType::kSync && record.target_node == target_node) return record;
  }
  return {};
}

TEST(VoterChangeScenario, RemovedCopyFinishesItsUpload) {
  ClusterOptions options{.node_count = 5, .shard_count = 1};
  options.node.max_transfer_bytes_per_second = 20 * kKiB;
  Scenario scenario("removal of a sync's source", options);
  scenario.CallPrimary({"SET", "large", std::string(600 * kKiB, 'x')});
  std::vector<std::string> spare_nodes;
  for (const SimulatedNode& node : scenario.nodes()) {
    if (node.FindCopy(kShard) == nullptr) spare_nodes.push_back(node.name());
  }
  // Only the first sync has a determined source: the one replica that is not being replaced yet.
  const std::vector<SimulatedNode*> replicas = ListReplicaNodes(scenario);
  scenario.SubmitAdminCommand({"replace-node", replicas[1]->name(), spare_nodes[1]});
  scenario.RunFor(2s);
  const std::string source_node = GetSyncOperation(scenario, spare_nodes[1]).source_node;
  ASSERT_EQ(source_node, replicas[0]->name());
  // The second sync has nothing to download, so it ends first.
  ASSERT_EQ(scenario.CallCopy(scenario.GetPrimaryNode(kShard), kShard, {"FLUSHALL"}), R"("OK")");
  scenario.SubmitAdminCommand({"replace-node", source_node, spare_nodes[0]});
  scenario.WaitUntil("the source is removed",
                     [&] { return !scenario.GetShard(kShard).HasVoterOn(source_node); });
  scenario.RunFor(5s);  // A removed copy without an upload closes sooner.
  ASSERT_FALSE(GetSyncOperation(scenario, spare_nodes[1]).IsFinished());
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(GetSyncOperation(scenario, spare_nodes[1]).attempt, 1);
}

// Five nodes: n0, n1 and n2 on h0, and n3 and n4 on h1.
TEST(VoterChangeScenario, FirstRemoteVoterBehindASlowLinkHasEveryCommit) {
  Scenario scenario("promotion behind a slow link",
                    {.node_count = 5, .shard_count = 1, .host_count = 2});
  for (const char* node : {"n4", "n3"}) {
    scenario.RunAdminCommand({"drain-node", node});
    scenario.WaitUntil("the drain", [&] { return !scenario.GetNode(node).FindCopy(kShard); });
    scenario.RunFor(5s);
  }
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  SimulatedNode& remote = scenario.GetNode("n3");
  scenario.simulation().network().SetLinkDelay(primary.name(), remote.name(), 200ms);
  scenario.SubmitAdminCommand({"replace-node", scenario.FindReplicaNode().name(), remote.name()});
  const Endpoint endpoint =
      scenario.GetShard(kShard).FindMember(primary.FindCopy(kShard)->id)->GetClientEndpoint();
  int acknowledged_count = 0;
  const auto increment_counter = [&]() -> Task<> {
    while (co_await SendCommand(scenario.client_machine(), endpoint, {"INCR", "counter"}) ==
           std::to_string(acknowledged_count + 1)) {
      ++acknowledged_count;
      co_await scenario.client_machine().Sleep(10ms);
    }
  };
  {
    TaskScope writer(scenario.client_machine());
    writer.Spawn(increment_counter());
    scenario.WaitUntil("the promotion", [&] { return scenario.GetShard(kShard).HasVoterOn("n3"); });
  }
  ASSERT_GT(acknowledged_count, 10);
  EXPECT_GE(remote.FindCopy(kShard)->store.log().durable_address().value,
            primary.FindCopy(kShard)->store.commit_address().value);
}

TEST(VoterChangeScenario, VoterStaysCountedIfEtcdRefusesItsDemotion) {
  Scenario scenario("demotion during an etcd alarm", {.node_count = 3, .shard_count = 1});
  const std::vector<SimulatedNode*> replicas = ListReplicaNodes(scenario);
  scenario.metadata().SetAlarms({"alarm:NOSPACE"});
  scenario.InjectFault(FaultKind::kPause, *replicas[0], 6s);
  scenario.RunFor(10s);
  scenario.InjectFault(FaultKind::kPowerLoss, *replicas[1], 1h);
  EXPECT_EQ(scenario.CallPrimary({"SET", "key", "value"}), R"("OK")");
  scenario.metadata().SetAlarms({});
  scenario.HealAndCheckConvergence();
}

// The primary is lost, and the only other voter needs a full sync, for which it replaces its copy.
TEST(VoterChangeScenario, ElectionSurvivesAPauseOfAVoterThatReplacesItself) {
  for (const Duration pause_delay : {3000ms, 5500ms, 7000ms, 8300ms}) {
    ClusterOptions options{.node_count = 3, .shard_count = 1};
    options.node.lease_cap_bytes = 64 * kKiB;
    options.node.max_transfer_bytes_per_second = 20 * kKiB;
    Scenario scenario(fmt::format("pause {} ms into an election", pause_delay / 1ms), options);
    scenario.CallPrimary({"SET", "first", "value"});
    SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
    SimulatedNode& outdated = scenario.FindReplicaNode();
    scenario.InjectFault(FaultKind::kIsolation, outdated, 2500ms);
    scenario.simulation().network().ResetConnections(primary.name(), outdated.name());
    for (int index = 0; index < 8; ++index) {
      scenario.CallPrimary({"SET", "key", std::string(60 * kKiB, 'x')});
    }
    scenario.RunFor(2s);
    const Epoch epoch = scenario.GetShard(kShard).epoch;
    scenario.InjectFault(FaultKind::kPowerLoss, primary, 1h);
    scenario.RunFor(pause_delay);
    ASSERT_EQ(scenario.GetShard(kShard).epoch, epoch);
    scenario.InjectFault(FaultKind::kPause, outdated, 3s);
    ASSERT_TRUE(scenario.simulation().RunUntil(
        [&] { return scenario.GetShard(kShard).epoch > epoch; }, 2min))
        << scenario.DescribeState();
    scenario.RunFor(1s);
    EXPECT_EQ(scenario.CallPrimary({"STRLEN", "key"}), std::to_string(60 * kKiB));
    scenario.HealAndCheckConvergence();
  }
}

}  // namespace
}  // namespace pinkv
