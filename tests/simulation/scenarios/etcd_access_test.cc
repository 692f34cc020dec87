// Nodes that keep their log streams, but cannot use etcd or open connections.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

constexpr Duration kRepairDelay = 10s;

ClusterOptions MakeOptions(uint32_t node_count) {
  ClusterOptions options{.node_count = node_count, .shard_count = 1};
  options.node.repair_delay = kRepairDelay;
  return options;
}

void RejectNewConnections(Scenario& scenario, const std::string& name) {
  for (const SimulatedNode& other : scenario.nodes()) {
    if (other.name() == name) continue;
    scenario.simulation().network().RejectConnections(name, other.name());
    scenario.simulation().network().RejectConnections(other.name(), name);
  }
}

TEST(EtcdAccessScenario, ADeadNodeIsLostAlthoughItsPredecessorsLackEtcd) {
  Scenario scenario("predecessors without etcd", MakeOptions(6));
  for (const char* name : {"n3", "n4"}) {
    scenario.metadata().SetReachable(scenario.GetNode(name).machine(), false);
  }
  scenario.RunFor(10s);
  scenario.simulation().network().IsolateHost("n5");
  scenario.metadata().SetReachable(scenario.GetNode("n5").machine(), false);
  scenario.WaitUntil(
      "n5 is lost", [&] { return scenario.GetView().HasNodeFlag("n5", &NodeRecord::is_lost); },
      kRepairDelay * 5 / 4 + 10s);
  for (const char* name : {"n3", "n4"}) {
    EXPECT_FALSE(scenario.GetView().HasNodeFlag(name, &NodeRecord::is_down));
  }
}

TEST(EtcdAccessScenario, APrimaryWithoutEtcdIsReplaced) {
  Scenario scenario("primary without etcd", MakeOptions(4));
  scenario.StartLoad();
  SimulatedNode& primary = scenario.GetPrimaryNode({0});
  scenario.metadata().SetReachable(primary.machine(), false);
  scenario.RunFor(30s);
  ASSERT_NE(&scenario.GetPrimaryNode({0}), &primary);
  scenario.metadata().SetReachable(primary.machine(), true);
  scenario.HealAndCheckConvergence();
}

TEST(EtcdAccessScenario, AnOutageOfEtcdMovesNoPrimary) {
  Scenario scenario("outages of etcd", MakeOptions(4));
  const Epoch epoch = scenario.GetShard({0}).reserved_epoch;
  for (Duration outage = 3s; outage < 60s; outage += 4300ms) {
    scenario.metadata().SetAvailable(false);
    scenario.RunFor(outage);
    scenario.metadata().SetAvailable(true);
    scenario.RunFor(20s);
  }
  EXPECT_EQ(scenario.GetShard({0}).reserved_epoch, epoch);
}

TEST(LostPrimaryScenario, AReplicaSucceedsAPrimaryThatOpensNoConnection) {
  Scenario scenario("lost primary with open streams", MakeOptions(4));
  scenario.StartLoad();
  SimulatedNode& primary = scenario.GetPrimaryNode({0});
  RejectNewConnections(scenario, primary.name());
  scenario.RunFor(3 * kRepairDelay);
  ASSERT_NE(&scenario.GetPrimaryNode({0}), &primary);
  scenario.simulation().network().HealLinks();
  scenario.HealAndCheckConvergence();
}

TEST(LostPrimaryScenario, TheOnlyReplicaKeepsFollowingIt) {
  Scenario scenario("lost primary with one replica", MakeOptions(5));
  SimulatedNode& primary = scenario.GetPrimaryNode({0});
  RejectNewConnections(scenario, primary.name());
  scenario.simulation().network().IsolateHost(scenario.FindReplicaNode().name());
  scenario.RunFor(4 * kRepairDelay);
  ASSERT_TRUE(scenario.GetView().HasNodeFlag(primary.name(), &NodeRecord::is_lost));
  EXPECT_TRUE(scenario.CallPrimary({"SET", scenario.MakeKey("key"), "value"}).contains("OK"));
}

TEST(LostPrimaryScenario, ReplicasThatShareAHostKeepFollowingIt) {
  ClusterOptions options = MakeOptions(3);
  options.host_count = 2;
  Scenario scenario("lost primary on its own host", options);
  SimulatedNode& primary = scenario.GetNode("n2");
  const auto& members = scenario.GetShard({0}).members;
  ASSERT_EQ(std::ranges::count(members, primary.options().advertised_host, &Member::host), 1);
  if (&scenario.GetPrimaryNode({0}) != &primary) {
    scenario.RunAdminCommand({"failover", "0", primary.name()});
    scenario.RunFor(2s);
  }
  const Epoch epoch = scenario.GetShard({0}).reserved_epoch;
  RejectNewConnections(scenario, primary.name());
  scenario.RunFor(4 * kRepairDelay);
  ASSERT_TRUE(scenario.GetView().HasNodeFlag(primary.name(), &NodeRecord::is_lost));
  ASSERT_EQ(scenario.GetShard({0}).reserved_epoch, epoch);
  EXPECT_TRUE(scenario.CallPrimary({"SET", scenario.MakeKey("key"), "value"}).contains("OK"));
}

}  // namespace
}  // namespace pinkv
