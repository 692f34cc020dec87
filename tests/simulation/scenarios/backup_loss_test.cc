// Backups of a shard that has lost data.
#include <gmock/gmock.h>

#include "node/admin/admin_client.h"
#include "simulation/scenarios/damage_scenario.h"
#include "simulation/workload/archive_client.h"
#include "simulation/workload/backup_workload.h"
#include "tools/backup/backup.h"
#include "tools/backup/restore.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

class BackupLossScenario : public DamageScenario {
 public:
  explicit BackupLossScenario(std::string_view name, ClusterOptions options = {.node_count = 3})
      : DamageScenario(name, std::move(options)) {}

  Status RunBackup(std::string directory) {
    return simulation().RunTask(client_machine(),
                                CreateBackup(access_, std::move(directory), progress), 10min);
  }
  Status RunRestore(std::string directory) {
    const RestoreOptions options{
        .directory = std::move(directory), .scratch_directory = "/scratch", .replaces_keys = true};
    SlotSet slots;
    return simulation().RunTask(client_machine(), RestoreBackup(access_, options, progress, slots),
                                10min);
  }

  // Destroys the same part of a string, or of the sorted set, on every copy.
  void LoseData(bool damages_members) {
    for (SimulatedNode& node : nodes()) {
      node.Crash();
      if (!damages_members) DamageValue(node, 7);
      for (const std::string& path : ListFiles(node, ".range")) {
        if (!damages_members || node.disk().GetUsedBytes(path) < 8 * kBlockSize) continue;
        for (const uint64_t offset : {2000, 2001}) node.FlipBit(path, offset, 0);
      }
    }
    for (SimulatedNode& node : nodes()) node.Start();
    RunFor(1s);
    WaitUntilSettled();
    RunAdminCommand({"verify", "0"});
    RunFor(5s);
    ASSERT_THAT(RunAdminCommand({"status"}), HasSubstr("data_loss"));
  }

  // Recovers `shard` from one replica, after the other two disks are lost.
  void RecoverFromOneCopy(ShardId shard) {
    const ShardRecord record = GetShard(shard);
    const auto survivor = std::ranges::find_if(
        record.members, [&](const Member& member) { return member.copy != record.primary; });
    for (SimulatedNode& node : nodes()) node.machine().SetTurnObserver([] {});
    for (const Member& member : record.members) GetNode(member.node).Crash();
    for (const Member& member : record.members) {
      if (member.copy != survivor->copy) GetNode(member.node).disk().Wipe();
      GetNode(member.node).Start();
    }
    RunFor(5s);
    RecoverShard(shard);
    RunFor(20s);
    ASSERT_GT(GetShard(shard).recovery_epoch, record.epoch);
  }

  void ExpectBackupRefused(std::string directory) {
    const Status status = RunBackup(std::move(directory));
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code, ErrorCode::kDataLoss);
  }

  BackupProgress progress;

 private:
  const ClusterAccess access_ = MakeClusterAccess(*this);
};

TEST(BackupLossScenario, EarlierBackupWithTheLostDataStays) {
  for (const bool damages_members : {false, true}) {
    BackupLossScenario scenario(fmt::format("earlier backup, members {}", damages_members));
    ASSERT_TRUE(scenario.RunBackup("/backup"));
    scenario.LoseData(damages_members);
    const Status status = scenario.RunBackup("/backup");
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code, ErrorCode::kDataLoss);
    ASSERT_TRUE(scenario.RunRestore("/backup"));
    scenario.ExpectData();
    EXPECT_TRUE(scenario.RunBackup("/backup"));
  }
}

TEST(BackupLossScenario, UrlKeepsLostKeysLostAndTheBackupThatHasThem) {
  BackupLossScenario scenario("lost key at a URL");
  ArchiveClient client(scenario);
  const auto run_backup = [&] {
    return scenario.simulation().RunTask(scenario.client_machine(),
                                         client.CreateBackup(scenario.progress, 1));
  };
  ASSERT_TRUE(run_backup());
  scenario.LoseData(/*damages_members=*/false);
  for (int run = 0; run < 3; ++run) ASSERT_TRUE(run_backup());
  const SlotSet lost_slots(ComputeSlot(DamageScenario::MakeKeyName(7)));
  EXPECT_EQ(scenario.progress.lost_slots, lost_slots);

  ASSERT_TRUE(client.Restore({}));
  EXPECT_EQ(client.progress.lost_slots, lost_slots);
  scenario.ExpectData(/*lost_index=*/7);
  EXPECT_THAT(scenario.CallPrimary({"GET", DamageScenario::MakeKeyName(7)}),
              HasSubstr("data loss"));
  ASSERT_TRUE(client.Restore({.generation = 1}));
  scenario.ExpectData();
}

TEST(BackupLossScenario, UrlWithoutGenerationsKeepsTheBackupBeforeALoss) {
  for (const bool is_accepted : {false, true}) {
    BackupLossScenario scenario(fmt::format("loss without generations, accepted {}", is_accepted));
    ArchiveClient client(scenario);
    const auto run_backup = [&] {
      return scenario.simulation().RunTask(scenario.client_machine(),
                                           client.CreateBackup(scenario.progress, 0));
    };
    for (int run = 0; run < 2; ++run) ASSERT_TRUE(run_backup());
    is_accepted ? scenario.RecoverFromOneCopy(kShard)
                : scenario.LoseData(/*damages_members=*/false);
    for (int run = 0; run < 2; ++run) ASSERT_TRUE(run_backup());
    EXPECT_FALSE(client.Verify({.generation = 1}));
    ASSERT_TRUE(client.Restore({.generation = 2}));
    scenario.ExpectData();
  }
}

TEST(BackupLossScenario, BackupFromBeforeAnAcceptedLossStays) {
  BackupLossScenario scenario("backup before an accepted loss");
  ASSERT_TRUE(scenario.RunBackup("/before"));
  scenario.RecoverFromOneCopy(kShard);
  scenario.ExpectBackupRefused("/before");
  for (int run = 0; run < 2; ++run) EXPECT_TRUE(scenario.RunBackup("/after"));

  // Version 0.3 does not write this file.
  SimulatedMachine& machine = scenario.client_machine();
  for (const std::string directory : {"/before", "/after"}) {
    EXPECT_TRUE(scenario.simulation().RunTask(
        machine, machine.file_system().Remove(directory + "/recovery-epochs")));
  }
  scenario.ExpectBackupRefused("/before");
  EXPECT_TRUE(scenario.RunBackup("/after"));
  ASSERT_TRUE(scenario.RunRestore("/before"));
  scenario.ExpectData();
}

TEST(BackupLossScenario, SeedWithoutEtcdReportsAnAcceptedLoss) {
  BackupLossScenario scenario("accepted loss behind a seed without etcd", {.node_count = 4});
  SimulatedNode& seed = scenario.nodes().back();
  ASSERT_FALSE(scenario.GetShard(kShard).HasVoterOn(seed.name()));
  scenario.InjectFault(FaultKind::kEtcdUnreachable, seed, 1h);
  scenario.RecoverFromOneCopy(kShard);
  SimulatedMachine& machine = scenario.client_machine();
  const Result<std::string> reply = scenario.simulation().RunTask(
      machine, CallAdminCommand(machine, seed.GetSeedEndpoint(), {"recovery-epochs"}, 5s));
  const RecoveryEpochs expected = {{kShard, scenario.GetShard(kShard).recovery_epoch}};
  EXPECT_EQ(Decode<RecoveryEpochs>(reply.value()).value(), expected);
}

TEST(BackupLossScenario, AcceptedLossOfAShardWithoutAPartKeepsTheBackup) {
  BackupLossScenario scenario("accepted loss of a new shard", {.node_count = 6});
  ASSERT_TRUE(scenario.RunBackup("/before"));
  scenario.RunAdminCommand({"add-shard"});
  scenario.RunFor(10s);
  scenario.RecoverFromOneCopy(ShardId{1});
  scenario.ExpectBackupRefused("/before");
  for (int run = 0; run < 2; ++run) EXPECT_TRUE(scenario.RunBackup("/after"));
}

TEST(BackupLossScenario, AcceptedLossOfANewShardKeepsABackupOfVersion03) {
  BackupLossScenario scenario("accepted loss after an older backup", {.node_count = 6});
  ASSERT_TRUE(scenario.RunBackup("/before"));
  SimulatedMachine& machine = scenario.client_machine();
  ASSERT_TRUE(
      scenario.simulation().RunTask(machine, machine.disk().Remove("/before/recovery-epochs")));
  scenario.RunAdminCommand({"add-shard"});
  scenario.RunFor(10s);
  scenario.RecoverFromOneCopy(ShardId{1});
  scenario.ExpectBackupRefused("/before");
}

TEST(BackupLossScenario, KnownLossIsReportedAndBlocksNoBackup) {
  for (const bool damages_members : {false, true}) {
    BackupLossScenario scenario(fmt::format("known loss, members {}", damages_members));
    scenario.LoseData(damages_members);
    const std::string key = damages_members ? "scores" : scenario.MakeKeyName(7);
    for (int run = 0; run < 2; ++run) {
      ASSERT_TRUE(scenario.RunBackup("/backup"));
      EXPECT_EQ(scenario.progress.lost_slots, SlotSet(ComputeSlot(key)));
    }
    scenario.CallPrimary({"DEL", key});
    ASSERT_TRUE(scenario.RunBackup("/backup"));
    EXPECT_TRUE(scenario.progress.lost_slots.empty());
  }
}

TEST(BackupLossScenario, KeyWithALostNameStaysLostInItsOwnCluster) {
  BackupLossScenario scenario("lost name");
  scenario.CallPrimary({"SET", "lost name", "1"});
  scenario.RunAdminCommand({"verify", "0"});
  for (SimulatedNode& node : scenario.nodes()) DamageText(node, ".values", "lost name");
  scenario.LoseData(/*damages_members=*/false);
  ASSERT_THAT(scenario.CallPrimary({"GET", "lost name"}), HasSubstr("ERR data loss"));
  ASSERT_TRUE(scenario.RunBackup("/backup"));
  ASSERT_TRUE(scenario.RunRestore("/backup"));
  EXPECT_THAT(scenario.CallPrimary({"INCR", "lost name"}), HasSubstr("ERR data loss"));
}

TEST(BackupLossScenario, KeyWithALostNameMakesItsSlotLostInAnotherCluster) {
  std::optional<DiskSnapshot> backup_disk;
  {
    BackupLossScenario source("lost name, source");
    source.CallPrimary({"SET", "lost name", "1"});
    source.RunAdminCommand({"verify", "0"});
    for (SimulatedNode& node : source.nodes()) DamageText(node, ".values", "lost name");
    source.LoseData(/*damages_members=*/false);
    ASSERT_TRUE(source.RunBackup("/backup"));
    backup_disk = source.client_machine().disk().TakeSnapshot();
  }
  BackupLossScenario target("lost name, target");
  target.client_machine().disk().RestoreSnapshot(*backup_disk);
  ASSERT_TRUE(target.RunRestore("/backup"));
  EXPECT_THAT(target.CallPrimary({"INCR", "lost name"}), HasSubstr("ERR data loss"));
  target.ExpectData(/*lost_index=*/7);
  target.RunAdminCommand({"accept-loss", std::to_string(ComputeSlot("lost name").value)});
  EXPECT_EQ(target.CallPrimary({"INCR", "lost name"}), "1");
}

TEST(BackupLossScenario, RestoreSaltsTheRangeRunsOfAnOlderBackup) {
  BackupLossScenario scenario("unsalted backup");
  const auto set_salting = [&](bool is_enabled) {
    for (SimulatedNode& node : scenario.nodes()) {
      node.FindCopy(kShard)->store.context().files.set_writes_salted_files(is_enabled);
    }
  };
  const auto count_unsalted_files = [&] {
    scenario.RunAdminCommand({"verify", "0"});
    Store& store = scenario.GetPrimaryNode(kShard).FindCopy(kShard)->store;
    return std::ranges::count_if(store.leases().current_checkpoint().files,
                                 [](const FileSetEntry& entry) { return entry.file->salt() == 0; });
  };
  set_salting(false);
  scenario.CreateSortedSet("older", 2000);
  scenario.CallPrimary({"ZADD", "scores", "-1", "extra"});
  scenario.CallPrimary({"ZREM", "scores", "0"});
  ASSERT_GT(count_unsalted_files(), 0);
  ASSERT_TRUE(scenario.RunBackup("/backup"));
  set_salting(true);
  ASSERT_TRUE(scenario.RunRestore("/backup"));
  EXPECT_EQ(count_unsalted_files(), 0);
  EXPECT_EQ(scenario.CallPrimary({"ZRANK", "older", "1999"}), "1999");
  EXPECT_EQ(scenario.CallPrimary({"ZRANK", "scores", "1234"}), "1234");
  EXPECT_EQ(scenario.CallPrimary({"ZCOUNT", "scores", "0", "inf"}),
            std::to_string(scenario.kMemberCount - 1));
}

}  // namespace
}  // namespace pinkv
