// A collection of format level 5 goes through the cluster's operations, none of which knows its
// type.
#include <gmock/gmock.h>

#include "simulation/scenarios/damage_scenario.h"
#include "simulation/workload/backup_workload.h"
#include "simulation/workload/simulated_operator.h"
#include "tools/backup/backup.h"
#include "tools/backup/restore.h"
#include "unit/storage/store/collection_model.h"

namespace pinkv {
namespace {

using testing::Not;

// No command writes such a collection, so the scenario uses the stores directly.
class CollectionScenario : public Scenario {
 public:
  CollectionScenario(std::string_view name, ValueType type)
      : Scenario(fmt::format("{} of type {}", name, std::to_underlying(type))), model_(key, type) {
    for (int round = 0; round < 3; ++round) {
      Write();
      Verify();
    }
  }

  void Write(bool is_annotated = false) {
    const ShardId owner = GetOwner();
    SimulatedNode& node = GetPrimaryNode(owner);
    node.FindCopy(owner)->store.context().is_log_annotated = is_annotated;
    const Status status = simulation().RunTask(
        node.machine(), model_.WriteRandomChanges(node.FindCopy(owner)->store, 50));
    PINKV_CHECK(status, "{}", status.error());
  }

  // Takes a checkpoint on each copy, and compares their digests.
  void Verify() {
    const std::string reply = RunAdminCommand({"verify", std::to_string(GetOwner().value)});
    EXPECT_TRUE(CheckVerification(reply).IsConsistent()) << reply;
  }

  void ExpectContentOnEachCopy() {
    Verify();
    const ShardId owner = GetOwner();
    for (const Member& member : std::vector(GetShard(owner).members)) {
      SimulatedNode& node = GetNode(member.node);
      const Status status =
          simulation().RunTask(node.machine(), model_.CheckContent(node.FindCopy(owner)->store));
      EXPECT_TRUE(status) << member.node << ": " << status.error().message;
    }
  }

  const std::string key = MakeKey("collection");

 private:
  CollectionModel model_;
};

using Level5CollectionScenario = testing::TestWithParam<ValueType>;

TEST_P(Level5CollectionScenario, MigratesWithItsLaterWritesAndAnnotations) {
  CollectionScenario scenario("migration", GetParam());
  const ShardId target = scenario.target_shard();
  const LogAddress target_start =
      scenario.GetPrimaryNode(target).FindCopy(target)->store.log().end().address;
  scenario.RequestMigration();
  scenario.RunUntilProbe("migration.copying", [](SimulatedNode&) {});
  // The exported checkpoint is leased by now, so this write reaches the target through its log.
  scenario.Write(/*is_annotated=*/true);
  std::string target_log;
  scenario.RunUntilProbe("migration.activating", [&](SimulatedNode& node) {
    const RecordLog& log = node.FindCopy(target)->store.log();
    for (LogAddress address = target_start; address < log.end().address;
         address = target_start + target_log.size()) {
      target_log += log.ReadCachedBatches(address, kMiB).value().view();
    }
  });
  std::string annotation;
  AppendRecord(annotation, AnnotationRecord{scenario.slot(), AnnotationKind::kMembersOfKey,
                                            GetParam(), 0, scenario.key});
  EXPECT_TRUE(target_log.contains(annotation));
  scenario.WaitUntil("the slot has migrated", [&] { return scenario.GetOwner() == target; });

  for (SimulatedNode& other : scenario.nodes()) other.LosePower();
  for (SimulatedNode& other : scenario.nodes()) other.Start();
  scenario.RunFor(1s);
  scenario.WaitUntilSettled();
  scenario.ExpectContentOnEachCopy();
}

TEST_P(Level5CollectionScenario, IsSyncedToAWipedCopyAndRepairedInADamagedOne) {
  CollectionScenario scenario("sync and repair", GetParam());
  SimulatedNode& wiped = scenario.FindReplicaNode();
  wiped.Crash();
  wiped.disk().Wipe();
  scenario.Write();
  wiped.Start();
  scenario.RunFor(5s);
  scenario.WaitUntilSettled();
  scenario.ExpectContentOnEachCopy();

  SimulatedNode& damaged = scenario.FindReplicaNode();
  const std::vector<std::string> paths = ListFiles(damaged, ".range");
  ASSERT_FALSE(paths.empty());
  damaged.Crash();
  for (const std::string& path : paths) {
    for (const uint64_t offset : {100, 3000}) damaged.FlipBit(path, offset, 0);
  }
  damaged.Start();
  scenario.RunFor(5s);
  scenario.WaitUntilSettled();
  scenario.RunAdminCommand({"verify", std::to_string(scenario.GetOwner().value)});
  scenario.RunFor(30s);
  scenario.ExpectContentOnEachCopy();
  EXPECT_THAT(ListFiles(damaged, ".range"), Not(testing::IsSupersetOf(paths)));
  EXPECT_EQ(CountDirectories(damaged, ".damaged"), 0);
}

TEST_P(Level5CollectionScenario, IsRestoredFromABackup) {
  CollectionScenario scenario("backup", GetParam());
  scenario.Write();
  scenario.RunFor(1s);
  const ClusterAccess access = MakeClusterAccess(scenario);
  BackupProgress progress;
  ASSERT_TRUE(scenario.simulation().RunTask(scenario.client_machine(),
                                            CreateBackup(access, "/backup", progress), 10min));
  EXPECT_EQ(scenario.CallPrimary({"DEL", scenario.key}), "1");
  const RestoreOptions options{
      .directory = "/backup", .scratch_directory = "/scratch", .replaces_keys = true};
  SlotSet slots;
  ASSERT_TRUE(scenario.simulation().RunTask(
      scenario.client_machine(), RestoreBackup(access, options, progress, slots), 10min));
  scenario.ExpectContentOnEachCopy();
}

// A hash with field deadlines, and a type that no source file names.
INSTANTIATE_TEST_SUITE_P(Types, Level5CollectionScenario,
                         testing::Values(ValueType::kHash, ValueType{200}));

}  // namespace
}  // namespace pinkv
