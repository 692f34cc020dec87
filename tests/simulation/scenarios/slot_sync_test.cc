// Syncs that span many slot groups: what a fault costs, who sends what, and what arrives.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/membership/membership_policy.h"
#include "cluster/membership/timeouts.h"
#include "simulation/scenarios/damage_scenario.h"
#include "storage/log/repair_source.h"
#include "unit/storage/retention/test_copy.h"

namespace pinkv {
namespace {

constexpr uint64_t kValueBytes = 8 * kKiB;
constexpr uint64_t kKeyCount = 1024;
constexpr uint64_t kDataBytes = kKeyCount * kValueBytes;
constexpr uint64_t kGroupCount = 8;
constexpr uint64_t kGroupBytes = kDataBytes / kGroupCount;

ClusterOptions MakeOptions(Duration transfer_time = 8s) {
  ClusterOptions options{.shard_count = 1};
  options.node.sync_group_bytes = kGroupBytes;
  options.node.max_transfer_bytes_per_second = kDataBytes / (transfer_time / 1s);
  options.node.min_transfer_bytes_per_second = options.node.max_transfer_bytes_per_second;
  return options;
}

// The data is spread over all slots.
class GroupSync : public Scenario {
 public:
  explicit GroupSync(std::string_view name, ClusterOptions options = MakeOptions())
      : Scenario(name, std::move(options)) {
    for (uint64_t index = 0; index < kKeyCount; ++index) WriteValue(index);
    for (int index = 0; index < 16; ++index) CreateSortedSet(fmt::format("scores{}", index), 300);
    RunFor(3s);
    for (const Member& member : GetShard(kShard).members) {
      SimulatedNode& node = GetNode(member.node);
      if (&node != &primary && &node != &replaced) remaining = &node;
    }
  }

  static Store& GetStore(SimulatedNode& node) { return node.FindCopy(kShard)->store; }

  void WriteValue(uint64_t index) {
    CallPrimary({"SET", fmt::format("key{}", index), MakeRandomBytes(++write_count, kValueBytes)});
  }

  void ReplaceReplica() { SubmitAdminCommand({"replace-node", replaced.name(), receiver.name()}); }
  void RepairReplica() {
    replaced.Crash();
    RunFor(kDemotionLag + 1s);
    ReplaceReplica();
  }

  // Returns the longest write.
  Duration OverwriteUntil(const std::function<bool()>& condition, Duration write_interval = 20ms) {
    Duration max_latency{};
    for (const Duration deadline = GetElapsedTime() + 3min; !condition(); RunFor(write_interval)) {
      const Duration start_time = GetElapsedTime();
      PINKV_CHECK(start_time < deadline, "the condition does not hold{}", DescribeState());
      WriteValue(random().DrawBelow(kKeyCount));
      CallPrimary({"ZINCRBY", fmt::format("scores{}", write_count % 16), "1", "0"});
      max_latency = std::max(max_latency, GetElapsedTime() - start_time);
    }
    return max_latency;
  }

  void WaitForProbe(std::string_view probe, uint64_t count = 1) {
    WaitUntil(probe, [&] { return GetProbeCount(probe) >= count; });
  }
  bool IsInstalled() { return GetProbeCount("sync.installed") > 0; }

  uint64_t SumSentBytes() {
    uint64_t byte_count = 0;
    for (const SimulatedNode& node : nodes()) byte_count += node.machine().sent_bytes();
    return byte_count;
  }

  SimulatedNode& primary = GetPrimaryNode(kShard);
  SimulatedNode& replaced = FindReplicaNode();
  SimulatedNode& receiver = FindSpareNode();
  SimulatedNode* remaining = nullptr;
  uint64_t write_count = 0;
};

constexpr std::array kGroupSteps = {"sync.downloading", "transfer.offered", "sync.downloaded",
                                    "sync.group_installed", "sync.group_published"};

TEST(SlotSyncScenario, PowerLossOfAnyCopyCostsAtMostOneGroup) {
  for (const char* step : kGroupSteps) {
    for (const std::string_view role : {"receiver", "source", "primary"}) {
      GroupSync scenario(fmt::format("power loss of the {} at {}", role, step));
      SimulatedNode& node = role == "receiver" ? scenario.receiver
                            : role == "source" ? *scenario.remaining
                                               : scenario.primary;
      const uint64_t start_bytes = scenario.SumSentBytes();
      bool has_lost_power = false;
      scenario.faults().RunAtProbe(
          step,
          [&](auto&) {
            scenario.InjectFault(FaultKind::kPowerLoss, node, role == "receiver" ? 1s : 1min);
            has_lost_power = true;
          },
          /*skip_count=*/kGroupCount / 2);
      scenario.ReplaceReplica();
      scenario.WaitForProbe("sync.installed");
      ASSERT_TRUE(has_lost_power);
      // The second group allows for indexes, sorted sets and heartbeats.
      EXPECT_LT(scenario.SumSentBytes() - start_bytes, kDataBytes + 2 * kGroupBytes);
      EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), 1);
      scenario.HealAndCheckConvergence();
    }
  }
}

TEST(SlotSyncScenario, FaultsAtEachStepUnderLoadLoseNothing) {
  for (const char* step : kGroupSteps) {
    for (const bool is_repair : {false, true}) {
      GroupSync scenario(fmt::format("restarts at {}, repair {}", step, is_repair));
      scenario.StartLoad();
      for (const uint64_t skip_count : {0, 2, 5}) {
        scenario.faults().RunAtProbe(
            step,
            [&](auto&) { scenario.InjectFault(FaultKind::kPowerLoss, scenario.receiver, 300ms); },
            skip_count);
      }
      is_repair ? scenario.RepairReplica() : scenario.ReplaceReplica();
      scenario.OverwriteUntil([&] { return scenario.IsInstalled(); }, 50ms);
      EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), 1);
      scenario.HealAndCheckConvergence();
    }
  }
}

// Bug 324.
TEST(SlotSyncScenario, DeadSourceIsLeftWithinSeconds) {
  for (const uint64_t group_bytes : {kGroupBytes, 2 * kDataBytes}) {
    ClusterOptions options = MakeOptions(/*transfer_time=*/32s);
    options.node_count = 5;
    options.node.sync_group_bytes = group_bytes;
    GroupSync scenario(fmt::format("dead source, groups of {}", group_bytes), options);
    scenario.ReplaceReplica();
    const auto get_sync = [&] { return scenario.GetView().operations.at(OperationId{2}).record; };
    scenario.RunFor(1s);
    scenario.WaitUntil("most data has arrived",
                       [&] { return get_sync().bytes_done > kDataBytes / 10 * 8; });
    scenario.remaining->Crash();
    // A sync of one group would lose everything, so only a drain ends its wait.
    if (group_bytes > kDataBytes)
      scenario.SubmitAdminCommand({"drain-node", scenario.remaining->name()});
    scenario.RunFor(5s);
    EXPECT_NE(get_sync().source_node, scenario.remaining->name());
    EXPECT_GT(get_sync().bytes_done,
              group_bytes > kDataBytes ? 0 : kDataBytes / 10 * 8 - kGroupBytes);
    scenario.HealAndCheckConvergence();
  }
}

// Bug 469. The sweep of abandoned imports needs up to 10 s, and each group has its own download id.
TEST(SlotSyncScenario, LaterGroupResumesAfterALongOutageOfItsSource) {
  ClusterOptions options = MakeOptions(/*transfer_time=*/128s);
  options.node.sync_group_bytes = kDataBytes / 2;
  GroupSync scenario("source is away during the second group", options);
  scenario.ReplaceReplica();
  scenario.RunFor(1min);
  scenario.WaitForProbe("sync.group_published");
  scenario.RunFor(45s);
  DownloadTable& staging = scenario.GetStore(scenario.receiver).leases().staging();
  const LeaseId download = staging.ListDownloads().at(0);
  const std::vector<StagedFile> files = staging.ListFiles(download);
  scenario.InjectFault(FaultKind::kCrash, *scenario.remaining, 13s);
  scenario.RunFor(12s);
  EXPECT_THAT(staging.ListFiles(download),
              testing::Contains(testing::Field(&StagedFile::id, files.at(0).id)));
  scenario.WaitForProbe("sync.installed");
  EXPECT_GE(scenario.GetProbeCount("transfer.file_reused") +
                scenario.GetProbeCount("transfer.file_resumed"),
            files.size());
  scenario.HealAndCheckConvergence();
}

// Bugs 140 and 321. The writes replace the data about once during the sync.
TEST(SlotSyncScenario, HotShardSyncsWithoutPacingUnderACapOfAFifteenthOfItsData) {
  ClusterOptions options = MakeOptions();
  options.node.sync_group_bytes = 0;
  options.node.lease_cap_bytes = kDataBytes / 15;
  options.node.segment_size_bytes = 64 * kKiB;
  GroupSync scenario("hot shard", options);
  scenario.OverwriteUntil([&] { return scenario.write_count > 2 * kKeyCount; }, 10ms);
  const Duration start_time = scenario.GetElapsedTime();
  const uint64_t paced_count = scenario.GetProbeCount("store.writes_paced");
  scenario.ReplaceReplica();
  EXPECT_LT(scenario.OverwriteUntil([&] { return scenario.IsInstalled(); }, 10ms), 50ms);
  EXPECT_EQ(scenario.GetProbeCount("store.writes_paced"), paced_count);
  EXPECT_LT(scenario.GetElapsedTime() - start_time, 30s);
  EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), 1);
  scenario.HealAndCheckConvergence();
}

// Without growth, the sync takes more than 10 groups.
TEST(SlotSyncScenario, GroupsOutgrowTheCapWhileTheShardWritesLittle) {
  constexpr uint64_t kLargeValueBytes = 64 * kKiB;
  ClusterOptions options = MakeOptions(/*transfer_time=*/1s);
  options.node.sync_group_bytes = 0;
  options.node.lease_cap_bytes = kKeyCount * kLargeValueBytes / 8;
  options.node.segment_size_bytes = 4 * kMiB;
  options.node.checkpoint_interval = 1min;
  GroupSync scenario("cold shard", options);
  for (uint64_t index = 0; index < kKeyCount; ++index) {
    scenario.CallPrimary(
        {"SET", fmt::format("large{}", index), MakeRandomBytes(index, kLargeValueBytes)});
  }
  scenario.RunFor(2min);
  scenario.ReplaceReplica();
  scenario.OverwriteUntil([&] { return scenario.IsInstalled(); }, 100ms);
  EXPECT_THAT(scenario.GetProbeCount("sync.group_installed"), testing::AnyOf(3, 4));
  EXPECT_EQ(scenario.GetProbeCount("lease.revoked"), 0);
  scenario.HealAndCheckConvergence();
}

TEST(SlotSyncScenario, PlannedMoveTakesFewerGroupsThanARepair) {
  for (const bool is_repair : {false, true}) {
    ClusterOptions options = MakeOptions();
    options.node.sync_group_bytes = 0;
    options.node.segment_size_bytes = 64 * kKiB;
    GroupSync scenario(fmt::format("default groups, repair {}", is_repair), options);
    for (uint64_t index = kKeyCount; index < 2 * kKeyCount; ++index) scenario.WriteValue(index);
    scenario.RunFor(3s);
    is_repair ? scenario.RepairReplica() : scenario.ReplaceReplica();
    scenario.WaitForProbe("sync.installed");
    // 64 segments are a quarter of the data.
    EXPECT_EQ(scenario.GetProbeCount("sync.group_installed"), is_repair ? 4 : 2);
    scenario.HealAndCheckConvergence();
  }
}

TEST(SlotSyncScenario, PlannedMoveKeepsItsFirstHalfIfItsSourceDies) {
  ClusterOptions options = MakeOptions();
  options.node.sync_group_bytes = 0;
  options.node.segment_size_bytes = 64 * kKiB;
  GroupSync scenario("dead source in the second half", options);
  for (uint64_t index = kKeyCount; index < 2 * kKeyCount; ++index) scenario.WriteValue(index);
  scenario.RunFor(3s);
  scenario.ReplaceReplica();
  scenario.OverwriteUntil([&] { return scenario.GetProbeCount("sync.group_published") > 0; }, 1s);
  scenario.RunFor(4s);
  ASSERT_EQ(scenario.GetProbeCount("sync.group_installed"), 1);
  scenario.remaining->Crash();
  const uint64_t start_bytes = scenario.SumSentBytes();
  scenario.OverwriteUntil([&] { return scenario.IsInstalled(); }, 1s);
  // The shard has twice kDataBytes, and its second half now takes the groups of a repair.
  EXPECT_LT(scenario.SumSentBytes() - start_bytes, kDataBytes / 2 * 3);
  EXPECT_EQ(scenario.GetProbeCount("sync.group_installed"), 3);
  scenario.HealAndCheckConvergence();
}

TEST(SlotSyncScenario, RevocationsHalveAGroupThatDoesNotFitTheCap) {
  ClusterOptions options = MakeOptions();
  options.node.sync_group_bytes = 2 * kDataBytes;
  options.node.lease_cap_bytes = kDataBytes / 8;
  GroupSync scenario("group above the cap", options);
  scenario.OverwriteUntil([&] { return scenario.write_count > 2 * kKeyCount; }, 10ms);
  scenario.ReplaceReplica();
  EXPECT_LT(scenario.OverwriteUntil([&] { return scenario.IsInstalled(); }, 10ms), 50ms);
  EXPECT_GT(scenario.GetProbeCount("lease.revoked"), 0);
  EXPECT_GT(scenario.GetProbeCount("sync.group_installed"), 1);
  scenario.HealAndCheckConvergence();
}

// Bug 320.
TEST(SlotSyncScenario, PrimarySendsNoThirdLogStream) {
  GroupSync scenario("log from a replica");
  const uint64_t start_bytes = scenario.primary.machine().sent_bytes();
  const LogAddress start = scenario.GetStore(scenario.primary).log().end().address;
  scenario.ReplaceReplica();
  scenario.OverwriteUntil(
      [&] { return scenario.GetShard(kShard).HasVoterOn(scenario.receiver.name()); });
  const uint64_t log_bytes = scenario.GetStore(scenario.primary).log().end().address - start;
  ASSERT_GT(log_bytes, 2 * kMiB);
  EXPECT_LT(scenario.primary.machine().sent_bytes() - start_bytes, log_bytes / 10 * 23);
  scenario.HealAndCheckConvergence();
}

TEST(SlotSyncScenario, PrimarySendsTheLogOnceTheRelayFails) {
  for (const std::string_view fault : {"pause", "hung disk", "blocked link"}) {
    GroupSync scenario(fmt::format("{} of the relay", fault));
    scenario.ReplaceReplica();
    scenario.OverwriteUntil([&] { return scenario.GetProbeCount("sync.group_installed") > 0; });
    if (fault == "blocked link") {
      scenario.simulation().network().BlockLink(scenario.replaced.name(), scenario.receiver.name());
    } else {
      scenario.InjectFault(fault == "pause" ? FaultKind::kPause : FaultKind::kHungDisk,
                           scenario.replaced, 1min);
    }
    const Duration start_time = scenario.GetElapsedTime();
    scenario.OverwriteUntil([&] { return scenario.IsInstalled(); });
    EXPECT_LT(scenario.GetElapsedTime() - start_time, 20s);
    EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), 1);
    scenario.simulation().network().HealLinks();
    scenario.HealAndCheckConvergence();
  }
}

TEST(SlotSyncScenario, RepairTakesGroupsFromBothCopies) {
  ClusterOptions options = MakeOptions(/*transfer_time=*/1s);
  GroupSync scenario("two sources", options);
  // Each node can send this much, and receive any amount.
  scenario.simulation().network().options().bytes_per_second = kDataBytes / 16;
  const uint64_t start_bytes = scenario.primary.machine().sent_bytes();
  scenario.RepairReplica();
  const Duration start_time = scenario.GetElapsedTime();
  scenario.WaitForProbe("sync.installed");
  EXPECT_LT(scenario.GetElapsedTime() - start_time, 12s);
  EXPECT_GT(scenario.primary.machine().sent_bytes() - start_bytes, kDataBytes / 3);
  scenario.simulation().network().options().bytes_per_second = 0;
  scenario.HealAndCheckConvergence();
}

TEST(SlotSyncScenario, RepairDoesNotWaitForItsSlowerSource) {
  GroupSync scenario("slow second source", MakeOptions(/*transfer_time=*/4s));
  scenario.simulation().network().SetLinkDelay(scenario.remaining->name(), scenario.receiver.name(),
                                               900ms);
  scenario.simulation().network().options().socket_buffer_bytes = 16 * kKiB;
  scenario.RepairReplica();
  const Duration start_time = scenario.GetElapsedTime();
  scenario.OverwriteUntil([&] { return scenario.IsInstalled(); }, 200ms);
  EXPECT_LT(scenario.GetElapsedTime() - start_time, 15s);
  EXPECT_GT(scenario.GetProbeCount("sync.group_reassigned"), 0);
  scenario.simulation().network().HealLinks();
  scenario.HealAndCheckConvergence();
}

TEST(SlotSyncScenario, IncompleteCopyServesNothingAndCompletesNoCommit) {
  GroupSync scenario("incomplete copy");
  scenario.ReplaceReplica();
  scenario.WaitForProbe("sync.group_published", kGroupCount / 2);
  EXPECT_THAT(scenario.CallCopy(scenario.receiver, kShard, {"GET", "key1"}),
              testing::HasSubstr("MOVED"));
  scenario.InjectFault(FaultKind::kPause, scenario.replaced, 1min);
  scenario.InjectFault(FaultKind::kPause, *scenario.remaining, 1min);
  Store& store = scenario.GetStore(scenario.primary);
  const LogAddress end = scenario.simulation().RunTask(
      scenario.primary.machine(),
      [](Store& store) -> Task<LogAddress> { co_return store.AppendShardChange({}); }(store));
  scenario.WaitUntil("the incomplete copy has the record", [&] {
    return scenario.GetStore(scenario.receiver).log().durable_address() >= end;
  });
  ASSERT_EQ(scenario.GetStore(scenario.receiver).state(), StoreState::kSeeding);
  scenario.RunFor(200ms);
  EXPECT_LT(store.commit_address(), end);
  scenario.HealAndCheckConvergence();
}

TEST(SlotSyncScenario, MigrationsInBothDirectionsAndExpiriesReachTheReceiver) {
  ClusterOptions options = MakeOptions(/*transfer_time=*/16s);
  options.node.sync_group_bytes = kGroupBytes / 8;
  options.node_count = 7;
  options.shard_count = 2;
  GroupSync scenario("migrations during a sync", options);
  scenario.StartLoad();
  for (int index = 0; index < 100; ++index) {
    scenario.CallPrimary({"PEXPIRE", fmt::format("key{}", index), std::to_string(100 * index + 1)});
  }
  const ShardRecord shard = scenario.GetShard(kShard);
  const std::string replaced = shard.FindMember(*GetReplicaVoters(shard).begin())->node;
  scenario.SubmitAdminCommand({"replace-node", replaced, "n6"});
  scenario.WaitForProbe("sync.group_installed", 2);
  // Of the slots that leave, some are installed and some are missing.
  scenario.SubmitAdminCommand({"migrate", "0-200,8000-8191", "1"});
  scenario.SubmitAdminCommand({"migrate", "16000-16383", "0"});
  scenario.WaitForProbe("migration.activating", 2);
  ASSERT_EQ(scenario.GetStore(scenario.GetNode("n6")).state(), StoreState::kSeeding);
  scenario.HealAndCheckConvergence();
  const Store& synced = scenario.GetStore(scenario.GetNode("n6"));
  const Store& primary = scenario.GetStore(scenario.GetPrimaryNode(kShard));
  EXPECT_EQ(synced.owned_slots(), primary.owned_slots());
  EXPECT_EQ(synced.migration_state(), primary.migration_state());
  EXPECT_EQ(Encode(synced.properties()), Encode(primary.properties()));
}

TEST(SlotSyncScenario, GroupWaitsForASlowCursor) {
  GroupSync scenario("slow cursor");
  scenario.ReplaceReplica();
  scenario.OverwriteUntil([&] { return scenario.GetProbeCount("sync.group_installed") > 0; });
  Store& store = scenario.GetStore(scenario.receiver);
  store.DeferApply();
  const Duration deadline = scenario.GetElapsedTime() + 10s;
  scenario.OverwriteUntil([&] { return scenario.GetElapsedTime() > deadline; });
  EXPECT_LT(scenario.GetProbeCount("sync.group_installed"),
            scenario.GetProbeCount("sync.downloaded"));
  scenario.simulation().RunTask(scenario.receiver.machine(), [](Store& store) -> Task<> {
    store.RequestApply();
    co_return;
  }(store));
  scenario.HealAndCheckConvergence();
}

TEST(SlotSyncScenario, FlushEndsTheSync) {
  GroupSync scenario("flush during a sync", MakeOptions(/*transfer_time=*/32s));
  scenario.ReplaceReplica();
  scenario.WaitForProbe("sync.group_installed");
  ASSERT_EQ(scenario.CallCopy(scenario.primary, kShard, {"FLUSHALL"}), R"("OK")");
  scenario.WriteValue(1);
  scenario.RunFor(10s);
  EXPECT_TRUE(scenario.IsInstalled());
  EXPECT_EQ(scenario.CallCopy(scenario.receiver, kShard, {"DBSIZE"}), "1");
  scenario.HealAndCheckConvergence();
}

TEST(SlotSyncScenario, DamagedGroupIsTakenAgain) {
  ClusterOptions options = MakeOptions(/*transfer_time=*/16s);
  options.node.scrub_interval = 500ms;
  GroupSync scenario("damage during a sync", options);
  scenario.ReplaceReplica();
  scenario.WaitForProbe("sync.group_published");
  Store& store = scenario.GetStore(scenario.receiver);
  scenario.receiver.FlipBit(
      store.leases().current_checkpoint().files.front().file->data_file()->path(), 100, 0);
  scenario.WaitForProbe("sync.damaged_slots_uninstalled");
  scenario.WaitForProbe("sync.installed");
  EXPECT_FALSE(
      store.context().repair->HasReportedDamage(store.leases().current_checkpoint().files));
  EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), 1);
  scenario.HealAndCheckConvergence();
}

TEST(SlotSyncScenario, ReceiverWithASmallDiskTruncatesItsLogInsteadOfRestartingIt) {
  GroupSync scenario("small receiver", MakeOptions(/*transfer_time=*/32s));
  scenario.receiver.disk().options().capacity_bytes = 3 * kDataBytes;
  const LogAddress start = scenario.GetStore(scenario.primary).log().end().address;
  scenario.ReplaceReplica();
  scenario.OverwriteUntil([&] { return scenario.IsInstalled(); });
  EXPECT_GT(scenario.GetStore(scenario.primary).log().end().address - start, 3 * kDataBytes);
  EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), 1);
  scenario.HealAndCheckConvergence();
}

TEST(SlotSyncScenario, SyncBelowFormatLevel5IsOneGroupWithTheLogOfThePrimary) {
  ClusterOptions options = MakeOptions();
  options.node.format_level = 4;
  GroupSync scenario("level 4", options);
  scenario.ReplaceReplica();
  scenario.OverwriteUntil([&] { return scenario.IsInstalled(); });
  EXPECT_EQ(scenario.GetProbeCount("sync.downloading"), 1);
  EXPECT_EQ(scenario.GetProbeCount("sync.log_relayed"), 0);
  scenario.HealAndCheckConvergence();
}

}  // namespace
}  // namespace pinkv
