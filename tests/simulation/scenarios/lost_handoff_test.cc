// `recover-shard` from a copy whose log lacks a part of a slot handoff. That loses committed
// records, so these tests run without the continuous checks.
#include <gtest/gtest.h>

#include "base/logging.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

class LostHandoffScenario : public testing::Test {
 protected:
  static constexpr const char* kKey = "key";

  void SetUp() override {
    cluster_.WaitUntilSettled();
    source_ = cluster_.GetView().FindSlotOwner(slot_).value();
    target_ = {1 - source_.value};
    ASSERT_EQ(CallPrimary(source_, {"APPEND", kKey, "old"}), "3");
    cluster_.simulation().RunFor(2s);
  }

  static ClusterOptions MakeOptions() {
    SetLogLevel(LogLevel::kOff);
    return {.node_count = 8, .shard_count = 2};
  }

  std::string CallPrimary(ShardId shard, std::vector<std::string_view> command) {
    const ShardRecord& record = cluster_.GetShard(shard);
    SimulatedMachine& machine = cluster_.client_machine();
    const Endpoint endpoint = record.FindMember(record.primary)->GetClientEndpoint();
    return cluster_.simulation()
        .RunTask(machine, SendCommand(machine, endpoint, std::move(command)))
        .value();
  }

  void SaveReplicaDisk(ShardId shard) {
    const ShardRecord& record = cluster_.GetShard(shard);
    survivor_ = &cluster_.GetNode(record.members[record.members[0].copy == record.primary].node);
    snapshot_ = survivor_->disk().TakeSnapshot();
  }

  void RequestMigration(ShardId shard) {
    cluster_.RunAdminCommand({"migrate", std::to_string(slot_.value), std::to_string(shard.value)});
  }

  void MigrateSlot(ShardId shard) {
    RequestMigration(shard);
    cluster_.WaitUntilSettled();
    cluster_.simulation().RunFor(2s);
  }

  void StopCopies(ShardId shard) {
    for (const Member& member : cluster_.GetShard(shard).members) {
      cluster_.GetNode(member.node).LosePower();
    }
  }

  void RecoverFromSavedDisk(ShardId shard) {
    StopCopies(shard);
    survivor_->disk().RestoreSnapshot(snapshot_.value());
    survivor_->Start();
    cluster_.simulation().RunFor(3s);
    cluster_.RunAdminCommand({"recover-shard", std::to_string(shard.value), "accept-data-loss"});
    cluster_.WaitUntil("the shards are healthy", [&] { return cluster_.IsHealthy(); });
  }

  // Only `owner` serves the key, and the slot can migrate again.
  void ExpectSingleOwner(ShardId owner, int expected_length) {
    const ShardId other{1 - owner.value};
    EXPECT_TRUE(CallPrimary(other, {"APPEND", kKey, "x"}).contains("MOVED"));
    EXPECT_EQ(CallPrimary(owner, {"APPEND", kKey, "x"}), std::to_string(expected_length + 1));
    RequestMigration(other);
    cluster_.WaitUntil("the slot has migrated",
                       [&] { return cluster_.GetView().FindSlotOwner(slot_) == other; });
    EXPECT_EQ(CallPrimary(other, {"STRLEN", kKey}), std::to_string(expected_length + 1));
  }

  SimulatedCluster cluster_{MakeOptions()};
  FaultInjector faults_{cluster_};
  const SlotId slot_ = ComputeSlot(kKey);
  ShardId source_;
  ShardId target_;
  SimulatedNode* survivor_ = nullptr;
  std::optional<DiskSnapshot> snapshot_;
};

TEST_F(LostHandoffScenario, SourceWithoutItsHandoffDropsTheSlot) {
  SaveReplicaDisk(source_);
  MigrateSlot(target_);
  ASSERT_EQ(CallPrimary(target_, {"APPEND", kKey, "new"}), "6");
  RecoverFromSavedDisk(source_);
  ExpectSingleOwner(target_, 6);
}

TEST_F(LostHandoffScenario, TargetWithoutItsActivationKeepsTheImportedKeys) {
  faults_.RunAtProbe("migration.activating", [&](SimulatedNode&) { SaveReplicaDisk(target_); });
  MigrateSlot(target_);
  RecoverFromSavedDisk(target_);
  ExpectSingleOwner(target_, 3);
}

TEST_F(LostHandoffScenario, TargetWithoutItsImportOwnsAnEmptySlot) {
  SaveReplicaDisk(target_);
  MigrateSlot(target_);
  RecoverFromSavedDisk(target_);
  ExpectSingleOwner(target_, 0);
}

TEST_F(LostHandoffScenario, SourceTakesBackAnUnpublishedHandoffThatTheTargetHasLost) {
  SaveReplicaDisk(target_);
  faults_.RunAtProbe("migration.activating", [&](SimulatedNode&) { StopCopies(target_); });
  RequestMigration(target_);
  cluster_.simulation().RunFor(10s);
  ASSERT_TRUE(CallPrimary(source_, {"GET", kKey}).contains("MOVED"));
  RecoverFromSavedDisk(target_);
  cluster_.WaitUntil("the migration has been repeated",
                     [&] { return cluster_.GetView().FindSlotOwner(slot_) == target_; });
  cluster_.simulation().RunFor(2s);
  ExpectSingleOwner(target_, 3);
}

}  // namespace
}  // namespace pinkv
