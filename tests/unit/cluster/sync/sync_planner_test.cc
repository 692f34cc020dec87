#include "cluster/sync/sync_planner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "cluster/membership/timeouts.h"
#include "simulation/environment/seeded_random.h"

namespace pinkv {
namespace {

constexpr CopyId kReplica{1};
constexpr CopyId kPrimary{2};
constexpr uint64_t kSlotBytes = 100;
constexpr uint16_t kGroupSlotCount = 1024;
constexpr uint64_t kMaxLoggedBytes = 6000;

SlotSet MakeSlots(int first, int count) {
  return {{static_cast<uint16_t>(first)}, {static_cast<uint16_t>(first + count - 1)}};
}

TEST(SelectSlotGroupTest, KeepsALargeSlotWholeAndLeavesNoSmallRemainder) {
  std::vector<uint64_t> slot_bytes(kSlotCount);
  slot_bytes[5] = 10;
  slot_bytes[7] = 1000;
  slot_bytes[9] = 25;
  EXPECT_EQ(SelectSlotGroup(SlotSet::All(), slot_bytes, 100), SlotSet::All());
  slot_bytes[9] = 26;
  EXPECT_EQ(SelectSlotGroup(SlotSet::All(), slot_bytes, 100), MakeSlots(0, 8));
  EXPECT_EQ(SelectSlotGroup(MakeSlots(6, 100), slot_bytes, 100), MakeSlots(6, 2));
}

class SyncPlannerTest : public testing::Test {
 protected:
  SyncPlannerTest() { ResetPlanner(kGroupSlotCount); }

  void ResetPlanner(uint64_t max_slot_count) {
    planner_ = {};
    planner_.SetSlotSizes(std::vector<uint64_t>(kSlotCount, kSlotBytes),
                          {.min_bytes = 256 * kSlotBytes,
                           .initial_bytes = kGroupSlotCount * kSlotBytes,
                           .max_bytes = max_slot_count * kSlotBytes,
                           .max_logged_bytes = kMaxLoggedBytes});
  }

  // Returns the slot count of a group during whose download the shard logs `logged_bytes`.
  size_t RunGroup(uint64_t logged_bytes) {
    const size_t index = StartGroup();
    const size_t slot_count = GetGroup(index).slots.ToVector().size();
    view_.commit_address = view_.commit_address + logged_bytes;
    FinishGroup(index);
    return slot_count;
  }

  const SlotGroup& GetGroup(size_t index) { return planner_.FindGroup(index).value(); }
  size_t StartGroup() { return planner_.StartGroup(view_).value(); }

  void ReceiveData(size_t index, Duration duration, uint64_t missing_bytes = 0) {
    view_.now += duration;
    planner_.RecordProgress(index, planner_.CountBytes(GetGroup(index).slots) - missing_bytes,
                            missing_bytes);
  }

  void FinishGroup(size_t index) {
    ReceiveData(index, 1s);
    planner_.RecordDownload(index, view_);
    view_.missing_slots = view_.missing_slots - GetGroup(index).slots;
    planner_.EndGroup(index);
  }

  void FailGroup(size_t index, GroupFailure failure) {
    planner_.RecordFailure(index, failure, view_.now, /*random=*/0);
    view_.now += 200ms;
  }

  SyncPlanner planner_;
  SyncView view_{.now = MonotonicTime{} + 1h,
                 .missing_slots = SlotSet::All(),
                 .cursor = {10},
                 .sources = {{kReplica}, {kPrimary}}};
};

TEST_F(SyncPlannerTest, PlannedMoveThatLosesItsSourceContinuesInTheGroupsOfARepair) {
  planner_ = {};
  planner_.SetSlotSizes(std::vector<uint64_t>(kSlotCount, kSlotBytes),
                        {.initial_bytes = 8192 * kSlotBytes,
                         .max_bytes = 8192 * kSlotBytes,
                         .max_repair_bytes = 2048 * kSlotBytes});
  const size_t index = StartGroup();
  EXPECT_EQ(GetGroup(index).slots, MakeSlots(0, 8192));
  FailGroup(index, GroupFailure::kAbandoned);
  view_.sources = {{kPrimary}};
  view_.is_repair = true;
  EXPECT_EQ(RunGroup(/*logged_bytes=*/0), 2048U);
  EXPECT_EQ(RunGroup(/*logged_bytes=*/0), 2048U);
}

TEST_F(SyncPlannerTest, TakesAllSlotsAtOnceWithoutSizes) {
  planner_ = {};
  view_.max_download_count = 2;
  EXPECT_EQ(GetGroup(StartGroup()).slots, SlotSet::All());
  EXPECT_FALSE(planner_.StartGroup(view_));
}

TEST_F(SyncPlannerTest, LowestCutLimitsTheCursorAndInstallsFirst) {
  view_.max_download_count = 2;
  const size_t first = StartGroup();
  const size_t second = StartGroup();
  EXPECT_EQ(GetGroup(first).source, kReplica);
  EXPECT_EQ(GetGroup(second).source, kPrimary);
  planner_.RecordOffer(first, {30});
  EXPECT_EQ(planner_.GetApplyLimit(), view_.cursor);
  planner_.RecordOffer(second, {20});
  planner_.RecordDownload(first, view_);
  EXPECT_EQ(planner_.GetApplyLimit(), LogAddress{20});
  EXPECT_FALSE(planner_.CanInstall(first));
  EXPECT_EQ(GetGroup(StartGroup()).cut, LogAddress{30});
  FailGroup(second, GroupFailure::kInterrupted);
  EXPECT_TRUE(planner_.CanInstall(first));
}

TEST_F(SyncPlannerTest, RevocationsHalveTheGroupDownToItsMinimum) {
  size_t index = StartGroup();
  for (const int expected_count : {512, 256, 256}) {
    ReceiveData(index, 1s, /*missing_bytes=*/kSlotBytes);
    FailGroup(index, GroupFailure::kTooLarge);
    index = StartGroup();
    EXPECT_EQ(GetGroup(index).slots, MakeSlots(0, expected_count));
    EXPECT_EQ(GetGroup(index).source, kReplica);
  }
  FinishGroup(index);
  EXPECT_EQ(GetGroup(StartGroup()).slots, MakeSlots(256, 288));
}

TEST_F(SyncPlannerTest, GroupsFollowTheWriteRateBetweenTheInitialAndTheMaximumSize) {
  ResetPlanner(/*max_slot_count=*/5000);
  EXPECT_EQ(RunGroup(kMaxLoggedBytes / 2 - 1), kGroupSlotCount);
  EXPECT_EQ(RunGroup(10 * kMaxLoggedBytes), 2 * kGroupSlotCount);
  EXPECT_EQ(RunGroup(0), kGroupSlotCount);
  EXPECT_EQ(RunGroup(0), 4 * kGroupSlotCount);
  EXPECT_EQ(RunGroup(0), 5000);
}

TEST_F(SyncPlannerTest, RevocationLimitsLaterGroupsWhateverTheWriteRateIs) {
  ResetPlanner(kSlotCount);
  RunGroup(0);
  const size_t index = StartGroup();
  ReceiveData(index, 1s, /*missing_bytes=*/kSlotBytes);
  FailGroup(index, GroupFailure::kTooLarge);
  EXPECT_EQ(RunGroup(0), 2 * kGroupSlotCount);
  EXPECT_EQ(RunGroup(0), 2304);
}

TEST_F(SyncPlannerTest, SourceOfUnknownRateTakesOverOnlyTheInitialSize) {
  ResetPlanner(kSlotCount);
  RunGroup(0);
  FailGroup(StartGroup(), GroupFailure::kAbandoned);
  const size_t index = StartGroup();
  EXPECT_EQ(GetGroup(index).source, kPrimary);
  EXPECT_EQ(GetGroup(index).slots, MakeSlots(kGroupSlotCount, kGroupSlotCount));
}

TEST_F(SyncPlannerTest, OtherGroupsProceedWhileOneAwaitsItsSource) {
  const size_t index = StartGroup();
  ReceiveData(index, 20s, /*missing_bytes=*/kSlotBytes);
  FailGroup(index, GroupFailure::kInterrupted);
  ASSERT_EQ(StartGroup(), index);
  FailGroup(index, GroupFailure::kInterrupted);
  const size_t other = StartGroup();
  EXPECT_NE(other, index);
  EXPECT_EQ(GetGroup(other).source, kPrimary);
  view_.sources[0].is_eligible = false;
  view_.now += 10s;
  FinishGroup(other);
  ASSERT_EQ(StartGroup(), index);
  EXPECT_EQ(GetGroup(index).source, kPrimary);
}

TEST_F(SyncPlannerTest, WholeShardAwaitsItsSourceUnlessThatIsDrained) {
  planner_ = {};
  const size_t index = StartGroup();
  planner_.RecordProgress(index, /*received_bytes=*/1, /*missing_bytes=*/1);
  FailGroup(index, GroupFailure::kInterrupted);
  view_.sources[0].is_eligible = false;
  EXPECT_EQ(GetGroup(StartGroup()).source, kReplica);
  view_.now += kPeerTimeout;
  EXPECT_FALSE(planner_.FindCancelReason(index, view_));
  view_.sources[0].may_return = false;
  EXPECT_EQ(planner_.FindCancelReason(index, view_), CancelReason::kSourceSilent);
  FailGroup(index, GroupFailure::kInterrupted);
  EXPECT_EQ(GetGroup(StartGroup()).source, kPrimary);
}

TEST_F(SyncPlannerTest, IdleSourceTakesOverOnlyIfItWouldFinishMuchSooner) {
  view_.max_download_count = 2;
  view_.missing_slots = MakeSlots(0, 2 * kGroupSlotCount);
  const size_t fast = StartGroup();
  const size_t slow = StartGroup();
  FinishGroup(fast);
  ReceiveData(slow, 3s, /*missing_bytes=*/kGroupSlotCount * kSlotBytes / 4);
  EXPECT_FALSE(planner_.FindCancelReason(slow, view_));
  view_.now += 3s;
  EXPECT_EQ(planner_.FindCancelReason(slow, view_), CancelReason::kSourceSlow);
  FailGroup(slow, GroupFailure::kAbandoned);
  EXPECT_EQ(GetGroup(StartGroup()).source, kReplica);
}

TEST_F(SyncPlannerTest, VerificationOfStagedFilesDoesNotCountAgainstTheSource) {
  view_.max_download_count = 2;
  view_.missing_slots = MakeSlots(0, 2 * kGroupSlotCount);
  const size_t finished = StartGroup();
  const size_t resumed = StartGroup();
  FinishGroup(finished);
  for (int second = 0; second < 60; ++second) {
    view_.now += 1s;
    planner_.RecordVerification(resumed, view_.now);
    ASSERT_FALSE(planner_.FindCancelReason(resumed, view_));
  }
  view_.now += 10s;
  EXPECT_EQ(planner_.FindCancelReason(resumed, view_), CancelReason::kSourceSlow);
}

TEST_F(SyncPlannerTest, RandomFailuresKeepTheInvariantsAndEndWithEverySlot) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    SeededRandom random(seed);
    view_.missing_slots = SlotSet::All();
    for (int step = 0; !view_.missing_slots.empty(); ++step) {
      ASSERT_LT(step, 10'000) << "seed " << seed;
      view_.now += random.DrawDuration(0s, 1s);
      view_.max_download_count = random.DrawBetween(1, 2);
      for (SyncSource& source : view_.sources) source.is_eligible = random.DrawBool(0.9);
      view_.cursor = std::min(view_.cursor + random.DrawBelow(5), planner_.GetApplyLimit());
      const SlotSet unassigned_slots = planner_.FindUnassignedSlots(view_.missing_slots);
      const size_t suspended_count = planner_.CountGroups(GroupState::kSuspended);
      if (const auto started = planner_.StartGroup(view_);
          started && suspended_count == planner_.CountGroups(GroupState::kSuspended)) {
        ASSERT_TRUE((GetGroup(*started).slots - unassigned_slots).empty());
      }
      const size_t index = random.DrawBelow(kMaxSyncDownloadCount);
      if (!planner_.FindGroup(index) || GetGroup(index).state == GroupState::kSuspended) continue;
      ASSERT_LE(view_.cursor, GetGroup(index).cut);
      if (GetGroup(index).state == GroupState::kDownloaded) {
        if (!planner_.CanInstall(index)) continue;
        view_.cursor = GetGroup(index).cut;
        view_.missing_slots = view_.missing_slots - GetGroup(index).slots;
        planner_.EndGroup(index);
      } else if (random.DrawBool(0.3) || planner_.FindCancelReason(index, view_)) {
        FailGroup(index, random.DrawOneOf({GroupFailure::kInterrupted, GroupFailure::kTooLarge,
                                           GroupFailure::kAbandoned}));
      } else {
        planner_.RecordOffer(index, GetGroup(index).cut + random.DrawBelow(9));
        ReceiveData(index, 1s);
        if (random.DrawBool(0.7)) planner_.RecordDownload(index, view_);
      }
    }
  }
}

}  // namespace
}  // namespace pinkv
