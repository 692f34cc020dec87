// Two keys with the same XXH3 digest, in a store whose hash seed selects XXH3 for all keys.
#include <gtest/gtest.h>

#include "base/serialization.h"
#include "storage/keys/rehash.h"
#include "storage/keys/segment_sorter.h"
#include "storage/range/score_cache.h"
#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

// Found by a search under the seed of MakeTestStoreOptions.
constexpr uint64_t kCollidingWord = 0xc8d71c41270a7ba7;

std::string MakeKeyName(uint64_t word) {
  std::string name = "{a}";
  name.resize(16);
  AppendFixed(name, word);
  AppendFixed(name, ~word);
  return name;
}

template <typename T>
bool IsConflict(const Result<T>& result) {
  return !result && result.error().code == ErrorCode::kConflict;
}

struct DigestCollisionTest : testing::Test {
  void SetUp() override { ASSERT_EQ(hasher.ComputeDigest(first), hasher.ComputeDigest(second)); }

  const std::string first = MakeKeyName(kCollidingWord);
  const std::string second = MakeKeyName(~kCollidingWord);
  const SlotId slot = ComputeSlot(first);
  const KeyHasher hasher{MakeTestStoreOptions().hash_seed};
  StoreFixture fixture;
};

TEST_F(DigestCollisionTest, StoredKeyIsNotReadReplacedOrDeletedUnderAnotherName) {
  const auto expect_conflicts = [&] {
    EXPECT_TRUE(IsConflict(fixture.Run(SetString(fixture.store(), second, "second"))));
    EXPECT_TRUE(IsConflict(fixture.Run(DeleteKey(fixture.store(), second))));
    EXPECT_TRUE(IsConflict(fixture.Run(ReadKey(fixture.store(), second))));
    EXPECT_EQ(GetString(fixture, first), "first");
  };
  fixture.RunOrDie(SetString(fixture.store(), first, "first"));
  expect_conflicts();
  fixture.TakeCheckpoint();
  fixture.Restart();
  expect_conflicts();

  fixture.RunOrDie(DeleteKey(fixture.store(), first));
  fixture.RunOrDie(SetString(fixture.store(), second, "second"));
  EXPECT_EQ(GetString(fixture, second), "second");
}

TEST_F(DigestCollisionTest, NameIsComparedWithoutReadingALargeValue) {
  fixture.RunOrDie(SetString(fixture.store(), first, std::string(kMiB, 'v')));
  fixture.TakeCheckpoint();
  fixture.Restart();
  const auto get_read_bytes = [&] { return fixture.machine().disk().counters().read_bytes; };
  const uint64_t initial_bytes = get_read_bytes();
  {
    const std::array keys{PrepareKey(fixture.store(), slot, first)};
    Transaction transaction(fixture.store(), slot, keys);
    fixture.RunOrDie(transaction.Begin());
  }
  EXPECT_LT(get_read_bytes() - initial_bytes, 16 * kKiB);
  EXPECT_TRUE(IsConflict(fixture.Run(DeleteKey(fixture.store(), second))));
}

TEST_F(DigestCollisionTest, TransactionCannotDeclareBothKeys) {
  Store& store = fixture.store();
  const std::array keys{PrepareKey(store, slot, first), PrepareKey(store, slot, second)};
  Transaction transaction(store, slot, keys);
  EXPECT_TRUE(IsConflict(fixture.Run(transaction.Begin())));
}

TEST_F(DigestCollisionTest, ScoreCacheDistinguishesTheMembers) {
  const range::ScoreCache cache(hasher);
  const CollectionKey collection{slot, CollectionId{1}};
  EXPECT_NE(cache.ComputeDigest(collection, first), cache.ComputeDigest(collection, second));
}

TEST_F(DigestCollisionTest, RehashRefusesToMergeTheKeys) {
  StorageContext& target = fixture.store().context();
  const KeyHasher source_hasher("source seed");
  StorageContext source{target.runtime, target.scheduler,          target.files,
                        source_hasher,  target.segment_size_bytes, target.report_failure};
  SegmentSorter sorter(source);
  sorter.Add({.slot = slot, .key = first});
  sorter.Add({.slot = slot, .key = second});
  fixture.RunOrDie(sorter.WriteSegment(1));
  const KeyIndexSnapshot snapshot{sorter.TakeFiles(), Encode(kValueSegmentFormatVersion)};
  const auto rehashed = fixture.Run(RehashSnapshot(source, snapshot, target));
  ASSERT_FALSE(rehashed);
  EXPECT_TRUE(rehashed.error().message.contains("same digest"));
}

// XXH3 maps several of these keys to one digest under any secret.
TEST(SipHashDigestTest, LongKeysWithPermutedFieldsHaveDistinctDigests) {
  const KeyHasher hasher("siphash-seed");
  std::string digits = "0000111122223333";
  std::string key(digits.size() * 64, '_');
  absl::flat_hash_set<KeyDigest> digests;
  constexpr size_t kKeyCount = 1'000'000;
  for (size_t key_index = 0; key_index < kKeyCount; ++key_index) {
    std::ranges::next_permutation(digits);
    for (size_t index = 0; index < digits.size(); ++index) key[index * 64 + 63] = digits[index];
    digests.insert(hasher.ComputeDigest(key));
  }
  EXPECT_EQ(digests.size(), kKeyCount);
}

}  // namespace
}  // namespace pinkv
