// A busy shard, whose primary delays the feed of the replica that commits do not need.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"
#include "storage/log/repair_source.h"

namespace pinkv {
namespace {

constexpr ShardId kShard{0};
constexpr int kPipelineSize = 4;
// Far below the interval of a delayed feed. A commit takes about 1 ms here.
constexpr Duration kMaxLatency = 6ms;

// One connection sends pipelines of SETs and GETs in a closed loop.
class DelayedFeedScenario : public testing::Test {
 protected:
  void Start(int pipeline_size = kPipelineSize, ClusterOptions options = {.node_count = 3}) {
    options.shard_count = 1;
    // Checkpoints and new segments would add disk writes.
    options.node.checkpoint_interval = 1h;
    options.node.segment_size_bytes = 4 * kMiB;
    scenario.emplace(testing::UnitTest::GetInstance()->current_test_info()->name(), options);
    primary = &scenario->GetPrimaryNode(kShard);
    load.emplace(scenario->client_machine(), SendPipelines(pipeline_size));
    scenario->RunFor(4s);
    MeasureLogWrites(200ms);
  }

  Task<Status> SendPipelines(int pipeline_size) {
    Runtime& runtime = scenario->client_machine();
    const Member* member = scenario->GetShard(kShard).FindMember(primary->FindCopy(kShard)->id);
    CO_ASSIGN_OR_RETURN(const auto socket,
                        co_await runtime.network().Connect(member->GetClientEndpoint()));
    std::string requests;
    for (int index = 0; index < pipeline_size; ++index) {
      if (index % 2 == 0) {
        AppendRequest(requests, {"SET", "written", "value"});
      } else {
        AppendRequest(requests, {"GET", "read"});
      }
    }
    for (ReplyParser parser;; ++pipeline_count) {
      const MonotonicTime start_time = runtime.Now();
      socket->Send(requests);
      for (int index = 0; index < pipeline_size; ++index) {
        CO_RETURN_IF_ERROR(co_await ReceiveReply(*socket, parser));
      }
      max_latency = std::max(max_latency, runtime.Now() - start_time);
    }
  }

  // Sets the members below to the results of the next `duration`.
  void MeasureLogWrites(Duration duration) {
    std::map<std::string, uint64_t> write_counts;
    for (SimulatedNode& node : scenario->nodes()) {
      if (&node != primary) write_counts[node.name()] = node.disk().counters().write_count;
    }
    pipeline_count = 0;
    max_latency = 0s;
    scenario->RunFor(duration);
    ASSERT_FALSE(load->is_finished());
    for (auto& [name, count] : write_counts) {
      count = scenario->GetNode(name).disk().counters().write_count - count;
    }
    const auto [fewest, most] = std::ranges::minmax_element(
        write_counts, {}, [](const auto& entry) { return entry.second; });
    delayed = &scenario->GetNode(fewest->first);
    prompt = &scenario->GetNode(most->first);
    delayed_write_count = fewest->second;
    prompt_write_count = most->second;
  }

  // Runs until the delayed replica lacks a commit, and its next flush is still far away.
  void RunUntilJustAfterFlush() {
    const auto get_end = [&] { return delayed->FindCopy(kShard)->store.log().end().address; };
    LogAddress end;
    do {
      for (end = get_end(); get_end() == end;) scenario->RunFor(100us);
      end = get_end();
      scenario->RunFor(4ms);
    } while (get_end() != end);
  }

  Duration MeasureCall(SimulatedNode& node, const std::vector<std::string>& command,
                       std::string_view expected_reply) {
    const Duration start_time = scenario->GetElapsedTime();
    EXPECT_EQ(scenario->CallCopy(node, kShard, command), expected_reply);
    return scenario->GetElapsedTime() - start_time;
  }

  std::optional<Scenario> scenario;
  std::optional<SpawnedTask<Status>> load;
  SimulatedNode* primary = nullptr;
  SimulatedNode* prompt = nullptr;
  SimulatedNode* delayed = nullptr;
  uint64_t pipeline_count = 0;
  uint64_t prompt_write_count = 0;
  uint64_t delayed_write_count = 0;
  Duration max_latency{};
};

TEST_F(DelayedFeedScenario, OneReplicaWritesEachCommitAndTheOtherLargeBatches) {
  Start();
  MeasureLogWrites(5s);
  EXPECT_GT(pipeline_count, 4000);
  EXPECT_GE(prompt_write_count, pipeline_count - 1);
  EXPECT_LT(delayed_write_count, pipeline_count / 10);
  EXPECT_GE(delayed_write_count, 5s / 30ms);
  EXPECT_LT(max_latency, kMaxLatency);
}

TEST_F(DelayedFeedScenario, PromptReplicaAppliesInBatchesAndCatchesUpWhenTheLoadEnds) {
  Start();
  const Store& store = prompt->FindCopy(kShard)->store;
  std::set<LogAddress> applied_addresses;
  for (int step = 0; step < 1000; ++step) {
    scenario->RunFor(1ms);
    applied_addresses.insert(store.applied().address);
  }
  EXPECT_NEAR(applied_addresses.size(), 100, 10);
  load.reset();
  scenario->RunFor(100ms);
  for (SimulatedNode* replica : {prompt, delayed}) {
    EXPECT_EQ(replica->FindCopy(kShard)->store.applied(),
              primary->FindCopy(kShard)->store.log().end());
  }
}

TEST_F(DelayedFeedScenario, SerialClientGetsBothReplicas) {
  Start(/*pipeline_size=*/1);
  MeasureLogWrites(1s);
  EXPECT_GT(delayed_write_count, pipeline_count * 9 / 10);
}

TEST_F(DelayedFeedScenario, CommitsDoNotWaitForAStalledPromptReplica) {
  Start();
  RunUntilJustAfterFlush();
  prompt->disk().Stall(300ms);
  MeasureLogWrites(1s);
  EXPECT_LT(max_latency, kMaxLatency);
  EXPECT_GT(pipeline_count, 800);
}

TEST_F(DelayedFeedScenario, CommitsDoNotWaitForAnIsolatedPromptReplica) {
  Start();
  RunUntilJustAfterFlush();
  scenario->simulation().network().IsolateHost(prompt->name());
  MeasureLogWrites(5s);
  EXPECT_LT(max_latency, kMaxLatency);
  EXPECT_GT(pipeline_count, 4000);
}

TEST_F(DelayedFeedScenario, FasterReplicaBecomesThePromptOneUntilThePreferredOneRecovers) {
  Start();
  SimulatedNode* preferred = prompt;
  scenario->simulation().network().SetLinkDelay(primary->name(), preferred->name(), 2ms);
  scenario->RunFor(200ms);
  MeasureLogWrites(3s);
  EXPECT_EQ(delayed, preferred);
  EXPECT_LT(delayed_write_count, pipeline_count / 10);

  scenario->simulation().network().HealLinks();
  scenario->RunFor(5s);
  MeasureLogWrites(1s);
  EXPECT_EQ(prompt, preferred);
}

TEST_F(DelayedFeedScenario, PromptReplicaIsOnAnotherHostAlthoughItIsSlower) {
  Start(kPipelineSize, {.node_count = 3, .host_count = 2});
  const ShardRecord& record = scenario->GetShard(kShard);
  const std::string host = record.FindMember(record.primary)->host;
  ASSERT_EQ(std::ranges::count(record.members, host, &Member::host), 2);
  SimulatedNode& remote =
      scenario->GetNode(std::ranges::find_if(record.members, [&](const Member& member) {
                          return member.host != host;
                        })->node);
  scenario->simulation().network().SetLinkDelay(primary->name(), remote.name(), 2ms);
  MeasureLogWrites(5s);
  EXPECT_EQ(prompt, &remote);
  EXPECT_LT(delayed_write_count, pipeline_count / 4);
  EXPECT_LT(max_latency, kMaxLatency);
}

TEST_F(DelayedFeedScenario, ReadOnTheDelayedReplicaFlushesItsFeed) {
  Start();
  RunUntilJustAfterFlush();
  scenario->CallPrimary({"SET", "key", "newest"});
  EXPECT_LT(MeasureCall(*delayed, {"GET", "key"}, R"("newest")"), kMaxLatency);
}

TEST_F(DelayedFeedScenario, RepairDoesNotWaitForTheDelayedFeed) {
  Start();
  for (SimulatedNode* node : {primary, prompt, delayed}) {
    RepairSource& repair = *node->FindCopy(kShard)->store.context().repair;
    const Duration start_time = scenario->GetElapsedTime();
    constexpr int kPageCount = 20;
    for (int page = 0; page < kPageCount; ++page) {
      ASSERT_TRUE(scenario->simulation().RunTask(
          node->machine(), repair.FetchMembers({.collection = CollectionId{1}})));
    }
    EXPECT_LT(scenario->GetElapsedTime() - start_time, kPageCount * 3ms) << node->name();
  }
}

TEST_F(DelayedFeedScenario, WaitForTwoReplicasFlushesTheFeed) {
  Start();
  RunUntilJustAfterFlush();
  const auto write_and_wait = [&]() -> Task<Result<std::string>> {
    const Member* member = scenario->GetShard(kShard).FindMember(primary->FindCopy(kShard)->id);
    CO_ASSIGN_OR_RETURN(const auto socket, co_await scenario->client_machine().network().Connect(
                                               member->GetClientEndpoint()));
    std::string requests;
    AppendRequest(requests, {"SET", "key", "value"});
    AppendRequest(requests, {"WAIT", "2", "8"});
    socket->Send(requests);
    ReplyParser parser;
    CO_RETURN_IF_ERROR(co_await ReceiveReply(*socket, parser));
    CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket, parser));
    co_return reply.ToString();
  };
  EXPECT_EQ(scenario->simulation().RunTask(scenario->client_machine(), write_and_wait()), "2");
}

TEST_F(DelayedFeedScenario, HandoverToTheDelayedReplicaIsNotPostponed) {
  Start();
  scenario->SubmitAdminCommand({"failover", "0", delayed->name()});
  scenario->RunUntilProbe("failover.reserving", [&](SimulatedNode& successor) {
    EXPECT_EQ(&successor, delayed);
    const LogAddress end = primary->FindCopy(kShard)->store.log().end().address;
    EXPECT_LT(end - successor.FindCopy(kShard)->store.log().end().address, 200);
  });
  EXPECT_EQ(scenario->GetProbeCount("handover.postponed"), 0);
}

TEST_F(DelayedFeedScenario, DelayedReplicaTakesOverWithEveryAcknowledgedWrite) {
  Start();
  RunUntilJustAfterFlush();
  scenario->CallPrimary({"SET", "key", "newest"});
  ASSERT_LT(delayed->FindCopy(kShard)->store.log().end().address,
            primary->FindCopy(kShard)->store.commit_address());
  // The prompt replica answers, but cannot start an election.
  scenario->simulation().network().RejectConnections(prompt->name(), delayed->name());
  scenario->InjectFault(FaultKind::kPowerLoss, *primary, 5s);
  scenario->RunUntilProbe("failover.serving",
                          [&](SimulatedNode& successor) { EXPECT_EQ(&successor, delayed); });
  scenario->RunFor(10ms);
  EXPECT_EQ(scenario->CallCopy(*delayed, kShard, {"GET", "key"}), R"("newest")");
}

// The acknowledgement is older than the read, and than the epoch that has overwritten its key.
TEST_F(DelayedFeedScenario, LateAcknowledgementConfirmsNoLaterRead) {
  Start();
  scenario->CallPrimary({"SET", "key", "old"});
  SimulatedNetwork& network = scenario->simulation().network();
  network.BlockLink(delayed->name(), primary->name());
  scenario->RunFor(40ms);
  network.BlockLink(prompt->name(), primary->name());
  for (SimulatedNode* replica : {prompt, delayed}) {
    network.BlockLink(primary->name(), replica->name());
  }
  // The old primary does not learn of its successor from etcd.
  scenario->metadata().SetReachable(primary->machine(), false);
  scenario->RunUntilProbe("failover.activated", [](SimulatedNode&) {});
  scenario->CallPrimary({"SET", "key", "new"});

  const Member* member = scenario->GetShard(kShard).FindMember(primary->FindCopy(kShard)->id);
  SpawnedTask read(
      scenario->client_machine(),
      SendCommand(scenario->client_machine(), member->GetClientEndpoint(), {"GET", "key"}));
  scenario->RunFor(10ms);
  ASSERT_EQ(primary->FindCopy(kShard)->replicator.role(), ServingRole::kPrimary);
  network.UnblockLink(delayed->name(), primary->name());
  scenario->RunFor(100ms);
  EXPECT_FALSE(read.is_finished() && read.TakeResult() == R"("old")");
}

}  // namespace
}  // namespace pinkv
