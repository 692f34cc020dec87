// What a backup or a restore may delete or replace, and what it repeats after a fault.
#include "tools/backup/backup.h"

#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"
#include "tools/backup/restore.h"

namespace pinkv {
namespace {

// The faults begin at each multiple of the step, which is shorter than a commit.
constexpr Duration kFaultDelayStep = 200us;

// The backup has the counter at 0, and the cluster at 1000.
class CounterBackup : public Scenario {
 public:
  explicit CounterBackup(std::string_view name, ClusterOptions options = {.shard_count = 1})
      : Scenario(name, std::move(options)) {
    CallPrimary({"SET", counter_key_, "0"});
    EXPECT_TRUE(RunBackup());
    CallPrimary({"SET", counter_key_, "1000"});
  }

  Status RunBackup() {
    return simulation().RunTask(client_machine(), CreateBackup(access_, "/backup", progress_),
                                10min);
  }
  // Returns `delay` after the primary has the files: false if the restore has finished by then.
  bool StartRestore(Duration delay, bool replaces_keys = true) {
    scope_.Spawn(Restore(replaces_keys));
    RunUntilProbe("migration.copied", [](auto&) {});
    RunFor(delay);
    return !status;
  }
  Status RestoreAllSlots() {
    const RestoreOptions options{
        .directory = "/backup", .scratch_directory = "/scratch", .replaces_keys = true};
    return simulation().RunTask(client_machine(),
                                RestoreBackup(access_, options, progress_, restored_slots), 20min);
  }
  void BlockReplies() { network().BlockLink(primary().name(), client_machine().host()); }
  void IncrementFor(Duration duration) {
    for (const Duration end = GetElapsedTime() + duration; GetElapsedTime() < end; RunFor(200ms)) {
      const ShardRecord shard = GetShard(GetOwner());
      const Result<std::string> reply = simulation().RunTask(
          application_,
          SendCommand(application_, shard.FindMember(shard.primary)->GetClientEndpoint(),
                      {"INCR", counter_key_}));
      if (reply.value() == "1") ++import_count;
    }
  }
  void ExpectOneImport() {
    EXPECT_EQ(status, std::optional(Status()));
    EXPECT_EQ(import_count, 1);
  }
  SimulatedNode& primary() { return GetPrimaryNode(source_shard()); }
  SimulatedNetwork& network() { return simulation().network(); }

  std::optional<Status> status;
  SlotSet restored_slots;
  RestoreReport report;
  size_t import_count = 0;

 private:
  Task<> Restore(bool replaces_keys) {
    const RestoreOptions options{.directory = "/backup",
                                 .scratch_directory = "/scratch",
                                 .slots = SlotSet(slot()),
                                 .replaces_keys = replaces_keys};
    status = co_await RestoreBackup(access_, options, progress_, restored_slots, &report);
  }

  const std::string counter_key_ = MakeKey("counter");
  const ClusterAccess access_ = MakeClusterAccess(*this);
  SimulatedMachine& application_ = simulation().AddMachine("application");
  BackupProgress progress_;
  TaskScope scope_{client_machine()};
};

TEST(RestoreScenario, LostReplyCausesNoSecondImport) {
  for (Duration delay = 0s;; delay += kFaultDelayStep) {
    CounterBackup scenario("lost reply");
    if (!scenario.StartRestore(delay)) break;
    scenario.BlockReplies();
    scenario.IncrementFor(12s);
    scenario.network().HealLinks();
    scenario.IncrementFor(3s);
    scenario.ExpectOneImport();
  }
}

TEST(RestoreScenario, DamagedStagedRangeFileIsDownloadedAgain) {
  CounterBackup scenario("damaged staged range file", {.node_count = 3, .shard_count = 1});
  const std::string key = scenario.MakeKey("set");
  std::vector<std::string> command = {"SADD", key};
  for (int index = 0; index < 2000; ++index) command.push_back(fmt::format("member {}", index));
  scenario.CallPrimary(command);
  ASSERT_TRUE(scenario.RunBackup());
  scenario.CallPrimary({"DEL", key});
  SimulatedNode& primary = scenario.primary();
  // The replicas must not receive the files while the primary downloads them.
  const auto set_out_of_inodes = [&](bool is_out_of_inodes) {
    for (SimulatedNode& node : scenario.nodes()) {
      if (&node != &primary) node.disk().options().is_out_of_inodes = is_out_of_inodes;
    }
  };
  set_out_of_inodes(true);
  ASSERT_TRUE(scenario.StartRestore(0s));
  Store& store = primary.FindCopy(scenario.source_shard())->store;
  const DownloadTable& staging = store.leases().staging();
  for (const StagedFile& staged : staging.ListFiles(staging.ListDownloads().at(0))) {
    const std::string path = store.context().files.Find(staged.id).value()->path();
    if (path.ends_with(".range")) primary.FlipBit(path, kBlockSize + 100, 0);
  }
  set_out_of_inodes(false);
  scenario.WaitUntil("the restore ends", [&] { return scenario.status.has_value(); });
  EXPECT_TRUE(*scenario.status) << scenario.status->error().message;
  EXPECT_GT(scenario.GetProbeCount("migration.copied"), 1);
  EXPECT_EQ(scenario.CallPrimary({"SCARD", key}), "2000");
}

TEST(RestoreScenario, NextOwnerOfTheSlotGetsNoSecondImport) {
  for (Duration delay = 0s;; delay += kFaultDelayStep) {
    CounterBackup scenario("lost reply and migration", {.node_count = 6});
    if (!scenario.StartRestore(delay)) break;
    scenario.network().ResetConnections(scenario.primary().name(),
                                        scenario.client_machine().host());
    const ShardRecord shard = scenario.GetShard(scenario.source_shard());
    scenario.network().BlockPorts(scenario.client_machine().host(), scenario.primary().name(),
                                  {shard.FindMember(shard.primary)->GetPeerAddress().endpoint.port},
                                  /*is_silent=*/true);
    scenario.IncrementFor(1s);
    // The shard that knows the outcome is left without slots.
    scenario.SubmitAdminCommand(
        {"migrate", "0-16383", std::to_string(scenario.target_shard().value)});
    scenario.IncrementFor(2s);
    scenario.network().HealLinks();
    scenario.IncrementFor(12s);
    scenario.ExpectOneImport();
  }
}

TEST(RestoreScenario, FailoverDoesNotMakeTheRestoredKeysLookLikeExistingOnes) {
  for (Duration delay = 0s;; delay += kFaultDelayStep) {
    CounterBackup scenario("failover");
    scenario.CallPrimary({"DEL", scenario.MakeKey("counter")});
    if (!scenario.StartRestore(delay, /*replaces_keys=*/false)) break;
    scenario.InjectFault(FaultKind::kCrash, scenario.primary(), 1min);
    scenario.RunFor(15s);
    scenario.IncrementFor(1s);
    scenario.ExpectOneImport();
  }
}

TEST(RestoreScenario, SlotThatIsReportedAsNotRestoredKeepsItsKeys) {
  size_t unknown_count = 0;
  for (Duration delay = 0s;; delay += 2 * kFaultDelayStep) {
    CounterBackup scenario("lasting partition", {.node_count = 3, .shard_count = 1});
    if (!scenario.StartRestore(delay)) break;
    scenario.network().IsolateHost(scenario.client_machine().host());
    scenario.WaitUntil("the restore ends", [&] { return scenario.status.has_value(); });
    scenario.network().HealLinks();
    scenario.IncrementFor(1s);
    if (scenario.report.unknown_slots.empty()) {
      EXPECT_EQ(scenario.import_count, scenario.restored_slots.size());
    } else {
      EXPECT_GT(delay, 0s) << "no commit message was sent, so the outcome is known";
      EXPECT_FALSE(*scenario.status);
      EXPECT_LE(scenario.import_count, 1);
      ++unknown_count;
    }
  }
  EXPECT_GT(unknown_count, 0);
}

TEST(BackupScenario, ThousandsOfSlotRangesAreNotStoredForEachFile) {
  constexpr size_t kRangeCount = 4096;
  CounterBackup scenario("fragmented slots", {.node_count = 3, .shard_count = 2});
  std::vector<int> slots(kRangeCount);
  std::ranges::generate(slots, [slot = -1]() mutable { return slot += 2; });
  scenario.SubmitAdminCommand({"migrate", fmt::format("{}", fmt::join(slots, ",")), "1"});
  scenario.WaitUntil("the migration has succeeded", [&] {
    return scenario.GetView().operations.rbegin()->second.record.state ==
           OperationState::kSucceeded;
  });
  constexpr int kKeyCount = 100;
  const std::string value(100'000, 'x');  // They fill many files.
  for (int index = 0; index < kKeyCount; ++index) {
    scenario.CallPrimary({"SET", std::to_string(index), value});
  }
  scenario.RunFor(5s);

  uint64_t max_table_bytes = 0;
  const auto sample_lease_tables = [&]() -> Task<> {
    while (true) {
      for (SimulatedNode& node : scenario.nodes()) {
        for (const auto& [path, size] : node.disk().ListFiles()) {
          if (path.ends_with("/leases")) max_table_bytes = std::max(max_table_bytes, size);
        }
      }
      co_await scenario.client_machine().Sleep(kFaultDelayStep);
    }
  };
  {
    TaskScope scope(scenario.client_machine());
    scope.Spawn(sample_lease_tables());
    ASSERT_EQ(scenario.RunBackup(), Status());
  }
  // The checkpoint's metadata has the ranges once.
  EXPECT_THAT(max_table_bytes,
              testing::AllOf(testing::Gt(kRangeCount), testing::Lt(24 * kRangeCount)));

  for (int index = 0; index < kKeyCount; ++index) {
    scenario.CallPrimary({"DEL", std::to_string(index)});
  }
  const uint64_t import_count = scenario.GetProbeCount("migration.copied");
  ASSERT_EQ(scenario.RestoreAllSlots(), Status());
  EXPECT_EQ(scenario.GetProbeCount("migration.copied") - import_count, 2 * kRangeCount / 1024);
  for (int index = 0; index < kKeyCount; ++index) {
    EXPECT_EQ(scenario.CallPrimary({"STRLEN", std::to_string(index)}), std::to_string(value.size()))
        << index;
  }
}

TEST(BackupScenario, LongDownloadSurvivesInterruptionsOverAMinuteApart) {
  ClusterOptions options{.node_count = 3, .shard_count = 1};
  options.node.max_transfer_bytes_per_second = 128 * kKiB;
  CounterBackup scenario("two interruptions", options);
  for (int index = 0; index < 300; ++index) {
    scenario.CallPrimary({"SET", std::to_string(index), std::string(40'000, 'x')});
  }
  size_t interruption_count = 0;
  const auto interrupt_download = [&]() -> Task<> {
    for (const Duration delay : {5s, 65s}) {
      co_await scenario.client_machine().Sleep(delay);
      for (const SimulatedNode& node : scenario.nodes()) {
        scenario.network().ResetConnections(node.name(), scenario.client_machine().host());
      }
      ++interruption_count;
    }
  };
  TaskScope scope(scenario.client_machine());
  scope.Spawn(interrupt_download());
  EXPECT_EQ(scenario.RunBackup(), Status());
  EXPECT_EQ(interruption_count, 2);

  scope.Spawn(interrupt_download());
  EXPECT_EQ(scenario.RestoreAllSlots(), Status());
  EXPECT_EQ(interruption_count, 4);
}

TEST(BackupScenario, SourceWithoutSpaceForACheckpointIsReplaced) {
  CounterBackup scenario("full source", {.node_count = 3, .shard_count = 1});
  scenario.RunFor(100ms);
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node == &scenario.primary()) continue;
    node.disk().options().capacity_bytes = node.disk().GetUsedBytes();
    EXPECT_EQ(scenario.RunBackup(), Status());
    node.disk().options() = scenario.options().disk;
    scenario.WaitUntilSettled();
    scenario.CallPrimary({"SET", node.name(), "changed"});
    scenario.RunFor(100ms);
  }
}

}  // namespace
}  // namespace pinkv
