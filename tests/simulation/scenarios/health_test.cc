// Healthy means that writes are served and that a failover would work.
#include <gmock/gmock.h>

#include "cluster/metadata/json.h"
#include "node/admin/admin_client.h"
#include "runtime/async/spawned_task.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr ShardId kShard{0};

class HealthScenario : public Scenario {
 public:
  explicit HealthScenario(std::string_view name, NodeOptions node = ClusterOptions{}.node)
      : Scenario(name, {.node_count = 3, .shard_count = 1, .node = std::move(node)}) {}

  // The primary's node reaches every other one.
  Json FetchStatus() {
    Task<Result<std::string>> call =
        CallAdminCommand(client_machine(), GetPrimary().GetSeedEndpoint(), {"status"}, 5s);
    return Json::parse(simulation().RunTask(client_machine(), std::move(call)).value());
  }

  // Returns the detail, once status lists the condition on `node`. The cluster must be unhealthy.
  std::string WaitForCondition(std::string_view name, const SimulatedNode& node, Duration timeout) {
    const Duration deadline = GetElapsedTime() + timeout;
    while (true) {
      const Json status = FetchStatus();
      for (const Json& condition : status.at("conditions")) {
        if (condition.at("name") != name || condition.at("node") != node.name()) continue;
        EXPECT_EQ(status.at("healthy"), false);
        return condition.at("detail");
      }
      PINKV_CHECK(GetElapsedTime() < deadline, "{} is not raised: {}", name, FormatJson(status));
      RunFor(100ms);
    }
  }

  void ExpectRecovery() {
    RunFor(5s);
    const Json status = FetchStatus();
    EXPECT_EQ(status.at("healthy"), true);
    EXPECT_EQ(status.at("conditions"), Json::array());
  }

  SimulatedNode& GetPrimary() { return GetPrimaryNode(kShard); }
  Endpoint GetPrimaryEndpoint() {
    return GetShard(kShard).FindMember(GetShard(kShard).primary)->GetClientEndpoint();
  }
  auto StartWrite() {
    return SpawnedTask(client_machine(), SendCommand(client_machine(), GetPrimaryEndpoint(),
                                                     {"SET", "key", "value"}));
  }
};

TEST(HealthScenarioTest, LoadRaisesNothingAndAnIdleClusterSendsNoTransaction) {
  HealthScenario scenario("no condition");
  scenario.StartLoad();
  for (int second = 0; second < 10; ++second) {
    scenario.RunFor(1s);
    EXPECT_EQ(scenario.FetchStatus().at("conditions"), Json::array());
  }
  scenario.StopClients();
  const uint64_t transaction_count = scenario.metadata().transaction_count();
  const uint64_t request_count = scenario.metadata().request_count();
  scenario.RunFor(60s);
  EXPECT_EQ(scenario.metadata().transaction_count(), transaction_count);
  EXPECT_LE(scenario.metadata().request_count() - request_count, 3 * 32);
}

TEST(HealthScenarioTest, ReportsWritesThatWaitToExecute) {
  HealthScenario scenario("held slots");
  Store& store = scenario.GetPrimary().FindCopy(kShard)->store;
  store.PauseSlots(SlotSet::All());
  const auto write = scenario.StartWrite();
  EXPECT_THAT(scenario.WaitForCondition("writes_stalled", scenario.GetPrimary(), 2s),
              HasSubstr("1 writes wait to execute"));
  store.ReleaseSlots(SlotSet::All());
  scenario.ExpectRecovery();
}

TEST(HealthScenarioTest, ReportsWritesThatWaitForTheirCommit) {
  HealthScenario scenario("stalled disks");
  for (SimulatedNode& node : scenario.nodes()) node.disk().Stall(2500ms);
  const auto write = scenario.StartWrite();
  EXPECT_THAT(scenario.WaitForCondition("writes_stalled", scenario.GetPrimary(), 2s),
              HasSubstr("wait for a disk or a replica"));
  scenario.ExpectRecovery();
}

TEST(HealthScenarioTest, ReportsAFullDiskOnAPrimaryAndOnAReplica) {
  HealthScenario scenario("full disks");
  for (SimulatedNode& node : scenario.nodes()) {
    node.disk().options().capacity_bytes = node.disk().GetUsedBytes();
  }
  scenario.WaitForCondition("disk_full", scenario.FindReplicaNode(), 2s);
  EXPECT_THAT(scenario.WaitForCondition("writes_refused", scenario.GetPrimary(), 2s),
              HasSubstr("the disk is nearly full"));
  scenario.RunFor(2s);  // A node stays marked for at least 5 s, which ExpectRecovery would race.
  for (SimulatedNode& node : scenario.nodes()) node.disk().options() = {};
  scenario.ExpectRecovery();
}

TEST(HealthScenarioTest, ReportsReplicasThatReachThePrimaryButNotEachOther) {
  HealthScenario scenario("partition between the replicas");
  SimulatedNode& replica = scenario.FindReplicaNode();
  const auto other = std::ranges::find_if(scenario.nodes(), [&](const SimulatedNode& node) {
    return &node != &replica && &node != &scenario.GetPrimary();
  });
  scenario.simulation().network().BlockLink(replica.name(), other->name());
  EXPECT_THAT(scenario.WaitForCondition("replica_unreachable", replica, 16s),
              HasSubstr("a failover needs " + other->name()));
  scenario.simulation().network().HealLinks();
  scenario.ExpectRecovery();
}

TEST(HealthScenarioTest, DoesNotBlameAReplicaForTheCrashOfAnother) {
  HealthScenario scenario("crashed replica");
  scenario.FindReplicaNode().Crash();
  for (int second = 0; second < 20; ++second) {
    scenario.RunFor(1s);
    EXPECT_EQ(scenario.FetchStatus().at("conditions"), Json::array());
  }
}

TEST(HealthScenarioTest, ReportsAReplicaThatCannotReachEtcd) {
  HealthScenario scenario("one node without etcd");
  SimulatedNode& replica = scenario.FindReplicaNode();
  scenario.metadata().SetReachable(replica.machine(), false);
  scenario.WaitForCondition("etcd_unavailable", replica, 12s);
  scenario.metadata().SetReachable(replica.machine(), true);
  scenario.ExpectRecovery();
}

TEST(HealthScenarioTest, StatusDoesNotWaitForItsOwnTransactionOnASlowEtcd) {
  HealthScenario scenario("slow etcd disk");
  scenario.RunFor(10s);  // The transactions of the bootstrap end.
  scenario.metadata().faults().log_sync_duration = 700ms;
  const Json status = scenario.FetchStatus();
  EXPECT_EQ(status.at("etcd_reachable"), true);
  EXPECT_EQ(status.at("healthy"), true);
}

TEST(HealthScenarioTest, ReportsAnEtcdAlarmWithoutATransaction) {
  HealthScenario scenario("etcd alarm");
  const uint64_t transaction_count = scenario.metadata().transaction_count();
  scenario.metadata().SetAlarms({"alarm:NOSPACE"});
  scenario.RunFor(7s);
  EXPECT_EQ(scenario.metadata().transaction_count(), transaction_count);
  for (const SimulatedNode& node : scenario.nodes()) {
    EXPECT_THAT(scenario.WaitForCondition("etcd_refuses_writes", node, 0s), HasSubstr("NOSPACE"));
  }
  scenario.metadata().SetAlarms({});
  scenario.ExpectRecovery();
}

TEST(HealthScenarioTest, ReportsAnEtcdThatRefusesWritesWithoutAnAlarm) {
  HealthScenario scenario("read-only etcd");
  scenario.RunFor(1s);  // The transactions of the bootstrap end.
  const size_t change_count = scenario.metadata().history().size();
  scenario.metadata().SetWritable(false);
  const Json status = scenario.FetchStatus();
  EXPECT_EQ(status.at("healthy"), false);
  EXPECT_THAT(status.at("etcd_detail").get<std::string>(), HasSubstr("refuses writes"));
  scenario.RunFor(7s);
  scenario.WaitForCondition("etcd_refuses_writes", scenario.GetPrimary(), 0s);
  scenario.metadata().SetWritable(true);
  scenario.ExpectRecovery();
  EXPECT_EQ(scenario.metadata().history().size(), change_count);
}

}  // namespace
}  // namespace pinkv
