// Promises that etcd does not have: how a restarted copy restores them without a member, and how a
// primary learns of them.
#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr ShardId kShard{0};
constexpr std::string_view kOk = R"("OK")";

class PromiseScenario : public Scenario {
 public:
  PromiseScenario(std::string_view name, uint32_t node_count, uint32_t format_level = kFormatLevel)
      : Scenario(name, MakeOptions(node_count, format_level)), primary(&GetPrimaryNode(kShard)) {
    for (SimulatedNode& node : nodes()) {
      if (&node != primary) (node.FindCopy(kShard) ? replicas : spares).push_back(&node);
    }
    CallPrimary({"SET", "cart", "old"});
    RunFor(1s);
  }

  // Cuts `node` off from the other nodes, but not from the clients or from etcd.
  void SeparateNode(const SimulatedNode& node) {
    simulation().network().HealLinks();
    for (const SimulatedNode& other : nodes()) {
      if (&other == &node) continue;
      simulation().network().BlockLink(node.name(), other.name());
      simulation().network().BlockLink(other.name(), node.name());
    }
  }

  // Separates the first replica that reaches `probe` in an election beside the running primary.
  SimulatedNode& SeparateCandidateAt(std::string_view probe) {
    SeparateNode(*primary);
    SimulatedNode* candidate = nullptr;
    RunUntilProbe(probe, [&](SimulatedNode& node) {
      candidate = &node;
      SeparateNode(node);
    });
    return *candidate;
  }

  void WaitForRecordedPrimary() {
    WaitUntil("the primary that etcd names serves", [&] {
      const ServedCopy* copy = GetPrimaryNode(kShard).FindCopy(kShard);
      return copy != nullptr && copy->replicator.role() == ServingRole::kPrimary;
    });
  }

  SimulatedNode* primary;
  std::vector<SimulatedNode*> replicas;
  std::vector<SimulatedNode*> spares;

 private:
  static ClusterOptions MakeOptions(uint32_t node_count, uint32_t format_level) {
    ClusterOptions options{.node_count = node_count, .shard_count = 1};
    options.node.format_level = format_level;
    // A restarted copy refuses to truncate only what its checkpoint has.
    options.node.checkpoint_interval = 1h;
    return options;
  }
};

// Only the winner's log has its epoch, and the voter that restarts cannot ask it.
TEST(PromiseScenario, WinnerThatReturnsAfterItsDeclaredLossTruncatesNoLaterWrite) {
  PromiseScenario scenario("return of a lost winner", 3);
  scenario.metadata().SetAvailable(false);
  SimulatedNode& winner = scenario.SeparateCandidateAt("failover.recovered");
  SimulatedNode& voter = *scenario.replicas[scenario.replicas[0] == &winner ? 1 : 0];
  voter.Crash();
  scenario.RunFor(50ms);
  winner.LosePower();
  scenario.simulation().network().HealLinks();
  scenario.metadata().SetAvailable(true);
  voter.Start();
  scenario.RunFor(3s);
  scenario.RunAdminCommand({"disk-lost", winner.name()});
  scenario.RunFor(5s);
  scenario.WaitForRecordedPrimary();
  ASSERT_EQ(scenario.CallPrimary({"SET", "cart", "new"}), kOk);

  winner.Start();
  scenario.WaitUntil("the winner is the witness", [&] {
    const ServedCopy* copy = winner.FindCopy(kShard);
    return copy != nullptr && scenario.GetShard(kShard).witness == copy->id;
  });
  for (SimulatedNode& node : scenario.nodes()) node.LosePower();
  for (SimulatedNode& node : scenario.nodes()) node.Start();
  // The winner's seal arrives first.
  scenario.RunUntilProbe("failover.reserving", [&](SimulatedNode& candidate) {
    scenario.InjectFault(FaultKind::kPause, &candidate == &voter ? *scenario.primary : voter,
                         100ms);
  });
  scenario.WaitUntilSettled();
  EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("new")");
}

// Bug 369: while the winner's disk is from before its election, no log has that epoch.
TEST(PromiseScenario, WinnerWhoseDiskIsRestoredTwiceTruncatesNoLaterWrite) {
  for (const bool is_voter_disk_full : {false, true}) {
    PromiseScenario scenario(fmt::format("winner restored twice, full {}", is_voter_disk_full), 3);
    scenario.RunFor(2s);  // The nodes save the records.
    const std::array earlier_snapshots = {scenario.replicas[0]->disk().TakeSnapshot(),
                                          scenario.replicas[1]->disk().TakeSnapshot()};
    scenario.metadata().SetAvailable(false);
    if (is_voter_disk_full) {
      for (SimulatedNode* node : scenario.replicas) {
        scenario.InjectFault(FaultKind::kFullDisk, *node, 3s);
      }
    }
    SimulatedNode& winner = scenario.SeparateCandidateAt("failover.recovered");
    const size_t winner_index = scenario.replicas[0] == &winner ? 0 : 1;
    SimulatedNode& voter = *scenario.replicas[1 - winner_index];
    voter.LosePower();
    scenario.RunFor(50ms);
    winner.LosePower();
    const auto later_snapshot = winner.disk().TakeSnapshot();
    scenario.RunFor(3s);
    winner.disk().RestoreSnapshot(earlier_snapshots.at(winner_index));
    scenario.simulation().network().HealLinks();
    scenario.metadata().SetAvailable(true);
    voter.Start();
    winner.Start();
    scenario.RunFor(5s);
    scenario.WaitForRecordedPrimary();
    ASSERT_EQ(scenario.CallPrimary({"SET", "cart", "new"}), kOk);
    scenario.WaitUntilSettled();

    for (SimulatedNode& node : scenario.nodes()) node.LosePower();
    winner.disk().RestoreSnapshot(later_snapshot);
    for (SimulatedNode& node : scenario.nodes()) node.Start();
    scenario.RunFor(5s);
    scenario.WaitUntilSettled();
    EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("new")");
  }
}

// Bug 388.
TEST(PromiseScenario, FailoverWaitsForAVoteThatTakesLongerThanARequest) {
  for (const size_t slow_index : {0, 1}) {
    PromiseScenario scenario(fmt::format("slow vote {}", slow_index), 3);
    DiskOptions& slow_disk = scenario.replicas[slow_index]->disk().options();
    slow_disk.min_latency = slow_disk.max_latency = 2500ms;
    scenario.primary->LosePower();
    const ServedCopy* healthy_copy = scenario.replicas[1 - slow_index]->FindCopy(kShard);
    scenario.RunFor(30s);
    ASSERT_EQ(healthy_copy->replicator.role(), ServingRole::kPrimary);
    EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("old")");
  }
}

TEST(PromiseScenario, RecoveryEndsTheWaitForALearnerWhosePromotionIsOnlyLogged) {
  PromiseScenario scenario("power loss during a promotion", 9);
  SimulatedNode& learner = *scenario.spares[0];
  scenario.SubmitAdminCommand({"replace-node", scenario.replicas[0]->name(), learner.name()});
  scenario.RunUntilProbe("membership.logging",
                         [&](SimulatedNode&) { scenario.metadata().SetAvailable(false); });
  scenario.RunFor(100ms);
  for (SimulatedNode& node : scenario.nodes()) node.LosePower();
  scenario.RunFor(10s);
  scenario.metadata().SetAvailable(true);
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node != &learner) node.Start();
  }
  scenario.RunFor(5s);
  ASSERT_FALSE(scenario.GetShard(kShard).HasVoterOn(learner.name()));
  EXPECT_THAT(scenario.primary->FindCopy(kShard)->replicator.GetStatus().detail,
              HasSubstr("pinkv recover-shard 0"));
  EXPECT_THAT(scenario.RecoverShard(kShard, scenario.primary),
              HasSubstr("loses no acknowledged write"));
  scenario.WaitForRecordedPrimary();
  EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("old")");
}

// The voters wait for the promoted copy, so no election would find the evidence.
TEST(PromiseScenario, RestartedVoterReportsALoggedMemberThatEtcdHasLost) {
  PromiseScenario scenario("rollback to before a promotion", 9);
  const MetadataSnapshot backup = scenario.metadata().List("");
  for (SimulatedNode* node : scenario.replicas) {
    scenario.metadata().SetReachable(node->machine(), false);
  }
  scenario.SubmitAdminCommand(
      {"replace-node", scenario.replicas[0]->name(), scenario.spares[0]->name()});
  scenario.RunUntilProbe("membership.logging",
                         [&](SimulatedNode&) { scenario.metadata().SetAvailable(false); });
  scenario.RunFor(100ms);
  for (SimulatedNode& node : scenario.nodes()) node.LosePower();
  scenario.RunFor(10s);
  scenario.RollBackEtcd(backup);
  scenario.metadata().SetAvailable(true);
  for (SimulatedNode* node : scenario.replicas) {
    scenario.metadata().SetReachable(node->machine(), true);
    node->Start();
  }
  scenario.RunFor(10s);
  EXPECT_THAT(scenario.GetView().rollback_report.value_or(""), HasSubstr("has never registered"));
}

// An upgrade ends without an election, so the primary's epoch has no election id.
TEST(PromiseScenario, PrimaryFromBeforeTheUpgradeSupersedesThePromiseOfAFailedCandidate) {
  PromiseScenario scenario("failed candidate after an upgrade", 3, kVersion04FormatLevel);
  ClusterRecord cluster = scenario.GetView().cluster.value();
  cluster.min_format_level = kVersion05FormatLevel;
  ASSERT_TRUE(
      scenario.metadata().Commit({.writes = {{GetRecordKey(cluster), EncodeRecord(cluster)}}}));
  scenario.WaitUntil("the first node count",
                     [&] { return scenario.GetShard(kShard).node_count > 0; });
  scenario.RunFor(1s);
  const SimulatedNode& candidate = scenario.SeparateCandidateAt("failover.standing_unreserved");
  scenario.RunFor(5s);
  ASSERT_GT(candidate.FindCopy(kShard)->replicator.epoch(), scenario.GetShard(kShard).epoch);
  scenario.simulation().network().HealLinks();
  scenario.RunFor(10s);
  EXPECT_TRUE(scenario.IsHealthy()) << scenario.DescribeState();
}

}  // namespace
}  // namespace pinkv
