// `verify` beside checkpoints, elections, syncs, the lease cap and failing disks.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "node/admin/admin_client.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/workload/simulated_operator.h"
#include "unit/storage/retention/test_copy.h"

namespace pinkv {
namespace {

constexpr ShardId kShard{0};
constexpr uint64_t kValueBytes = 16 * kKiB;

ClusterOptions MakeOptions() {
  ClusterOptions options{.shard_count = 1};
  options.node.checkpoint_interval = 1h;
  options.node.segment_size_bytes = kMiB;
  return options;
}

void WriteValues(Scenario& scenario, uint64_t count) {
  for (uint64_t index = 0; index < count; ++index) {
    scenario.CallPrimary({"SET", std::to_string(index), MakeRandomBytes(index, kValueBytes)});
  }
}

Task<Result<std::string>> CallVerify(Scenario& scenario) {
  return CallAdminCommand(scenario.client_machine(), scenario.FindSpareNode().GetSeedEndpoint(),
                          {"verify", "0"}, 1min);
}

ShardVerification RunVerify(Scenario& scenario) {
  const auto reply = scenario.simulation().RunTask(scenario.client_machine(), CallVerify(scenario));
  EXPECT_TRUE(reply) << reply.error().message;
  return reply ? CheckVerification(*reply) : ShardVerification{};
}

// Gives each replica a checkpoint that takes about 20 s, while the primary runs none.
void StartSlowReplicaCheckpoints(Scenario& scenario) {
  WriteValues(scenario, 192);
  scenario.RunFor(1s);
  for (SimulatedNode& node : scenario.nodes()) {
    ServedCopy* copy = node.FindCopy(kShard);
    if (copy == nullptr || copy->store.is_writing()) continue;
    node.disk().options().bytes_per_second = 160 * kKiB;
    const SpawnedTask request(node.machine(),
                              copy->store.WaitForCheckpoint(copy->store.applied().address));
    scenario.RunFor(10ms);
  }
}

std::string RunVerifyAndJoinErrors(Scenario& scenario) {
  std::string errors;
  for (const CopyDigest& copy : RunVerify(scenario).copies) errors += copy.error;
  return errors;
}

TEST(VerificationScenario, SucceedsIfReplicasRunSlowCheckpoints) {
  Scenario scenario("verify during slow checkpoints", MakeOptions());
  StartSlowReplicaCheckpoints(scenario);
  scenario.simulation().clock().ScheduleAfter(15s, [&] {
    for (SimulatedNode& node : scenario.nodes()) node.disk().options().bytes_per_second = 0;
  });
  EXPECT_TRUE(RunVerify(scenario).IsConsistent());
}

TEST(VerificationScenario, DigestRecordDoesNotStopAReplicaThatRunsACheckpoint) {
  Scenario scenario("digest record during slow checkpoints", MakeOptions());
  StartSlowReplicaCheckpoints(scenario);
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  const LogAddress address = *scenario.simulation().RunTask(
      primary.machine(), primary.FindCopy(kShard)->store.OrderDigest());
  const Store& store = scenario.FindReplicaNode().FindCopy(kShard)->store;
  scenario.WaitUntil("the record is committed", [&] { return store.commit_address() >= address; });
  scenario.RunFor(500ms);
  EXPECT_GE(store.applied().address, address);
}

TEST(VerificationScenario, UncommittedDigestRecordDelaysNoCheckpointForASync) {
  Scenario scenario("digest record that cannot commit", MakeOptions());
  WriteValues(scenario, 1);
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node != &primary) node.disk().Stall(1min);
  }
  Store& store = primary.FindCopy(kShard)->store;
  ASSERT_TRUE(scenario.simulation().RunTask(primary.machine(), store.OrderDigest()));
  EXPECT_TRUE(scenario.simulation().RunTask(
      primary.machine(),
      WithTimeout(primary.machine(), 500ms, store.WaitForCheckpoint(store.applied().address))));
}

TEST(VerificationScenario, FailsIfAReplicaHasNoSpaceForTheCheckpoint) {
  Scenario scenario("full disk after the digest record", MakeOptions());
  WriteValues(scenario, 8);
  SimulatedNode& replica = scenario.FindReplicaNode();
  scenario.AddProbeObserver([&](SimulatedNode& node, std::string_view name) {
    if (&node == &replica && name == "store.checkpoint_begun") {
      node.disk().options().capacity_bytes = 0;
    }
  });
  EXPECT_THAT(RunVerifyAndJoinErrors(scenario), testing::HasSubstr("no space"));
}

TEST(VerificationScenario, FailsIfAReplicaDiskStopsDuringTheDigest) {
  Scenario scenario("stalled disk after the digest record", MakeOptions());
  WriteValues(scenario, 8);
  SimulatedNode& replica = scenario.FindReplicaNode();
  scenario.AddProbeObserver([&](SimulatedNode& node, std::string_view name) {
    if (&node == &replica && name == "store.digest_begun") node.disk().Stall(1h);
  });
  EXPECT_THAT(RunVerifyAndJoinErrors(scenario), testing::HasSubstr("it has stopped"));
}

TEST(VerificationScenario, StartsAgainIfAReplicaDiskPausesDuringTheDigest) {
  Scenario scenario("paused disk after the digest record", MakeOptions());
  WriteValues(scenario, 8);
  SimulatedNode& replica = scenario.FindReplicaNode();
  bool has_paused = false;
  scenario.AddProbeObserver([&](SimulatedNode& node, std::string_view name) {
    if (&node == &replica && name == "store.digest_begun" && !std::exchange(has_paused, true)) {
      node.disk().Stall(12s);
    }
  });
  EXPECT_TRUE(RunVerify(scenario).IsConsistent());
}

}  // namespace
}  // namespace pinkv
