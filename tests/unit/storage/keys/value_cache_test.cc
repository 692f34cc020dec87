#include "storage/keys/value_cache.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <string>

#include "simulation/environment/seeded_random.h"

namespace pinkv {
namespace {

using Access = ValueCache::Access;

constexpr SlotId kSlot{7};

// Uses the cache as ValueReader does.
class ValueCacheTest : public testing::Test {
 protected:
  ValueCacheTest() { cache.SetCapacity(kMiB); }

  KeyEntry& GetEntry(const std::string& key) {
    auto [entry, is_new] = tables.GetOrCreateTable(kSlot).FindOrInsert(hasher.ComputeDigest(key));
    entry.size_class = 1;
    return entry;
  }
  void WriteKey(const std::string& key, size_t value_size = 200, Access access = Access::kWrite) {
    cache.Store(kSlot, GetEntry(key), {key, std::string(value_size, 'v')}, access);
  }
  // Returns whether the key was cached.
  bool ReadKey(const std::string& key, size_t value_size = 200) {
    const bool is_hit = cache.Find(GetEntry(key)).has_value();
    if (!is_hit) WriteKey(key, value_size, Access::kRead);
    EXPECT_TRUE(cache.Read(GetEntry(key))) << key;
    return is_hit;
  }
  // A rank below `count` with a probability of about 1 / rank.
  uint64_t DrawZipfRank(double count) {
    return static_cast<uint64_t>(std::pow(count, static_cast<double>(random.DrawBelow(1e9)) / 1e9));
  }
  // The share of misses in the second half of `count` calls of `read`.
  static double MeasureMissRatio(int count, const auto& read) {
    int miss_count = 0;
    for (int index = 0; index < count; ++index) {
      if (!read(index) && index >= count / 2) ++miss_count;
    }
    return 2.0 * miss_count / count;
  }

  SeededRandom random{1};
  KeyHasher hasher{"seed"};
  EntryPool pool;
  SlotTables tables{pool};
  ValueCache cache{tables};
};

TEST_F(ValueCacheTest, ReturnsTheLatestValueOrNothingWithinItsCapacity) {
  std::map<std::string, std::string> values;
  uint64_t capacity_bytes = 0;
  int hit_count = 0;
  int miss_count = 0;
  for (int step = 0; step < 300'000; ++step) {
    if (step % 10'000 == 0) cache.SetCapacity(capacity_bytes = random.DrawBelow(400 * kKiB));
    const std::string key = std::to_string(random.DrawBelow(2000));
    KeyEntry& entry = GetEntry(key);
    if (const auto item = cache.Read(entry)) {
      ASSERT_EQ(item->key, key);
      ASSERT_EQ(item->value, values.at(key));
      ++hit_count;
    } else if (values.contains(key)) {
      ++miss_count;
    }
    if (random.DrawBool(0.05)) {
      // Dropping a slot does not tell the cache.
      if (random.DrawBool(0.5)) cache.Erase(entry);
      tables.FindTable(kSlot)->Erase(entry);
      values.erase(key);
      continue;
    }
    values[key] =
        std::to_string(step) + std::string(random.DrawBelow(step % 500 ? 100 : 50'000), 'v');
    cache.Store(kSlot, entry, {key, values[key]},
                random.DrawOneOf({Access::kRead, Access::kWrite}));
    ASSERT_LE(cache.memory_bytes(), capacity_bytes);
  }
  EXPECT_GT(hit_count, 50'000);
  EXPECT_GT(miss_count, 50'000);
}

TEST_F(ValueCacheTest, KeysThatAreUsedOnceDoNotEvictHotKeys) {
  constexpr int kHotKeyCount = 200;
  for (int index = 0; index < 40'000; ++index) {
    ReadKey("cold" + std::to_string(index));
    // The second half reads five times the capacity without a hot key.
    if (index < 20'000) ReadKey("hot" + std::to_string(index % kHotKeyCount));
  }
  for (int index = 0; index < kHotKeyCount; ++index) {
    EXPECT_TRUE(ReadKey("hot" + std::to_string(index))) << index;
  }
}

// Bug 514. A node shrinks its caches when it gets another primary or copy.
TEST_F(ValueCacheTest, VaryingCapacityCostsFewMisses) {
  const auto read_key = [&](int /*index*/) { return ReadKey(std::to_string(DrawZipfRank(3e5))); };
  cache.SetCapacity(10 * kMiB);
  const double steady_ratio = MeasureMissRatio(1'000'000, read_key);
  const double varying_ratio = MeasureMissRatio(600'000, [&](int index) {
    if (index % 10'000 == 0) cache.SetCapacity(index % 20'000 == 0 ? 12 * kMiB : 10 * kMiB);
    return read_key(index);
  });
  EXPECT_LT(varying_ratio, steady_ratio * 1.15);
}

TEST_F(ValueCacheTest, OverwritesThatFitTakeNoMoreMemory) {
  for (int index = 0; index < 1000; ++index) WriteKey(std::to_string(index));
  const uint64_t memory_bytes = cache.memory_bytes();
  for (int index = 0; index < 20'000; ++index) {
    WriteKey(std::to_string(index % 1000), 100 + index % 101);
  }
  EXPECT_EQ(cache.memory_bytes(), memory_bytes);
}

TEST_F(ValueCacheTest, DataThatFitsStaysCachedWhileOtherValuesChangeSize) {
  for (int index = 0; index < 1500; ++index) WriteKey("idle" + std::to_string(index));
  for (int index = 0; index < 100'000; ++index) WriteKey("resized", index % 2 ? 10 : 1000);
  for (int index = 0; index < 1500; ++index) {
    ASSERT_TRUE(cache.Find(GetEntry("idle" + std::to_string(index)))) << index;
  }
}

// 4,096 items fit. The best possible ratio is 0.28, and that of LRU is 0.38.
TEST_F(ValueCacheTest, ZipfReadsMissLessThanWithRecencyAlone) {
  const auto read_key = [&](int) { return ReadKey(std::to_string(DrawZipfRank(100'000))); };
  EXPECT_LT(MeasureMissRatio(400'000, read_key), 0.345);
}

// Each key has 20 reads while it is among the 1,500 newest, so 5% of the reads must miss.
TEST_F(ValueCacheTest, FormerlyFrequentKeysMakeRoomForActiveOnes) {
  const auto read_key = [&](int index) {
    return ReadKey(std::to_string(index / 20 + random.DrawBelow(1500)));
  };
  EXPECT_LT(MeasureMissRatio(400'000, read_key), 0.15);
}

TEST_F(ValueCacheTest, WritesAloneSelectTheHottestKeys) {
  for (int index = 0; index < 400'000; ++index) WriteKey(std::to_string(DrawZipfRank(100'000)));
  for (int rank = 1; rank < 500; ++rank) EXPECT_TRUE(ReadKey(std::to_string(rank))) << rank;
}

TEST_F(ValueCacheTest, SmallValuesDisplaceLargeOnesThatAreEquallyFrequent) {
  std::map<size_t, int> hit_counts;
  for (int index = 0; index < 200'000; ++index) {
    const uint64_t key = random.DrawBelow(6000);
    const size_t value_size = key % 2 == 0 ? 80 : 2000;
    if (ReadKey(std::to_string(key), value_size)) ++hit_counts[value_size];
  }
  EXPECT_GT(hit_counts[80], 2 * hit_counts[2000]);
}

}  // namespace
}  // namespace pinkv
