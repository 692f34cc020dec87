// A disk snapshot starts under a node's name while the old process still exists (bugs 394 and 395).
#include <gmock/gmock.h>

#include "simulation/scenarios/outage_scenario.h"

namespace pinkv {
namespace {

// Each node advertises a host name, which a second process can take over.
class SecondProcessScenario : public OutageScenario {
 public:
  explicit SecondProcessScenario(std::string_view name)
      : OutageScenario(name, /*node_count=*/3, /*host_count=*/3) {
    for (SimulatedNode& node : nodes()) processes.push_back(&node);
  }

  // The old process stays paused.
  SimulatedNode& Replace(SimulatedNode& node, bool takes_address) {
    node.set_restarts(false);
    node.machine().Pause();
    RunFor(50ms);  // Its disk finishes the pending writes.
    processes.push_back(&StartSecondProcess(node, node.disk().TakeSnapshot(), takes_address));
    return *processes.back();
  }

  void Partition(const std::vector<SimulatedNode*>& group) {
    for (const SimulatedNode* inside : group) {
      for (const SimulatedNode* outside : processes) {
        if (std::ranges::count(group, outside) > 0) continue;
        simulation().network().BlockLink(inside->machine().host(), outside->machine().host());
        simulation().network().BlockLink(outside->machine().host(), inside->machine().host());
      }
    }
  }

  // Sends INCR to every process that serves as primary. Each result must exceed all earlier ones.
  // Returns the number of results.
  int IncrementFor(Duration duration) {
    int result_count = 0;
    for (const Duration end = GetElapsedTime() + duration; GetElapsedTime() < end; RunFor(50ms)) {
      for (const SimulatedNode* process : processes) {
        const ServedCopy* copy = process->FindCopy(kShard);
        if (copy == nullptr || process->machine().is_paused() ||
            copy->replicator.role() != ServingRole::kPrimary) {
          continue;
        }
        const Endpoint endpoint{process->machine().host(),
                                GetShard(kShard).FindMember(copy->id)->client_port};
        const auto reply = simulation().RunTask(
            client_machine(), WithTimeout(client_machine(), 300ms,
                                          SendCommand(client_machine(), endpoint, {"INCR", "n"})));
        if (!reply || std::isdigit(reply->back()) == 0 || reply->contains(' ')) continue;
        const int64_t value = std::stoll(reply->substr(reply->find_first_of("0123456789")));
        EXPECT_GT(value, counter_) << "on " << endpoint.host;
        counter_ = std::max(counter_, value);
        ++result_count;
      }
    }
    return result_count;
  }

  std::vector<SimulatedNode*> processes;

 private:
  int64_t counter_ = 0;
};

// Only the third voter can tell the old process.
TEST(SecondProcessScenario, OldProcessWithoutEtcdWinsNoElection) {
  for (const auto [takes_address, has_etcd] :
       {std::pair(false, true), {true, true}, {true, false}}) {
    SecondProcessScenario scenario(
        fmt::format("old replica, same address {}, etcd {}", takes_address, has_etcd));
    SimulatedNode& old_process = *scenario.first;
    scenario.metadata().SetAvailable(has_etcd);
    scenario.metadata().SetReachable(old_process.machine(), false);
    SimulatedNode& new_process = scenario.Replace(old_process, takes_address);
    scenario.WaitUntilCaughtUp(new_process);
    scenario.Partition({scenario.primary, &new_process});
    EXPECT_GT(scenario.IncrementFor(300ms), 0);
    old_process.machine().Resume();
    EXPECT_GT(scenario.IncrementFor(5s), 0);
    EXPECT_FALSE(old_process.is_running());
    EXPECT_TRUE(new_process.is_running());
  }
}

// The third voter never hears of the new process, which the primary promotes without it.
TEST(SecondProcessScenario, DemotedProcessExitsWhenItResumes) {
  SecondProcessScenario scenario("demoted replica");
  SimulatedNode& old_process = *scenario.first;
  old_process.machine().Pause();
  scenario.WaitUntil("the copy is demoted", [&] {
    return !scenario.GetShard(OutageScenario::kShard).HasVoterOn(old_process.name());
  });
  SimulatedNode& new_process = scenario.Replace(old_process, /*takes_address=*/true);
  scenario.metadata().SetReachable(scenario.second->machine(), false);
  scenario.Partition({scenario.primary, &new_process});
  scenario.WaitUntilCaughtUp(new_process);
  EXPECT_GT(scenario.IncrementFor(300ms), 0);
  old_process.machine().Resume();
  scenario.metadata().SetReachable(scenario.second->machine(), true);
  EXPECT_GT(scenario.IncrementFor(5s), 0);
  EXPECT_FALSE(old_process.is_running());
  EXPECT_TRUE(new_process.is_running());
}

TEST(SecondProcessScenario, OldPrimaryThatStillRunsIsReplaced) {
  SecondProcessScenario scenario("old primary");
  SimulatedNode& old_process = *scenario.primary;
  scenario.metadata().SetReachable(old_process.machine(), false);
  SimulatedNode& new_process = scenario.Replace(old_process, /*takes_address=*/true);
  old_process.machine().Resume();
  scenario.IncrementFor(5s);
  EXPECT_FALSE(old_process.is_running());
  EXPECT_TRUE(new_process.is_running());
  EXPECT_GT(scenario.IncrementFor(1s), 0);
}

// etcd never has the new incarnation, and both other members restart.
TEST(SecondProcessScenario, MembersRememberAStartWithoutEtcdOnDisk) {
  SecondProcessScenario scenario("stored incarnation");
  SimulatedNode& old_process = *scenario.first;
  SimulatedNetwork& network = scenario.simulation().network();
  scenario.metadata().SetAvailable(false);
  SimulatedNode& new_process = scenario.Replace(old_process, /*takes_address=*/true);
  scenario.WaitUntilCaughtUp(new_process);
  scenario.second->LosePower();
  EXPECT_GT(scenario.IncrementFor(300ms), 0);
  new_process.LosePower();
  scenario.primary->LosePower();

  const NodeOptions& options = old_process.options();
  network.AddAddress(options.advertised_host, options.port, old_process.name());
  // The primary only answers the survey of the third voter.
  scenario.metadata().SetAvailable(true);
  network.BlockLink(scenario.primary->name(), old_process.name());
  old_process.machine().Resume();
  scenario.primary->Start();
  scenario.second->Start();
  scenario.IncrementFor(10s);
  EXPECT_FALSE(old_process.is_running());

  network.HealLinks();
  old_process.Start();
  EXPECT_GT(scenario.IncrementFor(10s), 0);
}

TEST(SecondProcessScenario, RestartedOldProcessDoesNotTakeTheNameBack) {
  for (const bool has_etcd : {false, true}) {
    SecondProcessScenario scenario(fmt::format("restart of the old process, etcd {}", has_etcd));
    SimulatedNode& old_process = *scenario.first;
    scenario.metadata().SetAvailable(has_etcd);
    SimulatedNode& new_process = scenario.Replace(old_process, /*takes_address=*/true);
    scenario.WaitUntilCaughtUp(new_process);
    old_process.set_restarts(true);
    old_process.machine().Resume();
    EXPECT_GT(scenario.IncrementFor(10s), 0);
    EXPECT_TRUE(new_process.is_running());
    EXPECT_EQ(old_process.FindCopy(OutageScenario::kShard), nullptr);
  }
}

// The old process stops in order, and is still trusted then.
TEST(SecondProcessScenario, OrderlyStopOfTheOldProcessIsNotTrusted) {
  SecondProcessScenario scenario("stop of the old process");
  SimulatedNode& old_process = *scenario.first;
  scenario.metadata().SetAvailable(false);
  SimulatedNode& new_process = scenario.Replace(old_process, /*takes_address=*/true);
  scenario.WaitUntilCaughtUp(new_process);
  scenario.Partition({&old_process});
  old_process.machine().Resume();
  scenario.StopInOrder({&old_process});
  ASSERT_EQ(scenario.GetProbeCount("node.recording_stop"), 1);
  scenario.simulation().network().HealLinks();
  scenario.Partition({scenario.primary, &new_process});
  EXPECT_GT(scenario.IncrementFor(300ms), 0);
  new_process.LosePower();
  scenario.primary->LosePower();

  const NodeOptions& options = old_process.options();
  scenario.simulation().network().AddAddress(options.advertised_host, options.port, options.name);
  scenario.metadata().SetAvailable(true);
  old_process.Start();
  EXPECT_EQ(scenario.IncrementFor(10s), 0);
  scenario.simulation().network().HealLinks();
  scenario.primary->Start();
  EXPECT_GT(scenario.IncrementFor(10s), 0);
}

TEST(SecondProcessScenario, RandomPartitionsAndRestartsRepeatNoResult) {
  constexpr int kRunCount = 24;
  constexpr int kFaultCount = 12;
  for (int run = 0; run < kRunCount; ++run) {
    SecondProcessScenario scenario(fmt::format("second process, run {}", run));
    SeededRandom& random = scenario.random();
    SimulatedNetwork& network = scenario.simulation().network();
    SimulatedNode& old_process = *random.DrawElement(scenario.processes);
    const bool takes_address = random.DrawBool(0.7);
    scenario.metadata().SetReachable(old_process.machine(), random.DrawBool(0.2));
    SimulatedNode& new_process = scenario.Replace(old_process, takes_address);
    scenario.metadata().SetReachable(new_process.machine(), random.DrawBool(0.6));
    scenario.IncrementFor(random.DrawDuration(0s, 4s));
    for (int fault = 0; fault < kFaultCount; ++fault) {
      network.HealLinks();
      SimulatedNode* const partner = random.DrawElement(scenario.processes);
      scenario.Partition({random.DrawBool(0.5) ? &old_process : &new_process, partner});
      if (random.DrawBool(0.5)) old_process.machine().Resume();
      SimulatedNode& process = *random.DrawElement(scenario.processes);
      scenario.metadata().SetReachable(process.machine(), random.DrawBool(0.5));
      if (takes_address && random.DrawBool(0.3)) {
        network.AddAddress(old_process.options().advertised_host, old_process.options().port,
                           (random.DrawBool(0.5) ? old_process : new_process).machine().host());
      }
      if (SimulatedNode& restarted = *random.DrawElement(scenario.processes);
          random.DrawBool(0.3)) {
        random.DrawBool(0.5) ? restarted.Crash() : restarted.RequestShutdown();
        restarted.Start();
      }
      scenario.IncrementFor(random.DrawDuration(100ms, 3s));
    }

    network.HealLinks();
    old_process.Crash();
    const NodeOptions& options = new_process.options();
    network.AddAddress(options.advertised_host, options.port, new_process.machine().host());
    new_process.set_restarts(true);
    for (SimulatedNode* process : scenario.processes) {
      scenario.metadata().SetReachable(process->machine(), true);
      if (process != &old_process) process->Start();
    }
    scenario.IncrementFor(15s);
    EXPECT_GT(scenario.IncrementFor(1s), 0) << scenario.DescribeState();
  }
}

}  // namespace
}  // namespace pinkv
