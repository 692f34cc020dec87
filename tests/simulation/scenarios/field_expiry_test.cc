// The deadlines of hash fields, in inline and in indexed hashes.
#include <gmock/gmock.h>

#include <map>

#include "runtime/async/spawned_task.h"
#include "simulation/environment/seeded_random.h"
#include "simulation/scenarios/damage_scenario.h"

namespace pinkv {
namespace {

using testing::AnyOf;
using testing::HasSubstr;

class FieldExpiryScenario : public Scenario {
 public:
  // The hash has the persistent fields "0", "1" and so on.
  FieldExpiryScenario(std::string_view name, int field_count)
      : Scenario(fmt::format("{} with {} fields", name, field_count)) {
    std::vector<std::string> command{"HSET", key};
    for (int index = 0; index < field_count; ++index) {
      command.insert(command.end(), {std::to_string(index), "1"});
    }
    CallPrimary(command);
  }

  UnixMillis GetTime() { return client_machine().GetUnixTime(); }
  std::string ExpireFields(int begin, int end, UnixMillis deadline) {
    std::vector<std::string> command{"HPEXPIREAT", key, std::to_string(deadline), "FIELDS",
                                     std::to_string(end - begin)};
    for (int index = begin; index < end; ++index) command.push_back(std::to_string(index));
    return CallPrimary(command);
  }
  void CrashPrimary() {
    SimulatedNode& primary = GetPrimaryNode(GetOwner());
    primary.Crash();
    RunFor(3s);
    primary.Start();
    RunFor(5s);
  }

  const std::string key = MakeKey("cart");
};

constexpr int kFieldCounts[] = {4, 300};

TEST(FieldExpiryScenario, NoCopyShowsOrRevivesAFieldThatIsDue) {
  for (const int field_count : kFieldCounts) {
    FieldExpiryScenario scenario("a due field", field_count);
    const std::string& key = scenario.key;
    for (int index = 0; index < 3; ++index) {
      const std::string field = std::to_string(index);
      scenario.ExpireFields(index, index + 1, scenario.GetTime() + 50);
      scenario.RunFor(55ms);
      EXPECT_THAT(scenario.CallCopy(scenario.FindReplicaNode(), scenario.GetOwner(),
                                    {"HEXISTS", key, field}),
                  AnyOf("0", HasSubstr("MOVED")));
      const std::vector<std::string> commands[] = {{"HPERSIST", key, "FIELDS", "1", field},
                                                   {"HEXPIRE", key, "9", "FIELDS", "1", field},
                                                   {"HTTL", key, "FIELDS", "1", field}};
      EXPECT_EQ(scenario.CallPrimary(commands[index]), "[-2]");
    }
    scenario.CrashPrimary();
    EXPECT_EQ(scenario.CallPrimary({"HLEN", key}), std::to_string(field_count - 3));
  }
}

TEST(FieldExpiryScenario, ReplicaDoesNotReportAFieldAsExpiredThatAScriptThenRenews) {
  FieldExpiryScenario scenario("a slow renewal", 2);
  SimulatedMachine& client = scenario.client_machine();
  scenario.ExpireFields(0, 1, scenario.GetTime() + 20);
  const ShardRecord& record = scenario.GetShard(scenario.GetOwner());
  constexpr std::string_view kScript =
      "for index = 1, 8e6 do end return redis.call('HPERSIST', KEYS[1], 'FIELDS', 1, 0)";
  SpawnedTask renewal(client,
                      SendCommand(client, record.FindMember(record.primary)->GetClientEndpoint(),
                                  {"EVAL", kScript, "1", scenario.key}));
  scenario.RunFor(30ms);
  EXPECT_THAT(
      scenario.CallCopy(scenario.FindReplicaNode(), scenario.GetOwner(), {"HLEN", scenario.key}),
      HasSubstr("MOVED"));
  ASSERT_FALSE(renewal.is_finished());
  EXPECT_EQ(scenario.CallPrimary({"HLEN", scenario.key}), "2");
  ASSERT_TRUE(scenario.simulation().RunUntil([&] { return renewal.is_finished(); }, 1s));
  EXPECT_EQ(renewal.TakeResult().value(), "[1]");
}

TEST(FieldExpiryScenario, ReadIndexCoversTheTimeWhileTheFirstDeadlineIsUncommitted) {
  Scenario scenario("an uncommitted field deadline", {.node_count = 3, .shard_count = 1});
  const std::string key = scenario.MakeKey("cart");
  ASSERT_EQ(scenario.CallPrimary({"HSET", key, "permanent", "1", "temporary", "1"}), "2");
  SimulatedNode& primary = scenario.GetPrimaryNode(scenario.GetOwner());
  Store& store = primary.FindCopy(scenario.GetOwner())->store;
  ASSERT_EQ(store.GetStatistics().expiring_key_count, 0);
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node != &primary) scenario.InjectFault(FaultKind::kDiskStall, node, 2s);
  }
  const ShardRecord& shard = scenario.GetShard(scenario.GetOwner());
  const SpawnedTask write(
      scenario.client_machine(),
      SendCommand(scenario.client_machine(), shard.FindMember(shard.primary)->GetClientEndpoint(),
                  {"HPEXPIRE", key, "100", "FIELDS", "1", "temporary"}));
  scenario.RunFor(300ms);
  const LogAddress write_end = store.GetPendingEnd();
  ASSERT_LT(store.applied().address, write_end);
  // A replica that reads at this address has a time past the deadline.
  EXPECT_GT(store.RefreshLoggedTime().value(), write_end);
}

TEST(FieldExpiryScenario, HashEndsWithItsLastFieldAndKeepsItsOwnDeadline) {
  for (const int field_count : kFieldCounts) {
    FieldExpiryScenario scenario("the last field", field_count);
    const std::string& key = scenario.key;
    const std::string key_deadline = std::to_string(scenario.GetTime() + 1'000'000);
    scenario.CallPrimary({"PEXPIREAT", key, key_deadline});
    scenario.ExpireFields(0, field_count, scenario.GetTime() + 100);
    EXPECT_EQ(scenario.CallPrimary({"PEXPIRETIME", key}), key_deadline);
    scenario.CallPrimary({"HSET", key, "persistent", "1"});
    scenario.RunFor(200ms);
    EXPECT_EQ(scenario.CallPrimary({"PEXPIRETIME", key}), key_deadline);
    EXPECT_EQ(scenario.CallPrimary({"HPEXPIRE", key, "50", "FIELDS", "1", "persistent"}), "[1]");
    EXPECT_EQ(scenario.CallPrimary({"PERSIST", key}), "1");
    scenario.RunFor(55ms);
    SimulatedNode& replica = scenario.FindReplicaNode();
    EXPECT_EQ(scenario.CallCopy(replica, scenario.GetOwner(), {"EXISTS", key}), "0");
    EXPECT_EQ(scenario.CallCopy(replica, scenario.GetOwner(), {"DBSIZE"}), "0");
  }
}

TEST(FieldExpiryScenario, ManyFieldsThatNobodyReadsAreRemoved) {
  FieldExpiryScenario scenario("a mass expiry", 10'000);
  const UnixMillis deadline = scenario.GetTime() + 5000;
  scenario.ExpireFields(0, 4999, deadline);
  scenario.ExpireFields(4999, 9999, deadline + 5000);
  scenario.RunFor(1ms * (deadline + 2000 - scenario.GetTime()));
  EXPECT_EQ(
      scenario.CallCopy(scenario.FindReplicaNode(), scenario.GetOwner(), {"HLEN", scenario.key}),
      "5001");
  scenario.RunFor(1ms * (deadline + 5003 - scenario.GetTime()));
  EXPECT_EQ(scenario.CallPrimary({"HLEN", scenario.key}), "1");
}

TEST(FieldExpiryScenario, CountOfALostHashDoesNotIncludeExpiredFields) {
  DamageScenario scenario("a lost hash with deadlines", {.node_count = 3});
  const std::string key = scenario.MakeKey("cart");
  scenario.CallPrimary({"HSET", key, "name", "text in a lost value", "reserved", "1"});
  scenario.CallPrimary({"HEXPIRE", key, "60", "FIELDS", "1", "reserved"});
  scenario.RunAdminCommand({"verify", "0"});
  for (SimulatedNode& node : scenario.nodes()) {
    node.Crash();
    DamageText(node, ".values", "text in a lost value");
    node.Start();
  }
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.CallPrimary({"HLEN", key}), "2");
  scenario.RunFor(60s);
  EXPECT_THAT(scenario.CallPrimary({"HLEN", key}), HasSubstr("data loss"));
}

TEST(FieldExpiryScenario, DeadlinesStayExactThroughFailoversASyncAndAMigration) {
  for (const int field_count : {40, 300}) {
    FieldExpiryScenario scenario("moves", field_count);
    const std::string& key = scenario.key;
    SeededRandom random(field_count);
    // Each is 5 s from every check, which exceeds the error of the clocks.
    std::map<int, UnixMillis> deadlines;
    const auto set_and_check_deadlines = [&] {
      scenario.RunFor(1ms * (10'000 - scenario.GetTime() % 10'000));
      const UnixMillis now = scenario.GetTime() / 10'000 * 10'000;
      for (int index = 0; index < 40; ++index) {
        const std::string field = std::to_string(index);
        const auto entry = deadlines.find(index);
        const UnixMillis expected =
            entry == deadlines.end() ? -1 : (entry->second > now ? entry->second : -2);
        ASSERT_EQ(scenario.CallPrimary({"HPEXPIRETIME", key, "FIELDS", "1", field}),
                  fmt::format("[{}]", expected));
        if (expected == -2 || !random.DrawBool(0.3)) continue;
        deadlines[index] = now + 5000 + 10'000 * static_cast<UnixMillis>(random.DrawBelow(6));
        scenario.ExpireFields(index, index + 1, deadlines[index]);
        scenario.CallPrimary({"HINCRBYFLOAT", key, field, "0.5"});
      }
    };
    set_and_check_deadlines();
    scenario.CrashPrimary();
    set_and_check_deadlines();
    scenario.SubmitAdminCommand({"REPLACE-NODE",
                                 scenario.GetPrimaryNode(scenario.GetOwner()).name(),
                                 scenario.FindSpareNode().name()});
    scenario.RunFor(30s);
    set_and_check_deadlines();
    scenario.RequestMigration();
    scenario.RunFor(15s);
    ASSERT_EQ(scenario.GetOwner(), scenario.target_shard());
    set_and_check_deadlines();
    scenario.CrashPrimary();
    set_and_check_deadlines();
  }
}

}  // namespace
}  // namespace pinkv
