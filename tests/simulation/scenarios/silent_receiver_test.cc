// Moves that begin while the only other node of a host does not answer.
#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "cluster/metadata/failure_domains.h"
#include "node/admin/admin_client.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr ShardId kShard{0};
constexpr uint64_t kLowFreeBytes = 1 * kMiB;

// The host h0 has n0 to n2, and h1 has n3 and n4. One of the last two has a voter.
class SilentReceiverScenario : public Scenario {
 public:
  explicit SilentReceiverScenario(std::string_view name, Duration repair_delay = 10min)
      : Scenario(name, MakeOptions(repair_delay)), voter(&GetNode("n3")), spare(&GetNode("n4")) {
    if (voter->FindCopy(kShard) == nullptr) std::swap(voter, spare);
  }

  size_t CountVoterHosts(ShardId shard) {
    return CountDomains(FailureDomain::kHost, ListVoterLocations(GetView(), GetShard(shard)));
  }

  void ExpectVotersOnBothHostsFor(Duration duration) {
    EXPECT_FALSE(simulation().RunUntil([&] { return CountVoterHosts(kShard) < 2; }, duration));
  }

  void FillVoterDisk() {
    voter->disk().options().capacity_bytes = voter->disk().GetUsedBytes() + kLowFreeBytes;
    WaitUntil("the disk is low",
              [&] { return GetView().HasNodeFlag(voter->name(), &NodeRecord::is_disk_low); });
  }

  bool HasResizeSucceeded() {
    return std::ranges::any_of(GetView().operations, [](const auto& entry) {
      const OperationRecord& operation = entry.second.record;
      return operation.type == OperationType::kResize &&
             operation.state == OperationState::kSucceeded;
    });
  }

  SimulatedNode* voter;
  SimulatedNode* spare;

 private:
  static ClusterOptions MakeOptions(Duration repair_delay) {
    ClusterOptions options{.node_count = 5, .shard_count = 1, .host_count = 2};
    options.node.repair_delay = repair_delay;
    options.node.max_transfer_bytes_per_second = 100 * kKiB;
    return options;
  }
};

TEST(SilentReceiverScenario, DrainWaitsForTheNodeThatKeepsTheVotersOnTwoHosts) {
  for (const bool is_resize : {false, true}) {
    SilentReceiverScenario scenario(fmt::format("missed probe, resize {}", is_resize));
    ASSERT_EQ(scenario.spare->FindCopy(kShard), nullptr);
    scenario.spare->Crash();
    const std::string& name = scenario.voter->name();
    scenario.RunAdminCommand(is_resize ? std::vector<std::string>{"resize", "1", name}
                                       : std::vector<std::string>{"drain-node", name});
    scenario.ExpectVotersOnBothHostsFor(20s);
    EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("of a silent node wait"));

    scenario.spare->Start();
    scenario.ExpectVotersOnBothHostsFor(20s);
    EXPECT_TRUE(scenario.IsSettled());
    EXPECT_TRUE(scenario.GetShard(kShard).HasVoterOn(scenario.spare->name()));
    EXPECT_FALSE(scenario.GetShard(kShard).HasVoterOn(name));
  }
}

TEST(SilentReceiverScenario, DrainOfADeadNodeWaitsUntilItsSilentNeighborAnswersOrIsDrained) {
  for (const bool is_host_lost : {false, true}) {
    SilentReceiverScenario scenario(fmt::format("dead node, host lost {}", is_host_lost));
    scenario.voter->Crash();
    scenario.spare->Crash();
    scenario.SubmitAdminCommand({"drain-node", scenario.voter->name()});
    scenario.ExpectVotersOnBothHostsFor(20s);
    EXPECT_THAT(scenario.RunAdminCommand({"status"}),
                HasSubstr("marked as down: " + scenario.spare->name()));

    if (is_host_lost) {
      scenario.SubmitAdminCommand({"drain-node", scenario.spare->name()});
      scenario.RunFor(10s);
    } else {
      scenario.spare->Start();
      scenario.ExpectVotersOnBothHostsFor(20s);
      EXPECT_TRUE(scenario.GetShard(kShard).HasVoterOn(scenario.spare->name()));
    }
    EXPECT_EQ(scenario.CallPrimary({"SET", "key", "value"}), R"("OK")");
  }
}

TEST(SilentReceiverScenario, ReplacementOntoTheOtherHostIsRefused) {
  SilentReceiverScenario scenario("replacement beside a silent node");
  scenario.spare->Crash();
  const SimulatedNode& target = *std::ranges::find_if(scenario.nodes(), [](const auto& node) {
    return node.is_running() && node.FindCopy(kShard) == nullptr;
  });
  const auto reply = scenario.simulation().RunTask(
      scenario.client_machine(),
      CallAdminCommand(scenario.client_machine(), target.GetSeedEndpoint(),
                       {"replace-node", scenario.voter->name(), target.name()}, 20s));
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message, HasSubstr("the host or zone of " + scenario.spare->name()));
}

TEST(SilentReceiverScenario, NodeThatReturnsDuringTheSyncGetsTheDrainedCopy) {
  SilentReceiverScenario scenario("return during the sync", /*repair_delay=*/2s);
  for (int index = 0; index < 40; ++index) {
    scenario.CallPrimary({"SET", std::to_string(index), std::string(50'000, 'v')});
  }
  scenario.spare->Crash();
  scenario.WaitUntil("the node is marked as down", [&] {
    return scenario.GetView().HasNodeFlag(scenario.spare->name(), &NodeRecord::is_down);
  });
  scenario.RunFor(3s);
  scenario.SubmitAdminCommand({"drain-node", scenario.voter->name()});
  scenario.RunUntilProbe("sync.downloading", [](auto&) {});
  scenario.spare->Start();
  scenario.ExpectVotersOnBothHostsFor(90s);
  EXPECT_TRUE(scenario.IsSettled());
}

TEST(SilentReceiverScenario, SlotsDoNotMigrateToAShardOnOneHost) {
  SilentReceiverScenario scenario("migration to one host");
  for (SimulatedNode* node : {scenario.voter, scenario.spare}) node->machine().Pause();
  scenario.RunAdminCommand({"add-shard"});
  scenario.RunFor(1s);
  // It reaches the other nodes again, but creates no copy.
  scenario.metadata().SetReachable(scenario.voter->machine(), false);
  scenario.voter->machine().Resume();
  scenario.RunFor(10s);
  ASSERT_EQ(scenario.CountVoterHosts(ShardId{1}), 1);
  scenario.RunAdminCommand({"migrate", std::to_string(scenario.slot().value), "1"});
  const auto is_on_one_host = [&] { return scenario.CountVoterHosts(scenario.GetOwner()) == 1; };
  EXPECT_FALSE(scenario.simulation().RunUntil(is_on_one_host, 20s));
  EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("are on one host, unlike"));

  scenario.metadata().SetReachable(scenario.voter->machine(), true);
  scenario.spare->machine().Resume();
  EXPECT_FALSE(scenario.simulation().RunUntil(is_on_one_host, 30s));
  EXPECT_EQ(scenario.GetOwner(), ShardId{1});
}

TEST(SilentReceiverScenario, ResizeThatDrainsAFullSecondHostEnds) {
  SilentReceiverScenario scenario("resize off a full host");
  scenario.RunAdminCommand({"drain-node", scenario.spare->name()});
  scenario.FillVoterDisk();
  ASSERT_EQ(scenario.CountVoterHosts(kShard), 2);
  scenario.RunAdminCommand({"resize", "2", scenario.voter->name()});
  scenario.WaitUntil("the resize succeeds", [&] { return scenario.HasResizeSucceeded(); });
}

TEST(SilentReceiverScenario, ResizeThatKeepsASecondHostMovesNoSlotToOneHost) {
  SilentReceiverScenario scenario("resize beside a silent node");
  scenario.FillVoterDisk();
  scenario.spare->Crash();
  scenario.RunFor(3s);
  scenario.RunAdminCommand({"resize", "2", scenario.voter->name()});
  const auto is_on_one_host = [&] {
    return scenario.CountVoterHosts(scenario.GetView().FindSlotOwner({0}).value_or(kShard)) == 1;
  };
  EXPECT_FALSE(scenario.simulation().RunUntil(is_on_one_host, 20s));

  scenario.spare->Start();
  EXPECT_FALSE(scenario.simulation().RunUntil(is_on_one_host, 20s));
  scenario.WaitUntil("the resize succeeds", [&] { return scenario.HasResizeSucceeded(); });
  EXPECT_EQ(scenario.CountVoterHosts(ShardId{1}), 2);
}

}  // namespace
}  // namespace pinkv
