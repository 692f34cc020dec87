// Syncs and migrations at the limits of the lease cap and of the receiver's disk.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"
#include "unit/storage/retention/test_copy.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr uint64_t kValueBytes = 16 * kKiB;
constexpr uint64_t kKeyCount = 256;
constexpr uint64_t kDataBytes = kKeyCount * kValueBytes;

// The scenario's slot has kDataBytes, whose transfer takes 20 s by default.
class SlowTransfer : public Scenario {
 public:
  SlowTransfer(std::string_view name, ClusterOptions options,
               uint64_t bytes_per_second = kDataBytes / 20)
      : Scenario(name, LimitRate(std::move(options), bytes_per_second)) {
    for (uint64_t index = 0; index < kKeyCount; ++index) WriteValue(index);
    RunFor(3s);
  }

  void WriteValue(uint64_t index) {
    CallPrimary(
        {"SET", MakeKey(std::to_string(index)), MakeRandomBytes(++write_count_, kValueBytes)});
  }

  // Overwrites random keys among the first `key_count` at 800 KiB/s. Returns false at `timeout`.
  bool OverwriteUntil(uint64_t key_count, const std::function<bool()>& condition,
                      Duration timeout = 1min) {
    for (const Duration deadline = GetElapsedTime() + timeout; GetElapsedTime() < deadline;) {
      if (condition()) return true;
      WriteValue(random().DrawBelow(key_count));
      RunFor(20ms);
    }
    return false;
  }

  uint64_t CountOverwrites(Duration duration) {
    const uint64_t previous_count = write_count_;
    OverwriteUntil(kKeyCount, [] { return false; }, duration);
    return write_count_ - previous_count;
  }

  void ExpectUnpacedWrites() { EXPECT_GT(CountOverwrites(5s), 200); }

  OperationRecord FindOperation(OperationType type) {
    for (const auto& [id, operation] : GetView().operations) {
      if (operation.record.type == type) return operation.record;
    }
    return {};
  }

  void ReplaceReplica() {
    SubmitAdminCommand({"replace-node", FindReplicaNode().name(), FindSpareNode().name()});
  }

 private:
  static ClusterOptions LimitRate(ClusterOptions options, uint64_t bytes_per_second) {
    options.node.min_transfer_bytes_per_second = bytes_per_second;
    options.node.max_transfer_bytes_per_second = bytes_per_second;
    return options;
  }

  uint64_t write_count_ = 0;
};

ClusterOptions MakeSmallCapOptions() {
  ClusterOptions options{.shard_count = 1};
  options.node.lease_cap_bytes = kDataBytes / 8;
  return options;
}

TEST(SyncLimitsScenario, LogOfASlowSyncDoesNotFillTheReceiverDisk) {
  SlowTransfer scenario("slow sync to a small disk", {.shard_count = 1});
  SimulatedNode& receiver = scenario.FindSpareNode();
  receiver.disk().options().capacity_bytes = 3 * kDataBytes;
  scenario.ReplaceReplica();
  bool was_disk_full = false;
  EXPECT_TRUE(scenario.OverwriteUntil(/*key_count=*/2, [&] {
    was_disk_full |= scenario.GetView().HasNodeFlag(receiver.name(), &NodeRecord::is_disk_full);
    return scenario.FindOperation(OperationType::kSync).IsFinished();
  }));
  EXPECT_FALSE(was_disk_full);
  EXPECT_GT(scenario.GetProbeCount("sync.begin_seeding"), 1);
  scenario.HealAndCheckConvergence();
}

TEST(SyncLimitsScenario, SyncToASmallDiskFinishesUnderUniformOverwrites) {
  SlowTransfer scenario("uniform overwrites during a sync to a small disk", {.shard_count = 1});
  scenario.FindSpareNode().disk().options().capacity_bytes = 7 * kDataBytes;
  scenario.ReplaceReplica();
  const auto is_finished = [&] {
    return scenario.FindOperation(OperationType::kSync).IsFinished();
  };
  EXPECT_TRUE(scenario.OverwriteUntil(kKeyCount, is_finished));
  EXPECT_GT(scenario.GetProbeCount("sync.log_paused"), 0);
  scenario.HealAndCheckConvergence();
}

// Replacing the log takes longer than kLogSpacePollInterval on this disk.
TEST(SyncLimitsScenario, SyncToASlowDiskRestartsItsLogOnlyOnce) {
  SlowTransfer scenario("log restart on a slow disk", {.shard_count = 1});
  DiskOptions& disk_options = scenario.FindSpareNode().disk().options();
  disk_options.capacity_bytes = 7 * kDataBytes;
  disk_options.min_latency = 20ms;
  disk_options.max_latency = 30ms;
  scenario.ReplaceReplica();
  const auto is_installed = [&] { return scenario.GetProbeCount("sync.installed") > 0; };
  EXPECT_TRUE(scenario.OverwriteUntil(kKeyCount, is_installed, 90s));
  EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), 2);
  disk_options = {};
  scenario.HealAndCheckConvergence();
}

TEST(SyncLimitsScenario, SourceRemovesGarbageThatDoesNotFitItsReceiver) {
  constexpr uint64_t kLargeKeyCount = 4 * kKeyCount;
  SlowTransfer scenario("garbage on the source of a sync", {.shard_count = 1}, 8 * kMiB);
  for (uint64_t index = kKeyCount; index < kLargeKeyCount; ++index) scenario.WriteValue(index);
  scenario.RunFor(5s);
  // Compaction tolerates this garbage of 45%.
  for (uint64_t index = 0; index < kLargeKeyCount; ++index) {
    if (index % 20 < 9) scenario.WriteValue(index);
  }
  scenario.RunFor(5s);
  scenario.FindSpareNode().disk().options().capacity_bytes = kLargeKeyCount * kValueBytes / 10 * 13;
  scenario.ReplaceReplica();
  scenario.RunFor(1min);
  const OperationRecord sync = scenario.FindOperation(OperationType::kSync);
  ASSERT_EQ(sync.state, OperationState::kSucceeded) << sync.detail;
  EXPECT_GT(sync.attempt, 1);
  scenario.HealAndCheckConvergence();
}

TEST(SyncLimitsScenario, LearnerCatchesUpOnceItsReserveStaysFree) {
  SlowTransfer scenario("little more than the reserve", {.node_count = 3, .shard_count = 1});
  SimulatedNode& replica = scenario.FindReplicaNode();
  const auto limit_free_space = [&](uint64_t reserve_percent) {
    replica.disk().options().capacity_bytes =
        replica.disk().GetUsedBytes() +
        replica.FindCopy({0})->store.ComputeDiskReserve() * reserve_percent / 100;
  };
  const auto is_voter = [&] { return scenario.GetShard({0}).HasVoterOn(replica.name()); };
  limit_free_space(50);
  scenario.RunFor(10s);
  ASSERT_EQ(scenario.CallPrimary({"SET", "key", "value"}), R"("OK")");
  scenario.RunFor(10s);
  ASSERT_FALSE(is_voter());
  limit_free_space(115);
  scenario.RunFor(5s);
  EXPECT_FALSE(is_voter());
  scenario.RunFor(35s);
  EXPECT_TRUE(is_voter());
  scenario.HealAndCheckConvergence();
}

// A replica that needs a full sync, whose copy fits its disk only in place of the old one.
class OutdatedReplica : public SlowTransfer {
 public:
  explicit OutdatedReplica(std::string_view name)
      : SlowTransfer(name, MakeOptions(), /*bytes_per_second=*/kDataBytes),
        node_(FindReplicaNode()) {
    node_.Crash();
    CountOverwrites(15s);
    PINKV_CHECK(!GetShard({0}).HasVoterOn(node_.name()));
    node_.disk().options().capacity_bytes = node_.disk().GetUsedBytes() + kDataBytes / 2;
  }

  SimulatedNode& node() { return node_; }
  bool IsPlaced() { return GetView().placements.at({0}).record.HasNode(node_.name()); }

 private:
  static ClusterOptions MakeOptions() {
    ClusterOptions options = MakeSmallCapOptions();
    options.node.repair_delay = 1h;
    return options;
  }

  SimulatedNode& node_;
};

TEST(SyncLimitsScenario, MissingCopyThatDoesNotFitMovesToAnotherNode) {
  OutdatedReplica scenario("missing copy without space");
  scenario.node().disk().Wipe();
  scenario.node().disk().options().capacity_bytes = kDataBytes / 2;
  scenario.node().Start();
  scenario.RunFor(5s);
  EXPECT_TRUE(scenario.IsPlaced());
  scenario.RunFor(40s);
  EXPECT_FALSE(scenario.IsPlaced());
  EXPECT_EQ(std::ranges::count_if(scenario.GetShard({0}).members, &Member::is_voter), 3);
  scenario.node().disk().options() = {};
  scenario.HealAndCheckConvergence();
}

// The old copy stays until two voters have verified theirs, and the new one counts for no quorum.
TEST(SyncLimitsScenario, ShardWithoutAQuorumGetsASecondInstanceOnAnotherNode) {
  for (const bool adds_space : {false, true}) {
    OutdatedReplica scenario(fmt::format("no quorum, adds_space={}", adds_space));
    SimulatedNode& spare = *std::ranges::find_if(scenario.nodes(), [&](const SimulatedNode& node) {
      return !scenario.GetView().placements.at({0}).record.HasNode(node.name());
    });
    SimulatedNode& primary = scenario.GetPrimaryNode({0});
    for (SimulatedNode& node : scenario.nodes()) {
      if (scenario.GetShard({0}).HasVoterOn(node.name()) && &node != &primary) node.Crash();
    }
    scenario.node().Start();
    scenario.RunFor(40s);
    ASSERT_NE(spare.FindCopy({0}), nullptr);
    EXPECT_EQ(spare.FindCopy({0})->store.state(), StoreState::kComplete);
    if (adds_space) {
      scenario.node().disk().options() = {};
    } else {
      EXPECT_THAT(scenario.RecoverShard({0}, &primary), HasSubstr("loses no acknowledged write"));
    }
    scenario.RunFor(60s);
    EXPECT_EQ(scenario.CallPrimary({"SET", "key", "value"}), R"("OK")");
    scenario.node().disk().options() = {};
    scenario.HealAndCheckConvergence();
  }
}

// Syncs every shard, with 4 * kDataBytes in total, to one wiped disk.
class ConcurrentSyncs : public Scenario {
 public:
  ConcurrentSyncs(std::string_view name, uint32_t shard_count,
                  uint64_t capacity_bytes = 10 * kDataBytes)
      : Scenario(name, MakeOptions(shard_count)), capacity_bytes_(capacity_bytes) {
    for (uint64_t index = 0; index < kTotalKeyCount; ++index) WriteValue(index);
    RunFor(3s);
    receiver_ = &FindReplicaNode();
    receiver_->Crash();
    receiver_->disk().Wipe();
    receiver_->disk().options().capacity_bytes = capacity_bytes_;
    RunFor(10s);
    receiver_->Start();
    AddProbeObserver([this](SimulatedNode& node, std::string_view /*name*/) {
      if (&node == receiver_) min_free_bytes_ = std::min(min_free_bytes_, GetFreeBytes());
    });
  }

  SimulatedNode& receiver() { return *receiver_; }
  uint64_t min_free_bytes() const { return min_free_bytes_; }
  uint64_t GetFreeBytes() { return capacity_bytes_ - receiver_->disk().GetUsedBytes(); }

  // Returns false at `timeout`.
  bool OverwriteUntil(const std::function<bool()>& condition, Duration timeout = 90s,
                      Duration write_interval = 6ms) {
    for (const Duration deadline = GetElapsedTime() + timeout; !condition();
         RunFor(write_interval)) {
      if (GetElapsedTime() >= deadline) return false;
      WriteValue(random().DrawBelow(kTotalKeyCount));
    }
    return true;
  }

 private:
  static constexpr uint64_t kTotalKeyCount = 4 * kKeyCount;

  static ClusterOptions MakeOptions(uint32_t shard_count) {
    ClusterOptions options{.node_count = 3, .shard_count = shard_count};
    options.node.min_transfer_bytes_per_second = options.node.max_transfer_bytes_per_second = kMiB;
    return options;
  }

  void WriteValue(uint64_t index) {
    CallPrimary({"SET", fmt::format("key{}", index), MakeRandomBytes(++write_count_, kValueBytes)});
  }

  uint64_t capacity_bytes_;
  SimulatedNode* receiver_ = nullptr;
  uint64_t write_count_ = 0;
  uint64_t min_free_bytes_ = capacity_bytes_;
};

TEST(SyncLimitsScenario, ConcurrentSyncsLeaveSpaceToCheckpointTheirLogs) {
  ConcurrentSyncs scenario("concurrent syncs to a small disk", /*shard_count=*/4);
  EXPECT_TRUE(scenario.OverwriteUntil([&] { return scenario.IsHealthy(); }));
  EXPECT_GE(scenario.min_free_bytes(), 2 * scenario.options().node.segment_size_bytes);
  scenario.HealAndCheckConvergence();
}

TEST(SyncLimitsScenario, ShortLogsOfManySyncsFitTheFreeSpaceTogether) {
  constexpr uint32_t kShardCount = 16;
  ConcurrentSyncs scenario("many short logs", kShardCount);
  EXPECT_TRUE(
      scenario.OverwriteUntil([&] { return scenario.GetProbeCount("sync.installed") >= 4; }));
  uint64_t log_bytes = 0;
  for (ShardId shard; shard.value < kShardCount; ++shard.value) {
    auto* copy = scenario.receiver().FindCopy(shard);
    if (copy == nullptr || copy->store.state() != StoreState::kSeeding) continue;
    log_bytes += copy->store.log().end().address - copy->store.log().first_address();
  }
  EXPECT_LE(log_bytes, scenario.GetFreeBytes());
  scenario.receiver().disk().options() = {};
  scenario.HealAndCheckConvergence();
}

TEST(SyncLimitsScenario, ManySyncsNeverFillTheReceiverDisk) {
  for (int seed = 0; seed < 3; ++seed) {
    ConcurrentSyncs scenario(fmt::format("many syncs, seed {}", seed), /*shard_count=*/16);
    const uint64_t expected_bytes = 2 * scenario.options().node.segment_size_bytes;
    scenario.OverwriteUntil(
        [&] { return scenario.IsHealthy() || scenario.min_free_bytes() < expected_bytes; });
    ASSERT_GE(scenario.min_free_bytes(), expected_bytes);
  }
}

TEST(SyncLimitsScenario, ConcurrentSyncsToATightDiskFinishOnceWritesEnd) {
  ConcurrentSyncs scenario("syncs to a tight disk", /*shard_count=*/4, 4 * kDataBytes / 10 * 15);
  scenario.OverwriteUntil([&] { return scenario.IsHealthy(); }, 20s, /*write_interval=*/24ms);
  scenario.WaitUntil("all syncs have finished", [&] { return scenario.IsHealthy(); });
}

TEST(SyncLimitsScenario, LearnersThatCatchUpTogetherLeaveTwoSegments) {
  for (int seed = 0; seed < 8; ++seed) {
    ConcurrentSyncs scenario(fmt::format("many syncs, seed {}", seed), /*shard_count=*/4,
                             4 * kDataBytes / 10 * 15);
    scenario.OverwriteUntil([&] { return scenario.IsHealthy(); }, 40s, /*write_interval=*/24ms);
    scenario.WaitUntil("all syncs have finished", [&] { return scenario.IsHealthy(); });
    EXPECT_GE(scenario.min_free_bytes(), 2 * scenario.options().node.segment_size_bytes);
  }
}

TEST(SyncLimitsScenario, SyncsToATightDiskLeaveTwoSegments) {
  for (int seed = 0; seed < 16; ++seed) {
    ConcurrentSyncs scenario(fmt::format("many syncs, seed {}", seed), /*shard_count=*/4,
                             4 * kDataBytes / 10 * 14);
    const uint64_t expected_bytes = 2 * scenario.options().node.segment_size_bytes;
    scenario.OverwriteUntil(
        [&] { return scenario.IsHealthy() || scenario.min_free_bytes() < expected_bytes; }, 40s,
        /*write_interval=*/24ms);
    ASSERT_GE(scenario.min_free_bytes(), expected_bytes);
  }
}

constexpr uint32_t kSmallShardCount = 16;
constexpr uint64_t kBarelySufficientBytes = 4 * kDataBytes / 10 * 16;

TEST(SyncLimitsScenario, BarelySufficientDiskTakesAllSyncsWithoutWrites) {
  ConcurrentSyncs scenario("idle syncs to a tight disk", kSmallShardCount, kBarelySufficientBytes);
  scenario.WaitUntil("all syncs have finished", [&] { return scenario.IsHealthy(); });
}

// Bug 257, which is open. tests/known_bugs runs this test as an expected failure.
TEST(SyncLimitsScenario, DISABLED_BarelySufficientDiskTakesAllSyncsOnceWritesEnd) {
  for (int seed = 0; seed < 4; ++seed) {
    ConcurrentSyncs scenario(fmt::format("many syncs, seed {}", seed), kSmallShardCount,
                             kBarelySufficientBytes);
    scenario.OverwriteUntil([&] { return scenario.IsHealthy(); }, 40s);
    scenario.RunFor(2min);
    ASSERT_TRUE(scenario.IsHealthy()) << "the syncs still wait for space";
  }
}

TEST(SyncLimitsScenario, LearnerThatWaitsForSpaceCatchesUpOnceAVoterFails) {
  for (const FaultKind kind : {FaultKind::kPause, FaultKind::kHungDisk}) {
    ClusterOptions options{
        .node_count = 3, .shard_count = 1, .disk = {.capacity_bytes = 64 * kMiB}};
    options.node.repair_delay = 10min;
    Scenario scenario(fmt::format("waiting learner, fault {}", std::to_underlying(kind)), options);
    const auto count_voters = [&] {
      return std::ranges::count_if(scenario.GetShard({0}).members, &Member::is_voter);
    };
    SimulatedNode& learner = scenario.FindReplicaNode();
    // As for the download of another shard.
    const DiskReservation reservation =
        learner.FindCopy({0})->store.context().disk_space->ReserveUnconditionally(64 * kMiB);
    SimulatedNetwork& network = scenario.simulation().network();
    network.BlockLink(scenario.GetPrimaryNode({0}).name(), learner.name());
    for (int index = 0; index < 30; ++index) {
      if (index == 12) network.HealLinks();
      ASSERT_EQ(scenario.CallPrimary({"SET", "key", "before"}), R"("OK")");
      scenario.RunFor(500ms);
    }
    ASSERT_EQ(count_voters(), 2);
    // Its expiry is the write that meets the hung disk.
    scenario.CallPrimary({"SET", "session", "1", "EX", "1"});
    for (SimulatedNode& node : scenario.nodes()) {
      if (&node != &learner && &node != &scenario.GetPrimaryNode({0}))
        scenario.InjectFault(kind, node, 1h);
    }
    scenario.RunFor(15s);
    EXPECT_THAT(scenario.CallPrimary({"GET", "key"}), HasSubstr("before"));
    EXPECT_EQ(scenario.CallPrimary({"SET", "key", "after"}), R"("OK")");
  }
}

TEST(SyncLimitsScenario, OperationNamesTheDeadVotersOfItsTargetShard) {
  SlowTransfer scenario("target without a quorum", {.node_count = 6, .shard_count = 2});
  scenario.SubmitAdminCommand({"remove-shard", std::to_string(scenario.source_shard().value)});
  scenario.RunFor(5s);
  const ShardRecord target = scenario.GetView().shards.at(scenario.target_shard()).record;
  std::vector<SimulatedNode*> voters;
  for (SimulatedNode& node : scenario.nodes()) {
    if (target.HasVoterOn(node.name())) voters.push_back(&node);
  }
  voters.at(2)->Crash();
  scenario.RunFor(1s);
  EXPECT_THAT(scenario.RunAdminCommand({"operation", "2"}), Not(HasSubstr("are down")));
  voters.at(2)->Start();
  scenario.RunFor(5s);
  for (const size_t index : {1, 2}) voters.at(index)->Crash();
  scenario.RunFor(5s);
  for (const char* operation_id : {"1", "2"}) {
    EXPECT_THAT(scenario.RunAdminCommand({"operation", operation_id}),
                HasSubstr(fmt::format("target shard {} cannot commit while {} and {} are down",
                                      target.id, voters[1]->name(), voters[2]->name())));
  }
}

TEST(SyncLimitsScenario, MigrationRunTakesAtMost1024SlotRanges) {
  constexpr int kMaxRangeCount = 1024;
  for (const std::vector<std::string>& command :
       {std::vector<std::string>{"remove-shard", "0"}, {"migrate", "0-16383", "1"}}) {
    Scenario scenario("fragmented " + command.front(), {.node_count = 3, .shard_count = 2});
    const auto run_operation = [&](std::vector<std::string> arguments) {
      scenario.SubmitAdminCommand(std::move(arguments));
      scenario.WaitUntil("the operations have succeeded", [&] {
        return std::ranges::all_of(scenario.GetView().operations, [](const auto& entry) {
          return entry.second.record.state == OperationState::kSucceeded;
        });
      });
    };
    std::vector<int> slots(kMaxRangeCount);
    std::ranges::generate(slots, [slot = -1]() mutable { return slot += 2; });
    run_operation({"migrate", fmt::format("{}", fmt::join(slots, ",")), "1"});
    EXPECT_EQ(scenario.GetProbeCount("migration.activating"), 1);
    scenario.StartLoad();
    run_operation(command);  // Shard 0 has kMaxRangeCount + 1 ranges.
    EXPECT_EQ(scenario.GetProbeCount("migration.activating"), 3);
    scenario.HealAndCheckConvergence();
  }
}

TEST(SyncLimitsScenario, GarbageInLeasedFilesCountsAgainstTheCap) {
  ClusterOptions options = MakeSmallCapOptions();
  SlowTransfer scenario("overwrites during a slow sync", options);
  scenario.ReplaceReplica();
  scenario.RunFor(1s);
  SimulatedNode& source =
      scenario.GetNode(scenario.FindOperation(OperationType::kSync).source_node);
  SimulatedNode& primary = scenario.GetPrimaryNode(ShardId{0});
  ASSERT_NE(&source, &primary);
  std::map<SimulatedNode*, uint64_t> max_checkpoint_bytes;
  scenario.OverwriteUntil(kKeyCount, [&] {
    for (SimulatedNode* node : {&source, &primary}) {
      uint64_t byte_count = 0;
      Store& store = node->FindCopy(ShardId{0})->store;
      for (const FileSetEntry& entry : store.leases().current_checkpoint().files) {
        byte_count += CountLiveBytes(entry);
      }
      max_checkpoint_bytes[node] = std::max(max_checkpoint_bytes[node], byte_count);
    }
    return false;
  });
  // The checkpoint whose publication revokes the lease still has the garbage of its own flush.
  const uint64_t flush_bytes = 4 * options.node.segment_size_bytes;
  EXPECT_LE(max_checkpoint_bytes[&source],
            max_checkpoint_bytes[&primary] + options.node.lease_cap_bytes.value() + flush_bytes);
  scenario.HealAndCheckConvergence();
}

TEST(SyncLimitsScenario, PacingFinishesASyncThatWritesOutrun) {
  SlowTransfer scenario("paced writes during a sync", MakeSmallCapOptions());
  scenario.ReplaceReplica();
  Duration previous_time = scenario.GetElapsedTime();
  Duration max_write_interval{};
  const auto is_finished = [&] {
    const Duration now = scenario.GetElapsedTime();
    max_write_interval = std::max(max_write_interval, now - std::exchange(previous_time, now));
    return scenario.FindOperation(OperationType::kSync).IsFinished();
  };
  EXPECT_TRUE(scenario.OverwriteUntil(kKeyCount, is_finished, 3min));
  EXPECT_LT(max_write_interval, 1s);
  scenario.ExpectUnpacedWrites();
  scenario.HealAndCheckConvergence();
}

TEST(SyncLimitsScenario, PausedReceiverEndsThePacing) {
  SlowTransfer scenario("paused receiver of a paced sync", MakeSmallCapOptions());
  SimulatedNode& receiver = scenario.FindSpareNode();
  scenario.ReplaceReplica();
  ASSERT_TRUE(scenario.OverwriteUntil(kKeyCount, [&] {
    return scenario.FindOperation(OperationType::kSync).detail.contains("limit writes");
  }));
  EXPECT_LT(scenario.CountOverwrites(2s), 50);
  receiver.machine().Pause();
  scenario.CountOverwrites(5s);
  scenario.ExpectUnpacedWrites();
  receiver.machine().Resume();
  scenario.HealAndCheckConvergence();
}

TEST(SyncLimitsScenario, IdleIntervalDoesNotLowerTheMinimumPacedRate) {
  // Half of this rate is above 32 KiB/s, and below 1/32 of the write rate.
  SlowTransfer scenario("idle interval during a slow sync", MakeSmallCapOptions(), 80 * kKiB);
  const auto count_writes = [&](Duration duration) {
    uint64_t write_count = 0;
    for (const Duration end = scenario.GetElapsedTime() + duration; scenario.GetElapsedTime() < end;
         ++write_count) {
      scenario.WriteValue(scenario.random().DrawBelow(kKeyCount));
      scenario.RunFor(4ms);
    }
    return write_count;
  };
  const uint64_t unpaced_count = count_writes(2s);
  scenario.ReplaceReplica();
  count_writes(15s);
  ASSERT_THAT(scenario.FindOperation(OperationType::kSync).detail, HasSubstr("limit writes"));
  ASSERT_GT(count_writes(2s), unpaced_count / 2);
  scenario.RunFor(12s);
  EXPECT_GT(count_writes(2s), unpaced_count / 2);
  scenario.RunFor(1min);
  scenario.HealAndCheckConvergence();
}

TEST(SyncLimitsScenario, SyncThatWritesOutrunReportsWhatItNeeds) {
  // Pacing for so slow a transfer would almost stop the writes.
  SlowTransfer scenario("writes that outrun a sync", MakeSmallCapOptions(), kDataBytes / 120);
  scenario.ReplaceReplica();
  const auto get_detail = [&] { return scenario.FindOperation(OperationType::kSync).detail; };
  ASSERT_TRUE(
      scenario.OverwriteUntil(kKeyCount, [&] { return get_detail().contains("cannot finish"); }));
  EXPECT_THAT(get_detail(), testing::AllOf(HasSubstr("a lease-cap of about"),
                                           HasSubstr("a transfer rate of about")));
  EXPECT_FALSE(scenario.OverwriteUntil(kKeyCount, [&] { return get_detail().empty(); }));
  scenario.ExpectUnpacedWrites();
  scenario.RunFor(100s);
  scenario.HealAndCheckConvergence();
}

// `slots` of shard 0 migrate, while uniform overwrites outrun a run of all of them.
class OutrunMigration : public Scenario {
 public:
  explicit OutrunMigration(std::string_view name, std::string slots = "0-4095")
      : Scenario(name, MakeOptions()) {
    for (uint64_t index = 0; index < 4 * kKeyCount; ++index) WriteValue(index);
    RunFor(3s);
    SubmitAdminCommand({"migrate", std::move(slots), "1"});
  }

  const OperationRecord& GetOperation() { return GetView().operations.begin()->second.record; }

  // Returns false after three minutes.
  bool OverwriteUntil(const std::function<bool()>& condition) {
    for (const Duration deadline = GetElapsedTime() + 3min; !condition(); RunFor(20ms)) {
      if (GetElapsedTime() >= deadline) return false;
      WriteValue(random().DrawBelow(4 * kKeyCount));
    }
    return true;
  }

  void CheckValuesAfterRestart() {
    for (SimulatedNode& node : nodes()) node.Crash();
    for (SimulatedNode& node : nodes()) node.Start();
    WaitUntilSettled();
    for (const auto& [key, prefix] : prefixes_) {
      ASSERT_EQ(CallPrimary({"GETRANGE", key, "0", "7"}), fmt::format("{:?}", prefix)) << key;
    }
    HealAndCheckConvergence();
  }

 private:
  static ClusterOptions MakeOptions() {
    ClusterOptions options{.node_count = 6};
    options.node.lease_cap_bytes = kDataBytes / 2;
    options.node.min_transfer_bytes_per_second = kDataBytes / 20;
    options.node.max_transfer_bytes_per_second = kDataBytes / 20;
    return options;
  }

  void WriteValue(uint64_t index) {
    const std::string key = fmt::format("key{}", index);
    const std::string prefix = fmt::format("{:08}", ++write_count_);
    // A write at a handoff is redirected.
    while (CallPrimary({"SET", key, prefix + MakeRandomBytes(write_count_, kValueBytes)}) !=
           R"("OK")") {
      RunFor(10ms);
    }
    prefixes_[key] = prefix;
  }

  std::map<std::string, std::string> prefixes_;
  uint64_t write_count_ = 0;
};

TEST(SyncLimitsScenario, MigrationThatWritesOutrunFinishesInShorterRuns) {
  OutrunMigration scenario("writes that outrun a migration");
  EXPECT_TRUE(scenario.OverwriteUntil([&] { return scenario.GetOperation().IsFinished(); }));
  EXPECT_GE(scenario.GetProbeCount("lease.revoked"), 2);
  EXPECT_EQ(scenario.GetProbeCount("migration.writes_limited"), 0);
  scenario.CheckValuesAfterRestart();
}

void CheckNoFileServesTwoRuns(OutrunMigration& scenario) {
  ASSERT_TRUE(scenario.OverwriteUntil([&] { return scenario.GetOperation().attempt >= 3; }));
  std::set<std::string> shared_files;
  scenario.WaitUntil("the migration has ended", [&] {
    for (const Member& member : scenario.GetShard({1}).members) {
      std::set<FileId> ids;
      for (const FileSetEntry& entry :
           scenario.GetNode(member.node).FindCopy({1})->store.leases().current_checkpoint().files) {
        if (!ids.insert(entry.file->data_file()->id()).second) {
          shared_files.insert(entry.file->data_file()->path());
        }
      }
    }
    return scenario.GetOperation().IsFinished();
  });
  EXPECT_GT(scenario.GetProbeCount("migration.decided"), 1);
  EXPECT_GT(scenario.GetProbeCount("transfer.file_reused"), 0);
  EXPECT_THAT(shared_files, testing::IsEmpty());
  scenario.CheckValuesAfterRestart();
}

TEST(SyncLimitsScenario, NoStagedFileServesTwoRunsOfAMigration) {
  OutrunMigration scenario("files of a longer run");
  CheckNoFileServesTwoRuns(scenario);
}

// Such a file has the checksum of the source's.
TEST(SyncLimitsScenario, NoStagedFileWithAllSectionsServesTwoRunsOfAMigration) {
  OutrunMigration scenario("whole files of a longer run", "0-8191");
  CheckNoFileServesTwoRuns(scenario);
}

TEST(SyncLimitsScenario, ExporterThatDefersItsLogSendsTheWholeTail) {
  SlowTransfer scenario("exporter that defers its log", {.node_count = 6});
  scenario.RequestMigration();
  scenario.RunUntilProbe("transfer.offered", [](auto&) {});
  scenario.RunFor(1s);
  const std::string exporter = scenario.FindOperation(OperationType::kMigration).source_node;
  const ShardId shard = scenario.source_shard();
  Store& store = scenario.GetNode(exporter).FindCopy(shard)->store;
  const Store& primary_store = scenario.GetPrimaryNode(shard).FindCopy(shard)->store;
  store.DeferApply();
  ASSERT_TRUE(scenario.OverwriteUntil(/*key_count=*/2, [&] {
    // The primary's log cache must not have the tail either.
    return primary_store.log().first_address() > store.applied().address + 2 * kDataBytes;
  }));
  ASSERT_TRUE(store.is_apply_deferred());
  scenario.WaitUntilSettled();
  EXPECT_EQ(scenario.FindOperation(OperationType::kMigration).attempt, 1);
  scenario.HealAndCheckConvergence();
}

}  // namespace
}  // namespace pinkv
