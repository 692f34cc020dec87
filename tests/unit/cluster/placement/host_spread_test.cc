#include "cluster/placement/host_spread.h"

#include <gmock/gmock.h>

#include "cluster/placement/copy_moves.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

class HostSpreadTest : public testing::Test {
 protected:
  static std::string MakeName(size_t index) { return fmt::format("n{:03}", index); }

  // Consecutive nodes share a host, and a shard, as release 0.2.0 placed them.
  void CreateCluster(size_t node_count, size_t nodes_per_host, uint32_t shard_count) {
    for (size_t index = 0; index < node_count; ++index) {
      view_.nodes[MakeName(index)].record = {
          .name = MakeName(index), .seed_endpoint = {fmt::format("h{}", index / nodes_per_host)}};
    }
    for (uint32_t id = 0; id < shard_count; ++id) {
      PlacementRecord& placement = view_.placements[{id}].record = {.id = {id}};
      for (size_t index = 0; index < kCopiesPerShard; ++index) {
        placement.nodes.push_back(MakeName((id * kCopiesPerShard + index) % node_count));
      }
    }
    CompleteMoves();
  }

  void CompleteMoves() {
    for (const auto& [id, placement] : view_.placements) {
      ShardRecord& shard = view_.shards[id].record = {.id = id, .primary = {1}};
      for (const std::string& node : placement.record.nodes) {
        shard.members.push_back({.copy = {shard.members.size() + 1},
                                 .node = node,
                                 .host = view_.nodes.at(node).record.seed_endpoint.host,
                                 .is_voter = true});
      }
    }
  }

  // Returns the number of moves.
  size_t RunPlannerUntilIdle() {
    size_t move_count = 0;
    while (const std::optional<PlanStep> step = PlanCopyMoves(view_)) {
      for (const auto& [key, value] : step->transaction.writes) {
        view_.ApplyChanges(std::array{MetadataEntry{key, value, 1}});
        ++move_count;
      }
      CompleteMoves();
    }
    return move_count;
  }

  ClusterView view_;
};

TEST_F(HostSpreadTest, ConvergesWithTheFewestMovesAtProductionScale) {
  CreateCluster(/*node_count=*/180, /*nodes_per_host=*/3, /*shard_count=*/240);
  EXPECT_THAT(SummarizeHostSharing(view_).description, HasSubstr("240 of 240 shards"));
  EXPECT_EQ(RunPlannerUntilIdle(), 2 * 240);
  EXPECT_EQ(SummarizeHostSharing(view_).description, "");

  for (const CopyMove& move : BalanceCopies(view_, {})) {
    std::ranges::replace(view_.placements.at(move.shard).record.nodes, move.source_node,
                         move.target_node);
  }
  CompleteMoves();
  EXPECT_EQ(SummarizeHostSharing(view_).description, "");
}

TEST_F(HostSpreadTest, DoesNotFillALowDisk) {
  CreateCluster(/*node_count=*/5, /*nodes_per_host=*/2, /*shard_count=*/1);
  view_.nodes.at("n004").record.is_disk_low = true;
  EXPECT_EQ(RunPlannerUntilIdle(), 0);
  EXPECT_THAT(SummarizeHostSharing(view_).description, HasSubstr("cannot be spread"));
  view_.nodes.at("n004").record.is_disk_low = false;
  EXPECT_EQ(RunPlannerUntilIdle(), 1);
}

TEST_F(HostSpreadTest, PlannedMoveOntoAUsedHostCannotStart) {
  CreateCluster(/*node_count=*/6, /*nodes_per_host=*/2, /*shard_count=*/1);
  view_.placements.at({0}).record.nodes = {"n000", "n002", "n004"};
  EXPECT_EQ(FindImpossibleMove(view_, {{{0}, "n000", "n001"}}), nullptr);
  EXPECT_NE(FindImpossibleMove(view_, {{{0}, "n000", "n003"}}), nullptr);
}

}  // namespace
}  // namespace pinkv
