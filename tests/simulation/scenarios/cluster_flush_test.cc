// `pinkv flush` deletes each key once, whenever a fault interrupts it.
#include <gmock/gmock.h>

#include "node/admin/admin_client.h"
#include "simulation/scenarios/scenario.h"
#include "tools/backup/cluster_flush.h"

namespace pinkv {
namespace {

// The faults begin at each multiple of the step, which is shorter than a round trip.
constexpr Duration kFaultDelayStep = 100us;
constexpr Duration kMaxFaultDelay = 6ms;

class ClusterFlushRun : public Scenario {
 public:
  explicit ClusterFlushRun(std::string_view name, ClusterOptions options = {.shard_count = 1})
      : Scenario(name, std::move(options)) {
    CallPrimary({"SET", counter_key_, "1000"});
  }

  SimulatedMachine& flush_machine() { return flush_machine_; }
  void StartFlush() { scope_.Spawn(RunFlush()); }
  void InterruptFlush() { scope_.CancelAll(); }
  const std::string& outcome() const { return outcome_; }
  void IncrementFor(Duration duration) {
    for (const Duration end = GetElapsedTime() + duration; GetElapsedTime() < end; RunFor(50ms)) {
      if (CallPrimary({"INCR", counter_key_}) == "1") ++deletion_count_;
    }
  }
  void ExpectOneDeletion() {
    EXPECT_EQ(outcome_, "OK");
    EXPECT_EQ(deletion_count_, 1);
  }

 private:
  Task<Result<ClusterLayout>> FetchLayout() {
    CO_ASSIGN_OR_RETURN(
        const std::string reply,
        co_await CallAdminCommand(flush_machine_, seed_.GetSeedEndpoint(), {"layout"}, 5s));
    co_return Decode<ClusterLayout>(reply);
  }
  Task<> RunFlush() {
    const ClusterAccess access{.runtime = flush_machine_,
                               .fetch_layout = [this] { return FetchLayout(); }};
    const Status status = co_await FlushCluster(access);
    outcome_ = status ? "OK" : status.error().message;
  }
  std::string FindKeyOfSourceShard() {
    std::string key = "counter";
    while (GetView().FindSlotOwner(ComputeSlot(key)) != source_shard()) key += 'x';
    return key;
  }

  SimulatedNode& seed_ = FindSpareNode();
  SimulatedMachine& flush_machine_ = simulation().AddMachine("operator");
  const std::string counter_key_ = FindKeyOfSourceShard();
  std::string outcome_;
  int deletion_count_ = 0;
  TaskScope scope_{flush_machine_};
};

TEST(ClusterFlushScenario, FaultDelaysCoverTheWholeFlush) {
  ClusterFlushRun scenario("no fault");
  scenario.StartFlush();
  scenario.RunFor(kMaxFaultDelay - kFaultDelayStep);
  EXPECT_EQ(scenario.outcome(), "OK");
}

TEST(ClusterFlushScenario, DelayedRequestOrReplyCausesNoSecondFlush) {
  for (const bool delays_requests : {true, false}) {
    for (Duration delay = 0s; delay < kMaxFaultDelay; delay += kFaultDelayStep) {
      ClusterFlushRun scenario(
          fmt::format("requests {}, after {} us", delays_requests, delay / 1us));
      std::string sender = scenario.flush_machine().host();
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

TEST(ClusterFlushScenario, RequestThatArrivesAfterTheReplyIsNotExecuted) {
  for (Duration delay = 0s; delay < kMaxFaultDelay; delay += kFaultDelayStep) {
    ClusterFlushRun scenario(fmt::format("overtaken after {} us", delay / 1us));
    SimulatedNetwork& network = scenario.simulation().network();
    scenario.StartFlush();
    scenario.RunFor(delay);
    network.SetLinkDelay(scenario.flush_machine().host(),
                         scenario.GetPrimaryNode(scenario.source_shard()).name(), 7s);
    scenario.RunFor(10ms);
    network.HealLinks();
    scenario.IncrementFor(9s);
    scenario.ExpectOneDeletion();
  }
}

TEST(ClusterFlushScenario, InterruptedFlushHasNoEffectAfterItsRepetition) {
  for (Duration delay = 0s; delay < kMaxFaultDelay; delay += kFaultDelayStep) {
    ClusterFlushRun scenario(fmt::format("interrupted after {} us", delay / 1us));
    SimulatedNetwork& network = scenario.simulation().network();
    scenario.StartFlush();
    scenario.RunFor(delay);
    network.SetLinkDelay(scenario.flush_machine().host(),
                         scenario.GetPrimaryNode(scenario.source_shard()).name(), 3s);
    scenario.RunFor(10ms);
    scenario.InterruptFlush();
    network.HealLinks();
    scenario.StartFlush();
    scenario.RunFor(1s);
    scenario.IncrementFor(4s);
    scenario.ExpectOneDeletion();
  }
}

TEST(ClusterFlushScenario, NextPrimaryKnowsWhetherTheFlushCommitted) {
  for (Duration delay = 0s; delay < kMaxFaultDelay; delay += kFaultDelayStep) {
    ClusterFlushRun scenario(fmt::format("failover after {} us", delay / 1us));
    scenario.StartFlush();
    scenario.RunFor(delay);
    scenario.InjectFault(FaultKind::kCrash, scenario.GetPrimaryNode(scenario.source_shard()), 1min);
    scenario.flush_machine().Pause();
    scenario.RunFor(2s);
    scenario.IncrementFor(200ms);
    scenario.flush_machine().Resume();
    scenario.IncrementFor(7s);
    scenario.ExpectOneDeletion();
  }
}

TEST(ClusterFlushScenario, OutdatedRouteOfOneSlotRepeatsNoOtherSlot) {
  ClusterFlushRun scenario("handoff without etcd", {.node_count = 6});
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
