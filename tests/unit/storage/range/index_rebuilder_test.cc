#include "storage/range/index_rebuilder.h"

#include <gtest/gtest.h>

#include "storage/range/run_loader.h"
#include "unit/storage/range/range_harness.h"

namespace pinkv {
namespace {

// The runs have several groups per section, large blocks, long members, removals and both filters.
TEST(IndexRebuilderTest, RebuildsEveryIndexOfVariedRuns) {
  Simulation simulation(1);
  RangeHarness harness(simulation, "copy", 64 * kMiB);
  const auto add_collection = [&](uint64_t id) {
    return *harness.live_collections.insert({SlotId{1}, CollectionId{id}}).first;
  };
  for (int index = 0; index < 20'000; ++index) {
    harness.ApplyScore(add_collection(1), fmt::format("{:50}", index), std::nullopt, index);
  }
  for (uint64_t id = 1000; id < 1300; ++id) {
    const std::string member(id % 50 == 0 ? 10'000 : id % 7, 'x');
    harness.ApplyScore(add_collection(id << 40), member, std::nullopt, 1);
  }
  harness.TakeCheckpoint();
  for (int index = 0; index < 600; ++index) {
    harness.ApplyScore(add_collection(1), fmt::format("{:50}", index), index,
                       index % 2 == 0 ? std::optional(0.5) : std::nullopt);
  }
  const auto runs = harness.RunChecked(range::LoadRuns(harness.machine, harness.TakeCheckpoint()));

  size_t group_count = 0;
  for (const range::RunRef& run : runs) {
    for (const auto& group : run->parts().front()->groups) {
      SimulatedDisk& disk = harness.machine.disk();
      const std::string& path = group->file->data_file()->path();
      const uint64_t begin = group->file_offset + group->GetDataSize();
      const uint64_t end = begin + group->index_size;
      const std::string expected = disk.ReadFile(path)->substr(begin, end - begin);
      const auto flip_bits = [&] {
        for (const uint64_t offset : {begin, begin + 1, end - 20, end - 1})
          disk.FlipBit(path, offset);
      };
      flip_bits();
      const std::string rebuilt = harness.Run(range::RebuildGroupIndex(
          harness.machine, group->file, *group->file->sections().begin(), begin, end));
      EXPECT_TRUE(rebuilt == expected) << "group " << group_count;
      flip_bits();
      ++group_count;
    }
  }
  EXPECT_GE(group_count, 4);
}

}  // namespace
}  // namespace pinkv
