// Keys whose deadlines pass while a script runs.
#include <gmock/gmock.h>

#include "runtime/async/spawned_task.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

// Computes for longer than the keys live, and then renews the key ARGV[1].
constexpr std::string_view kRenewalScript = R"(
  for index = 1, 8e6 do end
  return redis.call('PERSIST', ARGV[1]))";

TEST(ExpiryScenario, ReplicaDoesNotReportAKeyAsExpiredThatAScriptThenRenews) {
  for (const bool is_declared : {true, false}) {
    Scenario scenario(is_declared ? "a declared key" : "an undeclared key", {.shard_count = 1});
    const ShardId shard = scenario.source_shard();
    const std::string renewed = scenario.MakeKey("renewed");
    const std::string neighbor = scenario.MakeKey("neighbor");
    const std::string other = "in another slot";
    SimulatedMachine& client = scenario.client_machine();
    const UnixMillis deadline = client.GetUnixTime() + 20;
    for (const std::string& key : {renewed, neighbor, other}) {
      scenario.CallPrimary({"SET", key, "1", "PXAT", std::to_string(deadline)});
    }
    const std::string declared = is_declared ? renewed : scenario.MakeKey("declared");
    const ShardRecord& record = scenario.GetShard(shard);
    SpawnedTask renewal(client,
                        SendCommand(client, record.FindMember(record.primary)->GetClientEndpoint(),
                                    {"EVAL", kRenewalScript, "1", declared, renewed}));
    scenario.RunFor(1ms * (deadline + 12 - client.GetUnixTime()));

    SimulatedNode& replica = scenario.FindReplicaNode();
    EXPECT_THAT(scenario.CallCopy(replica, shard, {"EXISTS", renewed}), HasSubstr("MOVED"));
    EXPECT_EQ(scenario.CallCopy(replica, shard, {"EXISTS", other}), "0");
    EXPECT_EQ(scenario.CallPrimary({"EXISTS", neighbor}), "0");
    ASSERT_FALSE(renewal.is_finished());
    EXPECT_EQ(scenario.CallCopy(replica, shard, {"KEYS", "*"}), fmt::format("[{:?}]", renewed));
    ASSERT_TRUE(scenario.simulation().RunUntil([&] { return renewal.is_finished(); }, 1s));
    EXPECT_EQ(renewal.TakeResult().value(), "1");
  }
}

}  // namespace
}  // namespace pinkv
