// Volumes that are not mounted, logs that are deleted, and volumes that are all rolled back.
#include <gmock/gmock.h>

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/condition.h"
#include "base/serialization.h"
#include "cluster/metadata/json.h"
#include "cluster/migration/migration_state.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr ShardId kShard{0};
constexpr std::string_view kOk = R"("OK")";

ClusterOptions MakeOptions(uint32_t shard_count, Duration checkpoint_interval) {
  ClusterOptions options{.node_count = 3, .shard_count = shard_count};
  options.node.checkpoint_interval = checkpoint_interval;
  return options;
}

std::vector<std::string> ListPaths(const SimulatedNode& node, std::string_view part) {
  std::vector<std::string> paths;
  for (const auto& [path, size] : node.disk().ListFiles()) {
    if (path.contains(part)) paths.push_back(path);
  }
  return paths;
}

// The simulator's checks then treat the directory as damaged.
void DeleteFiles(SimulatedNode& node, std::string_view part) {
  for (const std::string& path : ListPaths(node, part)) {
    node.FailReads(path);
    const size_t separator = path.rfind('/');
    const auto directory = node.disk().FindInode(path.substr(0, separator));
    directory->Relink(path.substr(separator + 1), "", node.disk().FindInode(path));
    directory->Sync(directory->change_count());
  }
}

// As a lazy unmount does, it leaves the open files usable.
void UnmountVolume(const SimulatedNode& node) {
  const auto directory = node.disk().FindInode(node.options().data_directory);
  while (!directory->entries().empty()) {
    const auto entry = *directory->entries().begin();
    directory->Relink(entry.first, "", entry.second);
  }
}

class MissingDataScenario : public Scenario {
 public:
  explicit MissingDataScenario(std::string_view name, uint32_t shard_count = 1,
                               Duration checkpoint_interval = 1h)
      : Scenario(name, MakeOptions(shard_count, checkpoint_interval)),
        primary(&GetPrimaryNode(kShard)) {
    for (SimulatedNode& node : nodes()) {
      if (&node != primary) replicas.push_back(&node);
      node.machine().SetTurnObserver([] {});
    }
    EXPECT_EQ(CallPrimary({"SET", MakeKey("key"), "old"}), kOk);
    RunFor(1s);
  }

  // Only the primary and the first replica get the new value, and all nodes are off afterwards.
  void WriteToTwoCopies() {
    replicas[1]->LosePower();
    EXPECT_EQ(CallPrimary({"SET", MakeKey("key"), "new"}), kOk);
    StopAllNodes();
  }

  void StopAllNodes() {
    for (SimulatedNode& node : nodes()) {
      if (node.is_running()) node.LosePower();
    }
  }

  void StartAllNodes() {
    for (SimulatedNode& node : nodes()) node.Start();
  }

  std::map<SimulatedNode*, DiskSnapshot> TakeSnapshots() {
    std::map<SimulatedNode*, DiskSnapshot> snapshots;
    for (SimulatedNode& node : nodes()) snapshots[&node] = node.disk().TakeSnapshot();
    return snapshots;
  }

  void RestoreSnapshots(const std::map<SimulatedNode*, DiskSnapshot>& snapshots) {
    StopAllNodes();
    for (const auto& [node, snapshot] : snapshots) node->disk().RestoreSnapshot(snapshot);
    StartAllNodes();
  }

  bool HasServingPrimary(ShardId shard) {
    return std::ranges::any_of(nodes(), [&](const SimulatedNode& node) {
      const ServedCopy* copy = node.FindCopy(shard);
      return copy != nullptr && copy->replicator.role() == ServingRole::kPrimary;
    });
  }

  // Returns the reply to PINKV STATUS.
  std::string ExpectOutage(ShardId shard = kShard) {
    EXPECT_FALSE(simulation().RunUntil([&] { return HasServingPrimary(shard); }, 20s));
    std::string status = RunAdminCommand({"status"});
    EXPECT_EQ(Json::parse(status).at("healthy"), false);
    return status;
  }

  std::string ReadKeyOnceSettled() {
    WaitUntilSettled();
    return CallPrimary({"GET", MakeKey("key")});
  }

  SimulatedNode* primary;
  std::vector<SimulatedNode*> replicas;
};

TEST(MissingDataScenario, CopyDoesNotReopenOnceItsVolumeHasVanished) {
  MissingDataScenario scenario("unmounted under a running node");
  SimulatedNode& node = *scenario.replicas[0];
  const CopyId id = node.FindCopy(kShard)->id;
  node.set_restarts(false);
  UnmountVolume(node);
  node.FindCopy(kShard)->store.context().report_failure({ErrorCode::kNotFound, "injected"});
  scenario.RunFor(5s);
  ASSERT_FALSE(node.is_running());
  EXPECT_THAT(ListPaths(node, "shard-"), IsEmpty());

  node.Start();
  EXPECT_EQ(scenario.ReadKeyOnceSettled(), R"("old")");
  EXPECT_NE(node.FindCopy(kShard)->id, id);
}

TEST(MissingDataScenario, ShardWaitsForAVolumeThatIsMountedLate) {
  MissingDataScenario scenario("empty mount point beside a rolled-back disk");
  SimulatedNode& node = *scenario.replicas[0];
  const DiskSnapshot old_disk = scenario.primary->disk().TakeSnapshot();
  scenario.WriteToTwoCopies();
  scenario.primary->disk().RestoreSnapshot(old_disk);
  const DiskSnapshot volume = node.disk().TakeSnapshot();
  node.disk().Wipe();
  scenario.StartAllNodes();
  EXPECT_THAT(scenario.ExpectOutage(), HasSubstr("copy_missing"));

  node.Crash();
  node.disk().RestoreSnapshot(volume);
  node.Start();
  EXPECT_EQ(scenario.ReadKeyOnceSettled(), R"("new")");
}

// The mount point has the copy that the node made there during an earlier start.
TEST(MissingDataScenario, EarlierCopyDoesNotSupersedeAVoterThatIsNotMounted) {
  MissingDataScenario scenario("an earlier copy in the mount point");
  SimulatedNode& node = *scenario.replicas[0];
  node.Crash();
  const DiskSnapshot mount_point = node.disk().TakeSnapshot();
  node.disk().Wipe();
  node.Start();
  scenario.RunFor(3s);
  scenario.WaitUntilSettled();
  const DiskSnapshot old_disk = scenario.primary->disk().TakeSnapshot();
  scenario.WriteToTwoCopies();
  scenario.primary->disk().RestoreSnapshot(old_disk);
  const DiskSnapshot volume = node.disk().TakeSnapshot();
  node.disk().RestoreSnapshot(mount_point);
  scenario.StartAllNodes();
  EXPECT_THAT(scenario.ExpectOutage(), HasSubstr("copy_missing"));

  node.Crash();
  node.disk().RestoreSnapshot(volume);
  node.Start();
  EXPECT_EQ(scenario.ReadKeyOnceSettled(), R"("new")");
}

TEST(MissingDataScenario, DeclarationEndsTheWaitWhileTheNodeRuns) {
  MissingDataScenario scenario("declared disk of a running node");
  scenario.WriteToTwoCopies();
  scenario.replicas[0]->disk().Wipe();
  scenario.StartAllNodes();
  scenario.ExpectOutage();
  scenario.RunAdminCommand({"disk-lost", scenario.replicas[0]->name()});
  EXPECT_EQ(scenario.ReadKeyOnceSettled(), R"("new")");
  scenario.WaitUntil("the declaration has ended", [&] {
    return scenario.GetView().nodes.at(scenario.replicas[0]->name()).record.lost_copies.empty();
  });
}

TEST(MissingDataScenario, SoleCopyReplacesAMissingVoterOnlyAfterADeclaration) {
  MissingDataScenario scenario("the third copy is demoted and off");
  SimulatedNode& node = *scenario.replicas[0];
  scenario.replicas[1]->LosePower();
  scenario.WaitUntil("the demotion", [&] {
    return !scenario.GetShard(kShard).HasVoterOn(scenario.replicas[1]->name());
  });
  node.Crash();
  node.disk().Wipe();
  node.Start();
  scenario.RunFor(20s);
  EXPECT_EQ(node.FindCopy(kShard), nullptr);

  scenario.RunAdminCommand({"disk-lost", node.name()});
  scenario.RunFor(3s);
  EXPECT_NE(node.FindCopy(kShard), nullptr);
}

TEST(MissingDataScenario, DamageOnTheSoleCopyDoesNotReplaceAMissingVoter) {
  MissingDataScenario scenario("the sole copy has a damaged file");
  SimulatedNode& node = *scenario.replicas[0];
  scenario.replicas[1]->LosePower();
  scenario.WaitUntil("the demotion", [&] {
    return !scenario.GetShard(kShard).HasVoterOn(scenario.replicas[1]->name());
  });
  const DiskSnapshot old_disk = scenario.primary->disk().TakeSnapshot();
  ASSERT_EQ(scenario.CallPrimary({"SET", scenario.MakeKey("key"), "new"}), kOk);
  node.LosePower();
  const DiskSnapshot volume = node.disk().TakeSnapshot();
  node.disk().Wipe();
  const auto is_voter_awaited = [&] {
    return scenario.GetView().nodes.at(node.name()).record.unawaited_shards.empty();
  };
  {
    Condition damage(scenario.primary->FindCopy(kShard)->store.conditions(), "damaged_file",
                     Severity::kWarning);
    damage.Raise("injected");
    node.Start();
    EXPECT_FALSE(
        scenario.simulation().RunUntil([&] { return node.FindCopy(kShard) != nullptr; }, 10s));
    EXPECT_FALSE(is_voter_awaited());
  }

  scenario.StopAllNodes();
  scenario.primary->disk().RestoreSnapshot(old_disk);
  scenario.StartAllNodes();
  scenario.ExpectOutage();
  node.Crash();
  node.disk().RestoreSnapshot(volume);
  node.Start();
  EXPECT_EQ(scenario.ReadKeyOnceSettled(), R"("new")");
  EXPECT_TRUE(is_voter_awaited());
}

TEST(MissingDataScenario, DiskIsReplacedWithoutAnOperatorWhileTheOtherCopiesRun) {
  for (const bool is_primary : {false, true}) {
    Scenario scenario(fmt::format("replaced disk, primary {}", is_primary),
                      {.node_count = 3, .shard_count = 1, .host_count = 2});
    scenario.StartLoad();
    for (SimulatedNode& node : scenario.nodes()) {
      if ((&node == &scenario.GetPrimaryNode(kShard)) != is_primary) continue;
      scenario.InjectFault(FaultKind::kEmptyDisk, node, 0s);
      scenario.RunFor(1s);
      scenario.WaitUntilSettled();
    }
    EXPECT_EQ(scenario.GetProbeCount("node.lost_voter_superseded"), 0);
    scenario.HealAndCheckConvergence();
  }
}

TEST(MissingDataScenario, CopiesWithoutTheirLogsServeNothing) {
  MissingDataScenario scenario("deleted logs");
  scenario.StopAllNodes();
  for (SimulatedNode& node : scenario.nodes()) DeleteFiles(node, ".log");
  scenario.StartAllNodes();
  scenario.ExpectOutage();
  EXPECT_THAT(ListPaths(*scenario.primary, ".damaged/"), Not(IsEmpty()));

  scenario.RecoverShard(kShard);
  EXPECT_THAT(scenario.ReadKeyOnceSettled(), HasSubstr("data loss"));
}

// Version 0.5 writes no marker.
TEST(MissingDataScenario, OrderlyStopRevealsADeletedLogWithoutAMarker) {
  MissingDataScenario scenario("deleted logs without markers");
  for (SimulatedNode& node : scenario.nodes()) {
    node.set_restarts(false);
    node.RequestShutdown();
  }
  scenario.WaitUntil("all nodes have stopped", [&] {
    return std::ranges::none_of(scenario.nodes(), &SimulatedNode::is_running);
  });
  for (SimulatedNode& node : scenario.nodes()) {
    DeleteFiles(node, ".log");
    DeleteFiles(node, "/started-");
  }
  scenario.StartAllNodes();
  scenario.ExpectOutage();
  EXPECT_EQ(scenario.GetProbeCount("node.copy_damaged"), 3);
}

TEST(MissingDataScenario, CheckpointRevealsADeletedLogWithoutAMarkerAfterACrash) {
  MissingDataScenario scenario("deleted logs after a crash", /*shard_count=*/1,
                               /*checkpoint_interval=*/5s);
  scenario.RunFor(20s);
  ASSERT_EQ(scenario.CallPrimary({"SET", scenario.MakeKey("key"), "new"}), kOk);
  scenario.StopAllNodes();
  for (SimulatedNode& node : scenario.nodes()) {
    DeleteFiles(node, ".log");
    DeleteFiles(node, "/started-");
  }
  scenario.StartAllNodes();
  scenario.ExpectOutage();
  EXPECT_EQ(scenario.GetProbeCount("node.copy_damaged"), 3);
}

// The last checkpoint of each replica is that of its sync, which lists no promotion.
TEST(MissingDataScenario, EtcdRevealsADeletedLogOfARecentlyPromotedVoter) {
  MissingDataScenario scenario("deleted logs of new voters");
  for (SimulatedNode* node : scenario.replicas) {
    scenario.InjectFault(FaultKind::kEmptyDisk, *node, 0s);
    scenario.RunFor(3s);
    scenario.WaitUntilSettled();
  }
  ASSERT_EQ(scenario.CallPrimary({"SET", scenario.MakeKey("key"), "new"}), kOk);
  scenario.StopAllNodes();
  for (SimulatedNode& node : scenario.nodes()) {
    DeleteFiles(node, ".log");
    DeleteFiles(node, "/started-");
  }
  scenario.StartAllNodes();
  scenario.ExpectOutage();
}

// The snapshot has the state of a crash between the sync and the first stored batch.
TEST(MissingDataScenario, VoterThatHasStoredNoBatchIsNotDamaged) {
  MissingDataScenario scenario("crash after the sync of an idle shard");
  SimulatedNode& node = *scenario.replicas[0];
  scenario.InjectFault(FaultKind::kEmptyDisk, node, 0s);
  std::optional<DiskSnapshot> snapshot;
  scenario.RunUntilProbe("sync.installed",
                         [&](SimulatedNode&) { snapshot = node.disk().TakeSnapshot(); });
  scenario.RunFor(3s);
  scenario.WaitUntilSettled();
  node.LosePower();
  node.disk().RestoreSnapshot(*snapshot);
  ASSERT_THAT(ListPaths(node, "/started-"), testing::IsEmpty());
  node.Start();
  EXPECT_THAT(scenario.ReadKeyOnceSettled(), HasSubstr("old"));
  EXPECT_EQ(scenario.GetProbeCount("node.copy_damaged"), 0);
  EXPECT_EQ(scenario.GetProbeCount("sync.installed"), 1);
}

TEST(MissingDataScenario, RollbackOverAMigrationThatOnlyItsTargetHasPublishedStopsTheSource) {
  MissingDataScenario scenario("rollback between two publications", /*shard_count=*/2);
  const auto snapshots = scenario.TakeSnapshots();
  const auto get_source_address = [&] {
    return scenario.GetView().routes.at(scenario.source_shard()).record.address;
  };
  const LogAddress address = get_source_address();
  scenario.RequestMigration();
  scenario.RunUntilProbe("migration.dropping", [](SimulatedNode& node) { node.LosePower(); });
  ASSERT_EQ(scenario.GetOwner(), scenario.target_shard());
  ASSERT_EQ(get_source_address(), address);
  scenario.RestoreSnapshots(snapshots);
  EXPECT_THAT(scenario.ExpectOutage(scenario.source_shard()),
              HasSubstr("several disks are rolled back"));

  EXPECT_THAT(scenario.RecoverShard(scenario.source_shard()), HasSubstr("the last instance"));
  scenario.WaitUntil("the source serves",
                     [&] { return scenario.HasServingPrimary(scenario.source_shard()); });
}

// A standby of version 0.5 decodes that state from the archived log.
TEST(MissingDataScenario, HandoffPositionLeavesTheMigrationStateAtLevel5) {
  struct Level5MigrationState {
    std::vector<SlotClaim> generations;
    std::optional<IncomingSlots> incoming;
    std::vector<Handoff> handoffs;
    std::optional<LoggedChanges> changes;
    std::optional<uint64_t> ownership_version;
  };
  MissingDataScenario scenario("migration state of a target", /*shard_count=*/2);
  scenario.RequestMigration();
  scenario.RunFor(3s);
  scenario.WaitUntilSettled();
  const ShardId target = scenario.target_shard();
  ASSERT_EQ(scenario.GetOwner(), target);
  const Store& store = scenario.GetPrimaryNode(target).FindCopy(target)->store;
  EXPECT_TRUE(Decode<Level5MigrationState>(store.migration_state()));
}

TEST(MissingDataScenario, RollbackOfAllVolumesToBeforeAMigrationStopsBothShards) {
  MissingDataScenario scenario("rollback over a migration", /*shard_count=*/2);
  const auto snapshots = scenario.TakeSnapshots();
  scenario.RequestMigration();
  scenario.RunFor(3s);
  scenario.WaitUntilSettled();
  ASSERT_EQ(scenario.GetOwner(), scenario.target_shard());
  scenario.RestoreSnapshots(snapshots);
  for (const ShardId shard : {scenario.source_shard(), scenario.target_shard()}) {
    EXPECT_THAT(scenario.ExpectOutage(shard), HasSubstr("several disks are rolled back"));
  }

  EXPECT_THAT(scenario.RecoverShard(scenario.source_shard()), HasSubstr("the last instance"));
  EXPECT_THAT(scenario.RecoverShard(scenario.target_shard()), HasSubstr("missed the migration"));
  scenario.RunFor(5s);
  EXPECT_THAT(scenario.ReadKeyOnceSettled(), HasSubstr("data loss"));
}

TEST(MissingDataScenario, RollbackOfAllVolumesToBeforeAFailoverStopsTheShard) {
  MissingDataScenario scenario("rollback over a failover");
  const auto snapshots = scenario.TakeSnapshots();
  scenario.RunAdminCommand({"failover", "0"});
  scenario.WaitUntilSettled();
  scenario.RestoreSnapshots(snapshots);
  EXPECT_THAT(scenario.ExpectOutage(), HasSubstr("several disks are rolled back"));

  scenario.RecoverShard(kShard);
  EXPECT_EQ(scenario.ReadKeyOnceSettled(), R"("old")");
}

}  // namespace
}  // namespace pinkv
