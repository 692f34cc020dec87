#include "storage/keys/key_table.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "simulation/environment/seeded_random.h"

namespace pinkv {
namespace {

KeyDigest MakeDigest(uint64_t number) {
  static const KeyHasher kHasher("seed");
  return kHasher.ComputeDigest(std::to_string(number));
}

// The parameter masks digest.words[0], to produce collisions and unbalanced partitions.
using KeyTableModelTest = testing::TestWithParam<uint32_t>;

TEST_P(KeyTableModelTest, MatchesAMapWhileGrowingAndShrinking) {
  SeededRandom random(GetParam());
  EntryPool pool;
  KeyTable table(pool);
  std::map<KeyDigest, UnixMillis> model;
  for (const double insert_probability : {0.9, 0.1, 0.5, 0.0, 1.0}) {
    for (UnixMillis step = 1; step < 30'000; ++step) {
      KeyDigest digest = MakeDigest(random.DrawBelow(6000));
      digest.words[0] &= GetParam();
      KeyEntry* entry = table.Find(digest);
      ASSERT_EQ(entry != nullptr, model.contains(digest));
      if (random.DrawBool(insert_probability)) {
        table.SetExpiry(table.FindOrInsert(digest).first, model[digest] = step);
      } else if (model.erase(digest) > 0) {
        table.Erase(*entry);
      }
    }
    std::vector<std::pair<const KeyDigest, UnixMillis>> scanned;
    for (std::optional<uint32_t> cursor = 0; cursor;) {
      cursor = table.Scan(*cursor, random.DrawBelow(20), [&](const KeyEntry& entry) {
        scanned.emplace_back(entry.digest, table.GetInfo(entry).expiry);
      });
    }
    ASSERT_TRUE(std::ranges::equal(scanned, model));
    ASSERT_EQ(table.key_count(), model.size());
    ASSERT_EQ(table.expiring_key_count(), model.size());
  }
}

INSTANTIATE_TEST_SUITE_P(Masks, KeyTableModelTest,
                         testing::Values(0xffffffff, 0xff000000, 0x3fffffff));

TEST(KeyTableTest, EightTypesWithAnExpiryUseAtMost40BytesPerKey) {
  constexpr uint64_t kKeyCount = 2'000'000;
  const auto make_info = [](uint64_t number) {
    return KeyInfo{.type = static_cast<ValueType>(number % 8), .expiry = 4'000'000'000'000};
  };
  EntryPool pool;
  KeyTable table(pool);
  for (uint64_t number = 0; number < kKeyCount; ++number) {
    table.SetInfo(table.FindOrInsert(MakeDigest(number)).first, make_info(number));
  }
  EXPECT_LE(pool.memory_bytes(), 40 * kKeyCount);
  for (uint64_t number = 0; number < 100; ++number) {
    EXPECT_EQ(table.GetInfo(*table.Find(MakeDigest(number))), make_info(number));
  }
}

TEST(KeyEntryTest, ReplacementFlagChangesNoLocation) {
  KeyEntry entry{};
  const LogAddress lower_bound{(uint64_t{3} << 44) - 10};
  for (const LogAddress address : {lower_bound, lower_bound + 20}) {
    for (const bool replaces_flushed_record : {false, true}) {
      entry.SetLogLocation(address, replaces_flushed_record);
      EXPECT_EQ(entry.replaces_flushed_record(), replaces_flushed_record);
      EXPECT_EQ(entry.location(), ValueLocation(address));
      EXPECT_EQ(entry.location().GetAddress(lower_bound), address);
    }
  }
  const ValueLocation last(ValueLocation::kSegmentCount - 1, ValueLocation::kMaxOffset);
  entry.location_bits = last.bits();
  EXPECT_EQ(entry.location(), last);
}

TEST(KeyTableTest, UsesAtMost40BytesPerKeyAndReturnsThem) {
  constexpr uint64_t kKeyCount = 2'000'000;
  for (const uint64_t table_count : {68, 16384}) {
    EntryPool pool;
    std::deque<KeyTable> tables;
    while (tables.size() < table_count) tables.emplace_back(pool);
    for (uint64_t number = 0; number < kKeyCount; ++number) {
      const KeyDigest digest = MakeDigest(number);
      tables[digest.words[2] % table_count].FindOrInsert(digest);
    }
    EXPECT_LE(pool.memory_bytes(), 40 * kKeyCount);

    // Freeing moves the arrays of the remaining tables.
    uint64_t intact_count = 0;
    for (; !tables.empty(); tables.pop_back()) {
      for (std::optional<uint32_t> cursor = 0; cursor;) {
        cursor = tables.back().Drain(*cursor, [&](const KeyEntry& entry) {
          intact_count += entry.digest.words[2] % table_count == tables.size() - 1 ? 1 : 0;
        });
      }
    }
    EXPECT_EQ(intact_count, kKeyCount);
    EXPECT_LE(pool.memory_bytes(), kHugePageBytes);
  }
}

TEST(KeyTableTest, ErasingKeysWithFarDeadlinesReturnsTheirSideMapMemory) {
  constexpr uint64_t kKeyCount = 400'000;
  constexpr UnixMillis kFarDeadline = UnixMillis{1} << 45;
  EntryPool pool;
  KeyTable table(pool);
  for (uint64_t number = 0; number < kKeyCount; ++number) {
    table.SetExpiry(table.FindOrInsert(MakeDigest(number)).first, kFarDeadline);
  }
  const uint64_t peak_bytes = pool.memory_bytes();
  for (uint64_t number = 1; number < kKeyCount; ++number) {
    table.Erase(*table.Find(MakeDigest(number)));
  }
  EXPECT_LT(pool.memory_bytes(), peak_bytes / 4);
  EXPECT_EQ(table.GetInfo(*table.Find(MakeDigest(0))).expiry, kFarDeadline);
}

}  // namespace
}  // namespace pinkv
