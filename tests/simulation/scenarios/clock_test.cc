// Wrong clocks. Every expectation is in the clients' time, which is the true one.
#include <gmock/gmock.h>

#include "cluster/metadata/json.h"
#include "simulation/scenarios/clock_scenario.h"
#include "tools/backup/backup.h"
#include "tools/backup/restore.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

TEST(ClockScenario, PrimaryWithAWrongClockKeepsDeadlinesAndHandsOver) {
  for (const Duration change : {kJump, -kJump, Duration(2s), Duration(-2s)}) {
    ClockScenario scenario(fmt::format("the primary's clock jumps by {} s", change / 1s));
    SimulatedNode& primary = scenario.GetPrimary();
    primary.machine().JumpWallClock(change);
    scenario.ExpectCartAndWorkingDeadlines();
    EXPECT_NE(&scenario.GetPrimary(), &primary);
    EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("wrong_clock"));

    primary.machine().JumpWallClock(-change);
    scenario.ExpectCartAndWorkingDeadlines();
    EXPECT_THAT(scenario.RunAdminCommand({"status"}), testing::Not(HasSubstr("wrong_clock")));
    EXPECT_EQ(scenario.GetProbeCount("store.time_reset"), 0);
  }
}

// n0 creates the operations and any node may plan them, so each in turn has the wrong clock.
TEST(ClockScenario, PlannedFailoverHasItsTimeoutWhateverTheClocks) {
  for (const Duration change : {kJump, -kJump}) {
    for (const std::string name : {"n0", "n1", "n2"}) {
      ClockScenario scenario(fmt::format("failover with {} at {} s", name, change / 1s),
                             {.node_count = 3, .shard_count = 1});
      const auto get_state = [&] {
        return scenario.GetView().operations.rbegin()->second.record.state;
      };
      SimulatedMachine& machine = scenario.GetNode(name).machine();
      machine.JumpWallClock(change);
      scenario.RunFor(3s);
      const std::vector<SimulatedNode*> replicas = scenario.FindReplicaNodes();
      scenario.SubmitAdminCommand({"failover", "0", replicas[replicas[0]->name() == name]->name()});
      scenario.RunFor(3s);
      EXPECT_EQ(get_state(), OperationState::kSucceeded);

      // A primary does not hand over to a copy whose clock is wrong.
      scenario.SubmitAdminCommand({"failover", "0", name});
      machine.JumpWallClock(-2 * change);
      scenario.RunFor(28s);
      EXPECT_EQ(get_state(), OperationState::kRunning);
      const Json status = Json::parse(scenario.RunAdminCommand({"status"}));
      EXPECT_NEAR(status.at("operations").back().at("elapsed_ms").get<double>(), 28'000, 500);
      scenario.RunFor(5s);
      EXPECT_EQ(get_state(), OperationState::kFailed);
    }
  }
}

TEST(ClockScenario, SmallJumpIsCorrectedWithoutAHandover) {
  ClockScenario scenario("a small jump");
  SimulatedNode& primary = scenario.GetPrimary();
  primary.machine().JumpWallClock(450ms);
  scenario.ExpectCartAndWorkingDeadlines();
  EXPECT_EQ(&scenario.GetPrimary(), &primary);
}

TEST(ClockScenario, ReplicaWithAWrongClockChangesNothingAndCanStillTakeOver) {
  ClockScenario scenario("a replica's clock jumps");
  SimulatedNode& primary = scenario.GetPrimary();
  const std::vector<SimulatedNode*> replicas = scenario.FindReplicaNodes();
  replicas[0]->machine().JumpWallClock(kJump);
  scenario.ExpectCartAndWorkingDeadlines();
  EXPECT_EQ(&scenario.GetPrimary(), &primary);

  primary.Crash();
  scenario.RunFor(1s);
  scenario.WaitUntilServing();
  scenario.ExpectCartAndWorkingDeadlines();
  EXPECT_EQ(&scenario.GetPrimary(), replicas[1]);
}

TEST(ClockScenario, SuccessiveJumpsOfTwoReplicasAreNoMajority) {
  ClockScenario scenario("successive jumps");
  const std::vector<SimulatedNode*> replicas = scenario.FindReplicaNodes();
  for (int count = 0; count < 20; ++count) {
    // Slow links keep the two replicas' answers apart.
    SimulatedNode& replica = *replicas[count % 2];
    scenario.simulation().network().SetLinkDelay(replicas[0]->name(), scenario.GetPrimary().name(),
                                                 10ms * count);
    replica.machine().JumpWallClock(kJump);
    for (int step = 0; step < 47; ++step) {
      scenario.RunFor(10ms);
      // A step of the majority would leave the time unconfirmed.
      ASSERT_TRUE(
          scenario.GetPrimary().FindCopy(scenario.source_shard())->store.clock().is_confirmed())
          << count;
    }
    replica.machine().JumpWallClock(-kJump);
  }
  EXPECT_TRUE(scenario.HasCart());
}

TEST(ClockScenario, TwoCopiesOnOneHostHaveOneVote) {
  ClockScenario scenario("two copies share a clock",
                         {.node_count = 3, .shard_count = 1, .host_count = 2});
  for (const Duration change : {kJump, -kJump}) {
    for (SimulatedNode& node : scenario.nodes()) {
      if (node.options().advertised_host == "h0") node.machine().JumpWallClock(change);
    }
    scenario.ExpectCartAndWorkingDeadlines();
  }
}

TEST(ClockScenario, TwoVotersWithoutAThirdMachineFollowTheContinuousClock) {
  for (const bool is_primary_wrong : {true, false}) {
    ClockScenario scenario(fmt::format("two machines, {}", is_primary_wrong), {.node_count = 3});
    const std::vector<SimulatedNode*> replicas = scenario.FindReplicaNodes();
    replicas[0]->Crash();
    scenario.RunFor(5s);
    scenario.metadata().SetAvailable(false);
    SimulatedNode& wrong_node = is_primary_wrong ? scenario.GetPrimary() : *replicas[1];
    for (const Duration change : {kJump, -2 * kJump, kJump}) {
      wrong_node.machine().JumpWallClock(change);
      scenario.ExpectCartAndWorkingDeadlines();
    }
  }
}

TEST(ClockScenario, NodeStartsWithAWrongClock) {
  for (const Duration change : {kJump, -kJump}) {
    ClockScenario scenario(fmt::format("a restart at {} s", change / 1s), {.node_count = 3});
    std::vector<SimulatedNode*> members = scenario.FindReplicaNodes();
    members.push_back(&scenario.GetPrimary());
    for (SimulatedNode* wrong_node : members) {
      wrong_node->machine().JumpWallClock(change);
      scenario.RestartNodes(members);
      scenario.ExpectCartAndWorkingDeadlines();
      wrong_node->machine().JumpWallClock(-change);
    }
  }
}

TEST(ClockScenario, TwoRestartedVotersAskAThirdMachine) {
  for (const uint32_t node_count : {4U, 3U}) {
    for (const size_t wrong_index : {0, 1}) {
      ClockScenario scenario(fmt::format("{} nodes, voter {} is wrong", node_count, wrong_index),
                             {.node_count = node_count, .shard_count = 1});
      const std::vector<SimulatedNode*> replicas = scenario.FindReplicaNodes();
      const std::vector<SimulatedNode*> voters = {&scenario.GetPrimary(), replicas[0]};
      replicas[1]->Crash();
      scenario.RunFor(5s);
      voters[wrong_index]->machine().JumpWallClock(kJump);
      scenario.RestartNodes(voters);
      if (node_count == 3) {
        EXPECT_THAT(scenario.Call({"GET", scenario.MakeKey("cart")}), HasSubstr("TRYAGAIN"));
        replicas[1]->Start();
      }
      scenario.ExpectCartAndWorkingDeadlines();
    }
  }
}

TEST(ClockScenario, RequestsFailWhileNothingCanTellWhichClockIsWrong) {
  ClockScenario scenario("no evidence", {.node_count = 3, .shard_count = 1});
  const std::vector<SimulatedNode*> replicas = scenario.FindReplicaNodes();
  replicas[0]->Crash();
  scenario.RunFor(5s);
  scenario.metadata().SetAvailable(false);
  // Neither monotonic clock counts the pause, so neither wall clock continues the agreed time.
  for (SimulatedNode* node : {&scenario.GetPrimary(), replicas[1]}) node->machine().Pause();
  scenario.RunFor(3s);
  replicas[1]->machine().JumpWallClock(kJump);
  for (SimulatedNode* node : {&scenario.GetPrimary(), replicas[1]}) node->machine().Resume();
  EXPECT_THAT(scenario.Call({"GET", scenario.MakeKey("cart")}), HasSubstr("TRYAGAIN no other"));
  EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("unconfirmed_clock"));
  replicas[0]->Start();
  scenario.metadata().SetAvailable(true);
  scenario.ExpectCartAndWorkingDeadlines();
}

TEST(ClockScenario, AllClocksJumpAndReturnOneAfterAnother) {
  ClockScenario scenario("all clocks jump");
  scenario.ExpireCartByJump();
  for (SimulatedNode& node : scenario.nodes()) {
    node.machine().JumpWallClock(-kJump);
    scenario.RunFor(130ms);
  }
  scenario.RunFor(1s);
  scenario.RestartNodes({&scenario.GetPrimary()});
  EXPECT_FALSE(scenario.HasCart());
  scenario.ExpectWorkingDeadlines();
  EXPECT_FALSE(scenario.HasCart());
}

TEST(ClockScenario, AllClocksJumpBackAndReturn) {
  ClockScenario scenario("all clocks jump back");
  const std::string expired = scenario.MakeKey("expired");
  scenario.Call({"SET", expired, "1", "PX", "1"});
  scenario.RunFor(2ms);
  ASSERT_EQ(scenario.Call({"EXISTS", expired}), "0");
  scenario.JumpAllClocks(-kJump);
  EXPECT_EQ(scenario.Call({"EXISTS", expired}), "0");
  scenario.RunFor(kStepAcceptanceDelay);
  EXPECT_EQ(scenario.Call({"EXISTS", expired}), "0");
  scenario.Call({"SET", expired, "1", "PX", "500"});
  EXPECT_EQ(scenario.Call({"EXISTS", expired}), "1");
  scenario.RunFor(600ms);
  EXPECT_EQ(scenario.Call({"EXISTS", expired}), "0");
  scenario.JumpAllClocks(kJump);
  scenario.ExpectCartAndWorkingDeadlines();
}

TEST(ClockScenario, FloorTravelsWithAMigration) {
  ClockScenario scenario("a floor migrates");
  scenario.ExpireCartByJump();
  scenario.JumpAllClocks(-kJump);
  scenario.RunFor(1s);
  scenario.RequestMigration();
  scenario.WaitUntil("the slot has moved",
                     [&] { return scenario.GetOwner() == scenario.target_shard(); });
  EXPECT_FALSE(scenario.HasCart());
  scenario.ExpectWorkingDeadlines();
}

TEST(ClockScenario, ShardThatIsAddedDuringAShortJumpImportsOnlyAtTheSourcesTime) {
  for (const Duration change : {kJump, -kJump}) {
    for (const bool migrates_during_jump : {true, false}) {
      ClockScenario scenario(fmt::format("a shard is added at {} s, migrates_during_jump={}",
                                         change / 1s, migrates_during_jump),
                             {.node_count = 3, .shard_count = 1});
      scenario.JumpAllClocks(change);
      scenario.RunAdminCommand({"add-shard"});
      scenario.RunFor(5s);
      if (!migrates_during_jump) scenario.JumpAllClocks(-change);
      scenario.SubmitAdminCommand({"migrate", std::to_string(scenario.slot().value), "1"});
      scenario.RunFor(5s);
      EXPECT_EQ(scenario.GetOwner(), ShardId{0});
      if (migrates_during_jump) scenario.JumpAllClocks(-change);
      scenario.RunFor(kStepAcceptanceDelay);
      scenario.WaitUntil("the slot has moved", [&] { return scenario.GetOwner() == ShardId{1}; });
      scenario.ExpectCartAndWorkingDeadlines();
    }
  }
}

// Bug 378. In about one variant of eight, the target follows the step while it awaits the reply.
TEST(ClockScenario, MigrationWaitsForATargetThatFollowsAStepDuringItsComparison) {
  for (int variant = 0; variant < 20; ++variant) {
    ClockScenario scenario(fmt::format("step during a comparison {}", variant),
                           {.node_count = 6, .shard_count = 2});
    scenario.simulation().network().SetLinkDelay(
        scenario.GetPrimaryNode(scenario.source_shard()).name(),
        scenario.GetPrimaryNode(scenario.target_shard()).name(), 700ms);
    scenario.RequestMigration();
    scenario.RunUntilProbe("migration.copying", [](auto&) {});
    for (const Member& member : scenario.GetShard(scenario.target_shard()).members) {
      scenario.GetNode(member.node).machine().JumpWallClock(kJump);
    }
    scenario.RunFor(kStepAcceptanceDelay + 20s);
    EXPECT_EQ(scenario.GetOwner(), scenario.source_shard());
  }
}

TEST(ClockScenario, MigrationWaitsForATargetWhoseClocksJumpDuringItsRun) {
  // The target has followed the step after the longer download, and still delays it otherwise.
  for (const Duration download_time : {Duration(1s), kStepAcceptanceDelay + 1s}) {
    ClusterOptions options{.node_count = 6, .shard_count = 2};
    constexpr uint64_t kBytesPerSecond = 64 * kKiB;
    options.node.max_transfer_bytes_per_second = kBytesPerSecond;
    ClockScenario scenario(fmt::format("the download takes {} s", download_time / 1s), options);
    for (int index = 0; index < download_time / 1s; ++index) {
      scenario.CallPrimary(
          {"SET", scenario.MakeKey(std::to_string(index)), std::string(kBytesPerSecond, 'x')});
    }
    const auto jump_target_clocks = [&](Duration change) {
      for (const Member& member : scenario.GetShard(scenario.target_shard()).members) {
        ASSERT_FALSE(scenario.GetShard(scenario.source_shard()).HasVoterOn(member.node));
        scenario.GetNode(member.node).machine().JumpWallClock(change);
      }
    };
    scenario.RequestMigration();
    scenario.RunUntilProbe("migration.copying", [](auto&) {});
    jump_target_clocks(kJump);
    const Duration end = scenario.GetElapsedTime() + download_time + 3 * kStepAcceptanceDelay;
    for (; scenario.GetElapsedTime() < end; scenario.RunFor(1s)) {
      scenario.CallPrimary({"INCR", scenario.MakeKey("counter")});
    }
    EXPECT_THAT(scenario.GetView().operations.rbegin()->second.record.detail,
                HasSubstr("correct the clocks"));
    ASSERT_GT(scenario.GetProbeCount("migration.importing"), 0);
    ASSERT_EQ(scenario.GetOwner(), scenario.source_shard());
    jump_target_clocks(-kJump);
    scenario.RunFor(download_time + kStepAcceptanceDelay);
    scenario.WaitUntil("the slot has moved",
                       [&] { return scenario.GetOwner() == scenario.target_shard(); });
    scenario.ExpectCartAndWorkingDeadlines();
  }
}

TEST(ClockScenario, BackupWithAFutureTimeRevivesNoKeyAndSparesTheOtherSlots) {
  ClockScenario scenario("a backup from the future", {.shard_count = 1});
  const ClusterAccess access = MakeClusterAccess(scenario);
  BackupProgress progress;
  scenario.ExpireCartByJump();
  ASSERT_TRUE(scenario.simulation().RunTask(scenario.client_machine(),
                                            CreateBackup(access, "/backup", progress)));
  scenario.JumpAllClocks(-kJump);
  scenario.RestartNodes({&scenario.GetPrimary()});
  scenario.WaitUntilSettled();
  scenario.RunFor(1s);
  const std::string other_cart = "cart in another slot";
  scenario.Call({"SET", other_cart, "items", "PX", std::to_string(kCartMillis)});

  SlotSet restored_slots;
  const RestoreOptions options{.directory = "/backup",
                               .scratch_directory = "/scratch",
                               .slots = SlotSet(scenario.slot()),
                               .replaces_keys = true};
  ASSERT_TRUE(scenario.simulation().RunTask(
      scenario.client_machine(), RestoreBackup(access, options, progress, restored_slots)));
  EXPECT_FALSE(scenario.HasCart());
  scenario.ExpectWorkingDeadlines();
  EXPECT_EQ(scenario.Call({"EXISTS", other_cart}), "1");
}

}  // namespace
}  // namespace pinkv
