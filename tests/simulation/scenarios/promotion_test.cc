// A promotion opens a slot only with every write that it promises, whatever is slow or crashes.
#include <gmock/gmock.h>

#include <set>

#include "simulation/scenarios/two_regions.h"

namespace pinkv {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

class PromotionScenario : public TwoRegions {
 public:
  explicit PromotionScenario(std::string_view name, ArchiveTimes times = {})
      : TwoRegions(name, times) {
    StartAndLoad();
  }

  std::string IncrementSource() { return source().CallPrimary({"INCR", key}); }
  std::string IncrementStandby() { return standby().CallPrimary({"INCR", key}); }
  std::string RunPromotion(standby::PromotionOptions options) {
    return DescribeResult(Run(Promote(std::move(options))));
  }
  // Kills the command once `is_due`, unless it ends first.
  void InterruptPromotion(const std::function<bool()>& is_due) {
    RunFor(0s);
    const SpawnedTask promotion(standby().client_machine(), Promote({.is_forced = true}));
    while (!promotion.is_finished() && !is_due()) RunFor(kStep);
  }
  bool IsMarked() { return source().bucket().objects.contains("s3://archive/promotion"); }

  // The requests of the nodes of `cluster` hang while `is_blocked`.
  void BlockRequests(Scenario& cluster, std::function<bool(const BucketRequest&)> is_blocked) {
    cluster.bucket().faults.blocks_request =
        [&cluster, is_blocked = std::move(is_blocked)](const BucketRequest& request) {
          return request.simulation == &cluster.simulation() &&
                 request.host != cluster.client_machine().host() && is_blocked(request);
        };
  }
  void BlockLogUploads() {
    BlockRequests(source(), [](const BucketRequest& request) {
      return request.is_write && request.name.contains("/log/");
    });
  }
  Strings ListHeartbeats() {
    Strings names;
    for (const auto& [name, content] : source().bucket().objects) {
      if (name.contains("/heartbeats/")) names.push_back(name);
    }
    return names;
  }
  void UnblockRequests() { source().bucket().faults = {}; }

  void RunInSource(const Strings& command) {
    source().RunAdminCommand(command);
    for (int step = 0; step < 4 || !source().IsSettled(); ++step) {
      ASSERT_LT(step, 400);
      RunFor(500ms);
    }
  }
  void MigrateInSource(ShardId shard) {
    RunInSource({"migrate", std::to_string(source().slot().value), std::to_string(shard.value)});
  }

  const std::string key = MakeKey("counter");
};

TEST(PromotionScenario, PlannedSwitchWaitsForTheUploadBacklog) {
  PromotionScenario regions("backlog");
  const MonotonicTime end_time = regions.source().simulation().clock().now() + 1min;
  regions.BlockRequests(regions.source(), [&](const BucketRequest& request) {
    return request.is_write && request.elapsed < 12s &&
           regions.source().simulation().clock().now() < end_time;
  });
  regions.RunFor(2s);
  ASSERT_EQ(regions.IncrementSource(), "1");
  EXPECT_THAT(regions.RunPromotion({.is_forced = true}), HasSubstr("Nothing has changed"));
  ASSERT_EQ(regions.IncrementSource(), "2");
  EXPECT_EQ(regions.RunPromotion({.is_forced = true, .waits = true}), "OK");
  EXPECT_EQ(regions.IncrementStandby(), "3");
}

TEST(PromotionScenario, PlannedSwitchFailsUnlessTheSourceConfirmsItsRetirement) {
  PromotionScenario regions("mark unreadable");
  regions.BlockRequests(regions.source(), [](const BucketRequest& request) {
    return request.name.ends_with("/promotion");
  });
  for (const bool waits : {false, true}) {
    EXPECT_THAT(regions.RunPromotion({.is_forced = true, .waits = waits}),
                AllOf(HasSubstr("has not confirmed"), HasSubstr("takes no writes yet")));
  }
  EXPECT_THAT(regions.RunPromotion({}), HasSubstr("has not confirmed"));
  ASSERT_EQ(regions.IncrementSource(), "1");
  EXPECT_THAT(regions.IncrementStandby(), HasSubstr("READONLY"));
  regions.UnblockRequests();
  EXPECT_EQ(regions.RunPromotion({.is_forced = true}), "OK");
  EXPECT_EQ(regions.IncrementStandby(), "2");
}

TEST(PromotionScenario, SourceReportsADamagedMark) {
  PromotionScenario regions("mark damaged");
  regions.source().bucket().objects["s3://archive/promotion"] = "damaged";
  regions.RunFor(10s);
  EXPECT_THAT(regions.source().RunAdminCommand({"status"}), HasSubstr("promotion_mark_unreadable"));
}

TEST(PromotionScenario, FailsInTimeIfTheStandbyLosesTheStoreAtTheMark) {
  PromotionScenario regions("store lost at the mark");
  regions.BlockRequests(regions.standby(),
                        [&](const BucketRequest&) { return regions.IsMarked(); });
  const Duration start = regions.standby().GetElapsedTime();
  EXPECT_THAT(regions.RunPromotion({.is_forced = true}),
              AllOf(HasSubstr("takes no writes yet"), HasSubstr("--detach")));
  EXPECT_LT(regions.standby().GetElapsedTime() - start, 25s);
  regions.UnblockRequests();
  EXPECT_EQ(regions.RunPromotion({.is_forced = true}), "OK");
}

// The standby never reads the change that retires the source, because a snapshot covers it.
TEST(PromotionScenario, RepetitionWaitsForSlotsThatAreOutdatedSinceTheMark) {
  PromotionScenario regions("outdated after the mark");
  Scenario& source = regions.source();
  const UnixMillis time = source.client_machine().GetUnixTime();
  regions.RunFor(4s);
  bool blocks_mark = true;
  regions.BlockRequests(source, [&](const BucketRequest& request) {
    return (request.is_write && request.name.contains("/snapshots/")) ||
           (blocks_mark && request.name.ends_with("/promotion"));
  });
  regions.InterruptPromotion([&] { return regions.IsMarked(); });
  ASSERT_TRUE(ArchiveClient(source).Restore({.time = time}));
  ASSERT_EQ(regions.IncrementSource(), "1");
  blocks_mark = false;
  regions.RunFor(10s);
  EXPECT_THAT(regions.RunPromotion({.is_forced = true}), HasSubstr("has outdated slots"));
  regions.UnblockRequests();
  EXPECT_EQ(regions.RunPromotion({.is_forced = true, .waits = true}), "OK");
  EXPECT_EQ(regions.IncrementStandby(), "2");
}

TEST(PromotionScenario, WaitsForALoadThatHasFailed) {
  for (const bool is_repaired : {true, false}) {
    PromotionScenario regions(fmt::format("failed load, repaired: {}", is_repaired));
    Scenario& source = regions.source();
    const UnixMillis time = source.client_machine().GetUnixTime();
    regions.RunFor(4s);
    regions.BlockRequests(regions.standby(), [](const BucketRequest&) { return true; });
    ASSERT_TRUE(ArchiveClient(source).Restore({.time = time}));
    ASSERT_EQ(regions.IncrementSource(), "1");
    ArchiveClient(source).WaitUntilRestorable();
    regions.DestroySource();
    regions.RunFor(1s);
    const auto intact_objects = source.bucket().objects;
    for (auto& [name, content] : source.bucket().objects) {
      if (name.contains("/files/")) content = "damaged";
    }
    regions.UnblockRequests();
    regions.RunFor(70s);
    if (is_repaired) {
      source.bucket().objects = intact_objects;
      EXPECT_EQ(regions.RunPromotion({.waits = true}), "OK");
      EXPECT_EQ(regions.IncrementStandby(), "2");
    } else {
      EXPECT_THAT(regions.RunPromotion({.waits = true}),
                  AllOf(HasSubstr("has outdated slots"), HasSubstr("--accept-data-loss")));
      EXPECT_EQ(regions.RunPromotion({.waits = true, .accepts_data_loss = true}), "OK");
    }
  }
}

TEST(PromotionScenario, LostSourceNeedsNoConfirmationButCannotGiveOne) {
  PromotionScenario regions("forced without a source");
  regions.DestroySource();
  EXPECT_THAT(regions.RunPromotion({.is_forced = true, .waits = true}),
              AllOf(HasSubstr("archived no log"), HasSubstr("--accept-data-loss")));
  EXPECT_FALSE(regions.IsMarked());
  EXPECT_EQ(regions.RunPromotion({}), "OK");
}

TEST(PromotionScenario, PartlyLostSourceKeepsTheWritesOfItsRunningShards) {
  PromotionScenario regions("partly lost");
  regions.BlockRequests(regions.source(), [&](const BucketRequest& request) {
    return request.name.contains(archive::GetLogDirectory(regions.source().target_shard()));
  });
  EXPECT_THAT(regions.RunPromotion({}), HasSubstr("still advances"));
  EXPECT_THAT(regions.RunPromotion({.is_forced = true}), HasSubstr("Nothing has changed"));
  std::string last_value;
  const auto increment = [&] {
    const std::string reply = regions.IncrementSource();
    if (!reply.contains("READONLY")) last_value = reply;
  };
  ASSERT_EQ(DescribeResult(regions.Run(regions.Promote({.accepts_data_loss = true}), increment)),
            "OK");
  EXPECT_EQ(regions.standby().CallPrimary({"INCRBY", regions.key, "0"}), last_value);
}

TEST(PromotionScenario, DoesNotTreatASlowlyUploadingShardAsLost) {
  PromotionScenario regions("slow uploads");
  regions.BlockRequests(regions.source(), [](const BucketRequest& request) {
    return request.is_write && request.elapsed < 12s;
  });
  regions.RunFor(2s);
  ASSERT_EQ(regions.IncrementSource(), "1");
  ASSERT_EQ(regions.RunPromotion({.waits = true, .accepts_data_loss = true}), "OK");
  EXPECT_EQ(regions.IncrementStandby(), "2");
}

TEST(PromotionScenario, RefusesASourceWhoseLogUploadsAreSlow) {
  PromotionScenario regions("heartbeats");
  regions.RunFor(10s);
  EXPECT_THAT(regions.ListHeartbeats(), IsEmpty());
  regions.BlockLogUploads();
  ASSERT_EQ(regions.IncrementSource(), "1");
  // The first attempt begins before any heartbeat exists.
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_THAT(regions.RunPromotion({.waits = true}), HasSubstr("heartbeats report unarchived"));
  }
  EXPECT_FALSE(regions.IsMarked());
  regions.UnblockRequests();
  regions.RunFor(5s);
  EXPECT_EQ(regions.ListHeartbeats().size(), regions.source().options().shard_count);
  EXPECT_EQ(regions.RunPromotion({.is_forced = true}), "OK");
  EXPECT_EQ(regions.IncrementStandby(), "2");
}

TEST(PromotionScenario, RefusesASourceWhoseUploadersCannotReadTheStore) {
  PromotionScenario regions("no upload begins");
  regions.BlockRequests(regions.source(), [](const BucketRequest& request) {
    return request.name.contains("/shards/");
  });
  // Each new uploader hangs in its first listing, so only the primaries write heartbeats.
  for (SimulatedNode& node : regions.source().nodes()) node.Crash();
  for (SimulatedNode& node : regions.source().nodes()) node.Start();
  regions.RunFor(10s);
  ASSERT_EQ(regions.IncrementSource(), "1");
  EXPECT_THAT(regions.RunPromotion({}), HasSubstr("heartbeats report unarchived"));
}

TEST(PromotionScenario, WaitsForTheUploadsOfAReplicaThatOutlivesItsPrimary) {
  PromotionScenario regions("only the uploader runs");
  Scenario& source = regions.source();
  const std::string log_directory = archive::GetLogDirectory(regions.GetOwner(source));
  std::string uploader_host;
  regions.BlockRequests(source, [&](const BucketRequest& request) {
    if (!request.is_write || !request.name.contains(log_directory)) return false;
    uploader_host = request.host;
    return true;
  });
  regions.RunFor(2s);
  ASSERT_EQ(regions.IncrementSource(), "1");
  regions.RunFor(1s);
  for (SimulatedNode& node : source.nodes()) {
    if (node.machine().host() != uploader_host) node.Crash();
  }
  regions.RunFor(5s);
  EXPECT_THAT(regions.RunPromotion({}), HasSubstr("heartbeats report unarchived"));
  regions.UnblockRequests();
  regions.RunFor(5s);
  EXPECT_EQ(regions.RunPromotion({}), "OK");
  EXPECT_EQ(regions.IncrementStandby(), "2");
}

TEST(PromotionScenario, HeartbeatsOfALostSourceDoNotDelayThePromotion) {
  PromotionScenario regions("lost with a backlog");
  regions.BlockLogUploads();
  regions.RunFor(5s);
  regions.DestroySource();
  ASSERT_THAT(regions.ListHeartbeats(), Not(IsEmpty()));
  const Duration start = regions.standby().GetElapsedTime();
  EXPECT_EQ(regions.RunPromotion({}), "OK");
  EXPECT_LT(regions.standby().GetElapsedTime() - start, 10s);
}

TEST(PromotionScenario, WaitsForAHandoffWhoseSearchHangs) {
  PromotionScenario regions("hanging search");
  const ShardId target = regions.source().target_shard();
  regions.BlockRequests(regions.standby(), [&](const BucketRequest& request) {
    return request.name.ends_with(archive::GetLogDirectory(target));
  });
  regions.MigrateInSource(target);
  ASSERT_EQ(regions.IncrementSource(), "1");
  regions.RunFor(3s);
  regions.DestroySource();
  EXPECT_THAT(regions.RunPromotion({}), HasSubstr("has not reached"));
  regions.UnblockRequests();
  EXPECT_EQ(regions.RunPromotion({}), "OK");
  EXPECT_EQ(regions.IncrementStandby(), "2");
}

TEST(PromotionScenario, DoesNotTakeAnAbsentMountForTheEndOfTheArchive) {
  PromotionScenario regions("absent mount");
  regions.BlockRequests(regions.standby(), [](const BucketRequest&) { return true; });
  ASSERT_EQ(regions.IncrementSource(), "1");
  regions.RunFor(3s);
  regions.DestroySource();
  regions.RunFor(1s);
  // The command has opened the archive by then, and has its first catalog.
  std::map<std::string, std::string> objects;
  const Duration time = regions.standby().GetElapsedTime() + 2s;
  const auto unmount = [&] {
    if (objects.empty() && regions.standby().GetElapsedTime() >= time) {
      objects.swap(regions.source().bucket().objects);
    }
  };
  EXPECT_THAT(DescribeResult(regions.Run(regions.Promote(), unmount)), HasSubstr("mounted"));
  objects.swap(regions.source().bucket().objects);
  regions.UnblockRequests();
  EXPECT_EQ(regions.RunPromotion({}), "OK");
  EXPECT_EQ(regions.IncrementStandby(), "2");
}

TEST(PromotionScenario, AcceptsAHandoffWhoseActivationWasNeverArchived) {
  PromotionScenario regions("lost activation");
  const ShardId target = regions.source().target_shard();
  ASSERT_EQ(regions.IncrementSource(), "1");
  regions.BlockRequests(regions.source(), [&](const BucketRequest& request) {
    return request.is_write && request.name.contains(archive::GetLogDirectory(target));
  });
  regions.MigrateInSource(target);
  regions.RunFor(3s);
  regions.DestroySource();
  EXPECT_EQ(regions.RunPromotion({}), "OK");
  EXPECT_EQ(regions.IncrementStandby(), "2");
}

TEST(PromotionScenario, LoadsSlotsWhoseHandoffWasNeverArchived) {
  PromotionScenario regions("lost handoff");
  const ShardId first_owner = regions.source().source_shard();
  regions.BlockRequests(regions.source(), [&](const BucketRequest& request) {
    return request.is_write && request.name.contains(archive::GetLogDirectory(first_owner));
  });
  regions.MigrateInSource(regions.source().target_shard());
  ASSERT_EQ(regions.IncrementSource(), "1");
  regions.RunFor(15s);
  regions.DestroySource();
  EXPECT_EQ(regions.RunPromotion({.waits = true}), "OK");
  EXPECT_EQ(regions.IncrementStandby(), "2");
}

TEST(PromotionScenario, AcceptsSlotsThatReturnedThroughAnUnarchivedLog) {
  for (const bool has_snapshot : {true, false}) {
    PromotionScenario regions(fmt::format("returned slots, snapshot: {}", has_snapshot));
    const ShardId first_owner = regions.source().source_shard();
    const ShardId target = regions.source().target_shard();
    // Within a minute of the archive's start, a missing activation may count as a gap.
    regions.RunFor(70s);
    ASSERT_EQ(regions.IncrementSource(), "1");
    regions.BlockRequests(regions.source(), [&](const BucketRequest& request) {
      return request.is_write && (request.name.contains(archive::GetLogDirectory(target)) ||
                                  (!has_snapshot && request.name.contains("/snapshots/")));
    });
    regions.MigrateInSource(target);
    ASSERT_EQ(regions.IncrementSource(), "2");
    regions.MigrateInSource(first_owner);
    ASSERT_EQ(regions.IncrementSource(), "3");
    regions.RunFor(15s);
    regions.DestroySource();
    ASSERT_EQ(regions.RunPromotion({.waits = true}), "OK");
    EXPECT_EQ(regions.IncrementStandby(), has_snapshot ? "4" : "2");
  }
}

TEST(PromotionScenario, FollowsTheSlotsOfAShardThatWasRemovedDuringAGap) {
  PromotionScenario regions("removed shard");
  regions.source().RunAdminCommand({"stop-archive"});
  regions.RunInSource({"remove-shard", std::to_string(regions.source().source_shard().value)});
  regions.RunFor(1min);
  regions.StartArchive();
  ASSERT_EQ(regions.IncrementSource(), "1");
  regions.RunFor(20s);
  EXPECT_EQ(regions.standby().CallPrimary({"GET", regions.key}), "\"1\"");
  EXPECT_EQ(regions.RunPromotion({.is_forced = true}), "OK");
}

TEST(PromotionScenario, FollowsSlotsThroughAShardThatHasNeverArchived) {
  PromotionScenario regions("removed before its first upload");
  const ShardId new_shard{2};
  regions.BlockRequests(regions.source(), [&](const BucketRequest& request) {
    return request.is_write && request.name.contains(archive::GetLogDirectory(new_shard));
  });
  regions.RunInSource({"add-shard"});
  regions.MigrateInSource(new_shard);
  regions.RunFor(3s);
  regions.source().RunAdminCommand({"stop-archive"});
  regions.RunInSource({"remove-shard", std::to_string(new_shard.value)});
  regions.RunFor(1min);
  regions.UnblockRequests();
  regions.StartArchive();
  ASSERT_EQ(regions.IncrementSource(), "1");
  EXPECT_EQ(regions.RunPromotion({.is_forced = true, .waits = true}), "OK");
  EXPECT_EQ(regions.IncrementStandby(), "2");
  EXPECT_EQ(regions.source().GetProbeCount("archive.removed_shard_ended"), 1);
}

// A writer tries both clusters while the command is killed, nodes fail, slots move, and the source
// reads the mark late.
TEST(PromotionScenario, InterruptedSwitchKeepsEveryWriteAndOneWritableCluster) {
  for (int variant = 0; variant < 8; ++variant) {
    PromotionScenario regions(fmt::format("interrupted switch {}", variant),
                              {.snapshot_interval = variant % 2 == 0 ? 3s : 1h});
    SeededRandom& random = regions.source().random();
    regions.source().bucket().faults = {.max_latency = random.DrawDuration(20ms, 300ms),
                                        .refusal_probability = 0.03,
                                        .lost_reply_probability = 0.03};
    std::optional<Duration> mark_read_time;
    if (variant % 4 == 1) {
      regions.BlockRequests(regions.source(), [&](const BucketRequest& request) {
        return request.name.ends_with("/promotion") &&
               regions.source().GetElapsedTime() < mark_read_time.value_or(1h);
      });
    }
    std::set<std::string> acknowledged;
    bool is_standby_writable = false;
    int step = 0;
    const auto add_member = [&](Scenario& cluster) {
      const std::string member = std::to_string(++step);
      const bool is_added =
          CallShard(cluster, regions.GetOwner(cluster), {"SADD", regions.key, member}).at(0) == "1";
      if (is_added) acknowledged.insert(member);
      return is_added;
    };
    const auto write_to_both = [&] {
      is_standby_writable |= add_member(regions.standby());
      EXPECT_FALSE(add_member(regions.source()) && is_standby_writable);
    };
    for (int attempt = 0; attempt < 4; ++attempt) {
      const Duration end_time = regions.standby().GetElapsedTime() + random.DrawDuration(0s, 8s);
      regions.InterruptPromotion([&] {
        write_to_both();
        if (random.DrawBool(0.004)) {
          regions.Disturb(random.DrawBool(0.5) ? regions.source() : regions.standby());
        }
        // The first attempt of some variants ends just after its mark.
        return regions.standby().GetElapsedTime() >= end_time ||
               (attempt == 0 && variant % 4 == 0 && regions.IsMarked());
      });
    }
    mark_read_time = regions.source().GetElapsedTime() + 15s;
    regions.source().faults().HealPermanently();
    regions.standby().faults().HealPermanently();
    if (regions.FetchStatus().state != standby::StandbyStatus::State::kPromoted) {
      ASSERT_EQ(DescribeResult(regions.Run(regions.Promote({.is_forced = true, .waits = true}),
                                           write_to_both)),
                "OK");
    }
    regions.source().WaitUntilSettled();
    regions.standby().WaitUntilSettled();
    write_to_both();
    regions.UnblockRequests();
    EXPECT_TRUE(is_standby_writable);
    EXPECT_THAT(CallShard(regions.standby(), regions.GetOwner(regions.standby()),
                          {"SMEMBERS", regions.key}),
                testing::IsSupersetOf(acknowledged));
  }
}

}  // namespace
}  // namespace pinkv
