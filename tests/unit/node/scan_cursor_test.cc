#include "server/connection/scan_cursor.h"

#include <gtest/gtest.h>

#include <random>

#include "storage/store/scan_position.h"

namespace pinkv {
namespace {

SlotSet MakeSlots(uint16_t first, uint16_t last) { return SlotSet(SlotId{first}, SlotId{last}); }

TEST(ScanCursorTest, SurvivesAConversionToDouble) {
  std::mt19937_64 random(1);
  for (int index = 0; index < 10'000; ++index) {
    const MigrationState state{.generations = {{.slots = SlotSet::All(), .generation = random()}}};
    ScanCursor cursor{.position = random() % (uint64_t{kSlotCount} << 32) | kScanCursorAlignment};
    EXPECT_EQ(DecodeScanCursor(EncodeScanCursor(cursor)), cursor);
    cursor.position -= cursor.position % kScanCursorAlignment;
    cursor.slot_version = ComputeSlotVersion(SlotSet::All(), state);
    const auto number = static_cast<double>(EncodeScanCursor(cursor));
    ASSERT_EQ(DecodeScanCursor(static_cast<uint64_t>(number)), cursor);
    EXPECT_EQ(EncodeScanCursor({0, cursor.slot_version}), 0);
  }
  EXPECT_FALSE(DecodeScanCursor(uint64_t{1} << 53));
}

TEST(ScanCursorTest, VersionChangesOnlyWithTheOwner) {
  Ownership ownership{.owned_slots = MakeSlots(0, 99)};
  const auto compute_version = [&] {
    return ComputeSlotVersion(ownership.owned_slots, ownership.state);
  };
  const uint64_t initial_version = compute_version();
  ownership.HandOff({1}, {1}, MakeSlots(10, 19));
  const uint64_t reduced_version = compute_version();
  EXPECT_NE(reduced_version, initial_version);
  ownership.FinishHandoff({1});
  ownership.BeginImport({.id = {2}, .source = {1}, .slots = MakeSlots(10, 19)});
  ownership.PrepareImport();
  EXPECT_EQ(compute_version(), reduced_version);
  ownership.ActivateImport(/*generation=*/2);
  ASSERT_EQ(ownership.owned_slots, MakeSlots(0, 99));
  EXPECT_NE(compute_version(), initial_version);
  EXPECT_NE(compute_version(), reduced_version);
}

}  // namespace
}  // namespace pinkv
