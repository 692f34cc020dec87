#include "log/value_cache.h"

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

}  // namespace
}  // namespace pinkv
