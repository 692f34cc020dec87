// An etcd whose data directory is put back to an earlier state, while no node that has seen the
// later records can tell it so. The shard's log must keep the stale copies from serving.
#include <gmock/gmock.h>

#include <algorithm>
#include <string>
#include <vector>

#include "cluster/membership/shard_metadata.h"
#include "node/admin/admin_client.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr ShardId kShard{0};

class RollbackScenario : public Scenario {
 public:
  // With nine nodes, retiring one logs no new node count.
  explicit RollbackScenario(std::string_view name, ClusterOptions options = {.node_count = 9})
      : Scenario(name, WithOneShard(std::move(options))), primary(&GetPrimaryNode(kShard)) {
    for (SimulatedNode& node : nodes()) {
      if (&node != primary) (node.FindCopy(kShard) ? replicas : spares).push_back(&node);
    }
    CallPrimary({"SET", "cart", "old"});
    RunFor(1s);
  }

  void BackUpEtcd() { backup_ = metadata().List(""); }

  // The nodes that have seen later records are paused or cut off, so they report nothing.
  void RestoreEtcd() { RollBackEtcd(backup_); }

  // Returns the reply or the error.
  std::string CallNode(const SimulatedNode& node, std::vector<std::string> arguments) {
    const Result<std::string> reply = simulation().RunTask(
        client_machine(),
        CallAdminCommand(client_machine(), node.GetSeedEndpoint(), std::move(arguments), 60s));
    return reply ? *reply : reply.error().message;
  }

  void WaitForVoter(const SimulatedNode& node, bool is_voter = true) {
    WaitUntil(fmt::format("the role of {} has changed", node.name()),
              [&] { return GetShard(kShard).HasVoterOn(node.name()) == is_voter; });
  }

  bool HasServingPrimary(const std::vector<SimulatedNode*>& candidates) const {
    return std::ranges::any_of(candidates, [](const SimulatedNode* node) {
      const ServedCopy* copy = node->FindCopy(kShard);
      return copy != nullptr && copy->replicator.role() == ServingRole::kPrimary;
    });
  }

  bool RunUntilPrimaryServes(const std::vector<SimulatedNode*>& candidates, Duration duration) {
    return simulation().RunUntil([&] { return HasServingPrimary(candidates); }, duration);
  }

  // Runs the dry run and the recovery, and returns what the former has said.
  std::string RecoverShard(const SimulatedNode& seed) {
    std::string dry_run = CallNode(seed, {"recover-shard", "0"});
    EXPECT_THAT(CallNode(seed, {"recover-shard", "0", "accept-data-loss"}),
                HasSubstr("without a quorum"));
    return dry_run;
  }

  SimulatedNode* primary;
  std::vector<SimulatedNode*> replicas;
  std::vector<SimulatedNode*> spares;

 private:
  static ClusterOptions WithOneShard(ClusterOptions options) {
    options.shard_count = 1;
    return options;
  }

  MetadataSnapshot backup_;
};

LoggedMembership GetLoggedMembership(const SimulatedNode& node) {
  return FindLoggedMembership(node.FindCopy(kShard)->store).value().value();
}

// The two replicas cannot tell this from the death of their primary, so they must be able to elect.
TEST(EtcdRollbackScenario, PrimaryDoesNotReplaceTwoAbsentReplicas) {
  for (const bool is_pause : {false, true}) {
    RollbackScenario scenario(is_pause ? "two paused replicas" : "two stopped replicas");
    for (SimulatedNode* replica : scenario.replicas) {
      is_pause ? replica->machine().Pause() : replica->Crash();
    }
    scenario.BackUpEtcd();
    const VoterConfiguration configuration = GetConfiguration(scenario.GetShard(kShard));
    for (const size_t index : {0, 1}) {
      scenario.CallNode(*scenario.primary, {"replace-node", scenario.replicas[index]->name(),
                                            scenario.spares[index]->name()});
    }
    scenario.RunFor(1min);
    ASSERT_EQ(scenario.spares[1]->FindCopy(kShard)->store.state(), StoreState::kComplete);
    ASSERT_EQ(GetConfiguration(scenario.GetShard(kShard)), configuration);
    EXPECT_FALSE(scenario.HasServingPrimary({scenario.primary}));
    EXPECT_THAT(scenario.CallNode(*scenario.primary, {"status"}),
                HasSubstr("use `pinkv recover-shard 0`"));

    scenario.primary->machine().Pause();
    for (SimulatedNode* spare : scenario.spares) spare->machine().Pause();
    scenario.RestoreEtcd();
    for (SimulatedNode* replica : scenario.replicas) {
      is_pause ? replica->machine().Resume() : replica->Start();
    }
    // Restarted replicas wait for the primary too.
    ASSERT_EQ(scenario.RunUntilPrimaryServes(scenario.replicas, 30s), is_pause);
    scenario.RunFor(1s);
    if (is_pause) EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("old")");
  }
}

TEST(EtcdRollbackScenario, ReplicaThatLoggedLaterChangesReportsTheRollback) {
  RollbackScenario scenario("one stopped replica");
  SimulatedNode& stopped = *scenario.replicas[0];
  SimulatedNode& cut_off = *scenario.replicas[1];
  stopped.Crash();
  scenario.metadata().SetReachable(cut_off.machine(), false);
  scenario.BackUpEtcd();
  scenario.CallNode(*scenario.primary,
                    {"replace-node", stopped.name(), scenario.spares[0]->name()});
  scenario.WaitForVoter(*scenario.spares[0]);
  scenario.WaitForVoter(stopped, false);
  scenario.RunFor(1s);
  cut_off.Crash();
  ASSERT_EQ(scenario.CallPrimary({"SET", "cart", "new"}), R"("OK")");

  for (SimulatedNode* spare : scenario.spares) spare->machine().Pause();
  scenario.primary->Crash();
  scenario.primary->disk().Wipe();
  scenario.RestoreEtcd();
  scenario.metadata().SetReachable(cut_off.machine(), true);
  for (SimulatedNode* node : {scenario.primary, &stopped, &cut_off}) node->Start();
  EXPECT_FALSE(scenario.RunUntilPrimaryServes({scenario.primary, &stopped, &cut_off}, 30s));
  EXPECT_THAT(scenario.GetView().rollback_report.value_or(""), HasSubstr("its log shows"));
}

// No copy restarts, so no survey of promises finds the evidence first.
TEST(EtcdRollbackScenario, CandidateReportsTheLaterChangesThatAMemberHasLogged) {
  RollbackScenario scenario("two paused replicas");
  SimulatedNode& replaced = *scenario.replicas[0];
  SimulatedNode& cut_off = *scenario.replicas[1];
  SimulatedNetwork& network = scenario.simulation().network();
  network.IsolateHost(replaced.name());
  for (const SimulatedNode* node : scenario.replicas) {
    scenario.metadata().SetReachable(node->machine(), false);
  }
  scenario.BackUpEtcd();
  scenario.CallNode(*scenario.primary,
                    {"replace-node", replaced.name(), scenario.spares[0]->name()});
  scenario.WaitForVoter(*scenario.spares[0]);
  scenario.WaitForVoter(replaced, false);
  scenario.RunFor(1s);
  network.IsolateHost(cut_off.name());
  ASSERT_EQ(scenario.CallPrimary({"SET", "cart", "new"}), R"("OK")");

  for (SimulatedNode* spare : scenario.spares) spare->Crash();
  scenario.primary->Crash();
  scenario.RestoreEtcd();
  network.HealLinks();
  for (const SimulatedNode* node : scenario.replicas) {
    scenario.metadata().SetReachable(node->machine(), true);
  }
  EXPECT_FALSE(scenario.RunUntilPrimaryServes(scenario.replicas, 30s));
  EXPECT_THAT(scenario.GetView().rollback_report.value_or(""), HasSubstr("its log shows"));
}

// etcd lacks only the last change, as if its swap had failed, so no copy has evidence.
TEST(EtcdRollbackScenario, ElectionSealsTheVotersOfALoggedChangeThatEtcdLacks) {
  RollbackScenario scenario("lost promotion");
  SimulatedNode& promoted = *scenario.spares[0];
  scenario.CallNode(*scenario.primary,
                    {"replace-node", scenario.replicas[0]->name(), promoted.name()});
  scenario.RunUntilProbe("membership.swapping", [&](SimulatedNode&) {
    scenario.BackUpEtcd();
    for (SimulatedNode* replica : scenario.replicas) {
      scenario.metadata().SetReachable(replica->machine(), false);
      replica->machine().Pause();
    }
  });
  scenario.WaitForVoter(promoted);
  scenario.RunFor(10ms);
  for (SimulatedNode* replica : scenario.replicas) {
    scenario.simulation().network().ResetConnections(scenario.primary->name(), replica->name());
  }
  ASSERT_EQ(scenario.CallPrimary({"SET", "cart", "new"}), R"("OK")");

  scenario.primary->Crash();
  for (SimulatedNode* spare : scenario.spares) spare->machine().Pause();
  scenario.metadata().SetReachable(promoted.machine(), false);
  scenario.RestoreEtcd();
  for (SimulatedNode* replica : scenario.replicas) {
    scenario.metadata().SetReachable(replica->machine(), true);
    replica->machine().Resume();
  }
  ASSERT_FALSE(scenario.RunUntilPrimaryServes(scenario.replicas, 30s));
  EXPECT_FALSE(scenario.GetView().rollback_report);

  promoted.machine().Resume();
  ASSERT_TRUE(scenario.RunUntilPrimaryServes(scenario.replicas, 30s));
  scenario.RunFor(1s);
  EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("new")");
}

TEST(EtcdRollbackScenario, OneOfTwoVotersIsNotElectedWithoutTheWitness) {
  RollbackScenario scenario("lost return of a demoted replica");
  SimulatedNode& voter = *scenario.replicas[0];
  SimulatedNode& witness = *scenario.replicas[1];
  witness.machine().Pause();
  scenario.WaitForVoter(witness, false);
  scenario.RunFor(1s);
  voter.machine().Pause();
  scenario.simulation().network().BlockLink(scenario.primary->name(), voter.name());
  scenario.metadata().SetReachable(voter.machine(), false);
  scenario.BackUpEtcd();
  witness.machine().Resume();
  scenario.WaitForVoter(voter, false);
  ASSERT_EQ(scenario.CallPrimary({"SET", "cart", "new"}), R"("OK")");

  scenario.primary->Crash();
  witness.Crash();
  for (SimulatedNode* spare : scenario.spares) spare->Crash();
  scenario.spares[0]->disk().Wipe();
  scenario.RestoreEtcd();
  scenario.metadata().SetReachable(voter.machine(), true);
  voter.machine().Resume();
  scenario.spares[0]->Start();
  scenario.RunFor(3s);
  scenario.CallNode(voter, {"replace-node", witness.name(), scenario.spares[0]->name()});
  EXPECT_FALSE(scenario.RunUntilPrimaryServes({&voter}, 1min));
  EXPECT_NE(scenario.spares[0]->FindCopy(kShard), nullptr);
}

// The sealed replica restarts under an etcd that lacks the reservation, and forgets its promise.
TEST(EtcdRollbackScenario, CandidateWhoseReservationIsLostTruncatesNoLog) {
  RollbackScenario scenario("candidate from before the rollback",
                            {.node_count = 3, .node = {.checkpoint_interval = 1h}});
  scenario.RequireEtcdForElections();
  scenario.BackUpEtcd();
  const auto set_connected = [&](const SimulatedNode& first, const SimulatedNode& second,
                                 bool is_connected) {
    SimulatedNetwork& network = scenario.simulation().network();
    for (const auto& [from, to] :
         {std::pair(first.name(), second.name()), std::pair(second.name(), first.name())}) {
      is_connected ? network.UnblockLink(from, to) : network.BlockLink(from, to);
    }
  };
  for (const SimulatedNode* replica : scenario.replicas) {
    set_connected(*scenario.primary, *replica, false);
  }
  scenario.metadata().SetReachable(scenario.primary->machine(), false);
  SimulatedNode* candidate = nullptr;
  SimulatedNode* voter = nullptr;
  scenario.RunUntilProbe("failover.reserving", [&](SimulatedNode& node) {
    candidate = &node;
    voter = scenario.replicas[scenario.replicas[0] == candidate ? 1 : 0];
    scenario.metadata().SetReachable(voter->machine(), false);
  });
  scenario.RunUntilProbe("failover.sealed", [&](SimulatedNode&) {
    set_connected(*candidate, *voter, false);
    scenario.metadata().SetReachable(candidate->machine(), false);
    voter->Crash();
  });
  scenario.RestoreEtcd();
  scenario.metadata().SetReachable(voter->machine(), true);
  set_connected(*scenario.primary, *voter, true);
  voter->Start();
  scenario.RunFor(3s);
  ASSERT_EQ(scenario.CallPrimary({"SET", "cart", "new"}), R"("OK")");
  const LogPosition end = voter->FindCopy(kShard)->store.log().end();

  // After another restart the voter no longer knows that the write is committed.
  scenario.primary->Crash();
  voter->Crash();
  voter->Start();
  set_connected(*candidate, *voter, true);
  scenario.RunFor(5s);
  ASSERT_GT(voter->FindCopy(kShard)->replicator.epoch(), end.epoch);
  EXPECT_EQ(voter->FindCopy(kShard)->store.log().end(), end);
}

TEST(EtcdRollbackScenario, RecoveryLetsALonePrimaryReplaceItsReplicasWithoutALoss) {
  RollbackScenario scenario("lone primary");
  scenario.replicas[0]->Crash();
  scenario.WaitForVoter(*scenario.replicas[0], false);
  scenario.replicas[1]->Crash();
  scenario.RunFor(5s);
  const Epoch epoch = scenario.GetShard(kShard).epoch;
  EXPECT_THAT(scenario.RecoverShard(*scenario.primary), HasSubstr("loses no acknowledged write"));
  scenario.WaitUntil("the shard is healthy", [&] { return scenario.IsHealthy(); });
  EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("old")");
  const ShardRecord& shard = scenario.GetShard(kShard);
  EXPECT_EQ(shard.epoch, epoch);
  EXPECT_EQ(shard.recovery_epoch, Epoch{});
  EXPECT_FALSE(shard.is_quorum_waived);
}

// The two replicas may have elected one of them, and failed before etcd learned of it.
TEST(EtcdRollbackScenario, RecoveryOfAPrimaryWithTwoSilentVotersNamesAPossibleLoss) {
  RollbackScenario scenario("lone primary of three voters");
  for (SimulatedNode* replica : scenario.replicas) replica->Crash();
  scenario.CallNode(*scenario.primary,
                    {"replace-node", scenario.replicas[0]->name(), scenario.spares[0]->name()});
  scenario.RunFor(5s);
  EXPECT_THAT(scenario.Scenario::RecoverShard(kShard, scenario.primary),
              HasSubstr("after that address"));
  scenario.WaitUntil("the shard is healthy", [&] { return scenario.IsHealthy(); });
  EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("old")");
}

TEST(EtcdRollbackScenario, RecoveryElectsALoneReplicaWithoutALoss) {
  RollbackScenario scenario("lone replica");
  SimulatedNode& survivor = *scenario.replicas[0];
  scenario.replicas[1]->Crash();
  scenario.WaitForVoter(*scenario.replicas[1], false);
  scenario.CallPrimary({"SET", "cart", "new"});
  scenario.primary->Crash();
  scenario.RunFor(5s);
  EXPECT_THAT(scenario.RecoverShard(survivor), HasSubstr("loses no acknowledged write"));
  scenario.WaitUntil("the shard is healthy", [&] { return scenario.IsHealthy(); });
  EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("new")");
  EXPECT_EQ(scenario.GetShard(kShard).recovery_epoch, Epoch{});
  EXPECT_FALSE(scenario.GetShard(kShard).is_quorum_waived);
}

TEST(EtcdRollbackScenario, SyncingReplacementBecomesTheWitnessOfADeadReplica) {
  for (const bool is_primary_lost : {false, true}) {
    ClusterOptions options{.node_count = 5};
    options.node.max_transfer_bytes_per_second = 20 * kKiB;
    RollbackScenario scenario(fmt::format("second failure, primary {}", is_primary_lost), options);
    scenario.CallPrimary({"SET", "large", std::string(300 * kKiB, 'x')});
    scenario.RunFor(3s);
    SimulatedNode& replacement = *scenario.spares[0];
    scenario.replicas[0]->Crash();
    scenario.CallNode(*scenario.primary,
                      {"replace-node", scenario.replicas[0]->name(), replacement.name()});
    scenario.RunFor(5s);
    ASSERT_EQ(replacement.FindCopy(kShard)->store.state(), StoreState::kSeeding);
    (is_primary_lost ? scenario.primary : scenario.replicas[1])->Crash();
    scenario.WaitForVoter(replacement);
    scenario.RunFor(1s);
    EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("old")");
  }
}

// The replacement has not registered, so only a successor of the witness can complete a quorum.
TEST(EtcdRollbackScenario, OutdatedWitnessIsSucceededOutsideThePlacement) {
  ClusterOptions options;
  options.node.lease_cap_bytes = 64 * kKiB;
  RollbackScenario scenario("outdated witness", options);
  SimulatedNode& witness = *scenario.replicas[0];
  witness.Crash();
  scenario.WaitForVoter(witness, false);
  for (int index = 0; index < 100; ++index) {
    scenario.CallPrimary({"SET", "filler", std::string(20 * kKiB, 'x')});
    scenario.RunFor(50ms);
  }
  scenario.SubmitAdminCommand({"replace-node", witness.name(), scenario.spares[0]->name()});
  scenario.metadata().SetReachable(scenario.spares[0]->machine(), false);
  scenario.RunFor(2s);
  const CopyId outdated_copy = scenario.GetShard(kShard).witness;
  witness.Start();
  scenario.WaitUntil("the witness opens", [&] { return witness.FindCopy(kShard) != nullptr; });
  scenario.WaitUntil("the outdated copy closes", [&] {
    return witness.FindCopy(kShard) == nullptr || witness.FindCopy(kShard)->id != outdated_copy;
  });
  scenario.RunFor(3s);
  scenario.primary->Crash();
  ASSERT_TRUE(scenario.RunUntilPrimaryServes({scenario.replicas[1], &witness}, 1min));
  scenario.RunFor(1s);
  EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("old")");
}

TEST(EtcdRollbackScenario, NewestMembershipSurvivesCheckpointsRestartsAndFullSyncs) {
  RollbackScenario scenario("old membership record");
  const LoggedMembership logged = GetLoggedMembership(*scenario.primary);
  const LogAddress end = scenario.primary->FindCopy(kShard)->store.log().end().address;
  for (int index = 0; index < 40; ++index) {
    scenario.CallPrimary({"SET", "filler", std::string(20 * kKiB, 'x')});
  }
  scenario.RunFor(5s);
  SimulatedNode& restarted = *scenario.replicas[0];
  ASSERT_GT(restarted.FindCopy(kShard)->store.log().first_address(), end);
  restarted.LosePower();
  restarted.Start();
  scenario.RunFor(1s);
  EXPECT_TRUE(IsSameChange(GetLoggedMembership(restarted), logged));

  // Without etcd the primary logs no promotion.
  SimulatedNode& synced = *scenario.spares[0];
  scenario.CallNode(*scenario.primary, {"replace-node", restarted.name(), synced.name()});
  scenario.RunUntilProbe("sync.downloading",
                         [&](SimulatedNode&) { scenario.metadata().SetAvailable(false); });
  scenario.RunFor(5s);
  ASSERT_GT(synced.FindCopy(kShard)->store.log().first_address(), end);
  EXPECT_TRUE(IsSameChange(GetLoggedMembership(synced), logged));
}

TEST(EtcdRollbackScenario, MembershipIsLoggedOnceEveryNodeIsUpgraded) {
  ClusterOptions options{.node_count = 4};
  options.node.format_level = kVersion04FormatLevel;
  RollbackScenario scenario("rolling upgrade", options);
  const Epoch first_epoch = scenario.GetShard(kShard).epoch;
  for (SimulatedNode& node : scenario.nodes()) {
    EXPECT_THAT(EncodeRecord(scenario.GetShard(kShard)), Not(HasSubstr("reservations")));
    const ServedCopy* copy = scenario.GetPrimaryNode(kShard).FindCopy(kShard);
    EXPECT_FALSE(FindLoggedMembership(copy->store).value());
    scenario.UpgradeNode(node);
    scenario.RunFor(15s);
    scenario.WaitUntilSettled();
  }
  ASSERT_GT(scenario.GetShard(kShard).epoch, first_epoch);
  ASSERT_TRUE(scenario.GetView().IsFormatLevel5Enabled());

  SimulatedNode& replica = scenario.FindReplicaNode();
  replica.Crash();
  scenario.WaitForVoter(replica, false);
  EXPECT_EQ(GetConfiguration(GetLoggedMembership(scenario.GetPrimaryNode(kShard))),
            GetConfiguration(scenario.GetShard(kShard)));
  scenario.HealAndCheckConvergence();
}

}  // namespace
}  // namespace pinkv
