#include <gtest/gtest.h>

#include <ctime>

#include "cluster/metadata/json.h"

namespace pinkv {
namespace {

// The least CPU time of several runs, for `range_count` ranges in descending order.
std::clock_t MeasureDecodingTime(int range_count) {
  Json json = Json::array();
  for (int index = range_count; index-- > 0;) json.push_back({2 * index, 2 * index});
  std::clock_t min_time = std::numeric_limits<std::clock_t>::max();
  for (int run = 0; run < 9; ++run) {
    const std::clock_t start_time = std::clock();
    EXPECT_EQ(json.get<SlotSet>().ranges().size(), range_count);
    min_time = std::min(min_time, std::clock() - start_time);
  }
  return min_time;
}

// With 32 times the ranges, quadratic work takes 1,024 times as long.
TEST(SlotJsonTest, DecodingIsNotQuadraticInTheRangeCount) {
  EXPECT_LT(MeasureDecodingTime(8192), 256 * MeasureDecodingTime(256));
}

TEST(SlotJsonTest, OverlappingAndAdjacentRangesAreUnited) {
  EXPECT_EQ(Json::parse("[[9,12],[0,3],[4,4],[10,11],[6,6]]").get<SlotSet>().ToString(),
            "0-4,6,9-12");
}

}  // namespace
}  // namespace pinkv
