// An outage of etcd between the reservation and the activation of an epoch.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

class InterruptedHandoverScenario : public Scenario {
 public:
  explicit InterruptedHandoverScenario(const std::string& name, uint32_t host_count = 0,
                                       uint32_t format_level = kFormatLevel)
      : Scenario(name, MakeOptions(host_count, format_level)) {}

  // Hands the role over, and calls `action` when the successor reaches `probe`.
  void InterruptHandover(std::string_view probe, const std::function<void()>& action) {
    faults().RunAtProbe(probe, [&](SimulatedNode& node) {
      successor_ = &node;
      action();
    });
    SubmitAdminCommand({"failover", "0"});
    WaitUntil("the handover is interrupted", [&] { return successor_ != nullptr; });
    RunFor(500ms);
  }

  SimulatedNode& successor() { return *successor_; }
  SimulatedNode& previous_primary() { return *previous_primary_; }
  std::string SetKey(const std::string& value) {
    return CallCopy(*successor_, {0}, {"SET", MakeKey("interrupted"), value});
  }

 private:
  static ClusterOptions MakeOptions(uint32_t host_count, uint32_t format_level) {
    ClusterOptions options{.node_count = 3, .shard_count = 1, .host_count = host_count};
    options.node.format_level = format_level;
    return options;
  }

  SimulatedNode* previous_primary_ = &GetPrimaryNode({0});
  SimulatedNode* successor_ = nullptr;
};

TEST(ProvisionalPrimaryScenario, TheSuccessorServesThroughoutTheOutage) {
  for (const uint32_t host_count : {0, 1, 2}) {
    for (const char* probe : {"failover.reserved", "failover.sealed", "failover.activating"}) {
      InterruptedHandoverScenario scenario(fmt::format("{}, {} hosts", probe, host_count),
                                           host_count);
      scenario.StartLoad();
      scenario.InterruptHandover(probe, [&] { scenario.metadata().SetAvailable(false); });
      for (int index = 0; index < 4; ++index) {
        ASSERT_THAT(scenario.SetKey("value"), HasSubstr("OK"));
        scenario.RunFor(index == 3 ? 0s : 8s);
      }
      scenario.metadata().SetAvailable(true);
      scenario.RunFor(5s);
      EXPECT_EQ(&scenario.GetPrimaryNode({0}), &scenario.successor());
      scenario.HealAndCheckConvergence();
    }
  }
}

// Below level 5 the previous primary can seal alone, so the third voter must not commit in its
// place.
TEST(ProvisionalPrimaryScenario, ThePreviousPrimaryHasEveryAcknowledgedWrite) {
  InterruptedHandoverScenario scenario("loss of a provisional primary", 0, kVersion04FormatLevel);
  scenario.StartLoad();
  scenario.InterruptHandover("failover.reserved", [&] { scenario.metadata().SetAvailable(false); });
  ASSERT_THAT(scenario.SetKey("acknowledged"), HasSubstr("OK"));
  SimulatedNetwork& network = scenario.simulation().network();
  network.IsolateHost(scenario.previous_primary().name());
  scenario.RunFor(10ms);
  const LogAddress commit_address = scenario.successor().FindCopy({0})->store.commit_address();
  scenario.RunFor(5s);
  EXPECT_LE(scenario.successor().FindCopy({0})->store.commit_address(),
            std::max(commit_address,
                     scenario.previous_primary().FindCopy({0})->store.log().end().address));
  network.HealLinks();
  network.IsolateHost(scenario.successor().name());
  scenario.metadata().SetReachable(scenario.successor().machine(), false);
  scenario.metadata().SetAvailable(true);
  scenario.RunFor(10s);
  EXPECT_THAT(scenario.CallPrimary({"GET", scenario.MakeKey("interrupted")}),
              HasSubstr("acknowledged"));
  network.HealLinks();
  scenario.metadata().SetReachable(scenario.successor().machine(), true);
  scenario.HealAndCheckConvergence();
}

TEST(ProvisionalPrimaryScenario, ASuccessorThatAloneLacksEtcdIsReplaced) {
  InterruptedHandoverScenario scenario("provisional primary without etcd");
  scenario.StartLoad();
  scenario.InterruptHandover("failover.sealed", [&] {
    scenario.metadata().SetReachable(scenario.successor().machine(), false);
  });
  scenario.RunFor(40s);
  EXPECT_EQ(scenario.GetShard({0}).epoch, scenario.GetShard({0}).reserved_epoch);
  EXPECT_THAT(scenario.CallPrimary({"SET", scenario.MakeKey("other"), "value"}), HasSubstr("OK"));
  scenario.metadata().SetReachable(scenario.successor().machine(), true);
  scenario.HealAndCheckConvergence();
}

TEST(ProvisionalPrimaryScenario, ASuccessorWithoutEtcdAndWithoutItsVoterStepsDown) {
  InterruptedHandoverScenario scenario("provisional primary without its voter");
  scenario.InterruptHandover("failover.sealed", [&] {
    scenario.metadata().SetReachable(scenario.successor().machine(), false);
  });
  ASSERT_THAT(scenario.SetKey("acknowledged"), HasSubstr("OK"));
  scenario.previous_primary().Crash();
  scenario.RunFor(10s);
  ASSERT_EQ(scenario.GetShard({0}).epoch, scenario.GetShard({0}).reserved_epoch);
  EXPECT_THAT(scenario.CallPrimary({"GET", scenario.MakeKey("interrupted")}),
              HasSubstr("acknowledged"));
}

TEST(ProvisionalPrimaryScenario, AStoppingPrimaryWaitsForTheActivation) {
  InterruptedHandoverScenario scenario("shutdown during a short outage of etcd");
  scenario.previous_primary().RequestShutdown();
  scenario.RunUntilProbe("failover.sealed",
                         [&](SimulatedNode&) { scenario.metadata().SetAvailable(false); });
  scenario.RunFor(3s);
  const ServedCopy* copy = scenario.previous_primary().FindCopy({0});
  ASSERT_NE(copy, nullptr);
  EXPECT_EQ(copy->replicator.role(), ServingRole::kReplica);
}

}  // namespace
}  // namespace pinkv
