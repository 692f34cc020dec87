// Repair, balancing and recovery decisions, on views that the tests build directly.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "cluster/placement/copy_balance.h"
#include "cluster/placement/copy_moves.h"
#include "cluster/placement/hot_shard_relief.h"
#include "cluster/placement/metadata_rebuild.h"
#include "cluster/placement/node_selection.h"
#include "cluster/placement/primary_spread.h"
#include "cluster/placement/reconciler.h"
#include "cluster/placement/resharding.h"
#include "cluster/placement/resize.h"
#include "cluster/placement/slot_balance.h"
#include "cluster/placement/slot_moves.h"

namespace pinkv {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;
using testing::Pair;

class BalancingTest : public testing::Test {
 protected:
  void AddNodes(size_t count) {
    for (; count > 0; --count) {
      const size_t index = view_.nodes.size();
      const NodeRecord node{.name = fmt::format("n{}", index), .zone = std::to_string(index % 3)};
      view_.nodes[node.name] = {node};
    }
  }

  void CreateCluster(size_t node_count, uint32_t shard_count) {
    AddNodes(node_count);
    std::vector<ShardId> shards;
    for (uint32_t index = 0; index < shard_count; ++index) {
      shards.push_back({index});
      const SlotSet slots({static_cast<uint16_t>(index * kSlotCount / shard_count)},
                          {static_cast<uint16_t>((index + 1) * kSlotCount / shard_count - 1)});
      view_.routes[{index}].record = {.id = {index}, .claims = {{.slots = slots}}};
    }
    view_.RebuildSlotOwners();
    NodeSelector selector(view_);
    for (const auto& placement : PlaceShards(selector, shards))
      view_.placements[placement.id] = {placement};
    CompleteMoves();
  }

  // Acts as the shards' copies.
  void CompleteMoves() {
    for (const auto& [id, placement] : view_.placements) {
      ShardRecord& shard = view_.shards[id].record;
      shard = {.id = id, .epoch = {shard.epoch.value + 1}, .primary = {1}};
      for (const std::string& node : placement.record.nodes) {
        shard.members.push_back(
            {.copy = {shard.members.size() + 1}, .node = node, .is_voter = true});
        const auto& request = placement.record.primary_request;
        if (request && request->node == node) shard.primary = shard.members.back().copy;
      }
    }
  }

  void ApplyWrites(const std::vector<MetadataTransaction::Write>& writes) {
    for (const auto& [key, value] : writes)
      view_.ApplyChanges(std::array{MetadataEntry{key, value, 1}});
  }

  void LoseNode(size_t index) {
    NodeRecord& node = view_.nodes.at(fmt::format("n{}", index)).record;
    node.is_down = node.is_lost = true;
  }

  // Also checks that each shard is in three zones.
  std::map<std::string, size_t> CountCopies(bool counts_voters = true) {
    std::map<std::string, size_t> counts;
    for (const auto& [id, placement] : view_.placements) {
      std::set<std::string> zones;
      for (const std::string& node : placement.record.nodes) {
        if (counts_voters || !view_.shards.at(id).record.HasVoterOn(node)) ++counts[node];
        zones.insert(view_.nodes.at(node).record.zone);
      }
      EXPECT_EQ(zones.size(), 3);
    }
    return counts;
  }

  // Returns the number of moved slots.
  size_t MoveSlots(const std::vector<SlotMove>& moves) {
    size_t slot_count = 0;
    for (const SlotMove& move : moves) {
      view_.routes.at(move.target).record.claims.push_back({move.slots, ++generation_});
      slot_count += move.slots.size();
    }
    view_.RebuildSlotOwners();
    return slot_count;
  }

  static std::vector<SlotLoad> GenerateLoads() {
    std::mt19937 random(1);
    std::vector<SlotLoad> loads(kSlotCount);
    for (uint16_t slot = 0; slot < kSlotCount; ++slot)
      loads[slot] = {{slot}, 1'000'000 + random() % 1'000'000, random() % 200};
    return loads;
  }

  ShardLoads GroupByOwner(const std::vector<SlotLoad>& loads) const {
    ShardLoads shard_loads;
    for (const auto& [id, shard] : view_.shards) shard_loads.try_emplace(id);
    for (const SlotLoad& load : loads) shard_loads[*view_.FindSlotOwner(load.slot)].push_back(load);
    return shard_loads;
  }

  ClusterView view_;
  uint64_t generation_ = 0;
};

TEST_F(BalancingTest, RepairsOnManyNodesWithinTheLimitPerNode) {
  CreateCluster(1000, 4000);
  for (size_t index = 0; index < 20; ++index) LoseNode(index);
  while (const auto step = PlanCopyMoves(view_)) ApplyWrites(step->transaction.writes);
  const auto incoming_counts = CountCopies(/*counts_voters=*/false);
  EXPECT_GT(incoming_counts.size(), 200);
  EXPECT_THAT(incoming_counts, Each(Pair(testing::_, Le(kMaxIncomingCopies))));
  EXPECT_EQ(CountCopies().size(), 980);
}

TEST_F(BalancingTest, RepairWaitsForABusyNodeInTheRightZoneAndRunsBesideARebalance) {
  CreateCluster(6, 12);
  LoseNode(0);
  view_.nodes["new"].record = {.name = "new", .zone = "1"};
  const auto moves = BalanceCopies(view_, {});
  ASSERT_FALSE(moves.empty());
  view_.operations[{1}].record = {.id = {1},
                                  .type = OperationType::kRebalance,
                                  .state = OperationState::kRunning,
                                  .copy_moves = moves};
  ApplyWrites(PlanCopyMoves(view_).value().transaction.writes);
  EXPECT_THAT(CountCopies(/*counts_voters=*/false),
              testing::ElementsAre(Pair("n3", 2), Pair("new", 2)));
  for (CompleteMoves(); CountCopies().contains("n0"); CompleteMoves()) {
    ApplyWrites(PlanCopyMoves(view_).value().transaction.writes);
    EXPECT_EQ(CountCopies(/*counts_voters=*/false)["n3"], 2);
  }
}

TEST_F(BalancingTest, NeitherARebootNorAPartitionStartsARepair) {
  CreateCluster(30, 40);
  view_.nodes.at("n0").record.is_down = true;
  EXPECT_FALSE(PlanCopyMoves(view_));
  for (size_t index = 1; index < 6; ++index) LoseNode(index);
  EXPECT_TRUE(PlanCopyMoves(view_));
  view_.nodes.at("n6").record.is_down = true;
  EXPECT_FALSE(PlanCopyMoves(view_));
}

TEST_F(BalancingTest, CopiesMoveOnlyToTheNewNodes) {
  CreateCluster(900, 3340);
  AddNodes(102);
  const auto moves = BalanceCopies(view_, {});
  EXPECT_EQ(moves.size(), 102 * 10);
  for (const CopyMove& move : moves)
    std::ranges::replace(view_.placements.at(move.shard).record.nodes, move.source_node,
                         move.target_node);
  EXPECT_THAT(CountCopies(), Each(Pair(testing::_, 10)));
  EXPECT_TRUE(BalanceCopies(view_, {}).empty());
}

TEST_F(BalancingTest, ANodeWithLowDiskSpaceGetsCopiesOnlyIfItsZoneHasNoOther) {
  CreateCluster(6, 12);
  AddNodes(3);
  view_.nodes.at("n6").record.is_disk_low = true;
  const auto moves = BalanceCopies(view_, {});
  ASSERT_FALSE(moves.empty());
  EXPECT_THAT(moves, Each(testing::Field(&CopyMove::target_node, testing::Ne("n6"))));
  for (const size_t lost_index : {0, 3}) {
    LoseNode(lost_index);
    for (; const auto step = PlanCopyMoves(view_); CompleteMoves())
      ApplyWrites(step->transaction.writes);
    EXPECT_EQ(CountCopies()["n6"], lost_index == 0 ? 0 : 12);
  }
}

TEST_F(BalancingTest, PrimariesOfStableShardsAreSpread) {
  CreateCluster(1000, 4000);
  PlanInputs inputs{.view = view_};
  for (auto& [id, placement] : view_.placements) {
    std::ranges::sort(placement.record.nodes, {},
                      [&](const std::string& node) { return view_.nodes.at(node).record.zone; });
  }
  CompleteMoves();
  EXPECT_FALSE(PlanPrimarySpread(inputs));
  for (const auto& [id, shard] : view_.shards) inputs.stable_shards.insert(id);
  while (const auto step = PlanPrimarySpread(inputs)) {
    ApplyWrites(step->transaction.writes);
    CompleteMoves();
  }
  std::map<std::string, size_t> counts;
  for (const auto& [id, shard] : view_.shards)
    ++counts[shard.record.FindMember(shard.record.primary)->node];
  EXPECT_EQ(counts.size(), 1000);
  EXPECT_THAT(counts, Each(Pair(testing::_, AllOf(Ge(3), Le(5)))));
}

TEST_F(BalancingTest, EmptyingAndRefillingAShardMovesFewSlots) {
  CreateCluster(180, 240);
  const auto loads = GenerateLoads();
  MoveSlots(BalanceSlots(view_, GroupByOwner(loads)));
  EXPECT_TRUE(BalanceSlots(view_, GroupByOwner(loads)).empty());
  const auto count_slots = [&] {
    return std::ranges::count(*view_.slot_owners, std::optional(ShardId{7}));
  };
  const size_t slot_count = count_slots();
  view_.operations[{1}].record = {.id = {1},
                                  .type = OperationType::kRemoveShard,
                                  .state = OperationState::kRunning,
                                  .shard = {7}};
  EXPECT_EQ(MoveSlots(EmptyShards(view_, GroupByOwner(loads), std::array{ShardId{7}})), slot_count);
  view_.operations.clear();
  EXPECT_EQ(count_slots(), 0);
  EXPECT_LT(MoveSlots(BalanceSlots(view_, GroupByOwner(loads))), 2 * slot_count);
  EXPECT_GT(count_slots(), 55);
  EXPECT_TRUE(BalanceSlots(view_, GroupByOwner(loads)).empty());
}

TEST_F(BalancingTest, ShardsWithinTheToleranceAreLeftAlone) {
  CreateCluster(180, 240);
  for (uint32_t index = 0; index < 240; index += 8) {
    const auto slots = view_.routes.at({index}).record.claims.front().slots.ToVector();
    MoveSlots({{.target = {index + 1}, .slots = SlotSet(slots[slots.size() / 2], slots.back())}});
  }
  const auto loads = GenerateLoads();
  const auto moves = BalanceSlots(view_, GroupByOwner(loads));
  EXPECT_LT(moves.size(), 40);
  EXPECT_LT(MoveSlots(moves), 1100);
  EXPECT_TRUE(BalanceSlots(view_, GroupByOwner(loads)).empty());
}

TEST_F(BalancingTest, AHotSlotStaysAndGetsItsShardForItself) {
  CreateCluster(6, 8);
  auto loads = GenerateLoads();
  loads[5].load = 2'000'000;
  MoveSlots(BalanceSlots(view_, GroupByOwner(loads)));
  EXPECT_EQ(view_.FindSlotOwner({5}), ShardId{0});
  EXPECT_EQ(std::ranges::count(*view_.slot_owners, std::optional(ShardId{0})), 1);
  EXPECT_TRUE(BalanceSlots(view_, GroupByOwner(loads)).empty());
}

TEST_F(BalancingTest, RemovalPlansTheSlotsOfItsQueuedDuplicate) {
  CreateCluster(3, 2);
  const OperationRecord removal{.id = {1}, .type = OperationType::kRemoveShard};
  const ShardLoads loads = GroupByOwner(GenerateLoads());
  OperationRecord duplicate = AddFirstPlan(view_, loads, removal).value();
  duplicate.id = {2};
  view_.operations[duplicate.id].record = duplicate;
  view_.operations[removal.id].record = removal;
  view_.operations[removal.id].record.state = OperationState::kRunning;
  ASSERT_EQ(ListShardsToMeasure(view_).size(), 2);
  ApplyWrites(PlanRevisions(view_, {.loads = loads}).at(0).transaction.writes);
  EXPECT_EQ(view_.operations.at(removal.id).record.slot_moves, duplicate.slot_moves);
}

TEST_F(BalancingTest, RepairAvoidsNodesWithoutMemoryAndWaitsIfAllLackIt) {
  CreateCluster(6, 8);
  for (auto& [name, node] : view_.nodes) node.record.max_copy_count = 4;
  LoseNode(0);
  EXPECT_FALSE(PlanCopyMoves(view_));
  view_.nodes.at("n3").record.max_copy_count = 5;
  view_.nodes["new"].record = {.name = "new", .zone = "1"};
  for (; const auto step = PlanCopyMoves(view_); CompleteMoves())
    ApplyWrites(step->transaction.writes);
  std::map<std::string, size_t> counts;
  for (const auto& [id, placement] : view_.placements) {
    for (const std::string& node : placement.record.nodes) ++counts[node];
  }
  EXPECT_THAT(counts, testing::IsSupersetOf({Pair("n3", 5), Pair("new", 3)}));
}

TEST_F(BalancingTest, AThousandNodesGrowByAThirdWithTheLeastBytesAndAllNewShardsAtOnce) {
  CreateCluster(750, 1000);
  AddNodes(249);
  view_.cluster.emplace();
  const ShardLoads loads = GroupByOwner(GenerateLoads());
  OperationRecord resize{.id = {1}, .type = OperationType::kResize};
  ASSERT_TRUE(SetResizeTarget(view_, loads, 1332, resize));
  resize = AddFirstPlan(view_, loads, resize).value();
  EXPECT_LT(resize.bytes_total, SumBytes(GenerateLoads()) * 332 / 1332 * 11 / 10);
  EXPECT_THAT(resize.copy_moves, testing::IsEmpty());
  EXPECT_LT(EncodeRecord(resize).size(), 256 * kKiB);
  resize.state = OperationState::kRunning;
  view_.operations[resize.id].record = resize;
  view_.operation_counter.record.last_id = resize.id;
  const PlanInputs inputs{.view = view_};
  while (const auto step = PlanResharding(inputs, view_.operations.at(resize.id))) {
    ASSERT_LE(step->transaction.conditions.size(), MetadataTransaction::kMaxOperations);
    ApplyWrites(step->transaction.writes);
  }
  CompleteMoves();
  EXPECT_THAT(CountCopies(), AllOf(testing::SizeIs(999), Each(Pair(testing::_, 4))));
  while (const auto step = PlanMigrations(inputs)) {
    ASSERT_LE(step->transaction.conditions.size(), MetadataTransaction::kMaxOperations);
    ApplyWrites(step->transaction.writes);
  }
  std::set<ShardId> targets;
  for (const auto& [id, operation] : view_.operations) {
    if (id != resize.id) EXPECT_TRUE(targets.insert(operation.record.shard).second);
  }
  EXPECT_THAT(targets, testing::IsSupersetOf(resize.added_shards));
}

TEST_F(BalancingTest, ShrinkRemovesTheNewestShardsUnlessOthersAreSmallerOrOnLeavingNodes) {
  CreateCluster(9, 12);
  view_.cluster.emplace();
  ShardLoads loads = GroupByOwner(GenerateLoads());
  const auto select_shards = [&](std::vector<std::string> drained_nodes) {
    OperationRecord resize{.type = OperationType::kResize,
                           .drained_nodes = std::move(drained_nodes)};
    EXPECT_TRUE(SetResizeTarget(view_, loads, 10, resize));
    return resize.removed_shards;
  };
  EXPECT_THAT(select_shards({}), testing::ElementsAre(ShardId{10}, ShardId{11}));
  for (const ShardId id : select_shards({"n0"})) {
    EXPECT_TRUE(view_.placements.at(id).record.HasNode("n0"));
  }
  for (SlotLoad& slot : loads.at({3})) slot.bytes /= 2;
  EXPECT_THAT(select_shards({}), testing::Contains(ShardId{3}));
}

TEST_F(BalancingTest, ReliefTakesTheMostLoadPerByteWithinItsBudget) {
  CreateCluster(6, 8);
  auto slots = GenerateLoads();
  for (size_t slot = 1000; slot < 1200; ++slot) slots[slot].load *= 200;
  const ShardLoads loads = GroupByOwner(slots);
  const std::vector<ShardId> receivers = {{1}, {2}, {3}, {4}, {5}, {6}, {7}};
  const auto moves = ShedLoad(loads, {0}, receivers, UINT64_MAX).value();
  uint64_t bytes = 0;
  for (const SlotMove& move : moves) {
    bytes += move.bytes;
    EXPECT_LE(move.slots.ranges().size(), 16);
  }
  EXPECT_LT(bytes, SumBytes(loads.at({0})) / 10);
  MoveSlots(moves);
  for (const auto& [id, shard_slots] : GroupByOwner(slots)) {
    EXPECT_LT(SumLoads(shard_slots), SumLoads(loads.at({0})) * 27 / 100) << id.value;
  }
  uint64_t limited_bytes = 0;
  const auto limited_moves = ShedLoad(loads, {0}, receivers, bytes / 2).value();
  for (const SlotMove& move : limited_moves) limited_bytes += move.bytes;
  EXPECT_THAT(limited_bytes, AllOf(Ge(bytes / 4), Le(bytes / 2)));
  EXPECT_THAT(ShedLoad(loads, {0}, receivers, 0).error().message, HasSubstr("budget"));
  EXPECT_THAT(ShedLoad(loads, {1}, std::span(receivers).subspan(1), UINT64_MAX).error().message,
              HasSubstr("at most half its load"));
}

// Bug 570, an expected failure.
TEST_F(BalancingTest, ReliefSparesAnOrdinaryShardBesideOneWithLittleLoad) {
  CreateCluster(6, 8);
  auto slots = GenerateLoads();
  for (SlotLoad& slot : slots) {
    if (view_.FindSlotOwner(slot.slot) == ShardId{1}) slot.load /= 3;
  }
  const std::vector<ShardId> receivers = {{1}, {2}, {3}, {4}, {5}, {6}, {7}};
  const bool is_relieved = ShedLoad(GroupByOwner(slots), {0}, receivers, UINT64_MAX).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_relieved), "is_relieved");
}

TEST_F(BalancingTest, ReliefSeparatesTwoHotSlots) {
  CreateCluster(6, 8);
  auto slots = GenerateLoads();
  slots[5].load = 5'000'000;
  slots[900].load = 4'000'000;
  MoveSlots(
      ShedLoad(GroupByOwner(slots), {0}, std::array{ShardId{1}, ShardId{2}}, UINT64_MAX).value());
  EXPECT_EQ(view_.FindSlotOwner({5}), ShardId{0});
  EXPECT_NE(view_.FindSlotOwner({900}), ShardId{0});
}

TEST_F(BalancingTest, RebuiltRecordsNameEveryCopyOnDiskAndTolerateOneMissingVoter) {
  CreateCluster(3, 1);
  const ShardRecord shard = view_.shards.at({0}).record;
  const std::vector<MetadataEntry> records = {
      {GetRecordKey(ClusterRecord{}), EncodeRecord(ClusterRecord{}), 1},
      {GetRecordKey(shard), EncodeRecord(shard), 2}};
  std::vector<NodeExport> exports = {{"n0", {{.id = {1}}}, records},
                                     {"unlisted", {{.id = {9}}}, {}}};
  const std::vector<std::string> missing_nodes = {"n1", "n2"};
  EXPECT_THAT(RebuildMetadata(exports, {}).error().message, HasSubstr("--missing-node n1"));
  EXPECT_THAT(RebuildMetadata(exports, missing_nodes).error().message, HasSubstr("n1 and n2"));
  EXPECT_TRUE(RebuildMetadata(exports, missing_nodes, /*accepts_data_loss=*/true));
  // The successor of a wiped voter does not stand in for it.
  exports.push_back({"n1", {{.id = {77}}}, {}});
  EXPECT_FALSE(RebuildMetadata(exports, missing_nodes));
  exports.back().copies.front().id = {2};
  // Nor does the export of a disk that was lost afterwards.
  EXPECT_FALSE(RebuildMetadata(exports, missing_nodes));
  ApplyWrites(RebuildMetadata(exports, std::span(missing_nodes).last(1)).value());
  const ShardRecord& rebuilt = view_.shards.at({0}).record;
  EXPECT_TRUE(rebuilt.HasVoterOn("unlisted"));
  EXPECT_FALSE(rebuilt.HasVoterOn("n2"));
  EXPECT_GT(rebuilt.reserved_epoch.value, shard.epoch.value + 1000);
  EXPECT_EQ(view_.cluster.value().recovery_count, 1);
  EXPECT_GT(view_.operation_counter.record.last_id.value, 1'000'000);
}

TEST_F(BalancingTest, RebalanceRunsMovesThatDependOnEachOther) {
  CreateCluster(3, 8);
  for (const auto& [name, zone] : {std::pair("n3", "3"), {"n4", "2"}, {"n5", "1"}}) {
    view_.nodes[name].record = {.name = name, .zone = zone};
  }
  // Zone 1 is free for n5 only once n1 has left.
  view_.operations[{1}].record = {.id = {1},
                                  .type = OperationType::kRebalance,
                                  .state = OperationState::kRunning,
                                  .copy_moves = {{{0}, "n1", "n3"}, {{0}, "n0", "n5"}}};
  for (int index = 0; index < 2; ++index) {
    ASSERT_FALSE(PlanResharding({.view = view_}, view_.operations.at({1})));
    ApplyWrites(PlanCopyMoves(view_).value().transaction.writes);
    CompleteMoves();
  }
  EXPECT_THAT(view_.placements.at({0}).record.nodes,
              testing::UnorderedElementsAre("n2", "n3", "n5"));
}

TEST_F(BalancingTest, RebalanceMovesTheDemotedCopiesOfAFullNode) {
  CreateCluster(3, 4);
  view_.nodes["new"].record = {.name = "new", .zone = "2"};
  NodeRecord& full_node = view_.nodes.at("n2").record;
  full_node.is_disk_low = full_node.is_disk_full = true;
  const auto demote_full_copies = [&] {
    for (auto& [id, shard] : view_.shards) {
      for (Member& member : shard.record.members) member.is_voter = member.node != "n2";
    }
  };
  demote_full_copies();
  view_.operations[{1}].record = {.id = {1},
                                  .type = OperationType::kRebalance,
                                  .state = OperationState::kRunning,
                                  .copy_moves = BalanceCopies(view_, {})};
  while (const auto step = PlanCopyMoves(view_)) {
    ApplyWrites(step->transaction.writes);
    CompleteMoves();
    demote_full_copies();
  }
  EXPECT_THAT(CountCopies(), testing::ElementsAre(Pair("n0", 4), Pair("n1", 4), Pair("new", 4)));
}

TEST_F(BalancingTest, RebuildMakesNoVoterOfACopyThatARecoveryHasAbandoned) {
  CreateCluster(3, 1);
  ShardRecord shard = view_.shards.at({0}).record;
  shard.epoch = shard.recovery_epoch = {5};
  std::vector<NodeExport> exports = {{"abandoned", {{.id = {8}, .end_epoch = Epoch{4}}}, {}},
                                     {"unlisted", {{.id = {9}, .end_epoch = Epoch{6}}}, {}}};
  for (const Member& member : shard.members) {
    exports.push_back({member.node,
                       {{.id = member.copy, .end_epoch = Epoch{4}}},
                       {{GetRecordKey(ClusterRecord{}), EncodeRecord(ClusterRecord{}), 1},
                        {GetRecordKey(shard), EncodeRecord(shard), 2}}});
  }
  ApplyWrites(RebuildMetadata(exports, {}).value());
  const ShardRecord& rebuilt = view_.shards.at({0}).record;
  for (const NodeExport& node : exports) {
    EXPECT_EQ(rebuilt.HasVoterOn(node.name), node.name != "abandoned") << node.name;
  }
  EXPECT_TRUE(rebuilt.FindMember(rebuilt.primary)->is_voter);
  EXPECT_EQ(view_.recoveries.at({0}).record.recovery_epoch, Epoch{5});
}

// The saved records end in epoch 5, as do the logs of all members except the last.
std::vector<NodeExport> MakeExportsWithUnsavedEpoch(ShardRecord shard, Epoch last_end_epoch) {
  shard.epoch = shard.reserved_epoch = {5};
  std::vector<NodeExport> exports;
  exports.reserve(shard.members.size());
  for (const Member& member : shard.members) {
    exports.push_back({member.node,
                       {{.id = member.copy, .end_epoch = shard.epoch}},
                       {{GetRecordKey(ClusterRecord{}), EncodeRecord(ClusterRecord{}), 1},
                        {GetRecordKey(shard), EncodeRecord(shard), 2}}});
  }
  exports.back().copies.front().end_epoch = last_end_epoch;
  return exports;
}

// The last copy has logged a recovery of epoch 6, which abandoned the other two.
std::vector<NodeExport> MakeExportsWithLoggedRecovery(const ShardRecord& shard) {
  std::vector<NodeExport> exports = MakeExportsWithUnsavedEpoch(shard, {7});
  exports.back().copies.front().membership = {
      .epoch = {7},
      .base = {.epoch = {6}},
      .primary = shard.members.back().copy,
      .members = {shard.members.back()},
      .recovery_epoch = {6},
      .abandoned_copies = {shard.members[0].copy, shard.members[1].copy}};
  return exports;
}

TEST_F(BalancingTest, RebuildTakesAnUnsavedRecoveryFromTheLog) {
  CreateCluster(3, 1);
  const auto exports = MakeExportsWithLoggedRecovery(view_.shards.at({0}).record);
  ApplyWrites(RebuildMetadata(exports, {}).value());
  const ShardRecord& rebuilt = view_.shards.at({0}).record;
  EXPECT_EQ(rebuilt.recovery_epoch, Epoch{6});
  EXPECT_EQ(rebuilt.members.size(), exports.size());
  for (const NodeExport& node : exports) {
    EXPECT_EQ(rebuilt.HasVoterOn(node.name), &node == &exports.back()) << node.name;
  }
}

TEST_F(BalancingTest, RebuildKeepsACopyThatMayHaveRejoinedAsAVoter) {
  CreateCluster(3, 1);
  auto exports = MakeExportsWithLoggedRecovery(view_.shards.at({0}).record);
  exports[0].copies.front().is_log_damaged = true;
  exports[1].copies.front().end_epoch = {7};
  ApplyWrites(RebuildMetadata(exports, {}).value());
  for (const NodeExport& node : exports) {
    EXPECT_TRUE(view_.shards.at({0}).record.HasVoterOn(node.name)) << node.name;
  }
}

TEST_F(BalancingTest, RebuildCountsTheMissingVotersOfAnUnsavedRecovery) {
  CreateCluster(5, 1);
  auto exports = MakeExportsWithLoggedRecovery(view_.shards.at({0}).record);
  const std::vector<std::string> missing_nodes = {"new1", "new2"};
  for (uint64_t id = 100; const std::string& node : missing_nodes) {
    exports.back().copies.front().membership.value().members.push_back(
        {.copy = {++id}, .node = node, .is_voter = true});
  }
  EXPECT_THAT(RebuildMetadata(exports, {}).error().message, HasSubstr("--missing-node new1"));
  EXPECT_THAT(RebuildMetadata(exports, missing_nodes).error().message,
              HasSubstr("on new1 and new2 are missing"));
}

TEST_F(BalancingTest, RebuildInfersNoRecoveryFromUnsavedElections) {
  CreateCluster(3, 1);
  const ShardRecord saved = view_.shards.at({0}).record;
  for (const Epoch end_epoch : {Epoch{6}, Epoch{7}}) {
    const auto exports = MakeExportsWithUnsavedEpoch(saved, end_epoch);
    ApplyWrites(RebuildMetadata(exports, {}).value());
    const ShardRecord& rebuilt = view_.shards.at({0}).record;
    EXPECT_EQ(rebuilt.recovery_epoch, Epoch{});
    for (const NodeExport& node : exports) EXPECT_TRUE(rebuilt.HasVoterOn(node.name)) << node.name;
  }
}

TEST_F(BalancingTest, RebuildRefusesTwoMissingCopiesAlthoughOneWasALearner) {
  CreateCluster(3, 1);
  ShardRecord shard = view_.shards.at({0}).record;
  shard.members.back().is_voter = false;
  const std::vector<NodeExport> exports = {
      {"n0",
       {{.id = {1}}},
       {{GetRecordKey(ClusterRecord{}), EncodeRecord(ClusterRecord{}), 1},
        {GetRecordKey(shard), EncodeRecord(shard), 2}}}};
  const std::vector<std::string> missing_nodes = {"n1", "n2"};
  EXPECT_FALSE(RebuildMetadata(exports, missing_nodes));
  EXPECT_TRUE(RebuildMetadata(exports, missing_nodes, /*accepts_data_loss=*/true));
}

}  // namespace
}  // namespace pinkv
