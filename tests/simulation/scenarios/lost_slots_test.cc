// A slot whose migration `recover-shard` has cut from the log fails every request, whatever happens
// to its shard, until it is restored, flushed or accepted.
#include <gmock/gmock.h>

#include "node/admin/admin_client.h"
#include "simulation/scenarios/damage_scenario.h"
#include "simulation/workload/archive_client.h"
#include "simulation/workload/backup_workload.h"
#include "tools/backup/backup.h"
#include "tools/backup/restore.h"

namespace pinkv {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kLossError = "ERR data loss";

class LostSlotScenario : public Scenario {
 public:
  explicit LostSlotScenario(std::string_view name, uint32_t format_level = kFormatLevel)
      : Scenario(name, MakeOptions(format_level)) {
    for (SimulatedNode& node : nodes()) node.machine().SetTurnObserver([] {});
    CallPrimary({"SET", key, "41"});
    for (int index = 0; GetView().FindSlotOwner(ComputeSlot(other_key)) != target_shard();
         ++index) {
      other_key = fmt::format("other{}", index);
    }
    CallPrimary({"SET", other_key, "7"});
    RunFor(1s);
  }

  // Migrates the slot while one replica of the target is down, and destroys its other two disks.
  void DestroyImport() {
    const ShardRecord record = GetShard(target_shard());
    const Member& survivor = record.members[record.members[0].copy == record.primary ? 1 : 0];
    GetNode(survivor.node).Crash();
    Migrate(target_shard());
    for (const Member& member : record.members) {
      if (member.copy == survivor.copy) continue;
      GetNode(member.node).Crash();
      GetNode(member.node).disk().Wipe();
    }
    for (const Member& member : record.members) GetNode(member.node).Start();
    RunFor(5s);
  }

  void RecoverTarget() {
    RecoverShard(target_shard());
    RunFor(20s);
  }

  void LoseSlot() {
    DestroyImport();
    RecoverTarget();
    WaitUntilSettled();
  }

  void Migrate(ShardId shard) {
    RunAdminCommand({"migrate", slot_text, std::to_string(shard.value)});
    WaitUntil("the slot has migrated", [&] { return GetOwner() == shard; });
    RunFor(2s);
  }

  std::string CallOwner(const std::vector<std::string>& command) {
    return CallCopy(GetPrimaryNode(GetOwner()), GetOwner(), command);
  }

  void ExpectLoss() {
    const ShardId owner = GetOwner();
    const std::vector<std::vector<std::string>> reads = {
        {"GET", key},
        {"EXISTS", key},
        {"EVAL_RO", "return 1", "1", key},
        {"DBSIZE"},
        {"SCAN", "0"},
        {"KEYS", "*"},
        {"CLUSTER", "COUNTKEYSINSLOT", slot_text},
        {"CLUSTER", "GETKEYSINSLOT", slot_text, "1"}};
    for (const Member& member : std::vector(GetShard(owner).members)) {
      for (const std::vector<std::string>& command : reads) {
        EXPECT_THAT(CallCopy(GetNode(member.node), owner, command), HasSubstr(kLossError))
            << command.front() << " on " << member.node;
      }
    }
    EXPECT_THAT(CallPrimary({"INCR", key}), HasSubstr(kLossError));
    EXPECT_THAT(CallPrimary({"SET", key, "1"}), HasSubstr(kLossError));
    EXPECT_THAT(CallPrimary({"DEL", key}), HasSubstr(kLossError));
    EXPECT_EQ(CallPrimary({"INCRBY", other_key, "0"}), "7");
    EXPECT_THAT(RunAdminCommand({"status"}),
                AllOf(HasSubstr("slots_lost"), HasSubstr("accept-loss --slots " + slot_text)));
  }

  void ExpectService(int expected_value) {
    EXPECT_EQ(CallPrimary({"INCRBY", key, "0"}), std::to_string(expected_value));
    EXPECT_EQ(CallOwner({"CLUSTER", "COUNTKEYSINSLOT", slot_text}), "1");
    EXPECT_THAT(CallOwner({"DBSIZE"}), Not(HasSubstr("ERR")));
    EXPECT_THAT(RunAdminCommand({"status"}), Not(HasSubstr("slots_lost")));
  }

  void RestartNodes() {
    for (SimulatedNode& node : nodes()) node.LosePower();
    for (SimulatedNode& node : nodes()) node.Start();
    RunFor(1s);
    WaitUntilSettled();
  }

  Status RunBackup(std::string directory) {
    progress = {};
    return simulation().RunTask(client_machine(),
                                CreateBackup(access_, std::move(directory), progress), 10min);
  }

  Status RunRestore(std::string directory, bool replaces_keys) {
    const RestoreOptions options{.directory = std::move(directory),
                                 .scratch_directory = "/scratch",
                                 .slots = SlotSet(slot()),
                                 .replaces_keys = replaces_keys};
    SlotSet slots;
    return simulation().RunTask(client_machine(), RestoreBackup(access_, options, progress, slots),
                                10min);
  }

  const std::string key = MakeKey("counter");
  const std::string slot_text = std::to_string(slot().value);
  std::string other_key = "other";
  BackupProgress progress;

 private:
  static ClusterOptions MakeOptions(uint32_t format_level) {
    ClusterOptions options{.node_count = 7, .shard_count = 2};
    options.node.format_level = format_level;
    return options;
  }

  const ClusterAccess access_ = MakeClusterAccess(*this);
};

TEST(LostSlotScenario, LossSurvivesFailoversRestartsAndSyncs) {
  LostSlotScenario scenario("lost slot, failover");
  scenario.LoseSlot();
  scenario.ExpectLoss();
  const ShardId owner = scenario.GetOwner();
  SimulatedNode& primary = scenario.GetPrimaryNode(owner);
  primary.Crash();
  scenario.WaitUntil("the shard has failed over",
                     [&] { return &scenario.GetPrimaryNode(owner) != &primary; });
  primary.disk().Wipe();
  primary.Start();
  scenario.RunFor(5s);
  scenario.WaitUntilSettled();
  scenario.ExpectLoss();
  scenario.RestartNodes();
  scenario.ExpectLoss();
}

TEST(LostSlotScenario, LossFollowsMigrationsAndTheRemovalOfItsShard) {
  LostSlotScenario scenario("lost slot, migration");
  scenario.LoseSlot();
  scenario.Migrate(scenario.source_shard());
  scenario.ExpectLoss();
  const ShardId former_owner = scenario.target_shard();
  EXPECT_EQ(scenario.CallCopy(scenario.GetPrimaryNode(former_owner), former_owner, {"DBSIZE"}),
            "1");
  scenario.RunAdminCommand({"remove-shard", std::to_string(scenario.source_shard().value)});
  scenario.WaitUntil("the shard is removed",
                     [&] { return scenario.GetView().IsShardRemoved(scenario.source_shard()); });
  scenario.ExpectLoss();
}

TEST(LostSlotScenario, AcceptedLossIsDurableAndSafeToRepeat) {
  LostSlotScenario scenario("lost slot, accepted");
  scenario.LoseSlot();
  const SlotId other_slot = ComputeSlot(scenario.other_key);
  EXPECT_EQ(scenario.RunAdminCommand({"accept-loss", std::to_string(other_slot.value)}), "[]");
  scenario.ExpectLoss();
  EXPECT_THAT(scenario.RunAdminCommand({"accept-loss", "0-16383"}), HasSubstr(scenario.slot_text));
  EXPECT_EQ(scenario.CallPrimary({"INCR", scenario.key}), "1");
  EXPECT_EQ(scenario.RunAdminCommand({"accept-loss", "0-16383"}), "[]");
  scenario.RestartNodes();
  scenario.ExpectService(1);
}

TEST(LostSlotScenario, MigrationDoesNotUndoAnAcceptedLoss) {
  LostSlotScenario scenario("lost slot, accepted during a migration");
  scenario.LoseSlot();
  scenario.SubmitAdminCommand(
      {"migrate", scenario.slot_text, std::to_string(scenario.source_shard().value)});
  scenario.RunUntilProbe("migration.importing", [&](SimulatedNode& /*node*/) {
    for (const Member& member : scenario.GetShard(scenario.source_shard()).members) {
      scenario.GetNode(member.node).machine().Pause();
    }
  });
  SimulatedMachine& client = scenario.client_machine();
  ASSERT_THAT(
      scenario.simulation()
          .RunTask(client,
                   SendCommand(client,
                               scenario.GetPrimaryNode(scenario.target_shard()).GetSeedEndpoint(),
                               {"PINKV", "accept-loss", scenario.slot_text}))
          .value(),
      HasSubstr(scenario.slot_text));
  ASSERT_EQ(scenario.CallPrimary({"INCR", scenario.key}), "1");
  for (const Member& member : scenario.GetShard(scenario.source_shard()).members) {
    scenario.GetNode(member.node).machine().Resume();
  }
  scenario.WaitUntil("the slot has migrated",
                     [&] { return scenario.GetOwner() == scenario.source_shard(); });
  scenario.RunFor(2s);
  scenario.ExpectService(1);
}

TEST(LostSlotScenario, FlushEndsTheLoss) {
  LostSlotScenario scenario("lost slot, flushed");
  scenario.LoseSlot();
  EXPECT_THAT(scenario.CallOwner({"FLUSHALL"}), HasSubstr("OK"));
  scenario.ExpectService(0);
}

TEST(LostSlotScenario, BackupKeepsTheLossAndAnEarlierBackupEndsIt) {
  LostSlotScenario scenario("lost slot, backup");
  ASSERT_TRUE(scenario.RunBackup("/before"));
  scenario.LoseSlot();
  ASSERT_TRUE(scenario.RunBackup("/lost"));
  EXPECT_EQ(scenario.progress.lost_slots, SlotSet(scenario.slot()));
  EXPECT_TRUE(scenario.RunBackup("/lost"));

  ASSERT_TRUE(scenario.RunRestore("/before", /*replaces_keys=*/false));
  scenario.ExpectService(41);
  ASSERT_TRUE(scenario.RunBackup("/restored"));
  EXPECT_TRUE(scenario.progress.lost_slots.empty());

  ASSERT_TRUE(scenario.RunRestore("/lost", /*replaces_keys=*/true));
  scenario.ExpectLoss();
  const Status status = scenario.RunBackup("/restored");
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kDataLoss);
}

// Returns the error with which it ends.
std::string RequestDryRun(Scenario& scenario, ShardId shard) {
  SimulatedMachine& client = scenario.client_machine();
  const auto seed = std::ranges::find_if(scenario.nodes(), &SimulatedNode::is_running);
  return scenario.simulation()
      .RunTask(client, CallAdminCommand(client, seed->GetSeedEndpoint(),
                                        {"recover-shard", std::to_string(shard.value)}, 30s))
      .error()
      .message;
}

TEST(LostSlotScenario, SlotHasNoOwnerUntilEveryNodeCanMarkItAsLost) {
  LostSlotScenario scenario("lost slot, older node", kVersion04FormatLevel);
  scenario.DestroyImport();
  SimulatedNode& old_node = scenario.FindSpareNode();
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node == &old_node) continue;
    scenario.UpgradeNode(node);
    scenario.RunFor(20s);
  }
  // It could get a copy, become the primary, and serve the slot empty.
  EXPECT_THAT(RequestDryRun(scenario, scenario.target_shard()),
              HasSubstr("First upgrade " + old_node.name()));
  old_node.Crash();
  scenario.RunFor(20s);
  // So it could after its return.
  EXPECT_THAT(RequestDryRun(scenario, scenario.target_shard()),
              HasSubstr("First upgrade " + old_node.name()));
  // A drained node gets no copy, but delays the end of the upgrade while it runs.
  old_node.Start();
  scenario.RunFor(5s);
  scenario.RunAdminCommand({"drain-node", old_node.name()});
  scenario.RunFor(5s);
  scenario.RecoverTarget();
  ASSERT_FALSE(scenario.GetView().IsFormatLevel5Enabled());
  EXPECT_THAT(scenario.CallPrimary({"INCR", scenario.key}), HasSubstr("TRYAGAIN"));
  EXPECT_THAT(scenario.CallOwner({"DBSIZE"}), HasSubstr("TRYAGAIN"));
  EXPECT_EQ(scenario.CallPrimary({"INCRBY", scenario.other_key, "0"}), "7");
  EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("have no owner until every node"));

  scenario.UpgradeNode(old_node);
  scenario.RunFor(20s);
  scenario.ExpectLoss();
}

TEST(LostSlotScenario, SalvagedCopyWithLostSlotsWaitsForTheUpgrade) {
  ClusterOptions options{.node_count = 3};
  options.node.format_level = kVersion04FormatLevel;
  options.node.checkpoint_interval = 1h;
  DamageScenario scenario("lost slots of a salvage, older nodes", options);
  for (const char* key : {"first", "second", "third"}) {
    scenario.CallPrimary({"SET", key, fmt::format("{} logged value", key)});
  }
  scenario.RunFor(100ms);
  SimulatedNode& survivor = scenario.nodes().front();
  for (SimulatedNode& node : scenario.nodes()) {
    node.Crash();
    if (&node != &survivor) node.disk().Wipe();
  }
  DamageText(survivor, ".log", "first logged");
  for (SimulatedNode& node : scenario.nodes()) node.Start();
  scenario.RunFor(5s);
  // Its salvage would drop the losses.
  EXPECT_THAT(RequestDryRun(scenario, kShard), HasSubstr("First upgrade " + survivor.name()));
  scenario.UpgradeNode(survivor);
  scenario.RunFor(20s);
  scenario.AcceptDataLoss();
  scenario.RunFor(20s);
  EXPECT_EQ(survivor.FindCopy(kShard), nullptr);
  EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("require version 0.5"));
  for (SimulatedNode& node : scenario.nodes()) {
    scenario.UpgradeNode(node);
    scenario.RunFor(20s);
  }
  scenario.WaitUntilSettled();
  EXPECT_THAT(scenario.CallPrimary({"INCR", "first"}), HasSubstr(kLossError));
}

TEST(LostSlotScenario, ArchiveHasTheLossAndTheStateBeforeIt) {
  LostSlotScenario scenario("lost slot in an archive");
  ArchiveClient client(scenario);
  ASSERT_TRUE(scenario.simulation().RunTask(scenario.client_machine(), client.StartArchive({})));
  client.WaitUntilRestorable();
  const UnixMillis time_before = scenario.client_machine().GetUnixTime();
  client.WaitUntilRestorable();
  scenario.LoseSlot();
  client.WaitUntilRestorable();
  const SlotSet slots(scenario.slot());
  const UnixMillis time_after = client.ListIntervals().back().until;

  ASSERT_TRUE(client.Restore({.slots = slots, .time = time_before}));
  EXPECT_EQ(scenario.CallPrimary({"INCRBY", scenario.key, "0"}), "41");
  ASSERT_TRUE(client.Restore({.slots = slots, .time = time_after}));
  EXPECT_EQ(client.report.lost_slots, slots);
  scenario.ExpectLoss();
}

}  // namespace
}  // namespace pinkv
