// Nodes that reach etcd, but not all of their peers.
#include <gmock/gmock.h>

#include "cluster/placement/plan_step.h"
#include "node/admin/node_report.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using NodeNames = std::set<std::string>;

constexpr Duration kRepairDelay = 10s;
constexpr int kMaxCopiesPerNode = 8;

enum class LinkFault { kDropAll, kDropSent, kDropReceived, kRejectOutgoing, kRejectIncoming };

class LivenessScenario : public Scenario {
 public:
  LivenessScenario(std::string_view name, uint32_t node_count, uint32_t shard_count = 3)
      : Scenario(name, MakeOptions(node_count, shard_count)) {}
  LivenessScenario(std::string_view name, ClusterOptions options)
      : Scenario(name, std::move(options)) {}

  // Applies `fault` to the links between `inside` and every other node.
  void Separate(const NodeNames& inside, LinkFault fault) {
    for (const std::string& name : inside) {
      for (const SimulatedNode& other : nodes()) {
        if (!inside.contains(other.name())) BreakLink(name, other.name(), fault);
      }
    }
  }

  void BreakLink(const std::string& name, const std::string& other, LinkFault fault) {
    using enum LinkFault;
    SimulatedNetwork& network = simulation().network();
    if (fault == kDropAll || fault == kDropSent) network.BlockLink(name, other);
    if (fault == kDropAll || fault == kDropReceived) network.BlockLink(other, name);
    if (fault == kRejectOutgoing) network.RejectConnections(name, other);
    if (fault == kRejectIncoming) network.RejectConnections(other, name);
    network.ResetConnections(name, other);
  }

  // Blocks new connections from `from` to the peer ports of `to`. Established ones keep working.
  void BlockNewConnections(const std::string& from, const std::string& to, bool is_silent) {
    const int first_port = GetView().nodes.at(to).record.seed_endpoint.port + kCopyPortOffset + 1;
    std::set<uint16_t> ports;
    for (int index = 0; index < kMaxCopiesPerNode; ++index) ports.insert(first_port + 2 * index);
    simulation().network().BlockPorts(from, to, ports, is_silent);
  }

  void BlockNewInboundConnections(const std::string& name, bool is_silent) {
    for (const SimulatedNode& other : nodes()) {
      if (other.name() != name) BlockNewConnections(other.name(), name, is_silent);
    }
  }

  // Also resets the established connections.
  void BlockPeerPorts(const std::string& from, const std::string& to, bool is_silent) {
    BlockNewConnections(from, to, is_silent);
    simulation().network().ResetConnections(from, to);
  }

  void BlockPeerPortsOfNode(const std::string& name, bool is_inbound, bool is_outbound,
                            bool is_silent) {
    for (const SimulatedNode& other : nodes()) {
      if (other.name() == name) continue;
      if (is_inbound) BlockPeerPorts(other.name(), name, is_silent);
      if (is_outbound) BlockPeerPorts(name, other.name(), is_silent);
    }
  }

  // Each copy that has left a placement, as its node's name.
  std::vector<std::string> ListEvacuatedNodes() {
    std::vector<std::string> names;
    std::map<std::string, std::vector<std::string>> nodes_by_key;
    for (const MetadataEntry& entry : metadata().history()) {
      if (!entry.key.starts_with(kKeyPrefix<PlacementRecord>)) continue;
      const auto placement = DecodeRecord<PlacementRecord>(entry.key, entry.value.value()).value();
      for (const std::string& name : std::exchange(nodes_by_key[entry.key], placement.nodes)) {
        if (!placement.HasNode(name)) names.push_back(name);
      }
    }
    return names;
  }

  void ExpectCondition(const std::string& node, const std::string& condition) {
    const auto report = simulation().RunTask(
        client_machine(), FetchNodeReport(client_machine(), GetView().nodes.at(node).record, {}));
    EXPECT_THAT(report.value().conditions,
                testing::Contains(testing::Field(&ConditionReport::name, condition)));
  }

  void ExpectNoEtcdWrites(Duration duration) {
    const size_t write_count = metadata().history().size();
    RunFor(duration);
    EXPECT_EQ(metadata().history().size(), write_count);
  }

  // Each change of a node's flags in etcd, as "NAME down", "NAME lost" or "NAME up".
  std::vector<std::string> ListFlagChanges() {
    std::vector<std::string> changes;
    std::map<std::string, std::string> states;
    for (const MetadataEntry& entry : metadata().history()) {
      if (!entry.key.starts_with(kKeyPrefix<NodeRecord>)) continue;
      const NodeRecord node = DecodeRecord<NodeRecord>(entry.key, entry.value.value()).value();
      const std::string state = node.is_lost ? "lost" : (node.is_down ? "down" : "up");
      if (std::exchange(states.try_emplace(node.name, "up").first->second, state) != state) {
        changes.push_back(node.name + " " + state);
      }
    }
    return changes;
  }

  void WaitUntilRepaired(const NodeNames& lost_nodes) {
    const auto is_repaired = [&](const auto& entry) {
      return std::ranges::count_if(entry.second.record.members, [&](const Member& member) {
               return member.is_voter && !lost_nodes.contains(member.node);
             }) == kCopiesPerShard;
    };
    WaitUntil(
        "each shard has three voters on the other nodes",
        [&] { return std::ranges::all_of(GetView().shards, is_repaired); }, 6 * kRepairDelay);
  }

  void HealLinksAndCheckConvergence() {
    simulation().network().HealLinks();
    HealAndCheckConvergence();
  }

 private:
  static ClusterOptions MakeOptions(uint32_t node_count, uint32_t shard_count) {
    ClusterOptions options{.node_count = node_count, .shard_count = shard_count};
    options.node.repair_delay = kRepairDelay;
    options.node.checkpoint_interval = 10s;
    return options;
  }
};

TEST(IsolationScenario, NodeThatReachesOnlyEtcdIsRepairedAndMarksNobody) {
  using enum LinkFault;
  for (const LinkFault fault :
       {kDropAll, kDropSent, kDropReceived, kRejectOutgoing, kRejectIncoming}) {
    LivenessScenario scenario(fmt::format("link fault {}", std::to_underlying(fault)), 4);
    scenario.StartLoad();
    scenario.StopClients();
    scenario.Separate({"n1"}, fault);
    scenario.WaitUntilRepaired({"n1"});
    scenario.InjectFault(FaultKind::kCrash, scenario.GetNode("n1"), 1s);
    scenario.RunFor(4 * kRepairDelay);
    EXPECT_THAT(scenario.ListFlagChanges(), ElementsAre("n1 down", "n1 lost"));
    scenario.ExpectCondition("n1", "node_isolated");
    scenario.HealLinksAndCheckConvergence();
    EXPECT_THAT(scenario.ListFlagChanges(), ElementsAre("n1 down", "n1 lost", "n1 up"));
  }
}

// The nodes of the primary and of the two replicas.
std::array<std::string, 3> ListNodesByRole(const ShardRecord& shard) {
  std::vector<Member> members = shard.members;
  std::ranges::partition(members,
                         [&](const Member& member) { return member.copy == shard.primary; });
  return {members.at(0).node, members.at(1).node, members.at(2).node};
}

TEST(IsolationScenario, NodeWithBlockedPeerPortsIsRepairedOnce) {
  for (const auto [is_inbound, is_outbound] :
       {std::pair(true, false), {false, true}, {true, true}}) {
    // With 9 nodes and one shard, most nodes have no copy.
    for (const auto [node_count, shard_count] : {std::pair(4, 3), {9, 1}}) {
      const bool is_silent = node_count == 4;
      LivenessScenario scenario(fmt::format("peer ports among {} nodes, inbound {}, outbound {}",
                                            node_count, is_inbound, is_outbound),
                                node_count, shard_count);
      scenario.StartLoad();
      scenario.StopClients();
      const std::string node = ListNodesByRole(scenario.GetView().shards.begin()->second.record)[0];
      scenario.BlockPeerPortsOfNode(node, is_inbound, is_outbound, is_silent);
      scenario.WaitUntilRepaired({node});
      scenario.InjectFault(FaultKind::kCrash, scenario.GetNode(node), 1s);
      scenario.RunFor(2 * kRepairDelay);
      scenario.ExpectNoEtcdWrites(4 * kRepairDelay);
      scenario.ExpectCondition(node, "node_isolated");
      EXPECT_THAT(scenario.ListEvacuatedNodes(), Each(node));
      scenario.HealLinksAndCheckConvergence();
      scenario.RunFor(kRepairDelay);
      EXPECT_THAT(scenario.ListFlagChanges(),
                  ElementsAre(node + " down", node + " lost", node + " up"));
    }
  }
}

TEST(IsolationScenario, CopyThatOnlyItsPrimaryCannotReachIsRepaired) {
  LivenessScenario scenario("no link between a primary and a replica", 4, 1);
  const auto [primary, replica, other] =
      ListNodesByRole(scenario.GetView().shards.begin()->second.record);
  scenario.BreakLink(primary, replica, LinkFault::kDropAll);
  scenario.RunFor(kRepairDelay);
  EXPECT_THAT(scenario.ListEvacuatedNodes(), IsEmpty());
  scenario.WaitUntilRepaired({replica});
  scenario.RunFor(kRepairDelay);
  scenario.ExpectNoEtcdWrites(4 * kRepairDelay);
  EXPECT_THAT(scenario.ListEvacuatedNodes(), ElementsAre(replica));
  EXPECT_THAT(scenario.ListFlagChanges(), IsEmpty());
  scenario.HealLinksAndCheckConvergence();
}

TEST(IsolationScenario, OneBlockedPeerPortMovesOnlyItsCopy) {
  LivenessScenario scenario("one blocked peer port", 4);
  const ShardRecord shard = scenario.GetView().shards.begin()->second.record;
  const std::string node = ListNodesByRole(shard)[1];
  const uint16_t port = std::ranges::find(shard.members, node, &Member::node)->peer_port;
  for (const SimulatedNode& other : scenario.nodes()) {
    if (other.name() == node) continue;
    scenario.simulation().network().BlockPorts(other.name(), node, {port}, /*is_silent=*/true);
    scenario.simulation().network().ResetConnections(other.name(), node);
  }
  scenario.RunFor(6 * kRepairDelay);
  EXPECT_TRUE(IsShardSettled(scenario.GetView(), shard.id));
  EXPECT_THAT(scenario.ListEvacuatedNodes(), ElementsAre(node));
  EXPECT_THAT(scenario.ListFlagChanges(), IsEmpty());
  scenario.HealLinksAndCheckConvergence();
}

TEST(IsolationScenario, PrimaryThatReachesOneReplicaMovesNoOtherCopy) {
  for (const bool is_inbound : {false, true}) {
    LivenessScenario scenario(fmt::format("a primary reaches one node, inbound {}", is_inbound), 5,
                              1);
    const auto [primary, replica, other] =
        ListNodesByRole(scenario.GetView().shards.begin()->second.record);
    for (const SimulatedNode& node : scenario.nodes()) {
      if (node.name() == primary || node.name() == replica) continue;
      scenario.BlockPeerPorts(primary, node.name(), /*is_silent=*/false);
    }
    scenario.BlockPeerPortsOfNode(primary, is_inbound, /*is_outbound=*/false, /*is_silent=*/true);
    scenario.RunFor(8 * kRepairDelay);
    EXPECT_THAT(scenario.ListEvacuatedNodes(), ElementsAre(primary));
    scenario.WaitUntilRepaired({primary});
    scenario.ExpectNoEtcdWrites(4 * kRepairDelay);
    scenario.HealLinksAndCheckConvergence();
  }
}

TEST(IsolationScenario, UnreachableCopyWithoutAnotherNodeIsReported) {
  LivenessScenario scenario("a blocked peer port and no spare node", 3, 1);
  const auto [primary, replica, other] =
      ListNodesByRole(scenario.GetView().shards.begin()->second.record);
  scenario.BlockPeerPorts(primary, replica, /*is_silent=*/false);
  scenario.RunFor(2 * kRepairDelay);
  scenario.ExpectNoEtcdWrites(4 * kRepairDelay);
  scenario.ExpectCondition(primary, "copy_unreachable");
  scenario.HealLinksAndCheckConvergence();
}

TEST(InboundScenario, PrimaryHandsOverInOneEpoch) {
  for (const bool is_silent : {true, false}) {
    for (const bool is_requested : {true, false}) {
      LivenessScenario scenario(fmt::format("silent {}, requested {}", is_silent, is_requested), 4,
                                1);
      scenario.StartLoad();
      const ShardRecord shard = scenario.GetShard({0});
      const auto [primary, replica, other] = ListNodesByRole(shard);
      scenario.BlockNewInboundConnections(primary, is_silent);
      if (is_requested) scenario.SubmitAdminCommand({"failover", "0", replica});
      scenario.RunFor(is_requested ? 4s : 2 * kRepairDelay);
      EXPECT_NE(scenario.GetShard({0}).primary, shard.primary);
      EXPECT_EQ(scenario.GetShard({0}).reserved_epoch.value, shard.epoch.value + 1);
      scenario.HealLinksAndCheckConvergence();
    }
  }
}

TEST(InboundScenario, SuccessorThatNeedsThePrimaryStartsNoElection) {
  for (const bool is_silent : {true, false}) {
    for (const uint32_t host_count : {2, 3}) {
      LivenessScenario scenario(fmt::format("silent {}, {} hosts", is_silent, host_count),
                                {.node_count = 3, .shard_count = 1, .host_count = host_count});
      // n2 is alone on its host.
      if (scenario.GetPrimaryNode({0}).name() != "n2")
        scenario.RunAdminCommand({"failover", "0", "n2"});
      scenario.WaitUntilSettled();
      if (host_count == 3) scenario.InjectFault(FaultKind::kCrash, scenario.GetNode("n1"), 20s);
      const Epoch epoch = scenario.GetShard({0}).epoch;
      scenario.BlockNewInboundConnections("n2", is_silent);
      scenario.SubmitAdminCommand({"failover", "0", "n0"});
      scenario.RunFor(10s);
      EXPECT_EQ(scenario.GetShard({0}).reserved_epoch.value, epoch.value);
      scenario.HealLinksAndCheckConvergence();
    }
  }
}

TEST(InboundScenario, MigrationDoesNotWaitForAnUnreachableVoter) {
  for (const bool is_silent : {true, false}) {
    // One of the two relays the files to the other.
    for (const size_t replica_index : {1, 2}) {
      LivenessScenario scenario(fmt::format("silent {}, replica {}", is_silent, replica_index),
                                {.node_count = 6});
      scenario.StartLoad();
      const auto nodes = ListNodesByRole(scenario.GetShard(scenario.target_shard()));
      scenario.BlockNewInboundConnections(nodes.at(replica_index), is_silent);
      scenario.RequestMigration();
      scenario.RunFor(12s);
      EXPECT_EQ(scenario.GetOwner(), scenario.target_shard());
      EXPECT_TRUE(scenario.IsHealthy());
      scenario.HealLinksAndCheckConvergence();
    }
  }
}

TEST(InboundScenario, VoterThatCannotConnectToItsPrimaryStagesFromTheOtherVoter) {
  for (const bool is_silent : {true, false}) {
    for (const size_t replica_index : {1, 2}) {
      LivenessScenario scenario(fmt::format("silent {}, replica {}", is_silent, replica_index),
                                {.node_count = 6});
      scenario.StartLoad();
      const auto nodes = ListNodesByRole(scenario.GetShard(scenario.target_shard()));
      scenario.BlockNewConnections(nodes.at(replica_index), nodes.front(), is_silent);
      scenario.RequestMigration();
      scenario.RunFor(25s);
      EXPECT_EQ(scenario.GetOwner(), scenario.target_shard());
      EXPECT_EQ(scenario.GetProbeCount("replication.missing_import"), 0);
      EXPECT_TRUE(scenario.IsHealthy());
      scenario.HealLinksAndCheckConvergence();
    }
  }
}

TEST(InboundScenario, MigrationDoesNotWaitForAVoterThatCannotConnect) {
  for (const bool is_silent : {true, false}) {
    LivenessScenario scenario(fmt::format("a voter cannot connect, silent {}", is_silent),
                              {.node_count = 6});
    scenario.StartLoad();
    const auto [primary, replica, other] =
        ListNodesByRole(scenario.GetShard(scenario.target_shard()));
    scenario.BlockNewConnections(replica, primary, is_silent);
    scenario.BlockNewConnections(replica, other, is_silent);
    scenario.RequestMigration();
    scenario.RunFor(45s);
    EXPECT_EQ(scenario.GetOwner(), scenario.target_shard());
    scenario.HealLinksAndCheckConvergence();
  }
}

TEST(InboundScenario, MigrationReportsAVoterThatCannotStage) {
  for (const bool is_silent : {true, false}) {
    for (const bool is_primary_blocked : {true, false}) {
      LivenessScenario scenario(fmt::format("silent {}, primary {}", is_silent, is_primary_blocked),
                                {.node_count = 6});
      scenario.CallPrimary({"SET", scenario.MakeKey("key"), "value"});
      const auto [primary, replica, other] =
          ListNodesByRole(scenario.GetShard(scenario.target_shard()));
      for (const std::string& node : {primary, replica, other}) {
        if ((node == primary) == is_primary_blocked)
          scenario.BlockNewInboundConnections(node, is_silent);
      }
      scenario.RequestMigration();
      scenario.RunFor(45s);
      EXPECT_THAT(scenario.GetView().operations.rbegin()->second.record.detail,
                  testing::HasSubstr("has not received the imported files"));
      EXPECT_TRUE(scenario.IsHealthy());
      scenario.HealLinksAndCheckConvergence();
      EXPECT_EQ(scenario.GetOwner(), scenario.target_shard());
    }
  }
}

TEST(InboundScenario, VoterThatOnlyItsPrimaryCannotConnectToIsMoved) {
  for (const bool is_silent : {true, false}) {
    LivenessScenario scenario(fmt::format("unreachable voter, silent {}", is_silent), 4, 1);
    const auto [primary, replica, other] = ListNodesByRole(scenario.GetShard({0}));
    scenario.BlockNewConnections(primary, replica, is_silent);
    scenario.RunFor(kRepairDelay);
    EXPECT_THAT(scenario.ListEvacuatedNodes(), IsEmpty());
    scenario.ExpectCondition(primary, "copy_unreachable");
    scenario.RunFor(2 * kRepairDelay);
    scenario.ExpectNoEtcdWrites(4 * kRepairDelay);
    EXPECT_THAT(scenario.ListEvacuatedNodes(), ElementsAre(replica));
    EXPECT_THAT(scenario.ListFlagChanges(), IsEmpty());
    scenario.HealLinksAndCheckConvergence();
  }
}

TEST(IsolationScenario, MinorityThatReachesEtcdMarksNobody) {
  for (const NodeNames& minority : {NodeNames{"n0", "n1"}, NodeNames{"n1", "n3"}}) {
    LivenessScenario scenario(fmt::format("isolation of {}", fmt::join(minority, " ")), 5);
    scenario.Separate(minority, LinkFault::kDropAll);
    scenario.RunFor(8 * kRepairDelay);
    std::vector<std::string> expected;
    for (const std::string& name : minority) {
      expected.insert(expected.end(), {name + " down", name + " lost"});
    }
    EXPECT_THAT(scenario.ListFlagChanges(), testing::UnorderedElementsAreArray(expected));
    scenario.HealLinksAndCheckConvergence();
  }
}

TEST(IsolationScenario, NodeThatReachesOnlyItsMonitorMarksItself) {
  LivenessScenario scenario("n1 reaches only n0", 5);
  for (const char* other : {"n2", "n3", "n4"}) scenario.BreakLink("n1", other, LinkFault::kDropAll);
  scenario.RunFor(4 * kRepairDelay);
  EXPECT_THAT(scenario.ListFlagChanges(), ElementsAre("n1 down", "n1 lost"));
  scenario.HealLinksAndCheckConvergence();
}

TEST(IsolationScenario, OneBrokenLinkMarksNobody) {
  LivenessScenario scenario("no link between n0 and n1", 4);
  scenario.BreakLink("n0", "n1", LinkFault::kDropAll);
  scenario.RunFor(4 * kRepairDelay);
  EXPECT_THAT(scenario.ListFlagChanges(), IsEmpty());
  scenario.HealLinksAndCheckConvergence();
}

TEST(IsolationScenario, SurvivorsMarkADeadMajority) {
  LivenessScenario scenario("loss of three of five nodes", 5);
  for (const char* name : {"n0", "n2", "n3"}) {
    scenario.InjectFault(FaultKind::kPowerLoss, scenario.GetNode(name), 1h);
  }
  scenario.RunFor(6 * kRepairDelay);
  EXPECT_THAT(scenario.ListFlagChanges(),
              testing::UnorderedElementsAre("n0 down", "n0 lost", "n2 down", "n2 lost", "n3 down",
                                            "n3 lost"));
  scenario.HealAndCheckConvergence();
}

TEST(IsolationScenario, NodesThatReturnTogetherKeepTheirCopies) {
  LivenessScenario scenario("end of a partition that suspended repair", 9);
  // Each of them has a copy of another shard.
  scenario.Separate({"n2", "n5", "n8"}, LinkFault::kRejectIncoming);
  scenario.RunFor(3 * kRepairDelay);
  ASSERT_THAT(scenario.ListFlagChanges(), testing::IsSupersetOf({"n2 lost", "n5 lost", "n8 lost"}));
  scenario.simulation().network().HealLinks();
  // The others cannot clear their flags when the first one ends the suspension.
  const auto set_etcd_reachable = [&](bool is_reachable) {
    for (const char* name : {"n5", "n8"}) {
      scenario.metadata().SetReachable(scenario.GetNode(name).machine(), is_reachable);
    }
  };
  set_etcd_reachable(false);
  scenario.WaitUntil("n2 has cleared its flags",
                     [&] { return !scenario.GetView().HasNodeFlag("n2", &NodeRecord::is_down); });
  scenario.RunFor(1s);
  ASSERT_TRUE(scenario.GetView().HasNodeFlag("n5", &NodeRecord::is_down));
  set_etcd_reachable(true);
  scenario.RunFor(2 * kRepairDelay);
  scenario.HealAndCheckConvergence();
  EXPECT_THAT(scenario.GetView().operations, IsEmpty());
}

}  // namespace
}  // namespace pinkv
