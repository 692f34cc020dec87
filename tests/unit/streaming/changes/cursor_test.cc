#include "streaming/changes/cursor.h"

#include <gmock/gmock.h>

#include "streaming/changes/departure_search.h"

namespace pinkv::changes {
namespace {

using archive::LogSpan;
using archive::SpanOrigin;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr ShardId kTarget{1};
constexpr ShardId kOther{2};
constexpr ImportId kHandoff{7};
constexpr UnixMillis kDepartureTime = 1'000'000;

SlotSet MakeSlots(uint16_t first, uint16_t last) { return {SlotId{first}, SlotId{last}}; }

Cursor MakeCursor() {
  return {.archive_id = 5,
          .tracks = {{MakeSlots(0, 9), kOther, {3, {Epoch{2}, LogAddress{400}, 99}, 2'000'000}}},
          .departures = {{MakeSlots(10, 19), kDepartureTime, HandoffTarget{kHandoff, kTarget}}}};
}

// Its times are relative to the departure.
LogSpan MakeSpan(SpanOrigin origin, UnixMillis begin, UnixMillis end, SlotSet slots) {
  return {.origin = origin,
          .begin = {.time = kDepartureTime + begin},
          .end = {.time = kDepartureTime + end},
          .owned_slots = std::move(slots)};
}

std::vector<std::string> DescribeArrivals(const SpansByShard& spans) {
  std::vector<std::string> texts;
  for (const auto& [track, reset] : SelectArrivals(MakeCursor().departures[0], spans)) {
    constexpr const char* kCauses[] = {"gap", "restore", "recovery"};
    texts.push_back(fmt::format("{} in {} at {}: {}", track.slots.ToString(), track.shard,
                                track.point.time - kDepartureTime,
                                reset ? kCauses[std::to_underlying(*reset)] : "continued"));
  }
  return texts;
}

TEST(CursorTest, SurvivesItsTextAndRefusesEveryChangeOfIt) {
  const std::string text = FormatCursor(MakeCursor());
  const Cursor cursor = ParseCursor(text).value();
  EXPECT_EQ(FormatCursor(cursor), text);
  EXPECT_EQ(cursor.GetSlots(), MakeSlots(0, 19));
  EXPECT_EQ(cursor.GetTime(), kDepartureTime);
  // The last character has unused bits.
  for (size_t size = 0; size + 1 < text.size(); ++size) {
    std::string changed = text;
    changed[size] = changed[size] == 'A' ? 'B' : 'A';
    EXPECT_FALSE(ParseCursor(changed)) << size;
    EXPECT_FALSE(ParseCursor(text.substr(0, size))) << size;
  }
}

TEST(CursorTest, RefusesASlotWithTwoPositionsAndACursorWithoutSlots) {
  Cursor cursor = MakeCursor();
  cursor.tracks[0].slots = MakeSlots(0, 10);
  EXPECT_FALSE(ParseCursor(FormatCursor(cursor)));
  EXPECT_FALSE(ParseCursor(FormatCursor({})));
}

TEST(DepartureSearchTest, WaitsForALaggingTargetAlthoughTheSlotsHaveMovedOn) {
  SpansByShard spans{{kTarget, {MakeSpan(SpanOrigin::kStarted, -900'000, -10, {})}},
                     {kOther,
                      {MakeSpan(SpanOrigin::kStarted, -900'000, 50, {}),
                       MakeSpan(SpanOrigin::kContinued, 50, 90, MakeSlots(10, 19))}}};
  EXPECT_THAT(DescribeArrivals(spans), IsEmpty());
  spans[kTarget].push_back(MakeSpan(SpanOrigin::kContinued, 1, 50, MakeSlots(10, 19)));
  spans[kTarget].back().activation = {kHandoff, MakeSlots(10, 19)};
  EXPECT_THAT(DescribeArrivals(spans), ElementsAre("10-19 in 1 at 1: continued"));
}

TEST(DepartureSearchTest, FindsEachPresentOwnerAfterTheTargetHasLostTheActivation) {
  for (const auto& [origin, cause] :
       {std::pair(SpanOrigin::kGap, "gap"), std::pair(SpanOrigin::kRecovered, "recovery")}) {
    const SpansByShard spans{
        {ShardId{0}, {MakeSpan(SpanOrigin::kStarted, -900'000, -500, MakeSlots(0, 19))}},
        {kTarget,
         {MakeSpan(SpanOrigin::kStarted, -900'000, -10, {}),
          MakeSpan(origin, 70, 90, MakeSlots(10, 14))}},
        {kOther,
         {MakeSpan(SpanOrigin::kStarted, -900'000, 50, {}),
          MakeSpan(SpanOrigin::kContinued, 50, 60, MakeSlots(15, 19)),
          MakeSpan(SpanOrigin::kContinued, 60, 90, MakeSlots(15, 30))}}};
    EXPECT_THAT(DescribeArrivals(spans), ElementsAre(fmt::format("10-14 in 1 at 70: {}", cause),
                                                     fmt::format("15-19 in 2 at 50: {}", cause)));
  }
}

TEST(DepartureSearchTest, FindsSlotsThatWereReplacedElsewhere) {
  SpansByShard spans{{kOther,
                      {MakeSpan(SpanOrigin::kStarted, -900'000, 50, {}),
                       MakeSpan(SpanOrigin::kContinued, 50, 90, MakeSlots(10, 19))}}};
  spans[kOther].back().replaced_slots = MakeSlots(10, 12);
  EXPECT_THAT(DescribeArrivals(spans), ElementsAre("10-12 in 2 at 50: restore"));
}

}  // namespace
}  // namespace pinkv::changes
