#include "cluster/replication/log_stream_scheduler.h"

#include <gtest/gtest.h>

#include "cluster/replication/synchronous_replica_assignment.h"

namespace pinkv {
namespace {

constexpr CopyId kPreferred{1};
constexpr CopyId kOther{2};
constexpr CopyId kLearner{3};

class LogStreamSchedulerTest : public testing::Test {
 protected:
  LogStreamSchedulerTest() {
    feeds.SetCandidate(kPreferred, true);
    feeds.SetCandidate(kOther, true);
    feeds.set_preferred_copy(kPreferred);
  }

  void SendOutput() {
    for (int count = 0; count < requests_per_output; ++count) feeds.RecordRequest();
    position.address = position.address + 100;
    feeds.RecordOutput(now, position);
  }

  // Both replicas acknowledge each commit, the faster one first.
  void RunCommits(int count, Duration preferred_latency = 1ms, Duration other_latency = 1ms) {
    const auto [first, second] =
        std::minmax({std::pair(preferred_latency, kPreferred), std::pair(other_latency, kOther)});
    for (int index = 0; index < count; ++index) {
      SendOutput();
      feeds.RecordAck(now + first.first, first.second, position);
      now += second.first;
      feeds.RecordAck(now, second.second, position);
    }
  }

  bool IsDelayed(CopyId copy) const { return feeds.GetDelayEnd(now, copy) > now; }

  LogStreamScheduler feeds;
  MonotonicTime now = MonotonicTime{} + 1h;
  FeedPosition position;
  int requests_per_output = 4;
};

TEST_F(LogStreamSchedulerTest, DelaysAllButThePromptReplicaAfterAComparison) {
  RunCommits(5);
  EXPECT_FALSE(IsDelayed(kOther));
  RunCommits(20);
  EXPECT_FALSE(IsDelayed(kPreferred));
  EXPECT_TRUE(IsDelayed(kOther));
  EXPECT_TRUE(IsDelayed(kLearner));
}

TEST_F(LogStreamSchedulerTest, DelaysNothingForASerialClient) {
  RunCommits(100);
  requests_per_output = 1;
  RunCommits(20);
  EXPECT_FALSE(IsDelayed(kOther));
}

TEST_F(LogStreamSchedulerTest, DelaysNothingWhileThePromptReplicaIsLate) {
  RunCommits(200);
  const MonotonicTime send_time = now;
  SendOutput();
  const MonotonicTime delay_end = feeds.GetDelayEnd(now, kOther);
  EXPECT_GT(delay_end, send_time + 1ms);
  EXPECT_LT(delay_end, send_time + 2ms);
  // The other replica's acknowledgements, and more output than the scheduler tracks, change
  // nothing.
  for (now = delay_end; now < send_time + 1s; now += 1ms) {
    feeds.RecordAck(now, kOther, position);
    SendOutput();
    ASSERT_FALSE(IsDelayed(kOther));
  }
  feeds.RecordAck(now, kPreferred, position);
  EXPECT_TRUE(IsDelayed(kOther));
}

TEST_F(LogStreamSchedulerTest, UnconfirmedRoundMakesThePromptReplicaLate) {
  RunCommits(200);
  feeds.RecordOutput(now, {position.address, 1});
  now += 2ms;
  feeds.RecordAck(now, kPreferred, position);
  EXPECT_FALSE(IsDelayed(kOther));
}

TEST_F(LogStreamSchedulerTest, OneStallChangesNeitherTheRolesNorMuchOfTheTimeout) {
  RunCommits(200);
  RunCommits(1, /*preferred_latency=*/100ms);
  EXPECT_EQ(feeds.prompt_copy(), kPreferred);
  SendOutput();
  EXPECT_LT(feeds.GetDelayEnd(now, kOther), now + 2ms);
}

TEST_F(LogStreamSchedulerTest, KeepsThePreferredReplicaUnlessItIsClearlySlower) {
  RunCommits(100, /*preferred_latency=*/1200us);
  EXPECT_EQ(feeds.prompt_copy(), kPreferred);
  RunCommits(40, /*preferred_latency=*/5ms);
  EXPECT_EQ(feeds.prompt_copy(), kOther);
  RunCommits(3000);
  EXPECT_EQ(feeds.prompt_copy(), kPreferred);
}

TEST_F(LogStreamSchedulerTest, LossOfThePromptReplicaEndsTheDelayAtOnce) {
  RunCommits(100);
  EXPECT_TRUE(feeds.SetCandidate(kPreferred, false));
  EXPECT_FALSE(feeds.SetCandidate(kPreferred, false));
  EXPECT_FALSE(IsDelayed(kOther));
  RunCommits(100);
  EXPECT_EQ(feeds.prompt_copy(), kOther);
}

TEST_F(LogStreamSchedulerTest, ShorterSuspensionDoesNotEndALongerOne) {
  RunCommits(100);
  feeds.SuspendDelay(now + 100ms);
  feeds.SuspendDelay(now + 10ms);
  RunCommits(99);
  EXPECT_FALSE(IsDelayed(kOther));
  RunCommits(1);
  EXPECT_TRUE(IsDelayed(kOther));
}

// Each node is its own host. The first node of a shard has its primary.
ClusterView MakeView(const std::vector<std::string>& shard_nodes) {
  ClusterView view;
  for (const std::string& nodes : shard_nodes) {
    ShardRecord record{.id = ShardId(view.shards.size()), .primary = CopyId(nodes.front())};
    for (const char node : nodes) {
      record.members.push_back(
          {.copy = CopyId(node), .node = {node}, .host = {node}, .is_voter = true});
    }
    view.shards[record.id].record = record;
  }
  return view;
}

TEST(PromptAssignmentTest, NoNodeOfAFleetWritesMoreThanThreeLogsAtEachCommit) {
  const ClusterView view = MakeView({"ace", "bdf", "cbe", "daf", "eac", "fbd", "ade", "cbf"});
  std::map<CopyId, int> log_counts;
  for (const auto& [id, shard] : view.shards) {
    const CopyId voter = AssignSynchronousReplica(view, id);
    ASSERT_NE(shard.record.FindMember(voter), nullptr);
    ASSERT_NE(voter, shard.record.primary);
    ++log_counts[voter];
    ++log_counts[shard.record.primary];
  }
  for (const auto [copy, count] : log_counts) EXPECT_LE(count, 3) << copy.value;
}

TEST(PromptAssignmentTest, SkipsLearnersAndVotersOnThePrimarysHost) {
  ClusterView view = MakeView({"abc", "cab", "cba"});
  std::vector<Member>& members = view.shards[ShardId{0}].record.members;
  ASSERT_EQ(AssignSynchronousReplica(view, ShardId{0}), CopyId('b'));
  members[1].host = "a";
  EXPECT_EQ(AssignSynchronousReplica(view, ShardId{0}), CopyId('c'));
  members[2].is_voter = false;
  EXPECT_EQ(AssignSynchronousReplica(view, ShardId{0}), CopyId('b'));
  members[1].is_voter = false;
  EXPECT_EQ(AssignSynchronousReplica(view, ShardId{0}), CopyId{});
}

}  // namespace
}  // namespace pinkv
