// FLUSHALL on a seed port deletes each key once, whenever a fault interrupts it.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

// The faults begin at each multiple of the step, which is shorter than a round trip.
constexpr Duration kFaultDelayStep = 100us;
constexpr Duration kMaxFaultDelay = 3ms;

class SeedFlush : public Scenario {
 public:
  explicit SeedFlush(std::string_view name, ClusterOptions options = {.shard_count = 1})
      : Scenario(name, std::move(options)) {
    CallPrimary({"SET", counter_key_, "1000"});
  }

  SimulatedNode& seed() { return seed_; }
  void StartFlush() { scope_.Spawn(SendFlush()); }
  void IncrementFor(Duration duration) {
    for (const Duration end = GetElapsedTime() + duration; GetElapsedTime() < end; RunFor(50ms)) {
      if (CallPrimary({"INCR", counter_key_}) == "1") ++deletion_count_;
    }
  }
  void ExpectOneDeletion() {
    EXPECT_EQ(reply_, R"("OK")");
    EXPECT_EQ(deletion_count_, 1);
  }

 private:
  Task<> SendFlush() {
    reply_ =
        (co_await SendCommand(client_machine(), seed_.GetSeedEndpoint(), {"FLUSHALL"})).value();
  }
  std::string FindKeyOfSourceShard() {
    std::string key = "counter";
    while (GetView().FindSlotOwner(ComputeSlot(key)) != source_shard()) key += 'x';
    return key;
  }

  SimulatedNode& seed_ = FindSpareNode();
  const std::string counter_key_ = FindKeyOfSourceShard();
  std::string reply_;
  int deletion_count_ = 0;
  TaskScope scope_{client_machine()};
};

TEST(SeedFlushScenario, DelayedRequestOrReplyCausesNoSecondFlush) {
  for (const bool delays_requests : {true, false}) {
    for (Duration delay = 0s; delay < kMaxFaultDelay; delay += kFaultDelayStep) {
      SeedFlush scenario(fmt::format("requests {}, after {} us", delays_requests, delay / 1us));
      std::string sender = scenario.seed().name();
      std::string receiver = scenario.GetPrimaryNode(scenario.source_shard()).name();
      if (!delays_requests) std::swap(sender, receiver);
      scenario.StartFlush();
      scenario.RunFor(delay);
      scenario.simulation().network().BlockLink(sender, receiver);
      scenario.IncrementFor(7s);
      scenario.simulation().network().HealLinks();
      scenario.IncrementFor(5s);
      scenario.ExpectOneDeletion();
    }
  }
}

TEST(SeedFlushScenario, RequestThatArrivesAfterTheReplyIsNotExecuted) {
  for (Duration delay = 0s; delay < kMaxFaultDelay; delay += kFaultDelayStep) {
    SeedFlush scenario(fmt::format("overtaken after {} us", delay / 1us));
    SimulatedNetwork& network = scenario.simulation().network();
    scenario.StartFlush();
    scenario.RunFor(delay);
    network.SetLinkDelay(scenario.seed().name(),
                         scenario.GetPrimaryNode(scenario.source_shard()).name(), 7s);
    scenario.RunFor(10ms);
    network.HealLinks();
    scenario.IncrementFor(9s);
    scenario.ExpectOneDeletion();
  }
}

TEST(SeedFlushScenario, NextPrimaryKnowsWhetherTheFlushCommitted) {
  for (Duration delay = 0s; delay < kMaxFaultDelay; delay += kFaultDelayStep) {
    SeedFlush scenario(fmt::format("failover after {} us", delay / 1us));
    scenario.StartFlush();
    scenario.RunFor(delay);
    scenario.InjectFault(FaultKind::kCrash, scenario.GetPrimaryNode(scenario.source_shard()), 1min);
    scenario.seed().machine().Pause();
    scenario.RunFor(2s);
    scenario.IncrementFor(200ms);
    scenario.seed().machine().Resume();
    scenario.IncrementFor(7s);
    scenario.ExpectOneDeletion();
  }
}

TEST(SeedFlushScenario, OutdatedRouteOfOneSlotRepeatsNoOtherSlot) {
  SeedFlush scenario("handoff without etcd", {.node_count = 6});
  scenario.SubmitAdminCommand(
      {"migrate", "0-16383", std::to_string(scenario.source_shard().value)});
  scenario.WaitUntilSettled();
  const std::string migrated_key = scenario.MakeKey("migrated");
  scenario.CallPrimary({"SET", migrated_key, "1"});
  scenario.RequestMigration();
  scenario.RunUntilProbe("migration.decided",
                         [&](auto&) { scenario.metadata().SetAvailable(false); });
  scenario.StartFlush();
  scenario.IncrementFor(3s);
  scenario.metadata().SetAvailable(true);
  scenario.IncrementFor(10s);
  scenario.ExpectOneDeletion();
  EXPECT_EQ(scenario.CallPrimary({"EXISTS", migrated_key}), "0");
}

}  // namespace
}  // namespace pinkv
