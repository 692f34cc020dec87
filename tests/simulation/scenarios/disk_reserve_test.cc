// Every writer leaves the disk reserve, and each kind of deletion gives a full shard its space
// back.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr uint64_t kCapacityBytes = 16 * kMiB;
constexpr size_t kValueBytes = 32 * kKiB;
constexpr std::string_view kOk = R"("OK")";
constexpr std::string_view kRefusal = "the disk is nearly full";

class ReserveScenario : public Scenario {
 public:
  explicit ReserveScenario(std::string_view name, uint32_t shard_count = 1)
      : Scenario(name, {.node_count = 3 * shard_count, .shard_count = shard_count}) {}
  ReserveScenario(std::string_view name, ClusterOptions options)
      : Scenario(name, std::move(options)) {}

  std::string MakeIndexedKey(size_t index) { return MakeKey(std::to_string(index)); }

  std::string WriteValue(size_t index) {
    RunFor(5ms);
    return CallPrimary({"SET", MakeIndexedKey(index), std::string(kValueBytes, 'v')});
  }

  void WriteValues(size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) PINKV_CHECK(WriteValue(index) == kOk);
  }

  // Calls `write` with increasing indexes until the refusal lasts. Returns the accepted count.
  size_t FillDisks(const std::function<std::string(size_t)>& write) {
    for (SimulatedNode& node : nodes()) node.disk().options().capacity_bytes = kCapacityBytes;
    size_t write_count = 0;
    for (int refusal_count = 0; refusal_count < 5;) {
      const std::string reply = write(write_count);
      const bool is_refused = reply.contains(kRefusal) || reply.contains("MOVED");
      refusal_count = is_refused ? refusal_count + 1 : 0;
      write_count += !is_refused;
      RunFor(is_refused ? 2s : 5ms);
    }
    return write_count;
  }

  // As if another process had taken all but `free_bytes`.
  static void LimitFreeSpace(SimulatedNode& node, uint64_t free_bytes) {
    node.disk().options().capacity_bytes = node.disk().GetUsedBytes() + free_bytes;
  }

  std::vector<SimulatedNode*> ListTargetNodes() {
    std::vector<SimulatedNode*> target_nodes;
    for (SimulatedNode& node : nodes()) {
      if (node.FindCopy(target_shard()) != nullptr) target_nodes.push_back(&node);
    }
    return target_nodes;
  }

  std::string WriteTargetKey() {
    for (int index = 0;; ++index) {
      const std::string key = std::to_string(index);
      if (GetView().FindSlotOwner(ComputeSlot(key)) == target_shard()) {
        return CallPrimary({"SET", key, "value"});
      }
    }
  }

  std::string GetMigrationDetail() {
    for (const auto& [id, operation] : GetView().operations) {
      if (operation.record.type == OperationType::kMigration) return operation.record.detail;
    }
    return "";
  }

  void ExpectWritesToResume() {
    RunFor(30s);
    EXPECT_EQ(CallPrimary({"SET", MakeKey("probe"), "value"}), kOk);
  }

  void RestoreDisksAndCheck() {
    for (SimulatedNode& node : nodes()) node.disk().options() = {};
    HealAndCheckConvergence();
  }
};

TEST(DiskReserveScenario, KeyCountIsRefusedInTimeIfTheLogHasNoSpace) {
  ReserveScenario scenario("key count without free bytes");
  ASSERT_EQ(scenario.CallPrimary({"SET", "key", "value", "EX", "3600"}), kOk);
  scenario.RunFor(5s);
  for (SimulatedNode& node : scenario.nodes()) node.disk().options().capacity_bytes = 0;
  const ShardId shard = scenario.source_shard();
  SimulatedNode& primary = scenario.GetPrimaryNode(shard);
  // Each count logs the time, until the allocated log is used up.
  for (std::string reply = "1"; !reply.contains("TRYAGAIN");) {
    ASSERT_EQ(reply, "1");
    scenario.RunFor(2ms);
    const Duration start = scenario.GetElapsedTime();
    reply = scenario.CallCopy(primary, shard, {"DBSIZE"});
    ASSERT_LT((scenario.GetElapsedTime() - start) / 1s, 9) << reply;
  }
  EXPECT_EQ(scenario.CallPrimary({"GET", "key"}), R"("value")");
}

// Each DBSIZE logs the time. Returns its first error.
std::string UseUpAllocatedLog(ReserveScenario& scenario, SimulatedNode& primary) {
  std::string reply = "1";
  for (int count = 0; count < 1000 && reply == "1"; ++count) {
    scenario.RunFor(2ms);
    reply = scenario.CallCopy(primary, scenario.source_shard(), {"DBSIZE"});
  }
  return reply;
}

TEST(DiskReserveScenario, PrimaryWithoutLogSpaceHandsOverOnlyToAReplicaWithSpace) {
  for (const uint64_t free_segment_count : {0, 3}) {
    ReserveScenario scenario(fmt::format("replicas with {} free segments", free_segment_count));
    ASSERT_EQ(scenario.CallPrimary({"SET", "key", "value", "EX", "3600"}), kOk);
    scenario.RunFor(5s);
    // A restart begins a new segment, so this replica's log outlasts the other two.
    SimulatedNode& replica = scenario.FindReplicaNode();
    replica.Crash();
    replica.Start();
    scenario.RunFor(5s);
    SimulatedNode& primary = scenario.GetPrimaryNode(scenario.source_shard());
    const uint64_t free_bytes = free_segment_count * scenario.options().node.segment_size_bytes;
    // With equal free space, nothing is handed over.
    for (SimulatedNode& node : scenario.nodes()) {
      ReserveScenario::LimitFreeSpace(node, 3 * scenario.options().node.segment_size_bytes);
    }
    scenario.RunFor(3s);
    for (SimulatedNode& node : scenario.nodes()) {
      ReserveScenario::LimitFreeSpace(node, &node == &primary ? 0 : free_bytes);
    }
    UseUpAllocatedLog(scenario, primary);
    scenario.RunFor(10s);
    EXPECT_EQ(&scenario.GetPrimaryNode(scenario.source_shard()) != &primary, free_bytes > 0);
    ASSERT_EQ(scenario.CallPrimary({"GET", "key"}), R"("value")");
    if (free_bytes > 0) EXPECT_EQ(scenario.CallPrimary({"DEL", "key"}), "1");
  }
}

TEST(DiskReserveScenario, RefusedKeyCountNamesTheFullReplicas) {
  ReserveScenario scenario("key count without free bytes on the replicas");
  ASSERT_EQ(scenario.CallPrimary({"SET", "key", "value", "EX", "3600"}), kOk);
  scenario.RunFor(5s);
  const ShardId shard = scenario.source_shard();
  SimulatedNode& primary = scenario.GetPrimaryNode(shard);
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node != &primary) node.disk().options().capacity_bytes = 0;
  }
  scenario.RunFor(3s);
  EXPECT_THAT(UseUpAllocatedLog(scenario, primary),
              testing::HasSubstr("TRYAGAIN Shard 0 does not commit, and the disk is full"));
  EXPECT_EQ(scenario.CallPrimary({"GET", "key"}), R"("value")");
}

TEST(DiskReserveScenario, OnlyKeyDeletionsUseTheLastHalfOfTheReserve) {
  ReserveScenario scenario("last half of the reserve");
  scenario.WriteValues(0, 100);
  const std::string key = scenario.MakeIndexedKey(0);
  scenario.CreateSortedSet(scenario.MakeKey("set"), 1000);
  scenario.RunFor(10s);
  const auto limit_free_space = [&](uint64_t reserve_percent) {
    for (SimulatedNode& node : scenario.nodes()) {
      const uint64_t reserved_bytes = node.FindCopy({0})->store.ComputeDiskReserve();
      ReserveScenario::LimitFreeSpace(node, reserved_bytes * reserve_percent / 100);
    }
    scenario.RunFor(10s);
  };
  limit_free_space(90);
  EXPECT_THAT(scenario.WriteValue(100), HasSubstr(kRefusal));
  EXPECT_EQ(scenario.CallPrimary({"EXPIRE", key, "1000"}), "1");
  limit_free_space(30);
  EXPECT_THAT(scenario.CallPrimary({"EXPIRE", key, "2000"}), HasSubstr(kRefusal));
  EXPECT_THAT(scenario.CallPrimary({"ZPOPMIN", scenario.MakeKey("set")}), HasSubstr(kRefusal));
  EXPECT_EQ(scenario.CallPrimary({"DEL", key, scenario.MakeKey("set")}), "2");
  scenario.RestoreDisksAndCheck();
}

TEST(DiskReserveScenario, TrimmingASortedSetOnFullDisksLeavesRoomForItsDeletion) {
  ReserveScenario scenario("trimming on full disks");
  const std::string key = scenario.MakeKey("set");
  const size_t batch_count = scenario.FillDisks([&](size_t batch) {
    std::vector<std::string> command = {"ZADD", key};
    for (size_t index = 100 * batch; index < 100 * (batch + 1); ++index) {
      command.push_back(std::to_string(index));
      command.push_back(fmt::format("{:x<200}", index * 0x9e3779b97f4a7c15));
    }
    return scenario.CallPrimary(command);
  });
  for (size_t batch = 0; batch < batch_count * 9 / 10; ++batch) {
    if (scenario.CallPrimary({"ZREMRANGEBYRANK", key, "0", "99"}) != "100") break;
  }
  EXPECT_EQ(scenario.CallPrimary({"DEL", key}), "1");
  scenario.ExpectWritesToResume();
  scenario.RestoreDisksAndCheck();
}

TEST(DiskReserveScenario, TransactionIsRefusedUnlessItsLogAndCheckpointFit) {
  ReserveScenario scenario("large transaction");
  for (SimulatedNode& node : scenario.nodes()) ReserveScenario::LimitFreeSpace(node, 6 * kMiB);
  scenario.RunFor(2s);
  const std::string key = scenario.MakeKey("large");
  EXPECT_THAT(scenario.CallPrimary({"SET", key, std::string(4 * kMiB, 'v')}), HasSubstr(kRefusal));
  EXPECT_EQ(scenario.CallPrimary({"SET", key, std::string(2 * kMiB, 'v')}), kOk);
  scenario.RestoreDisksAndCheck();
}

TEST(DiskReserveScenario, CheckpointWithoutSpaceOmitsWhatIsDeletedMeanwhile) {
  for (const std::string command : {"DEL", "FLUSHALL"}) {
    ReserveScenario scenario("checkpoint without space before " + command);
    const std::string key = scenario.MakeKey("large");
    for (SimulatedNode& node : scenario.nodes()) node.disk().options().bytes_per_second = 20 * kMiB;
    ASSERT_EQ(scenario.CallPrimary({"SET", key, std::string(4 * kMiB, 'v')}), kOk);
    for (SimulatedNode& node : scenario.nodes()) ReserveScenario::LimitFreeSpace(node, kMiB);
    scenario.RunFor(10s);
    EXPECT_THAT(scenario.WriteValue(0), HasSubstr(kRefusal));
    if (command == "DEL") {
      EXPECT_EQ(scenario.CallPrimary({command, key}), "1");
    } else {
      EXPECT_EQ(scenario.CallCopy(scenario.GetPrimaryNode({0}), {0}, {command}), kOk);
    }
    scenario.ExpectWritesToResume();
    scenario.RestoreDisksAndCheck();
  }
}

TEST(DiskReserveScenario, DeletingAFifthOfTheKeysLetsWritesResume) {
  ReserveScenario scenario("garbage on full disks");
  const size_t key_count =
      scenario.FillDisks([&](size_t index) { return scenario.WriteValue(index); });
  for (size_t index = 0; index < key_count; index += 5) {
    ASSERT_EQ(scenario.CallPrimary({"DEL", scenario.MakeIndexedKey(index)}), "1");
  }
  scenario.ExpectWritesToResume();
  scenario.RestoreDisksAndCheck();
}

TEST(DiskReserveScenario, RestartsOfFullNodesWithManyCopiesLeaveSpaceForDeletions) {
  ClusterOptions options{.node_count = 3, .shard_count = 8};
  options.node.segment_size_bytes = 256 * kKiB;
  ReserveScenario scenario("restarts on full disks", options);
  constexpr size_t kKeysPerCommand = 100;
  const auto call_with_keys = [&](const std::string& name, size_t batch) {
    std::vector<std::string> command = {name};
    for (size_t index = 0; index < kKeysPerCommand; ++index) {
      // Every value segment keeps live keys, so only a compaction frees its space.
      if (name == "DEL" && index % 6 == 0) continue;
      command.push_back(fmt::format("{{{}}}{}", batch, index));
      if (name == "MSET") command.emplace_back(100, 'v');
    }
    return scenario.CallPrimary(command);
  };
  const size_t batch_count =
      scenario.FillDisks([&](size_t batch) { return call_with_keys("MSET", batch); });
  for (int round = 0; round < 3; ++round) {
    for (SimulatedNode& node : scenario.nodes()) {
      node.Crash();
      node.Start();
      scenario.RunFor(10s);
      EXPECT_LE(node.disk().GetUsedBytes(), kCapacityBytes - 2 * options.node.segment_size_bytes);
    }
  }
  for (size_t batch = 0; batch < batch_count; ++batch) {
    std::string reply = call_with_keys("DEL", batch);
    // A primary hands over once another copy has freed space, and redirects what it has not run.
    if (reply.contains("MOVED")) reply = call_with_keys("DEL", batch);
    ASSERT_EQ(reply, "83");
  }
  scenario.ExpectWritesToResume();
  scenario.RestoreDisksAndCheck();
}

TEST(DiskReserveScenario, RemovingLargeFieldsFreesTheirSpace) {
  ReserveScenario scenario("removed fields");
  const std::string key = scenario.MakeKey("hash");
  const size_t field_count = scenario.FillDisks([&](size_t index) {
    return scenario.CallPrimary({"HSET", key, std::to_string(index), std::string(8 * kKiB, 'v')});
  });
  std::vector<std::string> command = {"HDEL", key};
  for (size_t index = 0; index < field_count; ++index) {
    if (index % 10 != 0) command.push_back(std::to_string(index));
  }
  ASSERT_EQ(scenario.CallPrimary(command), std::to_string(command.size() - 2));
  scenario.ExpectWritesToResume();
  for (SimulatedNode& node : scenario.nodes()) {
    EXPECT_LT(node.disk().GetUsedBytes(), kCapacityBytes / 3);
  }
  scenario.RestoreDisksAndCheck();
}

TEST(DiskReserveScenario, FullReplicaReturnsAfterTheShardIsEmptied) {
  ReserveScenario scenario("full replica");
  scenario.FindReplicaNode().disk().options().capacity_bytes = kCapacityBytes / 2;
  const auto count_voters = [&] {
    return std::ranges::count_if(scenario.GetShard({0}).members, &Member::is_voter);
  };
  scenario.WriteValues(0, kCapacityBytes / kValueBytes);
  scenario.RunFor(60s);
  EXPECT_EQ(count_voters(), 2);
  EXPECT_EQ(scenario.GetProbeCount("node.copy_outdated"), 0);
  ASSERT_EQ(scenario.CallCopy(scenario.GetPrimaryNode({0}), {0}, {"FLUSHALL"}), kOk);
  scenario.RunFor(45s);
  EXPECT_EQ(count_voters(), 3);
  scenario.RestoreDisksAndCheck();
}

TEST(DiskReserveScenario, ShardSurvivesAVoterFailureWhileAFullReplicaIsReplaced) {
  for (const bool is_victim_primary : {false, true}) {
    ReserveScenario scenario(fmt::format("resync, is_victim_primary={}", is_victim_primary));
    SimulatedNode& full_node = scenario.FindReplicaNode();
    full_node.disk().options().capacity_bytes = 2 * kCapacityBytes;
    size_t key_count = 0;
    while (std::ranges::count_if(scenario.GetShard({0}).members, &Member::is_voter) == 3) {
      ASSERT_EQ(scenario.WriteValue(key_count++), kOk);
      if (scenario.GetView().HasNodeFlag(full_node.name(), &NodeRecord::is_disk_full)) {
        scenario.RunFor(1s);
      }
    }
    for (size_t index = 0; index < key_count / 2; ++index) {
      ASSERT_EQ(scenario.CallPrimary({"DEL", scenario.MakeIndexedKey(index)}), "1");
    }
    const SimulatedNode* primary = &scenario.GetPrimaryNode({0});
    scenario.RunUntilProbe("node.copy_outdated", [](SimulatedNode& /*node*/) {});
    for (SimulatedNode& node : scenario.nodes()) {
      if (&node != &full_node && (&node == primary) == is_victim_primary) node.Crash();
    }
    scenario.RunFor(20s);
    EXPECT_EQ(scenario.CallPrimary({"DEL", scenario.MakeIndexedKey(key_count - 1)}), "1");
    for (SimulatedNode& node : scenario.nodes()) node.Start();
    scenario.RestoreDisksAndCheck();
  }
}

TEST(DiskReserveScenario, PrimaryWithoutInodesHandsOver) {
  ReserveScenario scenario("primary without inodes");
  SimulatedNode& primary = scenario.GetPrimaryNode({0});
  scenario.WriteValues(0, 1);
  primary.disk().options().is_out_of_inodes = true;
  scenario.WriteValues(1, 2);
  scenario.RunFor(10s);
  EXPECT_NE(&scenario.GetPrimaryNode({0}), &primary);
  EXPECT_TRUE(scenario.GetView().HasNodeFlag(primary.name(), &NodeRecord::is_disk_full));
  EXPECT_EQ(scenario.WriteValue(2), kOk);
  scenario.RestoreDisksAndCheck();
}

TEST(DiskReserveScenario, TailThatDoesNotFitLeavesTheTargetWritable) {
  ReserveScenario scenario("tail on small disks", 2);
  scenario.WriteValues(0, 32);
  for (SimulatedNode* node : scenario.ListTargetNodes()) {
    ReserveScenario::LimitFreeSpace(*node, 5 * kMiB);
  }
  // The stall delays the tail, so the source takes these writes after the cut.
  scenario.RequestMigration();
  scenario.RunUntilProbe("migration.copied", [&](SimulatedNode& /*node*/) {
    for (SimulatedNode* node : scenario.ListTargetNodes()) node->disk().Stall(900ms);
  });
  for (size_t index = 32; index < 48; ++index) {
    const std::string value(512 * kKiB, 'v');
    ASSERT_EQ(scenario.CallPrimary({"SET", scenario.MakeIndexedKey(index), value}), kOk);
  }
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.GetOwner(), scenario.source_shard());
  EXPECT_THAT(scenario.GetMigrationDetail(), HasSubstr("disk"));
  EXPECT_EQ(scenario.WriteTargetKey(), kOk);
  scenario.RestoreDisksAndCheck();
}

TEST(DiskReserveScenario, MigrationNamesTheVoterWhoseReserveItWouldUse) {
  for (const uint64_t free_bytes : {2 * kMiB, 4 * kMiB + 512 * kKiB}) {
    ReserveScenario scenario(fmt::format("voter with {} free bytes", free_bytes), 2);
    scenario.WriteValues(0, 4 * kMiB / kValueBytes);
    std::vector<SimulatedNode*> replicas = scenario.ListTargetNodes();
    std::erase(replicas, &scenario.GetPrimaryNode(scenario.target_shard()));
    ReserveScenario::LimitFreeSpace(*replicas.front(), free_bytes);
    scenario.RequestMigration();
    scenario.RunFor(20s);
    EXPECT_THAT(scenario.GetMigrationDetail(),
                AllOf(HasSubstr(replicas.front()->name()), HasSubstr("disk space")));
    replicas.front()->disk().options() = {};
    scenario.WaitUntil(
        "the slot has moved", [&] { return scenario.GetOwner() == scenario.target_shard(); }, 20s);
    scenario.RestoreDisksAndCheck();
  }
}

TEST(DiskReserveScenario, OperationNamesTheTargetPrimaryThatLacksSpace) {
  for (const bool is_removal : {false, true}) {
    ReserveScenario scenario(fmt::format("small primary, is_removal={}", is_removal), 2);
    scenario.WriteValues(0, 4 * kMiB / kValueBytes);
    SimulatedNode& primary = scenario.GetPrimaryNode(scenario.target_shard());
    ReserveScenario::LimitFreeSpace(primary, 2 * kMiB);
    if (is_removal) {
      scenario.SubmitAdminCommand({"remove-shard", std::to_string(scenario.source_shard().value)});
    } else {
      scenario.RequestMigration();
    }
    scenario.RunFor(20s);
    EXPECT_THAT(scenario.RunAdminCommand({"operation", "1"}),
                AllOf(HasSubstr(primary.name() + " cannot store"), HasSubstr("disk space")));
    primary.disk().options() = {};
    scenario.WaitUntil(
        "the slot has moved", [&] { return scenario.GetOwner() == scenario.target_shard(); }, 20s);
    scenario.RestoreDisksAndCheck();
  }
}

TEST(DiskReserveScenario, MigrationDoesNotWaitForOneVoterThatIsFullAlready) {
  ReserveScenario scenario("migration beside a full voter", 2);
  scenario.WriteValues(0, 32);
  std::vector<SimulatedNode*> replicas = scenario.ListTargetNodes();
  std::erase(replicas, &scenario.GetPrimaryNode(scenario.target_shard()));
  ReserveScenario::LimitFreeSpace(*replicas.front(), 256 * kKiB);
  scenario.RunFor(5s);
  scenario.RequestMigration();
  scenario.WaitUntil(
      "the slot has moved", [&] { return scenario.GetOwner() == scenario.target_shard(); }, 20s);
  scenario.RestoreDisksAndCheck();
}

}  // namespace
}  // namespace pinkv
