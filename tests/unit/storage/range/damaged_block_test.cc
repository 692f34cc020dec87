#include "storage/range/damaged_block.h"

#include <gtest/gtest.h>

#include <ctime>
#include <random>

#include "simulation/environment/simulation.h"
#include "storage/range/bloom_filter.h"
#include "storage/range/key_encoding.h"

namespace pinkv::range {
namespace {

class DamagedBlockTest : public testing::Test {
 protected:
  static constexpr uint32_t kSalt = 7;

  void BuildBlock(size_t entry_count, size_t value_size) {
    std::map<std::string, std::string> values;
    for (size_t index = 0; index < entry_count; ++index) {
      std::string& value = values[std::string(FieldKey(std::to_string(index)).view())];
      while (value.size() < value_size) value.push_back(static_cast<char>(random_()));
    }
    BlockBuilder builder;
    std::vector<uint64_t> hashes;
    for (const auto& [key, value] : values) {
      builder.Add({key, value, 1});
      hashes.push_back(ComputeFilterHash(block_.extent.collection, key));
    }
    FinishBlock(builder, hashes);
  }

  void FinishBlock(BlockBuilder& builder, std::span<const uint64_t> hashes) {
    const BlockWeights weights = builder.ComputeWeights();
    intact_ = builder.Finish(ComputeBlockSeed(kSalt, block_.extent.collection, 0));
    const auto group = std::make_shared<BlockGroup>();
    group->AddBlock("", intact_.size(), weights);
    group->filter = BuildBloomFilter(hashes, /*bits_per_hash=*/10);
    block_.group = group;
    block_.extent.group = group.get();
  }

  std::string InvertBytes(std::initializer_list<FileRange> ranges) const {
    std::string bytes = intact_;
    for (const auto [begin, end] : ranges) {
      for (size_t offset = begin; offset < end; ++offset) {
        bytes[offset] = static_cast<char>(~bytes[offset]);
      }
    }
    return bytes;
  }

  // `other` is another copy's instance of the block.
  DamagedBlock CombineBlocks(std::string stored, std::string_view other) const {
    DamagedBlock damaged(block_, kSalt, std::move(stored));
    for (const Entry& entry : ListSurvivingEntries(other)) {
      damaged.AddVersions(std::string(entry.key), std::array{GetVersion(entry)}, std::nullopt);
    }
    return damaged;
  }

  bool IsRebuilt(const DamagedBlock& damaged) {
    return simulation_.RunTask(machine_, damaged.Rebuild(machine_)) == intact_;
  }

  Simulation simulation_{/*seed=*/1};
  SimulatedMachine& machine_ = simulation_.AddMachine("machine");
  std::mt19937 random_{machine_.GetRandom()};
  PageBlock block_;
  std::string intact_;
};

TEST_F(DamagedBlockTest, IsRebuiltWhereverItAndTheOtherCopyAreDamaged) {
  for (const size_t value_size : {0, 20}) {
    BuildBlock(/*entry_count=*/100, value_size);
    for (size_t offset = 600; offset + 3 <= intact_.size() - sizeof(uint64_t); ++offset) {
      const std::string other = InvertBytes({{40, 43}, {300 + offset % 100, 303 + offset % 100}});
      ASSERT_TRUE(IsRebuilt(CombineBlocks(InvertBytes({{150, 153}, {offset, offset + 3}}), other)))
          << value_size << " " << offset;
    }
  }
}

TEST_F(DamagedBlockTest, LargeValueIsRebuiltFromTwoDamagedInstances) {
  BuildBlock(/*entry_count=*/1, /*value_size=*/100'000);
  EXPECT_TRUE(IsRebuilt(CombineBlocks(InvertBytes({{100, 4196}, {50'000, 50'001}}),
                                      InvertBytes({{9000, 9002}, {70'000, 80'000}}))));
}

TEST_F(DamagedBlockTest, WrongByteOfAnEntryThatTheOtherCopyLacksIsCorrected) {
  BuildBlock(/*entry_count=*/100, /*value_size=*/20);
  EXPECT_TRUE(IsRebuilt(CombineBlocks(InvertBytes({{1000, 1001}}), InvertBytes({{950, 1050}}))));
}

TEST_F(DamagedBlockTest, EntriesSurviveTheirDirectory) {
  BuildBlock(/*entry_count=*/100, /*value_size=*/20);
  const std::string without_start = InvertBytes({{0, 1000}});
  const std::string without_end = InvertBytes({{1100, intact_.size()}});
  EXPECT_TRUE(IsRebuilt(CombineBlocks(without_start, without_end)));
  EXPECT_TRUE(CombineBlocks(without_end, without_start).MakeGuess() == intact_);
}

// A key space without values has no filter, so each key of the other copies is a candidate.
TEST_F(DamagedBlockTest, SearchInASmallBlockTakesAboutAsLongAsInAFullOne) {
  const auto make_key = [](int score) { return std::string(ScoreKey(score, "member").view()); };
  const auto measure_failing_search = [&](int candidate_count) {
    DamagedBlock damaged(block_, kSalt, InvertBytes({{0, 10}}));
    for (int score = 0; score < candidate_count; ++score) {
      damaged.AddVersions(make_key(score), std::array{DamagedBlock::Version("")}, std::nullopt);
    }
    const std::clock_t start_time = std::clock();
    EXPECT_FALSE(IsRebuilt(damaged));
    return std::clock() - start_time;
  };
  const auto build_score_block = [&](int first_score, int entry_count) {
    BlockBuilder builder;
    for (int index = 0; index < entry_count; ++index) {
      builder.Add({make_key(first_score + index), "", 1});
    }
    FinishBlock(builder, {});
  };
  block_.extent.space_id = KeySpaceId::kByScore;
  build_score_block(/*first_score=*/1000, /*entry_count=*/200);
  const std::clock_t full_block_time = measure_failing_search(/*candidate_count=*/200);
  build_score_block(/*first_score=*/2500, /*entry_count=*/1);
  EXPECT_LT(measure_failing_search(/*candidate_count=*/2500), 20 * full_block_time);
}

}  // namespace
}  // namespace pinkv::range
