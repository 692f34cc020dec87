#include "cluster/sync/upload_load.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace pinkv {
namespace {

using testing::ElementsAre;

class UploadLoadTest : public testing::Test {
 protected:
  UploadLoadTest() { view_.nodes["lost"].record.is_down = true; }

  // The first node has the primary.
  ShardId AddShard(const std::vector<std::string>& voters, std::vector<std::string> placed_nodes) {
    const ShardId id{static_cast<uint32_t>(view_.shards.size())};
    ShardRecord& record = view_.shards[id].record;
    for (const std::string& node : voters) {
      record.members.push_back({.copy = {++copy_count_}, .node = node, .is_voter = true});
    }
    record.primary = record.members.front().copy;
    view_.placements[id].record.nodes = std::move(placed_nodes);
    return id;
  }

  ShardId AddRepair(const std::string& primary, const std::string& replica) {
    return AddShard({primary, replica, "lost"}, {primary, replica, "spare"});
  }

  OperationRecord& AddOperation(OperationType type, ShardId shard, std::string source_node) {
    return view_.operations[OperationId{view_.operations.size()}].record = {
               .type = type, .shard = shard, .source_node = std::move(source_node)};
  }

  std::string SelectSource(ShardId shard) {
    const ShardRecord& record = view_.shards.at(shard).record;
    const UploadCounts counts = CountOtherUploads(view_, shard);
    return std::ranges::min(record.members, {},
                            [&](const Member& member) {
                              return RankSyncSource(
                                  view_, record, view_.placements.at(shard).record, counts, member);
                            })
        .node;
  }

  ClusterView view_;
  uint64_t copy_count_ = 0;
};

TEST_F(UploadLoadTest, SimultaneousRepairsChooseDifferentSources) {
  const std::vector shards = {AddRepair("a", "b"), AddRepair("c", "d"), AddRepair("a", "b"),
                              AddRepair("c", "d")};
  std::vector<std::string> sources;
  sources.reserve(shards.size());
  for (const ShardId shard : shards) sources.push_back(SelectSource(shard));
  EXPECT_THAT(sources, ElementsAre("b", "d", "a", "c"));
}

TEST_F(UploadLoadTest, ReportedSourceReplacesThePredictedOne) {
  const ShardId first = AddRepair("a", "b");
  const ShardId second = AddRepair("a", "b");
  AddOperation(OperationType::kSync, first, "a");
  EXPECT_EQ(SelectSource(second), "b");
  AddOperation(OperationType::kSync, second, "b");
  EXPECT_EQ(SelectSource(first), "a");
  EXPECT_EQ(SelectSource(second), "b");
}

TEST_F(UploadLoadTest, StarvedNodeComesLastUnlessTheOtherOneIsBusy) {
  view_.nodes["b"].record.is_cpu_starved = true;
  EXPECT_EQ(SelectSource(AddRepair("a", "b")), "a");
  EXPECT_EQ(SelectSource(AddRepair("a", "b")), "b");
}

TEST_F(UploadLoadTest, OnlyUnfinishedTransfersCount) {
  const ShardId healthy = AddShard({"a", "b", "c"}, {"a", "b", "c"});
  AddShard({"a", "b", "lost"}, {"a", "b", "lost"});
  const ShardId repair = AddRepair("a", "b");
  AddOperation(OperationType::kDrainNode, healthy, "b");
  EXPECT_EQ(SelectSource(repair), "b");
  OperationRecord& migration = AddOperation(OperationType::kMigration, healthy, "b");
  EXPECT_EQ(SelectSource(repair), "a");
  migration.state = OperationState::kSucceeded;
  EXPECT_EQ(SelectSource(repair), "b");
}

TEST_F(UploadLoadTest, BusiestVoterEndsTheRelayChain) {
  ShardRecord& record = view_.shards.at(AddShard({"a", "b", "c", "d"}, {})).record;
  record.members[1].is_voter = false;
  const auto list_nodes = [&](const UploadCounts& counts) {
    std::string nodes;
    for (const Member& member : ListRelayChain(record, record.primary, counts)) {
      nodes += member.node;
    }
    return nodes;
  };
  EXPECT_EQ(list_nodes({}), "cdb");
  EXPECT_EQ(list_nodes({.by_node = {{"c", 2}, {"d", 1}}}), "dcb");
}

}  // namespace
}  // namespace pinkv
