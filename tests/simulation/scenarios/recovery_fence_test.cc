// `recover-shard` beside a primary and a replica that are only cut off, and still reach clients.
#include <gmock/gmock.h>

#include <algorithm>
#include <string>
#include <vector>

#include "cluster/membership/recovery_fence.h"
#include "node/admin/admin_client.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr ShardId kShard{0};
constexpr std::string_view kOk = R"("OK")";

ClusterOptions MakeOptions(uint32_t node_count, uint32_t format_level) {
  ClusterOptions options{.node_count = node_count, .shard_count = 1};
  options.node.format_level = format_level;
  return options;
}

class FenceScenario : public Scenario {
 public:
  FenceScenario(std::string_view name, uint32_t node_count, uint32_t format_level = kFormatLevel)
      : Scenario(name, MakeOptions(node_count, format_level)),
        primary(&GetPrimaryNode(kShard)),
        endpoint_(GetShard(kShard).FindMember(GetShard(kShard).primary)->GetClientEndpoint()) {
    for (SimulatedNode& node : nodes()) {
      if (&node != primary) (node.FindCopy(kShard) ? replicas : spares).push_back(&node);
    }
    replica_endpoint_ =
        GetShard(kShard).FindMember(replicas[0]->FindCopy(kShard)->id)->GetClientEndpoint();
  }

  // They reach each other and the clients, but neither etcd nor the other nodes.
  void CutOff(const std::vector<SimulatedNode*>& group) {
    for (SimulatedNode& other : nodes()) {
      // A recovery abandons what the group commits from now on.
      other.machine().SetTurnObserver([] {});
      if (std::ranges::count(group, &other) > 0) continue;
      for (const SimulatedNode* node : group) BlockLinks(*node, other);
    }
    for (const SimulatedNode* node : group) metadata().SetReachable(node->machine(), false);
  }

  void BlockLinks(const SimulatedNode& first, const SimulatedNode& second) {
    simulation().network().BlockLink(first.name(), second.name());
    simulation().network().BlockLink(second.name(), first.name());
  }

  void UnblockLinks(const SimulatedNode& first, const SimulatedNode& second) {
    simulation().network().UnblockLink(first.name(), second.name());
    simulation().network().UnblockLink(second.name(), first.name());
  }

  std::string WriteToFirstPrimary() { return CallEndpoint(endpoint_, {"SET", "key", "1"}); }
  std::string ReadFromFirstPrimary() { return CallEndpoint(endpoint_, {"GET", "key"}); }
  std::string ReadFromFirstReplica() { return CallEndpoint(replica_endpoint_, {"GET", "key"}); }

  void ExpectFirstReplicaRefusesWrites() {
    for (int attempt = 0; attempt < 10; ++attempt) {
      RunFor(300ms);
      ASSERT_NE(CallEndpoint(replica_endpoint_, {"SET", "key", "2"}), kOk);
    }
  }

  void ExpectFirstPrimaryRefusesWrites() {
    for (int attempt = 0; attempt < 30; ++attempt) {
      RunFor(300ms);
      ASSERT_NE(WriteToFirstPrimary(), kOk);
    }
  }

  void ExpectWritesFor(Duration duration) {
    for (const Duration end = GetElapsedTime() + duration; GetElapsedTime() < end; RunFor(200ms)) {
      const Duration start = GetElapsedTime();
      ASSERT_EQ(WriteToFirstPrimary(), kOk);
      ASSERT_LT(GetElapsedTime() - start, 100ms);
    }
  }

  // Separates them from etcd and the second replica. They keep serving.
  void SeparatePrimaryAndFirstReplica(bool reaches_other_nodes) {
    if (reaches_other_nodes) {
      // Until the announcement, these nodes renew the lease.
      for (SimulatedNode* node : {primary, replicas[0]}) {
        BlockLinks(*node, *replicas[1]);
        metadata().SetReachable(node->machine(), false);
      }
      ASSERT_NO_FATAL_FAILURE(ExpectWritesFor(1min));
      for (SimulatedNode& node : nodes()) node.machine().SetTurnObserver([] {});
    } else {
      CutOff({primary, replicas[0]});
      ASSERT_NO_FATAL_FAILURE(ExpectWritesFor(3s));
    }
  }

  std::string RunDryRun(const SimulatedNode& seed) {
    return simulation()
        .RunTask(client_machine(), CallAdminCommand(client_machine(), seed.GetSeedEndpoint(),
                                                    {"recover-shard", "0"}, 20s))
        .error()
        .message;
  }

  // Returns the reply, or the refusal of the dry run or of the recovery.
  Result<std::string> RecoverFrom(const SimulatedNode& survivor) {
    std::vector<std::string> arguments = {"recover-shard", "0", "from-node", survivor.name()};
    const auto request_recovery = [&] {
      return simulation().RunTask(
          client_machine(),
          CallAdminCommand(client_machine(), spares[0]->GetSeedEndpoint(), arguments, 20s));
    };
    Result<std::string> reply = request_recovery();
    if (!reply.error().message.contains("With --accept-data-loss")) return reply;
    arguments.emplace_back("accept-data-loss");
    for (reply = request_recovery();
         !reply && reply.error().code == ErrorCode::kInProgress && GetElapsedTime() < 5min;
         reply = request_recovery()) {
      RunFor(1s);
    }
    return reply;
  }

  void ExpectRecoveryIsRefused(const SimulatedNode& survivor) {
    const Result<std::string> reply = RecoverFrom(survivor);
    ASSERT_FALSE(reply);
    EXPECT_THAT(reply.error().message, HasSubstr("enough to keep serving"));
    EXPECT_EQ(GetShard(kShard).recovery_epoch, Epoch{});
  }

  void DeclareDiskLost(const SimulatedNode& node, const SimulatedNode& seed) {
    ASSERT_TRUE(simulation().RunTask(client_machine(),
                                     CallAdminCommand(client_machine(), seed.GetSeedEndpoint(),
                                                      {"disk-lost", node.name()}, 20s)));
    RunFor(1s);
  }

  // The recovery is refused until the voter `unaware` has learned of it, and then begins.
  void RecoverOnceInformed(const SimulatedNode& survivor, const SimulatedNode& unaware) {
    ASSERT_NO_FATAL_FAILURE(ExpectRecoveryIsRefused(survivor));
    metadata().SetReachable(unaware.machine(), true);
    RunFor(15s);
    metadata().SetReachable(unaware.machine(), false);
    const Result<std::string> reply = RecoverFrom(survivor);
    ASSERT_TRUE(reply) << reply.error().message;
  }

  SimulatedNode* primary;
  std::vector<SimulatedNode*> replicas;
  std::vector<SimulatedNode*> spares;

 private:
  std::string CallEndpoint(const Endpoint& endpoint, std::vector<std::string_view> command) {
    return simulation()
        .RunTask(client_machine(), SendCommand(client_machine(), endpoint, std::move(command)))
        .value_or("no reply");
  }

  Endpoint endpoint_;
  Endpoint replica_endpoint_;
};

TEST(RecoveryFenceScenario, CopiesThatAreCutOffStopServingBeforeTheRecoveryBegins) {
  for (const bool reaches_other_nodes : {false, true}) {
    FenceScenario scenario(fmt::format("powered off, other nodes {}", reaches_other_nodes), 5);
    SimulatedNode& survivor = *scenario.replicas[1];
    ASSERT_NO_FATAL_FAILURE(scenario.SeparatePrimaryAndFirstReplica(reaches_other_nodes));
    ASSERT_EQ(scenario.ReadFromFirstReplica(), R"("1")");
    EXPECT_THAT(scenario.RunDryRun(survivor), HasSubstr("enough to keep serving"));
    scenario.replicas[0]->LosePower();
    scenario.DeclareDiskLost(*scenario.replicas[0], survivor);
    scenario.RecoverShard(kShard, &survivor);
    EXPECT_NE(scenario.primary->FindCopy(kShard)->replicator.role(), ServingRole::kPrimary);
    EXPECT_NE(scenario.ReadFromFirstPrimary(), R"("1")");
    EXPECT_NE(scenario.WriteToFirstPrimary(), kOk);
    scenario.WaitUntil("the survivor serves", [&] {
      return survivor.FindCopy(kShard)->replicator.role() == ServingRole::kPrimary;
    });
  }
}

TEST(RecoveryFenceScenario, CopiesThatAreWronglyDeclaredOffStopServingWithTheirLease) {
  for (const bool reaches_other_nodes : {false, true}) {
    FenceScenario scenario(fmt::format("cut off, other nodes {}", reaches_other_nodes), 5);
    SimulatedNode& survivor = *scenario.replicas[1];
    ASSERT_NO_FATAL_FAILURE(scenario.SeparatePrimaryAndFirstReplica(reaches_other_nodes));
    ASSERT_EQ(scenario.ReadFromFirstReplica(), R"("1")");
    EXPECT_THAT(scenario.RunDryRun(survivor), HasSubstr("enough to keep serving"));
    scenario.DeclareDiskLost(*scenario.primary, survivor);
    scenario.RecoverShard(kShard, &survivor);
    scenario.RunFor(kServingLeaseDuration + 5s);
    EXPECT_NE(scenario.primary->FindCopy(kShard)->replicator.role(), ServingRole::kPrimary);
    EXPECT_NE(scenario.WriteToFirstPrimary(), kOk);
    EXPECT_NE(scenario.ReadFromFirstReplica(), R"("1")");
    scenario.WaitUntil("the survivor serves", [&] {
      return survivor.FindCopy(kShard)->replicator.role() == ServingRole::kPrimary;
    });
  }
}

// Their clocks stand still, so their lease outlasts any wait.
TEST(RecoveryFenceScenario, RecoveryIsRefusedWhileTwoVotersArePaused) {
  FenceScenario scenario("paused machines", 5);
  SimulatedNode& survivor = *scenario.replicas[1];
  scenario.RunFor(2s);
  scenario.CutOff({scenario.primary, scenario.replicas[0]});
  for (SimulatedNode* node : {scenario.primary, scenario.replicas[0]}) {
    node->machine().Pause(/*stop_clock=*/true);
  }
  scenario.RunFor(2 * kServingLeaseDuration);
  ASSERT_NO_FATAL_FAILURE(scenario.ExpectRecoveryIsRefused(survivor));

  scenario.primary->LosePower();
  scenario.DeclareDiskLost(*scenario.primary, survivor);
  ASSERT_TRUE(scenario.RecoverFrom(survivor));
  scenario.replicas[0]->machine().Resume();
  scenario.ExpectFirstReplicaRefusesWrites();
}

// Such a primary has no lease.
TEST(RecoveryFenceScenario, RecoveryIsRefusedWhileTwoVotersAreCutOffDuringAnUpgrade) {
  FenceScenario scenario("cut off below format level 5", 5, kVersion04FormatLevel);
  scenario.CutOff({scenario.primary, scenario.replicas[0]});
  ASSERT_NO_FATAL_FAILURE(scenario.ExpectWritesFor(3s));
  scenario.ExpectRecoveryIsRefused(*scenario.replicas[1]);
}

TEST(RecoveryFenceScenario, VoterThatIsCutOffFromEtcdDoesNotRejoinTheSilentPrimary) {
  FenceScenario scenario("only the primary is silent", 5);
  SimulatedNode& unaware = *scenario.replicas[0];
  SimulatedNode& survivor = *scenario.replicas[1];
  ASSERT_EQ(scenario.WriteToFirstPrimary(), kOk);
  scenario.RunFor(1s);
  scenario.metadata().SetReachable(unaware.machine(), false);
  survivor.Crash();
  scenario.CutOff({scenario.primary});
  scenario.BlockLinks(survivor, unaware);
  survivor.Start();
  scenario.RunFor(3s);
  ASSERT_NO_FATAL_FAILURE(scenario.RecoverOnceInformed(survivor, unaware));
  scenario.UnblockLinks(*scenario.primary, unaware);
  for (int attempt = 0; attempt < 10; ++attempt) {
    scenario.RunFor(300ms);
    ASSERT_NE(scenario.WriteToFirstPrimary(), kOk);
  }
}

// The candidate has sealed the primary, and could serve with it without etcd.
TEST(RecoveryFenceScenario, CandidateThatIsCutOffFromEtcdDoesNotServeWithTheSilentPrimary) {
  FenceScenario scenario("the primary falls silent during a handover", 5);
  SimulatedNode& candidate = *scenario.replicas[0];
  SimulatedNode& survivor = *scenario.replicas[1];
  scenario.SubmitAdminCommand({"failover", "0", candidate.name()});
  scenario.RunUntilProbe("failover.sealed", [&](auto&&...) {
    scenario.metadata().SetReachable(candidate.machine(), false);
    scenario.CutOff({scenario.primary});
    scenario.BlockLinks(survivor, candidate);
  });
  survivor.Crash();
  survivor.Start();
  scenario.RunFor(3s);
  ASSERT_NO_FATAL_FAILURE(scenario.RecoverOnceInformed(survivor, candidate));
  scenario.UnblockLinks(*scenario.primary, candidate);
  scenario.ExpectFirstReplicaRefusesWrites();
}

TEST(RecoveryFenceScenario, SilentCandidateDoesNotServeWithAPrimaryThatIsCutOffFromEtcd) {
  FenceScenario scenario("the candidate falls silent after a restart of the other copies", 5);
  SimulatedNode& candidate = *scenario.replicas[0];
  SimulatedNode& survivor = *scenario.replicas[1];
  // The two exchange their promises before their link fails.
  candidate.machine().Pause();
  for (SimulatedNode* node : {scenario.primary, &survivor}) node->Crash();
  for (SimulatedNode* node : {scenario.primary, &survivor}) node->Start();
  scenario.RunFor(1s);
  scenario.BlockLinks(*scenario.primary, survivor);
  candidate.machine().Resume();
  scenario.RunUntilProbe("failover.sealed", [&](SimulatedNode& node) {
    EXPECT_EQ(&node, &candidate);
    scenario.metadata().SetReachable(scenario.primary->machine(), false);
    scenario.CutOff({&candidate});
  });
  scenario.RunFor(3s);
  ASSERT_NO_FATAL_FAILURE(scenario.RecoverOnceInformed(survivor, *scenario.primary));
  scenario.UnblockLinks(*scenario.primary, candidate);
  scenario.ExpectFirstReplicaRefusesWrites();
}

TEST(RecoveryFenceScenario, RecoveryDoesNotWaitForTheLeaseOfAPrimaryThatNoVoterWouldFollow) {
  FenceScenario scenario("the voters know of the recovery", 5);
  for (SimulatedNode* node : scenario.replicas) node->Crash();
  scenario.CutOff({scenario.primary});
  for (SimulatedNode* node : scenario.replicas) node->Start();
  scenario.RunFor(3s);
  const Duration start = scenario.GetElapsedTime();
  scenario.RecoverShard(kShard, scenario.replicas[0]);
  EXPECT_LT(scenario.GetElapsedTime() - start, kServingLeaseDuration / 3);
}

TEST(RecoveryFenceScenario, RecoveryIsRefusedWhileTheSilentNodesCouldKeepServing) {
  FenceScenario scenario("most nodes are cut off", 5);
  SimulatedNode& survivor = *scenario.replicas[1];
  scenario.CutOff({scenario.primary, scenario.replicas[0], scenario.spares[0]});
  ASSERT_NO_FATAL_FAILURE(scenario.ExpectWritesFor(1min));
  EXPECT_THAT(scenario.RunDryRun(survivor), HasSubstr("enough to keep serving"));

  scenario.primary->LosePower();
  scenario.DeclareDiskLost(*scenario.primary, survivor);
  const Duration start = scenario.GetElapsedTime();
  scenario.RecoverShard(kShard, &survivor);
  EXPECT_LT(scenario.GetElapsedTime() - start, kServingLeaseDuration);
}

// It would start from the records of the two silent nodes, and renew their lease.
TEST(RecoveryFenceScenario, RecoveryIsRefusedWhileAStoppedNodeWouldCompleteTheSilentMajority) {
  FenceScenario scenario("a third node starts without etcd", 5);
  SimulatedNode& survivor = *scenario.replicas[1];
  scenario.RunFor(2s);
  scenario.spares[0]->Crash();
  scenario.CutOff({scenario.primary, scenario.replicas[0]});
  scenario.RunFor(3s);
  EXPECT_THAT(scenario.RunDryRun(survivor), HasSubstr("enough to keep serving"));

  scenario.simulation().network().HealLinks();
  scenario.CutOff({scenario.primary, scenario.replicas[0], scenario.spares[0]});
  scenario.RunFor(2 * kServingLeaseDuration);
  scenario.spares[0]->Start();
  scenario.RunFor(15s);
  EXPECT_EQ(scenario.WriteToFirstPrimary(), kOk);
}

// The stopped voter would ask only the silent primary and the witness for its promise.
TEST(RecoveryFenceScenario, RecoveryIsRefusedWhileAStoppedVoterCouldRejoinTheSilentPrimary) {
  FenceScenario scenario("the witness is cut off from etcd", 5);
  SimulatedNode& voter = *scenario.replicas[0];
  SimulatedNode& witness = *scenario.replicas[1];
  scenario.BlockLinks(*scenario.primary, witness);
  scenario.WaitUntil("the demotion", [&] { return scenario.GetShard(kShard).witness != CopyId{}; });
  scenario.RunFor(2s);
  voter.Crash();
  scenario.InjectFault(FaultKind::kEtcdUnreachable, witness, 1min);
  scenario.CutOff({scenario.primary});
  scenario.ExpectRecoveryIsRefused(witness);
}

// A copy that its process reopens keeps its promise, so it asks neither etcd nor the survivor.
TEST(RecoveryFenceScenario, VoterThatReopensWithoutEtcdDoesNotRejoinTheSilentPrimary) {
  FenceScenario scenario("a closed voter is cut off from etcd", 5);
  SimulatedNode& voter = *scenario.replicas[0];
  SimulatedNode& survivor = *scenario.replicas[1];
  scenario.metadata().SetAvailable(false);
  // The delay of the reopening grows to 10 s.
  for (int failure_count = 0; failure_count < 8; ++failure_count) {
    scenario.WaitUntil("the copy is open", [&] { return voter.FindCopy(kShard) != nullptr; });
    voter.FindCopy(kShard)->store.context().report_failure({ErrorCode::kInternal, "injected"});
    scenario.WaitUntil("the copy is closed", [&] { return voter.FindCopy(kShard) == nullptr; });
  }
  scenario.metadata().SetReachable(voter.machine(), false);
  scenario.CutOff({scenario.primary});
  scenario.BlockLinks(voter, survivor);
  scenario.metadata().SetAvailable(true);
  scenario.RunFor(3s);
  ASSERT_NO_FATAL_FAILURE(scenario.RecoverOnceInformed(survivor, voter));
  scenario.UnblockLinks(*scenario.primary, voter);
  scenario.ExpectFirstPrimaryRefusesWrites();
}

TEST(RecoveryFenceScenario, RecoveryIsRefusedWhileAMemberHearsThePrimary) {
  FenceScenario scenario("only the seed is cut off", 5);
  SimulatedNode& seed = *scenario.spares[0];
  scenario.BlockLinks(seed, *scenario.primary);
  scenario.BlockLinks(seed, *scenario.replicas[0]);
  EXPECT_THAT(scenario.RunDryRun(seed), HasSubstr("still hears a primary"));
  scenario.ExpectWritesFor(1s);
}

TEST(RecoveryFenceScenario, ShardServesThroughALongOutageOfEtcd) {
  // With most nodes down but all members up, and with one of three nodes down.
  for (const uint32_t node_count : {7, 3}) {
    FenceScenario scenario(fmt::format("outage of etcd, {} nodes", node_count), node_count);
    scenario.metadata().SetAvailable(false);
    for (SimulatedNode* node :
         node_count == 3 ? std::vector{scenario.replicas[0]} : scenario.spares) {
      node->LosePower();
    }
    scenario.RunFor(1s);
    scenario.ExpectWritesFor(5min);
  }
}

TEST(RecoveryFenceScenario, ShardWithAMemberDownServesBesideEtcdAlone) {
  FenceScenario scenario("most nodes are down", 7);
  scenario.spares.push_back(scenario.replicas[0]);
  for (SimulatedNode* node : scenario.spares) node->LosePower();
  scenario.RunFor(1s);
  scenario.ExpectWritesFor(3min);
}

TEST(RecoveryFenceScenario, EndOfAnUpgradeInterruptsNoShardThatLacksAMember) {
  FenceScenario scenario("first lease", 4, kVersion04FormatLevel);
  scenario.replicas[0]->Crash();
  scenario.RunFor(2 * kServingLeaseDuration);
  ClusterRecord cluster = scenario.GetView().cluster.value();
  cluster.min_format_level = kVersion05FormatLevel;
  ASSERT_TRUE(
      scenario.metadata().Commit({.writes = {{GetRecordKey(cluster), EncodeRecord(cluster)}}}));
  scenario.ExpectWritesFor(3s);
  EXPECT_GT(scenario.GetShard(kShard).node_count, 0);
}

TEST(RecoveryFenceScenario, PrimaryServesAgainOnceItsLeaseIsRenewed) {
  FenceScenario scenario("expired lease", 5);
  scenario.metadata().SetAvailable(false);
  for (SimulatedNode* node : {scenario.replicas[0], scenario.spares[0], scenario.spares[1]}) {
    node->machine().Pause();
  }
  scenario.RunFor(kServingLeaseDuration + 1s);
  EXPECT_THAT(scenario.WriteToFirstPrimary(), HasSubstr("TRYAGAIN"));
  scenario.spares[0]->machine().Resume();
  scenario.RunFor(6s);
  EXPECT_EQ(scenario.WriteToFirstPrimary(), kOk);
}

}  // namespace
}  // namespace pinkv
