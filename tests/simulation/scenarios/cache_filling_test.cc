// A primary that starts with a cold cache on a disk with an IOPS cap. See bug 514.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

// Its busy keys take a third of a primary's cache, and the others three times that cache.
class CacheFillingScenario : public testing::Test {
 protected:
  static constexpr ShardId kShard{0};
  static constexpr int kBusyKeyCount = 1500;
  static constexpr int kIdleKeyCount = 2500;
  static constexpr int kReadsPerSecond = 200;

  // The busy keys are neither in the oldest nor in the newest segments.
  CacheFillingScenario() {
    for (int index = 0; index < kIdleKeyCount; ++index) {
      if (index == kIdleKeyCount / 2) WriteBusyKeys('a', /*step=*/1);
      scenario_.CallPrimary({"SET", fmt::format("idle{}", index), std::string(7 * kKiB, 'i')});
    }
    TakeCheckpoints();
  }

  void WriteBusyKeys(char letter, int step) {
    TakeCheckpoints();
    for (int index = 0; index < kBusyKeyCount; index += step) {
      scenario_.CallPrimary({"SET", std::to_string(index), std::string(kKiB, letter)});
    }
    TakeCheckpoints();
  }

  // Puts each busy key next to a value that is too large for a scan to cache, and restarts. Every
  // third key is then read, so all of those segments have enough misses before the throttle starts.
  void RestartWithMixedSegments() {
    for (int index = 0; index < kBusyKeyCount; ++index) {
      scenario_.CallPrimary({"SET", std::to_string(index), std::string(100, 'm')});
      scenario_.CallPrimary({"SET", fmt::format("large{}", index), std::string(16 * kKiB, 'l')});
    }
    TakeCheckpoints();
    RestartAllNodes();
    ReadBusyKeys('m', /*first_index=*/0, /*step=*/3);
    ThrottleDisks();
  }

  void TakeCheckpoints() {
    const LogAddress cut = GetStore(scenario_.GetPrimaryNode(kShard)).applied().address;
    for (SimulatedNode& node : scenario_.nodes()) {
      Store& store = GetStore(node);
      PINKV_CHECK(scenario_.simulation().RunTask(node.machine(), store.WaitForCheckpoint(cut)));
    }
  }

  static Store& GetStore(SimulatedNode& node) { return node.FindCopy(kShard)->store; }

  void RestartAllNodes() {
    for (SimulatedNode& node : scenario_.nodes()) node.Crash();
    for (SimulatedNode& node : scenario_.nodes()) node.Start();
    scenario_.RunFor(10s);
  }

  void ThrottleDisks() {
    for (SimulatedNode& node : scenario_.nodes()) {
      node.disk().options().reads_per_second = kReadsPerSecond;
    }
  }

  // Eight clients read every `step`th busy key from `first_index` on, and expect `letter`.
  void ReadBusyKeys(char letter, int first_index = 0, int step = 1) {
    const ShardRecord& shard = scenario_.GetShard(kShard);
    const Endpoint endpoint = shard.FindMember(shard.primary)->GetClientEndpoint();
    Runtime& runtime = scenario_.client_machine();
    int next_index = first_index;
    const auto read_keys = [&]() -> Task<> {
      while (next_index < kBusyKeyCount) {
        const std::string key = std::to_string(std::exchange(next_index, next_index + step));
        const auto reply = co_await SendCommand(runtime, endpoint, {"GETRANGE", key, "0", "0"});
        EXPECT_EQ(reply.value_or(""), fmt::format(R"("{}")", letter)) << key;
      }
    };
    TaskScope scope(runtime);
    for (int count = 0; count < 8; ++count) scope.Spawn(read_keys());
    EXPECT_TRUE(scenario_.simulation().RunUntil([&] { return scope.empty(); }, 1min));
  }

  uint64_t CountColdReads() {
    return GetStore(scenario_.GetPrimaryNode(kShard)).context().cold_read_count;
  }

  Scenario scenario_{testing::UnitTest::GetInstance()->current_test_info()->name(),
                     {.node_count = 3,
                      .shard_count = 1,
                      .node = {.memory_bytes = 12 * kMiB, .segment_size_bytes = kMiB}}};
};

TEST_F(CacheFillingScenario, RestartedPrimaryScansTheSegmentsOfItsBusyKeys) {
  RestartAllNodes();
  ThrottleDisks();
  const DiskCounters& counters = scenario_.GetPrimaryNode(kShard).disk().counters();
  const uint64_t read_bytes = counters.read_bytes;
  ReadBusyKeys('a');
  EXPECT_LT(CountColdReads(), kBusyKeyCount / 2U);
  EXPECT_LT(counters.read_bytes - read_bytes, 8 * kMiB);
  scenario_.HealAndCheckConvergence();
}

TEST_F(CacheFillingScenario, SuccessorOfALostPrimaryScansThemToo) {
  RestartAllNodes();
  ThrottleDisks();
  scenario_.GetPrimaryNode(kShard).Crash();
  scenario_.RunFor(2s);
  ReadBusyKeys('a');
  EXPECT_LT(CountColdReads(), kBusyKeyCount / 2U);
}

TEST_F(CacheFillingScenario, DiskWithoutACapIsNotScanned) {
  RestartAllNodes();
  ReadBusyKeys('a');
  EXPECT_EQ(CountColdReads(), kBusyKeyCount);
  EXPECT_EQ(scenario_.GetProbeCount("value_cache.segment_scanned"), 0U);
}

TEST_F(CacheFillingScenario, ScanCachesNoRecordThatALaterSegmentReplaces) {
  WriteBusyKeys('b', /*step=*/2);
  RestartAllNodes();
  ThrottleDisks();
  ReadBusyKeys('a', /*first_index=*/1, /*step=*/2);
  EXPECT_GT(scenario_.GetProbeCount("value_cache.segment_scanned"), 0U);
  ReadBusyKeys('b', /*first_index=*/0, /*step=*/2);
}

// See bug 568. The bound is per client read, so it also holds for the sum of a node's copies.
TEST_F(CacheFillingScenario, ScanReadsInProportionToClientReads) {
  RestartWithMixedSegments();
  const DiskCounters& counters = scenario_.GetPrimaryNode(kShard).disk().counters();
  const uint64_t read_bytes = counters.read_bytes;
  const uint64_t cold_read_count = CountColdReads();
  ReadBusyKeys('m', /*first_index=*/1, /*step=*/12);
  EXPECT_GT(scenario_.GetProbeCount("value_cache.segment_scanned"), 0U);
  EXPECT_LT(counters.read_bytes - read_bytes, (CountColdReads() - cold_read_count) * 32 * kKiB);
}

TEST_F(CacheFillingScenario, ScanEndsIfItCachesFewOfTheBytesThatItReads) {
  RestartWithMixedSegments();
  ReadBusyKeys('m', /*first_index=*/1, /*step=*/3);
  ReadBusyKeys('m', /*first_index=*/2, /*step=*/3);
  const uint64_t scan_count = scenario_.GetProbeCount("value_cache.segment_scanned");
  EXPECT_GT(scan_count, 0U);
  EXPECT_LT(scan_count, 10U);  // Of about 24 mixed segments.
}

TEST_F(CacheFillingScenario, FullCacheIsNotScannedAgain) {
  RestartAllNodes();
  ThrottleDisks();
  const auto read_idle_keys = [&] {
    for (int index = 0; index < kIdleKeyCount; ++index) {
      ASSERT_EQ(scenario_.CallPrimary({"GETRANGE", fmt::format("idle{}", index), "0", "0"}),
                R"("i")");
    }
  };
  ReadBusyKeys('a');
  read_idle_keys();
  const uint64_t scan_count = scenario_.GetProbeCount("value_cache.segment_scanned");
  const uint64_t cold_read_count = CountColdReads();
  read_idle_keys();
  EXPECT_GT(CountColdReads() - cold_read_count, kIdleKeyCount / 2U);
  EXPECT_EQ(scenario_.GetProbeCount("value_cache.segment_scanned"), scan_count);
}

}  // namespace
}  // namespace pinkv
