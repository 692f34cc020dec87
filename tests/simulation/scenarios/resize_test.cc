// Resizes, concurrent removals, and plans that must change while they run.
#include <gmock/gmock.h>

#include <random>

#include "cluster/metadata/json.h"
#include "node/admin/admin_client.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::Pair;

constexpr size_t kKeyCount = 3000;
constexpr size_t kValueBytes = 2000;
constexpr uint64_t kTransferBytesPerSecond = 200'000;

// It has four copies on each node, apart from the last `spare_count` nodes, which are empty.
class FilledCluster : public Scenario {
 public:
  FilledCluster(std::string_view name, uint32_t node_count, uint32_t spare_count = 0)
      : Scenario(name, MakeOptions(node_count, spare_count)) {
    std::vector<std::string> spares;
    for (uint32_t index = node_count; index < node_count + spare_count; ++index) {
      spares.push_back(nodes()[index].name());
      RunAdminCommand({"drain-node", spares.back()});
    }
    WaitUntilSettled();
    RunAdminCommand({"rebalance"});
    WaitUntilSettled();
    const auto etcd = metadata().CreateClient(client_machine());
    for (const std::string& spare : spares) {
      auto [record, revision] = GetView().nodes.at(spare);
      record.is_retired = false;
      PINKV_CHECK(simulation().RunTask(client_machine(), SwapRecord(*etcd, record, revision)));
    }
    for (size_t index = 0; index < kKeyCount; ++index) {
      CallPrimary({"SET", std::to_string(index), MakeValue(index)});
    }
    StartLoad();
    RunFor(2s);
  }

  OperationId Submit(const std::vector<std::string>& command) {
    const Json operation = Json::parse(RunAdminCommand(command));
    return {std::stoull(operation.at("id").get<std::string>())};
  }

  const OperationRecord& GetOperation(OperationId id) { return GetView().operations.at(id).record; }

  size_t CountRunning(OperationType type) {
    return std::ranges::count_if(GetView().operations, [&](const auto& entry) {
      return entry.second.record.type == type &&
             entry.second.record.state == OperationState::kRunning;
    });
  }

  // Returns the most migrations that ran at once.
  size_t WaitForSuccess(OperationId id, Duration timeout = 2min) {
    size_t max_count = 0;
    const auto is_finished = [&] {
      max_count = std::max(max_count, CountRunning(OperationType::kMigration));
      return GetOperation(id).IsFinished();
    };
    WaitUntil("the operation has finished", is_finished, timeout);
    EXPECT_EQ(GetOperation(id).state, OperationState::kSucceeded) << GetOperation(id).detail;
    return max_count;
  }

  std::vector<ShardId> ListKeyOwners() {
    std::vector<ShardId> owners;
    owners.reserve(kKeyCount);
    for (size_t index = 0; index < kKeyCount; ++index) {
      owners.push_back(GetView().FindSlotOwner(ComputeSlot(std::to_string(index))).value());
    }
    return owners;
  }

  // Counts a key once for each successful migration of its slot.
  size_t CountMigratedKeys() {
    size_t count = 0;
    for (const auto& [id, entry] : GetView().operations) {
      if (entry.record.type != OperationType::kMigration ||
          entry.record.state != OperationState::kSucceeded) {
        continue;
      }
      for (size_t index = 0; index < kKeyCount; ++index) {
        count += entry.record.slots.Contains(ComputeSlot(std::to_string(index))) ? 1 : 0;
      }
    }
    return count;
  }

  std::map<std::string, size_t> CountCopies() {
    std::map<std::string, size_t> counts;
    for (const auto& [id, placement] : GetView().placements) {
      for (const std::string& node : placement.record.nodes) ++counts[node];
    }
    return counts;
  }

  void CheckData(size_t shard_count) {
    HealAndCheckConvergence();
    EXPECT_EQ(GetView().shards.size(), shard_count);
    const std::vector<ShardId> owners = ListKeyOwners();
    const double mean = 1.0 * kKeyCount / static_cast<double>(shard_count);
    for (const auto& [id, shard] : GetView().shards) {
      // The checked clients' data is on their hash tags, and takes the room of other keys.
      const bool has_hash_tag = std::ranges::any_of(traffic().hash_tags(), [&](const HashTag& tag) {
        return GetView().FindSlotOwner(tag.slot) == id;
      });
      const auto key_count = static_cast<double>(std::ranges::count(owners, id));
      EXPECT_LE(key_count, mean * 1.25) << id.value;
      EXPECT_GE(key_count, has_hash_tag ? 0 : mean * 0.75) << id.value;
    }
    for (size_t index = 0; index < kKeyCount; index += 7) {
      ASSERT_EQ(CallPrimary({"GETRANGE", std::to_string(index), "0", "15"}),
                fmt::format("{:?}", MakeValue(index).substr(0, 16)));
    }
  }

 private:
  static ClusterOptions MakeOptions(uint32_t node_count, uint32_t spare_count) {
    ClusterOptions options{
        .node_count = node_count + spare_count, .shard_count = node_count * 4 / 3, .zone_count = 3};
    options.node.max_transfer_bytes_per_second = kTransferBytesPerSecond;
    return options;
  }

  static std::string MakeValue(size_t index) {
    std::mt19937 generator(index);
    std::string value = fmt::format("{:016}", index);
    while (value.size() < kValueBytes) value += static_cast<char>(generator());
    return value;
  }
};

TEST(ResizeScenario, GrowthByAThirdFillsAllNewShardsAtOnceWithTheLeastData) {
  FilledCluster cluster("growth", 9, 3);
  const size_t sync_count = cluster.GetProbeCount("sync.installed");
  const OperationId id = cluster.Submit({"resize", "16"});
  EXPECT_EQ(cluster.Submit({"resize", "16"}), id);
  EXPECT_GE(cluster.WaitForSuccess(id), 4);
  EXPECT_LE(cluster.CountMigratedKeys(), kKeyCount / 4 * 11 / 10);
  EXPECT_EQ(cluster.GetProbeCount("sync.installed"), sync_count);
  EXPECT_THAT(cluster.CountCopies(),
              testing::AllOf(testing::SizeIs(12), Each(Pair(testing::_, 4))));
  cluster.CheckData(16);
}

TEST(ResizeScenario, ShrinkByAThirdEmptiesItsShardsAtOnceAndDrainsItsNodes) {
  FilledCluster cluster("shrink", 9);
  const std::vector<ShardId> owners = cluster.ListKeyOwners();
  const OperationId id = cluster.Submit({"resize", "8", "n6", "n7", "n8"});
  EXPECT_GE(cluster.WaitForSuccess(id), 4);
  const auto is_removed = [&](ShardId shard) { return cluster.GetView().IsShardRemoved(shard); };
  EXPECT_EQ(cluster.CountMigratedKeys(), std::ranges::count_if(owners, is_removed));
  EXPECT_THAT(cluster.CountCopies(), testing::AllOf(testing::SizeIs(6), Each(Pair(testing::_, 4))));
  EXPECT_TRUE(cluster.GetView().HasNodeFlag("n7", &NodeRecord::is_retired));
  cluster.CheckData(8);
}

// The repair delay is 10 minutes, so no node is marked as down meanwhile.
TEST(ResizeScenario, NoSingleDeadNodeStopsAResize) {
  for (const auto& [shard_count, node] :
       {std::pair(12, "n0"), {12, "n4"}, {12, "n7"}, {5, "n0"}, {5, "n4"}}) {
    for (const bool is_early : {true, false}) {
      FilledCluster cluster(
          fmt::format("{} shards without {}, is_early={}", shard_count, node, is_early), 6,
          shard_count > 8 ? 3 : 0);
      const OperationId id = cluster.Submit({"resize", std::to_string(shard_count)});
      if (!is_early) cluster.RunUntilProbe("migration.activating", [](auto&) {});
      cluster.InjectFault(FaultKind::kPowerLoss, cluster.GetNode(node), 4min);
      cluster.WaitForSuccess(id, 3min);
      cluster.CheckData(shard_count);
    }
  }
}

TEST(ResizeScenario, CancelledResizeCanBeRepeatedOrReversed) {
  for (const auto& [first_count, second_count] : {std::pair(11, 11), {11, 8}, {5, 5}, {5, 8}}) {
    FilledCluster cluster(fmt::format("{} and then {} shards", first_count, second_count), 6);
    const OperationId id = cluster.Submit({"resize", std::to_string(first_count)});
    cluster.RunUntilProbe("migration.activating", [](auto&) {});
    cluster.RunAdminCommand({"cancel", std::to_string(id.value)});
    cluster.WaitUntilSettled();
    EXPECT_EQ(cluster.GetOperation(id).state, OperationState::kCancelled);
    cluster.WaitForSuccess(cluster.Submit({"resize", std::to_string(second_count)}));
    cluster.CheckData(second_count);
  }
}

TEST(ResizeScenario, ContradictoryAndInvalidRequestsAreRefused) {
  FilledCluster cluster("refused requests", 3);
  const auto get_error = [&](std::vector<std::string> command) {
    const Result<std::string> reply = cluster.simulation().RunTask(
        cluster.client_machine(),
        CallAdminCommand(cluster.client_machine(), cluster.nodes().front().GetSeedEndpoint(),
                         std::move(command), 10s));
    return reply ? "accepted" : reply.error().message;
  };
  EXPECT_THAT(get_error({"resize", "0"}), HasSubstr("expected 1 to 4096"));
  EXPECT_THAT(get_error({"resize", "4097"}), HasSubstr("expected 1 to 4096"));
  EXPECT_THAT(get_error({"resize", "2", "n9"}), HasSubstr("no node named"));
  EXPECT_THAT(get_error({"resize", "2", "n1"}), HasSubstr("add a node"));
  const OperationId id = cluster.Submit({"resize", "2"});
  const std::string removed_shard =
      std::to_string(cluster.GetOperation(id).removed_shards[0].value);
  EXPECT_THAT(get_error({"resize", "3"}), HasSubstr("is still moving slots"));
  EXPECT_THAT(get_error({"rebalance"}), HasSubstr("is still moving slots"));
  EXPECT_THAT(get_error({"remove-shard", "0"}), HasSubstr("is still moving slots"));
  EXPECT_THAT(get_error({"migrate", "0", removed_shard}), HasSubstr("is removing shard"));
  cluster.WaitForSuccess(id);
  cluster.CheckData(2);
}

// Bug 330. The first removal plans moves to the shards of the later ones.
TEST(ReconcilerScenario, RemovalsRunTogetherAndAvoidEachOthersShards) {
  FilledCluster cluster("four removals", 9);
  std::vector<OperationId> ids;
  for (const char* shard : {"8", "9", "10", "11"}) {
    ids.push_back(cluster.Submit({"remove-shard", shard}));
    cluster.RunFor(200ms);
  }
  EXPECT_EQ(cluster.CountRunning(OperationType::kRemoveShard), 4);
  EXPECT_GE(cluster.WaitForSuccess(ids.front()), 4);
  for (const OperationId id : ids) cluster.WaitForSuccess(id);
  cluster.CheckData(8);
}

// Bug 328.
TEST(ReconcilerScenario, RebalancePlansAgainWhenASourceOrATargetDies) {
  for (const bool is_target : {false, true}) {
    FilledCluster cluster(fmt::format("rebalance, is_target={}", is_target), 9, 3);
    const OperationId id = cluster.Submit({"rebalance"});
    cluster.RunUntilProbe("sync.downloading", [](auto&) {});
    const CopyMove move = cluster.GetOperation(id).copy_moves.back();
    ASSERT_FALSE(move.is_started);
    const std::string node = is_target ? move.target_node : move.source_node;
    cluster.InjectFault(FaultKind::kPowerLoss, cluster.GetNode(node), 4min);
    cluster.WaitForSuccess(id, 1min);
    std::map<std::string, size_t> counts = cluster.CountCopies();
    for (const char* spare : {"n9", "n10", "n11"}) {
      EXPECT_THAT(counts[spare], spare == node ? testing::AnyOf(0, 0) : testing::AnyOf(2, 3))
          << spare;
    }
    cluster.CheckData(12);
  }
}

}  // namespace
}  // namespace pinkv
