// One script for each bug that a seed has found. See journal/bugs-found.md.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "node/admin/admin_client.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/workload/simulated_operator.h"

namespace pinkv {
namespace {

constexpr ShardId kShard{0};

TEST(RegressionScenario, FailedLeaseTableWriteReopensAnIdleCopy) {
  Scenario scenario("failed lease table write");
  scenario.RunFor(3s);
  scenario.RequestMigration();
  scenario.RunUntilProbe("lease.pinned", [&](SimulatedNode& node) {
    scenario.InjectFault(FaultKind::kDiskErrors, node, 5ms);
    node.disk().options() = {.write_error_probability = 1};
  });
  scenario.RunFor(1s);
  EXPECT_EQ(scenario.GetProbeCount("node.copy_reopened"), 1);
  scenario.HealAndCheckConvergence();
}

TEST(RegressionScenario, ShardRecoversIfANodeLosesItsDiskWhileItIsReplaced) {
  Scenario scenario("empty disk outside the placement", {.shard_count = 1});
  scenario.StartLoad();
  SimulatedNode& old_node = scenario.FindReplicaNode();
  scenario.SubmitAdminCommand({"replace-node", old_node.name(), scenario.FindSpareNode().name()});
  scenario.RunUntilProbe("sync.begin_seeding", [&](auto&) {
    scenario.InjectFault(FaultKind::kEmptyDisk, old_node, 0s);
    scenario.InjectFault(FaultKind::kCrash, scenario.GetPrimaryNode(kShard), 0s);
  });
  scenario.HealAndCheckConvergence();
  EXPECT_FALSE(scenario.GetShard(kShard).HasVoterOn(old_node.name()));
}

TEST(RegressionScenario, RemovalOfACopyResumesAfterAFailedDirectorySync) {
  Scenario scenario("failed removal", {.shard_count = 1});
  SimulatedNode& old_node = scenario.FindReplicaNode();
  scenario.SubmitAdminCommand({"replace-node", old_node.name(), scenario.FindSpareNode().name()});
  scenario.RunUntilProbe("node.copy_removed", [&](SimulatedNode& node) {
    scenario.InjectFault(FaultKind::kDiskErrors, node, 50ms);
    node.disk().options() = {.sync_error_probability = 1};
  });
  scenario.RunFor(2s);
  EXPECT_THAT(old_node.disk().ListFiles(),
              testing::ElementsAre(testing::Key(old_node.options().data_directory + "/identity"),
                                   testing::Key(old_node.options().data_directory + "/metadata"),
                                   testing::Key(old_node.options().data_directory + "/ports")));
}

TEST(RegressionScenario, SegmentWithOnlyTombstonesGoesWithItsSlot) {
  Scenario scenario("tombstones of a migrated slot");
  // Live data that stays on the source keeps the tombstone below every compaction threshold.
  std::string other_key = "other";
  while (scenario.GetView().FindSlotOwner(ComputeSlot(other_key)) != scenario.source_shard()) {
    other_key += '+';
  }
  scenario.CallPrimary({"SET", other_key, std::string(10'000, 'x')});
  scenario.CallPrimary({"SET", scenario.MakeKey("deleted"), "value"});
  scenario.RunFor(2s);
  EXPECT_EQ(scenario.CallPrimary({"DEL", scenario.MakeKey("deleted")}), "1");
  scenario.RunFor(2s);
  scenario.RequestMigration();
  scenario.HealAndCheckConvergence();
}

TEST(RegressionScenario, VerifyIsRepeatedIfACopySkipsTheDigest) {
  Scenario scenario("verify after a full disk", {.shard_count = 1});
  scenario.CallPrimary({"SET", "key", "value"});
  SimulatedNode& replica = scenario.FindReplicaNode();
  scenario.InjectFault(FaultKind::kFullDisk, replica, 2200ms);
  replica.disk().options().capacity_bytes = 0;
  scenario.RunFor(2s);
  EXPECT_TRUE(CheckVerification(scenario.RunAdminCommand({"verify", "0"})).IsConsistent());
}

TEST(RegressionScenario, ShardsArePlacedIfANodeIsReplacedFirst) {
  SimulatedCluster cluster({.node_count = 5, .shard_count = 1});
  cluster.GetNode("n4").Crash();
  cluster.simulation().RunFor(100ms);
  cluster.RunAdminCommand({"replace-node", "n1", "n2"});
  cluster.simulation().RunFor(1s);
  cluster.GetNode("n4").Start();
  cluster.WaitUntilSettled();
  EXPECT_FALSE(cluster.GetShard(kShard).HasVoterOn("n1"));
}

TEST(RegressionScenario, VerifyIsRepeatedIfAVoterBeginsAFullSync) {
  ClusterOptions options{.shard_count = 1};
  options.node.lease_cap_bytes = 64 * kKiB;
  Scenario scenario("verify during the full sync of a voter", options);
  const std::string primary = scenario.GetPrimaryNode(kShard).name();
  const std::string replica = scenario.FindReplicaNode().name();
  SimulatedNetwork& network = scenario.simulation().network();
  network.ResetConnections(primary, replica);
  network.BlockLink(primary, replica);
  for (int index = 0; index < 8; ++index) {
    scenario.CallPrimary({"SET", "key", std::string(60 * kKiB, 'x')});
  }
  scenario.RunFor(1500ms);
  const uint64_t sync_count = scenario.GetProbeCount("sync.begin_seeding");
  scenario.simulation().clock().ScheduleAfter(300ms,
                                              [&] { network.UnblockLink(primary, replica); });
  const Result<std::string> reply = scenario.simulation().RunTask(
      scenario.client_machine(),
      CallAdminCommand(scenario.client_machine(), scenario.FindSpareNode().GetSeedEndpoint(),
                       {"verify", "0"}, 30s));
  EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), sync_count + 1);
  EXPECT_TRUE(CheckVerification(reply.value()).IsConsistent()) << *reply;
}

TEST(RegressionScenario, SyncAbandonsACheckpointThatPrecedesItsNewLog) {
  ClusterOptions options{.shard_count = 1};
  options.node.lease_cap_bytes = kMiB;
  options.node.max_transfer_bytes_per_second = 20 * kKiB;
  Scenario scenario("log stream lost during a download", options);
  scenario.CallPrimary({"SET", "large", std::string(300 * kKiB, 'x')});
  const std::string primary = scenario.GetPrimaryNode(kShard).name();
  const std::string receiver = scenario.FindSpareNode().name();
  scenario.SubmitAdminCommand({"replace-node", scenario.FindReplicaNode().name(), receiver});
  scenario.RunUntilProbe("transfer.offered", [](auto&) {});
  SimulatedNetwork& network = scenario.simulation().network();
  network.ResetConnections(primary, receiver);
  network.BlockLink(primary, receiver);
  for (int index = 0; index < 500; ++index) {
    scenario.CallPrimary({"SET", "key", std::string(4 * kKiB, 'x')});
  }
  scenario.RunFor(1500ms);
  network.UnblockLink(primary, receiver);
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), 2);
  EXPECT_EQ(scenario.GetProbeCount("sync.downloaded"), 1);
}

TEST(RegressionScenario, CheckpointThatRunsWhenAFullSyncBeginsRespectsTheCap) {
  ClusterOptions options{.shard_count = 1};
  options.node.lease_cap_bytes = 64 * kKiB;
  Scenario scenario("seeding during a publication", options);
  scenario.InjectFault(FaultKind::kPause, scenario.FindReplicaNode(), 2s);
  for (int index = 0; index < 8; ++index) {
    scenario.CallPrimary({"SET", "key", std::string(60 * kKiB, 'x')});
  }
  SimulatedNode* replica = nullptr;
  while (replica == nullptr || replica == &scenario.GetPrimaryNode(kShard)) {
    scenario.RunUntilProbe("store.checkpoint_flushed",
                           [&](SimulatedNode& node) { replica = &node; });
  }
  Store& store = replica->FindCopy(kShard)->store;
  ASSERT_TRUE(scenario.simulation().RunTask(
      replica->machine(), store.BeginFullSync({store.log().end(), store.log().history()})));
  scenario.HealAndCheckConvergence();
}

TEST(RegressionScenario, ShardRecoversIfItsPrimaryRestartsWhileBothReplicasAreSeeding) {
  ClusterOptions options{.shard_count = 1};
  options.node.checkpoint_interval = 10s;
  Scenario scenario("restart of the only complete copy", options);
  scenario.CallPrimary({"INCR", "key"});
  scenario.RunFor(100ms);
  // After a crash, a replica would start an election before it begins to seed.
  scenario.InjectFault(FaultKind::kPause, scenario.GetPrimaryNode(kShard), 50ms);
  for (const SimulatedNode& node : scenario.nodes()) {
    const ServedCopy* copy = node.FindCopy(kShard);
    if (copy == nullptr || copy->store.is_writing()) continue;
    const LogOrigin origin{copy->store.log().end(), copy->store.log().history()};
    ASSERT_TRUE(scenario.simulation().RunTask(node.machine(), copy->store.BeginFullSync(origin)));
  }
  scenario.InjectFault(FaultKind::kCrash, scenario.GetPrimaryNode(kShard), 100ms);
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.CallPrimary({"INCR", "key"}), "2");
}

TEST(RegressionScenario, NewTargetPrimaryDoesNotRedirectToTheSourceWhileItReplays) {
  Scenario scenario("failover of the target at the handoff", {.node_count = 6});
  const std::string key = scenario.MakeKey("counter");
  scenario.CallPrimary({"INCR", key});
  scenario.RequestMigration();
  const ShardId target = scenario.target_shard();
  scenario.RunUntilProbe("migration.deciding", [&](auto&) {
    scenario.InjectFault(FaultKind::kCrash, scenario.GetPrimaryNode(target), 1s);
  });
  SimulatedNode* successor = nullptr;
  scenario.RunUntilProbe("failover.activating", [&](SimulatedNode& node) { successor = &node; });
  EXPECT_EQ(scenario.CallCopy(*successor, target, {"INCR", key}), "2");
  scenario.HealAndCheckConvergence();
}

TEST(RegressionScenario, FlushThatAHandoverInterruptsIsAnsweredAsOnAReplica) {
  Scenario scenario("FLUSHALL during a handover", {.shard_count = 1});
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  primary.FindCopy(kShard)->store.PauseSlots(SlotSet(scenario.slot()));
  scenario.SubmitAdminCommand({"failover", "0"});
  EXPECT_THAT(scenario.CallCopy(primary, kShard, {"FLUSHALL"}), testing::HasSubstr("READONLY"));
}

}  // namespace
}  // namespace pinkv
