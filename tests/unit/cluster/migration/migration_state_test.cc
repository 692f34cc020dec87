#include "cluster/migration/migration_state.h"

#include <gtest/gtest.h>

#include "base/serialization.h"
#include "cluster/migration/tail_filter.h"

#include "cluster/migration/uncertain_handoffs.h"
#include "storage/log/record.h"

namespace pinkv {
namespace {

const SlotSet kMoved(SlotId{5}, SlotId{6});
const SlotSet kInitial(SlotId{0}, SlotId{9});

uint64_t MoveSlots(Ownership& source, Ownership& target, ImportId id) {
  target.BeginImport({.id = id, .slots = kMoved});
  target.PrepareImport();
  source.HandOff(id, ShardId{1}, kMoved);
  const uint64_t generation = source.state.FindHandoff(id)->generation;
  target.ActivateImport(generation);
  return generation;
}

TEST(MigrationStateTest, SourceKeepsClaimAndDataUntilTheHandoffIsFinished) {
  Ownership source{.owned_slots = kInitial};
  Ownership target;
  MoveSlots(source, target, ImportId{1});
  EXPECT_EQ(source.owned_slots, kInitial - kMoved);
  EXPECT_EQ(source.state.GetClaims(source.owned_slots), (std::vector<SlotClaim>{{kInitial, 0}}));
  EXPECT_EQ(target.state.GetClaims(target.owned_slots), (std::vector<SlotClaim>{{kMoved, 1}}));
  EXPECT_EQ(source.FinishHandoff(ImportId{1}).dropped_slots, kMoved);
  EXPECT_EQ(source.state.GetClaims(source.owned_slots),
            (std::vector<SlotClaim>{{kInitial - kMoved, 0}}));
}

TEST(MigrationStateTest, GenerationRisesWhenSlotsReturn) {
  Ownership first{.owned_slots = kInitial};
  Ownership second;
  EXPECT_EQ(MoveSlots(first, second, ImportId{1}), 1U);
  first.FinishHandoff(ImportId{1});
  EXPECT_EQ(MoveSlots(second, first, ImportId{2}), 2U);
  EXPECT_EQ(first.owned_slots, kInitial);
}

TEST(MigrationStateTest, AbortDropsTheImportedData) {
  Ownership target;
  target.BeginImport({.id = ImportId{1}, .slots = kMoved});
  const ShardChange change = target.AbortImport();
  EXPECT_EQ(change.dropped_slots, kMoved);
  EXPECT_FALSE(DecodeMigrationState(*change.migration_state)->incoming);
}

std::string MakeBatch(std::initializer_list<Record> records) {
  std::string encoded;
  for (const Record& record : records) AppendRecord(encoded, record);
  std::string batch;
  AppendBatch(batch, {}, Epoch{1}, /*logged_time=*/77, /*has_control_record=*/true, encoded);
  return batch;
}

TEST(TailFilterTest, SelectsOnlyTheMigratingSlots) {
  const PutRecord selected{.slot = SlotId{5}, .key = "a", .value = "1"};
  const std::string change = Encode(ShardChange{.dropped_slots = SlotSet(SlotId{9})});
  const std::string batch =
      MakeBatch({DeleteRecord{.slot = SlotId{4}}, selected, ControlRecord{change}});
  std::string output;
  const TailRecords tail = FilterBatches(batch, kMoved, output).value();
  std::string expected;
  AppendRecord(expected, selected);
  EXPECT_EQ(output, expected);
  EXPECT_EQ(tail.end, LogAddress{batch.size()});
  EXPECT_EQ(tail.logged_time, 77);
}

TEST(TailFilterTest, RejectsFlushAndLossOfOwnership) {
  for (const ShardChange& change :
       {ShardChange{.dropped_slots = kInitial}, ShardChange{.owned_slots = SlotSet(SlotId{5})}}) {
    std::string output;
    EXPECT_EQ(
        FilterBatches(MakeBatch({ControlRecord{Encode(change)}}), kMoved, output).error().code,
        ErrorCode::kConflict);
  }
}

TEST(MigrationStateTest, EvictedChangeHasAnUnknownOutcome) {
  constexpr uint64_t kFirstId = 1000;
  constexpr uint64_t kUnloggedId = 1;
  Ownership ownership{.owned_slots = SlotSet::All()};
  std::string encoded;
  for (uint64_t index = 0; index < 129; ++index) {
    EXPECT_EQ(ownership.state.IsChangeLogged(kUnloggedId, 0), false);
    EXPECT_EQ(ownership.state.IsChangeLogged(kFirstId, 0), index > 0);
    encoded = *ownership.ReplaceSlots(kFirstId + index, SlotSet::All(), {}).migration_state;
  }
  const MigrationState state = DecodeMigrationState(encoded).value();
  EXPECT_FALSE(state.IsChangeLogged(kFirstId, 0).has_value());
  EXPECT_EQ(state.IsChangeLogged(kFirstId + 1, 1), true);
  EXPECT_EQ(state.IsChangeLogged(kUnloggedId, 1), false);
}

TEST(MigrationStateTest, StateWithoutChangesHasTheEncodingOfVersion03) {
  EXPECT_EQ(Encode(MigrationState{}), std::string("\3\0\0\0", 4));
}

TEST(GenerationGapTest, IsDistinguishableFromAHandoff) {
  const SlotSet initial_slots(SlotId{1});
  const SlotSet migrated_slots(SlotId{2});
  Ownership ownership;
  ownership.owned_slots = initial_slots | migrated_slots;
  ownership.state.generations = {{migrated_slots, 3}};
  AddGenerationGap(ownership, ownership.owned_slots);
  EXPECT_TRUE(IsGenerationGap(0, ownership.state.GetGeneration(initial_slots)));
  const uint64_t generation = ownership.state.GetGeneration(migrated_slots);
  EXPECT_TRUE(IsGenerationGap(3, generation));
  EXPECT_FALSE(IsGenerationGap(2, generation));
  EXPECT_FALSE(IsGenerationGap(3, generation + 1));
}

// Each of the steps is a gap or a handoff, of any subset of three slots.
TEST(GenerationGapTest, AnySequenceOfGapsIsDistinguishableFromOneWithAHandoff) {
  constexpr int kChoiceCount = 16;
  constexpr int kStepCount = 4;
  const SlotSet observed_slots(SlotId{0});
  for (int sequence = 0; sequence < 1 << 4 * kStepCount; ++sequence) {
    Ownership ownership{.owned_slots = SlotSet(SlotId{0}, SlotId{2})};
    ownership.state.generations = {{observed_slots, 2'000'002}, {SlotSet(SlotId{1}), 3}};
    std::vector<std::pair<uint64_t, bool>>
        history;  // A generation, and whether a handoff followed.
    for (int step = 0, choices = sequence; step < kStepCount; ++step, choices /= kChoiceCount) {
      history.emplace_back(ownership.state.GetGeneration(observed_slots), false);
      SlotSet slots;
      for (SlotId slot; slot.value < 3; ++slot.value) {
        if ((choices >> slot.value & 1) != 0) slots = slots | SlotSet(slot);
      }
      if (slots.empty()) break;
      if ((choices & 8) != 0) {
        AddGenerationGap(ownership, slots);
      } else {
        ownership.HandOff({}, {}, slots);
        const uint64_t generation = ownership.state.handoffs.back().generation;
        ASSERT_GT(generation, ownership.state.GetGeneration(slots));
        ownership.FinishHandoff({});
        ownership.AdoptSlots({slots, generation});
        for (auto& [earlier, has_migrated] : history) has_migrated |= slots.Contains(SlotId{0});
      }
      const uint64_t current = ownership.state.GetGeneration(observed_slots);
      for (const auto& [earlier, has_migrated] : history) {
        ASSERT_EQ(earlier == current || IsGenerationGap(earlier, current), !has_migrated)
            << earlier << " to " << current;
      }
    }
  }
}

}  // namespace
}  // namespace pinkv
