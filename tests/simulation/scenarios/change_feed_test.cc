// The change feed through faults of the cluster, of the store and of its reader.
#include "tools/feed/change_feed.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "simulation/checks/change_model.h"
#include "simulation/scenarios/clock_scenario.h"
#include "simulation/workload/archive_client.h"
#include "streaming/archive/log_tracker.h"
#include "streaming/changes/change_decoder.h"
#include "streaming/changes/log_barrier.h"
#include "streaming/changes/log_follower.h"
#include "streaming/changes/slot_mirror.h"

namespace pinkv {
namespace {

using changes::LogFollower;
using testing::ElementsAre;
using testing::HasSubstr;

// It has a reader, which runs `pinkv changes --follow` on the client's machine.
class FeedScenario : public ClockScenario {
 public:
  explicit FeedScenario(std::string_view name, ClusterOptions options = {}, ArchiveTimes times = {})
      : ClockScenario(name, std::move(options)) {
    EXPECT_TRUE(simulation().RunTask(client_machine(), client.StartArchive(times)));
    client.WaitUntilRestorable();
    archive_ =
        simulation()
            .RunTask(client_machine(), archive::Archive::Open(
                                           client_machine(), this->options().node.open_object_store,
                                           client.location()))
            .value();
    RestartReader();
    WaitUntil("the reader has a cursor", [&] { return !cursor.empty(); });
  }

  archive::Archive& archive() { return *archive_; }

  // Like a consumer that commits at each checkpoint, it forgets the lines after its cursor.
  void RestartReader() {
    reader_.CancelAll();
    lines.resize(committed_line_count_);
    reader_.Spawn(RunReader());
  }
  void StopReader() { reader_.CancelAll(); }

  void Increment() { last_value_ = std::stoi(Call({"INCR", counter_key})); }

  void Migrate(ShardId shard) {
    RunAdminCommand({"migrate", std::to_string(slot().value), std::to_string(shard.value)});
    WaitUntil("the slot has migrated", [&] { return GetOwner() == shard; });
    WaitUntilSettled();
  }

  // The counter's values, and the other operations on it or on whole slots, up to now.
  std::vector<std::string> ReadHistory(std::string_view key) {
    const UnixMillis time = GetTime();
    WaitUntil("the feed is current", [&] { return cursor_time_ > time || !reader_status; }, 3min);
    std::vector<std::string> history;
    for (const nlohmann::json& line : lines) {
      if (line.contains("key") && line["key"] != key) continue;
      const auto has_slot = [&](const auto& range) {
        return range[0] <= slot().value && slot().value <= range[1];
      };
      if (line.contains("slots") && std::ranges::none_of(line["slots"], has_slot)) continue;
      history.push_back(line["operation"] == "set" ? line["result"]
                                                   : line.value("cause", line["operation"]));
    }
    return history;
  }

  void ExpectEachIncrementOnce() {
    std::vector<std::string> expected;
    for (int value = 1; value <= last_value_; ++value) expected.push_back(std::to_string(value));
    EXPECT_EQ(ReadHistory(counter_key), expected);
    EXPECT_TRUE(reader_status) << reader_status.error().message;
  }

  const std::string counter_key = MakeKey("counter");
  ArchiveClient client{*this};
  std::vector<nlohmann::json> lines;  // Without the checkpoints.
  std::string cursor;
  Status reader_status;

 private:
  Task<> RunReader() {
    FeedOptions feed_options{.starts_at_end = true, .follows = true};
    if (!cursor.empty()) feed_options.cursor = changes::ParseCursor(cursor).value();
    feed_options.write_lines = [this](std::string_view text) -> Task<Status> {
      for (const auto part : std::views::split(text, '\n')) {
        if (part.empty()) continue;
        nlohmann::json line = nlohmann::json::parse(part.begin(), part.end());
        if (!line.contains("cursor")) lines.push_back(std::move(line));
      }
      co_return {};
    };
    feed_options.save_cursor = [this](std::string text) -> Task<Status> {
      cursor = std::move(text);
      cursor_time_ = changes::ParseCursor(cursor).value().GetTime();
      committed_line_count_ = lines.size();
      co_return {};
    };
    reader_status = {};
    reader_status = co_await RunChangeFeed(*archive_, std::move(feed_options));
  }

  std::unique_ptr<archive::Archive> archive_;
  int last_value_ = 0;
  UnixMillis cursor_time_ = 0;
  size_t committed_line_count_ = 0;
  TaskScope reader_{client_machine()};
};

// Applies the feed to the keys of a snapshot, and starts again from its cursor at random events.
class CheckedConsumer {
 public:
  explicit CheckedConsumer(FeedScenario& scenario)
      : scenario_(scenario), archive_(scenario.archive()), scope_(scenario.client_machine()) {
    cursor_.tracks = LoadLatestState(model_);
    scope_.Spawn(Follow());
  }

  // For a cluster without writes.
  void ExpectStateOfRestore() {
    // The deletions of expired keys go on, so the comparison needs a time without one.
    for (uint64_t count = UINT64_MAX; std::exchange(count, batch_count_) != batch_count_;) {
      scenario_.RunFor(5s);
      ChangeModel expected;
      LoadLatestState(expected);
      scenario_.RunFor(5s);
      if (count != batch_count_) continue;
      EXPECT_GT(expected.key_count(), 10);
      EXPECT_EQ(model_.FindDifference(expected), std::nullopt);
    }
  }

 private:
  std::vector<changes::LogTrack> LoadLatestState(ChangeModel& model) {
    const auto plans = archive::Timeline(scenario_.client.LoadCatalog().value())
                           .PlanRestore(SlotSet::All(), std::nullopt)
                           .value();
    std::vector<changes::LogTrack> tracks;
    const auto load = [&]() -> Task<Status> {
      BackgroundScheduler scheduler;
      CO_ASSIGN_OR_RETURN(const auto mirror,
                          co_await changes::SlotMirror::Open(
                              archive_, scheduler, {fmt::format("/mirror{}", ++mirror_count_)},
                              /*segment_size_bytes=*/kMiB));
      for (const archive::RestorePlan& plan : plans) {
        CO_RETURN_IF_ERROR(co_await mirror->LoadSlots(plan));
        CO_ASSIGN_OR_RETURN(tracks.emplace_back(),
                            co_await changes::FindTrackAfter(archive_, plan));
      }
      co_return co_await mirror->ScanSlots(SlotSet::All(), model);
    };
    const Status status = scenario_.simulation().RunTask(scenario_.client_machine(), load(), 5min);
    PINKV_CHECK(status, "{}", status.error());
    return tracks;
  }

  Task<> Follow() {
    while (true) {
      LogFollower follower(archive_, LogFollower::Extent::kEndless);
      follower.AddCursor(changes::ParseCursor(FormatCursor(cursor_)).value());
      const Status status = co_await ApplyEvents(follower);
      PINKV_CHECK(status, "{}", status.error());
      cursor_ = follower.GetCursor();
    }
  }

  Task<Status> ApplyEvents(LogFollower& follower) {
    while (!scenario_.random().DrawBool(follower.GetCursor().departures.empty() ? 0.002 : 0.05)) {
      CO_ASSIGN_OR_RETURN(const std::optional<changes::LogEvent> event, follower.ReadNextEvent());
      if (!event) {
        co_await follower.changed().Wait();
        continue;
      }
      PINKV_CHECK(!event->reset, "slots {} are reset", event->reset->slots.ToString());
      model_.DropSlots(event->flushed_slots);
      CO_ASSIGN_OR_RETURN(const SlotSet omitted, co_await DecodeChanges(archive_, *event, model_));
      PINKV_CHECK(omitted.empty(), "changes of slots {} are omitted", omitted.ToString());
      batch_count_ += !event->records.empty();
    }
    co_return {};
  }

  FeedScenario& scenario_;
  archive::Archive& archive_;
  ChangeModel model_;
  changes::Cursor cursor_;
  uint64_t batch_count_ = 0;
  int mirror_count_ = 0;
  TaskScope scope_;
};

using RandomFeedScenario = testing::TestWithParam<int>;

TEST_P(RandomFeedScenario, ChangesLeadFromOneRestorableStateToTheNext) {
  FeedScenario scenario(fmt::format("random faults {}", GetParam()), {},
                        {.snapshot_interval = GetParam() % 2 == 0 ? 3s : 1h});
  SeededRandom& random = scenario.random();
  scenario.StartLoad();
  scenario.client.WaitUntilRestorable();
  CheckedConsumer consumer(scenario);
  scenario.bucket().faults = {.max_latency = 20ms, .lost_reply_probability = 0.02};
  for (int round = 0; round < 6; ++round) {
    const SlotId slot = random.DrawElement(scenario.traffic().hash_tags()).slot;
    const ShardId owner = scenario.GetView().FindSlotOwner(slot).value();
    const ShardId other = std::ranges::find_if(scenario.GetView().shards, [&](const auto& shard) {
                            return shard.first != owner;
                          })->first;
    scenario.RunAdminCommand(round % 3 == 2
                                 ? std::vector<std::string>{"resize", round == 2 ? "3" : "2"}
                                 : std::vector<std::string>{"migrate", std::to_string(slot.value),
                                                            std::to_string(other.value)});
    scenario.RunFor(random.DrawDuration(0s, 200ms));
    const FaultKind kind = random.DrawOneOf(
        {FaultKind::kCrash, FaultKind::kPowerLoss, FaultKind::kPause, FaultKind::kIsolation});
    scenario.faults().Inject(kind, scenario.GetPrimaryNode(random.DrawOneOf({owner, other})), 2s);
    scenario.RunFor(3s);
    scenario.WaitUntilSettled();
  }
  scenario.bucket().faults = {};
  scenario.HealAndCheckConvergence();
  consumer.ExpectStateOfRestore();
  EXPECT_GT(scenario.GetProbeCount("changes.handoff_followed"), 4);
  EXPECT_TRUE(scenario.reader_status) << scenario.reader_status.error().message;
}

INSTANTIATE_TEST_SUITE_P(, RandomFeedScenario, testing::Range(0, 3));

// The target's log has the later versions while the source's still lacks the earlier ones.
TEST(FeedScenario, WaitsForTheSourceOfAMigrationAndResumesFromAnyCursor) {
  FeedScenario scenario("stalled source");
  std::vector<std::pair<std::string, size_t>> cursors;
  for (const ShardId shard : {scenario.target_shard(), scenario.source_shard()}) {
    const Store& store = scenario.GetPrimary().FindCopy(scenario.GetOwner())->store;
    const CopyId uploader = archive::FindCursorState(store).value().uploader;
    scenario.bucket().faults.blocked_hosts = {
        scenario.GetShard(scenario.GetOwner()).FindMember(uploader)->node};
    scenario.Increment();
    scenario.Migrate(shard);
    for (int index = 0; index < 10; ++index) {
      scenario.Increment();
      scenario.RunFor(700ms);
      scenario.RestartReader();
      cursors.emplace_back(scenario.cursor, scenario.lines.size());
    }
    scenario.bucket().faults = {};
  }
  scenario.ExpectEachIncrementOnce();
  scenario.StopReader();
  for (const auto& [cursor, line_count] : cursors) {
    std::string text;
    const auto write_lines = [&](std::string_view lines) -> Task<Status> {
      text += lines;
      co_return {};
    };
    ASSERT_TRUE(scenario.simulation().RunTask(
        scenario.client_machine(),
        RunChangeFeed(scenario.archive(), {.cursor = changes::ParseCursor(cursor).value(),
                                           .write_lines = write_lines})));
    std::vector<nlohmann::json> lines(scenario.lines.begin(),
                                      scenario.lines.begin() + static_cast<ptrdiff_t>(line_count));
    for (const auto part : std::views::split(text, '\n')) {
      const std::string_view line(part.begin(), part.end());
      if (line.starts_with(R"({"key")")) lines.push_back(nlohmann::json::parse(line));
    }
    EXPECT_EQ(lines, scenario.lines);
  }
}

TEST(FeedScenario, SurvivesAnOutageOfTheStoreAndTheRemovalOfAShard) {
  FeedScenario scenario("outage");
  scenario.Increment();
  scenario.bucket().faults.is_down = true;
  scenario.RunAdminCommand({"remove-shard", std::to_string(scenario.source_shard().value)});
  scenario.RunFor(30s);
  scenario.Increment();
  scenario.bucket().faults = {};
  scenario.ExpectEachIncrementOnce();
}

TEST(FeedScenario, ReportsAFlushAndARestore) {
  FeedScenario scenario("flush and restore");
  scenario.Increment();
  scenario.client.WaitUntilRestorable();
  const UnixMillis time = scenario.client.ListIntervals().back().until;
  scenario.CallCopy(scenario.GetPrimary(), scenario.GetOwner(), {"FLUSHALL"});
  scenario.Increment();
  ASSERT_TRUE(scenario.client.Restore({.slots = SlotSet(scenario.slot()), .time = time}));
  scenario.Increment();
  EXPECT_THAT(scenario.ReadHistory(scenario.counter_key),
              ElementsAre("1", "flush", "1", "restore", "2"));
}

TEST(FeedScenario, ReportsARecovery) {
  FeedScenario scenario("recovery", {.node_count = 3, .shard_count = 1});
  scenario.Increment();
  SimulatedNode& survivor = scenario.FindReplicaNode();
  scenario.RunFor(1s);
  survivor.Crash();
  scenario.Increment();
  scenario.client.WaitUntilRestorable();
  for (SimulatedNode& node : scenario.nodes()) node.machine().SetTurnObserver([] {});
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node == &survivor) continue;
    node.Crash();
    node.disk().Wipe();
  }
  for (SimulatedNode& node : scenario.nodes()) node.Start();
  scenario.RunFor(5s);
  scenario.RecoverShard(scenario.GetOwner());
  scenario.RunFor(20s);
  scenario.Increment();
  EXPECT_THAT(scenario.ReadHistory(scenario.counter_key), ElementsAre("1", "2", "recovery", "2"));
}

TEST(FeedScenario, RemovalOfAShardWhileTheArchiveIsStoppedIsAGap) {
  FeedScenario scenario("removed shard");
  // The other shard has a gap of its own.
  changes::Cursor cursor = changes::ParseCursor(scenario.cursor).value();
  std::erase_if(cursor.tracks, [&](const changes::LogTrack& track) {
    return track.shard != scenario.source_shard();
  });
  scenario.cursor = FormatCursor(cursor);
  scenario.RestartReader();
  scenario.Increment();
  scenario.client.WaitUntilRestorable();
  scenario.RunAdminCommand({"stop-archive"});
  scenario.RunAdminCommand({"remove-shard", std::to_string(scenario.source_shard().value)});
  scenario.RunFor(1min);
  scenario.WaitUntilSettled();
  EXPECT_TRUE(
      scenario.simulation().RunTask(scenario.client_machine(), scenario.client.StartArchive({})));
  scenario.Increment();
  EXPECT_THAT(scenario.ReadHistory(scenario.counter_key), ElementsAre("1"));
  ASSERT_FALSE(scenario.reader_status);
  EXPECT_THAT(scenario.reader_status.error().message, HasSubstr("the archive has a gap"));
}

// Each upload takes up to 6 s, so objects that were sealed before the barrier appear after it.
TEST(FeedScenario, CursorPassesABarrierOnlyAfterEveryEarlierWrite) {
  FeedScenario scenario("barrier");
  Duration upload_time{};
  scenario.bucket().faults.blocks_request = [&](const BucketRequest& request) {
    return request.is_write && request.elapsed < upload_time;
  };
  const auto run = [&](auto task) {
    return scenario.simulation().RunTask(scenario.client_machine(), std::move(task)).value();
  };
  for (size_t write_count = 1; write_count <= 12; ++write_count) {
    upload_time = scenario.random().DrawDuration(0s, 6s);
    scenario.RunFor(scenario.random().DrawDuration(0s, 8s));
    if (write_count % 4 == 0) scenario.Migrate({(scenario.GetOwner().value + 1) % 2});
    scenario.Increment();
    changes::LogBarrier barrier = run(changes::LogBarrier::Create(scenario.archive()));
    for (int step = 0;; ++step, scenario.RunFor(100ms)) {
      ASSERT_LT(step, 600);
      const size_t line_count = std::ranges::count_if(scenario.lines, [&](const auto& line) {
        return line.value("key", "") == scenario.counter_key;
      });
      if (!run(barrier.IsPassedBy(changes::ParseCursor(scenario.cursor).value()))) continue;
      EXPECT_EQ(line_count, write_count);
      break;
    }
  }
}

TEST(FeedScenario, GapIsAnErrorAlsoIfItHidesAnActivation) {
  for (const bool is_in_target : {false, true}) {
    ClusterOptions options;
    options.node.lease_cap_bytes = 512 * kKiB;
    FeedScenario scenario(fmt::format("gap, in a target: {}", is_in_target), options);
    scenario.Increment();
    scenario.client.WaitUntilRestorable();
    scenario.bucket().faults.is_down = true;
    if (is_in_target) scenario.Migrate(scenario.target_shard());
    scenario.Increment();
    for (int index = 0; index < 250; ++index) {
      scenario.Call({"SET", scenario.MakeKey("bulk"), std::string(16 * kKiB, 'x')});
    }
    scenario.RunFor(5s);
    scenario.bucket().faults = {};
    scenario.client.WaitUntilRestorable();
    scenario.Increment();
    for (int attempt = 0; attempt < 2; ++attempt, scenario.RestartReader(), scenario.RunFor(1ms)) {
      EXPECT_THAT(scenario.ReadHistory(scenario.counter_key), ElementsAre("1"));
      ASSERT_FALSE(scenario.reader_status);
      EXPECT_THAT(scenario.reader_status.error().message, HasSubstr("the archive has a gap"));
    }
  }
}

TEST(FeedScenario, DeletedObjectIsAnError) {
  FeedScenario scenario("deleted object", {.shard_count = 1});
  scenario.RunUntilProbe("archive.log_written", [](SimulatedNode& /*node*/) {});
  const uint64_t sequence = scenario.client.LoadCatalog()->shards.at({0}).spans.back().end.sequence;
  scenario.RunFor(500ms);
  scenario.StopReader();
  scenario.RunFor(10s);
  ASSERT_EQ(
      scenario.bucket().objects.erase("s3://archive/" + archive::GetLogName({0}, sequence + 3)), 1);
  scenario.RestartReader();
  scenario.RunFor(20s);
  ASSERT_FALSE(scenario.reader_status);
  EXPECT_THAT(scenario.reader_status.error().message, HasSubstr("it is missing"));
}

TEST(FeedScenario, RegistrationHoldsRetentionBackUntilItExpires) {
  FeedScenario scenario("registration", {.shard_count = 1},
                        {.log_retention = 4s, .retention = 4s, .snapshot_interval = 2s});
  scenario.RunFor(1s);
  scenario.StopReader();
  scenario.Increment();
  scenario.RunFor(40s);
  const std::string old_cursor = scenario.cursor;
  scenario.RestartReader();
  scenario.ExpectEachIncrementOnce();

  scenario.StopReader();
  std::erase_if(scenario.bucket().objects,
                [](const auto& object) { return object.first.contains("/readers/"); });
  scenario.RunFor(20s);
  scenario.cursor = old_cursor;
  scenario.RestartReader();
  scenario.RunFor(5s);
  ASSERT_FALSE(scenario.reader_status);
  EXPECT_THAT(scenario.reader_status.error().message, HasSubstr("retention deletes"));
}

// The key's deadline has not passed, so only its deletion tells a consumer.
TEST(FeedScenario, NamesAKeyThatStaysExpiredAfterTheClocksReturn) {
  FeedScenario scenario("floor");
  const std::string key = scenario.MakeKey("session");
  scenario.Call({"SET", key, "user", "PX", std::to_string(kCartMillis)});
  const ShardId shard = scenario.GetOwner();
  Store& store = scenario.GetPrimary().FindCopy(shard)->store;
  ASSERT_TRUE(store.AppendSourceTime(SlotSet(scenario.slot()),
                                     {.logged_time = scenario.GetTime() + kJump / 1ms}));
  scenario.RunFor(2s);
  EXPECT_EQ(scenario.Call({"EXISTS", key}), "0");
  EXPECT_THAT(scenario.ReadHistory(key), ElementsAre("user", "delete"));
}

}  // namespace
}  // namespace pinkv
