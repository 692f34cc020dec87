// When a closed copy is kept, used again and deleted. DeletionMonitor checks every deletion too.
#include <gmock/gmock.h>

#include "cluster/membership/membership_policy.h"
#include "simulation/scenarios/damage_scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

TEST(CopyDeletionScenario, ReplacedCopySurvivesAnOutageOfItsZoneAndVotesAgain) {
  ClusterOptions options{.zone_count = 3};
  options.node.max_transfer_bytes_per_second = 20 * kKiB;
  DamageScenario scenario("zone outage during a replacement", options);
  SimulatedNode& successor = scenario.FindSpareNode();
  SimulatedNode& replaced = *std::ranges::find_if(scenario.nodes(), [&](const SimulatedNode& node) {
    return &node != &successor && node.options().zone == successor.options().zone;
  });
  const CopyId copy = replaced.FindCopy(kShard)->id;
  scenario.SubmitAdminCommand({"replace-node", replaced.name(), successor.name()});
  scenario.RunUntilProbe("transfer.offered", [](auto&) {});
  replaced.LosePower();
  successor.LosePower();
  scenario.RunFor(1min);
  ASSERT_NE(scenario.GetShard(kShard).FindMember(copy), nullptr);

  replaced.Start();
  scenario.WaitUntil("the replaced copy votes",
                     [&] { return GetReplicaVoters(scenario.GetShard(kShard)).contains(copy); });
  EXPECT_EQ(scenario.GetProbeCount("sync.installed"), 0);
  scenario.HealAndCheckData();
}

// Returns the node, which is down. The other three are the voters.
SimulatedNode& DrainCrashedReplica(DamageScenario& scenario) {
  SimulatedNode& node = scenario.FindReplicaNode();
  node.Crash();
  scenario.RunAdminCommand({"drain-node", node.name()});
  scenario.WaitUntil("the node has left the shard", [&] {
    return std::ranges::count(scenario.GetShard(kShard).members, node.name(), &Member::node) == 0;
  });
  return node;
}

TEST(CopyDeletionScenario, ReturningNodeKeepsItsCopyWhileTheVotersAreUnreachable) {
  DamageScenario scenario("returning node and lost voters");
  SimulatedNode& returning = DrainCrashedReplica(scenario);
  const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
  for (SimulatedNode* voter : voters) voter->Crash();
  returning.Start();
  scenario.RunFor(5min);
  ASSERT_EQ(CountDirectories(returning, ".retained"), 1);
  EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("copy_retained"));

  for (SimulatedNode* voter : voters) {
    voter->disk().Wipe();
    voter->Start();
  }
  scenario.RunFor(1min);
  EXPECT_THAT(scenario.AcceptDataLoss(), HasSubstr("its retained copy on " + returning.name()));
  scenario.WaitUntilSettled();
  scenario.ExpectData();
}

TEST(CopyDeletionScenario, ReturningNodeKeepsTheLastInstanceOfARecordThatNoVoterCanRead) {
  DamageScenario scenario("returning node and latent damage");
  SimulatedNode& returning = DrainCrashedReplica(scenario);
  for (SimulatedNode* voter : scenario.ListVoterNodes()) {
    voter->Crash();
    scenario.DamageValue(*voter, 7);
    voter->Start();
  }
  scenario.WaitUntil("the shard is healthy", [&] { return scenario.IsHealthy(); });
  returning.Start();
  scenario.RunFor(5min);
  EXPECT_EQ(CountDirectories(returning, ".retained"), 1);
}

TEST(CopyDeletionScenario, ReturningNodeRestoresAThirdVoter) {
  DamageScenario scenario("returning node and a missing voter",
                          {.node = {.segment_size_bytes = 8 * kMiB}});
  SimulatedNode& returning = DrainCrashedReplica(scenario);
  const CopyId failed_copy = *GetReplicaVoters(scenario.GetShard(kShard)).begin();
  scenario.GetNode(scenario.GetShard(kShard).FindMember(failed_copy)->node).Crash();
  scenario.RunFor(10s);
  returning.Start();
  scenario.RunFor(10s);
  EXPECT_TRUE(scenario.GetShard(kShard).HasVoterOn(returning.name()));
  scenario.HealAndCheckData();
}

TEST(CopyDeletionScenario, RetainedCopyIsReopenedWhenThePlacementReturnsToItsNode) {
  DamageScenario scenario("move back", {.node = {.segment_size_bytes = 8 * kMiB}});
  SimulatedNode& node = scenario.FindReplicaNode();
  SimulatedNode& spare = scenario.FindSpareNode();
  const CopyId copy = node.FindCopy(kShard)->id;
  scenario.SubmitAdminCommand({"replace-node", node.name(), spare.name()});
  scenario.RunUntilProbe("node.copy_removed", [&](auto&) { spare.Crash(); });
  scenario.RunFor(30s);
  ASSERT_EQ(CountDirectories(node, ".retained"), 1);
  scenario.RunAdminCommand({"replace-node", spare.name(), node.name()});
  scenario.WaitUntil("the retained copy votes",
                     [&] { return GetReplicaVoters(scenario.GetShard(kShard)).contains(copy); });
  scenario.HealAndCheckData();
}

// Returns the node, which is down and whose log the others no longer continue.
SimulatedNode& MakeReplicaOutdated(DamageScenario& scenario) {
  SimulatedNode& node = scenario.FindReplicaNode();
  node.Crash();
  for (int round = 0; round < 8; ++round) {
    scenario.CallPrimary({"SET", "padding", std::string(200 * kKiB, 'x')});
    scenario.RunFor(2s);
  }
  return node;
}

ClusterOptions MakeSmallLeaseOptions() {
  ClusterOptions options{.node_count = 3};
  options.node.lease_cap_bytes = 64 * kKiB;
  return options;
}

TEST(CopyDeletionScenario, OutdatedCopyOutlivesTheSourcesOfItsSuccessor) {
  DamageScenario scenario("sources lost during a full sync", MakeSmallLeaseOptions());
  SimulatedNode& outdated = MakeReplicaOutdated(scenario);
  outdated.Start();
  scenario.RunUntilProbe("sync.downloading", [](auto&) {});
  for (SimulatedNode* voter : scenario.ListVoterNodes()) {
    voter->Crash();
    voter->disk().Wipe();
    voter->Start();
  }
  scenario.RunFor(1min);
  EXPECT_THAT(scenario.AcceptDataLoss(), HasSubstr("its retained copy on " + outdated.name()));
  scenario.WaitUntilSettled();
  scenario.ExpectData();
}

TEST(CopyDeletionScenario, ShardFailsOverRightAfterAnOutdatedVoterHasClosed) {
  DamageScenario scenario("primary lost beside an outdated voter", MakeSmallLeaseOptions());
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  scenario.InjectFault(FaultKind::kIsolation, scenario.FindReplicaNode(), 2s);
  scenario.InjectFault(FaultKind::kConnectionReset, scenario.FindReplicaNode(), 0s);
  for (int index = 0; index < 8; ++index) {
    scenario.CallPrimary({"SET", "padding", std::string(60 * kKiB, 'x')});
  }
  scenario.RunUntilProbe("node.copy_outdated", [&](auto&) { primary.Crash(); });
  scenario.WaitUntil("another copy is the primary",
                     [&] { return &scenario.GetPrimaryNode(kShard) != &primary; });
  scenario.HealAndCheckData();
}

TEST(CopyDeletionScenario, OutdatedCopyYieldsItsSpaceToItsSuccessor) {
  DamageScenario scenario("no room for two copies", MakeSmallLeaseOptions());
  for (int index = 0; index < 40; ++index) {
    scenario.CallPrimary({"SET", fmt::format("large{}", index), std::string(400 * kKiB, 'x')});
  }
  scenario.RunFor(3s);
  SimulatedNode& outdated = MakeReplicaOutdated(scenario);
  outdated.disk().options().capacity_bytes = outdated.disk().GetUsedBytes() * 3 / 2;
  outdated.Start();
  scenario.WaitUntilSettled();
  EXPECT_EQ(scenario.GetProbeCount("node.copy_outdated"), 1);
  scenario.ExpectData();
}

TEST(CopyDeletionScenario, CopiesFromBeforeARecoveryAreLeftToTheOperator) {
  DamageScenario scenario("abandoned writes", {.node_count = 3});
  SimulatedNode& survivor = scenario.FindReplicaNode();
  survivor.Crash();
  scenario.RunFor(5s);
  scenario.CallPrimary({"SET", "abandoned", "1"});
  const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
  for (SimulatedNode* voter : voters) voter->Crash();
  voters[0]->disk().Wipe();
  voters[0]->Start();
  survivor.Start();
  scenario.RunFor(5s);
  scenario.AcceptDataLoss();
  scenario.RunFor(10s);
  voters[1]->Start();
  scenario.WaitUntilSettled();
  scenario.RunFor(5min);
  ASSERT_EQ(CountDirectories(*voters[1], ".retained"), 1);
  EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("recover-shard abandoned"));
  EXPECT_EQ(scenario.CallPrimary({"EXISTS", "abandoned"}), "0");
}

TEST(UnreadableFileScenario, CopyIsRebuiltOnItsNode) {
  for (const char* suffix : {"/manifest", ".log", ".values"}) {
    for (const bool restarts_all : {false, true}) {
      DamageScenario scenario(fmt::format("unreadable {} {}", suffix, restarts_all));
      SimulatedNode& node = scenario.GetPrimaryNode(kShard);
      for (SimulatedNode* voter : scenario.ListVoterNodes()) {
        if (restarts_all || voter == &node) voter->Crash();
      }
      for (const std::string& path : ListFiles(node, suffix)) node.FailReads(path);
      for (SimulatedNode& other : scenario.nodes()) other.Start();
      scenario.HealAndCheckData();
      EXPECT_EQ(scenario.GetProbeCount("node.copy_unreadable"), 1);
      EXPECT_TRUE(scenario.GetShard(kShard).HasVoterOn(node.name()));
    }
  }
}

TEST(UnreadableFileScenario, DiskOutageDoesNotDelayALaterRebuild) {
  DamageScenario scenario("an unreadable file after a disk outage");
  SimulatedNode& node = scenario.FindReplicaNode();
  for (const std::string& path : ListFiles(node, "/manifest")) node.FailReads(path);
  node.disk().options().read_error_probability = 1;
  node.FindCopy(kShard)->store.context().report_failure({ErrorCode::kIo, "injected"});
  scenario.RunFor(1min);
  node.disk().options().read_error_probability = 0;
  scenario.RunFor(40s);
  EXPECT_EQ(scenario.GetProbeCount("node.copy_unreadable"), 1);
  scenario.HealAndCheckData();
}

TEST(UnreadableFileScenario, CopyMovesToASpareNodeIfItsSuccessorFailsToo) {
  DamageScenario scenario("every manifest is unreadable");
  SimulatedNode& node = scenario.FindReplicaNode();
  SimulatedNode& spare = scenario.FindSpareNode();
  const auto fail_copy = [&] {
    node.FailReads(node.FindCopy(kShard)->store.context().files.directory() + "/manifest");
    node.FindCopy(kShard)->store.context().report_failure({ErrorCode::kIo, "injected"});
  };
  fail_copy();
  scenario.RunUntilProbe("sync.downloading", [&](auto&) { fail_copy(); });
  scenario.WaitUntil("the spare node votes",
                     [&] { return scenario.GetShard(kShard).HasVoterOn(spare.name()); });
  EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("disk_failed"));
  scenario.HealAndCheckData();
}

TEST(UnreadableFileScenario, FailedDiskIsEvacuatedAfterTheRepairDelay) {
  for (const Duration outage : {5min, 15min}) {
    DamageScenario scenario(fmt::format("disk outage of {} minutes", outage / 1min));
    SimulatedNode& node = scenario.FindReplicaNode();
    DiskOptions& disk = node.disk().options();
    disk.read_error_probability = disk.write_error_probability = disk.sync_error_probability = 1;
    scenario.CallPrimary({"SET", "padding", "1"});
    scenario.RunFor(outage);
    EXPECT_EQ(scenario.ListVoterNodes().size(), outage > 10min ? 3 : 2);
    disk = {};
    scenario.HealAndCheckData();
    EXPECT_EQ(scenario.GetProbeCount("sync.installed"), outage > 10min ? 1 : 0);
  }
}

TEST(CopyDeletionScenario, BrokenInvariantOrMalformedInputRebuildsNothing) {
  for (const ErrorCode code : {ErrorCode::kInternal, ErrorCode::kMalformed}) {
    DamageScenario scenario(fmt::format("error code {}", std::to_underlying(code)));
    SimulatedNode& node = scenario.FindReplicaNode();
    const CopyId copy = node.FindCopy(kShard)->id;
    for (int count = 0; count < 20; ++count) {
      node.FindCopy(kShard)->store.context().report_failure({code, "injected"});
      scenario.RunFor(11s);
      ASSERT_EQ(node.FindCopy(kShard)->id, copy);
    }
    scenario.HealAndCheckData();
  }
}

}  // namespace
}  // namespace pinkv
