#include <gtest/gtest.h>

#include <set>

#include "storage/store/key_name_cache.h"
#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

constexpr int kKeyCount = 30'000;
constexpr uint64_t kLimitBytes = 2 * kMiB;

StoreOptions MakeOptions() {
  StoreOptions options = MakeTestStoreOptions();
  options.segment_size_bytes = kMiB;
  options.memory_budget_bytes = 2 * kMiB;
  return options;
}

// The parameter is the prefix of all keys. With a hash tag, the slot is larger than a window.
class KeyScanTest : public testing::TestWithParam<std::string>, public StoreFixture {
 protected:
  KeyScanTest() : StoreFixture(/*seed=*/1, MakeOptions()) {
    WriteKeys(*this, GetParam(), kKeyCount, value_);
    for (int index = 0; index < kKeyCount; ++index) expected_names_.insert(GetName(index));
    TakeCheckpoint();
    simulation().RunFor(5s);
  }

  static std::string GetName(int index) { return GetParam() + std::to_string(index); }
  uint64_t GetReadCount() { return machine().disk().counters().read_count; }

  // Continues the scan for up to `page_count` pages.
  Status ScanPages(size_t count, size_t page_count = SIZE_MAX) {
    do {
      ASSIGN_OR_RETURN(const ScanPage page, SimulatedStore::Run(ScanKeys(store(), SlotSet::All(),
                                                                         cursor_, count, &cache_)));
      for (const ScannedKey& key : page.keys) names_.insert(key.name);
      cursor_ = page.next_cursor;
      peak_bytes_ = std::max(peak_bytes_, quota_.used_bytes());
    } while (cursor_ != 0 && --page_count > 0);
    return {};
  }

  const std::string value_ = std::string(200, 'v');
  MemoryQuota quota_{64 * kMiB};
  KeyNameCache cache_{machine(), quota_, kLimitBytes};
  std::multiset<std::string> expected_names_;
  std::multiset<std::string> names_;
  uint64_t cursor_ = 0;
  uint64_t peak_bytes_ = 0;
};

TEST_P(KeyScanTest, ReadsManyKeysPerDiskReadInBoundedMemory) {
  machine().disk().options().operations_per_second = 3000;
  machine().disk().options().bytes_per_second = 150 * kMiB;
  for (const size_t count : {10, 32}) {
    names_.clear();
    const uint64_t first_read_count = GetReadCount();
    ASSERT_TRUE(ScanPages(count));
    EXPECT_TRUE(names_ == expected_names_);
    EXPECT_LT(GetReadCount() - first_read_count, kKeyCount / 30);
    simulation().RunFor(100ms);
    EXPECT_EQ(quota_.used_bytes(), 0);
  }
  EXPECT_GT(peak_bytes_, 0);
  EXPECT_LE(peak_bytes_, kLimitBytes);
}

TEST_P(KeyScanTest, ShortScanDoesNotReadAheadAndAbandonedScanFreesItsMemory) {
  const uint64_t first_read_count = GetReadCount();
  ASSERT_TRUE(ScanPages(10, /*page_count=*/10));
  simulation().RunFor(1s);
  EXPECT_LE(GetReadCount() - first_read_count, names_.size());
  ASSERT_TRUE(ScanPages(10, /*page_count=*/100));
  EXPECT_GT(quota_.used_bytes(), 0);
  simulation().RunFor(11s);
  EXPECT_EQ(quota_.used_bytes(), 0);
  ASSERT_TRUE(ScanPages(10));
  EXPECT_TRUE(names_ == expected_names_);
}

TEST_P(KeyScanTest, LeavesScarceMemoryAndTheValueCacheToOthers) {
  MemoryReservation replies(quota_);
  replies.Resize(quota_.limit_bytes() / 2);
  for (int index = 0; index < 100; ++index) ASSERT_EQ(GetString(*this, GetName(index)), value_);
  ASSERT_TRUE(ScanPages(32));
  EXPECT_TRUE(names_ == expected_names_);
  EXPECT_EQ(peak_bytes_, quota_.limit_bytes() / 2);
  const uint64_t read_count = GetReadCount();
  for (int index = 0; index < 100; ++index) ASSERT_EQ(GetString(*this, GetName(index)), value_);
  EXPECT_EQ(GetReadCount(), read_count);
}

TEST_P(KeyScanTest, OmitsKeysThatWereDeletedOrExpiredAfterTheirNamesWereRead) {
  ASSERT_TRUE(ScanPages(32, /*page_count=*/100));
  for (int index = 0; index < kKeyCount; index += 7) {
    const std::string name = GetName(index);
    RunOrDie(index % 2 == 0 ? DeleteKey(store(), name)
                            : SetString(store(), name, "v", machine().GetUnixTime() + 1));
    if (!names_.contains(name)) expected_names_.erase(name);
  }
  RunOrDie(WaitUntilApplied(store().GetPendingEnd()));
  simulation().RunFor(2ms);
  ASSERT_TRUE(ScanPages(32));
  EXPECT_TRUE(names_ == expected_names_);
}

TEST_P(KeyScanTest, ReturnsEveryKeyWhileSegmentsAreReplacedDuringALoad) {
  machine().disk().options().bytes_per_second = 4 * kMiB;
  ASSERT_TRUE(ScanPages(32, /*page_count=*/20));
  while (cursor_ != 0) {
    WriteKeys(*this, GetParam(), kKeyCount / 2, value_);
    TakeCheckpoint();
    ASSERT_TRUE(ScanPages(32, /*page_count=*/300));
  }
  EXPECT_TRUE(names_ == expected_names_);
}

TEST_P(KeyScanTest, SurvivesTheReplacementOfTheIndexDuringALoad) {
  machine().disk().options().bytes_per_second = kMiB;
  ASSERT_TRUE(ScanPages(32, /*page_count=*/12));
  ASSERT_GT(quota_.used_bytes(), 0);
  scope().CancelAll();
  store().StopWriting();
  RunOrDie(store().BeginFullSync({}));
  EXPECT_EQ(ScanPages(32).error().code, ErrorCode::kUnavailable);
  simulation().RunFor(12s);
  EXPECT_EQ(quota_.used_bytes(), 0);
}

TEST_P(KeyScanTest, ReportsADamagedValueThatItReadAhead) {
  ASSERT_TRUE(ScanPages(32, /*page_count=*/1));
  int index = 0;
  while (names_.contains(GetName(index))) ++index;
  SimulatedDisk& disk = machine().disk();
  for (const auto& [path, size] : disk.ListFiles(options().directory)) {
    const std::string content = *disk.ReadFile(path);
    const size_t offset = content.find(value_, content.find(GetName(index)));
    if (offset != std::string::npos) disk.FlipBit(path, offset);
  }
  const Status status = ScanPages(32);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kCorruption);
  EXPECT_GT(peak_bytes_, 0);
}

INSTANTIATE_TEST_SUITE_P(Slots, KeyScanTest, testing::Values("key:", "{tag}"),
                         [](const auto& info) { return info.index == 0 ? "Many" : "One"; });

}  // namespace
}  // namespace pinkv
