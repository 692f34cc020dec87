#include "cluster/migration/slot_exporter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace pinkv {
namespace {

TEST(LimitRunBytesTest, EndsARunAtFourGibibytesOfItsOwnSlots) {
  std::vector<uint64_t> slot_bytes(kSlotCount, kMiB);
  std::fill_n(slot_bytes.begin(), 100, kGiB);
  slot_bytes[5000] = 40 * kGiB;
  const auto limit_from = [&](uint16_t first) {
    return LimitRunBytes(SlotSet(SlotId{first}, SlotId{8191}), slot_bytes, 16 * kMiB).ToString();
  };
  EXPECT_EQ(limit_from(0), "0-3");
  EXPECT_EQ(limit_from(100), "100-355");
  EXPECT_EQ(limit_from(4990), "4990-4999");
  EXPECT_EQ(limit_from(5000), "5000");
  EXPECT_EQ(limit_from(8100), "8100-8191");
}

}  // namespace
}  // namespace pinkv
