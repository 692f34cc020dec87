// The continuous archive through faults, and what a restore from it yields.
#include <gmock/gmock.h>

#include <numeric>

#include "simulation/scenarios/scenario.h"
#include "simulation/workload/archive_client.h"
#include "streaming/archive/log_tracker.h"
#include "streaming/archive/time_text.h"

namespace pinkv {
namespace {

using archive::TimeInterval;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;

// A counter, a sorted set in the range index, and the times at which the counter had each value.
class ArchiveScenario : public Scenario {
 public:
  explicit ArchiveScenario(std::string_view name, ClusterOptions options = {},
                           ArchiveTimes times = {})
      : Scenario(name, std::move(options)) {
    CreateSortedSet(board_key, kInitialMemberCount);
    Start(times);
  }

  void Start(ArchiveTimes times = {}) {
    EXPECT_TRUE(simulation().RunTask(client_machine(), client.StartArchive(times)));
    client.WaitUntilRestorable();
  }

  UnixMillis GetTime() { return client_machine().GetUnixTime(); }

  // Returns a time at which the counter has its new value, and the set one more member.
  UnixMillis Increment() {
    const std::string value = CallPrimary({"INCR", counter_key});
    EXPECT_EQ(CallPrimary({"ZADD", board_key, "-" + value, "member" + value}), "1");
    RunFor(20ms);
    const UnixMillis time = GetTime();
    values_[time] = std::stoi(value);
    RunFor(20ms);
    return time;
  }

  void WriteBulkData(int kibibyte_count) {
    for (int index = 0; index < kibibyte_count / 16; ++index) {
      ASSERT_EQ(CallPrimary({"SET", MakeKey(fmt::format("bulk{}", index % 20)),
                             std::string(16 * kKiB, static_cast<char>('a' + index % 26))}),
                "\"OK\"");
    }
  }

  void Migrate(ShardId shard) {
    RunAdminCommand({"migrate", std::to_string(slot().value), std::to_string(shard.value)});
    WaitUntil("the slot has migrated", [&] { return GetOwner() == shard; });
    WaitUntilSettled();
  }

  SimulatedNode& FindUploader() {
    const Store& store = GetPrimaryNode(GetOwner()).FindCopy(GetOwner())->store;
    const CopyId uploader = archive::FindCursorState(store).value().uploader;
    return GetNode(GetShard(GetOwner()).FindMember(uploader)->node);
  }

  Scenario& GetTarget() {
    if (!target_)
      target_.emplace(
          "target", ClusterOptions{.node_count = 3, .shard_count = 3, .bucket = options().bucket});
    return *target_;
  }

  Status RestoreSlot(std::optional<UnixMillis> time) {
    return ArchiveClient(GetTarget()).Restore({.slots = SlotSet(slot()), .time = time});
  }

  void ExpectTargetValue(int value) {
    Scenario& target = GetTarget();
    EXPECT_EQ(target.CallPrimary({"INCRBY", counter_key, "0"}), std::to_string(value));
    EXPECT_EQ(target.CallPrimary({"ZCARD", board_key}),
              std::to_string(kInitialMemberCount + value));
    EXPECT_EQ(target.CallPrimary({"ZRANK", board_key, "0"}), std::to_string(value));
  }

  // `time` is a result of Increment.
  void ExpectRestorable(UnixMillis time) {
    const Status status = RestoreSlot(time);
    ASSERT_TRUE(status) << status.error().message;
    ExpectTargetValue(values_.at(time));
  }

  void ExpectEveryIncrementRestorable() {
    client.WaitUntilRestorable();
    EXPECT_THAT(client.ListIntervals(), SizeIs(1));
    for (const auto& [time, value] : values_) ExpectRestorable(time);
  }

  // Every other node loses its disk. `survivor` is down.
  void RecoverFrom(const SimulatedNode& survivor) {
    for (SimulatedNode& node : nodes()) node.machine().SetTurnObserver([] {});
    for (SimulatedNode& node : nodes()) {
      if (&node == &survivor) continue;
      node.Crash();
      node.disk().Wipe();
    }
    for (SimulatedNode& node : nodes()) node.Start();
    RunFor(5s);
    RecoverShard(GetOwner());
    RunFor(20s);
  }

  // Crashes one of three nodes, and pauses the others, whose clocks then disagree. Returns the
  // first.
  SimulatedNode& PauseAndLoseClockAgreement(Duration pause) {
    SimulatedNode& primary = GetPrimaryNode(GetOwner());
    SimulatedNode& crashed = FindReplicaNode();
    crashed.Crash();
    RunFor(5s);
    metadata().SetAvailable(false);
    for (SimulatedNode& node : nodes()) {
      if (&node != &crashed) node.machine().Pause();
    }
    RunFor(pause);
    for (SimulatedNode& node : nodes()) {
      if (&node != &crashed && &node != &primary) node.machine().JumpWallClock(1h);
      if (&node != &crashed) node.machine().Resume();
    }
    return crashed;
  }

  // The names that contain `text`.
  std::vector<std::string> ListObjects(std::string_view text) {
    std::vector<std::string> names;
    for (const auto& [name, content] : bucket().objects) {
      if (name.contains(text)) names.push_back(name);
    }
    return names;
  }

  static constexpr int kInitialMemberCount = 500;

  const std::string counter_key = MakeKey("counter");
  const std::string board_key = MakeKey("board");
  ArchiveClient client{*this};

 private:
  std::map<UnixMillis, int> values_;
  std::optional<Scenario> target_;
};

TEST(ArchiveScenario, RestoresEachTimeThroughMigrationsAndFailovers) {
  ArchiveScenario scenario("each time");
  scenario.StartLoad();
  for (const ShardId shard : {scenario.target_shard(), scenario.source_shard()}) {
    scenario.Increment();
    scenario.Migrate(shard);
    scenario.Increment();
    scenario.InjectFault(FaultKind::kPowerLoss, scenario.GetPrimaryNode(shard), 3s);
    scenario.RunFor(5s);
    scenario.WaitUntilSettled();
  }
  scenario.Increment();
  scenario.ExpectEveryIncrementRestorable();
}

// The source's snapshot and both logs suffice.
TEST(ArchiveScenario, FollowsAHandoffBeforeTheTargetsSnapshot) {
  ArchiveScenario scenario("handoff before a snapshot");
  scenario.Increment();
  const size_t snapshot_count = scenario.ListObjects("/snapshots/").size();
  scenario.Migrate(scenario.target_shard());
  const UnixMillis time = scenario.Increment();
  scenario.client.WaitUntilRestorable();
  ASSERT_THAT(scenario.ListObjects("/snapshots/"), SizeIs(snapshot_count));
  scenario.ExpectRestorable(time);
  scenario.RunFor(15s);
  EXPECT_THAT(scenario.ListObjects("/snapshots/"), SizeIs(snapshot_count + 1));
}

TEST(ArchiveScenario, RestoresTheStateBeforeAndAfterAFlush) {
  ArchiveScenario scenario("flush");
  const UnixMillis time = scenario.Increment();
  scenario.CallCopy(scenario.GetPrimaryNode(scenario.GetOwner()), scenario.GetOwner(),
                    {"FLUSHALL"});
  scenario.client.WaitUntilRestorable();
  scenario.ExpectRestorable(time);
  ASSERT_TRUE(scenario.RestoreSlot(std::nullopt));
  EXPECT_EQ(scenario.GetTarget().CallPrimary({"EXISTS", scenario.counter_key, scenario.board_key}),
            "0");
}

TEST(ArchiveScenario, ReplaysARangeRemovalOfMembersInTheSnapshot) {
  ArchiveScenario scenario("range removal");
  const std::string key = scenario.MakeKey("large");
  scenario.CreateSortedSet(key, 20'000);
  scenario.Start({.snapshot_interval = 1s});
  scenario.Start();
  const size_t snapshot_count = scenario.ListObjects("/snapshots/").size();
  const uint64_t written_bytes = scenario.bucket().written_bytes;
  EXPECT_EQ(scenario.CallPrimary({"ZREMRANGEBYRANK", key, "10", "15009"}), "15000");
  scenario.CallPrimary({"ZADD", key, "11", "11"});
  scenario.client.WaitUntilRestorable();
  ASSERT_THAT(scenario.ListObjects("/snapshots/"), SizeIs(snapshot_count));
  EXPECT_LT(scenario.bucket().written_bytes - written_bytes, 15'000);  // One tombstone.

  ASSERT_TRUE(scenario.RestoreSlot(std::nullopt));
  Scenario& target = scenario.GetTarget();
  EXPECT_EQ(target.CallPrimary({"ZCARD", key}), "5001");
  EXPECT_EQ(target.CallPrimary({"ZRANK", key, "15010"}), "11");
  EXPECT_EQ(target.CallPrimary({"ZREM", key, "12"}), "0");
}

TEST(ArchiveScenario, RestoreIntoTheArchivedClusterIsArchivedToo) {
  ArchiveScenario scenario("restore into the source");
  const UnixMillis early_time = scenario.Increment();
  const UnixMillis late_time = scenario.Increment();
  scenario.client.WaitUntilRestorable();
  ASSERT_TRUE(scenario.client.Restore({.slots = SlotSet(scenario.slot()), .time = early_time}));
  scenario.client.WaitUntilRestorable();
  ASSERT_TRUE(scenario.RestoreSlot(std::nullopt));
  scenario.ExpectTargetValue(1);
  scenario.ExpectRestorable(late_time);
}

TEST(ArchiveScenario, LossOfEveryNodeLosesAtMostFiveSeconds) {
  for (const Duration delay : {0ms, 900ms, 1800ms, 2700ms, 3600ms}) {
    ArchiveScenario scenario(fmt::format("loss of every node, {} ms", delay / 1ms));
    scenario.StartLoad();
    // The uploader is the first to fail.
    scenario.InjectFault(FaultKind::kPause, scenario.FindUploader(), 1h);
    scenario.RunFor(delay);
    const UnixMillis time = scenario.GetTime();
    for (SimulatedNode& node : scenario.nodes()) node.LosePower();
    EXPECT_GT(scenario.client.ListIntervals(SlotSet(scenario.slot())).back().until, time - 5000);
  }
}

TEST(ArchiveScenario, IsolatedPrimaryDoesNotAdvanceTheArchive) {
  ArchiveScenario scenario("isolated primary", {.node_count = 3, .shard_count = 1});
  // Only the primary reaches the store, so it becomes the uploader.
  SimulatedNode& primary = scenario.GetPrimaryNode(scenario.GetOwner());
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node != &primary) scenario.bucket().faults.blocked_hosts.insert(node.name());
  }
  scenario.client.WaitUntilRestorable();
  ASSERT_EQ(&scenario.FindUploader(), &primary);
  const UnixMillis isolation_time = scenario.GetTime();
  scenario.InjectFault(FaultKind::kIsolation, primary, 30s);
  scenario.WaitUntil("a successor serves",
                     [&] { return &scenario.GetPrimaryNode(scenario.GetOwner()) != &primary; });
  scenario.RunFor(1s);
  scenario.Increment();
  scenario.RunFor(20s);
  EXPECT_LE(scenario.client.ListIntervals().back().until, isolation_time);
  scenario.bucket().faults = {};
  scenario.ExpectEveryIncrementRestorable();
}

TEST(ArchiveScenario, AdvancesWithoutEtcd) {
  ArchiveScenario scenario("without etcd");
  scenario.InjectFault(FaultKind::kEtcdOutage, scenario.nodes().front(), 1h);
  scenario.RunFor(10s);
  // The choice of another uploader needs no etcd either.
  scenario.bucket().faults.blocked_hosts = {scenario.FindUploader().name()};
  scenario.Increment();
  scenario.client.WaitUntilRestorable();
  // The target cluster has a node of the same name.
  scenario.bucket().faults.blocked_hosts.clear();
  scenario.ExpectEveryIncrementRestorable();
}

TEST(ArchiveScenario, StalledUploaderIsReplacedAndNothingIsSkipped) {
  for (const std::string_view probe :
       {"archive.log_written", "archive.file_uploaded", "archive.files_uploaded"}) {
    ArchiveScenario scenario(fmt::format("stall at {}", probe), {.shard_count = 1},
                             {.snapshot_interval = 3s});
    scenario.Increment();
    scenario.RunUntilProbe(probe, [&](SimulatedNode& node) {
      scenario.bucket().faults.blocked_hosts = {node.name()};
    });
    scenario.Increment();
    scenario.client.WaitUntilRestorable();
    scenario.Increment();
    scenario.bucket().faults = {.lost_reply_probability = 0.2, .delay_probability = 0.1};
    scenario.RunFor(10s);
    scenario.Increment();
    scenario.bucket().faults = {};
    scenario.ExpectEveryIncrementRestorable();
  }
}

TEST(ArchiveScenario, OutageWithinTheLeaseCapLeavesNoGap) {
  ArchiveScenario scenario("short outage");
  scenario.bucket().faults.is_down = true;
  scenario.Increment();
  scenario.WriteBulkData(2000);
  scenario.RunFor(40s);
  EXPECT_THAT(scenario.RunAdminCommand({"status"}),
              AllOf(HasSubstr("archive_lagging"), HasSubstr("SlowDown")));
  // The cursor's lease survives a restart of every copy.
  scenario.InjectFault(FaultKind::kClusterPowerLoss, scenario.nodes().front(), 1s);
  scenario.RunFor(5s);
  scenario.WaitUntilSettled();
  scenario.Increment();
  scenario.bucket().faults = {};
  scenario.ExpectEveryIncrementRestorable();
  scenario.RunFor(1s);  // The primaries poll their uploaders.
  EXPECT_THAT(scenario.RunAdminCommand({"status"}), Not(HasSubstr("archive_")));
}

TEST(ArchiveScenario, OutageBeyondTheLeaseCapLeavesAGapAndRefusesNoWrite) {
  ClusterOptions options;
  options.node.lease_cap_bytes = 512 * kKiB;
  ArchiveScenario scenario("long outage", options);
  const UnixMillis time_before = scenario.Increment();
  scenario.client.WaitUntilRestorable();
  scenario.bucket().faults.is_down = true;
  const UnixMillis time_in_gap = scenario.Increment();
  scenario.WriteBulkData(4000);
  scenario.RunFor(5s);
  for (SimulatedNode& node : scenario.nodes()) EXPECT_LT(node.disk().GetUsedBytes(), 4000 * kKiB);
  scenario.bucket().faults = {};
  scenario.client.WaitUntilRestorable();
  const UnixMillis time_after = scenario.Increment();
  scenario.client.WaitUntilRestorable();

  EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("archive_gap"));
  const std::vector<TimeInterval> intervals =
      scenario.client.ListIntervals(SlotSet(scenario.slot()));
  ASSERT_THAT(intervals, SizeIs(2));
  EXPECT_THAT(scenario.RestoreSlot(time_in_gap).error().message,
              AllOf(HasSubstr("gap"), HasSubstr(archive::FormatTime(intervals[0].until)),
                    HasSubstr(archive::FormatTime(intervals[1].from))));
  scenario.ExpectRestorable(time_before);
  scenario.ExpectRestorable(time_after);
}

TEST(ArchiveScenario, OneCopyWithTheLogPreventsAGap) {
  ArchiveScenario scenario("one copy with the log", {.node_count = 3, .shard_count = 1});
  scenario.bucket().faults.is_down = true;
  scenario.Increment();
  scenario.WriteBulkData(1000);
  scenario.RunFor(3s);
  // A full sync brings no old log.
  const SimulatedNode* primary = &scenario.GetPrimaryNode(scenario.GetOwner());
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node == primary) continue;
    scenario.InjectFault(FaultKind::kEmptyDisk, node, 100ms);
    scenario.RunFor(10s);
    scenario.WaitUntilSettled();
  }
  for (const bool uploads : {true, false}) {
    scenario.WaitUntil(
        "the primary's turn has passed",
        [&] { return (&scenario.FindUploader() == primary) == uploads; }, 5min);
  }
  scenario.bucket().faults = {};
  scenario.ExpectEveryIncrementRestorable();
}

TEST(ArchiveScenario, RecoveryStartsANewHistoryAndKeepsTheLostWrites) {
  ArchiveScenario scenario("recovery", {.node_count = 3, .shard_count = 1});
  scenario.Increment();
  SimulatedNode& survivor = scenario.FindReplicaNode();
  scenario.RunFor(1s);
  survivor.Crash();
  scenario.Increment();
  const UnixMillis lost_time = scenario.Increment();
  scenario.client.WaitUntilRestorable();
  scenario.RecoverFrom(survivor);
  const UnixMillis new_time = scenario.Increment();
  scenario.client.WaitUntilRestorable();

  EXPECT_EQ(scenario.GetProbeCount("archive.new_history"), 1);
  EXPECT_THAT(scenario.client.ListIntervals(), SizeIs(2));
  scenario.ExpectRestorable(lost_time);
  scenario.ExpectTargetValue(3);
  scenario.ExpectRestorable(new_time);
  scenario.ExpectTargetValue(2);
}

// The survivor's log continues the archive, but lacks a write that was acknowledged.
TEST(ArchiveScenario, RecoveryLeavesAGapEvenIfTheArchiveHasNoLostWrite) {
  ArchiveScenario scenario("recovery behind the archive", {.node_count = 3, .shard_count = 1});
  const UnixMillis time_before = scenario.Increment();
  scenario.client.WaitUntilRestorable();
  scenario.bucket().faults.is_down = true;
  SimulatedNode& survivor = scenario.FindReplicaNode();
  scenario.RunFor(3s);
  survivor.Crash();
  const UnixMillis lost_time = scenario.Increment();
  scenario.RunFor(3s);
  scenario.RecoverFrom(survivor);
  scenario.bucket().faults = {};
  scenario.client.WaitUntilRestorable();
  const UnixMillis time_after = scenario.Increment();
  scenario.client.WaitUntilRestorable();

  const Status status = scenario.RestoreSlot(lost_time + 2000);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("it is in a gap"));
  EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("archive_gap"));
  scenario.ExpectRestorable(time_before);
  scenario.ExpectRestorable(time_after);
}

TEST(ArchiveScenario, WriteWithoutATimeIsNotRestoredIntoThePauseBeforeIt) {
  for (const Duration delay : {0ms, 170ms, 340ms}) {
    ArchiveScenario scenario(fmt::format("write after a pause, {} ms", delay / 1ms),
                             {.node_count = 3, .shard_count = 1});
    scenario.Increment();
    scenario.RunFor(delay);
    SimulatedNode& crashed = scenario.PauseAndLoseClockAgreement(20s);
    const UnixMillis time_in_pause = scenario.GetTime() - 10'000;
    scenario.Increment();
    scenario.RunFor(2s);
    scenario.metadata().SetAvailable(true);
    crashed.Start();
    scenario.client.WaitUntilRestorable();
    if (scenario.RestoreSlot(time_in_pause)) scenario.ExpectTargetValue(1);
  }
}

// As when a shared directory is unmounted for a while.
TEST(ArchiveScenario, WritesNothingToALocationThatNoLongerHoldsTheArchive) {
  ArchiveScenario scenario("empty location", {.shard_count = 1});
  scenario.RunUntilProbe("archive.log_written", [](SimulatedNode& /*node*/) {});
  auto objects = std::exchange(scenario.bucket().objects, {});
  scenario.Increment();
  scenario.WriteBulkData(1000);
  scenario.RunFor(40s);
  EXPECT_THAT(scenario.RunAdminCommand({"status"}),
              AllOf(HasSubstr("archive_lagging"), HasSubstr("holds no archive")));
  ASSERT_THAT(scenario.ListObjects("/"), SizeIs(0));
  scenario.bucket().objects = std::move(objects);
  scenario.ExpectEveryIncrementRestorable();
}

TEST(ArchiveScenario, NewShardIsArchivedFromBeforeItsFirstActivation) {
  ArchiveScenario scenario("new shard");
  scenario.bucket().faults.is_down = true;
  scenario.RunAdminCommand({"add-shard"});
  scenario.RunFor(2s);
  scenario.WaitUntilSettled();
  scenario.Migrate(ShardId{2});
  scenario.Increment();
  scenario.RunFor(1s);
  scenario.bucket().faults = {};
  scenario.ExpectEveryIncrementRestorable();
}

TEST(ArchiveScenario, RemovedShardIsArchivedFirst) {
  ArchiveScenario scenario("removed shard");
  scenario.bucket().faults.is_down = true;
  scenario.Increment();
  scenario.RunAdminCommand({"remove-shard", std::to_string(scenario.source_shard().value)});
  scenario.RunFor(20s);
  scenario.Increment();
  scenario.bucket().faults = {};
  scenario.WaitUntil("the shard is removed",
                     [&] { return scenario.GetView().IsShardRemoved(scenario.source_shard()); });
  scenario.ExpectEveryIncrementRestorable();
}

TEST(ArchiveScenario, ResizesKeepTheArchiveRestorable) {
  ArchiveScenario scenario("resize");
  for (const size_t shard_count : {5, 1, 3}) {
    scenario.RunAdminCommand({"resize", std::to_string(shard_count)});
    scenario.WaitUntilSettled();
    EXPECT_EQ(scenario.GetView().shards.size(), shard_count);
    scenario.Increment();
    scenario.WriteBulkData(16);
  }
  scenario.ExpectEveryIncrementRestorable();
}

TEST(ArchiveScenario, RetentionKeepsWhatItPromisesAndBoundsTheRest) {
  ArchiveScenario scenario("retention", {},
                           {.log_retention = 20s, .retention = 40s, .snapshot_interval = 5s});
  std::vector<size_t> object_counts;
  // Of the last 30 rounds. Single counts vary by a third with compactions and retention's passes.
  const auto get_mean_object_count = [&] {
    return std::accumulate(object_counts.end() - 30, object_counts.end(), 0.0) / 30;
  };
  const auto run_rounds = [&](int count) {
    std::vector<UnixMillis> times;
    for (int round = 0; round < count; ++round) {
      times.push_back(scenario.Increment());
      scenario.WriteBulkData(64);
      scenario.RunFor(2s);
      object_counts.push_back(scenario.bucket().objects.size());
    }
    return times;
  };
  const UnixMillis first_time = run_rounds(5).front();
  scenario.RunAdminCommand({"remove-shard", std::to_string(scenario.source_shard().value)});
  scenario.RunFor(10s);
  run_rounds(45);
  const double object_count = get_mean_object_count();
  const std::vector<UnixMillis> times = run_rounds(45);
  EXPECT_LT(get_mean_object_count(), object_count * 5 / 4);
  // One log object and one empty snapshot.
  EXPECT_THAT(scenario.ListObjects(fmt::format("/shards/{}/", scenario.source_shard())), SizeIs(2));

  scenario.RunAdminCommand({"stop-archive"});
  scenario.RunFor(1s);
  EXPECT_THAT(scenario.RestoreSlot(first_time).error().message,
              HasSubstr("the earliest restorable time is"));
  scenario.ExpectRestorable(times[times.size() - 9]);
  const archive::Catalog catalog = scenario.client.LoadCatalog().value();
  EXPECT_LE(catalog.backups.begin()->second.time, catalog.backups.rbegin()->second.time - 40'000);
  for (const auto& [sequence, backup] : catalog.backups) {
    EXPECT_TRUE(scenario.client.Verify({.generation = sequence}));
  }
}

TEST(ArchiveScenario, RetentionKeepsTheBaseOfTheTimesAfterAPeriodWithoutATime) {
  ArchiveScenario scenario("horizon without a time", {.node_count = 3, .shard_count = 1},
                           {.log_retention = 20s, .retention = 20s});
  SimulatedNode& crashed = scenario.PauseAndLoseClockAgreement(3s);
  scenario.RunFor(3s);
  scenario.Increment();
  scenario.RunFor(20s);
  scenario.metadata().SetAvailable(true);
  crashed.Start();
  scenario.client.WaitUntilRestorable();
  ASSERT_THAT(scenario.client.ListIntervals(), SizeIs(2));
  scenario.RunFor(40s);
  ASSERT_TRUE(scenario.RestoreSlot(std::nullopt));
  scenario.ExpectTargetValue(1);
}

TEST(ArchiveScenario, LongerLogRetentionDeletesNoBackup) {
  ArchiveScenario scenario("longer log retention", {}, {.log_retention = 4s, .retention = 1h});
  scenario.RunFor(20s);
  const size_t backup_count = scenario.ListObjects("/backups/").size();
  ASSERT_GT(backup_count, 5);
  scenario.Start({.log_retention = 1h, .retention = 1h});
  scenario.RunFor(20s);
  EXPECT_GE(scenario.ListObjects("/backups/").size(), backup_count);
}

TEST(ArchiveScenario, RegisteredReaderKeepsItsTime) {
  ArchiveScenario scenario("reader", {},
                           {.log_retention = 4s, .retention = 4s, .snapshot_interval = 2s});
  const UnixMillis time = scenario.Increment();
  const std::string name = fmt::format("s3://archive/readers/{}.{}.1", time + 60'000, time);
  scenario.bucket().objects[name] = "";
  scenario.RunFor(50s);
  scenario.ExpectRestorable(time);
  scenario.RunFor(20s);
  EXPECT_FALSE(scenario.bucket().objects.contains(name));
  EXPECT_FALSE(scenario.RestoreSlot(time));
}

TEST(ArchiveScenario, JumpOfAllClocksDeletesNoRetainedLog) {
  ArchiveScenario scenario("clock jump and retention", {.node_count = 3, .shard_count = 1},
                           {.log_retention = 4min, .retention = 4min, .snapshot_interval = 10s});
  const UnixMillis time = scenario.Increment();
  scenario.RunFor(25s);
  for (SimulatedNode& node : scenario.nodes()) node.machine().JumpWallClock(24h);
  scenario.RunFor(150s);
  ASSERT_GT(scenario.client.ListIntervals().back().until, time + 24h / 1ms);
  scenario.ExpectRestorable(time);
  scenario.RunFor(4min);
  EXPECT_FALSE(scenario.RestoreSlot(time));
}

TEST(ArchiveScenario, RestoreDuringARetentionPassIsRefusedBeforeItChangesASlot) {
  ArchiveScenario scenario("restore beside retention", {.node_count = 3, .shard_count = 1},
                           {.log_retention = 16s, .retention = 16s, .snapshot_interval = 2s});
  scenario.RunFor(30s);
  for (int refusal_count = 0, pass_count = 0; refusal_count < 2; ++pass_count) {
    ASSERT_LT(pass_count, 50);
    const UnixMillis time = scenario.client.ListIntervals().front().from;
    scenario.RunUntilProbe("archive.deletions_planned", [&](SimulatedNode& node) {
      scenario.bucket().faults.blocked_hosts = {node.name()};
    });
    const Status status = scenario.client.Verify({.time = time});
    // Nothing has been deleted yet, so only the announcement can cause a refusal.
    const UnixMillis earliest_time = scenario.client.ListIntervals().front().from;
    EXPECT_EQ(status.has_value(), earliest_time <= time);
    if (!status) {
      ++refusal_count;
      EXPECT_THAT(status.error().message, HasSubstr("the earliest restorable time is"));
      EXPECT_EQ(scenario.client.progress.bytes_total, 0);
    }
    scenario.bucket().faults.blocked_hosts = {};
    scenario.RunFor(500ms);
  }
  scenario.RunFor(20s);
  EXPECT_LE(scenario.ListObjects("/deletions/").size(), 1);
}

TEST(ArchiveScenario, SearchSkipsTheLogThatWasDeletedAfterThePlan) {
  ArchiveScenario scenario("search after a deletion", {.node_count = 3, .shard_count = 1});
  scenario.RunFor(5min);
  const auto run_task = [&](auto task) {
    return scenario.simulation().RunTask(scenario.client_machine(), std::move(task)).value();
  };
  const auto source = run_task(archive::Archive::Open(scenario.client_machine(),
                                                      scenario.options().node.open_object_store,
                                                      scenario.client.location()));
  using archive::LogPoint;
  constexpr uint64_t kLastSequence = 180;
  for (const uint64_t oldest : {2, 5, 170}) {
    const LogPoint begin = run_task(archive::ReadLogHeader(*source, {0}, oldest)).begin;
    for (uint64_t sequence = 1; sequence < oldest; ++sequence) {
      scenario.bucket().objects.erase("s3://archive/" + archive::GetLogName({0}, sequence));
    }
    const auto is_reached = [&](const LogPoint& end) { return end.position > begin.position; };
    EXPECT_EQ(run_task(archive::SearchLog(*source, {0}, 1, kLastSequence, is_reached)), oldest);
  }
}

TEST(ArchiveScenario, DamagedMissingOrForeignObjectChangesNothing) {
  ArchiveScenario scenario("damage", {.shard_count = 1});
  const size_t log_index = scenario.ListObjects("/log/").size();
  scenario.Increment();
  scenario.RunFor(4s);
  const UnixMillis time = scenario.Increment();
  scenario.RunFor(4s);
  scenario.RunAdminCommand({"stop-archive"});
  scenario.RunFor(1s);
  scenario.GetTarget().CallPrimary({"SET", scenario.counter_key, "77"});

  std::map<std::string, std::string>& objects = scenario.bucket().objects;
  std::vector<std::string> names = scenario.ListObjects("/files/");
  names.push_back(scenario.ListObjects("/log/").at(log_index));
  names.push_back(scenario.ListObjects("/snapshots/").at(0));
  const std::string foreign = objects.at(scenario.ListObjects("/log/").back());
  for (const std::string& name : names) {
    const std::string intact = objects.at(name);
    std::string flipped = intact;
    flipped[flipped.size() - 20] ^= 1;
    for (const auto& content : std::vector<std::optional<std::string>>{
             flipped, intact.substr(0, intact.size() - 1), foreign, std::nullopt}) {
      objects.erase(name);
      if (content) objects[name] = *content;
      for (const Status& status :
           {scenario.RestoreSlot(time), scenario.client.Verify({.time = time})}) {
        ASSERT_FALSE(status) << name;
        EXPECT_THAT(status.error().message,
                    testing::AnyOf(HasSubstr(name), HasSubstr("the archive has no time")));
      }
      EXPECT_EQ(scenario.GetTarget().CallPrimary({"INCRBY", scenario.counter_key, "0"}), "77");
    }
    objects[name] = intact;
  }
  scenario.ExpectRestorable(time);
}

TEST(ArchiveScenario, DamagedNewestLogObjectDoesNotStopTheArchive) {
  ArchiveScenario scenario("damaged end", {.shard_count = 1});
  scenario.RunFor(4s);
  scenario.RunAdminCommand({"stop-archive"});
  scenario.RunFor(1s);
  scenario.bucket().objects.at(scenario.ListObjects("/log/").back()) = "damaged";
  scenario.Start();
  const UnixMillis time = scenario.Increment();
  scenario.client.WaitUntilRestorable();
  scenario.ExpectRestorable(time);
}

TEST(ArchiveScenario, StoppedArchiveCostsNothing) {
  ArchiveScenario scenario("stopped");
  scenario.RunAdminCommand({"stop-archive"});
  scenario.RunFor(2s);
  const Store& store =
      scenario.GetPrimaryNode(scenario.GetOwner()).FindCopy(scenario.GetOwner())->store;
  const LogPosition end = store.log().end();
  const uint64_t request_count = scenario.bucket().request_count;
  scenario.RunFor(30s);
  EXPECT_EQ(store.log().end(), end);
  EXPECT_EQ(scenario.bucket().request_count, request_count);
  EXPECT_THAT(scenario.RunAdminCommand({"status"}), Not(HasSubstr("archive")));
}

TEST(ArchiveScenario, KeyThatHadExpiredStaysExpiredUnderAnEarlierClock) {
  ArchiveScenario scenario("expired key");
  scenario.RunFor(1min);
  const std::string key = scenario.MakeKey("session");
  scenario.CallPrimary({"SET", key, "1", "PX", "500"});
  scenario.CallPrimary({"SET", scenario.counter_key, "1", "PX", "3600000"});
  const UnixMillis time = scenario.GetTime() + 501;
  scenario.RunFor(1s);
  scenario.client.WaitUntilRestorable();
  // The target's simulation starts a minute before that time.
  ASSERT_TRUE(scenario.RestoreSlot(time + 500));
  EXPECT_EQ(scenario.GetTarget().CallPrimary({"EXISTS", key}), "0");
  EXPECT_EQ(scenario.GetTarget().CallPrimary({"PEXPIRETIME", scenario.counter_key}),
            scenario.CallPrimary({"PEXPIRETIME", scenario.counter_key}));
}

TEST(UrlBackupScenario, UploadsOnlyNewFilesAndReplacesDeletedOnes) {
  Scenario scenario("incremental backups");
  ArchiveClient client(scenario);
  const auto run_backup = [&] {
    BackupProgress progress;
    EXPECT_TRUE(
        scenario.simulation().RunTask(scenario.client_machine(), client.CreateBackup(progress, 1)));
    return progress.bytes_received;
  };
  scenario.CreateSortedSet(scenario.MakeKey("board"), 20'000);
  const uint64_t full_bytes = run_backup();
  scenario.CallPrimary({"SET", scenario.MakeKey("key"), "1"});
  EXPECT_LT(run_backup(), full_bytes / 20);

  std::erase_if(scenario.bucket().objects,
                [](const auto& entry) { return entry.first.ends_with(".1"); });
  EXPECT_FALSE(client.Verify({}));
  run_backup();
  EXPECT_TRUE(client.Verify({}));
  EXPECT_THAT(client.LoadCatalog().value().backups, SizeIs(2));
}

TEST(UrlBackupScenario, GenerationWhoseSnapshotWasDeletedRestoresNoLaterData) {
  Scenario scenario("deleted snapshot", {.shard_count = 1});
  ArchiveClient client(scenario);
  const auto run_backup = [&](const std::string& value) {
    scenario.CallPrimary({"SET", scenario.MakeKey("key"), value});
    BackupProgress progress;
    EXPECT_TRUE(
        scenario.simulation().RunTask(scenario.client_machine(), client.CreateBackup(progress, 2)));
  };
  run_backup("first");
  run_backup("second");
  ASSERT_EQ(scenario.bucket().objects.erase("s3://archive/" + archive::GetSnapshotName({0}, 2)), 1);
  run_backup("third");
  const Status status = client.Verify({.generation = 2});
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("it is missing"));
  EXPECT_TRUE(client.Verify({.generation = 1}));
  EXPECT_TRUE(client.Verify({.generation = 3}));
}

TEST(UrlBackupScenario, RefusesAStoreThatOverwritesObjects) {
  Scenario scenario("overwriting store");
  scenario.bucket().faults.ignores_create_only = true;
  ArchiveClient client(scenario);
  const Status status =
      scenario.simulation().RunTask(scenario.client_machine(), client.StartArchive({}));
  EXPECT_THAT(status.error().message, HasSubstr("If-None-Match"));
  EXPECT_TRUE(scenario.bucket().objects.empty());
}

}  // namespace
}  // namespace pinkv
