#include "storage/range/active_memtable.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "storage/range/key_encoding.h"

namespace pinkv::range {
namespace {

TEST(ActiveMemtableTest, RotationWaitsForALargeStagedValue) {
  const std::string large_value(8 * kMiB, 'v');
  const FieldRecord small_record{SlotId{1}, CollectionId{2}, "small", false, "1"};
  const FieldRecord large_record{SlotId{1}, CollectionId{2}, "large", false, large_value};
  ActiveMemtable memtable;
  memtable.Stage(small_record);
  memtable.Stage(large_record);
  memtable.Apply(small_record);
  EXPECT_FALSE(memtable.IsRotationCheap());
  memtable.Apply(large_record);
  EXPECT_TRUE(memtable.IsRotationCheap());
}

TEST(ActiveMemtableTest, IncrementalRotationMovesFewRecordsInEachStep) {
  constexpr int kRecordCount = 10'000;
  const KeySpace space{{SlotId{1}, CollectionId{2}}, KeySpaceId::kByField};
  ActiveMemtable active;
  for (int index = 0; index < kRecordCount; ++index) {
    active.Stage(FieldRecord{SlotId{1}, CollectionId{2}, std::to_string(index), false, "value"});
  }
  active.BeginIncrementalRotation();
  for (int64_t moved_count = 0; moved_count < kRecordCount;) {
    ASSERT_EQ(active.TakePreviousMemtable(), nullptr);
    active.MoveStagedRecords(kKiB);
    const int64_t total_weight = active.memtable()->FindSlice(space).value().total_weight;
    ASSERT_GT(total_weight, moved_count);
    ASSERT_LT(total_weight, moved_count + 100);
    moved_count = total_weight;
  }
  EXPECT_EQ(active.TakePreviousMemtable()->FindSlice(space).value().total_weight, 0);
}

TEST(ActiveMemtableTest, DroppedSlotsLeaveThePreviousMemtable) {
  ActiveMemtable active;
  active.Apply(FieldRecord{SlotId{1}, CollectionId{2}, "committed", false, "value"});
  active.Stage(FieldRecord{SlotId{1}, CollectionId{2}, "staged", false, "value"});
  active.BeginIncrementalRotation();
  active.DropSlots(SlotSet(SlotId{1}));
  EXPECT_TRUE(active.memtable()->space_pairs().empty());
  EXPECT_TRUE(active.TakePreviousMemtable()->space_pairs().empty());
}

// Changes three members of one collection, which is a sorted set if the parameter is true.
class IncrementalRotationTest : public testing::TestWithParam<bool> {
 protected:
  using Scores = std::map<std::string, std::optional<double>>;
  struct Change {
    std::string member;
    std::optional<double> old_score;
    std::optional<double> new_score;
  };

  static constexpr CollectionKey kCollection{SlotId{1}, CollectionId{2}};

  static void VisitRecord(const Change& change, auto visit) {
    if (GetParam()) {
      return visit(ScoreRecord{kCollection.slot, kCollection.id, change.member, change.old_score,
                               change.new_score});
    }
    FieldRecord record{kCollection.slot, kCollection.id, change.member,
                       change.old_score.has_value(), std::nullopt};
    if (change.new_score) record.value = ViewScoreBytes(*change.new_score);
    visit(record);
  }

  // `layers` are ordered from oldest to newest, and may be null.
  static void VerifyLayers(const std::vector<Memtable*>& layers, const Scores& expected) {
    std::map<std::string, int64_t> score_weights;
    for (Memtable* layer : layers) {
      if (layer == nullptr) continue;
      layer->SortWrites(KeySpaceId::kByScore, SIZE_MAX);
      ASSERT_TRUE(layer->CheckConsistency());
      const auto slice = layer->FindSlice({kCollection, KeySpaceId::kByScore});
      if (!slice) continue;
      for (auto cursor = slice->tree->Seek(slice->space, std::nullopt, Direction::kAscending);
           cursor.IsValid(); cursor.Advance(Direction::kAscending)) {
        score_weights[std::string(cursor.GetEntry().key)] += cursor.GetEntry().weight;
      }
    }
    for (const auto& [member, score] : expected) {
      if (score && GetParam()) --score_weights[std::string(ScoreKey(*score, member).view())];
      VerifyMember(layers, member, score);
    }
    for (const auto& [key, weight] : score_weights) ASSERT_EQ(weight, 0);
  }

  static void VerifyMember(const std::vector<Memtable*>& layers, std::string_view member,
                           const std::optional<double>& expected_score) {
    int64_t weight = 0;
    std::string_view value;
    for (const Memtable* layer : layers) {
      const auto entry =
          layer != nullptr
              ? layer->FindEntry(FieldRecord{
                    .slot = kCollection.slot, .collection = kCollection.id, .field = member})
              : std::nullopt;
      if (!entry) continue;
      weight += entry->weight;
      value = entry->value;
      ASSERT_EQ(weight, entry->weight < 0 ? 0 : 1);
    }
    ASSERT_EQ(weight, expected_score ? 1 : 0);
    ASSERT_EQ(value, expected_score ? ViewScoreBytes(*expected_score) : "");
  }

  std::vector<Memtable*> ListRotatedLayers() const {
    std::vector<Memtable*> layers(rotated_.size());
    std::ranges::transform(rotated_, layers.begin(), [](const auto& layer) { return layer.get(); });
    return layers;
  }

  void RunRandomOperation(std::mt19937& random) {
    const auto choice = random() % 32;
    if (choice < 12) {
      const std::string member = std::to_string(random() % 3);
      Change change{member, visible_[member], std::nullopt};
      if (random() % 3 != 0) change.new_score = static_cast<double>(random() % 3);
      VisitRecord(change, [&](const auto& record) { active_.Stage(record); });
      visible_[member] = change.new_score;
      committed_.try_emplace(member);
      staged_.push_back(change);
    } else if (choice < 16 && !staged_.empty()) {
      VisitRecord(staged_.front(), [&](const auto& record) { active_.Apply(record); });
      committed_[staged_.front().member] = staged_.front().new_score;
      staged_.pop_front();
    } else if (choice < 22 && !staged_.empty()) {
      active_.Unstage(kCollection, 1);
      visible_[staged_.back().member] = staged_.back().old_score;
      staged_.pop_back();
    } else if (choice < 29 && active_.previous_memtable() != nullptr) {
      active_.MoveStagedRecords(1);
      rotated_.push_back(active_.TakePreviousMemtable());
    } else if (choice < 29 && active_.memtable() != nullptr) {
      active_.BeginIncrementalRotation();
    } else if (choice < 31) {
      std::vector<Memtable*> layers = ListRotatedLayers();
      layers.push_back(active_.previous_memtable());
      layers.push_back(active_.memtable());
      VerifyLayers(layers, visible_);
    } else {
      std::unique_ptr<Memtable> memtable = active_.Rotate();
      rotated_.push_back(active_.TakePreviousMemtable());
      rotated_.push_back(std::move(memtable));
      VerifyLayers(ListRotatedLayers(), committed_);
    }
  }

  ActiveMemtable active_;
  std::vector<std::unique_ptr<Memtable>> rotated_;
  std::deque<Change> staged_;
  Scores visible_;
  Scores committed_;
};

TEST_P(IncrementalRotationTest, LayersMatchTheModel) {
  for (uint32_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    for (int step = 0; step < 150 && !HasFailure(); ++step) RunRandomOperation(random);
    active_ = {};
    rotated_.clear();
    staged_.clear();
    visible_ = committed_ = {};
  }
}

INSTANTIATE_TEST_SUITE_P(CollectionTypes, IncrementalRotationTest, testing::Bool());

}  // namespace
}  // namespace pinkv::range
