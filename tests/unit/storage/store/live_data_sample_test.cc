#include <gtest/gtest.h>

#include <random>

#include "storage/store/live_data.h"

namespace pinkv {
namespace {

LiveDataSize SampleDigests(std::vector<uint64_t> digests) {
  LiveDataSize size;
  return size += {.key_sample = std::move(digests)};
}

std::vector<uint64_t> DrawDigests(std::mt19937_64& random, size_t count) {
  std::vector<uint64_t> digests(count);
  for (uint64_t& digest : digests) digest = random();
  return digests;
}

TEST(LiveDataSampleTest, SurvivorsOfADeletionDoNotCountAsARestore) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 100; ++trial) {
    const std::vector<uint64_t> original = DrawDigests(random, 2000);
    LiveDataSize current = SampleDigests({original.begin(), original.begin() + 800});
    for (int backup = 0; backup < 20; ++backup) {
      current += SampleDigests(DrawDigests(random, 1000));
      ASSERT_FALSE(current.HasMostKeysOf(SampleDigests(original))) << trial << ", " << backup;
    }
  }
}

TEST(LiveDataSampleTest, RecognizesARestoreBesideNewAndDeletedKeys) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 100; ++trial) {
    const std::vector<uint64_t> original = DrawDigests(random, 2000);
    LiveDataSize current = SampleDigests({original.begin(), original.begin() + 1800});
    current += SampleDigests(DrawDigests(random, 2000));
    ASSERT_TRUE(current.HasMostKeysOf(SampleDigests(original))) << trial;
  }
}

}  // namespace
}  // namespace pinkv
