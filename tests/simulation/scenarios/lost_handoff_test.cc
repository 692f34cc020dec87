// `recover-shard` and `recover-etcd` with a copy whose log lacks a part of a migration. That loses
// committed records, so these tests run without the continuous checks.
#include <gtest/gtest.h>

#include "base/logging.h"
#include "cluster/placement/metadata_rebuild.h"
#include "node/admin/admin_client.h"
#include "simulation/scenarios/damage_scenario.h"
#include "simulation/workload/backup_workload.h"
#include "tools/backup/restore.h"
#include "tools/salvage/salvage.h"

namespace pinkv {
namespace {

class LostHandoffScenario : public testing::Test {
 protected:
  static constexpr const char* kKey = "key";
  static constexpr ShardId kUnknownShard{2};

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

  void SaveRecords() {
    saved_records_ = cluster_.metadata().List(std::string(kMetadataPrefix)).entries;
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

  void DeclarePrimaryLost(ShardId shard) {
    cluster_.RunAdminCommand({"disk-lost", cluster_.GetPrimaryNode(shard).name()});
    cluster_.simulation().RunFor(100ms);
  }

  // Two voters are silent, so the recovery requires a declaration that the primary is gone.
  void RecoverSourceWhileTargetIsSilent() {
    SimulatedMachine& machine = cluster_.client_machine();
    const std::string primary = cluster_.GetPrimaryNode(source_).name();
    ASSERT_TRUE(cluster_.simulation().RunTask(
        machine,
        SendCommand(machine, survivor_->GetSeedEndpoint(), {"PINKV", "disk-lost", primary})));
    cluster_.simulation().RunFor(100ms);
    cluster_.RecoverShard(source_, survivor_);
  }

  // Returns the description of the loss.
  std::string RecoverFromSavedDisk(ShardId shard) {
    StopCopies(shard);
    survivor_->disk().RestoreSnapshot(snapshot_.value());
    survivor_->Start();
    cluster_.simulation().RunFor(3s);
    DeclarePrimaryLost(shard);
    std::string description = cluster_.RecoverShard(shard);
    cluster_.WaitUntil("the shards are healthy", [&] { return cluster_.IsHealthy(); });
    return description;
  }

  // Stops all nodes, and rebuilds etcd without the copies of `shard` other than a saved disk.
  // Returns the nodes that it has declared as missing.
  std::vector<std::string> RebuildEtcd(ShardId shard, std::vector<std::string> missing_nodes = {}) {
    const auto records = cluster_.metadata().List(std::string(kMetadataPrefix)).entries;
    std::vector<NodeExport> exports;
    for (SimulatedNode& node : cluster_.nodes()) {
      if (&node != survivor_ && node.FindCopy(shard) != nullptr) {
        missing_nodes.push_back(node.name());
      } else {
        NodeExport& exported =
            exports.emplace_back(NodeExport{node.name(), {}, saved_records_.value_or(records)});
        node.VisitCopies([&](const ServedCopy& copy) {
          const Member& member = *cluster_.GetShard(copy.shard).FindMember(copy.id);
          exported.copies.push_back({copy.shard, copy.id, member.client_port, member.peer_port});
        });
      }
      node.LosePower();
    }
    survivor_->disk().RestoreSnapshot(snapshot_.value());
    for (SimulatedNode& node : cluster_.nodes()) {
      // A node that has saved newer records would refuse the rebuilt ones.
      for (const auto& [path, size] : node.disk().ListFiles()) {
        if (saved_records_ && path.ends_with("/metadata"))
          node.disk().FlipBit(path, /*offset=*/100);
      }
    }
    for (const MetadataEntry& record : records) {
      EXPECT_TRUE(cluster_.metadata().Commit({.writes = {{record.key, std::nullopt}}}));
    }
    const auto writes = RebuildMetadata(exports, missing_nodes, /*accepts_data_loss=*/true).value();
    for (const auto& write : writes) EXPECT_TRUE(cluster_.metadata().Commit({.writes = {write}}));
    return missing_nodes;
  }

  void StartNodes(std::optional<ShardId> excluded_shard = {}) {
    for (SimulatedNode& node : cluster_.nodes()) {
      if (!excluded_shard || !cluster_.GetShard(*excluded_shard).HasVoterOn(node.name())) {
        node.Start();
      }
    }
    cluster_.simulation().RunFor(20s);
    if (!excluded_shard) {
      cluster_.WaitUntil("the shards are healthy", [&] { return cluster_.IsHealthy(); });
    }
  }

  SalvageReport SalvageOpenCopy(SimulatedNode& node, ShardId shard) {
    const std::string path = node.FindCopy(shard)->store.context().files.directory();
    BackgroundScheduler scheduler;
    const SalvageInput input{node.machine(), scheduler, *cluster_.GetView().cluster, shard, {path}};
    return cluster_.simulation()
        .RunTask(node.machine(), SalvageIntoBackup(input, "/salvaged"))
        .value();
  }

  std::vector<std::string> ListMemberNodes(ShardId shard) {
    std::vector<std::string> names;
    for (const Member& member : cluster_.GetShard(shard).members) names.push_back(member.node);
    return names;
  }

  ShardId AddShard() {
    const size_t shard_count = cluster_.GetView().shards.size();
    cluster_.RunAdminCommand({"add-shard"});
    cluster_.WaitUntil("the shard is added",
                       [&] { return cluster_.GetView().shards.size() > shard_count; });
    cluster_.simulation().RunFor(20s);
    return cluster_.GetView().shards.rbegin()->first;
  }

  // Migrates the slot to kUnknownShard, rebuilds etcd from records that lack that shard, and starts
  // all nodes. Returns those with a copy of it.
  std::vector<std::string> RebuildEtcdWithoutAddedShard() {
    SaveReplicaDisk(source_);
    SaveRecords();
    EXPECT_EQ(AddShard(), kUnknownShard);
    MigrateSlot(kUnknownShard);
    const std::vector<std::string> missing_nodes = ListMemberNodes(kUnknownShard);
    RebuildEtcd(source_, missing_nodes);
    StartNodes();
    return missing_nodes;
  }

  // The target has adopted the slot without proof that it has all keys.
  void ExpectAndAcceptLoss() {
    EXPECT_TRUE(CallPrimary(target_, {"APPEND", kKey, "x"}).contains("ERR data loss"));
    cluster_.RunAdminCommand({"accept-loss", std::to_string(slot_.value)});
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
  std::optional<std::vector<MetadataEntry>> saved_records_;  // By default, etcd's last records.
};

TEST_F(LostHandoffScenario, SourceWithoutItsHandoffDropsTheSlot) {
  SaveReplicaDisk(source_);
  MigrateSlot(target_);
  ASSERT_EQ(CallPrimary(target_, {"APPEND", kKey, "new"}), "6");
  RecoverFromSavedDisk(source_);
  EXPECT_EQ(CountDirectories(*survivor_, ".retained"), 0);
  ExpectSingleOwner(target_, 6);
}

// A copy that returns after `recover-shard` is a learner, and still has the abandoned history.
TEST_F(LostHandoffScenario, LearnerDoesNotConfirmAHandoff) {
  const std::string target_node = cluster_.GetPrimaryNode(target_).name();
  ShardRecord record = cluster_.GetShard(source_);
  SimulatedNetwork& network = cluster_.simulation().network();
  cluster_.AddProbeObserver([&](SimulatedNode& /*node*/, std::string_view probe) {
    if (probe != "migration.deciding") return;
    for (const Member& member : record.members) network.BlockLink(member.node, target_node);
  });
  RequestMigration(target_);
  cluster_.simulation().RunFor(1s);
  Member& learner = record.members[record.members[0].copy == record.primary ? 1 : 0];
  ASSERT_TRUE(cluster_.GetNode(learner.node).FindCopy(source_)->migrator.FindHandoffTarget(slot_));
  learner.is_voter = false;
  for (const Member& member : record.members) {
    if (member.is_voter) cluster_.GetNode(member.node).Crash();
  }
  MetadataTransaction transaction;
  AddSwap(transaction, record, cluster_.GetView().shards.at(source_).revision);
  ASSERT_TRUE(cluster_.metadata().Commit(transaction));
  cluster_.simulation().RunFor(5s);  // The tail stream, which has the decision queued, times out.
  network.HealLinks();
  cluster_.simulation().RunFor(10s);
  EXPECT_EQ(cluster_.GetView().FindSlotOwner(slot_), source_);
}

TEST_F(LostHandoffScenario, SourceKeepsTheLastInstanceOfSlotsThatBothShardsHaveLost) {
  SaveReplicaDisk(source_);
  std::map<ShardId, std::pair<SimulatedNode*, DiskSnapshot>> disks;
  disks.emplace(source_, std::pair(survivor_, snapshot_.value()));
  SaveReplicaDisk(target_);
  disks.emplace(target_, std::pair(survivor_, snapshot_.value()));
  MigrateSlot(target_);
  for (const auto& [shard, disk] : disks) {
    StopCopies(shard);
    disk.first->disk().RestoreSnapshot(disk.second);
    disk.first->Start();
  }
  cluster_.simulation().RunFor(3s);
  for (const ShardId shard : {source_, target_}) {
    DeclarePrimaryLost(shard);
    cluster_.RecoverShard(shard);
    cluster_.simulation().RunFor(10s);
  }
  cluster_.WaitUntil("the shards are healthy", [&] { return cluster_.IsHealthy(); });
  cluster_.simulation().RunFor(1min);

  SimulatedNode& node = *disks.at(source_).first;
  const std::vector<std::string> manifests = ListFiles(node, ".retained/manifest");
  ASSERT_EQ(manifests.size(), 1);
  BackgroundScheduler scheduler;
  const SalvageInput input{node.machine(),
                           scheduler,
                           *cluster_.GetView().cluster,
                           source_,
                           {manifests[0].substr(0, manifests[0].rfind('/'))}};
  const SalvageReport report =
      cluster_.simulation().RunTask(node.machine(), SalvageIntoBackup(input, "/salvaged")).value();
  EXPECT_EQ(report.key_count, 1);
  EXPECT_TRUE(report.owned_slots.Contains(slot_));
  ExpectAndAcceptLoss();
  ExpectSingleOwner(target_, 0);
}

TEST_F(LostHandoffScenario, SalvageHasTheSlotsOfAnUncertainHandoff) {
  SaveReplicaDisk(source_);
  RebuildEtcd(source_);
  StartNodes(/*excluded_shard=*/target_);
  ASSERT_TRUE(survivor_->FindCopy(source_)->store.owned_slots().empty());
  EXPECT_EQ(SalvageOpenCopy(*survivor_, source_).key_count, 1);
}

TEST_F(LostHandoffScenario, SalvagesOfBothShardsHaveTheSlotOfAnUnfinishedHandoff) {
  SimulatedNode& source_node = cluster_.GetPrimaryNode(source_);
  SimulatedNode& target_node = cluster_.GetPrimaryNode(target_);
  cluster_.AddProbeObserver([&](SimulatedNode& /*node*/, std::string_view probe) {
    if (probe != "migration.deciding") return;
    for (const Member& member : cluster_.GetShard(source_).members) {
      cluster_.simulation().network().BlockLink(member.node, target_node.name());
    }
  });
  RequestMigration(target_);
  cluster_.simulation().RunFor(2s);
  ASSERT_FALSE(source_node.FindCopy(source_)->store.owned_slots().Contains(slot_));
  ASSERT_FALSE(target_node.FindCopy(target_)->store.owned_slots().Contains(slot_));
  EXPECT_EQ(SalvageOpenCopy(source_node, source_).key_count, 1);
  EXPECT_EQ(SalvageOpenCopy(target_node, target_).key_count, 1);
}

TEST_F(LostHandoffScenario, TargetWithoutItsActivationKeepsTheImportedKeys) {
  faults_.RunAtProbe("migration.activating", [&](SimulatedNode&) { SaveReplicaDisk(target_); });
  MigrateSlot(target_);
  RecoverFromSavedDisk(target_);
  ExpectAndAcceptLoss();
  ExpectSingleOwner(target_, 3);
}

TEST_F(LostHandoffScenario, TargetWithoutItsImportOwnsALostSlot) {
  SaveReplicaDisk(target_);
  MigrateSlot(target_);
  EXPECT_TRUE(RecoverFromSavedDisk(target_).contains(fmt::format("slots {}, so their", slot_)));
  ExpectAndAcceptLoss();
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

TEST_F(LostHandoffScenario, MigrationStartsAgainIfTheSourceHasLostItsCut) {
  SaveReplicaDisk(source_);
  ASSERT_EQ(CallPrimary(source_, {"APPEND", kKey, std::string(2000, 'x')}), "2003");
  SimulatedNode* importer = nullptr;
  faults_.RunAtProbe("migration.importing", [&](SimulatedNode& node) {
    importer = &node;
    StopCopies(source_);
    for (const Member& member : cluster_.GetShard(target_).members) {
      cluster_.GetNode(member.node).machine().Pause();
    }
  });
  RequestMigration(target_);
  cluster_.WaitUntil("the target has the files", [&] { return importer != nullptr; });
  survivor_->disk().RestoreSnapshot(snapshot_.value());
  survivor_->Start();
  cluster_.simulation().RunFor(3s);
  SimulatedMachine& machine = cluster_.client_machine();
  RecoverSourceWhileTargetIsSilent();
  cluster_.simulation().RunFor(5s);
  // The silent target may own the slot.
  ASSERT_TRUE(CallPrimary(source_, {"APPEND", kKey, "new"}).contains("MOVED"));
  for (const Member& member : cluster_.GetShard(target_).members) {
    cluster_.GetNode(member.node).machine().Resume();
  }
  // The source's first write reuses log addresses before the cut of the target's files.
  const MonotonicTime deadline = machine.Now() + 1min;
  std::string reply;
  while ((reply = CallPrimary(source_, {"APPEND", kKey, "new"})).contains("MOVED")) {
    ASSERT_EQ(cluster_.GetView().FindSlotOwner(slot_), source_);
    ASSERT_LT(machine.Now(), deadline);
  }
  ASSERT_EQ(reply, "6");
  cluster_.WaitUntil("the slot has migrated",
                     [&] { return cluster_.GetView().FindSlotOwner(slot_) == target_; });
  cluster_.simulation().RunFor(2s);
  ExpectSingleOwner(target_, 6);
}

TEST_F(LostHandoffScenario, RecoveredSourceServesNoSlotThatItsTargetHasActivatedUnpublished) {
  SaveReplicaDisk(source_);
  faults_.RunAtProbe("migration.activating",
                     [&](SimulatedNode&) { cluster_.metadata().SetWritable(false); });
  RequestMigration(target_);
  cluster_.simulation().RunFor(3s);
  ASSERT_EQ(CallPrimary(target_, {"APPEND", kKey, "new"}), "6");
  StopCopies(target_);
  StopCopies(source_);
  cluster_.metadata().SetWritable(true);
  survivor_->disk().RestoreSnapshot(snapshot_.value());
  survivor_->Start();
  cluster_.simulation().RunFor(3s);
  ASSERT_EQ(cluster_.GetView().FindSlotOwner(slot_), source_);
  RecoverSourceWhileTargetIsSilent();
  cluster_.simulation().RunFor(10s);
  ASSERT_TRUE(CallPrimary(source_, {"APPEND", kKey, "lost"}).contains("MOVED"));
  EXPECT_TRUE(cluster_.RunAdminCommand({"status"}).contains("recovered_slots_unserved"));

  for (const Member& member : cluster_.GetShard(target_).members) {
    cluster_.GetNode(member.node).Start();
  }
  cluster_.simulation().RunFor(10s);
  EXPECT_TRUE(cluster_.GetView().recoveries.at(source_).record.uncertain_handoffs.empty());
  ExpectSingleOwner(target_, 6);
}

TEST_F(LostHandoffScenario, RecoveredSourceServesTheSlotOfAMigrationCancelledBeforeItsHandoff) {
  SaveReplicaDisk(source_);
  faults_.RunAtProbe("migration.copying", [&](SimulatedNode&) {
    OperationRecord record = cluster_.GetView().operations.rbegin()->second.record;
    record.state = OperationState::kCancelled;
    EXPECT_TRUE(
        cluster_.metadata().Commit({.writes = {{GetRecordKey(record), EncodeRecord(record)}}}));
  });
  RequestMigration(target_);
  cluster_.simulation().RunFor(3s);
  StopCopies(target_);
  StopCopies(source_);
  survivor_->disk().RestoreSnapshot(snapshot_.value());
  survivor_->Start();
  cluster_.simulation().RunFor(3s);
  RecoverSourceWhileTargetIsSilent();
  cluster_.simulation().RunFor(10s);
  EXPECT_EQ(CallPrimary(source_, {"APPEND", kKey, "new"}), "6");
}

TEST_F(LostHandoffScenario, RebuiltEtcdGivesALostImportAnOwnerAndResyncsReturningNodes) {
  SaveReplicaDisk(target_);
  MigrateSlot(target_);
  const std::vector<std::string> missing_nodes = RebuildEtcd(target_);
  StartNodes();
  ExpectAndAcceptLoss();
  ExpectSingleOwner(target_, 0);
  const std::string shard = std::to_string(target_.value);
  const auto expect_abandoned_copies = [&] {
    for (const std::string& name : missing_nodes) {
      EXPECT_FALSE(ListFiles(cluster_.GetNode(name), ".retained/manifest").empty()) << name;
    }
  };
  expect_abandoned_copies();
  cluster_.WaitUntilSettled();
  cluster_.RunAdminCommand({"remove-shard", shard});
  cluster_.WaitUntil("the shard is removed",
                     [&] { return cluster_.GetView().IsShardRemoved(target_); });
  cluster_.simulation().RunFor(30s);
  expect_abandoned_copies();
}

TEST_F(LostHandoffScenario, RebuiltEtcdKeepsTheImportedKeysOfALostActivation) {
  faults_.RunAtProbe("migration.activating", [&](SimulatedNode&) { SaveReplicaDisk(target_); });
  MigrateSlot(target_);
  RebuildEtcd(target_);
  StartNodes(/*excluded_shard=*/source_);
  EXPECT_FALSE(cluster_.GetView().FindSlotOwner(slot_));
  StartNodes();
  ExpectAndAcceptLoss();
  ExpectSingleOwner(target_, 3);
}

TEST_F(LostHandoffScenario, RebuiltEtcdStopsAFormerOwnerBeforeTheNewOneIsUp) {
  SaveReplicaDisk(source_);
  MigrateSlot(target_);
  ASSERT_EQ(CallPrimary(target_, {"APPEND", kKey, "new"}), "6");
  RebuildEtcd(source_);
  StartNodes(/*excluded_shard=*/target_);
  const ServedCopy& copy = *cluster_.GetPrimaryNode(source_).FindCopy(source_);
  ASSERT_EQ(copy.replicator.role(), ServingRole::kPrimary);
  EXPECT_FALSE(copy.store.owned_slots().Contains(slot_));
  StartNodes();
  ExpectSingleOwner(target_, 6);
}

TEST_F(LostHandoffScenario, RebuiltEtcdStopsAFormerOwnerIfNoSavedRecordShowsTheHandoff) {
  SaveReplicaDisk(source_);
  SaveRecords();
  MigrateSlot(target_);
  ASSERT_EQ(CallPrimary(target_, {"APPEND", kKey, "new"}), "6");
  RebuildEtcd(source_);
  StartNodes(/*excluded_shard=*/target_);
  const std::string reply = CallPrimary(source_, {"APPEND", kKey, "lost"});
  EXPECT_TRUE(reply.contains("TRYAGAIN")) << reply;
  EXPECT_TRUE(CallPrimary(source_, {"SCAN", "0"}).contains("TRYAGAIN"));
  EXPECT_TRUE(CallPrimary(source_, {"DBSIZE"}).contains("TRYAGAIN"));
  EXPECT_TRUE(CallPrimary(source_, {"FLUSHALL"}).contains("TRYAGAIN"));
  EXPECT_TRUE(cluster_.RunAdminCommand({"status"}).contains("recovered_slots_unserved"));
  StartNodes();
  EXPECT_TRUE(cluster_.GetView().recoveries.at(source_).record.uncertain_handoffs.empty());
  ExpectSingleOwner(target_, 6);
}

TEST_F(LostHandoffScenario, TargetThatRebuiltEtcdLackedDoesNotEraseLaterWritesOfTheSource) {
  SaveReplicaDisk(source_);
  SaveRecords();
  MigrateSlot(target_);
  std::vector<std::string> target_nodes;
  for (const Member& member : cluster_.GetShard(target_).members) {
    target_nodes.push_back(member.node);
  }
  RebuildEtcd(source_, target_nodes);
  for (SimulatedNode& node : cluster_.nodes()) {
    if (std::ranges::count(target_nodes, node.name()) == 0) node.Start();
  }
  cluster_.simulation().RunFor(20s);
  ASSERT_EQ(CallPrimary(source_, {"APPEND", kKey, "later"}), "8");
  for (const std::string& name : target_nodes) cluster_.GetNode(name).Start();
  cluster_.simulation().RunFor(10s);
  const std::string description = cluster_.RecoverShard(target_);
  EXPECT_TRUE(description.contains("writes after that address are lost")) << description;
  cluster_.WaitUntil("the shards are healthy", [&] { return cluster_.IsHealthy(); });
  cluster_.simulation().RunFor(2s);
  ExpectSingleOwner(source_, 8);
}

TEST_F(LostHandoffScenario, RebuiltEtcdKeepsTheSourcesKeysIfBothShardsHaveLostTheMigration) {
  SaveReplicaDisk(source_);
  SimulatedNode* source_survivor = survivor_;
  const std::optional<DiskSnapshot> source_snapshot = snapshot_;
  SaveReplicaDisk(target_);
  MigrateSlot(target_);
  std::vector<std::string> missing_nodes;
  for (const Member& member : cluster_.GetShard(source_).members) {
    if (member.node != source_survivor->name()) missing_nodes.push_back(member.node);
  }
  RebuildEtcd(target_, missing_nodes);
  source_survivor->disk().RestoreSnapshot(source_snapshot.value());
  StartNodes();
  ExpectSingleOwner(source_, 3);
}

TEST_F(LostHandoffScenario, NewShardsDoNotReuseAnIdThatRebuiltEtcdLacked) {
  RebuildEtcdWithoutAddedShard();
  ASSERT_EQ(CallPrimary(source_, {"APPEND", kKey, "later"}), "8");
  const ShardId first_shard = AddShard();
  EXPECT_EQ(CallPrimary(source_, {"STRLEN", kKey}), "8");
  ASSERT_GT(first_shard, kUnknownShard);
  // Each lower id may belong to a shard on a missing node.
  EXPECT_GT(first_shard.value, kShardIdGap);
  EXPECT_GT(AddShard(), first_shard);
}

TEST_F(LostHandoffScenario, CopiesOfAShardThatRebuiltEtcdLackedAreRetained) {
  const std::vector<std::string> missing_nodes = RebuildEtcdWithoutAddedShard();
  cluster_.simulation().RunFor(1min);
  const std::string prefix = fmt::format("/shard-{}-", kUnknownShard);
  for (const std::string& name : missing_nodes) {
    SimulatedNode& node = cluster_.GetNode(name);
    EXPECT_EQ(node.FindCopy(kUnknownShard), nullptr) << name;
    EXPECT_TRUE(std::ranges::any_of(ListFiles(node, ".retained/manifest"),
                                    [&](const std::string& path) { return path.contains(prefix); }))
        << name;
  }
  EXPECT_TRUE(cluster_.RunAdminCommand({"status"}).contains("which its exports lacked"));
}

TEST_F(LostHandoffScenario, SalvageIsRestoredAfterEtcdWasRebuiltWithoutAnotherShard) {
  // The key's slot gets a nonzero generation, and the other slots keep generation 0.
  MigrateSlot(target_);
  MigrateSlot(source_);
  SaveReplicaDisk(source_);
  SaveRecords();
  ASSERT_EQ(CallPrimary(source_, {"APPEND", kKey, "new"}), "6");
  SimulatedNode& former_primary = cluster_.GetPrimaryNode(source_);
  const std::vector<std::string> target_nodes = ListMemberNodes(target_);
  RebuildEtcd(source_, target_nodes);
  for (SimulatedNode& node : cluster_.nodes()) {
    if (std::ranges::count(target_nodes, node.name()) == 0) node.Start();
  }
  Simulation& simulation = cluster_.simulation();
  simulation.RunFor(20s);
  ASSERT_EQ(CallPrimary(source_, {"STRLEN", kKey}), "3");

  const std::vector<std::string> manifests = ListFiles(former_primary, ".retained/manifest");
  ASSERT_EQ(manifests.size(), 1);
  SimulatedMachine& machine = former_primary.machine();
  BackgroundScheduler scheduler;
  const SalvageInput input{machine,
                           scheduler,
                           cluster_.GetView().cluster.value(),
                           source_,
                           {manifests[0].substr(0, manifests[0].rfind('/'))}};
  ASSERT_TRUE(simulation.RunTask(machine, SalvageIntoBackup(input, "/salvaged")));
  SimulatedMachine& client = cluster_.client_machine();
  client.disk().FindInode("/")->Relink("", "salvaged",
                                       former_primary.disk().FindInode("/salvaged"));

  // The default asks a random node, which may be one of the stopped ones.
  ClusterAccess access = MakeClusterAccess(cluster_);
  access.fetch_layout = [&]() -> Task<Result<ClusterLayout>> {
    std::vector<std::string> arguments = {"layout"};
    CO_ASSIGN_OR_RETURN(const std::string reply,
                        co_await CallAdminCommand(client, former_primary.GetSeedEndpoint(),
                                                  std::move(arguments), 1s));
    co_return Decode<ClusterLayout>(reply);
  };
  const RestoreOptions options{.directory = "/salvaged",
                               .scratch_directory = "/scratch",
                               .replaces_keys = true,
                               .has_explicit_slots = true};
  BackupProgress progress;
  SlotSet restored_slots;
  RestoreReport report;
  EXPECT_TRUE(simulation.RunTask(
      client, RestoreBackup(access, options, progress, restored_slots, &report), 10min));
  EXPECT_TRUE(report.skipped_slots.empty()) << report.skipped_slots.ToString();
  EXPECT_EQ(CallPrimary(source_, {"STRLEN", kKey}), "6");
}

}  // namespace
}  // namespace pinkv
