#include "log/compaction_policy.h"

#include <gtest/gtest.h>

namespace pinkv {
namespace {

constexpr uint64_t kSegmentBytes = 1000;
using Indexes = std::vector<size_t>;

CompactionCandidate MakeSegment(uint64_t live_bytes, bool is_leased = false) {
  return {{.live_bytes = live_bytes, .put_bytes = kSegmentBytes}, is_leased};
}

Indexes SelectInputs(const std::vector<CompactionCandidate>& segments) {
  return PlanCompaction(segments, kSegmentBytes).input_indexes;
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

TEST(CompactionPolicyTest, UsesSeveralWorkersOnlyWhileBehind) {
  EXPECT_EQ(PlanCompaction(std::vector(400, MakeSegment(660)), kSegmentBytes).worker_count, 1U);
  EXPECT_EQ(PlanCompaction(std::vector(400, MakeSegment(500)), kSegmentBytes).worker_count, 4U);
}

}  // namespace
}  // namespace pinkv
