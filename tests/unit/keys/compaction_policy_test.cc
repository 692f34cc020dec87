#include "keys/compaction_policy.h"

#include <gtest/gtest.h>

namespace pinkv {
namespace {

constexpr uint64_t kSegmentBytes = 1000;
using Indexes = std::vector<size_t>;

CompactionCandidate MakeSegment(uint64_t live_bytes, bool is_leased = false) {
  return {{.live_bytes = live_bytes, .put_bytes = kSegmentBytes}, is_leased};
}

Indexes SelectInputs(const std::vector<CompactionCandidate>& segments,
                     uint64_t max_section_count = UINT64_MAX) {
  return PlanCompaction(segments, kSegmentBytes, max_section_count).input_indexes;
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

TEST(CompactionPolicyTest, UsesSeveralWorkersOnlyWhileBehind) {
  EXPECT_EQ(
      PlanCompaction(std::vector(400, MakeSegment(660)), kSegmentBytes, UINT64_MAX).worker_count,
      1U);
  EXPECT_EQ(
      PlanCompaction(std::vector(400, MakeSegment(500)), kSegmentBytes, UINT64_MAX).worker_count,
      4U);
}

}  // namespace
}  // namespace pinkv
