// Nodes that share a host, and the loss of a whole host.
#include <gmock/gmock.h>

#include "cluster/metadata/json.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::Each;
using testing::HasSubstr;

constexpr ShardId kShard{0};

Json GetStatus(Scenario& scenario) { return Json::parse(scenario.RunAdminCommand({"status"})); }

// The number of hosts in each placement that etcd has held after `revision`.
std::vector<size_t> ListHostCounts(Scenario& scenario, Revision revision = 0) {
  std::vector<size_t> host_counts;
  for (const MetadataEntry& entry : scenario.metadata().history()) {
    if (entry.revision <= revision || !entry.key.starts_with(kKeyPrefix<PlacementRecord>)) continue;
    const auto placement = DecodeRecord<PlacementRecord>(entry.key, entry.value.value());
    std::set<std::string> hosts;
    for (const std::string& node : placement->nodes) {
      hosts.insert(scenario.GetNode(node).options().advertised_host);
    }
    host_counts.push_back(hosts.size());
  }
  return host_counts;
}

std::vector<SimulatedNode*> ListVoterNodes(Scenario& scenario, std::string_view host) {
  std::vector<SimulatedNode*> nodes;
  for (const Member& member : scenario.GetShard(kShard).members) {
    if (member.is_voter && member.host == host) nodes.push_back(&scenario.GetNode(member.node));
  }
  return nodes;
}

// Three nodes with the primary on n0, a replica beside it on n1, and the other replica on n2.
class TwoHostScenario : public Scenario {
 public:
  explicit TwoHostScenario(std::string_view name)
      : Scenario(name, {.node_count = 3, .shard_count = 1, .host_count = 2}) {
    if (GetPrimaryNode(kShard).name() != "n0") RunAdminCommand({"failover", "0", "n0"});
    WaitUntilSettled();
  }
};

TEST(HostScenario, EveryOperationKeepsTheCopiesOnThreeHosts) {
  ClusterOptions options{.node_count = 9, .shard_count = 4, .host_count = 3};
  options.node.repair_delay = 2s;
  Scenario scenario("operations on three hosts", options);
  scenario.StartLoad();
  // n8 is on another host than n0, so it cannot take n0's copies.
  for (const std::vector<std::string>& command : std::vector<std::vector<std::string>>{
           {"replace-node", "n0", "n8"}, {"drain-node", "n3"}, {"add-shard"}, {"rebalance"}}) {
    scenario.RunAdminCommand(command);
    scenario.WaitUntilSettled();
  }
  scenario.InjectFault(FaultKind::kPowerLoss, scenario.GetNode("n7"), 15s);
  scenario.RunFor(15s);
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.GetNode("n7").FindCopy(kShard), nullptr);
  EXPECT_THAT(ListHostCounts(scenario), Each(3));
  EXPECT_EQ(GetStatus(scenario)["placement_detail"], "");
}

TEST(HostScenario, LossOfAnyHostLosesNoWrite) {
  for (const char* node : {"n0", "n2", "n4"}) {
    Scenario scenario(fmt::format("loss of the host of {}", node),
                      {.node_count = 6, .shard_count = 4, .host_count = 3});
    scenario.StartLoad();
    scenario.InjectFault(FaultKind::kHostLoss, scenario.GetNode(node), 5s);
    scenario.RunFor(3s);
    EXPECT_EQ(scenario.CallPrimary({"SET", "key", "value"}), R"("OK")");
    scenario.HealAndCheckConvergence();
  }
}

TEST(HostScenario, CopiesReturnToAThirdHostByThemselves) {
  ClusterOptions options{.node_count = 6, .shard_count = 6, .host_count = 3};
  options.node.repair_delay = 2s;
  options.node.max_transfer_bytes_per_second = 200 * kKiB;
  Scenario scenario("return of a host", options);
  scenario.StartLoad();
  scenario.InjectFault(FaultKind::kHostPowerLoss, scenario.GetNode("n5"), 1h);
  scenario.RunFor(10s);
  scenario.WaitUntil("the copies are rebuilt on two hosts", [&] { return scenario.IsHealthy(); });
  scenario.RunFor(2s);
  Json status = GetStatus(scenario);
  EXPECT_EQ(status["healthy"], true);
  EXPECT_THAT(status["placement_detail"].get<std::string>(),
              AllOf(HasSubstr("6 of 6 shards"), HasSubstr("add a node on another host")));
  ASSERT_EQ(status["conditions"].size(), 1);
  EXPECT_EQ(status["conditions"][0]["name"], "copies_share_host");

  const Revision revision = scenario.GetView().revision;
  scenario.faults().HealPermanently();
  scenario.RunUntilProbe("sync.downloading", [](auto&) {});
  status = GetStatus(scenario);
  EXPECT_EQ(status["healthy"], false);
  EXPECT_THAT(status["placement_detail"].get<std::string>(), HasSubstr("are being moved"));
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(ListHostCounts(scenario, revision), std::vector<size_t>(6, 3));
  scenario.RunFor(2s);
  EXPECT_THAT(GetStatus(scenario)["conditions"], testing::IsEmpty());
}

TEST(HostScenario, WriteThatTwoCopiesOnOneHostHoldIsNotAcknowledged) {
  TwoHostScenario scenario("loss of the host with two copies");
  SimulatedNode& survivor = scenario.GetNode("n2");
  scenario.InjectFault(FaultKind::kIsolation, survivor, 300ms);
  const Member primary = *scenario.GetShard(kShard).FindMember(scenario.GetShard(kShard).primary);
  SpawnedTask write(
      scenario.client_machine(),
      SendCommand(scenario.client_machine(), primary.GetClientEndpoint(), {"SET", "key", "value"}));
  scenario.RunFor(250ms);
  EXPECT_FALSE(write.is_finished());
  ASSERT_TRUE(scenario.simulation().RunUntil([&] { return write.is_finished(); }, 1s));
  EXPECT_EQ(write.TakeResult(), R"("OK")");

  scenario.InjectFault(FaultKind::kHostPowerLoss, scenario.GetNode("n0"), 1h);
  scenario.GetNode("n0").disk().Wipe();
  scenario.GetNode("n1").disk().Wipe();
  scenario.GetNode("n0").Start();
  scenario.RunFor(3s);
  scenario.RecoverShard(kShard);
  scenario.faults().HealPermanently();
  scenario.WaitUntilSettled();
  EXPECT_EQ(scenario.CallPrimary({"STRLEN", "key"}), "5");
}

TEST(HostScenario, ContainersOfOneMachineAreOneHost) {
  Scenario spread("containers on three machines",
                  {.node_count = 6, .shard_count = 4, .host_count = 3, .uses_containers = true});
  for (const auto& [id, placement] : spread.GetView().placements) {
    std::set<std::string> boot_ids;
    for (const std::string& node : placement.record.nodes) {
      boot_ids.insert(spread.GetNode(node).options().boot_id);
    }
    EXPECT_EQ(boot_ids.size(), 3);
  }
}

TEST(HostScenario, WriteThatTwoContainersOfOneMachineHoldIsNotAcknowledged) {
  Scenario scenario("two containers on one machine",
                    {.node_count = 3, .shard_count = 1, .host_count = 2, .uses_containers = true});
  if (scenario.GetPrimaryNode(kShard).name() != "n0") {
    scenario.RunAdminCommand({"failover", "0", "n0"});
    scenario.WaitUntilSettled();
  }
  // Version 0.4 drops the boot id when it rewrites the record of another node.
  auto [record, revision] = scenario.GetView().nodes.at("n1");
  record.boot_id.clear();
  const auto etcd = scenario.metadata().CreateClient(scenario.client_machine());
  ASSERT_TRUE(scenario.simulation().RunTask(scenario.client_machine(),
                                            SwapRecord(*etcd, record, revision)));
  scenario.RunFor(3s);
  scenario.InjectFault(FaultKind::kPowerLoss, scenario.GetNode("n2"), 5s);
  const Duration start_time = scenario.GetElapsedTime();
  EXPECT_EQ(scenario.CallPrimary({"SET", "key", "value"}), R"("OK")");
  EXPECT_GE(scenario.GetElapsedTime() - start_time, 5s);
}

TEST(HostScenario, ContainersOfOneMachineServeThroughAnUpgrade) {
  ClusterOptions options{
      .node_count = 3, .shard_count = 1, .host_count = 1, .uses_containers = true};
  options.node.format_level = kVersion04FormatLevel;
  Scenario scenario("upgrade of containers on one machine", options);
  for (const char* name : {"n0", "n1"}) {
    scenario.UpgradeNode(scenario.GetNode(name));
    scenario.RunFor(10s);
  }
  // Version 0.4 registers no boot id.
  scenario.GetNode("n2").Crash();
  auto [record, revision] = scenario.GetView().nodes.at("n2");
  record.boot_id.clear();
  const auto etcd = scenario.metadata().CreateClient(scenario.client_machine());
  ASSERT_TRUE(scenario.simulation().RunTask(scenario.client_machine(),
                                            SwapRecord(*etcd, record, revision)));
  scenario.RunFor(100ms);
  const Duration start_time = scenario.GetElapsedTime();
  EXPECT_EQ(scenario.CallPrimary({"SET", "key", "value"}), R"("OK")");
  EXPECT_LT(scenario.GetElapsedTime() - start_time, 2s);
}

TEST(HostScenario, WritesWaitForTheOnlyRemoteVoter) {
  for (const FaultKind kind :
       {FaultKind::kPowerLoss, FaultKind::kDiskStall, FaultKind::kEmptyDisk}) {
    TwoHostScenario scenario(fmt::format("{} of the only remote voter", GetName(kind)));
    scenario.StartLoad();
    scenario.InjectFault(kind, scenario.GetNode("n2"), 5s);
    const Duration start_time = scenario.GetElapsedTime();
    EXPECT_EQ(scenario.CallPrimary({"SET", "key", "value"}), R"("OK")");
    EXPECT_GE(scenario.GetElapsedTime() - start_time, 5s);
    EXPECT_THAT(ListVoterNodes(scenario, "h1"), testing::Not(testing::IsEmpty()));
    scenario.HealAndCheckConvergence();
  }
}

// Five nodes: n0, n1 and n2 on h0, and n3 and n4 on h1.
TEST(HostScenario, OnlyADrainReducesAShardToOneHost) {
  for (const bool loses_primary : {false, true}) {
    ClusterOptions options{.node_count = 5, .shard_count = 1, .host_count = 2};
    options.node.repair_delay = 2s;
    Scenario scenario(fmt::format("loss of the second host, primary {}", loses_primary), options);
    ASSERT_EQ(ListVoterNodes(scenario, "h1").size(), 1);
    SimulatedNode& remote = *ListVoterNodes(scenario, "h1").front();
    if (loses_primary) scenario.RunAdminCommand({"failover", "0", remote.name()});
    scenario.WaitUntilSettled();
    scenario.InjectFault(FaultKind::kHostPowerLoss, remote, 1h);
    scenario.RunFor(20s);
    EXPECT_THAT(ListHostCounts(scenario), Each(2));
    EXPECT_TRUE(scenario.GetShard(kShard).HasVoterOn(remote.name()));
    scenario.SubmitAdminCommand({"drain-node", remote.name()});
    scenario.RunFor(10s);
    EXPECT_EQ(scenario.CallPrimary({"SET", "key", "value"}), R"("OK")");
  }
}

TEST(HostScenario, FirstRemoteVoterHasEveryCommitAtItsPromotion) {
  Scenario scenario("first remote voter", {.node_count = 5, .shard_count = 1, .host_count = 2});
  for (const char* node : {"n4", "n3"}) {
    scenario.RunAdminCommand({"drain-node", node});
    scenario.WaitUntil("the drain", [&] { return !scenario.GetNode(node).FindCopy(kShard); });
    scenario.RunFor(5s);
  }
  const Member primary = *scenario.GetShard(kShard).FindMember(scenario.GetShard(kShard).primary);
  scenario.SubmitAdminCommand({"replace-node", scenario.FindReplicaNode().name(), "n3"});
  // The outcome of the promotion is unknown, so etcd may list n3 as a voter.
  scenario.RunUntilProbe("membership.swapping", [&](SimulatedNode& node) {
    scenario.InjectFault(FaultKind::kEtcdUnreachable, node, 2s);
    scenario.InjectFault(FaultKind::kDiskStall, scenario.GetNode("n3"), 400ms);
  });
  const Duration start_time = scenario.GetElapsedTime();
  EXPECT_EQ(scenario.CallCopy(scenario.GetNode(primary.node), kShard, {"SET", "key", "value"}),
            R"("OK")");
  EXPECT_GE(scenario.GetElapsedTime() - start_time, 390ms);
}

TEST(HostScenario, WaitCountsNoReconnectedReplicaWithAStalledDisk) {
  Scenario scenario("WAIT after a reconnection", {.node_count = 3, .shard_count = 1});
  SimulatedNode& replica = scenario.FindReplicaNode();
  const auto get_lag_bytes = [&] {
    const Json status = GetStatus(scenario);
    for (const Json& copy : status["shards"][0]["copies"]) {
      if (copy["node"] == replica.name()) return copy["lag_bytes"].get<uint64_t>();
    }
    return uint64_t{0};
  };
  scenario.InjectFault(FaultKind::kDiskStall, replica, 2s);
  EXPECT_EQ(scenario.CallPrimary({"SET", "key", "value"}), R"("OK")");
  scenario.RunFor(100ms);
  const uint64_t lag_bytes = get_lag_bytes();
  ASSERT_GT(lag_bytes, 0);
  scenario.InjectFault(FaultKind::kConnectionReset, replica, 1ms);
  scenario.RunFor(200ms);
  // WAIT derives each replica's durable address from this lag.
  EXPECT_GE(get_lag_bytes(), lag_bytes);
}

TEST(HostScenario, NewEpochStartsOnTwoHosts) {
  for (const Duration stall : {300ms, 5000ms}) {
    TwoHostScenario scenario(fmt::format("handover within a host, stall of {} ms", stall / 1ms));
    scenario.StartLoad();
    scenario.SubmitAdminCommand({"failover", "0", "n1"});
    scenario.RunUntilProbe("failover.reserved", [&](auto&) {
      scenario.InjectFault(FaultKind::kDiskStall, scenario.GetNode("n2"), stall);
    });
    const Duration start_time = scenario.GetElapsedTime();
    scenario.RunUntilProbe("failover.activated", [](auto&) {});
    EXPECT_GE(scenario.GetElapsedTime() - start_time, stall);
    EXPECT_TRUE(scenario.GetShard(kShard).HasVoterOn("n2"));
    scenario.HealAndCheckConvergence();
  }
}

}  // namespace
}  // namespace pinkv
