#include "cluster/placement/node_selection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "cluster/placement/copy_moves.h"

namespace pinkv {
namespace {

ClusterView MakeView(uint32_t node_count, uint32_t zone_count) {
  ClusterView view;
  for (uint32_t index = 0; index < node_count; ++index) {
    const std::string name = fmt::format("n{}", index);
    view.nodes[name].record = {
        .name = name, .zone = zone_count == 0 ? "" : fmt::format("z{}", index % zone_count)};
  }
  return view;
}

std::vector<PlacementRecord> PlaceAllShards(const ClusterView& view, uint32_t shard_count) {
  std::vector<ShardId> shards(shard_count);
  for (uint32_t index = 0; index < shard_count; ++index) shards[index] = {index};
  NodeSelector selector(view);
  return PlaceShards(selector, shards);
}

// The largest difference between two nodes, counting the first `prefix_size` nodes of a placement.
int ComputeImbalance(const ClusterView& view, const std::vector<PlacementRecord>& placements,
                     size_t prefix_size) {
  std::map<std::string, int> counts;
  for (const PlacementRecord& placement : placements) {
    for (size_t index = 0; index < prefix_size; ++index) ++counts[placement.nodes.at(index)];
  }
  std::set<int> values;
  for (const auto& [name, node] : view.nodes) values.insert(counts[name]);
  return *values.rbegin() - *values.begin();
}

size_t CountZones(const ClusterView& view, const PlacementRecord& placement) {
  std::set<std::string> zones;
  for (const std::string& node : placement.nodes) zones.insert(view.nodes.at(node).record.zone);
  return zones.size();
}

TEST(NodeSelectionTest, SpreadsCopiesAndPrimariesEvenly) {
  for (uint32_t node_count = 3; node_count <= 16; ++node_count) {
    for (uint32_t shard_count = 1; shard_count <= 40; ++shard_count) {
      SCOPED_TRACE(fmt::format("{} nodes, {} shards", node_count, shard_count));
      const ClusterView view = MakeView(node_count, 0);
      const auto placements = PlaceAllShards(view, shard_count);
      for (const auto& placement : placements) {
        EXPECT_EQ(std::set(placement.nodes.begin(), placement.nodes.end()).size(), kCopiesPerShard);
      }
      EXPECT_LE(ComputeImbalance(view, placements, kCopiesPerShard), 1);
      EXPECT_LE(ComputeImbalance(view, placements, 1), 1);
    }
  }
}

TEST(NodeSelectionTest, SecondRepairOfAnOverloadedNodeBeatsAThirdOneOfASpare) {
  ClusterView view = MakeView(3, 3);
  view.nodes["spare"].record = {.name = "spare", .zone = "z0"};
  view.nodes["n0"].record.is_overloaded = true;
  const std::vector<std::string> peers = {"n1", "n2"};
  view.placements[ShardId{0}].record.nodes = {"n0", "n1", "n2"};
  EXPECT_EQ(NodeSelector(view, {}).SelectRepairNode(peers, {{"n0", 1}, {"spare", 1}}), "spare");
  EXPECT_EQ(NodeSelector(view, {}).SelectRepairNode(peers, {{"n0", 1}, {"spare", 2}}), "n0");
}

TEST(NodeSelectionTest, RepairsOfALostNodeGoToDifferentNodesDespiteASpare) {
  ClusterView view = MakeView(15, 3);
  for (PlacementRecord& placement : PlaceAllShards(view, 20)) {
    view.shards[placement.id].record.id = placement.id;
    for (const std::string& node : placement.nodes) {
      view.shards[placement.id].record.members.push_back({.node = node, .is_voter = true});
    }
    view.placements[placement.id].record = std::move(placement);
  }
  view.nodes["spare"].record = {.name = "spare", .zone = "z0"};
  const auto expect_separate_targets = [&] {
    const std::string description = PlanCopyMoves(view).value().description;
    for (const char* target : {"spare", "n6", "n9", "n12"}) {
      EXPECT_THAT(description, testing::HasSubstr(fmt::format("from n0 to {}", target)));
    }
  };
  view.nodes["n0"].record.is_down = view.nodes["n0"].record.is_lost = true;
  view.nodes["n3"].record.is_overloaded = true;
  expect_separate_targets();
  // The same for the drain of a dead node that is not marked yet, and for overloaded targets.
  view.nodes["n0"].record = {.name = "n0", .zone = "z0", .is_retired = true};
  view.nodes.erase("n3");
  for (const char* node : {"n6", "n9", "n12"}) view.nodes[node].record.is_overloaded = true;
  view.operations[{1}].record = {.id = {1},
                                 .type = OperationType::kDrainNode,
                                 .state = OperationState::kRunning,
                                 .source_node = "n0",
                                 .excluded_nodes = {"n0"}};
  expect_separate_targets();
}

TEST(NodeSelectionTest, IsEvenAcrossZonesAtProductionScale) {
  const ClusterView view = MakeView(180, 3);
  const auto placements = PlaceAllShards(view, 240);
  EXPECT_EQ(ComputeImbalance(view, placements, kCopiesPerShard), 0);
  EXPECT_EQ(ComputeImbalance(view, placements, 1), 1);
  std::map<std::string, int> primary_counts;
  for (const auto& placement : placements) {
    EXPECT_EQ(CountZones(view, placement), 3);
    ++primary_counts[view.nodes.at(placement.nodes.front()).record.zone];
  }
  for (const auto& [zone, primary_count] : primary_counts)
    EXPECT_NEAR(primary_count, 80, 2) << zone;
}

TEST(NodeSelectionTest, UsesAsManyZonesAsExist) {
  for (const uint32_t zone_count : {1, 2, 3, 4}) {
    const ClusterView view = MakeView(7, zone_count);
    for (const auto& placement : PlaceAllShards(view, 20)) {
      EXPECT_EQ(CountZones(view, placement), std::min<size_t>(zone_count, kCopiesPerShard));
    }
  }
}

TEST(NodeSelectionTest, SkipsRetiredAndExcludedNodes) {
  ClusterView view = MakeView(4, 0);
  view.nodes["n0"].record.is_retired = true;
  using Names = std::vector<std::string>;
  NodeSelector selector(view, Names{"n1"});
  EXPECT_EQ(selector.SelectNode(Names{"n2"}), "n3");
  EXPECT_EQ(selector.SelectNode(Names{"n2", "n3"}), std::nullopt);
}

}  // namespace
}  // namespace pinkv
