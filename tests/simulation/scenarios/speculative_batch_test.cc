// Batches that replicas get, check and log while the primary's clock gate still holds them.
#include <gmock/gmock.h>

#include <memory>
#include <string>
#include <vector>

#include "simulation/scenarios/stopped_clock_scenario.h"

namespace pinkv {
namespace {

using testing::AllOf;
using testing::AnyOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::string_view kSendProbe = "replication.speculative_batch_sent";
constexpr std::string_view kRefusalProbe = "replication.speculative_batch_refused";
constexpr std::string_view kDiscardProbe = "clock.held_batches_discarded";
constexpr std::string_view kStepDownProbe = "clock.unresolved_batches_end_epoch";
constexpr int kSeriesWriteCount = 20;
// Two streams with their headers, and a few repeated batches.
constexpr double kMaxSendRatio = 2.25;

const auto kIsOk = HasSubstr("OK");
const auto kIsRefused = AnyOf(HasSubstr("TRYAGAIN"), HasSubstr("MOVED"));

void WriteSeries(ClockScenario& scenario) {
  for (int count = 0; count < kSeriesWriteCount; ++count) {
    ASSERT_THAT(scenario.Call({"SET", "series", "1", "EX", "3600"}), kIsOk);
  }
}

// Its next write with a deadline is speculative.
class SpeculativeBatchScenario : public StoppedClockScenario {
 public:
  explicit SpeculativeBatchScenario(std::string_view name)
      : StoppedClockScenario(name, /*host_count=*/3),
        primary_(GetPrimary()),
        replicas_(FindReplicaNodes()),
        epoch_(GetShard(GetOwner()).epoch) {
    Call({"SET", "session", "1", "EX", "3600"});
    WriteSeries(*this);
    RunFor(5ms);
  }

  SimulatedNode& primary() { return primary_; }
  SimulatedNode& replica(size_t index) { return *replicas_.at(index); }
  SimulatedNetwork& network() { return simulation().network(); }
  Store& GetStore(SimulatedNode& node) { return node.FindCopy(GetOwner())->store; }
  LogAddress GetLogEnd(SimulatedNode& node) { return GetStore(node).log().end().address; }
  bool HasEpochEnded() { return primary_.FindCopy(GetOwner())->replicator.epoch() > epoch_; }

  void BlockAcknowledgements() {
    for (const SimulatedNode* node : replicas_) network().BlockLink(node->name(), primary_.name());
  }
  void ResetConnections() {
    for (const SimulatedNode* node : replicas_) {
      network().ResetConnections(primary_.name(), node->name());
    }
  }
  // Afterwards the primary's time is 10 s behind, and nothing has told it so.
  void PausePrimary() {
    primary_.machine().Pause(/*stop_clock=*/true);
    BlockAcknowledgements();
    RunFor(10s);
    primary_.machine().JumpWallClock(-10s);
    primary_.machine().Resume();
  }
  // Returns once the primary has sent the writes of `pipeline` to both replicas.
  std::unique_ptr<Socket> Speculate(const Pipeline& pipeline) {
    const uint64_t count = GetProbeCount(kSendProbe);
    std::unique_ptr<Socket> socket = SendPipeline(pipeline);
    RunFor(20ms);
    EXPECT_GE(GetProbeCount(kSendProbe), count + 2);
    return socket;
  }
  // Writes 1 MB/s with deadlines for `duration`, without waiting for replies. Returns the bytes
  // that the primary has sent per written byte, which is 2 if each replica gets each batch once.
  double MeasureSendRatio(Duration duration) {
    constexpr Duration kWriteInterval = 4ms;
    const std::string value(4000, 'x');
    std::string request;
    AppendRequest(request, std::vector<std::string_view>{"SET", "load", value, "EX", "3600"});
    const uint64_t start_bytes = primary_.machine().sent_bytes();
    const auto socket = SendPipeline({});
    const auto write_count = static_cast<size_t>(duration / kWriteInterval);
    for (size_t index = 0; index < write_count; ++index, RunFor(kWriteInterval)) {
      socket->Send(request);
    }
    EXPECT_THAT(WaitForReplies(*socket, write_count), AllOf(SizeIs(write_count), Each(kIsOk)));
    return static_cast<double>(primary_.machine().sent_bytes() - start_bytes) /
           static_cast<double>(write_count * value.size());
  }
  // Has the effect of a vote that moves the primary's time ahead, but leaves the time as it is.
  void InvalidateStamps() {
    ShardClock& clock = GetStore(primary_).clock();
    const int64_t correction_ms = clock.correction_ms().value();
    clock.Confirm(correction_ms - 600);
    clock.Confirm(correction_ms);
  }
  // The blocked acknowledgements are lost, so only the next epoch's log shows what was accepted.
  void ElectReplica() {
    metadata().SetAvailable(true);
    metadata().SetReachable(primary_.machine(), false);
    for (const SimulatedNode* node : replicas_) network().BlockLink(primary_.name(), node->name());
    WaitUntil("the role has moved", [&] { return &GetPrimary() != &primary_; });
    ResetConnections();
  }
  void ExpectOnAllCopies(const std::vector<std::string>& command, const std::string& reply) {
    for (SimulatedNode& node : nodes()) {
      EXPECT_EQ(CallCopy(node, GetOwner(), command), reply) << command[0] << " " << command[1];
    }
  }

 private:
  SimulatedNode& primary_;
  const std::vector<SimulatedNode*> replicas_;
  const Epoch epoch_;
};

TEST(SpeculativeBatchScenario, WriteOfASeriesTakesOneRoundTripInsteadOfTwo) {
  constexpr Duration kRoundTrip = 20ms;
  SpeculativeBatchScenario scenario("slow links");
  for (const size_t index : {0, 1}) {
    scenario.network().SetLinkDelay(scenario.replica(index).name(), scenario.primary().name(),
                                    kRoundTrip);
  }
  const auto measure_write = [&] {
    const Duration start_time = scenario.GetElapsedTime();
    EXPECT_THAT(scenario.Call({"SET", "lock", "1", "EX", "60"}), kIsOk);
    return scenario.GetElapsedTime() - start_time;
  };
  scenario.RunFor(1s);
  EXPECT_GE(measure_write(), 2 * kRoundTrip);
  WriteSeries(scenario);
  for (int count = 0; count < 10; ++count) EXPECT_LT(measure_write(), kRoundTrip * 3 / 2);
}

TEST(SpeculativeBatchScenario, HealthyLinksCarryEveryBatchOfALoadSpeculatively) {
  for (const Duration round_trip : {2ms, 10ms}) {
    SpeculativeBatchScenario scenario(fmt::format("a round trip of {} ms", round_trip / 1ms));
    for (const size_t index : {0, 1}) {
      scenario.network().SetLinkDelay(scenario.primary().name(), scenario.replica(index).name(),
                                      round_trip);
    }
    const uint64_t count = scenario.GetProbeCount(kSendProbe);
    EXPECT_LT(scenario.MeasureSendRatio(4s), kMaxSendRatio);
    // The load has 1,000 writes, and each replica gets nearly all of them in a batch of their own.
    EXPECT_GE(scenario.GetProbeCount(kSendProbe) - count, 1900);
  }
}

TEST(SpeculativeBatchScenario, NoneIsSentBeforeEveryNodeIsUpgraded) {
  ClusterOptions options{.node_count = 3, .shard_count = 1};
  options.node.format_level = kVersion06FormatLevel - 1;
  ClockScenario scenario("format level 5", options);
  WriteSeries(scenario);
  EXPECT_EQ(scenario.GetProbeCount(kSendProbe), 0);
}

TEST(SpeculativeBatchScenario, NoneIsSentWhileOnlyOneVoterCanConfirmARound) {
  StoppedClockScenario shared("a replica on the primary's host", /*host_count=*/2);
  shared.MovePrimaryToSharedHost();
  WriteSeries(shared);
  EXPECT_EQ(shared.GetProbeCount(kSendProbe), 0);
}

TEST(SpeculativeBatchScenario, NoneIsSentWhileAReplicaIsDown) {
  StoppedClockScenario scenario("a crashed replica", /*host_count=*/3);
  scenario.FindReplicaNode().Crash();
  scenario.RunFor(3s);
  WriteSeries(scenario);
  EXPECT_EQ(scenario.GetProbeCount(kSendProbe), 0);
}

TEST(SpeculativeBatchScenario, OutdatedBatchIsRefusedAndDiscardedInItsEpoch) {
  SpeculativeBatchScenario scenario("a paused primary");
  scenario.PausePrimary();
  const auto socket = scenario.Speculate({{"SET", "plain", "1"}, {"EXPIRE", "session", "5"}});
  EXPECT_EQ(scenario.GetProbeCount(kRefusalProbe), 2);
  scenario.network().HealLinks();
  EXPECT_THAT(scenario.WaitForReplies(*socket, 2), ElementsAre(kIsOk, HasSubstr("TRYAGAIN")));
  ASSERT_THAT(scenario.Call({"SET", "filler", std::string(10'000, 'x')}), kIsOk);
  scenario.RunFor(6s);
  scenario.ExpectOnAllCopies({"EXISTS", "session"}, "1");
  scenario.ExpectOnAllCopies({"EXISTS", "plain"}, "1");
  EXPECT_FALSE(scenario.HasEpochEnded());
}

TEST(SpeculativeBatchScenario, OutdatedBatchDoesNotSurviveItsPrimary) {
  SpeculativeBatchScenario scenario("a paused primary crashes");
  scenario.PausePrimary();
  const auto socket = scenario.Speculate({{"EXPIRE", "session", "5"}});
  scenario.primary().machine().JumpWallClock(10s);
  scenario.network().HealLinks();
  scenario.metadata().SetAvailable(true);
  scenario.RestartNodes({&scenario.primary()});
  scenario.RunFor(6s);
  EXPECT_EQ(scenario.Call({"EXISTS", "session"}), "1");
}

TEST(SpeculativeBatchScenario, ReplicaRefusesAfterAStepOfItsWallClock) {
  for (const Duration step : {-1h, 1h}) {
    SpeculativeBatchScenario scenario(fmt::format("both replicas step by {} h", step / 1h));
    scenario.BlockAcknowledgements();
    for (const size_t index : {0, 1}) scenario.replica(index).machine().JumpWallClock(step);
    const auto socket = scenario.Speculate({{"SET", "lock", "1", "EX", "60"}});
    EXPECT_EQ(scenario.GetProbeCount(kRefusalProbe), 2);
  }
}

TEST(SpeculativeBatchScenario, DelayedBatchIsRefusedAndSentAgainWithItsSuccessors) {
  SpeculativeBatchScenario scenario("a delay beyond the tolerance");
  for (const size_t index : {0, 1}) {
    scenario.network().BlockLink(scenario.primary().name(), scenario.replica(index).name());
  }
  const auto first = scenario.Speculate({{"SET", "count", "1", "EX", "60"}});
  const auto second = scenario.Speculate({{"INCR", "count"}});
  scenario.RunFor(250ms);
  scenario.network().HealLinks();
  EXPECT_THAT(scenario.WaitForReplies(*first, 1), ElementsAre(kIsOk));
  EXPECT_THAT(scenario.WaitForReplies(*second, 1), ElementsAre("2"));
  scenario.ExpectOnAllCopies({"GET", "count"}, scenario.Call({"GET", "count"}));
  EXPECT_EQ(scenario.GetProbeCount(kRefusalProbe), 2);
  EXPECT_EQ(scenario.GetProbeCount(kDiscardProbe), 0);
}

TEST(SpeculativeBatchScenario, ReplicaBehindASlowLinkCatchesUpAfterAStall) {
  SpeculativeBatchScenario scenario("a stall of a slow link");
  const std::string primary = scenario.primary().name();
  const std::string replica = scenario.replica(0).name();
  // The link carries 1.6 MB/s.
  scenario.network().options().socket_buffer_bytes = 32 * kKiB;
  scenario.network().SetLinkDelay(primary, replica, 20ms);
  scenario.MeasureSendRatio(1s);
  scenario.network().BlockLink(primary, replica);
  scenario.MeasureSendRatio(600ms);
  scenario.network().UnblockLink(primary, replica);
  scenario.MeasureSendRatio(4s);
  EXPECT_LT(scenario.MeasureSendRatio(2s), kMaxSendRatio);
  EXPECT_GT(scenario.GetLogEnd(scenario.replica(0)) + 100 * kKiB,
            scenario.GetLogEnd(scenario.primary()));
  EXPECT_EQ(scenario.GetProbeCount(kRefusalProbe), 1);
}

TEST(SpeculativeBatchScenario, NoneIsSentToADistantReplica) {
  SpeculativeBatchScenario scenario("a lasting delay beyond the tolerance");
  scenario.network().SetLinkDelay(scenario.primary().name(), scenario.replica(0).name(), 250ms);
  scenario.MeasureSendRatio(1s);
  EXPECT_LT(scenario.MeasureSendRatio(8s), kMaxSendRatio);
  EXPECT_EQ(scenario.GetProbeCount(kRefusalProbe), 1);
}

TEST(SpeculativeBatchScenario, NoneIsSentBehindALargeBatch) {
  SpeculativeBatchScenario scenario("a large value on a slow link");
  scenario.network().options().socket_buffer_bytes = 32 * kKiB;
  scenario.network().SetLinkDelay(scenario.primary().name(), scenario.replica(0).name(), 25ms);
  ASSERT_THAT(scenario.Call({"SET", "large", std::string(400 * kKiB, 'x'), "EX", "60"}), kIsOk);
  WriteSeries(scenario);
  scenario.RunFor(1s);
  EXPECT_EQ(scenario.GetLogEnd(scenario.replica(0)), scenario.GetLogEnd(scenario.primary()));
  EXPECT_EQ(scenario.GetProbeCount(kRefusalProbe), 0);
}

TEST(SpeculativeBatchScenario, RecurringStallsRepeatFewBytes) {
  constexpr int kStallCount = 20;
  SpeculativeBatchScenario scenario("a fast link that stalls half of the time");
  const std::string primary = scenario.primary().name();
  const std::string replica = scenario.replica(0).name();
  double ratio_sum = 0;
  for (int count = 0; count < kStallCount; ++count) {
    scenario.network().BlockLink(primary, replica);
    ratio_sum += scenario.MeasureSendRatio(300ms);
    scenario.network().UnblockLink(primary, replica);
    ratio_sum += scenario.MeasureSendRatio(300ms);
  }
  EXPECT_LT(ratio_sum / (2 * kStallCount), kMaxSendRatio);
  EXPECT_GE(scenario.GetProbeCount(kRefusalProbe), 2);
}

TEST(SpeculativeBatchScenario, SpeculationResumesAfterAStall) {
  for (const bool continues_load : {false, true}) {
    constexpr Duration kRoundTrip = 10ms;
    SpeculativeBatchScenario scenario(fmt::format("a stall of both links, {}", continues_load));
    scenario.metadata().SetAvailable(true);
    const auto set_delay = [&](Duration delay) {
      for (const size_t index : {0, 1}) {
        scenario.network().SetLinkDelay(scenario.primary().name(), scenario.replica(index).name(),
                                        delay);
      }
    };
    set_delay(250ms);
    scenario.MeasureSendRatio(100ms);
    EXPECT_EQ(scenario.GetProbeCount(kRefusalProbe), 2);
    set_delay(kRoundTrip);
    if (continues_load) {
      scenario.MeasureSendRatio(3s);
    } else {
      scenario.RunFor(61s);
    }
    WriteSeries(scenario);
    const uint64_t count = scenario.GetProbeCount(kSendProbe);
    WriteSeries(scenario);
    EXPECT_GE(scenario.GetProbeCount(kSendProbe), count + kSeriesWriteCount);
  }
}

TEST(SpeculativeBatchScenario, AcceptedBatchIsLoggedAlthoughItsStampHasBecomeInvalid) {
  for (const bool resets_connections : {false, true}) {
    SpeculativeBatchScenario scenario(fmt::format("a late acceptance, {}", resets_connections));
    scenario.BlockAcknowledgements();
    const auto socket = scenario.Speculate({{"SET", "lock", "1", "EX", "60"}});
    EXPECT_GT(scenario.GetLogEnd(scenario.replica(0)), scenario.GetLogEnd(scenario.primary()));
    scenario.InvalidateStamps();
    const auto unsent = scenario.SendPipeline({{"SET", "later", "1", "EX", "60"}});
    scenario.RunFor(20ms);
    EXPECT_EQ(scenario.GetLogEnd(scenario.replica(0)), scenario.GetLogEnd(scenario.replica(1)));
    EXPECT_LT(scenario.GetLogEnd(scenario.replica(0)),
              scenario.GetStore(scenario.primary()).GetPendingEnd());
    if (resets_connections) scenario.ResetConnections();
    scenario.network().HealLinks();
    EXPECT_THAT(scenario.WaitForReplies(*socket, 1), ElementsAre(kIsOk));
    EXPECT_THAT(scenario.WaitForReplies(*unsent, 1), ElementsAre(kIsOk));
    scenario.ExpectOnAllCopies({"EXISTS", "lock"}, "1");
    EXPECT_EQ(scenario.GetProbeCount(kDiscardProbe), 0);
    EXPECT_EQ(scenario.GetProbeCount("replication.truncate_tail"), 0);
  }
}

TEST(SpeculativeBatchScenario, WriteWithoutAnyAnswerIsNotRefused) {
  SpeculativeBatchScenario scenario("no acknowledgement");
  scenario.BlockAcknowledgements();
  const auto socket = scenario.Speculate({{"SET", "lock", "1", "EX", "60"}});
  scenario.RunFor(12s);
  EXPECT_EQ(scenario.GetProbeCount(kDiscardProbe), 0);
  scenario.network().HealLinks();
  EXPECT_THAT(scenario.WaitForReplies(*socket, 1), ElementsAre(kIsOk));
  scenario.ExpectOnAllCopies({"EXISTS", "lock"}, "1");
  EXPECT_FALSE(scenario.HasEpochEnded());
}

TEST(SpeculativeBatchScenario, DeposedPrimaryAcknowledgesWhatOnlyTheReplicasHadLogged) {
  SpeculativeBatchScenario scenario("a failover");
  scenario.BlockAcknowledgements();
  const auto accepted = scenario.Speculate({{"SET", "lock", "1", "EX", "60"}});
  scenario.RunFor(150ms);
  const auto unsent = scenario.SendPipeline({{"SET", "later", "1", "EX", "60"}});
  scenario.RunFor(20ms);
  scenario.ElectReplica();
  scenario.network().HealLinks();
  EXPECT_THAT(scenario.WaitForReplies(*accepted, 1), ElementsAre(kIsOk));
  EXPECT_THAT(scenario.WaitForReplies(*unsent, 1), ElementsAre(kIsRefused));
  EXPECT_EQ(scenario.Call({"EXISTS", "lock"}), "1");
  EXPECT_EQ(scenario.Call({"EXISTS", "later"}), "0");
}

TEST(SpeculativeBatchScenario, UncheckedScriptWithoutWritesDoesNotRefuseALaterAcceptedWrite) {
  SpeculativeBatchScenario scenario("a failover behind a publication");
  scenario.BlockAcknowledgements();
  const auto socket =
      scenario.Speculate({{"EVAL", "return redis.call('SPUBLISH', KEYS[1], 1)", "1", "lock"},
                          {"SET", "lock", "1", "EX", "60"}});
  scenario.ElectReplica();
  scenario.network().HealLinks();
  EXPECT_THAT(scenario.WaitForReplies(*socket, 2), AnyOf(IsEmpty(), ElementsAre("0", kIsOk)));
  EXPECT_EQ(scenario.Call({"EXISTS", "lock"}), "1");
}

TEST(SpeculativeBatchScenario, FailedCheckEndsTheEpochIfARecipientIsSilent) {
  SpeculativeBatchScenario scenario("one refusal of two");
  scenario.PausePrimary();
  const auto socket = scenario.Speculate({{"EXPIRE", "session", "5"}});
  scenario.network().UnblockLink(scenario.replica(0).name(), scenario.primary().name());
  scenario.RunFor(1s);
  EXPECT_EQ(scenario.GetProbeCount(kDiscardProbe), 0);
  scenario.WaitUntil("the primary steps down",
                     [&] { return scenario.GetProbeCount(kStepDownProbe) == 1; });
  scenario.metadata().SetAvailable(true);
  scenario.network().HealLinks();
  EXPECT_THAT(scenario.WaitForReplies(*socket, 1), ElementsAre(kIsRefused));
  EXPECT_TRUE(scenario.HasEpochEnded());
  scenario.RunFor(6s);
  EXPECT_EQ(scenario.Call({"EXISTS", "session"}), "1");
}

TEST(SpeculativeBatchScenario, ChangeOfMembersDoesNotWaitForSilentRecipients) {
  ClockScenario scenario("a promotion behind an unresolved batch",
                         {.node_count = 4, .shard_count = 1});
  const std::vector<SimulatedNode*> replicas = scenario.FindReplicaNodes();
  const SimulatedNode& primary = scenario.GetPrimary();
  WriteSeries(scenario);
  scenario.RunFor(5ms);
  for (const SimulatedNode* replica : replicas) {
    scenario.simulation().network().BlockLink(replica->name(), primary.name());
  }
  const ShardRecord& shard = scenario.GetShard(scenario.GetOwner());
  const SpawnedTask write(
      scenario.client_machine(),
      SendCommand(scenario.client_machine(), shard.FindMember(shard.primary)->GetClientEndpoint(),
                  {"SET", "lock", "1", "EX", "600"}));
  scenario.RunFor(20ms);
  for (SimulatedNode* replica : replicas) replica->machine().Pause(/*stop_clock=*/false);
  scenario.SubmitAdminCommand(
      {"replace-node", replicas.front()->name(), scenario.FindSpareNode().name()});
  scenario.WaitUntil("the primary steps down",
                     [&] { return scenario.GetProbeCount(kStepDownProbe) == 1; });
  EXPECT_EQ(scenario.GetProbeCount(kDiscardProbe), 0);
  scenario.simulation().network().HealLinks();
  for (SimulatedNode* replica : replicas) replica->machine().Resume();
  scenario.WaitUntilSettled();
  scenario.ExpectCartAndWorkingDeadlines();
}

}  // namespace
}  // namespace pinkv
