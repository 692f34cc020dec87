#include "storage/range/block_cache.h"

#include <gtest/gtest.h>

#include "simulation/environment/seeded_random.h"

namespace pinkv::range {
namespace {

std::string MakeBlockBytes(size_t number) {
  std::string bytes(number % 8 == 0 ? 500 : 4096 - number % 64, static_cast<char>(number));
  return bytes.replace(0, 5, std::to_string(number + 10'000));
}

TEST(BlockCacheTest, KeepsContentAndPinsAcrossEvictionAndResizing) {
  SeededRandom random(1);
  std::vector<BlockCache::Handle> handles(10'000);  // They outlive the cache.
  BlockCache cache;
  cache.SetCapacity(64 * kMiB);
  for (size_t number = 0; number < handles.size(); ++number) {
    cache.Insert(handles[number], MakeBlockBytes(number));
  }
  handles.back().Pin();
  for (const uint64_t capacity_bytes : {20 * kMiB, kMiB, 30 * kMiB, 12 * kMiB}) {
    cache.SetCapacity(capacity_bytes);
    for (int step = 0; step < 30'000; ++step) {
      const size_t number = random.DrawBelow(handles.size());
      const std::string expected = MakeBlockBytes(number);
      cache.Insert(handles[number], expected);
      ASSERT_EQ(std::string_view(handles[number].GetBytes(), expected.size()), expected);
      if (random.DrawBool(0.1)) handles[number].EvictUnlessPinned();
      ASSERT_LE(cache.used_bytes(), capacity_bytes);
      ASSERT_TRUE(handles.back().is_cached());
    }
  }
}

TEST(BlockCacheTest, ReusedBlockOutlastsBlocksThatAreUsedOnce) {
  BlockCache cache;
  cache.SetCapacity(100 * kKiB);
  std::vector<BlockCache::Handle> handles(80);  // Nearly three times the capacity.
  for (size_t number = 0; number < handles.size(); ++number) {
    cache.Insert(handles[number], MakeBlockBytes(number));
    for (int use = 0; use < (number == 1 ? 4 : 1); ++use) handles[number].MarkReferenced();
  }
  EXPECT_TRUE(handles[1].is_cached());
  EXPECT_FALSE(handles[40].is_cached());
}

TEST(BlockCacheTest, HotBlockSurvivesAScan) {
  BlockCache cache;
  cache.SetCapacity(100 * kKiB);
  std::vector<BlockCache::Handle> handles(1000);
  for (size_t number = 0; number < handles.size(); ++number) {
    cache.Insert(handles[number], MakeBlockBytes(number));
    ASSERT_TRUE(handles[0].is_cached());
    handles[0].MarkReferenced();
  }
  EXPECT_FALSE(handles[1].is_cached());
}

}  // namespace
}  // namespace pinkv::range
