#include "cluster/placement/planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/logging.h"
#include "cluster/placement/initialization.h"
#include "cluster/placement/plan.h"
#include "cluster/placement/recovery.h"
#include "simulation/environment/simulated_metadata.h"
#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

// Runs a planner on every node. The test itself acts as the shards' copies.
class PlannerTest : public testing::Test {
 protected:
  struct PlannerNode {
    PlannerNode(Runtime& runtime, MetadataStore& metadata, const std::string& name)
        : cluster(runtime), scope(runtime) {
      scope.Spawn(
          WatchCluster(runtime, metadata, [this](auto view) { cluster.Update(std::move(view)); }));
      scope.Spawn(RunPlanner(runtime, metadata, cluster, name, 10min));
    }
    ClusterViewCache cluster;
    TaskScope scope;
  };

  PlannerTest() { SetLogLevel(LogLevel::kError); }

  template <typename Record>
  void PutRecord(const Record& record) {
    ASSERT_TRUE(etcd_.Commit({{}, {{GetRecordKey(record), EncodeRecord(record)}}}));
  }

  void AddNodes(int count) {
    for (; count > 0; --count) {
      const std::string name = fmt::format("n{}", ++node_count_);
      PutRecord(NodeRecord{.name = name});
      planners_.try_emplace(name, machine_, *metadata_, name);
    }
  }

  Result<Initialization> Initialize(uint32_t shard_count, uint32_t node_count = 0) {
    return simulation_.RunTask(machine_,
                               InitializeCluster(machine_, *metadata_, shard_count, node_count));
  }

  void CreateCluster(int node_count, uint32_t shard_count) {
    AddNodes(node_count);
    ASSERT_TRUE(Initialize(shard_count, node_count));
    ApplyPlacements();
  }

  ClusterView RunAndGetView(Duration duration = 5s) {
    simulation_.RunFor(duration);
    ClusterView view;
    view.ApplyChanges(etcd_.List("/").entries);
    return view;
  }

  // Gives each shard the voters that its placement names, and the requested primary.
  void ApplyPlacements() {
    const ClusterView view = RunAndGetView();
    for (const auto& [id, placement] : view.placements) {
      ShardRecord shard{
          .id = id, .epoch = {view.shards.at(id).record.epoch.value + 1}, .primary = {1}};
      for (const std::string& node : placement.record.nodes) {
        shard.members.push_back(
            {.copy = {shard.members.size() + 1}, .node = node, .is_voter = true});
        const auto& request = placement.record.primary_request;
        if (request && request->node == node) shard.primary = shard.members.back().copy;
      }
      PutRecord(shard);
    }
  }

  OperationId StartOperation(OperationRecord operation) {
    operation.created_at = machine_.GetUnixTime();
    return simulation_.RunTask(machine_, CreateOperation(*metadata_, std::move(operation))).value();
  }

  OperationId StartReplacement(std::string old_node, std::string new_node) {
    return StartOperation({.type = OperationType::kReplaceNode,
                           .source_node = std::move(old_node),
                           .target_node = std::move(new_node)});
  }

  OperationRecord RunAndGetOperation(OperationId id, Duration duration = 5s) {
    return RunAndGetView(duration).operations.at(id).record;
  }

  static size_t CountCopies(const ClusterView& view, const std::string& node) {
    return std::ranges::count_if(
        view.placements, [&](const auto& entry) { return entry.second.record.HasNode(node); });
  }

  Simulation simulation_{1};
  SimulatedMachine& machine_ = simulation_.AddMachine("machine");
  SimulatedMetadata etcd_{machine_, 1};
  std::unique_ptr<MetadataStore> metadata_ = etcd_.CreateClient(machine_);
  int node_count_ = 0;
  std::map<std::string, PlannerNode> planners_;
};

TEST_F(PlannerTest, InitializationRoutesEverySlotAndIsIdempotent) {
  ASSERT_TRUE(Initialize(240));
  const ClusterView view = RunAndGetView();
  for (const SlotId slot : SlotSet::All().ToVector()) {
    const SlotSet& slots = view.shards.at(view.FindSlotOwner(slot).value()).record.initial_slots;
    ASSERT_TRUE(slots.Contains(slot));
    ASSERT_THAT(slots.size(), testing::AnyOf(68, 69));
  }
  EXPECT_TRUE(Initialize(240));
  EXPECT_EQ(Initialize(8).error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(Initialize(0).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(RunAndGetView().revision, view.revision);
}

TEST_F(PlannerTest, NodeStaysRetiredUntilItsDrainAndItsReplacementAreBothCancelled) {
  CreateCluster(3, 1);
  AddNodes(2);
  const OperationId drain =
      StartOperation({.type = OperationType::kDrainNode, .source_node = "n1"});
  ASSERT_EQ(RunAndGetOperation(drain).state, OperationState::kRunning);
  const OperationId replacement = StartReplacement("n1", "n5");
  ASSERT_EQ(RunAndGetOperation(replacement).state, OperationState::kRunning);
  for (const OperationId id : {drain, replacement}) {
    const ClusterView view = RunAndGetView();
    EXPECT_TRUE(view.nodes.at("n1").record.is_retired);
    ASSERT_TRUE(
        etcd_.Commit(PlanCancellation({.view = view}, view.operations.at(id)).value().transaction));
  }
  EXPECT_FALSE(RunAndGetView().nodes.at("n1").record.is_retired);
}

TEST_F(PlannerTest, CompletesAnInterruptedInitializationAndThenWritesNothing) {
  {
    const SpawnedTask task(machine_, InitializeCluster(machine_, *metadata_, 240));
    ASSERT_TRUE(simulation_.RunUntil([&] { return !etcd_.List("/").entries.empty(); }, 1s));
  }
  ASSERT_LT(RunAndGetView().shards.size(), 240);
  AddNodes(4);
  const ClusterView view = RunAndGetView(10s);
  for (const auto& [name, node] : view.nodes) EXPECT_EQ(CountCopies(view, name), 180);
  EXPECT_EQ(RunAndGetView(60s).revision, view.revision);
}

TEST_F(PlannerTest, WaitsUntilNodesStopRegistering) {
  ASSERT_TRUE(Initialize(6));
  for (int count = 0; count < 6; ++count) {
    AddNodes(1);
    EXPECT_TRUE(RunAndGetView(count < 2 ? 30s : 2s).placements.empty());
  }
  EXPECT_EQ(CountCopies(RunAndGetView(), "n6"), 3);
}

TEST_F(PlannerTest, WaitsForTheStatedNodeCount) {
  ASSERT_TRUE(Initialize(4, 4));
  AddNodes(3);
  EXPECT_TRUE(RunAndGetView(60s).placements.empty());
  AddNodes(1);
  EXPECT_EQ(CountCopies(RunAndGetView(100ms), "n4"), 3);
}

TEST_F(PlannerTest, ReplacesTheDeadFirstNodeDespiteEtcdFaults) {
  CreateCluster(4, 240);
  AddNodes(1);
  planners_.erase("n1");
  const OperationId id = StartReplacement("n1", "n5");
  etcd_.faults() = {.lost_message_probability = 0.3,
                    .late_write_probability = 0.3,
                    .broken_watch_probability = 0.3};
  const ClusterView view = RunAndGetView(60s);
  EXPECT_EQ(CountCopies(view, "n1"), 0);
  EXPECT_EQ(CountCopies(view, "n5"), 180);
  EXPECT_TRUE(view.nodes.at("n1").record.is_retired);
  EXPECT_EQ(view.operations.at(id).record.state, OperationState::kRunning);
  ApplyPlacements();
  EXPECT_EQ(RunAndGetOperation(id, 60s).state, OperationState::kSucceeded);
}

TEST_F(PlannerTest, UsesAnotherNodeWhereTheNewNodeAlreadyHasACopy) {
  CreateCluster(4, 4);
  StartReplacement("n1", "n2");
  const ClusterView view = RunAndGetView();
  for (const char* node : {"n2", "n3", "n4"}) EXPECT_EQ(CountCopies(view, node), 4);
}

TEST_F(PlannerTest, FailsAReplacementThatWouldLeaveTwoCopies) {
  CreateCluster(3, 2);
  const OperationRecord operation = RunAndGetOperation(StartReplacement("n1", "n2"));
  EXPECT_EQ(operation.state, OperationState::kFailed);
  EXPECT_THAT(operation.detail, HasSubstr("add a node"));
  EXPECT_EQ(CountCopies(RunAndGetView(), "n1"), 2);
}

TEST_F(PlannerTest, AnOppositeReplacementEndsTheFirstOneAndItsSync) {
  CreateCluster(3, 1);
  AddNodes(1);
  const OperationId first = StartReplacement("n1", "n4");
  simulation_.RunFor(1s);
  const OperationId sync = StartOperation({.state = OperationState::kRunning, .target_node = "n4"});
  EXPECT_EQ(RunAndGetOperation(sync).state, OperationState::kRunning);

  EXPECT_EQ(RunAndGetOperation(StartReplacement("n4", "n1")).state, OperationState::kSucceeded);
  EXPECT_EQ(RunAndGetOperation(first).state, OperationState::kFailed);
  EXPECT_EQ(RunAndGetOperation(sync).state, OperationState::kFailed);
  EXPECT_FALSE(RunAndGetView().nodes.at("n1").record.is_retired);
}

TEST_F(PlannerTest, RunsFailoversInOrderAndWithdrawsOneThatTimesOut) {
  CreateCluster(3, 1);
  const OperationId first = StartOperation({.type = OperationType::kFailover, .target_node = "n2"});
  const OperationId second =
      StartOperation({.type = OperationType::kFailover, .target_node = "n3"});
  EXPECT_EQ(RunAndGetOperation(second).state, OperationState::kQueued);
  ApplyPlacements();
  EXPECT_EQ(RunAndGetOperation(first).state, OperationState::kSucceeded);
  EXPECT_THAT(RunAndGetView().placements.at({}).record.primary_request,
              testing::Optional(testing::FieldsAre("n3", Epoch{2})));
  EXPECT_EQ(RunAndGetOperation(second, 30s).state, OperationState::kFailed);
  EXPECT_FALSE(RunAndGetView().placements.at({}).record.primary_request);
}

TEST_F(PlannerTest, DeletesOnlyOldFinishedOperations) {
  AddNodes(1);
  const OperationId running = StartOperation({.type = OperationType::kMigration});
  for (int count = 0; count < 300; ++count) {
    StartOperation({.state = OperationState::kSucceeded, .finished_at = machine_.GetUnixTime()});
  }
  EXPECT_EQ(RunAndGetView(5min).operations.size(), 301);
  const ClusterView view = RunAndGetView(6min);
  EXPECT_EQ(view.operations.size(), 101);
  EXPECT_TRUE(view.operations.contains(running));
  EXPECT_TRUE(view.operations.contains({301}));
}

TEST_F(PlannerTest, KeepsAMigrationWhoseHandoffMayBeUnpublished) {
  CreateCluster(3, 2);
  const auto add_migration = [&](OperationState state, ShardId target, Epoch settled_epoch) {
    return StartOperation({.type = OperationType::kMigration,
                           .state = state,
                           .shard = target,
                           .slots = SlotSet(SlotId{0}),
                           .epoch = settled_epoch});
  };
  add_migration(OperationState::kCancelled, {1}, {});
  add_migration(OperationState::kFailed, {1}, {});
  add_migration(OperationState::kCancelled, {1}, {1});
  add_migration(OperationState::kSucceeded, {1}, {});
  add_migration(OperationState::kFailed, /*target=*/{7}, {});  // No such shard exists.
  for (int count = 0; count < 100; ++count) StartOperation({.state = OperationState::kSucceeded});
  const ClusterView view = RunAndGetView(11min);
  EXPECT_EQ(FindUncertainHandoffs(view, {0}).size(), 2);
  EXPECT_EQ(view.operations.size(), 102);
}

TEST_F(PlannerTest, RetentionOfFinishedOperationsIgnoresWallClocks) {
  AddNodes(1);
  for (int count = 0; count < 300; ++count) {
    const UnixMillis clock_error = (count % 2 == 0 ? 90 : -90) * 24h / 1ms;
    StartOperation(
        {.state = OperationState::kSucceeded, .finished_at = machine_.GetUnixTime() + clock_error});
  }
  EXPECT_EQ(RunAndGetView(5min).operations.size(), 300);
  EXPECT_EQ(RunAndGetView(6min).operations.size(), 100);
}

}  // namespace
}  // namespace pinkv
