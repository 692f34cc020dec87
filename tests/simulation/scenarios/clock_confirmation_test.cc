// What may confirm a shard's time: jumps of monotonic clocks, drift, slow links and steps of most
// clocks. Every expectation is in the clients' time, which is the true one.
#include <gmock/gmock.h>

#include "simulation/scenarios/clock_scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

class ClockConfirmationScenario : public ClockScenario {
 public:
  explicit ClockConfirmationScenario(std::string_view name, uint32_t host_count = 0,
                                     uint32_t node_count = 3)
      : ClockScenario(name,
                      {.node_count = node_count, .shard_count = 1, .host_count = host_count}) {}

  // Returns the primary or the replica that remains.
  SimulatedNode& CrashOneReplica(bool returns_primary) {
    const std::vector<SimulatedNode*> replicas = FindReplicaNodes();
    replicas[0]->Crash();
    RunFor(5s);
    return returns_primary ? GetPrimary() : *replicas[1];
  }
  SimulatedNode& FindOtherRunningNode(const SimulatedNode& node) {
    return *std::ranges::find_if(
        nodes(), [&](const SimulatedNode& other) { return &other != &node && other.is_running(); });
  }
  void SetRoundTrip(Duration round_trip) {
    for (const SimulatedNode& from : nodes()) {
      for (const SimulatedNode& to : nodes()) {
        if (&from == &to) continue;
        simulation().network().SetLinkDelay(from.name(), to.name(), round_trip / 2);
      }
    }
  }
  // Runs for `duration`, and returns the largest error of any copy's agreed time.
  int64_t MeasureMaxErrorMillis(Duration duration) {
    int64_t error_ms = 0;
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 1ms, RunFor(1ms)) {
      for (SimulatedNode& node : nodes()) {
        ServedCopy* copy = node.is_running() ? node.FindCopy(source_shard()) : nullptr;
        if (copy == nullptr) continue;
        const UnixMillis time = copy->store.clock().ReadAgreedTime().value_or(GetTime());
        error_ms = std::max(error_ms, std::abs(time - GetTime()));
      }
    }
    return error_ms;
  }
  // Both clocks of `drifting_nodes` run 8% fast for `duration`.
  void RunWithDrift(const std::vector<SimulatedNode*>& drifting_nodes, Duration duration) {
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 100ms, RunFor(100ms)) {
      for (SimulatedNode* node : drifting_nodes) JumpBothClocks(*node, 8ms);
    }
  }
  int64_t MeasureMaxErrorMillisUnderDrift(SimulatedNode& node, Duration duration) {
    int64_t error_ms = 0;
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 100ms) {
      JumpBothClocks(node, 8ms);
      error_ms = std::max(error_ms, MeasureMaxErrorMillis(100ms));
    }
    return error_ms;
  }
  // Too short for an election, and long enough to discard the extrapolation.
  void PauseBriefly(SimulatedNode& node) {
    node.machine().Pause(/*stop_clock=*/false);
    RunFor(620ms);
    node.machine().Resume();
  }
  void ExpectTimeDependentRequestsToFail() {
    EXPECT_THAT(Call({"SET", MakeKey("plain"), "1"}), HasSubstr("OK"));
    EXPECT_THAT(Call({"GET", MakeKey("cart")}), HasSubstr("TRYAGAIN"));
    EXPECT_THAT(Call({"SET", MakeKey("lock"), "1", "PX", "500"}), HasSubstr("TRYAGAIN"));
    EXPECT_THAT(Call({"EVAL", "return redis.call('SET', KEYS[1], redis.call('TIME')[1])", "1",
                      MakeKey("plain")}),
                HasSubstr("TRYAGAIN"));
    EXPECT_THAT(RunAdminCommand({"status"}), HasSubstr("unconfirmed_clock"));
  }
  void ExpectOnlyAThirdNodeToDecide() {
    EXPECT_THAT(Call({"SET", MakeKey("lock"), "1", "PX", "500"}), HasSubstr("TRYAGAIN"));
    EXPECT_TRUE(HasCart());
    for (SimulatedNode& node : nodes()) node.Start();
    EXPECT_LE(MeasureMaxErrorMillis(3s), 500);
    ExpectCartAndWorkingDeadlines();
  }
};

TEST(ClockConfirmationScenario, JumpOfBothClocksDoesNotConfirmItself) {
  for (const Duration change : {1500ms, 4000ms, 20'000ms}) {
    ClockConfirmationScenario scenario(fmt::format("both clocks jump by {} ms", change / 1ms));
    SimulatedNode& primary = scenario.GetPrimary();
    // One replica's reading arrives well before the other's.
    scenario.simulation().network().SetLinkDelay(scenario.FindReplicaNodes()[0]->name(),
                                                 primary.name(), 20ms);
    ClockScenario::JumpBothClocks(primary, change);
    EXPECT_LE(scenario.MeasureMaxErrorMillis(3s), 100);
    scenario.ExpectCartAndWorkingDeadlines();
  }
}

TEST(ClockConfirmationScenario, OneOfTwoMachinesJumpsRepeatedly) {
  for (const bool is_primary_wrong : {true, false}) {
    ClockConfirmationScenario scenario(fmt::format("repeated jumps, {}", is_primary_wrong));
    SimulatedNode& node = scenario.CrashOneReplica(is_primary_wrong);
    for (int count = 0; count < 3; ++count) {
      ClockScenario::JumpBothClocks(node, 4s);
      EXPECT_LE(scenario.MeasureMaxErrorMillis(5s), 500);
    }
    scenario.ExpectOnlyAThirdNodeToDecide();
  }
}

TEST(ClockConfirmationScenario, OneOfTwoMachinesDrifts) {
  for (const bool has_witness : {true, false}) {
    for (const bool is_primary_wrong : {true, false}) {
      ClockConfirmationScenario scenario(
          fmt::format("drift, {}, {}", has_witness, is_primary_wrong),
          /*host_count=*/0, /*node_count=*/has_witness ? 4 : 3);
      SimulatedNode& node = scenario.CrashOneReplica(is_primary_wrong);
      EXPECT_LE(scenario.MeasureMaxErrorMillisUnderDrift(node, 40s), 1000);
      EXPECT_THAT(scenario.Call({"SET", scenario.MakeKey("lock"), "1", "PX", "500"}),
                  HasSubstr(has_witness ? "OK" : "TRYAGAIN"));
      EXPECT_TRUE(scenario.HasCart());
    }
  }
}

TEST(ClockConfirmationScenario, PauseOrRestartDoesNotDecideForADriftedClock) {
  for (const bool restarts : {false, true}) {
    for (const bool is_primary_wrong : {true, false}) {
      ClockConfirmationScenario scenario(
          fmt::format("dispute, {}, {}", restarts, is_primary_wrong));
      SimulatedNode& wrong_node = scenario.CrashOneReplica(is_primary_wrong);
      SimulatedNode& other_node = scenario.FindOtherRunningNode(wrong_node);
      scenario.metadata().SetAvailable(false);
      scenario.MeasureMaxErrorMillisUnderDrift(wrong_node, 30s);
      if (restarts) {
        other_node.Crash();
        other_node.Start();
      } else {
        scenario.PauseBriefly(other_node);
      }
      EXPECT_LE(scenario.MeasureMaxErrorMillis(10s), 1000);
    }
  }
}

TEST(ClockConfirmationScenario, ClockThatWasUnobservedDoesNotBreakATie) {
  for (const bool restarts : {false, true}) {
    ClockConfirmationScenario scenario(fmt::format("unobserved drift, {}", restarts));
    SimulatedNode& replica = scenario.CrashOneReplica(/*returns_primary=*/false);
    SimulatedNode& primary = scenario.GetPrimary();
    scenario.metadata().SetAvailable(false);
    restarts ? primary.Crash() : primary.machine().Pause(/*stop_clock=*/false);
    scenario.RunWithDrift({&replica}, 30s);
    restarts ? primary.Start() : primary.machine().Resume();
    EXPECT_LE(scenario.MeasureMaxErrorMillis(10s), 1000);
  }
}

TEST(ClockConfirmationScenario, RepeatedPausesDoNotHideDrift) {
  ClockConfirmationScenario scenario("drift between pauses");
  SimulatedNode& replica = scenario.CrashOneReplica(/*returns_primary=*/false);
  SimulatedNode& primary = scenario.GetPrimary();
  scenario.metadata().SetAvailable(false);
  for (int count = 0; count < 10; ++count) {
    EXPECT_LE(scenario.MeasureMaxErrorMillisUnderDrift(replica, 3s), 1000);
    scenario.PauseBriefly(primary);
  }
}

TEST(ClockConfirmationScenario, DriftDuringPausesIsNotAdopted) {
  ClockConfirmationScenario scenario("drift during pauses");
  SimulatedNode& replica = scenario.CrashOneReplica(/*returns_primary=*/false);
  SimulatedNode& primary = scenario.GetPrimary();
  scenario.metadata().SetAvailable(false);
  for (int count = 0; count < 10; ++count) {
    replica.machine().Pause(/*stop_clock=*/false);
    scenario.RunWithDrift({&primary}, 3200ms);
    replica.machine().Resume();
    EXPECT_LE(scenario.MeasureMaxErrorMillis(5s), 1000);
  }
}

TEST(ClockConfirmationScenario, ClockThatStoodStillDoesNotBreakATie) {
  for (const bool has_witness : {true, false}) {
    for (const bool is_primary_wrong : {true, false}) {
      ClockConfirmationScenario scenario(
          fmt::format("stopped clocks, {}, {}", has_witness, is_primary_wrong),
          /*host_count=*/0, /*node_count=*/has_witness ? 4 : 3);
      SimulatedNode& node = scenario.CrashOneReplica(is_primary_wrong);
      node.machine().Pause(/*stop_clock=*/true);
      scenario.RunFor(10s);
      node.machine().JumpWallClock(-10s);
      node.machine().Resume();
      scenario.RunFor(1500ms);  // Until its next poll.
      EXPECT_LE(scenario.MeasureMaxErrorMillis(15s), 1000);
      EXPECT_THAT(scenario.Call({"SET", scenario.MakeKey("lock"), "1", "PX", "500"}),
                  HasSubstr(has_witness ? "OK" : "TRYAGAIN"));
      node.machine().JumpWallClock(10s);
      scenario.RunFor(1s);
      scenario.ExpectCartAndWorkingDeadlines();
    }
  }
}

TEST(ClockConfirmationScenario, ShortStallDoesNotDecideForAClockThatStoodStill) {
  for (const bool is_primary_wrong : {true, false}) {
    ClockConfirmationScenario scenario(fmt::format("a stall in a pause, {}", is_primary_wrong));
    SimulatedNode& node = scenario.CrashOneReplica(is_primary_wrong);
    scenario.metadata().SetAvailable(false);
    node.machine().Pause(/*stop_clock=*/true);
    scenario.RunFor(1s);
    scenario.PauseBriefly(scenario.FindOtherRunningNode(node));
    scenario.RunFor(8380ms);
    node.machine().JumpWallClock(-10s);
    node.machine().Resume();
    scenario.RunFor(1500ms);  // Until its next poll.
    EXPECT_LE(scenario.MeasureMaxErrorMillis(15s), 1000);
    node.machine().JumpWallClock(10s);
    scenario.RunFor(11s);
    scenario.ExpectCartAndWorkingDeadlines();
  }
}

TEST(ClockConfirmationScenario, LongStallOrRestartDoesNotDecideForAClockThatStoodStill) {
  for (const bool restarts : {false, true}) {
    for (const bool is_primary_wrong : {true, false}) {
      ClockConfirmationScenario scenario(
          fmt::format("an absence for a whole pause, {}, {}", restarts, is_primary_wrong));
      SimulatedNode& node = scenario.CrashOneReplica(is_primary_wrong);
      SimulatedNode& other_node = scenario.FindOtherRunningNode(node);
      node.machine().Pause(/*stop_clock=*/true);
      restarts ? other_node.Crash() : other_node.machine().Pause(/*stop_clock=*/false);
      if (restarts) other_node.Start();
      scenario.RunFor(4s);
      scenario.metadata().SetAvailable(false);
      scenario.RunFor(6s);
      if (!restarts) other_node.machine().Resume();
      node.machine().JumpWallClock(-10s);
      node.machine().Resume();
      scenario.RunFor(2500ms);  // Until a poll on a new connection.
      EXPECT_LE(scenario.MeasureMaxErrorMillis(15s), 1000) << restarts;
      node.machine().JumpWallClock(10s);
      scenario.metadata().SetAvailable(true);
      scenario.RunFor(11s);
      EXPECT_TRUE(node.FindCopy(scenario.source_shard())->store.clock().is_confirmed());
      EXPECT_LE(scenario.MeasureMaxErrorMillis(1s), 100);
    }
  }
}

TEST(ClockConfirmationScenario, CopiesOnOneHostDoNotObserveEachOthersClock) {
  ClockConfirmationScenario scenario("drift of a shared host", /*host_count=*/2);
  std::map<std::string, std::vector<SimulatedNode*>> hosts;
  for (SimulatedNode& node : scenario.nodes()) {
    hosts[node.options().advertised_host].push_back(&node);
  }
  ASSERT_EQ(hosts.at("h0").size(), 2);
  scenario.metadata().SetAvailable(false);
  SimulatedMachine& single_machine = hosts.at("h1").front()->machine();
  single_machine.Pause(/*stop_clock=*/false);
  scenario.RunWithDrift(hosts.at("h0"), 40s);
  single_machine.Resume();
  scenario.RunFor(1500ms);  // Until the next poll.
  EXPECT_LE(scenario.MeasureMaxErrorMillis(15s), 1000);
}

TEST(ClockConfirmationScenario, DriftDuringAnOutageOfTheOtherHostExpiresNoKey) {
  for (const bool restarts_replica : {false, true}) {
    ClockConfirmationScenario scenario(fmt::format("drift in an outage, {}", restarts_replica),
                                       /*host_count=*/2);
    std::map<std::string, std::vector<SimulatedNode*>> hosts;
    for (SimulatedNode& node : scenario.nodes()) {
      hosts[node.options().advertised_host].push_back(&node);
    }
    const std::vector<SimulatedNode*>& shared_host = hosts.at("h0");
    SimulatedNode& remote_node = *hosts.at("h1").front();
    if (&scenario.GetPrimary() == &remote_node) {
      scenario.SubmitAdminCommand({"failover", "0", shared_host.front()->name()});
      scenario.RunFor(5s);
    }
    ASSERT_NE(&scenario.GetPrimary(), &remote_node);
    const std::string key = scenario.MakeKey("session");
    const UnixMillis deadline = scenario.GetTime() + 120'000;
    ASSERT_THAT(scenario.Call({"SET", key, "1", "PXAT", std::to_string(deadline)}),
                HasSubstr("OK"));

    remote_node.Crash();
    scenario.RunWithDrift(shared_host, 100s);
    if (restarts_replica) {
      SimulatedNode& replica = *shared_host[shared_host.front() == &scenario.GetPrimary() ? 1 : 0];
      replica.Crash();
      replica.Start();
    }
    EXPECT_LE(scenario.MeasureMaxErrorMillis(3s), 1000);
    // The shared host's clocks pass the deadline, 6 s before the true time does.
    scenario.RunFor(1ms * (deadline - 6000 - scenario.GetTime()));
    remote_node.Start();
    scenario.WaitUntilServing();
    const std::string reply = scenario.Call({"EXISTS", key});
    EXPECT_TRUE(reply != "0" || scenario.GetTime() >= deadline - 1000);

    for (SimulatedNode* node : shared_host) node->machine().JumpWallClock(-8s);
    scenario.RunFor(kStepAcceptanceDelay);
    scenario.ExpectCartAndWorkingDeadlines();
  }
}

TEST(ClockConfirmationScenario, IdleTimesNeverComeFromAWrongClock) {
  // Not a ClockScenario: with a deadline in the shard, replicas would get the logged time.
  Scenario scenario("idle times", {.node_count = 3, .shard_count = 1});
  SimulatedNode& replica = scenario.FindReplicaNode();
  const std::string key = scenario.MakeKey("jobs");
  const auto call = [&](SimulatedNode& node, const std::vector<std::string>& command) {
    return scenario.CallCopy(node, scenario.GetOwner(), command);
  };
  const auto list_idle_entries = [&](SimulatedNode& node, const std::string& idle_millis) {
    return call(node, {"XPENDING", key, "group", "IDLE", idle_millis, "-", "+", "1"});
  };
  scenario.CallPrimary({"XADD", key, "1-1", "field", "value"});
  scenario.CallPrimary({"XGROUP", "CREATE", key, "group", "0"});
  SimulatedNode& primary = scenario.GetPrimaryNode(scenario.GetOwner());
  ASSERT_THAT(call(primary, {"XREADGROUP", "GROUP", "group", "worker", "STREAMS", key, ">"}),
              HasSubstr("1-1"));

  replica.machine().JumpWallClock(1h);
  EXPECT_THAT(list_idle_entries(replica, "600000"), testing::AnyOf("[]", HasSubstr("MOVED")));
  scenario.RunFor(3s);
  EXPECT_EQ(list_idle_entries(replica, "600000"), "[]");
  EXPECT_THAT(list_idle_entries(replica, "2000"), HasSubstr("1-1"));
  EXPECT_THAT(call(replica, {"XINFO", "CONSUMERS", key, "group"}),
              testing::ContainsRegex("idle\"[^0-9]+[0-9]{4}[^0-9]"));

  replica.machine().JumpWallClock(-1h);
  scenario.RunFor(3s);
  for (SimulatedNode& node : scenario.nodes()) node.machine().JumpWallClock(1h);
  EXPECT_THAT(list_idle_entries(primary, "600000"), HasSubstr("TRYAGAIN"));
}

TEST(ClockConfirmationScenario, EtcdDoesNotVoteForTheDriftOfItsMachine) {
  for (const bool is_primary_wrong : {true, false}) {
    ClockConfirmationScenario scenario(fmt::format("etcd shares a drift, {}", is_primary_wrong));
    SimulatedNode& node = scenario.CrashOneReplica(is_primary_wrong);
    for (Duration elapsed = 0s; elapsed < 40s; elapsed += 100ms) {
      scenario.etcd_machine().JumpWallClock(8ms);
      ASSERT_LE(scenario.MeasureMaxErrorMillisUnderDrift(node, 100ms), 1000);
    }
    EXPECT_LE(scenario.MeasureMaxErrorMillis(10s), 1000);
  }
}

TEST(ClockConfirmationScenario, EtcdDoesNotOutvoteTwoMonotonicClocks) {
  for (const bool is_primary_wrong : {true, false}) {
    ClockConfirmationScenario scenario(fmt::format("etcd shares a clock, {}", is_primary_wrong));
    scenario.CrashOneReplica(is_primary_wrong).machine().JumpWallClock(kJump);
    scenario.etcd_machine().JumpWallClock(kJump);
    scenario.RunFor(kStepAcceptanceDelay + 10s);
    EXPECT_TRUE(scenario.HasCart());
  }
}

TEST(ClockConfirmationScenario, EtcdDoesNotVoteForAClockThatStoodStill) {
  for (const Duration duration : {1500ms, 20'000ms}) {
    for (const bool is_primary_wrong : {true, false}) {
      ClockConfirmationScenario scenario(
          fmt::format("etcd shares a pause of {} ms, {}", duration / 1ms, is_primary_wrong));
      SimulatedMachine* machines[] = {&scenario.CrashOneReplica(is_primary_wrong).machine(),
                                      &scenario.etcd_machine()};
      for (SimulatedMachine* machine : machines) machine->Pause(/*stop_clock=*/true);
      scenario.RunFor(duration);
      for (SimulatedMachine* machine : machines) {
        machine->JumpWallClock(-duration);
        machine->Resume();
      }
      scenario.RunFor(1500ms);  // Until its next poll.
      EXPECT_LE(scenario.MeasureMaxErrorMillis(40s), 1000);
      for (SimulatedMachine* machine : machines) machine->JumpWallClock(duration);
      scenario.RunFor(duration + 2s);
      scenario.ExpectCartAndWorkingDeadlines();
    }
  }
}

TEST(ClockConfirmationScenario, EtcdDoesNotVoteForALateClockThatStandsStillAgain) {
  for (const bool is_primary_wrong : {true, false}) {
    ClockConfirmationScenario scenario(fmt::format("etcd shares two pauses, {}", is_primary_wrong));
    SimulatedMachine* machines[] = {&scenario.CrashOneReplica(is_primary_wrong).machine(),
                                    &scenario.etcd_machine()};
    for (const Duration duration : {700ms, 12'000ms}) {
      for (SimulatedMachine* machine : machines) machine->Pause(/*stop_clock=*/true);
      scenario.RunFor(duration);
      for (SimulatedMachine* machine : machines) {
        machine->JumpWallClock(-duration);
        machine->Resume();
      }
      scenario.RunFor(1500ms);  // Until its next poll.
    }
    EXPECT_LE(scenario.MeasureMaxErrorMillis(40s), 1000);
  }
}

TEST(ClockConfirmationScenario, WitnessDecidesForAPausedClockOnceItIsCorrected) {
  ClockConfirmationScenario scenario("a corrected pause beside a wrong clock", /*host_count=*/0,
                                     /*node_count=*/4);
  scenario.CrashOneReplica(/*returns_primary=*/false).machine().JumpWallClock(60s);
  scenario.RunFor(5s);
  SimulatedMachine& machine = scenario.GetPrimary().machine();
  machine.Pause(/*stop_clock=*/true);
  scenario.RunFor(2s);
  machine.JumpWallClock(-2s);
  machine.Resume();
  scenario.RunFor(1500ms);
  machine.JumpWallClock(2s);
  scenario.RunFor(10s);
  scenario.ExpectCartAndWorkingDeadlines();
}

TEST(ClockConfirmationScenario, RestartedCopyDoesNotAdoptAClockThatDriftedAlone) {
  ClockConfirmationScenario scenario("drift without peers");
  SimulatedNode& replica = scenario.CrashOneReplica(/*returns_primary=*/false);
  replica.Crash();
  EXPECT_LE(scenario.MeasureMaxErrorMillisUnderDrift(scenario.GetPrimary(), 30s), 1000);
  replica.Start();
  EXPECT_LE(scenario.MeasureMaxErrorMillis(15s), 500);
  scenario.ExpectOnlyAThirdNodeToDecide();
}

TEST(ClockConfirmationScenario, SlowLinksConfirmASmallStep) {
  for (const Duration round_trip : {340ms, 700ms, 1200ms}) {
    ClockConfirmationScenario scenario(fmt::format("a step at {} ms", round_trip / 1ms));
    // A sudden delay would cause an election.
    for (int step = 1; step <= 4; ++step, scenario.RunFor(2s)) {
      scenario.SetRoundTrip(round_trip * step / 4);
    }
    scenario.GetPrimary().machine().JumpWallClock(80ms);
    EXPECT_THAT(scenario.Call({"SET", scenario.MakeKey("lock"), "1", "EX", "10"}), HasSubstr("OK"));
  }
}

TEST(ClockConfirmationScenario, SlowLinksConfirmARestartedCopy) {
  ClockConfirmationScenario scenario("a restart with slow links");
  scenario.SetRoundTrip(600ms);
  SimulatedNode& replica = *scenario.FindReplicaNodes()[0];
  scenario.RestartNodes({&replica});
  scenario.RunFor(10s);
  EXPECT_EQ(replica.FindCopy(scenario.GetOwner())->store.clock().ReadAgreedTime(),
            scenario.GetTime());
}

TEST(ClockConfirmationScenario, SlowRequestsDoNotHideAJumpOfBothClocks) {
  ClockConfirmationScenario scenario("a jump within the round trip");
  SimulatedNode& primary = scenario.GetPrimary();
  for (const SimulatedNode* replica : scenario.FindReplicaNodes()) {
    scenario.simulation().network().SetLinkDelay(primary.name(), replica->name(), 1600ms);
  }
  ClockScenario::JumpBothClocks(primary, 1500ms);
  EXPECT_LE(scenario.MeasureMaxErrorMillis(10s), 500);
}

TEST(ClockConfirmationScenario, ShortJumpOfMostClocksExpiresNothing) {
  // The bits select the primary and the two replicas.
  for (const unsigned node_mask : {0b110U, 0b011U, 0b111U}) {
    for (const Duration duration : {1s, 50s}) {
      ClockConfirmationScenario scenario(fmt::format("{:b} for {} s", node_mask, duration / 1s));
      std::vector<SimulatedNode*> members = scenario.FindReplicaNodes();
      members.insert(members.begin(), &scenario.GetPrimary());
      for (const Duration change : {kJump, -kJump}) {
        for (size_t index = 0; index < members.size(); ++index) {
          if ((node_mask >> index & 1) != 0) members[index]->machine().JumpWallClock(change);
        }
        EXPECT_LE(scenario.MeasureMaxErrorMillis(change == kJump ? duration : 10ms), 100);
      }
      scenario.ExpectCartAndWorkingDeadlines();
    }
  }
}

TEST(ClockConfirmationScenario, PausesDoNotConfirmAShortJump) {
  for (const bool restarts : {false, true}) {
    ClockConfirmationScenario scenario(fmt::format("pauses in a short jump, {}", restarts));
    SimulatedNode& replica = scenario.CrashOneReplica(/*returns_primary=*/false);
    SimulatedNode& primary = scenario.GetPrimary();
    scenario.JumpAllClocks(kJump);
    scenario.PauseBriefly(primary);
    scenario.RunFor(1s);
    restarts ? scenario.RestartNodes({&replica}) : scenario.PauseBriefly(replica);
    EXPECT_LE(scenario.MeasureMaxErrorMillis(5s), 100);
    scenario.JumpAllClocks(-kJump);
    scenario.ExpectCartAndWorkingDeadlines();
  }
}

TEST(ClockConfirmationScenario, TwoCopiesThatRestartWithWrongClocksExpireNothing) {
  ClockConfirmationScenario scenario("two restarts with wrong clocks");
  const std::vector<SimulatedNode*> replicas = scenario.FindReplicaNodes();
  for (SimulatedNode* replica : replicas) replica->machine().JumpWallClock(kJump);
  scenario.RestartNodes(replicas);
  EXPECT_LE(scenario.MeasureMaxErrorMillis(5s), 100);
  for (SimulatedNode* replica : replicas) replica->machine().JumpWallClock(-kJump);
  scenario.ExpectCartAndWorkingDeadlines();
}

TEST(ClockConfirmationScenario, OneOfTwoHostsDoesNotConfirmTheTimeThatBothHaveLeft) {
  ClockConfirmationScenario scenario("a host returns to the wrong time", /*host_count=*/2);
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : scenario.nodes()) nodes.push_back(&node);
  scenario.JumpAllClocks(-kJump);
  scenario.RestartNodes(nodes);
  scenario.RunFor(5s);
  scenario.JumpAllClocks(kJump);
  scenario.RunFor(1s);
  for (SimulatedNode* node : nodes) {
    if (node->options().advertised_host == "h1") node->machine().JumpWallClock(-kJump);
  }
  EXPECT_LT(scenario.MeasureMaxErrorMillis(3s), 1000);
  for (SimulatedNode* node : nodes) {
    if (node->options().advertised_host == "h1") node->machine().JumpWallClock(kJump);
  }
  scenario.RunFor(kStepAcceptanceDelay + 1s);
  scenario.ExpectCartAndWorkingDeadlines();
}

TEST(ClockConfirmationScenario, TwoHostsWithASmallSkewEndAPendingStep) {
  for (const bool do_clocks_return : {true, false}) {
    ClockConfirmationScenario scenario(fmt::format("do_clocks_return={}", do_clocks_return),
                                       /*host_count=*/2);
    for (SimulatedNode& node : scenario.nodes()) {
      if (node.options().advertised_host == "h1") node.machine().JumpWallClock(300ms);
    }
    scenario.RunFor(5s);
    scenario.JumpAllClocks(3s);
    scenario.RunFor(1s);
    if (do_clocks_return) scenario.JumpAllClocks(-3s);
    scenario.RunFor(5s);
    EXPECT_TRUE(
        scenario.GetPrimary().FindCopy(scenario.source_shard())->store.clock().is_confirmed());
  }
}

TEST(ClockConfirmationScenario, LastingStepIsFollowedAndNoDeadlineIsJudgedBefore) {
  ClockConfirmationScenario scenario("a lasting step");
  const std::string yearly = scenario.MakeKey("yearly");
  scenario.Call({"SET", yearly, "1", "EX", std::to_string(365 * 24h / 1s)});
  scenario.JumpAllClocks(kJump);
  scenario.ExpectTimeDependentRequestsToFail();
  EXPECT_EQ(scenario.Call({"EXISTS", yearly}), "1");
  scenario.RunFor(kStepAcceptanceDelay);
  EXPECT_FALSE(scenario.HasCart());
}

TEST(ClockConfirmationScenario, DeadlinesWorkAsSoonAsMostClocksHaveReturned) {
  for (const Duration change : {kJump, -kJump}) {
    for (const bool is_primary_first : {true, false}) {
      ClockConfirmationScenario scenario(
          fmt::format("a return from {} s, {}", change / 1s, is_primary_first));
      scenario.JumpAllClocks(change);
      scenario.RunFor(kStepAcceptanceDelay + 2s);
      if (is_primary_first) scenario.GetPrimary().machine().JumpWallClock(-change);
      scenario.RunFor(250ms);
      for (SimulatedNode* node : scenario.FindReplicaNodes())
        node->machine().JumpWallClock(-change);
      const std::string lock = scenario.MakeKey("lock");
      const UnixMillis expected_deadline = scenario.GetTime() + 10'000;
      EXPECT_THAT(scenario.Call({"SET", lock, "1", "EX", "10"}), HasSubstr("OK"));
      scenario.RunFor(2s);
      EXPECT_LE(std::abs(std::stoll(scenario.Call({"PEXPIRETIME", lock})) - expected_deadline),
                400);
    }
  }
}

TEST(ClockConfirmationScenario, RestartedCopiesExpectTheReturnOfMostClocks) {
  ClockConfirmationScenario scenario("a return after a rolling restart");
  scenario.JumpAllClocks(kJump);
  scenario.RunFor(kStepAcceptanceDelay + 2s);
  for (SimulatedNode& node : scenario.nodes()) {
    scenario.RestartNodes({&node});
    scenario.RunFor(5s);
  }
  for (SimulatedNode* node : scenario.FindReplicaNodes()) node->machine().JumpWallClock(-kJump);
  const std::string lock = scenario.MakeKey("lock");
  const std::string deadline = std::to_string(scenario.GetTime() + 10'000);
  EXPECT_THAT(scenario.Call({"SET", lock, "1", "PXAT", deadline}), HasSubstr("OK"));
  scenario.RunFor(2s);
  EXPECT_EQ(scenario.Call({"PEXPIRETIME", lock}), deadline);
}

TEST(ClockConfirmationScenario, UnexpectedReturnOfTheReplicasClocksDeletesNoNewKey) {
  ClockConfirmationScenario scenario("an unexpected return");
  std::vector<SimulatedNode*> members = scenario.FindReplicaNodes();
  members.push_back(&scenario.GetPrimary());
  scenario.JumpAllClocks(kJump);
  scenario.RestartNodes(members);
  scenario.RunFor(5s);
  for (SimulatedNode* node : scenario.FindReplicaNodes()) node->machine().JumpWallClock(-kJump);
  const std::string lock = scenario.MakeKey("lock");
  const std::string deadline = std::to_string(scenario.GetTime() + 3'600'000);
  EXPECT_THAT(scenario.Call({"SET", lock, "1", "PXAT", deadline}), HasSubstr("TRYAGAIN"));
  scenario.RunFor(kStepAcceptanceDelay);
  scenario.ExpectWorkingDeadlines();
}

TEST(ClockConfirmationScenario, PrimaryIsReplacedWhileAReplicaHasAWrongClock) {
  ClockScenario scenario("a replacement with a wrong clock", {.node_count = 4, .shard_count = 1});
  SimulatedNode& replica = *scenario.FindReplicaNodes()[0];
  replica.machine().JumpWallClock(450ms);
  scenario.RunFor(2s);
  const std::string replaced = scenario.GetPrimary().name();
  scenario.SubmitAdminCommand({"replace-node", replaced, scenario.FindSpareNode().name()});
  scenario.RunFor(5s);
  for (const auto& [id, operation] : scenario.GetView().operations) {
    EXPECT_EQ(operation.record.state, OperationState::kSucceeded);
  }
  EXPECT_NE(scenario.GetPrimary().name(), replaced);
  EXPECT_NE(&scenario.GetPrimary(), &replica);
}

TEST(ClockConfirmationScenario, AgreeingExtrapolationsDoNotWaitForASilentMember) {
  ClockConfirmationScenario scenario("jump beside a silent replica");
  scenario.FindReplicaNodes()[0]->machine().Pause(/*stop_clock=*/false);
  scenario.RunFor(400ms);
  scenario.GetPrimary().machine().JumpWallClock(2s);
  const UnixMillis start_time = scenario.GetTime();
  const std::string key = scenario.MakeKey("session");
  EXPECT_THAT(scenario.Call({"SET", key, "1", "PX", "60000"}), HasSubstr("OK"));
  EXPECT_LE(scenario.GetTime() - start_time, 500);
  EXPECT_LE(std::abs(std::stoll(scenario.Call({"PEXPIRETIME", key})) - start_time - 60'000), 500);
}

}  // namespace
}  // namespace pinkv
