#include "cluster/sync/slot_sizes.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace pinkv {
namespace {

using testing::ElementsAre;

constexpr uint64_t kShardBytes = 192 * kGiB;
constexpr uint64_t kTransferBytesPerSecond = 150 * kMiB;

// The GiB of each group of a full-size shard.
std::vector<uint64_t> PlanGroups(uint64_t lease_cap_bytes, uint64_t log_bytes_per_second,
                                 bool is_repair = false) {
  const SlotSizeReply source{.slot_bytes = std::vector(kSlotCount, kShardBytes / kSlotCount),
                             .file_count = 5000,
                             .lease_limit_bytes = lease_cap_bytes};
  SyncPlanner planner;
  planner.SetSlotSizes(source.slot_bytes,
                       ComputeGroupSizeLimits(source, 64 * kMiB, /*fixed_bytes=*/0));
  SyncView view{.missing_slots = SlotSet::All(), .sources = {{CopyId{1}}}, .is_repair = is_repair};
  std::vector<uint64_t> sizes;
  while (const std::optional<size_t> index = planner.StartGroup(view)) {
    const SlotSet slots = planner.FindGroup(*index).value().slots;
    const uint64_t byte_count = planner.CountBytes(slots);
    view.commit_address =
        view.commit_address + byte_count / kTransferBytesPerSecond * log_bytes_per_second;
    planner.RecordProgress(*index, byte_count, /*missing_bytes=*/0);
    planner.RecordDownload(*index, view);
    planner.EndGroup(*index);
    view.missing_slots = view.missing_slots - slots;
    sizes.push_back(byte_count / kGiB);
  }
  return sizes;
}

TEST(GroupSizeTest, PlannedMoveTakesHalvesIfTheShardFitsTheCap) {
  EXPECT_THAT(PlanGroups(2 * kShardBytes, 25 * kMiB), ElementsAre(96, 96));
}

TEST(GroupSizeTest, GroupsGrowAsFarAsTheWriteRateAndTheCapAllow) {
  EXPECT_THAT(PlanGroups(10 * kGiB, 2 * kMiB), ElementsAre(4, 16, 64, 107));
  EXPECT_THAT(PlanGroups(200 * kGiB, 25 * kMiB), ElementsAre(4, 16, 64, 107));
  EXPECT_THAT(PlanGroups(10 * kGiB, 25 * kMiB), testing::Each(testing::Le(15)));
}

TEST(GroupSizeTest, RepairLosesAtMostAnEighthOfTheShard) {
  EXPECT_EQ(PlanGroups(2 * kShardBytes, 2 * kMiB, /*is_repair=*/true),
            std::vector<uint64_t>(8, 24));
}

}  // namespace
}  // namespace pinkv
