// A disk that completes nothing, or fails intermittently. The other two voters must serve
// meanwhile.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr ShardId kShard{0};

class HungDiskTestScenario : public Scenario {
 public:
  explicit HungDiskTestScenario(std::string_view name, ClusterOptions options = {.shard_count = 1})
      : Scenario(name, std::move(options)) {}

  void HangDisk(SimulatedNode& node) { InjectFault(FaultKind::kHungDisk, node, 1h); }

  Endpoint GetEndpoint(const SimulatedNode& node) {
    return std::ranges::find(GetShard(kShard).members, node.name(), &Member::node)
        ->GetClientEndpoint();
  }

  // The replies that arrive within `timeout`, to `commands` on one connection.
  std::vector<std::string> CallPipeline(Endpoint endpoint,
                                        const std::vector<std::vector<std::string>>& commands,
                                        Duration timeout) {
    std::vector<std::string> replies;
    const auto call = [&]() -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const auto socket, co_await client_machine().network().Connect(endpoint));
      std::string requests;
      for (const auto& command : commands) {
        AppendRequest(requests, std::vector<std::string_view>(command.begin(), command.end()));
      }
      socket->Send(requests);
      for (ReplyParser parser; replies.size() < commands.size();) {
        CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket, parser));
        replies.push_back(reply.ToString());
      }
      co_return {};
    };
    (void)simulation().RunTask(client_machine(), WithTimeout(client_machine(), timeout, call()));
    return replies;
  }

  // More than the bytes that a copy's log may have pending.
  std::vector<std::string> WriteLargeValues(SimulatedNode& node, Duration timeout) {
    const std::vector<std::string> command = {"SET", "large", std::string(60 * kKiB, 'x')};
    return CallPipeline(GetEndpoint(node), std::vector(kLargeValueCount, command), timeout);
  }

  void ExpectWriteWithin(Duration timeout) {
    const Duration deadline = GetElapsedTime() + timeout;
    while (CallPipeline(GetEndpoint(GetPrimaryNode(kShard)), {{"SET", "probe", "1"}}, 200ms) !=
           std::vector<std::string>{R"("OK")"}) {
      ASSERT_LT(GetElapsedTime(), deadline) << DescribeState();
      RunFor(50ms);
    }
  }

  // Moves the members of a sorted set out of the memory of `node`.
  void CreateUncachedSortedSet(SimulatedNode& node) {
    CreateSortedSet("board", 5000);
    RunFor(5s);
    InjectFault(FaultKind::kCrash, node, 100ms);
    RunFor(2s);
    WaitUntilSettled();
  }

  static constexpr size_t kLargeValueCount = 100;
};

TEST(HungDiskScenario, ShardServesWithItsOtherTwoVoters) {
  for (const bool is_primary : {false, true}) {
    for (const FaultKind kind :
         {FaultKind::kConnectionReset, FaultKind::kPause, FaultKind::kCrash}) {
      for (int variant = 0; variant < 3; ++variant) {
        HungDiskTestScenario scenario(fmt::format("hung {}, then {} of another, variant {}",
                                                  is_primary ? "primary" : "replica", GetName(kind),
                                                  variant));
        scenario.StartLoad();
        SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
        SimulatedNode& replica = scenario.FindReplicaNode();
        scenario.HangDisk(is_primary ? primary : replica);
        scenario.WriteLargeValues(primary, 500ms);
        scenario.RunFor(variant * 300ms);
        scenario.InjectFault(kind, is_primary ? replica : primary, 1s);
        scenario.RunFor(1s);
        scenario.ExpectWriteWithin(7s);
        for (int second = 0; second < 10; ++second) {
          scenario.RunFor(1s);
          scenario.ExpectWriteWithin(1s);
        }
        scenario.HealAndCheckConvergence();
      }
    }
  }
}

TEST(HungDiskScenario, CandidateWhoseDiskHangsGivesWay) {
  for (const char* probe :
       {"failover.standing_unreserved", "failover.sealed", "failover.recovered"}) {
    HungDiskTestScenario scenario(fmt::format("hung candidate at {}", probe));
    scenario.StartLoad();
    scenario.InjectFault(FaultKind::kPause, scenario.GetPrimaryNode(kShard), 1s);
    scenario.RunUntilProbe(probe, [&](SimulatedNode& node) { scenario.HangDisk(node); });
    scenario.ExpectWriteWithin(7s);
    scenario.HealAndCheckConvergence();
  }
}

TEST(HungDiskScenario, FormerPrimaryAnswersItsPipelineAndRedirects) {
  HungDiskTestScenario scenario("hung primary with a full log queue");
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  scenario.HangDisk(primary);
  const std::vector<std::string> replies = scenario.WriteLargeValues(primary, 5s);
  EXPECT_EQ(replies.size(), scenario.kLargeValueCount);
  EXPECT_THAT(replies, Each(testing::AnyOf(R"("OK")", HasSubstr("MOVED"))));
  scenario.RunFor(5s);
  EXPECT_THAT(scenario.CallPipeline(scenario.GetEndpoint(primary), {{"GET", "large"}}, 100ms),
              ElementsAre(HasSubstr("MOVED")));
  scenario.HealAndCheckConvergence();
}

TEST(HungDiskScenario, FormerPrimaryRedirectsAWaitingExec) {
  HungDiskTestScenario scenario("EXEC on a hung primary");
  SimulatedNode& node = scenario.FindReplicaNode();
  scenario.CreateUncachedSortedSet(node);
  scenario.RunAdminCommand({"failover", "0", node.name()});
  scenario.WaitUntilSettled();
  scenario.HangDisk(node);
  const auto replies = scenario.CallPipeline(
      scenario.GetEndpoint(node),
      {{"MULTI"}, {"ZREMRANGEBYRANK", "board", "2000", "2001"}, {"EXEC"}}, 6s);
  ASSERT_EQ(replies.size(), 3);
  EXPECT_THAT(replies.back(), HasSubstr("MOVED"));
  EXPECT_EQ(scenario.CallPrimary({"ZCARD", "board"}), "5000");
  scenario.HealAndCheckConvergence();
}

TEST(HungDiskScenario, ReplicaRedirectsAReadThatNeedsItsDisk) {
  for (const bool is_demoted : {false, true}) {
    HungDiskTestScenario scenario(fmt::format("read on a hung replica, demoted {}", is_demoted));
    SimulatedNode& replica = scenario.FindReplicaNode();
    scenario.CreateUncachedSortedSet(replica);
    scenario.HangDisk(replica);
    if (is_demoted) {
      scenario.CallPrimary({"SET", "key", "value"});
      scenario.RunFor(5s);
    }
    for (const std::vector<std::string>& read : std::vector<std::vector<std::string>>{
             {"ZSCORE", "board", "1234"}, {"ZRANGE", "board", "3000", "3001"}}) {
      EXPECT_THAT(
          scenario.CallPipeline(scenario.GetEndpoint(replica), {{"READONLY"}, read}, 1500ms),
          ElementsAre(R"("OK")", HasSubstr("MOVED")));
    }
    scenario.HealAndCheckConvergence();
  }
}

TEST(HungDiskScenario, KeyListingThatNeedsTheDiskIsRefused) {
  HungDiskTestScenario scenario("scan on a hung replica");
  SimulatedNode& replica = scenario.FindReplicaNode();
  // Another copy would supply a smaller record.
  for (int index = 0; index < 20; ++index) {
    scenario.CallPrimary({"SET", std::to_string(index), std::string(kMiB, 'x')});
  }
  scenario.RunAdminCommand({"verify", "0"});  // Takes a checkpoint.
  scenario.InjectFault(FaultKind::kCrash, replica, 100ms);
  scenario.RunFor(2s);
  scenario.WaitUntilSettled();
  scenario.HangDisk(replica);
  const Endpoint endpoint = scenario.GetEndpoint(replica);
  const auto is_refusal = HasSubstr("TRYAGAIN A disk operation");
  EXPECT_THAT(
      scenario.CallPipeline(endpoint, {{"SCAN", "0"}, {"KEYS", "*"}, {"RANDOMKEY"}, {"PING"}}, 30s),
      ElementsAre(is_refusal, HasSubstr("TRYAGAIN"), HasSubstr("TRYAGAIN"), HasSubstr("PONG")));
  scenario.HealAndCheckConvergence();
}

TEST(HungDiskScenario, SyncLeavesItsSource) {
  ClusterOptions options{.shard_count = 1};
  options.node.max_transfer_bytes_per_second = 100 * kKiB;
  HungDiskTestScenario scenario("hung source of a sync", options);
  for (int index = 0; index < 40; ++index) {
    scenario.CallPrimary({"SET", std::to_string(index), std::string(60 * kKiB, 'x')});
  }
  const std::string receiver = scenario.FindSpareNode().name();
  scenario.SubmitAdminCommand({"replace-node", scenario.FindReplicaNode().name(), receiver});
  SimulatedNode* source = nullptr;
  scenario.RunUntilProbe("transfer.offered", [&](SimulatedNode& node) { source = &node; });
  scenario.RunFor(2s);
  scenario.HangDisk(*source);
  scenario.WaitUntil("the receiver votes",
                     [&] { return scenario.GetShard(kShard).HasVoterOn(receiver); });
  scenario.HealAndCheckConvergence();
}

TEST(HungDiskScenario, CopyMovesAfterTheRepairDelay) {
  for (const bool is_hung : {true, false}) {
    ClusterOptions options{.shard_count = 1};
    options.node.repair_delay = 20s;
    HungDiskTestScenario scenario(is_hung ? "hung disk" : "intermittent disk errors", options);
    scenario.StartLoad();
    SimulatedNode& node = scenario.FindReplicaNode();
    const std::string spare = scenario.FindSpareNode().name();
    DiskOptions& disk = node.disk().options();
    if (is_hung) {
      scenario.HangDisk(node);
    } else {
      disk.read_error_probability = disk.write_error_probability = disk.sync_error_probability =
          0.2;
    }
    scenario.RunFor(15s);
    EXPECT_FALSE(scenario.GetShard(kShard).HasVoterOn(spare));
    EXPECT_EQ(scenario.RunAdminCommand({"status"}).contains("disk_stalled"), is_hung);
    scenario.RunFor(25s);
    EXPECT_TRUE(scenario.GetShard(kShard).HasVoterOn(spare));
    EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("disk_failed"));
    disk = options.disk;
    scenario.HealAndCheckConvergence();
    scenario.RunFor(30s);
    EXPECT_THAT(scenario.RunAdminCommand({"status"}), Not(HasSubstr("disk_failed")));
  }
}

}  // namespace
}  // namespace pinkv
