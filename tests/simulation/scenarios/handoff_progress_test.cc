// Handoffs that must finish although a link stays down or the slot is never idle.
#include <gmock/gmock.h>

#include "node/admin/admin_client.h"
#include "simulation/scenarios/scenario.h"
#include "storage/store/transaction.h"

namespace pinkv {
namespace {

class HandoffProgressScenario : public Scenario {
 public:
  explicit HandoffProgressScenario(std::string_view name) : Scenario(name, {.node_count = 6}) {}

  // The target's primary then cannot reach `nodes`, and never gets the decision.
  void BlockLinksAtDecision(const std::vector<std::string>& nodes) {
    const std::string target = GetPrimaryNode(target_shard()).name();
    RequestMigration();
    RunUntilProbe("migration.deciding", [](auto&) {});
    for (const std::string& node : nodes) {
      simulation().network().BlockLink(node, target);
      simulation().network().BlockLink(target, node);
    }
  }
};

TEST(HandoffProgressScenario, TargetLearnsTheDecisionFromAReplica) {
  HandoffProgressScenario scenario("the link between the primaries fails");
  scenario.CallPrimary({"SET", scenario.MakeKey("cart"), "items"});
  scenario.BlockLinksAtDecision({scenario.GetPrimaryNode(scenario.source_shard()).name()});
  scenario.RunFor(8s);
  ASSERT_EQ(scenario.GetOwner(), scenario.target_shard());
  EXPECT_THAT(scenario.CallPrimary({"GET", scenario.MakeKey("cart")}), testing::HasSubstr("items"));
}

TEST(HandoffProgressScenario, UnknownDecisionIsReported) {
  HandoffProgressScenario scenario("the target's primary reaches no copy of the source");
  std::vector<std::string> source_nodes;
  for (const Member& member : scenario.GetShard(scenario.source_shard()).members) {
    source_nodes.push_back(member.node);
  }
  scenario.BlockLinksAtDecision(source_nodes);
  const auto is_reported = [&] {
    Runtime& client = scenario.client_machine();
    const Endpoint seed = scenario.GetPrimaryNode(scenario.target_shard()).GetSeedEndpoint();
    const auto status = scenario.simulation().RunTask(
        scenario.client_machine(), CallAdminCommand(client, seed, {"status"}, 30s));
    return status.value().contains("handoff_unresolved");
  };
  scenario.RunFor(30s);
  EXPECT_TRUE(is_reported()) << scenario.DescribeState();
  scenario.simulation().network().HealLinks();
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.GetOwner(), scenario.target_shard());
  EXPECT_FALSE(is_reported());
}

TEST(HandoffProgressScenario, OverlappingCommandsDoNotStarveIt) {
  HandoffProgressScenario scenario("overlapping commands of a second");
  Store& store =
      scenario.GetPrimaryNode(scenario.source_shard()).FindCopy(scenario.source_shard())->store;
  Runtime& runtime = store.context().runtime;
  const auto repeat_command = [&](Duration delay) -> Task<> {
    co_await runtime.Sleep(delay);
    while (true) {
      Transaction transaction(store, scenario.slot(), {}, TransactionMode::kReadOnly);
      if (!co_await transaction.Begin()) co_return;
      // Commands of equal duration would fall into phase and end together.
      co_await runtime.Sleep(1s + 1ms * (runtime.GetRandom() % 1000));
    }
  };
  TaskScope commands(runtime);
  for (int index = 0; index < 16; ++index) commands.Spawn(repeat_command(index * 60ms));
  scenario.RunFor(1s);
  scenario.RequestMigration();
  scenario.RunFor(15s);
  EXPECT_EQ(scenario.GetOwner(), scenario.target_shard());
}

TEST(HandoffProgressScenario, StalledDiskInAnIdleTargetShardDoesNotBlockIt) {
  for (const size_t member_index : {0, 1, 2}) {
    HandoffProgressScenario scenario(fmt::format("the disk of member {} stalls", member_index));
    scenario.CallPrimary({"SET", scenario.MakeKey("cart"), "items"});
    const Member member = scenario.GetShard(scenario.target_shard()).members.at(member_index);
    scenario.GetNode(member.node).disk().Stall(20s);
    scenario.RequestMigration();
    scenario.RunFor(15s);
    EXPECT_EQ(scenario.GetOwner(), scenario.target_shard());
    scenario.HealAndCheckConvergence();
    EXPECT_EQ(scenario.CallPrimary({"GET", scenario.MakeKey("cart")}), R"("items")");
  }
}

// The tail of a migration has begun, and the target's disks are slower than the writes.
class SlowTail : public HandoffProgressScenario {
 public:
  explicit SlowTail(std::string_view name) : HandoffProgressScenario(name) {
    for (const Member& member : GetShard(target_shard()).members) {
      GetNode(member.node).disk().options().bytes_per_second = 2 * kMiB;
    }
    WriteUntil([] { return false; }, 1s);
    RequestMigration();
    WriteUntil([&] { return GetProbeCount("migration.importing") > 0; }, 10s);
    // A backlog, as after a long download.
    for (const Member& member : GetShard(target_shard()).members) {
      GetNode(member.node).disk().Stall(500ms);
    }
  }

  // Writes up to 3 MiB/s.
  void WriteUntil(const std::function<bool()>& condition, Duration timeout) {
    constexpr uint64_t kValueBytes = 32 * kKiB;
    const Duration deadline = GetElapsedTime() + timeout;
    while (!condition() && GetElapsedTime() < deadline) {
      const std::string value(kValueBytes, static_cast<char>('a' + ++write_count_ % 26));
      CallCopy(GetPrimaryNode(source_shard()), source_shard(), {"SET", MakeKey("key"), value});
      RunFor(10ms);
    }
  }

 private:
  uint64_t write_count_ = 0;
};

TEST(HandoffProgressScenario, WritesAreNotSlowedWhileNoHandoffCanBeConfirmed) {
  SlowTail scenario("an outage of etcd during a slow tail");
  scenario.InjectFault(FaultKind::kEtcdOutage, scenario.nodes().front(), 1min);
  scenario.WriteUntil([] { return false; }, 10s);
  const uint64_t renewal_count = scenario.GetProbeCount("migration.writes_limited");
  scenario.WriteUntil([] { return false; }, 20s);
  ASSERT_EQ(scenario.GetOwner(), scenario.source_shard());
  EXPECT_EQ(scenario.GetProbeCount("migration.writes_limited"), renewal_count);
}

TEST(HandoffProgressScenario, WritesThatOutrunTheTailAreSlowed) {
  SlowTail scenario("the target's disks are slower than the writes");
  scenario.WriteUntil([&] { return scenario.GetProbeCount("migration.deciding") > 0; }, 60s);
  ASSERT_EQ(scenario.GetProbeCount("migration.deciding"), 1) << scenario.DescribeState();
  EXPECT_GT(scenario.GetProbeCount("migration.writes_limited"), 0);
  scenario.WaitUntilSettled();
  EXPECT_EQ(scenario.GetOwner(), scenario.target_shard());
  const uint64_t renewal_count = scenario.GetProbeCount("migration.writes_limited");
  scenario.RunFor(5s);
  EXPECT_EQ(scenario.GetProbeCount("migration.writes_limited"), renewal_count);
}

}  // namespace
}  // namespace pinkv
