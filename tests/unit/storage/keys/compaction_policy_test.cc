#include "storage/keys/compaction_policy.h"

#include <gtest/gtest.h>

namespace pinkv {
namespace {

constexpr uint64_t kSegmentBytes = 1000;
constexpr CompactionLimits kLimits{kSegmentBytes, kSegmentBytes / 4};
using Indexes = std::vector<size_t>;

CompactionCandidate MakeSegment(uint64_t live_bytes, bool is_leased = false) {
  return {{.live_bytes = live_bytes, .put_bytes = kSegmentBytes}, is_leased};
}

Indexes SelectInputs(const std::vector<CompactionCandidate>& segments,
                     uint64_t max_section_count = UINT64_MAX) {
  CompactionLimits limits = kLimits;
  limits.max_section_count = max_section_count;
  return PlanCompaction(segments, limits).input_indexes;
}

TEST(CompactionPolicyTest, PrefersUnleasedFiles) {
  EXPECT_EQ(SelectInputs({MakeSegment(500), MakeSegment(600)}), Indexes{0});
  EXPECT_EQ(SelectInputs({MakeSegment(500, true), MakeSegment(600)}), Indexes{1});
}

TEST(CompactionPolicyTest, DoesNotRewriteCleanFilesForTheGarbageOfLeasedOnes) {
  EXPECT_EQ(SelectInputs({MakeSegment(200, true), MakeSegment(900)}), Indexes{});
}

TEST(CompactionPolicyTest, RewritesLeasedFilesOnceGarbageExceedsLiveData) {
  EXPECT_EQ(SelectInputs({MakeSegment(50, true), MakeSegment(900)}), Indexes{0});
}

TEST(CompactionPolicyTest, ScarceSpaceChargesALeaseOnlyOnceCompactionWaitsForIt) {
  CompactionLimits limits = kLimits;
  limits.must_minimize_garbage = true;
  const auto charge_first = [&](uint64_t unleased_live_bytes) {
    const std::vector segments = {MakeSegment(800, true), MakeSegment(unleased_live_bytes)};
    return ComputeDeferredBytes(segments, limits).front();
  };
  EXPECT_EQ(charge_first(900), 0);
  EXPECT_EQ(charge_first(1000), 200);
}

TEST(CompactionPolicyTest, DoesNotRewriteMarkersThatLeasedFilesNeed) {
  EXPECT_EQ(SelectInputs({MakeSegment(700, true), {{.marker_bytes = 100}}}), Indexes{});
}

TEST(CompactionPolicyTest, MergesSectionsAboveTheLimitIfThatHalvesThem) {
  const auto count_inputs = [](uint64_t section_count, bool is_leased, uint64_t max_section_count) {
    CompactionCandidate segment = MakeSegment(kSegmentBytes, is_leased);
    segment.section_count = section_count;
    return SelectInputs(std::vector(64, segment), max_section_count).size();
  };
  EXPECT_EQ(count_inputs(10'000, false, 640'000), 0U);
  EXPECT_EQ(count_inputs(10'000, false, 639'999), 4U);
  EXPECT_EQ(count_inputs(10'000, true, 0), 0U);
  EXPECT_EQ(count_inputs(8'000, false, 0), 0U);
}

std::vector<CompactionCandidate> MakeShard(size_t full_count, uint64_t full_live_bytes,
                                           size_t small_count, CompactionCandidate small) {
  std::vector segments(full_count, MakeSegment(full_live_bytes));
  segments.insert(segments.end(), small_count, small);
  return segments;
}

constexpr SegmentUsage kSmallUsage{.live_bytes = 100, .put_bytes = 100, .entry_count = 1};

TEST(CompactionPolicyTest, ToleratesOneSmallSegmentPerEightFullOnes) {
  EXPECT_EQ(SelectInputs(MakeShard(2400, kSegmentBytes, 330, {kSmallUsage})), Indexes{});
  const Indexes inputs = SelectInputs(MakeShard(2400, kSegmentBytes, 340, {kSmallUsage}));
  ASSERT_EQ(inputs.size(), 40U);
  EXPECT_EQ(inputs.front(), 2400U);
}

TEST(CompactionPolicyTest, DoesNotMergeSegmentsThatAreFullOfTinyRecords) {
  CompactionCandidate segment{kSmallUsage};
  segment.entry_count = kMaxSegmentEntries;
  EXPECT_EQ(SelectInputs(std::vector(1000, segment)), Indexes{});
}

TEST(CompactionPolicyTest, ConstantGarbageDoesNotStarveTheMergeOfSmallSegments) {
  EXPECT_LT(SelectInputs(MakeShard(800, 600, 200, {kSmallUsage})).at(0), 800U);
  EXPECT_EQ(SelectInputs(MakeShard(800, 600, 300, {kSmallUsage})).at(0), 800U);
  EXPECT_LT(SelectInputs(MakeShard(800, 500, 300, {kSmallUsage})).at(0), 800U);
}

TEST(CompactionPolicyTest, MergesLeasedSmallSegmentsOnlyAtTwiceTheTolerance) {
  const auto count_inputs = [](size_t segment_count, bool may_merge_leased) {
    CompactionLimits limits = kLimits;
    limits.may_merge_leased = may_merge_leased;
    const std::vector<CompactionCandidate> segments(segment_count, {kSmallUsage, true});
    return PlanCompaction(segments, limits).input_indexes.size();
  };
  EXPECT_EQ(count_inputs(64, true), 0U);
  EXPECT_EQ(count_inputs(65, false), 0U);
  EXPECT_EQ(count_inputs(65, true), 10U);
}

TEST(CompactionPolicyTest, RewritesAFileFromWhichManyScatteredSlotsHaveMigrated) {
  std::vector segments(3, MakeSegment(990));
  segments[0].dropped_range_count = 32;
  segments[1].dropped_range_count = 33;
  EXPECT_EQ(SelectInputs(segments), Indexes{1});
}

TEST(CompactionPolicyTest, UsesSeveralWorkersOnlyWhileBehind) {
  EXPECT_EQ(PlanCompaction(std::vector(400, MakeSegment(660)), kLimits).worker_count, 1U);
  EXPECT_EQ(PlanCompaction(std::vector(400, MakeSegment(500)), kLimits).worker_count, 4U);
}

}  // namespace
}  // namespace pinkv
