// Failover and full sync, with a fault at each of their steps in turn.
#include <gmock/gmock.h>

#include "cluster/membership/membership_policy.h"
#include "cluster/membership/timeouts.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

constexpr ShardId kShard{0};
constexpr std::array kFailoverSteps = {
    "failover.reserving", "failover.reserved",   "failover.promised",  "failover.sealed",
    "failover.recovered", "failover.activating", "failover.activated", "failover.serving"};
constexpr std::array kUnreservedFailoverSteps = {
    "failover.obtaining_lease", "failover.standing_unreserved", "failover.promised",
    "failover.sealed",          "failover.recovered",           "failover.reserving_late",
    "failover.reserved_late",   "failover.activating",          "failover.serving",
    "failover.activated"};
constexpr std::array kSyncSteps = {"sync.begin_seeding", "sync.downloading",     "lease.pinned",
                                   "transfer.offered",   "transfer.file_staged", "sync.downloaded",
                                   "sync.installed"};

TEST(ReplicationScenario, SyncFromReplicaKeepsItsTailWhenThePrimaryChanges) {
  for (const char* step : kSyncSteps) {
    for (const FaultKind kind : {FaultKind::kPowerLoss, FaultKind::kShutdown}) {
      ClusterOptions options{.shard_count = 1};
      options.node.checkpoint_interval = 200ms;
      options.node.max_transfer_bytes_per_second = 20 * kKiB;
      Scenario scenario(fmt::format("{} of the primary at {}", GetName(kind), step), options);
      scenario.StartLoad();
      scenario.SubmitAdminCommand(
          {"replace-node", scenario.FindReplicaNode().name(), scenario.FindSpareNode().name()});
      scenario.RunUntilProbe(
          step, [&](auto&) { scenario.InjectFault(kind, scenario.GetPrimaryNode(kShard), 2s); });
      scenario.RunFor(3s);
      scenario.HealAndCheckConvergence();
      EXPECT_GT(scenario.GetShard(kShard).epoch, Epoch{1});
      EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), 1);
    }
  }
}

TEST(ReplicationScenario, SyncLeavesASourceThatHasLostItsDisk) {
  ClusterOptions options{.shard_count = 1};
  options.node.max_transfer_bytes_per_second = 100 * kKiB;
  Scenario scenario("wiped source", options);
  scenario.CreateSortedSet(scenario.MakeKey("leaderboard"), 10'000);
  scenario.StartLoad();
  SimulatedNode& receiver = scenario.FindSpareNode();
  scenario.SubmitAdminCommand(
      {"replace-node", scenario.GetPrimaryNode(kShard).name(), receiver.name()});
  SimulatedNode* source = nullptr;
  scenario.RunUntilProbe("transfer.offered", [&](SimulatedNode& node) { source = &node; });
  scenario.RunUntilProbe("transfer.file_staged",
                         [&](auto&) { scenario.InjectFault(FaultKind::kEmptyDisk, *source, 0s); });
  scenario.RunFor(2s);
  // One more for the receiver, and one for the wiped node's own sync.
  const uint64_t update_count = scenario.GetProbeCount("sync.updating") +
                                scenario.GetProbeCount("sync.update_abandoned") +
                                scenario.GetProbeCount("sync.priority_raised");
  EXPECT_EQ(scenario.GetProbeCount("transfer.offered") - update_count, 3);
  size_t download_count = 0;
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node == source || node.FindCopy(kShard) == nullptr) continue;
    download_count += std::ranges::count_if(node.FindCopy(kShard)->store.leases().GetStatus(),
                                            &LeaseStatus::is_checkpoint_lease);
  }
  EXPECT_EQ(download_count, 2);
  scenario.HealAndCheckConvergence();
}

TEST(ReplicationScenario, SyncLeavesASilentSourceOnceThatIsDemoted) {
  Scenario scenario("silent source", {.shard_count = 1});
  scenario.StartLoad();
  const std::set<CopyId> replicas = GetReplicaVoters(scenario.GetShard(kShard));
  const std::string replaced = scenario.GetShard(kShard).FindMember(*replicas.begin())->node;
  SimulatedNode& source =
      scenario.GetNode(scenario.GetShard(kShard).FindMember(*replicas.rbegin())->node);
  scenario.SubmitAdminCommand({"replace-node", replaced, scenario.FindSpareNode().name()});
  scenario.RunUntilProbe("sync.begin_seeding",
                         [&](auto&) { scenario.InjectFault(FaultKind::kPause, source, 20s); });
  scenario.RunFor(kDemotionLag + 2s);
  EXPECT_EQ(scenario.GetProbeCount("sync.downloading"), 2);
  EXPECT_EQ(scenario.GetProbeCount("sync.installed"), 1);
  scenario.HealAndCheckConvergence();
}

TEST(ReplicationScenario, RestartedVoterNamesItsUnreachablePeerAndElectsOnceTheLinkReturns) {
  Scenario scenario("two voters, a partition and a power loss", {.shard_count = 1});
  scenario.StartLoad();
  scenario.InjectFault(FaultKind::kPause, scenario.FindReplicaNode(), 2min);
  scenario.RunFor(kDemotionLag + 1s);
  const std::set<CopyId> voters = GetReplicaVoters(scenario.GetShard(kShard));
  ASSERT_EQ(voters.size(), 1);
  SimulatedNode& voter =
      scenario.GetNode(scenario.GetShard(kShard).FindMember(*voters.begin())->node);
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  scenario.InjectFault(FaultKind::kIsolation, primary, 50s);
  scenario.RunFor(20s);
  scenario.InjectFault(FaultKind::kPowerLoss, voter, 3s);
  scenario.RunFor(29s);
  EXPECT_THAT(
      voter.FindCopy(kShard)->replicator.GetStatus().detail,
      testing::HasSubstr(fmt::format("the request to {} failed: timed out", primary.name())));
  scenario.RunFor(1s + kPeerTimeout + 1s);
  EXPECT_EQ(scenario.GetPrimaryNode(kShard).FindCopy(kShard)->replicator.role(),
            ServingRole::kPrimary);
  scenario.HealAndCheckConvergence();
}

TEST(ReplicationScenario, RestartedCopyDoesNotAdoptAnEpochFromAStaleRead) {
  // At level 5, the copy would restore its promise from the other voters.
  ClusterOptions options{.shard_count = 1};
  options.node.format_level = kVersion04FormatLevel;
  Scenario scenario("stale etcd read", options);
  SimulatedNode& replica = scenario.FindReplicaNode();
  scenario.metadata().SetStaleSnapshot(scenario.metadata().List(""));
  // The replica may have promised this epoch, although its log has no record of it.
  auto [record, revision] = scenario.GetView().shards.at(kShard);
  ++record.reserved_epoch.value;
  MetadataTransaction reservation;
  AddSwap(reservation, record, revision);
  ASSERT_TRUE(scenario.metadata().Commit(reservation));
  scenario.InjectFault(FaultKind::kCrash, replica, 100ms);
  scenario.RunFor(1s);
  ASSERT_NE(replica.FindCopy(kShard), nullptr);
  EXPECT_EQ(replica.FindCopy(kShard)->replicator.epoch(), Epoch{});
  EXPECT_THAT(replica.FindCopy(kShard)->replicator.GetStatus().detail,
              testing::HasSubstr("cannot register in etcd"));
  scenario.metadata().SetStaleSnapshot(std::nullopt);
  scenario.HealAndCheckConvergence();
}

TEST(ReplicationScenario, ReturningReplicaCatchesUpWithoutFillingThePrimarysLink) {
  Scenario scenario("paced catch-up", {.shard_count = 1});
  scenario.StartLoad();
  scenario.InjectFault(FaultKind::kCrash, scenario.FindReplicaNode(), 6s);
  for (int index = 0; index < 200; ++index) {
    scenario.CallPrimary({"SET", "key", std::string(64 * kKiB, 'x')});
  }
  scenario.RunFor(4s);
  scenario.simulation().network().options().bytes_per_second = 40 * kMiB;
  scenario.simulation().network().options().socket_buffer_bytes = 4 * kMiB;
  Duration max_latency{};
  while (!scenario.IsHealthy() && scenario.GetElapsedTime() < 20s) {
    const Duration start = scenario.GetElapsedTime();
    scenario.CallPrimary({"SET", "key", "small"});
    max_latency = std::max(max_latency, scenario.GetElapsedTime() - start);
  }
  EXPECT_TRUE(scenario.IsHealthy());
  EXPECT_LT(max_latency, 40ms);  // A full socket buffer occupies the link for 100 ms.
  EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), 0);
  scenario.HealAndCheckConvergence();
}

// The node is back before anyone suspects it.
void ExpectEmptyPrimaryToSyncBeforeVoting(Scenario& scenario) {
  SimulatedNode& node = scenario.GetPrimaryNode(kShard);
  const CopyId lost_copy = node.FindCopy(kShard)->id;
  scenario.InjectFault(FaultKind::kEmptyDisk, node, 0s);
  scenario.RunUntilProbe("sync.downloaded", [&](SimulatedNode& receiver) {
    ASSERT_EQ(receiver.name(), node.name());
    const ServedCopy& copy = *node.FindCopy(kShard);
    EXPECT_EQ(copy.replicator.role(), ServingRole::kNone);
    EXPECT_FALSE(scenario.GetShard(kShard).FindMember(copy.id)->is_voter);
  });
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.GetShard(kShard).FindMember(lost_copy), nullptr);
}

TEST(ReplicationScenario, PrimaryWithEmptyDiskNeitherLeadsNorVotes) {
  Scenario scenario("empty primary", {.shard_count = 1});
  scenario.StartLoad();
  ExpectEmptyPrimaryToSyncBeforeVoting(scenario);
}

TEST(ReplicationScenario, PrimaryThatLosesItsDiskDuringHandoverNeitherLeadsNorVotes) {
  for (const char* step : kFailoverSteps) {
    Scenario scenario(fmt::format("empty primary at {}", step), {.shard_count = 1});
    scenario.StartLoad();
    scenario.SubmitAdminCommand({"failover", "0"});
    scenario.RunUntilProbe(step, [](auto&) {});
    ExpectEmptyPrimaryToSyncBeforeVoting(scenario);
  }
}

TEST(ReplicationScenario, TwoQuickFailoversTruncateDivergentTails) {
  std::vector<std::pair<const char*, uint32_t>> cases;
  cases.reserve(kFailoverSteps.size() + kUnreservedFailoverSteps.size());
  for (const char* step : kFailoverSteps) cases.emplace_back(step, kVersion04FormatLevel);
  for (const char* step : kUnreservedFailoverSteps) cases.emplace_back(step, kFormatLevel);
  for (const auto& [step, format_level] : cases) {
    for (const FaultKind kind : {FaultKind::kIsolation, FaultKind::kPause, FaultKind::kCrash}) {
      ClusterOptions options{.shard_count = 1};
      options.node.format_level = format_level;
      Scenario scenario(fmt::format("{} of the successor at {}", GetName(kind), step), options);
      scenario.StartLoad();
      SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
      scenario.WaitUntil("no batch waits for a clock check", [&] {
        const Store& store = primary.FindCopy(kShard)->store;
        return store.GetPendingEnd() == store.log().end().address;
      });
      scenario.InjectFault(FaultKind::kIsolation, primary, 1500ms);
      // Clients may all be blocked in reads, so the script itself adds to the uncommitted tail.
      primary.FindCopy(kShard)->store.AppendShardChange({});
      scenario.InjectFault(FaultKind::kConnectionReset, primary, 0s);
      SimulatedNode* successor = nullptr;
      scenario.RunUntilProbe(step, [&](SimulatedNode& node) { successor = &node; });
      // The end of the first isolation also opens one of the successor's links.
      for (int repetition = 0; repetition < 2; ++repetition) {
        scenario.InjectFault(kind, *successor, 2s);
        scenario.RunFor(2s);
      }
      scenario.HealAndCheckConvergence();
      EXPECT_GT(scenario.GetShard(kShard).epoch, Epoch{1});
      // Before the second epoch's record is on two disks, the first tail may still be recovered.
      const auto& starts = primary.FindCopy(kShard)->store.log().history().starts;
      if (std::string_view(step) == "failover.serving") {
        EXPECT_GE(starts.size(), 3);
        EXPECT_GE(scenario.GetProbeCount("replication.truncate_tail"), 1);
      }
      EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), 0);
    }
  }
}

TEST(ReplicationScenario, PrimariesOfTwoEpochsEachTruncateTheirTail) {
  Scenario scenario("a tail in each of two epochs", {.shard_count = 1});
  scenario.StartLoad();
  SimulatedNetwork& network = scenario.simulation().network();
  SimulatedNode* primary = &scenario.GetPrimaryNode(kShard);
  for (int failover_count = 0; failover_count < 2; ++failover_count) {
    Store& store = primary->FindCopy(kShard)->store;
    // A record that follows a batch in its clock check would never reach the log.
    scenario.WaitUntil("no batch is held",
                       [&] { return store.GetPendingEnd() == store.log().end().address; });
    network.IsolateHost(primary->name());
    ASSERT_TRUE(store.is_writing());
    store.AppendShardChange({});
    scenario.InjectFault(FaultKind::kConnectionReset, *primary, 0s);
    scenario.RunUntilProbe("failover.serving", [&](SimulatedNode& node) { primary = &node; });
    network.HealLinks();
  }
  scenario.HealAndCheckConvergence();
  EXPECT_GE(scenario.GetProbeCount("replication.truncate_tail"), 2);
  EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), 0);
}

TEST(ReplicationScenario, ReplicaThatCannotApplyRedirectsByItsDeadline) {
  for (const FaultKind kind : {FaultKind::kDiskStall, FaultKind::kIsolation}) {
    Scenario scenario(fmt::format("replica read during {}", GetName(kind)), {.shard_count = 1});
    SimulatedNode& replica = scenario.FindReplicaNode();
    scenario.CallPrimary({"SET", "key", "a"});
    EXPECT_EQ(scenario.CallCopy(replica, kShard, {"STRLEN", "key"}), "1");
    scenario.InjectFault(kind, replica, 5s);
    scenario.CallPrimary({"SET", "key", "ab"});

    const Duration start = scenario.GetElapsedTime();
    EXPECT_THAT(scenario.CallCopy(replica, kShard, {"STRLEN", "key"}),
                testing::ContainsRegex("MOVED [0-9]+ " + scenario.GetPrimaryNode(kShard).name()));
    EXPECT_LE(scenario.GetElapsedTime() - start, kReadIndexTimeout + 10ms);
    scenario.HealAndCheckConvergence();
    EXPECT_EQ(scenario.CallCopy(replica, kShard, {"STRLEN", "key"}), "2");
  }
}

}  // namespace
}  // namespace pinkv
