// Backups of a shard that has lost data.
#include <gmock/gmock.h>

#include "backup/backup.h"
#include "backup/restore.h"
#include "simulation/scenarios/damage_scenario.h"
#include "simulation/workload/backup_workload.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

class BackupLossScenario : public DamageScenario {
 public:
  explicit BackupLossScenario(std::string_view name) : DamageScenario(name, {.node_count = 3}) {}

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

}  // namespace
}  // namespace pinkv
