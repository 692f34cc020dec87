// A standby equals its source through faults on both sides, and a promotion ends the old cluster.
#include <gmock/gmock.h>

#include "simulation/scenarios/two_regions.h"

namespace pinkv {
namespace {

using State = standby::StandbyStatus::State;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr Duration kStep = TwoRegions::kStep;

TEST(StandbyScenario, EqualsItsSourceAfterFaultsAndMigrationsOnBothSides) {
  for (int variant = 0; variant < 4; ++variant) {
    TwoRegions regions(fmt::format("faults {}", variant),
                       {.snapshot_interval = variant % 2 == 0 ? 3s : 1h});
    Scenario& source = regions.source();
    source.StartLoad();
    ASSERT_EQ(DescribeResult(regions.Run(regions.StartStandby())), "OK");
    source.bucket().faults = {.refusal_probability = 0.05, .lost_reply_probability = 0.05};
    for (int step = 0; step < 8; ++step) {
      regions.Disturb(regions.standby());
      regions.Disturb(source);
    }
    source.bucket().faults = {};
    source.faults().HealPermanently();
    regions.standby().faults().HealPermanently();
    source.StopClients();
    source.WaitUntilSettled();
    regions.standby().WaitUntilSettled();
    regions.ExpectEqualKeys();
    EXPECT_EQ(regions.standby().GetProbeCount("standby.slots_outdated"), 0);
  }
}

TEST(StandbyScenario, ServesReadsWithinFiveSecondsAndRefusesWrites) {
  TwoRegions regions("lag");
  const std::string key = regions.MakeKey("counter");
  Scenario& standby = regions.standby();
  standby.bucket().faults.blocked_hosts = {"n0", "n1", "n2", "n3", "n4"};
  ASSERT_EQ(DescribeResult(regions.Run(regions.StartStandby())), "OK");
  EXPECT_THAT(standby.CallPrimary({"GET", key}), HasSubstr("LOADING"));
  EXPECT_THAT(DescribeResult(regions.Detach()), HasSubstr("has yet to load"));
  standby.bucket().faults = {};
  regions.WaitUntilCaughtUp();
  EXPECT_THAT(standby.CallPrimary({"INCR", key}), HasSubstr("READONLY the cluster is a standby"));
  for (int index = 0; index < 10; ++index) {
    const std::string value = regions.source().CallPrimary({"INCR", key});
    regions.RunFor(3s + index * 130ms);
    EXPECT_EQ(standby.CallPrimary({"GET", key}), "\"" + value + "\"");
  }
}

TEST(StandbyScenario, ExpiresOnlyWhatTheSourceHas) {
  TwoRegions regions("expiry");
  const std::string renewed = regions.MakeKey("renewed");
  const std::string expired = regions.MakeKey("expired");
  regions.StartAndLoad();
  regions.source().CallPrimary({"SET", renewed, "1", "EX", "10"});
  regions.source().CallPrimary({"SET", expired, "1", "EX", "10"});
  regions.WaitUntilCaughtUp();
  regions.source().bucket().faults.is_down = true;
  regions.source().CallPrimary({"PERSIST", renewed});
  regions.RunFor(45s);
  EXPECT_EQ(regions.standby().CallPrimary({"EXISTS", renewed, expired}), "2");
  EXPECT_THAT(regions.standby().RunAdminCommand({"status"}), HasSubstr("standby_lagging"));
  regions.source().bucket().faults.is_down = false;
  regions.ExpectEqualKeys();
  EXPECT_EQ(regions.standby().CallPrimary({"EXISTS", renewed, expired}), "1");
  regions.RunFor(1s);  // The shards without these keys end their own retry delays.
  EXPECT_THAT(regions.standby().RunAdminCommand({"status"}), Not(HasSubstr("standby_lagging")));
}

TEST(StandbyScenario, RepeatsALargeDeliveryOrFieldExpiryWithoutALoad) {
  TwoRegions regions("large commands");
  Scenario& source = regions.source();
  const std::string stream = regions.MakeKey("stream");
  const std::string hash = regions.MakeKey("hash");
  const std::string script = R"(for i = ARGV[1], ARGV[1] + 4999 do
      redis.call('XADD', KEYS[1], '*', 'field', i) redis.call('HSET', KEYS[2], i, i) end)";
  Strings expire = {"HEXPIRE", hash, "3600", "FIELDS", "60000"};
  for (int index = 0; index < 60'000; ++index) {
    expire.push_back(std::to_string(index));
    if (index % 5000 != 0) continue;
    CallShard(source, source.GetOwner(), {"EVAL", script, "2", stream, hash, expire.back()});
  }
  CallShard(source, source.GetOwner(), {"XGROUP", "CREATE", stream, "group", "0"});
  regions.StartAndLoad();
  ASSERT_EQ(CallShard(source, source.GetOwner(), expire), Strings(60'000, "1"));
  CallShard(source, source.GetOwner(),
            {"XREADGROUP", "GROUP", "group", "c", "STREAMS", stream, ">"});
  regions.WaitUntilCaughtUp();
  EXPECT_EQ(regions.standby().GetProbeCount("standby.slots_outdated"), 0);
  for (const Strings& command : {Strings{"XPENDING", stream, "group"},
                                 Strings{"HPEXPIRETIME", hash, "FIELDS", "2", "0", "59999"}}) {
    EXPECT_EQ(regions.standby().CallPrimary(command), source.CallPrimary(command));
  }
}

TEST(StandbyScenario, FollowsAFlushAndLoadsAgainAfterAGapOrARestore) {
  TwoRegions regions("resets");
  Scenario& source = regions.source();
  const std::string key = regions.MakeKey("counter");
  regions.StartAndLoad();
  const UnixMillis time_before_flush = source.client_machine().GetUnixTime();
  regions.RunFor(2s);
  source.CallCopy(source.GetPrimaryNode(source.GetOwner()), source.GetOwner(), {"FLUSHALL"});
  source.CallPrimary({"INCR", key});
  regions.ExpectEqualKeys();
  EXPECT_EQ(regions.standby().GetProbeCount("standby.slots_outdated"), 0);

  source.RunAdminCommand({"stop-archive"});
  for (int index = 0; index < 300; ++index) {
    source.CallPrimary({"SET", regions.MakeKey("bulk"), std::string(16 * kKiB, 'x')});
    source.CallPrimary({"INCR", key});
    regions.RunFor(kStep);
  }
  regions.StartArchive();
  regions.ExpectEqualKeys();
  const uint64_t outdated_count = regions.standby().GetProbeCount("standby.slots_outdated");
  EXPECT_GT(outdated_count, 0);

  ASSERT_TRUE(ArchiveClient(source).Restore({.time = time_before_flush}));
  source.CallPrimary({"ZADD", regions.MakeKey("board"), "1", "after the restore"});
  regions.ExpectEqualKeys();
  EXPECT_EQ(regions.standby().CallPrimary({"ZCARD", regions.MakeKey("board")}), "501");
  EXPECT_GT(regions.standby().GetProbeCount("standby.slots_outdated"), outdated_count);
}

TEST(StandbyScenario, DropsTheWritesThatARecoveryOfTheSourceAbandons) {
  TwoRegions regions("recovery");
  Scenario& source = regions.source();
  const std::string key = regions.MakeKey("counter");
  regions.StartAndLoad();
  source.CallPrimary({"INCR", key});
  regions.RunFor(1s);
  const SimulatedNode& survivor = source.FindReplicaNode();
  source.GetNode(survivor.name()).Crash();
  regions.RunFor(1s);
  source.CallPrimary({"INCRBY", key, "100"});
  regions.WaitUntilCaughtUp();
  ASSERT_EQ(regions.standby().CallPrimary({"GET", key}), "\"101\"");

  regions.RecoverFrom(source, survivor);
  ASSERT_EQ(source.CallPrimary({"INCR", key}), "2");
  regions.RunFor(10s);
  EXPECT_EQ(regions.standby().CallPrimary({"GET", key}), "\"2\"");
}

TEST(StandbyScenario, RepeatsTheWritesThatItsOwnRecoveryAbandons) {
  TwoRegions regions("own recovery");
  Scenario& standby = regions.standby();
  const std::string key = regions.MakeKey("list");
  regions.source().CallPrimary({"RPUSH", key, "first"});
  regions.StartAndLoad();
  const ShardRecord& shard = standby.GetShard(regions.GetOwner(standby));
  SimulatedNode& survivor =
      standby.GetNode(shard.members[shard.members.front().copy == shard.primary ? 1 : 0].node);
  survivor.Crash();
  regions.source().CallPrimary({"ZINCRBY", regions.MakeKey("board"), "1", "new"});
  regions.source().CallPrimary({"RPUSH", key, "second"});
  regions.RunFor(4s);
  ASSERT_EQ(standby.CallPrimary({"LLEN", key}), "2");
  regions.RecoverFrom(standby, survivor);
  regions.RunFor(10s);
  EXPECT_EQ(standby.CallPrimary({"LLEN", key}), "2");
  EXPECT_EQ(standby.CallPrimary({"ZCARD", regions.MakeKey("board")}), "501");
  EXPECT_THAT(standby.CallPrimary({"DEL", key}), HasSubstr("READONLY"));
}

TEST(StandbyScenario, FollowsWhileBothClustersChangeTheirShards) {
  TwoRegions regions("resizes");
  regions.source().StartLoad();
  ASSERT_EQ(DescribeResult(regions.Run(regions.StartStandby())), "OK");
  for (const Strings& command : {Strings{"add-shard"}, Strings{"remove-shard", "0"}}) {
    regions.standby().RunAdminCommand(command);
    regions.source().RunAdminCommand(command);
    for (int step = 0; step < 4 || !regions.source().IsSettled() || !regions.standby().IsSettled();
         ++step) {
      ASSERT_LT(step, 400);
      regions.RunFor(500ms);
    }
  }
  regions.source().StopClients();
  regions.ExpectEqualKeys();
  EXPECT_EQ(regions.standby().GetProbeCount("standby.slots_outdated"), 0);
}

TEST(StandbyScenario, PromotionOfALaggingStandbyFollowsEveryHandoff) {
  TwoRegions regions("lagging");
  Scenario& source = regions.source();
  Scenario& standby = regions.standby();
  const std::string key = regions.MakeKey("counter");
  regions.StartAndLoad();
  for (SimulatedNode& node : standby.nodes()) node.Crash();
  for (uint32_t index = 1; index <= 6; ++index) {
    source.RunAdminCommand({"migrate", std::to_string(source.slot().value),
                            std::to_string((source.source_shard().value + index) % 2)});
    regions.RunFor(2s);
    ASSERT_EQ(source.CallPrimary({"INCR", key}), std::to_string(index));
  }
  regions.RunFor(3s);
  regions.DestroySource();
  source.bucket().faults.max_latency = 400ms;
  for (SimulatedNode& node : standby.nodes()) node.Start();
  ASSERT_EQ(DescribeResult(regions.Run(regions.Promote({.waits = true}))), "OK");
  EXPECT_EQ(standby.CallPrimary({"INCR", key}), "7");
}

TEST(StandbyScenario, RestoreOfItsBackupIsAnOrdinaryCluster) {
  TwoRegions regions("backup");
  regions.StartAndLoad();
  ArchiveClient client(regions.standby(), {"s3://backups"});
  BackupProgress progress;
  ASSERT_EQ(DescribeResult(regions.Run(client.CreateBackup(progress, 1))), "OK");
  EXPECT_THAT(DescribeResult(client.Restore({})), HasSubstr("the cluster is a standby"));
  Scenario restored("restored", {.node_count = 3, .bucket = regions.source().options().bucket});
  ASSERT_EQ(DescribeResult(ArchiveClient(restored, {"s3://backups"}).Restore({})), "OK");
  EXPECT_EQ(restored.CallPrimary({"ZREM", regions.MakeKey("board"), "0"}), "1");
}

TEST(StandbyScenario, LoadsAgainAfterRetentionHasDeletedItsLog) {
  TwoRegions regions("retention", {.log_retention = 4s, .retention = 4s, .snapshot_interval = 2s});
  regions.StartAndLoad();
  regions.standby().InjectFault(FaultKind::kClusterPowerLoss, regions.standby().nodes().front(),
                                40s);
  // As after an hour.
  std::erase_if(regions.source().bucket().objects,
                [](const auto& object) { return object.first.contains("readers/"); });
  regions.source().CallPrimary({"INCR", regions.MakeKey("counter")});
  regions.RunFor(45s);
  regions.ExpectEqualKeys();
  EXPECT_GT(regions.standby().GetProbeCount("standby.slots_outdated"), 0);
}

TEST(StandbyScenario, HugeNewCollectionAppearsAtomicallyThroughACrash) {
  constexpr int kMemberCount = 150'000;
  TwoRegions regions("huge");
  Scenario& standby = regions.standby();
  const std::string original = regions.MakeKey("original");
  const std::string copy = regions.MakeKey("copy");
  regions.StartAndLoad();
  for (int first = 0; first < kMemberCount; first += 5000) {
    Strings command = {"SADD", original};
    for (int index = first; index < first + 5000; ++index)
      command.push_back(fmt::format("{:040}", index));
    ASSERT_EQ(regions.source().CallPrimary(command), "5000");
  }
  regions.WaitUntilCaughtUp();
  ASSERT_EQ(regions.source().CallPrimary({"COPY", original, copy}), "1");
  bool has_crashed = false;
  standby.faults().RunAtProbe("standby.event_split", [&](SimulatedNode& node) {
    has_crashed = standby.faults().Inject(FaultKind::kCrash, node, 100ms);
  });
  for (int step = 0; step < 200; ++step) {
    regions.RunFor(50ms);
    const std::string size = CallShard(standby, regions.GetOwner(standby), {"SCARD", copy}).at(0);
    if (std::isdigit(size.front())) EXPECT_THAT(size, testing::AnyOf("0", "150000"));
  }
  EXPECT_TRUE(has_crashed);
  regions.ExpectEqualKeys();
  EXPECT_EQ(standby.GetProbeCount("standby.slots_outdated"), 0);
}

TEST(StandbyScenario, PromotionAfterTheLossOfTheSourceHasTheWholeArchive) {
  TwoRegions regions("region lost");
  const std::string key = regions.MakeKey("counter");
  regions.StartAndLoad();
  EXPECT_THAT(DescribeResult(regions.Run(regions.Promote())), HasSubstr("still advances"));
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(regions.source().CallPrimary({"INCR", key}), std::to_string(index + 1));
    regions.RunFor(80ms);
  }
  regions.DestroySource();
  const Duration start = regions.standby().GetElapsedTime();
  ASSERT_EQ(DescribeResult(regions.Run(regions.Promote())), "OK");
  EXPECT_LT(regions.standby().GetElapsedTime() - start, 10s);
  EXPECT_EQ(regions.FetchStatus().state, State::kPromoted);
  const std::string value = regions.standby().CallPrimary({"INCRBY", key, "0"});
  EXPECT_GT(std::stoi(value), 75);
  Scenario restored("restored", {.node_count = 3, .bucket = regions.source().options().bucket});
  ASSERT_TRUE(ArchiveClient(restored).Restore({.slots = SlotSet(ComputeSlot(key))}));
  EXPECT_GE(std::stoi(value), std::stoi(restored.CallPrimary({"INCRBY", key, "0"})));

  // The old cluster returns, finds the mark, and becomes the standby of the new one.
  for (SimulatedNode& node : regions.source().nodes()) node.Start();
  regions.RunFor(15s);
  EXPECT_THAT(regions.source().CallPrimary({"INCR", key}), HasSubstr("standby has been promoted"));
  EXPECT_THAT(regions.source().RunAdminCommand({"status"}), HasSubstr("cluster_retired"));
  regions.SwapRoles();
  EXPECT_EQ(regions.FetchStatus().state, State::kRetired);
  regions.StartArchive();
  regions.source().CallPrimary({"SET", key, "1000"});
  EXPECT_THAT(DescribeResult(regions.Run(regions.StartStandby())), HasSubstr("has been promoted"));
  regions.StartAndLoad(/*replaces_keys=*/true);
  regions.standby().RunAdminCommand({"stop-archive"});
  regions.ExpectEqualKeys();
  ASSERT_EQ(DescribeResult(regions.Run(regions.Promote({.is_forced = true}))), "OK");
  regions.RunFor(5s);
  EXPECT_EQ(regions.standby().CallPrimary({"INCR", key}), "1001");
}

TEST(StandbyScenario, ForcedPromotionLosesNoAcknowledgedWrite) {
  for (int variant = 0; variant < 8; ++variant) {
    TwoRegions regions(fmt::format("switchover {}", variant));
    Scenario& source = regions.source();
    const std::string key = regions.MakeKey("counter");
    regions.StartAndLoad();
    regions.RunFor(variant * 200ms);
    if (variant % 2 == 1) source.RequestMigration();
    std::string last_value;
    std::string last_reply;
    int step = 0;
    const auto increment = [&] {
      if (variant >= 4 && ++step == 20 * variant) {
        Scenario& standby = regions.standby();
        standby.InjectFault(FaultKind::kCrash, standby.GetPrimaryNode(regions.GetOwner(standby)),
                            1s);
      }
      last_reply = source.CallPrimary({"INCR", key});
      if (std::isdigit(last_reply.front())) last_value = last_reply;
    };
    const Duration start = regions.standby().GetElapsedTime();
    const auto status = regions.Run(regions.Promote({.is_forced = true}), increment);
    ASSERT_EQ(DescribeResult(status), "OK");
    EXPECT_LT(regions.standby().GetElapsedTime() - start, 10s);
    EXPECT_THAT(last_reply, HasSubstr("READONLY"));
    EXPECT_EQ(status->retired_slots, SlotSet::All());
    regions.standby().WaitUntilSettled();
    EXPECT_EQ(regions.standby().CallPrimary({"INCRBY", key, "0"}), last_value);
  }
}

TEST(StandbyScenario, DetachLeavesTheSourceRunning) {
  TwoRegions regions("rehearsal");
  const std::string key = regions.MakeKey("counter");
  regions.StartAndLoad();
  ASSERT_EQ(DescribeResult(regions.Detach()), "OK");
  EXPECT_EQ(regions.standby().CallPrimary({"INCRBY", key, "50"}), "50");
  regions.RunFor(5s);
  EXPECT_EQ(regions.source().CallPrimary({"INCR", key}), "1");
  regions.RunFor(5s);
  EXPECT_EQ(regions.standby().CallPrimary({"INCR", key}), "51");
  EXPECT_THAT(DescribeResult(regions.Run(regions.StartStandby())), HasSubstr("empty cluster"));
  regions.StartAndLoad(/*replaces_keys=*/true);
  regions.ExpectEqualKeys();
}

}  // namespace
}  // namespace pinkv
