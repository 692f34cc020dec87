#include "storage/files/section_list.h"

#include <gtest/gtest.h>

#include "simulation/environment/seeded_random.h"
#include "storage/files/section_cursor.h"
#include "storage/files/section_indexes.h"

namespace pinkv {
namespace {

std::vector<std::array<uint64_t, 4>> ListFields(const auto& sections) {
  std::vector<std::array<uint64_t, 4>> fields;
  std::ranges::transform(sections, std::back_inserter(fields), [](const Section& section) {
    return std::array<uint64_t, 4>{section.slot.value, section.offset, section.size, section.tag};
  });
  return fields;
}

TEST(SectionListTest, SelectsTheSameSectionsAsAnArray) {
  SeededRandom random(1);
  const auto draw_slot = [&] {
    return SlotId{static_cast<uint16_t>(random.DrawBelow(kSlotCount))};
  };
  for (const uint64_t sparseness : {1, 2, 100, 256, 5000, 1'000'000'000}) {
    SectionDirectory directory;
    for (SlotId slot; slot.value < kSlotCount; ++slot.value) {
      if (random.DrawBelow(sparseness) != 0) continue;
      directory.sections.push_back({slot, directory.GetDataEnd(),
                                    random.DrawBelow(kGiB) >> random.DrawBelow(32),
                                    random.DrawBits() >> random.DrawBelow(64)});
    }
    const SectionList list(directory.sections);
    EXPECT_EQ(ListFields(list), ListFields(directory.sections));
    EXPECT_EQ(list.SelectSlots(SlotSet::All().ranges()[0]).CountBytes(), directory.GetDataEnd());

    for (int round = 0; round < 100; ++round) {
      const auto [first, last] = std::minmax({draw_slot(), draw_slot()});
      const std::span expected(
          std::ranges::lower_bound(directory.sections, first, {}, &Section::slot),
          std::ranges::upper_bound(directory.sections, last, {}, &Section::slot));
      const SectionRange selected = list.SelectSlots({first, last});
      ASSERT_EQ(ListFields(selected), ListFields(expected));
      EXPECT_EQ(selected.CountIndexBytes(), CountIndexBytes(expected));
      EXPECT_EQ(list.FindSection(first).has_value(),
                !expected.empty() && expected[0].slot == first);
    }

    SectionCursor cursor(list);
    for (uint16_t first = 0; first < kSlotCount;) {
      const auto last = std::min<uint16_t>(first + random.DrawBelow(64), kSlotCount - 1);
      const SlotRange slots{{first}, {last}};
      ASSERT_EQ(ListFields(cursor.SelectSlots(slots)), ListFields(list.SelectSlots(slots)));
      first = last + 1 + random.DrawBelow(64);
    }
  }
}

TEST(SectionListTest, SmallSectionsTakeFiveBytes) {
  SectionDirectory directory;
  for (SlotId slot; slot.value < kSlotCount; ++slot.value) {
    directory.sections.push_back({slot, directory.GetDataEnd(), 1000, 950});
  }
  EXPECT_LE(SectionList(directory.sections).GetMemoryBytes(), 5 * kSlotCount);
}

}  // namespace
}  // namespace pinkv
