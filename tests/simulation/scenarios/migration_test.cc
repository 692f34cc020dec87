// Slot migration, with a fault at each of its steps in turn.
#include <gtest/gtest.h>

#include <map>

#include "simulation/scenarios/scenario.h"
#include "simulation/workload/simulated_operator.h"
#include "tools/backup/backup.h"
#include "tools/backup/restore.h"

namespace pinkv {
namespace {

constexpr std::array kMigrationSteps = {
    "migration.copying",   "transfer.file_staged",  "migration.copied",
    "migration.importing", "migration.catching_up", "migration.holding",
    "migration.preparing", "migration.prepared",    "migration.deciding",
    "migration.decided",   "migration.activating",  "migration.publishing_route",
    "migration.dropping"};

// A migration of a loaded slot with a sorted set, stopped right after `step`.
class InterruptedMigration : public Scenario {
 public:
  InterruptedMigration(std::string_view variant, std::string_view step)
      : Scenario(fmt::format("{} at {}", variant, step), {.node_count = 6}) {
    CreateSortedSet(key, 1000);
    StartLoad();
    RequestMigration();
    RunUntilProbe(step, [](auto&) {});
  }

  void ExpectCompletion(size_t member_count = 1000) {
    WaitUntilSettled();
    HealAndCheckConvergence();
    EXPECT_EQ(GetOwner(), target_shard());
    EXPECT_EQ(CallPrimary({"ZCARD", key}), std::to_string(member_count));
    EXPECT_EQ(CallPrimary({"ZRANK", key, "999"}), std::to_string(member_count - 1));
  }

  const std::string key = MakeKey("leaderboard");
};

using MigrationScenario = testing::TestWithParam<const char*>;

// The message that the step has just queued is discarded.
TEST_P(MigrationScenario, DroppedMessageLeavesOneOwner) {
  for (const Duration partition_duration : {0s, 3s}) {
    InterruptedMigration scenario(fmt::format("reset and {} s partition", partition_duration / 1s),
                                  GetParam());
    const std::string source = scenario.GetPrimaryNode(scenario.source_shard()).name();
    const std::string target = scenario.GetPrimaryNode(scenario.target_shard()).name();
    SimulatedNetwork& network = scenario.simulation().network();
    network.ResetConnections(source, target);
    network.BlockLink(source, target);
    scenario.RunFor(partition_duration);
    network.HealLinks();
    scenario.ExpectCompletion();
  }
}

TEST_P(MigrationScenario, FinishesUnaidedWhenEitherPrimaryFails) {
  for (const bool is_source : {true, false}) {
    for (const FaultKind kind : {FaultKind::kCrash, FaultKind::kPowerLoss, FaultKind::kPause}) {
      InterruptedMigration scenario(
          fmt::format("{} of the {}", GetName(kind), is_source ? "source" : "target"), GetParam());
      const ShardId shard = is_source ? scenario.source_shard() : scenario.target_shard();
      scenario.InjectFault(kind, scenario.GetPrimaryNode(shard), 1500ms);
      scenario.RunFor(1500ms);
      EXPECT_GT(scenario.GetShard(shard).epoch, Epoch{1});
      scenario.ExpectCompletion();
    }
  }
}

// etcd keeps naming the deposed primary, which returns as a replica before etcd does.
TEST_P(MigrationScenario, KeepsOneOwnerWhenEitherPrimaryFailsWithoutEtcd) {
  for (const bool is_source : {true, false}) {
    InterruptedMigration scenario(
        fmt::format("unpublished primary of the {}", is_source ? "source" : "target"), GetParam());
    const ShardId shard = is_source ? scenario.source_shard() : scenario.target_shard();
    SimulatedNode& primary = scenario.GetPrimaryNode(shard);
    scenario.InjectFault(FaultKind::kEtcdOutage, primary, 5s);
    scenario.InjectFault(FaultKind::kIsolation, primary, 2s);
    scenario.RunFor(4s);
    EXPECT_GT(primary.FindCopy(shard)->replicator.epoch(), scenario.GetShard(shard).epoch);
    scenario.ExpectCompletion();
  }
}

TEST_P(MigrationScenario, DataSurvivesWhenNoCopyOfTheTargetCanStore) {
  for (const FaultKind kind : {FaultKind::kFullDisk, FaultKind::kDiskErrors}) {
    InterruptedMigration scenario(fmt::format("{} on the target", GetName(kind)), GetParam());
    for (const Member& member : scenario.GetShard(scenario.target_shard()).members) {
      SimulatedNode& node = scenario.GetNode(member.node);
      ASSERT_EQ(node.FindCopy(scenario.source_shard()), nullptr);
      scenario.InjectFault(kind, node, 2s);
      if (kind == FaultKind::kFullDisk) node.disk().options().capacity_bytes = 0;
      if (kind == FaultKind::kDiskErrors) node.disk().options().write_error_probability = 1;
    }
    scenario.RunFor(2s);
    scenario.ExpectCompletion();
  }
}

TEST_P(MigrationScenario, ReplicasHaveTheRangeIndexWhenTheTargetPrimaryIsDestroyed) {
  InterruptedMigration scenario("destroyed target primary", GetParam());
  scenario.InjectFault(FaultKind::kEmptyDisk, scenario.GetPrimaryNode(scenario.target_shard()), 1h);
  scenario.RunFor(1s);
  scenario.WaitUntil("the target owns the slot",
                     [&] { return scenario.GetOwner() == scenario.target_shard(); });
  EXPECT_EQ(scenario.CallPrimary({"ZRANK", scenario.key, "999"}), "999");
  scenario.faults().HealPermanently();
  scenario.ExpectCompletion();
}

TEST_P(MigrationScenario, RetryAfterAbortHasNoLeftovers) {
  InterruptedMigration scenario("abort", GetParam());
  CancelMigration(scenario);
  // The successor finds the operation cancelled, so it aborts unless the handoff is committed.
  scenario.InjectFault(FaultKind::kCrash, scenario.GetPrimaryNode(scenario.target_shard()), 500ms);
  const bool is_decided = scenario.GetProbeCount("migration.deciding") > 0;
  scenario.RunFor(1s);
  scenario.WaitUntilSettled();
  EXPECT_EQ(scenario.GetOwner(), is_decided ? scenario.target_shard() : scenario.source_shard());
  EXPECT_EQ(scenario.CallPrimary({"ZREMRANGEBYRANK", scenario.key, "0", "399"}), "400");
  scenario.RequestMigration();
  scenario.ExpectCompletion(600);
}

TEST_P(MigrationScenario, RestoredSlotIsNotReplacedByTheEarlierCopy) {
  Scenario scenario(fmt::format("restore at {}", GetParam()), {.node_count = 6});
  const std::string key = scenario.MakeKey("counter");
  scenario.CallPrimary({"INCR", key});
  const ClusterAccess access = MakeClusterAccess(scenario);
  BackupProgress progress;
  ASSERT_TRUE(scenario.simulation().RunTask(scenario.client_machine(),
                                            CreateBackup(access, "/backup", progress)));
  scenario.CallPrimary({"INCRBY", key, "100"});
  scenario.RequestMigration();
  // The restore runs on the source meanwhile.
  scenario.RunUntilProbe(GetParam(), [&](auto&) {
    scenario.InjectFault(FaultKind::kPause, scenario.GetPrimaryNode(scenario.target_shard()),
                         200ms);
  });
  SlotSet restored_slots;
  const RestoreOptions options{.directory = "/backup",
                               .scratch_directory = "/scratch",
                               .slots = SlotSet(scenario.slot()),
                               .replaces_keys = true};
  ASSERT_TRUE(scenario.simulation().RunTask(
      scenario.client_machine(), RestoreBackup(access, options, progress, restored_slots)));
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.GetOwner(), scenario.target_shard());
  EXPECT_EQ(scenario.CallPrimary({"INCR", key}), "2");
}

INSTANTIATE_TEST_SUITE_P(EachStep, MigrationScenario, testing::ValuesIn(kMigrationSteps));

TEST(MigrationHandoffScenario, HoldTakesThreeRoundTripsAndDelaysNoOtherSlot) {
  constexpr Duration kRoundTrip = 20ms;
  Scenario scenario("slow links", {.node_count = 6});
  for (const SimulatedNode& from : scenario.nodes()) {
    for (const SimulatedNode& to : scenario.nodes()) {
      scenario.simulation().network().SetLinkDelay(from.name(), to.name(), kRoundTrip / 2);
    }
  }
  std::map<std::string, Duration> step_times;
  scenario.AddProbeObserver([&](SimulatedNode& /*node*/, std::string_view step) {
    step_times[std::string(step)] = scenario.GetElapsedTime();
  });
  std::string other_key = "x";
  while (scenario.GetView().FindSlotOwner(ComputeSlot(other_key)) != scenario.source_shard()) {
    other_key += 'x';
  }
  const ShardRecord source = scenario.GetShard(scenario.source_shard());
  std::map<std::string, Duration> max_latencies;
  const auto write_key = [&](std::string key) -> Task<> {
    const Duration start = scenario.GetElapsedTime();
    EXPECT_TRUE(co_await SendCommand(scenario.client_machine(),
                                     source.FindMember(source.primary)->GetClientEndpoint(),
                                     {"INCR", key}));
    max_latencies[key] = std::max(max_latencies[key], scenario.GetElapsedTime() - start);
  };
  scenario.RequestMigration();
  TaskScope writes(scenario.client_machine());
  while (!step_times.contains("migration.dropping")) {
    writes.Spawn(write_key(scenario.MakeKey("counter")));
    writes.Spawn(write_key(other_key));
    scenario.RunFor(1ms);
  }
  EXPECT_LT(step_times["migration.decided"] - step_times["migration.holding"], 3.3 * kRoundTrip);
  EXPECT_GT(max_latencies[scenario.MakeKey("counter")], 2.5 * kRoundTrip);
  EXPECT_LT(max_latencies[other_key], 1.3 * kRoundTrip);
}

TEST(MigrationHandoffScenario, TargetDiscardsAWriteThatTheSourceNeverCommitted) {
  Scenario scenario("truncated tail", {.node_count = 6});
  const std::string key = scenario.MakeKey("counter");
  scenario.CallPrimary({"INCR", key});
  scenario.RequestMigration();
  scenario.RunUntilProbe("migration.importing", [](auto&) {});
  SimulatedNode& primary = scenario.GetPrimaryNode(scenario.source_shard());
  const ShardRecord source = scenario.GetShard(scenario.source_shard());
  for (const Member& member : source.members) {
    scenario.simulation().network().BlockLink(primary.name(), member.node);
  }
  const SpawnedTask write(
      scenario.client_machine(),
      SendCommand(scenario.client_machine(), source.FindMember(source.primary)->GetClientEndpoint(),
                  {"INCR", key}));
  scenario.RunUntilProbe("migration.prepared", [](auto&) {});
  scenario.InjectFault(FaultKind::kCrash, primary, 2s);
  for (const Member& member : source.members) {
    scenario.simulation().network().ResetConnections(primary.name(), member.node);
  }
  scenario.RunFor(2s);
  scenario.simulation().network().HealLinks();
  scenario.WaitUntilSettled();
  EXPECT_EQ(scenario.GetOwner(), scenario.target_shard());
  EXPECT_EQ(scenario.GetProbeCount("migration.tail_truncated"), 1);
  EXPECT_EQ(scenario.CallPrimary({"INCR", key}), "2");
}

TEST(MigrationRoutingScenario, ReplicaServesTheSlotAsSoonAsItsPrimaryDoes) {
  Scenario scenario("replica read after the activation", {.node_count = 6});
  const std::string key = scenario.MakeKey("string");
  const ShardId target = scenario.target_shard();
  scenario.CallPrimary({"SET", key, "value"});
  scenario.RequestMigration();
  // The primary has applied the activation. The replicas do not know yet that it is committed.
  scenario.RunUntilProbe("migration.publishing_route", [](auto&) {});
  const ShardRecord shard = scenario.GetShard(target);
  const auto replica = std::ranges::find_if(
      shard.members, [&](const Member& member) { return member.copy != shard.primary; });
  SimulatedNode& node = scenario.GetNode(replica->node);
  ASSERT_EQ(node.FindCopy(target)->store.GetSlotAccess(scenario.slot()), SlotAccess::kNotOwned);
  EXPECT_EQ(scenario.CallCopy(node, target, {"GET", key}), R"("value")");
}

TEST(MigrationExpiryScenario, KeyArrivesWholeIfItsExpiryIsExtendedAfterTheCut) {
  for (const std::vector<std::string>& extension :
       {std::vector<std::string>{"PERSIST"}, {"EXPIRE", "3600"}}) {
    ClusterOptions options;
    options.node.max_transfer_bytes_per_second = 32 * kKiB;
    Scenario scenario(extension.front(), options);
    const std::array keys = {scenario.MakeKey("string"), scenario.MakeKey("leaderboard")};
    scenario.CallPrimary({"SET", keys[0], std::string(20'000, 'x')});
    scenario.CreateSortedSet(keys[1], 1000);
    for (const std::string& key : keys) scenario.CallPrimary({"PEXPIRE", key, "500"});
    const Duration old_deadline = scenario.GetElapsedTime() + 500ms;
    scenario.StartClients();
    scenario.RequestMigration();
    scenario.RunUntilProbe("lease.pinned", [](auto&) {});
    for (const std::string& key : keys) {
      std::vector<std::string> command = extension;
      command.insert(command.begin() + 1, key);
      ASSERT_EQ(scenario.CallPrimary(command), "1");
    }
    scenario.RunUntilProbe("migration.importing", [](auto&) {});
    ASSERT_GT(scenario.GetElapsedTime(), old_deadline);
    // Active expiry and checkpoints now run on the target while it lacks the extension.
    scenario.InjectFault(FaultKind::kPause, scenario.GetPrimaryNode(scenario.source_shard()), 2s);
    scenario.RunFor(2s);
    scenario.HealAndCheckConvergence();
    EXPECT_EQ(scenario.GetOwner(), scenario.target_shard());
    // A second attempt would copy a checkpoint that has the extension already.
    EXPECT_EQ(scenario.GetProbeCount("migration.importing"), 1);
    EXPECT_EQ(scenario.CallPrimary({"STRLEN", keys[0]}), "20000");
    EXPECT_EQ(scenario.CallPrimary({"ZCARD", keys[1]}), "1000");
  }
}

TEST(MigrationExpiryScenario, KeyThatExpiresDuringTheHoldStaysExpired) {
  Scenario scenario("the source's clock is ahead", {});
  const std::string key = scenario.MakeKey("string");
  scenario.CallPrimary({"SET", key, "value", "EX", "1800"});
  scenario.RequestMigration();
  SimulatedNode& source = scenario.GetPrimaryNode(scenario.source_shard());
  scenario.RunUntilProbe("migration.preparing", [&](auto&) {
    // As if the source's machines alone had agreed on a later time.
    Store& store = source.FindCopy(scenario.source_shard())->store;
    store.clock().Confirm(/*correction_ms=*/1h / 1ms);
    // As for a read on a replica, which then reports the key as expired.
    store.RefreshLoggedTime();
  });
  scenario.RunFor(2s);
  ASSERT_EQ(scenario.GetOwner(), scenario.target_shard());
  EXPECT_EQ(scenario.CallPrimary({"EXISTS", key}), "0");
  EXPECT_EQ(scenario.GetProbeCount("store.future_time_imported"), 1);
  scenario.CallPrimary({"SET", key, "value", "EX", "1800"});
  EXPECT_LT(std::stoll(scenario.CallPrimary({"PEXPIRETIME", key})),
            scenario.client_machine().GetUnixTime() + 1'801'000);
}

}  // namespace
}  // namespace pinkv
