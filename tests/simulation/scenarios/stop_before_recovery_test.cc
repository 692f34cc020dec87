// An orderly stop from before a rebuild or rollback of etcd elects no stale copy (bug 550).
#include <gtest/gtest.h>

#include "cluster/placement/metadata_rebuild.h"
#include "simulation/scenarios/outage_scenario.h"

namespace pinkv {
namespace {

constexpr ShardId kShard = OutageScenario::kShard;

// Crashes the running nodes, and rebuilds etcd from the copies of `members`, in that order.
void RebuildEtcd(OutageScenario& scenario, const std::vector<Member>& members) {
  const auto records = scenario.metadata().List(std::string(kMetadataPrefix)).entries;
  std::vector<NodeExport> exports;
  exports.reserve(members.size());
  for (const Member& member : members) {
    exports.push_back(
        {member.node, {{kShard, member.copy, member.client_port, member.peer_port}}, records});
  }
  for (SimulatedNode& node : scenario.nodes()) {
    node.machine().SetTurnObserver([] {});
    if (node.is_running()) node.Crash();
  }
  for (const MetadataEntry& record : records) {
    ASSERT_TRUE(scenario.metadata().Commit({.writes = {{record.key, std::nullopt}}}));
  }
  const auto writes = RebuildMetadata(exports, /*missing_nodes=*/{}).value();
  for (const auto& write : writes) ASSERT_TRUE(scenario.metadata().Commit({.writes = {write}}));
}

TEST(StopBeforeRecoveryScenario, RebuiltShardWaitsForTheCopiesWithLaterWrites) {
  OutageScenario scenario("stop before recover-etcd", /*node_count=*/4);
  const ShardRecord initial = scenario.GetShard(kShard);
  const auto has_no_copy = [&](const SimulatedNode& node) {
    return !initial.HasVoterOn(node.name());
  };
  SimulatedNode& spare = *std::ranges::find_if(scenario.nodes(), has_no_copy);
  // The rebuilt record names the first exported copy as its primary.
  std::vector<Member> members = initial.members;
  std::ranges::sort(members, {}, &Member::node);
  SimulatedNode& stopped = scenario.GetNode(members[0].node);
  SimulatedNode& replaced = scenario.GetNode(members[1].node);
  SimulatedNode& current = scenario.GetNode(members[2].node);

  replaced.Crash();
  scenario.RunAdminCommand({"replace-node", replaced.name(), spare.name()});
  scenario.WaitUntil("the spare node has a voter",
                     [&] { return scenario.GetShard(kShard).HasVoterOn(spare.name()); });
  scenario.RunFor(5s);
  scenario.StopInOrder({&stopped});
  ASSERT_EQ(scenario.WaitForValue(20s), "old");
  ASSERT_TRUE(scenario.TryWrite("new"));
  members.push_back(*scenario.GetShard(kShard).FindMember(spare.FindCopy(kShard)->id));
  RebuildEtcd(scenario, members);
  ASSERT_EQ(scenario.GetShard(kShard).primary, members[0].copy);

  stopped.Start();
  replaced.Start();
  EXPECT_EQ(scenario.WaitForValue(20s), "unavailable");
  EXPECT_EQ(scenario.GetProbeCount("node.orderly_stop_proven"), 0);
  current.Start();
  spare.Start();
  EXPECT_EQ(scenario.WaitForValue(20s), "new");
}

TEST(StopBeforeRecoveryScenario, StopAfterTheFirstElectionIsTrusted) {
  OutageScenario scenario("stop after recover-etcd");
  RebuildEtcd(scenario, scenario.GetShard(kShard).members);
  for (SimulatedNode& node : scenario.nodes()) node.Start();
  ASSERT_EQ(scenario.WaitForValue(20s), "old");
  scenario.RunFor(5s);
  ASSERT_TRUE(scenario.TryWrite("new"));

  scenario.StopInOrder({scenario.primary, scenario.first, scenario.second});
  scenario.first->Start();
  scenario.second->Start();
  EXPECT_EQ(scenario.WaitForValue(20s), "new");
}

TEST(StopBeforeRecoveryScenario, RolledBackEtcdElectsNoStoppedCopyThatMissedWrites) {
  OutageScenario scenario("stop before an etcd rollback");
  const MetadataSnapshot backup = scenario.metadata().List("");
  scenario.StopInOrder({scenario.primary});
  ASSERT_EQ(scenario.WaitForValue(20s), "old");
  ASSERT_TRUE(scenario.TryWrite("new"));
  scenario.first->Crash();
  scenario.second->Crash();

  // The restored record names the stopped copy as its primary.
  scenario.RollBackEtcd(backup);
  scenario.primary->Start();
  EXPECT_EQ(scenario.WaitForValue(10s), "unavailable");
  scenario.first->set_restarts(false);
  scenario.first->Start();
  EXPECT_NE(scenario.WaitForValue(20s), "old");
}

}  // namespace
}  // namespace pinkv
