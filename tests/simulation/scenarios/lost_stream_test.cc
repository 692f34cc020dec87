// What a copy without a working log stream tells its clients and the operator.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr ShardId kShard{0};

TEST(LostStreamScenario, ReplicaRedirectsToTheRecordedPrimary) {
  Scenario scenario("replica without a stream", {.node_count = 3, .shard_count = 1});
  SimulatedNode& replica = scenario.FindReplicaNode();
  const std::string primary = scenario.GetPrimaryNode(kShard).name();
  scenario.simulation().network().ResetConnections(primary, replica.name());
  scenario.simulation().network().BlockLink(primary, replica.name());
  scenario.RunFor(100ms);
  for (int attempt = 0; attempt < 5; ++attempt) {
    const Duration start_time = scenario.GetElapsedTime();
    EXPECT_THAT(scenario.CallCopy(replica, kShard, {"GET", "key"}), HasSubstr("MOVED"));
    EXPECT_LT(scenario.GetElapsedTime() - start_time, 1200ms);
    scenario.RunFor(1s);
  }
}

TEST(LostStreamScenario, ReplicaHoldsRequestsWhileAFailoverWaitsForEtcd) {
  Scenario scenario("failover without etcd", {.node_count = 3, .shard_count = 1});
  SimulatedNode& replica = scenario.FindReplicaNode();
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  scenario.RequireEtcdForElections();
  scenario.InjectFault(FaultKind::kEtcdOutage, primary, 4s);
  scenario.InjectFault(FaultKind::kCrash, primary, 1h);
  scenario.RunFor(100ms);
  const Duration start_time = scenario.GetElapsedTime();
  scenario.CallCopy(replica, kShard, {"GET", "key"});
  EXPECT_GT(scenario.GetElapsedTime() - start_time, 3s);
}

TEST(LostStreamScenario, StatusExplainsASilentLossOfTwoCopies) {
  Scenario scenario("silent loss of two copies", {.node_count = 3, .shard_count = 1});
  SimulatedNode& survivor = scenario.FindReplicaNode();
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node != &survivor) scenario.InjectFault(FaultKind::kPause, node, 1h);
  }
  scenario.RunFor(5s);
  const ReplicationStatus status = survivor.FindCopy(kShard)->replicator.GetStatus();
  EXPECT_EQ(status.role, ServingRole::kNone);
  EXPECT_THAT(status.detail, HasSubstr("cannot seal"));
  scenario.HealAndCheckConvergence();
}

TEST(LostStreamScenario, RemovedCopyRefusesAScanBeforeItCloses) {
  Scenario scenario("SCAN on a removed copy", {.shard_count = 1});
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  const Member member = *scenario.GetShard(kShard).FindMember(scenario.GetShard(kShard).primary);
  scenario.SubmitAdminCommand({"replace-node", primary.name(), scenario.FindSpareNode().name()});
  scenario.WaitUntil("the removal",
                     [&] { return scenario.GetShard(kShard).FindMember(member.copy) == nullptr; });
  scenario.RunFor(100ms);
  const Result<std::string> reply = scenario.simulation().RunTask(
      scenario.client_machine(),
      SendCommand(scenario.client_machine(), member.GetClientEndpoint(), {"SCAN", "0"}));
  EXPECT_THAT(reply.value_or("no reply"), HasSubstr("TRYAGAIN"));
}

}  // namespace
}  // namespace pinkv
