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

TEST(SectionDirectoryTest, DecodingAndDroppingSlotsPreserveEachSection) {
  SeededRandom random(1);
  for (int round = 0; round < 60; ++round) {
    SlotSet dropped_slots;
    for (int count = round % 5; count > 0; --count) {
      const auto draw_slot = [&] {
        const uint64_t slot = std::clamp<uint64_t>(random.DrawBelow(2 * kSlotCount), kSlotCount / 2,
                                                   3 * kSlotCount / 2 - 1);
        return SlotId{static_cast<uint16_t>(slot - kSlotCount / 2)};
      };
      const auto [first, last] = std::minmax({draw_slot(), draw_slot()});
      dropped_slots = dropped_slots | SlotSet(first, count % 2 == 0 ? first : last);
    }
    SectionDirectory directory;
    SectionDirectory expected;
    for (SlotId slot; slot.value < kSlotCount; ++slot.value) {
      if (random.DrawBelow(1U << round % 16) != 0) continue;
      const Section section{slot, directory.GetDataEnd(), random.DrawBelow(7) * kChunkBytes / 2,
                            random.DrawBits() >> random.DrawBelow(64)};
      const bool is_kept = !dropped_slots.Contains(slot);
      directory.sections.push_back(section);
      if (is_kept) expected.sections.push_back(section);
      for (uint64_t count = CountChunks(section.size); count > 0; --count) {
        directory.chunk_checksums.push_back(random.DrawBits());
        if (is_kept) expected.chunk_checksums.push_back(directory.chunk_checksums.back());
      }
    }
    const SectionDirectory decoded = SectionDirectory::Decode(directory.Encode()).value();
    ASSERT_EQ(ListFields(decoded.sections), ListFields(directory.sections));
    ASSERT_EQ(decoded.chunk_checksums, directory.chunk_checksums);
    const SectionDirectory remaining = decoded.DropSlots(dropped_slots);
    ASSERT_EQ(ListFields(remaining.sections), ListFields(expected.sections));
    ASSERT_EQ(remaining.chunk_checksums, expected.chunk_checksums);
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
