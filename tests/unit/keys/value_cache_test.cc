#include "keys/value_cache.h"

#include <gtest/gtest.h>

#include <map>
#include <string>

#include "simulation/environment/seeded_random.h"

namespace pinkv {
namespace {

TEST(ValueCacheTest, ReturnsTheLatestValueOrNothingWithinItsCapacity) {
  SeededRandom random(1);
  const KeyHasher hasher("seed");
  ValueCache cache;
  std::map<std::string, std::pair<ValueCache::Position, std::string>> model;
  uint64_t capacity_bytes = 0;
  int hit_count = 0;
  int eviction_count = 0;
  for (int step = 0; step < 300'000; ++step) {
    if (step % 10'000 == 0) cache.SetCapacity(capacity_bytes = random.DrawBelow(400 * kKiB));
    const std::string key = std::to_string(random.DrawBelow(2000));
    const KeyDigest digest = hasher.ComputeDigest(key);
    auto& [position, value] = model[key];
    if (const auto item = cache.Find(position, digest)) {
      ASSERT_EQ(item->key, key);
      ASSERT_EQ(item->value, value);
      ++hit_count;
    } else if (position != 0) {
      ++eviction_count;
    }
    value = std::to_string(step) + std::string(random.DrawBelow(step % 500 ? 100 : 50'000), 'v');
    position = cache.Store(position, digest, key, value);
    ASSERT_LE(cache.memory_bytes(), capacity_bytes);
  }
  EXPECT_GT(hit_count, 50'000);
  EXPECT_GT(eviction_count, 50'000);
}

class ValueCachePolicyTest : public testing::Test {
 protected:
  ValueCachePolicyTest() { cache.SetCapacity(kMiB); }

  void WriteKey(const std::string& key, size_t value_size = 200) {
    positions[key] =
        cache.Store(positions[key], hasher.ComputeDigest(key), key, std::string(value_size, 'v'));
  }
  // Uses the cache as KeyIndex does. Returns whether the key was cached.
  bool ReadKey(const std::string& key) {
    const auto item = cache.Find(positions[key], hasher.ComputeDigest(key));
    if (!item || item->is_near_eviction) WriteKey(key);
    return item.has_value();
  }

  KeyHasher hasher{"seed"};
  ValueCache cache;
  std::map<std::string, ValueCache::Position> positions;
};

TEST_F(ValueCachePolicyTest, KeysThatAreUsedOnceDoNotEvictHotKeys) {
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

TEST_F(ValueCachePolicyTest, OverwritesThatFitTakeNoMoreMemory) {
  for (int index = 0; index < 1000; ++index) WriteKey(std::to_string(index));
  const uint64_t memory_bytes = cache.memory_bytes();
  for (int index = 0; index < 20'000; ++index) {
    WriteKey(std::to_string(index % 1000), 100 + index % 101);
  }
  EXPECT_EQ(cache.memory_bytes(), memory_bytes);
}

}  // namespace
}  // namespace pinkv
