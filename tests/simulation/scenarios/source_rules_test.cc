// A slot serves no key that its source lacks, and revives none that has expired.
#include <gmock/gmock.h>

#include "simulation/scenarios/clock_scenario.h"
#include "simulation/scenarios/damage_scenario.h"
#include "simulation/scenarios/two_regions.h"
#include "tools/backup/backup.h"

namespace pinkv {
namespace {

using ::testing::HasSubstr;

// The standby has replaced its key, and cannot download the source's files.
class LoadingStandby : public TwoRegions {
 public:
  explicit LoadingStandby(std::string_view name) : TwoRegions(name) {
    standby().CallPrimary({"SET", key, "replaced"});
    standby().bucket().faults.blocks_request = [this](const BucketRequest& request) {
      return request.host != standby().client_machine().host() &&
             request.simulation == &standby().simulation() &&
             request.name.starts_with("s3://archive/");
    };
    EXPECT_EQ(DescribeResult(Run(StartStandby(/*replaces_keys=*/true))), "OK");
  }

  std::string CallOwner(const Strings& command) {
    const ShardId shard = GetOwner(standby());
    return standby().CallCopy(standby().GetPrimaryNode(shard), shard, command);
  }
  void FinishLoad() {
    standby().bucket().faults = {};
    WaitUntilCaughtUp();
  }

  const std::string key = MakeKey("key");
};

TEST(SourceRulesScenario, LoadingSlotsAreNeitherListedNorCounted) {
  LoadingStandby regions("scans");
  const std::string slot = std::to_string(regions.source().slot().value);
  for (const Strings& command : std::vector<Strings>{{"SCAN", "0"},
                                                     {"KEYS", "*"},
                                                     {"DBSIZE"},
                                                     {"RANDOMKEY"},
                                                     {"CLUSTER", "COUNTKEYSINSLOT", slot},
                                                     {"CLUSTER", "GETKEYSINSLOT", slot, "9"}}) {
    EXPECT_THAT(regions.CallOwner(command), HasSubstr("LOADING")) << command.front();
  }
  regions.FinishLoad();
  EXPECT_THAT(regions.CallOwner({"KEYS", "*"}), HasSubstr(regions.MakeKey("board")));
  EXPECT_EQ(regions.CallOwner({"DBSIZE"}), "1");
}

TEST(SourceRulesScenario, BackupsRefuseLoadingSlots) {
  LoadingStandby regions("backups");
  const ClusterAccess access = MakeClusterAccess(regions.standby());
  ArchiveClient client(regions.standby(), {"s3://backups"});
  BackupProgress progress;
  const auto create_backups = [&] {
    return Strings{DescribeResult(regions.Run(CreateBackup(access, "/backup", progress))),
                   DescribeResult(regions.Run(client.CreateBackup(progress, 1)))};
  };
  EXPECT_THAT(create_backups(), testing::Each(HasSubstr("are still loading")));
  regions.FinishLoad();
  EXPECT_THAT(create_backups(), testing::Each("OK"));
}

TEST(SourceRulesScenario, ArchiveRestoresLoadingSlotsAsLostOnes) {
  LoadingStandby regions("archive");
  ArchiveClient client(regions.standby(), {"s3://second"});
  ASSERT_TRUE(regions.Run(client.StartArchive({})));
  client.WaitUntilRestorable();
  const archive::TimeInterval interval = client.ListIntervals().back();
  regions.FinishLoad();
  ASSERT_TRUE(regions.Detach());
  for (const UnixMillis time : {interval.from, interval.until}) {
    const SlotSet slots(regions.source().slot());
    std::ignore = client.Restore({.slots = slots, .time = time});
    EXPECT_EQ(client.report.lost_slots, slots);
    EXPECT_THAT(regions.CallOwner({"GET", regions.key}), HasSubstr("lost"));
  }
}

TEST(SourceRulesScenario, KeysExpireInARetiredCluster) {
  TwoRegions regions("retired");
  Scenario& source = regions.source();
  const std::string key = regions.MakeKey("session");
  regions.StartAndLoad();
  source.CallPrimary({"SET", key, "1", "EX", "40"});
  ASSERT_EQ(DescribeResult(regions.Run(regions.Promote({.is_forced = true}))), "OK");
  ASSERT_THAT(source.CallPrimary({"DEL", key}), HasSubstr("READONLY"));
  ASSERT_EQ(source.CallPrimary({"EXISTS", key}), "1");
  regions.RunFor(40s);
  const ShardId shard = source.GetOwner();
  for (SimulatedNode* node : {&source.FindReplicaNode(), &source.GetPrimaryNode(shard)}) {
    EXPECT_EQ(source.CallCopy(*node, shard, {"EXISTS", key}), "0");
    EXPECT_EQ(source.CallCopy(*node, shard, {"DBSIZE"}), "1");
    EXPECT_THAT(source.CallCopy(*node, shard, {"KEYS", "*"}), testing::Not(HasSubstr(key)));
  }
}

// The source has to read the names of its sessions from disk.
class UncachedSessions : public TwoRegions {
 public:
  UncachedSessions(std::string_view name, int key_count, Duration lifetime) : TwoRegions(name) {
    const std::string script =
        "for i = 1, ARGV[1] do redis.call('SET', KEYS[1] .. i, i, 'EX', ARGV[2]) end";
    source().CallCopy(source().GetPrimaryNode(source().GetOwner()), source().GetOwner(),
                      {"EVAL", script, "1", MakeKey(""), std::to_string(key_count),
                       std::to_string(lifetime / 1s)});
    StartAndLoad();
    RunFor(3min);  // For a checkpoint.
    source().InjectFault(FaultKind::kClusterPowerLoss, source().nodes().front(), 1s);
    RunFor(2s);
    source().WaitUntilSettled();
    WaitUntilCaughtUp();
  }

  void JumpSourceClocks(Duration change) {
    for (SimulatedNode& node : source().nodes()) node.machine().JumpWallClock(change);
  }
  // Of the source, including the expired ones.
  uint64_t CountStoredKeys() {
    const ShardId shard = source().GetOwner();
    return source().GetPrimaryNode(shard).FindCopy(shard)->store.CountKeys(source().slot());
  }
  int CountKeys(Scenario& cluster) {
    const Strings command = {"CLUSTER", "COUNTKEYSINSLOT", std::to_string(source().slot().value)};
    return std::stoi(CallShard(cluster, GetOwner(cluster), command).at(0));
  }
};

TEST(SourceRulesScenario, ExpiryWaitsForANameThatIsUnreadable) {
  UncachedSessions regions("unreadable names", 20, 5min);
  const auto set_error_probability = [&](double probability) {
    for (SimulatedNode& node : regions.source().nodes()) {
      node.disk().options().read_error_probability = probability;
    }
  };
  const int64_t lifetime_seconds =
      std::stoll(regions.source().CallPrimary({"TTL", regions.MakeKey("1")}));
  regions.RunFor((lifetime_seconds - 1) * 1s);
  set_error_probability(1);
  regions.RunFor(8s);
  EXPECT_EQ(regions.CountKeys(regions.standby()), 21);
  set_error_probability(0);
  regions.RunFor(30s);
  regions.WaitUntilCaughtUp();
  EXPECT_EQ(regions.CountKeys(regions.standby()), 1);
}

TEST(SourceRulesScenario, ExpiryGivesUpADamagedNameOnlyIfNoCopyHasIt) {
  for (const bool has_intact_copy : {true, false}) {
    UncachedSessions regions(fmt::format("intact copy {}", has_intact_copy), 1, 5min);
    Scenario& source = regions.source();
    const std::string key = regions.MakeKey("1");
    const int64_t lifetime_seconds = std::stoll(source.CallPrimary({"TTL", key}));
    regions.RunFor((lifetime_seconds - 20) * 1s);
    SimulatedNode& absent_node = source.FindReplicaNode();
    for (const Member& member : source.GetShard(source.GetOwner()).members) {
      if (member.node == absent_node.name() && has_intact_copy) continue;
      DamageText(source.GetNode(member.node), ".values", key);
    }
    absent_node.Crash();
    regions.RunFor(40s);
    EXPECT_EQ(regions.CountStoredKeys(), 2);
    absent_node.Start();
    regions.RunFor(2min);
    EXPECT_EQ(regions.CountStoredKeys(), 1);
    EXPECT_EQ(regions.CountKeys(regions.standby()), has_intact_copy ? 1 : 2);
  }
}

TEST(SourceRulesScenario, PromotionRevivesNoKeyThatAClockJumpHasExpired) {
  for (const bool is_clock_corrected : {false, true}) {
    UncachedSessions regions(fmt::format("corrected {}", is_clock_corrected), 3000, 1h);
    Scenario& source = regions.source();
    for (SimulatedNode& node : source.nodes()) node.disk().options().reads_per_second = 10;
    regions.JumpSourceClocks(24h);
    regions.RunFor(kStepAcceptanceDelay + 5s);
    if (is_clock_corrected) regions.JumpSourceClocks(-24h);
    regions.RunFor(5s);
    ASSERT_EQ(source.GetProbeCount("store.time_reset") > 0, is_clock_corrected);
    ASSERT_EQ(regions.CountKeys(source), 1);
    source.CallPrimary({"SET", regions.MakeKey("later"), "1", "EX", "3600"});
    regions.RunFor(5s);
    regions.DestroySource();
    ASSERT_GT(regions.CountKeys(regions.standby()), 100);

    ASSERT_EQ(DescribeResult(regions.Run(regions.Promote({.waits = true}))), "OK");
    EXPECT_EQ(regions.CountKeys(regions.standby()), 2);
    EXPECT_EQ(regions.standby().CallPrimary({"EXISTS", regions.MakeKey("later")}), "1");
  }
}

// Recovers the slot's new owner in `cluster` from a copy that has missed the migration.
void LoseMigratedSlot(TwoRegions& regions, Scenario& cluster) {
  const ShardId target{(regions.GetOwner(cluster).value + 1) % cluster.options().shard_count};
  const ShardRecord& shard = cluster.GetShard(target);
  // The first node takes the admin commands.
  const auto replica = std::ranges::find_if(shard.members, [&](const Member& member) {
    return member.copy != shard.primary && member.node != cluster.nodes().front().name();
  });
  SimulatedNode& survivor = cluster.GetNode(replica->node);
  survivor.Crash();
  regions.RunFor(5s);
  cluster.SubmitAdminCommand(
      {"migrate", std::to_string(regions.source().slot().value), std::to_string(target.value)});
  regions.RunFor(30s);
  ASSERT_EQ(regions.GetOwner(cluster), target);
  regions.RecoverFrom(cluster, survivor);
}

TEST(SourceRulesScenario, StandbyLoadsTheSlotsOfAMigrationThatItsRecoveryHasLost) {
  TwoRegions regions("lost migration");
  Scenario& standby = regions.standby();
  regions.StartAndLoad();
  LoseMigratedSlot(regions, standby);
  const std::string key = regions.MakeKey("board");
  EXPECT_EQ(standby.CallPrimary({"ZCARD", key}), "500");
  EXPECT_THAT(standby.CallPrimary({"DEL", key}), HasSubstr("READONLY"));
}

TEST(SourceRulesScenario, LostSlotOfTheSourceIsLostOnTheStandbyUntilItsRepair) {
  for (const bool is_repaired : {false, true}) {
    TwoRegions regions(fmt::format("lost source slot, repaired {}", is_repaired));
    Scenario& source = regions.source();
    Scenario& standby = regions.standby();
    const std::string key = regions.MakeKey("board");
    const UnixMillis time = ArchiveClient(source).ListIntervals().back().until;
    LoseMigratedSlot(regions, source);
    ArchiveClient(source).WaitUntilRestorable();
    ASSERT_EQ(DescribeResult(regions.Run(regions.StartStandby())), "OK");
    regions.RunFor(20s);
    EXPECT_THAT(standby.CallPrimary({"ZCARD", key}), HasSubstr("data loss"));
    if (is_repaired) {
      ASSERT_TRUE(ArchiveClient(source).Restore({.slots = SlotSet(source.slot()), .time = time}));
      regions.WaitUntilCaughtUp();
    }
    regions.DestroySource();
    ASSERT_EQ(DescribeResult(regions.Run(regions.Promote({.waits = true}))), "OK");
    EXPECT_THAT(standby.CallPrimary({"ZCARD", key}), HasSubstr(is_repaired ? "500" : "data loss"));
    EXPECT_EQ(standby.CallPrimary({"INCR", "{other slot}"}), "1");
  }
}

TEST(SourceRulesScenario, PromotionHasTheWritesAfterAnAcceptedLoss) {
  TwoRegions regions("accepted loss before a promotion");
  Scenario& source = regions.source();
  const std::string key = regions.MakeKey("key");
  source.CallPrimary({"SET", key, "old"});
  regions.StartAndLoad();
  LoseMigratedSlot(regions, source);
  regions.RunFor(70s);  // The delay between the standby's failed loads reaches its maximum.
  source.RunAdminCommand({"accept-loss", std::to_string(source.slot().value)});
  ASSERT_EQ(source.CallPrimary({"SET", key, "new"}), R"("OK")");
  ArchiveClient(source).WaitUntilRestorable();
  regions.DestroySource();
  ASSERT_EQ(DescribeResult(regions.Run(regions.Promote({.waits = true}))), "OK");
  EXPECT_EQ(regions.standby().CallPrimary({"GET", key}), R"("new")");
}

TEST(SourceRulesScenario, PromotionWaitsOnlyOnceForALostSlot) {
  TwoRegions regions("lost slot before a promotion");
  Scenario& source = regions.source();
  const std::string key = regions.MakeKey("key");
  source.CallPrimary({"SET", key, "old"});
  regions.StartAndLoad();
  LoseMigratedSlot(regions, source);
  regions.RunFor(70s);
  regions.DestroySource();
  const Duration start_time = regions.standby().GetElapsedTime();
  ASSERT_EQ(DescribeResult(regions.Run(regions.Promote({.waits = true}))), "OK");
  const Duration duration = regions.standby().GetElapsedTime() - start_time;
  EXPECT_GT(duration, 2min);
  EXPECT_LT(duration, 3min);
}

}  // namespace
}  // namespace pinkv
