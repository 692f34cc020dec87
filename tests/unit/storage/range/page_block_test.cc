// What remains of a damaged block of version 2.
#include "storage/range/page_block.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "simulation/environment/seeded_random.h"
#include "storage/range/bloom_filter.h"
#include "storage/range/key_encoding.h"

namespace pinkv::range {
namespace {

constexpr uint32_t kSalt = 7;

class PageBlockTest : public testing::Test {
 protected:
  PageBlockTest() {
    std::map<std::string, std::string> values;
    for (int index = 0; index < 60; ++index) {
      values[std::string(
          FieldKey(std::string(index == 9 ? 300 : 0, 'k') + std::to_string(index)).view())] =
          std::string(index, 'v');
    }
    BlockBuilder builder(RunVersion::kVersion2);
    std::vector<uint64_t> hashes;
    for (const auto& [key, value] : values) {
      builder.Add({key, value, static_cast<int>(value.size() % 3) - 1, value.size() % 6 == 1});
      hashes.push_back(ComputeFilterHash(block_.extent.collection, key));
    }
    const BlockWeights weights = builder.ComputeWeights();
    intact_ = builder.Finish(ComputeBlockSeed(kSalt, block_.extent.collection, 0));
    const auto group = std::make_shared<BlockGroup>();
    group->version = RunVersion::kVersion2;
    group->AddBlock("", intact_.size(), weights);
    group->filter = BuildBloomFilter(hashes, /*bits_per_hash=*/10);
    block_.group = group;
    block_.extent.group = group.get();
  }

  PageBlock block_;
  std::string intact_;
};

TEST_F(PageBlockTest, ExactlyTheUndamagedEntriesSurviveAndTheOthersStayHidden) {
  const Block original(intact_);
  const auto get_parts = [](const Entry& entry) {
    return std::tuple(entry.key, entry.value, entry.weight, entry.marks_absence);
  };
  std::mt19937 random(SeededRandom(/*seed=*/1).DrawBits());
  for (int round = 0; round < 3000; ++round) {
    std::string stored = intact_;
    for (uint32_t count = 1 + random() % 3; count > 0; --count) {
      const size_t begin = random() % stored.size();
      const size_t end =
          std::min<size_t>(stored.size(), begin + 1 + random() % (1U << random() % 11));
      for (size_t offset = begin; offset < end; ++offset) {
        stored[offset] = static_cast<char>(round % 2 == 0 ? 0 : random());
      }
    }
    const std::vector<Entry> entries = block_.FindIntactEntries(stored, kSalt);
    auto next = entries.begin();
    for (size_t index = 0; index < original.count(); ++index) {
      const size_t offset = original.GetOffset(index);
      const size_t size = original.GetEndOffset(index) - offset;
      const bool is_intact = stored.compare(offset, size, intact_, offset, size) == 0;
      ASSERT_EQ(block_.MayHide(original.GetKey(index)), !is_intact) << round << " " << index;
      if (!is_intact) continue;
      ASSERT_NE(next, entries.end()) << round;
      ASSERT_EQ(get_parts(*next++), get_parts(original.GetEntry(index))) << round;
    }
    ASSERT_EQ(next, entries.end()) << round;
  }
}

TEST_F(PageBlockTest, EntriesOfAnotherFileOrOffsetAreNotIntact) {
  EXPECT_EQ(block_.FindIntactEntries(intact_, kSalt).size(), 60);
  EXPECT_TRUE(block_.gaps.empty());
  EXPECT_TRUE(block_.FindIntactEntries(intact_, kSalt + 1).empty());
  const std::string shifted = '\0' + intact_.substr(0, intact_.size() - 1);
  EXPECT_TRUE(block_.FindIntactEntries(shifted, kSalt).empty());
}

TEST_F(PageBlockTest, DamagedValueHidesOnlyItsOwnKey) {
  const Block original(intact_);
  std::string stored = intact_;
  stored[original.GetEndOffset(20) - 1] ^= 1;
  block_.FindIntactEntries(stored, kSalt);
  ASSERT_EQ(block_.gaps.size(), 1);
  EXPECT_EQ(block_.gaps[0].begin, original.GetKey(20));
  EXPECT_EQ(block_.gaps[0].end, std::string(original.GetKey(20)) + '\0');
}

}  // namespace
}  // namespace pinkv::range
