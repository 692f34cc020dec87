// A disk that runs out before the lease cap does.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr uint64_t kCapacityBytes = 16 * kMiB;
constexpr uint64_t kLeasedBytes = kCapacityBytes / 2;  // A lease of this size fits.
constexpr size_t kValueBytes = 32 * kKiB;
constexpr std::string_view kOk = R"("OK")";

class SmallDisks : public Scenario {
 public:
  SmallDisks(std::string_view name, uint32_t shard_count)
      : Scenario(name, {.node_count = 3,
                        .shard_count = shard_count,
                        .loops_per_node = 2,
                        .disk = {.capacity_bytes = kCapacityBytes}}) {
    PINKV_CHECK(options().node.lease_cap_bytes.value_or(ComputeDefaultLeaseCap(kCapacityBytes)) >
                100 * kCapacityBytes);
  }

  std::string MakeShardKey(ShardId shard, size_t index) {
    for (int tag = 0;; ++tag) {
      const std::string key = fmt::format("{{{}}}{}", tag, index);
      if (GetView().FindSlotOwner(ComputeSlot(key)) == shard) return key;
    }
  }

  std::string WriteValue(ShardId shard, size_t index) {
    RunFor(5ms);
    return CallPrimary({"SET", MakeShardKey(shard, index), std::string(kValueBytes, 'v')});
  }

  // Overwrites a few keys. Returns the longest time that one write took.
  Duration ExpectOverwrites(ShardId shard, uint64_t byte_count) {
    Duration max_latency{};
    for (size_t index = 0; index < byte_count / kValueBytes; ++index) {
      const Duration start_time = GetElapsedTime();
      const std::string reply = WriteValue(shard, index % 16);
      PINKV_CHECK(reply == kOk, "write {} got {}", index, reply);
      max_latency = std::max(max_latency, GetElapsedTime() - start_time);
    }
    return max_latency;
  }

  // Pauses the node that is no shard's primary.
  void PauseReplica() {
    const auto node = std::ranges::find_if(nodes(), [&](SimulatedNode& candidate) {
      return &candidate != &GetPrimaryNode(source_shard()) &&
             &candidate != &GetPrimaryNode(target_shard());
    });
    InjectFault(FaultKind::kPause, *node, 1h);
  }

  uint64_t GetLeasedBytes(SimulatedNode& node) {
    return node.FindCopy({0})->store.leases().budget().GetPinnedBytes();
  }

  // As if another process had taken all but `free_bytes`.
  static void LimitFreeSpace(SimulatedNode& node, uint64_t free_bytes) {
    node.disk().options().capacity_bytes = node.disk().GetUsedBytes() + free_bytes;
  }

  void SetCapacity(uint64_t capacity_bytes) {
    for (SimulatedNode& node : nodes()) node.disk().options().capacity_bytes = capacity_bytes;
  }

  void RestoreDisksAndCheck() {
    for (SimulatedNode& node : nodes()) node.disk().options() = {};
    HealAndCheckConvergence();
  }
};

TEST(DiskSpaceScenario, PausedReplicaLosesItsLeaseBeforeAWriteIsRefused) {
  SmallDisks scenario("paused replica on small disks", 1);
  scenario.PauseReplica();
  // The log's blocks and segments make the lease about a sixth larger than the values.
  constexpr uint64_t kRemainingBytes = kLeasedBytes / 16;
  scenario.ExpectOverwrites({0}, kLeasedBytes - kRemainingBytes);
  EXPECT_EQ(scenario.GetProbeCount("lease.revoked"), 0);
  EXPECT_GE(scenario.GetLeasedBytes(scenario.GetPrimaryNode({0})), kLeasedBytes);
  EXPECT_LT(scenario.ExpectOverwrites({0}, kRemainingBytes + 3 * kCapacityBytes), 100ms);
  EXPECT_EQ(scenario.GetProbeCount("lease.revoked"), 2);
  EXPECT_EQ(scenario.GetProbeCount("store.reclaiming_leased_space"), 0);
  scenario.RestoreDisksAndCheck();
}

TEST(DiskSpaceScenario, WritesWaitForTheRevocationIfTheSpaceDisappearsAtOnce) {
  SmallDisks scenario("sudden loss of space", 1);
  scenario.SetCapacity(2 * kCapacityBytes);  // No lease may be revoked before the loss.
  scenario.PauseReplica();
  scenario.ExpectOverwrites({0}, kLeasedBytes);
  for (SimulatedNode& node : scenario.nodes()) SmallDisks::LimitFreeSpace(node, 0);
  EXPECT_LT(scenario.ExpectOverwrites({0}, kCapacityBytes), 1500ms);
  EXPECT_GT(scenario.GetProbeCount("store.reclaiming_leased_space"), 0);
  scenario.RestoreDisksAndCheck();
}

TEST(DiskSpaceScenario, GrowthOfOneShardRevokesTheLeaseOnAnIdleOne) {
  for (const bool is_salted : {false, true}) {
    SmallDisks scenario(fmt::format("lease on an idle shard, salted {}", is_salted), 2);
    for (SimulatedNode& node : scenario.nodes()) {
      for (const ShardId shard : {ShardId{0}, ShardId{1}}) {
        node.FindCopy(shard)->store.context().files.set_writes_salted_files(is_salted);
      }
    }
    scenario.PauseReplica();
    // Beside a second copy the whole lease fits, but not while a checkpoint rewrites the values.
    constexpr uint64_t kCheckpointBytes = 16 * kValueBytes;
    scenario.ExpectOverwrites({0}, kLeasedBytes - kCheckpointBytes);
    scenario.SetCapacity(kCapacityBytes + 2 * kCheckpointBytes);
    scenario.ExpectOverwrites({0}, kCheckpointBytes);
    scenario.RunFor(5s);
    scenario.SetCapacity(kCapacityBytes);
    scenario.RunFor(5s);
    SimulatedNode& node = scenario.GetPrimaryNode({1});
    EXPECT_GT(scenario.GetLeasedBytes(node), kLeasedBytes * 9 / 10);
    size_t key_count = 0;
    std::string reply;
    while ((reply = scenario.WriteValue({1}, key_count)) == kOk) ++key_count;
    EXPECT_THAT(reply, HasSubstr("the disk is nearly full"));
    scenario.RunFor(1s);  // LeaseSpaceMonitor inspects the refusing node.
    // A salted segment has one more block, for the duplicates of its index and its directory.
    const uint64_t duplicate_bytes =
        kBlockSize *
        std::ranges::count_if(node.FindCopy({1})->store.leases().current_checkpoint().files,
                              [](const FileSetEntry& entry) { return entry.file->salt() != 0; });
    EXPECT_EQ(duplicate_bytes > 0, is_salted);
    EXPECT_GT(key_count * kValueBytes + duplicate_bytes, kCapacityBytes * 2 / 3);
    EXPECT_EQ(scenario.GetLeasedBytes(node), 0);
    scenario.RestoreDisksAndCheck();
  }
}

TEST(DiskSpaceScenario, PrimaryWithAFullDiskHandsOverToTheReplicaWithMostSpace) {
  for (const uint64_t free_bytes : {uint64_t{0}, 256 * kKiB}) {
    SmallDisks scenario(fmt::format("primary with {} free bytes", free_bytes), 1);
    scenario.ExpectOverwrites({0}, kMiB);
    SimulatedNode& successor = scenario.FindReplicaNode();
    successor.disk().options().capacity_bytes *= 2;
    scenario.RunFor(5s);
    SmallDisks::LimitFreeSpace(scenario.GetPrimaryNode({0}), free_bytes);
    const Epoch epoch = scenario.GetShard({0}).epoch;
    scenario.WaitUntil(
        "the role has moved", [&] { return &scenario.GetPrimaryNode({0}) == &successor; }, 3s);
    scenario.ExpectOverwrites({0}, kCapacityBytes);
    EXPECT_EQ(scenario.GetShard({0}).epoch.value, epoch.value + 1);
    scenario.RestoreDisksAndCheck();
  }
}

TEST(DiskSpaceScenario, WritesWaitForTheHandoverFromAFullDisk) {
  for (const uint64_t free_bytes : {uint64_t{0}, 256 * kKiB}) {
    SmallDisks scenario(fmt::format("writes with {} free bytes", free_bytes), 1);
    scenario.ExpectOverwrites({0}, kMiB);
    SimulatedNode& primary = scenario.GetPrimaryNode({0});
    SmallDisks::LimitFreeSpace(primary, free_bytes);
    std::string reply = std::string(kOk);
    for (int index = 0; index < 1000 && reply == kOk; ++index) {
      const Duration start_time = scenario.GetElapsedTime();
      reply = scenario.CallCopy(primary, {0},
                                {"SET", std::to_string(index), std::string(kValueBytes, 'v')});
      EXPECT_LT(scenario.GetElapsedTime() - start_time, 2s);
    }
    EXPECT_THAT(reply, HasSubstr("MOVED"));
    scenario.ExpectOverwrites({0}, kMiB);
    scenario.RestoreDisksAndCheck();
  }
}

TEST(DiskSpaceScenario, WritesAreRefusedIfEtcdCannotOrderTheHandover) {
  SmallDisks scenario("full disk without etcd", 1);
  SimulatedNode& primary = scenario.GetPrimaryNode({0});
  scenario.InjectFault(FaultKind::kEtcdOutage, primary, 1h);
  SmallDisks::LimitFreeSpace(primary, 256 * kKiB);
  scenario.RunFor(1100ms);
  EXPECT_THAT(scenario.WriteValue({0}, 0), HasSubstr("the disk is nearly full"));
  scenario.RestoreDisksAndCheck();
}

TEST(DiskSpaceScenario, RoleStaysIfEveryDiskIsFull) {
  SmallDisks scenario("all disks full", 1);
  const Epoch epoch = scenario.GetShard({0}).epoch;
  for (SimulatedNode& node : scenario.nodes()) SmallDisks::LimitFreeSpace(node, 256 * kKiB);
  scenario.RunFor(30s);
  EXPECT_THAT(scenario.WriteValue({0}, 0), HasSubstr("the disk is nearly full"));
  EXPECT_EQ(scenario.GetShard({0}).epoch, epoch);
  scenario.RestoreDisksAndCheck();
}

}  // namespace
}  // namespace pinkv
