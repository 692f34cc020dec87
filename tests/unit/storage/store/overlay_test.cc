#include "storage/store/overlay.h"

#include <gtest/gtest.h>

#include <string>

#include "storage/log/batch.h"

namespace pinkv {
namespace {

class OverlayTest : public testing::Test {
 protected:
  static constexpr SlotId kSlot{7};

  OverlayTest() { OpenBatch(); }

  void OpenBatch() { overlay.OpenBatch(log_end + kBatchHeaderBytes); }

  // Returns the end of the sealed batch, and opens the next one.
  LogAddress SealBatch() {
    log_end = log_end + kBatchHeaderBytes + overlay.GetNewestRecords().size();
    OpenBatch();
    return log_end;
  }

  void AddPut(std::string_view key, std::string_view value) {
    WriteSet writes;
    writes.AddPut({.slot = kSlot, .key = key, .value = value}, hasher.ComputeDigest(key));
    overlay.AddWrites(kSlot, writes);
  }

  void AddExpiry(std::string_view key, UnixMillis expiry) {
    WriteSet writes;
    writes.AddExpiry(kSlot, hasher.ComputeDigest(key), {.expiry = expiry});
    overlay.AddWrites(kSlot, writes);
  }

  void AddDelete(std::string_view key) {
    WriteSet writes;
    writes.AddDelete(kSlot, hasher.ComputeDigest(key));
    overlay.AddWrites(kSlot, writes);
  }

  const Overlay::Entry* FindEntry(std::string_view key) const {
    return overlay.FindEntry(kSlot, hasher.ComputeDigest(key));
  }

  std::optional<std::string> FindValue(std::string_view key) const {
    const Overlay::Entry* entry = FindEntry(key);
    const auto record = entry != nullptr ? overlay.FindPutRecord(*entry) : std::nullopt;
    if (!record) return std::nullopt;
    return std::string(record->value);
  }

  const KeyHasher hasher{"seed"};
  Overlay overlay;
  LogAddress log_end{1000};
};

TEST_F(OverlayTest, NewestWriteOutlivesOlderBatch) {
  AddPut("key", "first");
  const LogAddress first_end = SealBatch();
  AddPut("key", "second");
  const LogAddress second_end = SealBatch();
  overlay.RemoveAppliedBatch(first_end);
  EXPECT_EQ(FindValue("key"), "second");
  EXPECT_EQ(overlay.FindEntry(SlotId{8}, hasher.ComputeDigest("key")), nullptr);
  overlay.RemoveAppliedBatch(second_end);
  EXPECT_EQ(FindEntry("key"), nullptr);
}

TEST_F(OverlayTest, ExpiryRefersToValueUntilItsBatchIsApplied) {
  AddPut("key", "value");
  const LogAddress put_end = SealBatch();
  AddExpiry("key", 5);
  EXPECT_EQ(FindValue("key"), "value");
  overlay.RemoveAppliedBatch(put_end);
  EXPECT_EQ(FindValue("key"), std::nullopt);
  EXPECT_EQ(FindEntry("key")->info.value_or(KeyInfo{}).expiry, 5);
}

TEST_F(OverlayTest, DeletionHasEntryWithoutInfo) {
  AddPut("key", "value");
  AddDelete("key");
  ASSERT_NE(FindEntry("key"), nullptr);
  EXPECT_FALSE(FindEntry("key")->info);
}

TEST_F(OverlayTest, GrowingRingKeepsNewestValues) {
  AddPut("applied", "value");
  overlay.RemoveAppliedBatch(SealBatch());
  for (int index = 0; index < 1000; ++index) {
    AddPut(std::to_string(index % 100), std::to_string(index));
    if (index % 170 == 0) SealBatch();
  }
  for (int index = 900; index < 1000; ++index) {
    EXPECT_EQ(FindValue(std::to_string(index % 100)), std::to_string(index));
  }
  EXPECT_EQ(FindEntry("applied"), nullptr);
}

}  // namespace
}  // namespace pinkv
