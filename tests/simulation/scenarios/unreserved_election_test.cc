// Elections, handovers and restarts while etcd is down, slow or out of the voters' reach.
#include <gmock/gmock.h>

#include <algorithm>
#include <string>
#include <vector>

#include "cluster/metadata/json.h"
#include "node/admin/admin_client.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr ShardId kShard{0};
constexpr std::string_view kOk = R"("OK")";

class OutageScenario : public Scenario {
 public:
  explicit OutageScenario(std::string_view name, uint32_t node_count = 5)
      : Scenario(name, {.node_count = node_count, .shard_count = 1}),
        first_primary(&GetPrimaryNode(kShard)) {
    for (SimulatedNode& node : nodes()) {
      if (&node != first_primary) (node.FindCopy(kShard) ? replicas : spares).push_back(&node);
    }
    CallPrimary({"SET", "cart", "old"});
    RunFor(1s);
  }

  static bool HasRole(const SimulatedNode& node, ServingRole role) {
    const ServedCopy* copy = node.FindCopy(kShard);
    return copy != nullptr && copy->replicator.role() == role;
  }

  // The serving primary of the highest epoch, if that is not on `excluded`.
  SimulatedNode* FindPrimary(const SimulatedNode* excluded = nullptr) {
    SimulatedNode* primary = nullptr;
    for (SimulatedNode& node : nodes()) {
      if (&node == excluded || !HasRole(node, ServingRole::kPrimary)) continue;
      if (primary == nullptr || GetEpoch(node) > GetEpoch(*primary)) primary = &node;
    }
    return primary;
  }

  SimulatedNode& WaitForSuccessor(const SimulatedNode& previous, Duration timeout = 1s) {
    WaitUntil("another primary serves", [&] { return FindPrimary(&previous) != nullptr; }, timeout);
    return *FindPrimary(&previous);
  }

  static Epoch GetEpoch(const SimulatedNode& node) {
    return node.FindCopy(kShard)->replicator.epoch();
  }
  SimulatedNode& GetOtherReplica(const SimulatedNode& node) {
    return *replicas.at(replicas[0] == &node ? 1 : 0);
  }
  Endpoint GetClientEndpoint(const SimulatedNode& node) {
    return std::ranges::find(GetShard(kShard).members, node.name(), &Member::node)
        ->GetClientEndpoint();
  }

  std::string CallEndpoint(const Endpoint& endpoint, std::vector<std::string_view> command) {
    return simulation()
        .RunTask(client_machine(), SendCommand(client_machine(), endpoint, std::move(command)))
        .value_or("no reply");
  }

  // Cuts `group` off from the other nodes, but not from the clients or from etcd.
  void SeparateNodes(const std::vector<SimulatedNode*>& group) {
    for (SimulatedNode& other : nodes()) {
      if (std::ranges::count(group, &other) > 0) continue;
      for (const SimulatedNode* node : group) {
        simulation().network().BlockLink(node->name(), other.name());
        simulation().network().BlockLink(other.name(), node->name());
      }
    }
  }

  void SetReplicasReachEtcd(bool is_reachable) {
    for (SimulatedNode* node : replicas) metadata().SetReachable(node->machine(), is_reachable);
  }

  SimulatedNode* first_primary;
  std::vector<SimulatedNode*> replicas;
  std::vector<SimulatedNode*> spares;
};

TEST(UnreservedElectionScenario, StatusReportsThePrimaryThatEtcdLacks) {
  OutageScenario scenario("status without etcd");
  scenario.metadata().SetAvailable(false);
  scenario.InjectFault(FaultKind::kCrash, *scenario.first_primary, 1h);
  const SimulatedNode& successor = scenario.WaitForSuccessor(*scenario.first_primary);
  scenario.RunFor(1s);
  const Json shard = Json::parse(scenario.RunAdminCommand({"status"})).at("shards").at(0);
  EXPECT_EQ(shard.at("serving"), true) << shard;
  EXPECT_EQ(shard.at("epoch"), OutageScenario::GetEpoch(successor).value);
  EXPECT_THAT(shard.at("detail").get<std::string>(), HasSubstr("etcd does not have epoch"));
  for (const Json& copy : shard.at("copies")) {
    EXPECT_EQ(copy.at("role") == "primary", copy.at("node") == successor.name()) << copy;
  }
}

TEST(UnreservedElectionScenario, EveryNodeNamesTheSuccessorWithinASecond) {
  for (const FaultKind etcd_fault : {FaultKind::kEtcdOutage, FaultKind::kSlowEtcd}) {
    for (const FaultKind kind : {FaultKind::kCrash, FaultKind::kPowerLoss, FaultKind::kPause}) {
      OutageScenario scenario(fmt::format("{} during {}", GetName(kind), GetName(etcd_fault)));
      scenario.StartLoad();
      SimulatedNode& failed = *scenario.first_primary;
      scenario.InjectFault(etcd_fault, failed, 1h);
      scenario.RunFor(5s);
      scenario.InjectFault(kind, failed, 1h);
      scenario.RunFor(1s);
      SimulatedNode* successor = scenario.FindPrimary(&failed);
      ASSERT_NE(successor, nullptr) << scenario.DescribeState();
      for (const SimulatedNode& node : scenario.nodes()) {
        if (&node == &failed) continue;
        EXPECT_THAT(scenario.CallEndpoint(node.GetSeedEndpoint(), {"GET", "cart"}),
                    HasSubstr(scenario.GetClientEndpoint(*successor).ToString()));
        const std::string slots =
            scenario.CallEndpoint(node.GetSeedEndpoint(), {"CLUSTER", "SLOTS"});
        EXPECT_THAT(slots, HasSubstr(fmt::format("16383, [\"{}\"", successor->name())));
        EXPECT_THAT(slots, HasSubstr(scenario.GetOtherReplica(*successor).name()));
        EXPECT_THAT(slots, Not(HasSubstr(failed.name())));
      }
      EXPECT_EQ(scenario.CallCopy(*successor, kShard, {"GET", "cart"}), R"("old")");
      scenario.metadata().faults() = scenario.options().metadata;
      scenario.metadata().SetAvailable(true);
      scenario.RunFor(20s);
      EXPECT_EQ(&scenario.GetPrimaryNode(kShard), successor);
      EXPECT_FALSE(scenario.GetShard(kShard).HasVoterOn(failed.name()));
    }
  }
}

TEST(UnreservedElectionScenario, PrimariesSucceedEachOtherForMinutes) {
  OutageScenario scenario("a series of failovers", 3);
  scenario.StartLoad();
  scenario.InjectFault(FaultKind::kEtcdOutage, *scenario.first_primary, 1h);
  SimulatedNode* primary = scenario.first_primary;
  for (int count = 0; count < 6; ++count) {
    scenario.InjectFault(count % 2 == 0 ? FaultKind::kPause : FaultKind::kIsolation, *primary,
                         count == 3 ? 70s : 3s);
    primary = &scenario.WaitForSuccessor(*primary);
    scenario.RunFor(count == 3 ? 68s : 1s);
    ASSERT_EQ(scenario.CallCopy(*primary, kShard, {"INCR", "count"}), std::to_string(count + 1));
    scenario.RunFor(8s);
  }
  scenario.HealAndCheckConvergence();
}

TEST(UnreservedElectionScenario, StoppingPrimaryHandsOverWithoutAnUnknownOutcome) {
  OutageScenario scenario("shutdown without etcd");
  scenario.StartLoad();
  scenario.InjectFault(FaultKind::kEtcdOutage, *scenario.first_primary, 1h);
  scenario.InjectFault(FaultKind::kShutdown, *scenario.first_primary, 0s);
  scenario.WaitForSuccessor(*scenario.first_primary, 2s);
  EXPECT_TRUE(scenario.first_primary->is_stopping());
  scenario.RunFor(100ms);
  EXPECT_EQ(scenario.traffic().counters().unanswered_count, 0);
  scenario.HealAndCheckConvergence();
}

// Nothing that the first primary, the restarted voter or etcd has shows the election.
TEST(UnreservedElectionScenario, VoterWithAnOldDiskDoesNotRejoinTheDeposedPrimary) {
  OutageScenario scenario("forgotten election");
  SimulatedNode& deposed = *scenario.first_primary;
  for (SimulatedNode* node : scenario.replicas) scenario.faults().SaveSnapshot(*node);
  scenario.SetReplicasReachEtcd(false);
  scenario.SeparateNodes({&deposed});
  SimulatedNode& successor = scenario.WaitForSuccessor(deposed);
  SimulatedNode& voter = scenario.GetOtherReplica(successor);
  ASSERT_EQ(scenario.CallCopy(successor, kShard, {"SET", "cart", "new"}), kOk);

  successor.machine().Pause();
  scenario.InjectFault(FaultKind::kRolledBackDisk, voter, 0s);
  scenario.metadata().SetReachable(voter.machine(), true);
  scenario.simulation().network().HealLinks();
  scenario.SeparateNodes({&successor});
  scenario.RunFor(10s);
  EXPECT_THAT(scenario.CallEndpoint(scenario.GetClientEndpoint(deposed), {"GET", "cart"}),
              Not(HasSubstr("old")));
  EXPECT_THAT(voter.FindCopy(kShard)->replicator.GetStatus().detail,
              HasSubstr(fmt::format("pinkv drain-node {} --disk-lost", successor.name())));

  scenario.simulation().network().HealLinks();
  scenario.SetReplicasReachEtcd(true);
  successor.machine().Resume();
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("new")");
}

// The voter has restored its promise, but the only other copy of the write is silent again.
TEST(UnreservedElectionScenario, DeposedPrimaryAndAnUntrustedVoterDoNotElect) {
  OutageScenario scenario("election that covers only the first primary");
  SimulatedNode& deposed = *scenario.first_primary;
  for (SimulatedNode* node : scenario.replicas) scenario.faults().SaveSnapshot(*node);
  scenario.SetReplicasReachEtcd(false);
  scenario.SeparateNodes({&deposed});
  SimulatedNode& successor = scenario.WaitForSuccessor(deposed);
  SimulatedNode& voter = scenario.GetOtherReplica(successor);
  ASSERT_EQ(scenario.CallCopy(successor, kShard, {"SET", "cart", "new"}), kOk);

  scenario.InjectFault(FaultKind::kRolledBackDisk, voter, 0s);
  scenario.metadata().SetReachable(voter.machine(), true);
  scenario.RunFor(3s);
  successor.machine().Pause();
  scenario.simulation().network().HealLinks();
  scenario.SeparateNodes({&successor});
  scenario.RunFor(10s);
  ASSERT_EQ(scenario.GetEpoch(voter), scenario.GetEpoch(successor));
  EXPECT_EQ(scenario.FindPrimary(&successor), nullptr);

  scenario.simulation().network().HealLinks();
  scenario.SetReplicasReachEtcd(true);
  successor.machine().Resume();
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("new")");
}

// The replicas have not seen the promotion in etcd, and only the new voter has the write.
TEST(UnreservedElectionScenario, VotersDoNotElectPastALoggedPromotion) {
  // With nine nodes, retiring one logs no new node count.
  OutageScenario scenario("outdated voters", 9);
  SimulatedNode& promoted = *scenario.spares[0];
  SimulatedNode& primary = *scenario.first_primary;
  scenario.SubmitAdminCommand({"replace-node", scenario.replicas[0]->name(), promoted.name()});
  scenario.RunUntilProbe("membership.swapping", [&](SimulatedNode&) {
    scenario.SetReplicasReachEtcd(false);
    scenario.SeparateNodes({&primary, &promoted});
  });
  scenario.WaitUntil("the promotion",
                     [&] { return scenario.GetShard(kShard).HasVoterOn(promoted.name()); });
  ASSERT_EQ(scenario.CallPrimary({"SET", "cart", "new"}), kOk);
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.FindPrimary(&primary), nullptr);
  scenario.simulation().network().HealLinks();
  scenario.SetReplicasReachEtcd(true);
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("new")");
}

TEST(UnreservedElectionScenario, VotersThatReachNeitherEtcdNorMostNodesRaiseNoPromise) {
  OutageScenario scenario("two of five nodes");
  const Epoch epoch = scenario.GetShard(kShard).epoch;
  scenario.SetReplicasReachEtcd(false);
  scenario.SeparateNodes(scenario.replicas);
  scenario.RunFor(1min);
  for (const SimulatedNode* node : scenario.replicas) EXPECT_EQ(scenario.GetEpoch(*node), epoch);
}

void ExpectRecoveryStopsUnknownSuccessor(bool is_declaration_wrong) {
  OutageScenario scenario("recovery beside an unreserved primary");
  SimulatedNode& survivor = *scenario.first_primary;
  scenario.SetReplicasReachEtcd(false);
  for (const SimulatedNode* node : scenario.replicas) {
    scenario.simulation().network().BlockLink(survivor.name(), node->name());
    scenario.simulation().network().BlockLink(node->name(), survivor.name());
  }
  SimulatedNode& successor = scenario.WaitForSuccessor(survivor);
  const Endpoint endpoint = scenario.GetClientEndpoint(successor);
  ASSERT_EQ(scenario.CallEndpoint(endpoint, {"SET", "cart", "abandoned"}), kOk);
  // The recovery abandons what the successor has committed.
  for (SimulatedNode& node : scenario.nodes()) node.machine().SetTurnObserver([] {});
  scenario.RunFor(3s);
  const Endpoint seed = survivor.GetSeedEndpoint();
  EXPECT_THAT(scenario.CallEndpoint(seed, {"PINKV", "recover-shard", "0"}),
              HasSubstr("enough to keep serving"));
  SimulatedNode& follower = *scenario.replicas[scenario.replicas[0] == &successor ? 1 : 0];
  if (!is_declaration_wrong) follower.LosePower();
  scenario.CallEndpoint(
      seed, {"PINKV", "disk-lost", (is_declaration_wrong ? successor : follower).name()});
  scenario.RunFor(100ms);
  EXPECT_THAT(scenario.RecoverShard(kShard, &survivor), HasSubstr("are lost"));
  // After a wrong declaration, only the end of its lease stops the successor.
  if (is_declaration_wrong) scenario.RunFor(35s);
  EXPECT_NE(scenario.CallEndpoint(endpoint, {"SET", "cart", "abandoned"}), kOk);
  EXPECT_GT(scenario.GetShard(kShard).recovery_epoch, scenario.GetEpoch(successor));

  scenario.WaitUntil("the survivor serves", [&] { return scenario.FindPrimary() == &survivor; });
  scenario.simulation().network().HealLinks();
  scenario.SetReplicasReachEtcd(true);
  if (!is_declaration_wrong) follower.Start();
  scenario.WaitUntilSettled();
  EXPECT_EQ(scenario.CallPrimary({"GET", "cart"}), R"("old")");
}

TEST(UnreservedElectionScenario, RecoveryOfTheFirstPrimaryStopsItsUnknownSuccessor) {
  ExpectRecoveryStopsUnknownSuccessor(/*is_declaration_wrong=*/false);
}

TEST(UnreservedElectionScenario, UnknownSuccessorThatIsWronglyDeclaredOffStopsWithItsLease) {
  ExpectRecoveryStopsUnknownSuccessor(/*is_declaration_wrong=*/true);
}

// The candidate raises only its own promise, which etcd does not show to the primary.
TEST(UnreservedElectionScenario, PrimarySupersedesThePromiseOfAFailedCandidate) {
  OutageScenario scenario("failed candidate");
  scenario.InjectFault(FaultKind::kEtcdOutage, *scenario.first_primary, 1h);
  scenario.SeparateNodes({scenario.first_primary});
  SimulatedNode* candidate = nullptr;
  scenario.RunUntilProbe("failover.standing_unreserved", [&](SimulatedNode& node) {
    candidate = &node;
    scenario.simulation().network().HealLinks();
    scenario.SeparateNodes({&node});
  });
  scenario.RunFor(5s);
  ASSERT_GT(scenario.GetEpoch(*candidate), scenario.GetEpoch(*scenario.first_primary));
  scenario.simulation().network().HealLinks();
  scenario.WaitUntil(
      "the candidate is a replica",
      [&] { return scenario.HasRole(*candidate, ServingRole::kReplica); }, 8s);
  scenario.HealAndCheckConvergence();
}

// The outdated copy's newest membership is that of the epoch which etcd does not have.
TEST(UnreservedElectionScenario, OutdatedVoterOfAnUnpublishedEpochStillCountsForAQuorum) {
  ClusterOptions options{.node_count = 3, .shard_count = 1};
  options.node.lease_cap_bytes = 64 * kKiB;
  Scenario scenario("succession in an unpublished epoch", options);
  SimulatedNode& outdated = scenario.GetPrimaryNode(kShard);
  scenario.metadata().SetAvailable(false);
  scenario.InjectFault(FaultKind::kPause, outdated, 2s);
  SimulatedNode* primary = nullptr;
  scenario.RunUntilProbe("failover.serving", [&](SimulatedNode& node) { primary = &node; });
  scenario.RunFor(4s);
  scenario.InjectFault(FaultKind::kCrash, outdated, 8s);
  for (int index = 0; index < 20; ++index) {
    scenario.RunFor(300ms);
    scenario.CallCopy(*primary, kShard, {"SET", "key", std::string(60 * kKiB, 'x')});
  }
  scenario.RunFor(15s);
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node != primary && &node != &outdated)
      scenario.InjectFault(FaultKind::kEmptyDisk, node, 0s);
  }
  scenario.RunFor(20s);
  EXPECT_EQ(scenario.GetProbeCount("node.copy_outdated"), 0);
  // The primary learns last that etcd is back, when it has no other voter left.
  scenario.metadata().SetReachable(primary->machine(), false);
  scenario.metadata().SetAvailable(true);
  scenario.WaitUntil("the successor counts",
                     [&] { return scenario.GetProbeCount("membership.succeeded") == 1; });
  scenario.metadata().SetReachable(primary->machine(), true);
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.CallPrimary({"STRLEN", "key"}), std::to_string(60 * kKiB));
}

// Bug 380: the closed copy's log has the record of an epoch whose primary has lost its disk.
TEST(UnreservedElectionScenario, OutdatedVoterIsSucceededAfterTheLossOfAnUnpublishedPrimary) {
  ClusterOptions options{.node_count = 3, .shard_count = 1};
  options.node.lease_cap_bytes = 64 * kKiB;
  Scenario scenario("succession after an unpublished primary", options);
  SimulatedNode& outdated = scenario.GetPrimaryNode(kShard);
  scenario.metadata().SetAvailable(false);
  scenario.InjectFault(FaultKind::kPause, outdated, 2s);
  SimulatedNode* primary = nullptr;
  scenario.RunUntilProbe("failover.serving", [&](SimulatedNode& node) { primary = &node; });
  scenario.RunFor(4s);
  outdated.Crash();
  for (int index = 0; index < 20; ++index) {
    scenario.RunFor(300ms);
    scenario.CallCopy(*primary, kShard, {"SET", "key", std::string(60 * kKiB, 'x')});
  }
  scenario.InjectFault(FaultKind::kEmptyDisk, *primary, 0s);
  outdated.Start();
  scenario.metadata().SetAvailable(true);
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.GetProbeCount("membership.succeeded"), 1);
  EXPECT_EQ(scenario.CallPrimary({"STRLEN", "key"}), std::to_string(60 * kKiB));
}

TEST(UnreservedElectionScenario, SuccessorThatAloneLacksEtcdHandsOver) {
  OutageScenario scenario("successor without etcd");
  scenario.InjectFault(FaultKind::kPowerLoss, *scenario.first_primary, 1h);
  SimulatedNode* successor = nullptr;
  scenario.RunUntilProbe("failover.sealed", [&](SimulatedNode& node) {
    successor = &node;
    scenario.metadata().SetReachable(node.machine(), false);
  });
  EXPECT_EQ(&scenario.WaitForSuccessor(*scenario.first_primary), successor);
  scenario.StartLoad();
  scenario.WaitUntil(
      "etcd names the other voter",
      [&] { return &scenario.GetPrimaryNode(kShard) == &scenario.GetOtherReplica(*successor); },
      1min);
  scenario.RunFor(1s);
  EXPECT_EQ(scenario.GetProbeCount("handover.refused"), 0);
}

TEST(UnreservedElectionScenario, NodesRestartInTurnAndHandOverEachTime) {
  OutageScenario scenario("rolling restart without etcd");
  scenario.StartLoad();
  scenario.InjectFault(FaultKind::kEtcdOutage, *scenario.first_primary, 1h);
  for (int count = 0; count < 4; ++count) {
    SimulatedNode& primary = *scenario.FindPrimary();
    scenario.InjectFault(FaultKind::kShutdown, primary, 0s);
    scenario.WaitForSuccessor(primary, 2s);
    EXPECT_TRUE(primary.is_stopping());
    scenario.WaitUntil("the node has stopped", [&] { return !primary.is_stopping(); });
    scenario.WaitUntil("its copy is a replica",
                       [&] { return scenario.HasRole(primary, ServingRole::kReplica); });
    scenario.RunFor(2s);
  }
  scenario.HealAndCheckConvergence();
}

TEST(UnreservedElectionScenario, NodeRefusesAnAnnouncementFromAnotherClusterOrEpoch) {
  OutageScenario scenario("foreign announcements");
  const SimulatedNode& node = *scenario.spares[0];
  const auto announce = [&](std::string json) {
    const Result<std::string> reply = scenario.simulation().RunTask(
        scenario.client_machine(),
        CallAdminCommand(scenario.client_machine(), node.GetSeedEndpoint(),
                         {"announce-primary", std::move(json)}, 1s));
    return reply.has_value();
  };
  const auto make_json = [&](uint64_t cluster_id, Epoch epoch) {
    return fmt::format(R"({{"cluster_id":{},"shard":0,"epoch":{},"primary":{},"replicas":[]}})",
                       cluster_id, epoch, FormatJson(scenario.replicas[0]->FindCopy(kShard)->id));
  };
  const uint64_t cluster_id = scenario.GetView().cluster->cluster_id;
  const Epoch epoch = scenario.GetShard(kShard).epoch;
  EXPECT_FALSE(announce("{"));
  EXPECT_FALSE(announce(make_json(cluster_id + 1, {epoch.value + 1})));
  EXPECT_TRUE(announce(make_json(cluster_id, epoch)));
  EXPECT_THAT(scenario.CallEndpoint(node.GetSeedEndpoint(), {"GET", "cart"}),
              HasSubstr(scenario.GetClientEndpoint(*scenario.first_primary).ToString()));
}

}  // namespace
}  // namespace pinkv
