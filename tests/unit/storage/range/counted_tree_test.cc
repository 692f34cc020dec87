#include "storage/range/counted_tree.h"

#include <gtest/gtest.h>

#include <map>

#include "simulation/environment/seeded_random.h"

namespace pinkv::range {
namespace {

using TreeModel = std::map<std::pair<uint32_t, std::string>, int>;

void VerifyProbe(CountedTree& tree, const TreeModel& model, const TreeModel::key_type& probe) {
  const auto& [space, key] = probe;
  const auto bound = model.lower_bound(probe);
  EXPECT_EQ(tree.Find(space, key).has_value(), model.contains(probe));
  tree.CompleteUpdates(KeySpaceId::kByField);
  int64_t expected_sum = 0;
  for (auto entry = model.lower_bound({space, ""}); entry != bound; ++entry)
    expected_sum += entry->second;
  EXPECT_EQ(tree.SumWeightsBelow(space, key), expected_sum);

  const auto verify_scan = [&](Direction direction, auto expected, const auto& end) {
    CountedTree::Cursor cursor = tree.Seek(space, key, direction);
    for (; expected != end && expected->first.first == space; ++expected) {
      ASSERT_TRUE(cursor.IsValid());
      ASSERT_EQ(cursor.GetEntry().key, expected->first.second);
      ASSERT_EQ(cursor.GetEntry().weight, expected->second);
      cursor.Advance(direction);
    }
    EXPECT_FALSE(cursor.IsValid());
  };
  verify_scan(Direction::kAscending, bound, model.end());
  verify_scan(Direction::kDescending, std::make_reverse_iterator(bound), model.rend());
}

TEST(CountedTreeTest, MatchesModelWhileGrowingAndShrinkingToEmpty) {
  SeededRandom random(1);
  CountedTree tree;
  TreeModel model;
  const auto draw_key = [&] {
    const uint64_t number = random.DrawBelow(100'000);
    return TreeModel::key_type(number % 3, std::string(number % 25, 'k') + std::to_string(number));
  };
  for (int cycle = 0; cycle < 2; ++cycle) {
    while (model.size() < 30'000) {
      const auto [entry, is_new] = model.emplace(draw_key(), random.DrawBool(0.5) ? 1 : -1);
      if (is_new) tree.UpdateIndexed(entry->first.first, entry->first.second, entry->second, {});
      if (random.DrawBelow(model.size()) < 10) VerifyProbe(tree, model, draw_key());
    }
    while (!model.empty()) {
      auto entry = model.lower_bound(draw_key());
      if (entry == model.end()) entry = model.begin();
      ASSERT_EQ(tree.Find(entry->first.first, entry->first.second).value_or(Entry{}).weight,
                entry->second);
      tree.UpdateIndexed(entry->first.first, entry->first.second, -entry->second, {});
      ASSERT_FALSE(tree.Find(entry->first.first, entry->first.second));
      model.erase(entry);
      if (random.DrawBelow(model.size() + 1) < 10) VerifyProbe(tree, model, draw_key());
    }
  }
}

TEST(CountedTreeTest, FindSeparatesEqualKeysOfManySpaces) {
  constexpr uint32_t kSpaceCount = 300'000;  // The index takes several huge pages.
  CountedTree tree;
  for (uint32_t space = 0; space < kSpaceCount; ++space)
    tree.UpdateIndexed(space, "key", 1, std::to_string(space));
  for (uint32_t space = 0; space < kSpaceCount; ++space) {
    ASSERT_EQ(tree.Find(space, "key").value_or(Entry{}).value, std::to_string(space));
  }
  EXPECT_FALSE(tree.Find(kSpaceCount, "key"));
}

TEST(CountedTreeTest, MovingKeysReuseMemory) {
  CountedTree tree;
  for (int number = 1'000'000; number < 1'200'000; ++number) {
    tree.QueueUpdate(0, std::to_string(number), 1, {});
    if (number >= 1'001'000) tree.QueueUpdate(0, std::to_string(number - 1000), -1, {});
  }
  EXPECT_LT(tree.GetMemoryBytes(), 200 * kKiB);
}

}  // namespace
}  // namespace pinkv::range
