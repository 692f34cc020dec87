// A standby equals its source through faults on both sides, and a promotion ends the old cluster.
#include <gmock/gmock.h>

#include "node/admin/admin_client.h"
#include "node/standby/standby_control.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/workload/archive_client.h"

namespace pinkv {
namespace {

using standby::StandbyStatus;
using State = StandbyStatus::State;
using ::testing::HasSubstr;
using ::testing::Not;
using Words = std::vector<std::string>;

constexpr Duration kStep = 20ms;

template <typename T>
std::string DescribeResult(const Result<T>& result) {
  return result ? "OK" : result.error().message;
}

void AppendLeaves(const ReplyView& reply, Words& leaves) {
  if (reply.type() != ReplyType::kArray) {
    leaves.emplace_back(reply.type() == ReplyType::kNull ? "null" : reply.text());
    return;
  }
  for (size_t index = 0; index < reply.size(); ++index) AppendLeaves(reply[index], leaves);
}

Task<Result<Words>> FetchLeaves(Runtime& runtime, Endpoint endpoint, Words command) {
  std::string request;
  AppendRequest(request, std::vector<std::string_view>(command.begin(), command.end()));
  CO_ASSIGN_OR_RETURN(const auto socket, co_await runtime.network().Connect(std::move(endpoint)));
  socket->Send(request);
  ReplyParser parser;
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket, parser));
  Words leaves;
  AppendLeaves(reply, leaves);
  co_return leaves;
}

Words CallShard(Scenario& cluster, ShardId shard, Words command) {
  const ShardRecord& record = cluster.GetShard(shard);
  SimulatedMachine& machine = cluster.client_machine();
  return cluster.simulation()
      .RunTask(machine, FetchLeaves(machine, record.FindMember(record.primary)->GetClientEndpoint(),
                                    std::move(command)))
      .value_or(Words{"unreachable"});
}

// Without the times that a stream's consumers report relative to now.
std::string DescribeKey(Scenario& cluster, ShardId shard, const std::string& key) {
  const auto call = [&](Words command) { return CallShard(cluster, shard, std::move(command)); };
  std::string type = call({"TYPE", key}).at(0);
  Words content;
  if (type == "string") content = call({"GET", key});
  if (type == "list") content = call({"LRANGE", key, "0", "-1"});
  if (type == "zset") content = call({"ZRANGE", key, "0", "-1", "WITHSCORES"});
  if (type == "set") std::ranges::sort(content = call({"SMEMBERS", key}));
  if (type == "hash") {
    const Words pairs = call({"HGETALL", key});
    Words command = {"HPEXPIRETIME", key, "FIELDS", std::to_string(pairs.size() / 2)};
    for (size_t index = 0; index + 1 < pairs.size(); index += 2) command.push_back(pairs[index]);
    const Words deadlines = call(command);
    for (size_t index = 0; index < std::min(deadlines.size(), pairs.size() / 2); ++index) {
      content.push_back(pairs[2 * index] + "=" + pairs[2 * index + 1] + "@" + deadlines[index]);
    }
    std::ranges::sort(content);
  }
  if (type == "stream") {
    content = call({"XRANGE", key, "-", "+"});
    const Words groups = call({"XINFO", "GROUPS", key});
    type += fmt::format(" with groups [{}]", fmt::join(groups, " "));
  }
  return fmt::format("{} of {} words with checksum {} until {}", type, content.size(),
                     ComputeChecksum(Encode(content)), call({"PEXPIRETIME", key}).at(0));
}

std::map<std::string, std::string> DescribeKeys(Scenario& cluster) {
  std::map<std::string, std::string> keys;
  std::vector<ShardId> shards;
  for (const auto& [shard, entry] : cluster.GetView().shards) shards.push_back(shard);
  for (const ShardId shard : shards) {
    for (const std::string& key : CallShard(cluster, shard, {"KEYS", "*"})) {
      keys[key] = DescribeKey(cluster, shard, key);
    }
  }
  return keys;
}

// Two clusters with different shard counts and hash seeds, whose simulations advance in turns.
class TwoRegions {
 public:
  explicit TwoRegions(std::string_view name, ArchiveTimes times = {})
      : first_(fmt::format("{}, source", name), {.node_count = 5}),
        second_(fmt::format("{}, standby", name),
                {.node_count = 5, .shard_count = 3, .bucket = first_.options().bucket}) {
    source().CreateSortedSet(MakeKey("board"), 500);
    StartArchive(times);
  }

  Scenario& source() { return *source_; }
  Scenario& standby() { return *standby_; }
  std::string MakeKey(std::string_view suffix) { return first_.MakeKey(suffix); }
  ShardId GetOwner(Scenario& cluster) {
    return cluster.GetView().FindSlotOwner(first_.slot()).value();
  }

  void StartArchive(ArchiveTimes times = {}) {
    ArchiveClient client(source(), location_);
    EXPECT_TRUE(
        source().simulation().RunTask(source().client_machine(), client.StartArchive(times)));
    client.WaitUntilRestorable();
  }
  void SwapRoles() {
    std::swap(source_, standby_);
    location_.url += "-next";
  }
  void DestroySource() {
    for (SimulatedNode& node : source().nodes()) node.Crash();
  }

  void RunFor(Duration duration) {
    const auto get_time = [](Scenario* cluster) { return cluster->simulation().clock().now(); };
    const MonotonicTime end = std::max(get_time(source_), get_time(standby_)) + duration;
    while (std::min(get_time(source_), get_time(standby_)) < end) {
      (get_time(source_) < get_time(standby_) ? source_ : standby_)->RunFor(kStep);
    }
  }
  // On the standby's client machine.
  template <typename T>
  T Run(Task<T> task, const std::function<void()>& run_step = nullptr) {
    RunFor(0s);
    SpawnedTask<T> spawned(standby().client_machine(), std::move(task));
    for (Duration elapsed = 0s; !spawned.is_finished(); elapsed += kStep) {
      PINKV_CHECK(elapsed < 5min, "the task does not end{}", standby().DescribeState());
      if (run_step) run_step();
      RunFor(kStep);
    }
    return spawned.TakeResult();
  }

  Task<Status> StartStandby(bool replaces_keys = false) {
    CO_ASSIGN_OR_RETURN(const auto source, co_await OpenArchive());
    const ClusterAccess access = MakeClusterAccess(standby());
    CO_RETURN_IF_ERROR(co_await standby::CheckStandbySource(access, *source));
    co_return co_await standby::StartStandby(access, *source, replaces_keys);
  }
  Task<Result<StandbyStatus>> Promote(standby::PromotionOptions options = {}) {
    CO_ASSIGN_OR_RETURN(const auto source, co_await OpenArchive());
    const ClusterAccess access = MakeClusterAccess(standby());
    co_return co_await standby::PromoteStandby(access, *source, std::move(options));
  }
  Result<StandbyStatus> Detach() {
    return Run(standby::DetachStandby(MakeClusterAccess(standby())));
  }
  StandbyStatus FetchStatus() {
    return Run(standby::FetchStandbyStatus(MakeClusterAccess(standby()))).value();
  }

  void StartAndLoad(bool replaces_keys = false) {
    ASSERT_EQ(DescribeResult(Run(StartStandby(replaces_keys))), "OK");
    WaitUntilCaughtUp();
  }
  void WaitUntilCaughtUp() {
    RunFor(0s);
    const UnixMillis time = source().client_machine().GetUnixTime();
    for (Duration elapsed = 0s;; elapsed += 200ms) {
      RunFor(200ms);
      const StandbyStatus status = FetchStatus();
      if (status.state == State::kFollowing && status.unreported_slots.empty() &&
          status.source_time > time) {
        return;
      }
      PINKV_CHECK(elapsed < 3min, "the standby is at {}, expected {}: {}",
                  status.source_time.value_or(0), time, fmt::join(status.delays, "; "));
    }
  }
  // A key may expire between the two readings, so a difference must persist.
  void ExpectEqualKeys() {
    for (int attempt = 1;; ++attempt) {
      WaitUntilCaughtUp();
      const auto expected = DescribeKeys(source());
      const auto actual = DescribeKeys(standby());
      if (actual != expected && attempt < 10) continue;
      EXPECT_EQ(actual.size(), expected.size());
      for (const auto& [key, description] : expected) {
        EXPECT_EQ(actual.contains(key) ? actual.at(key) : "absent", description) << key;
      }
      EXPECT_FALSE(expected.empty());
      // A load would hide it.
      EXPECT_EQ(standby().GetProbeCount("standby.write_failed"), 0);
      return;
    }
  }

  // Migrates a slot of the source's workload in `cluster`, and injects a fault on its primary.
  void Disturb(Scenario& cluster) {
    constexpr std::array kFaults = {FaultKind::kCrash,           FaultKind::kPowerLoss,
                                    FaultKind::kPause,           FaultKind::kIsolation,
                                    FaultKind::kConnectionReset, FaultKind::kShutdown};
    SeededRandom& random = cluster.random();
    const SlotId slot = random.DrawElement(first_.traffic().hash_tags()).slot;
    const ShardId owner = cluster.GetView().FindSlotOwner(slot).value();
    const SpawnedTask migration(
        cluster.client_machine(),
        CallAdminCommand(cluster.client_machine(),
                         random.DrawElement(cluster.nodes()).GetSeedEndpoint(),
                         {"migrate", std::to_string(slot.value),
                          std::to_string((owner.value + 1) % cluster.options().shard_count)},
                         1s));
    RunFor(random.DrawDuration(0s, 500ms));
    cluster.faults().Inject(random.DrawElement(kFaults), cluster.GetPrimaryNode(owner),
                            random.DrawDuration(100ms, 2s));
    RunFor(random.DrawDuration(0s, 2s));
  }

  // The other copies of the slot's shard lose their disks. `survivor` is down.
  void RecoverFrom(Scenario& cluster, const SimulatedNode& survivor) {
    const ShardId shard = GetOwner(cluster);
    std::vector<SimulatedNode*> lost_nodes;
    for (SimulatedNode& node : cluster.nodes()) {
      node.machine().SetTurnObserver([] {});
      if (&node != &survivor && node.FindCopy(shard)) lost_nodes.push_back(&node);
    }
    for (SimulatedNode* node : lost_nodes) {
      node->Crash();
      node->disk().Wipe();
      node->Start();
    }
    cluster.GetNode(survivor.name()).Start();
    RunFor(5s);
    cluster.RecoverShard(shard);
    RunFor(30s);
  }

 private:
  Task<Result<std::unique_ptr<archive::Archive>>> OpenArchive() {
    return archive::Archive::Open(standby().client_machine(),
                                  standby().options().node.open_object_store, location_);
  }

  Scenario first_;
  Scenario second_;
  Scenario* source_ = &first_;
  Scenario* standby_ = &second_;
  ObjectLocation location_{"s3://archive"};
};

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
  for (const Words& command : {Words{"add-shard"}, Words{"remove-shard", "0"}}) {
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
    Words command = {"SADD", original};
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
