#include "runtime/posix/heap_collapser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <thread>

#include "base/memory_block.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kStepInterval = 50ms;
constexpr Duration kSettlingDuration = 3 * HeapCollapser::kMinDenseDuration;

class HeapCollapserTest : public testing::Test, public HeapCollapser::Memory {
 protected:
  std::vector<uintptr_t> ListFrames() override {
    std::vector<uintptr_t> frames;
    frames.reserve(resident_bytes_.size());
    for (const auto& [frame, byte_count] : resident_bytes_) frames.push_back(frame);
    return frames;
  }
  std::optional<size_t> CountResidentBytes(uintptr_t frame) override {
    ++examined_count_;
    if (!resident_bytes_.contains(frame)) return std::nullopt;
    return resident_bytes_[frame];
  }
  void CollapseFrame(uintptr_t frame) override {
    collapsed_frames_.push_back(frame);
    collapse_times_.push_back(now_);
    if (!refuses_collapse_) resident_bytes_[frame] = kHugePageBytes;
  }

  void RunFor(Duration duration, bool may_collapse = true) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += kStepInterval) {
      collapser_.RunStep(now_, may_collapse);
    }
  }

  std::map<uintptr_t, size_t> resident_bytes_;
  bool refuses_collapse_ = false;
  std::vector<uintptr_t> collapsed_frames_;
  std::vector<MonotonicTime> collapse_times_;
  size_t examined_count_ = 0;
  MonotonicTime now_{1s};
  HeapCollapser collapser_{*this};
};

TEST_F(HeapCollapserTest, CollapsesEachDenseFrameOnce) {
  resident_bytes_ = {{1, kHugePageBytes}, {2, kHugePageBytes / 2}, {3, kHugePageBytes / 4 * 3}};
  RunFor(1min);
  EXPECT_THAT(collapsed_frames_, ElementsAre(1, 3));
  EXPECT_EQ(collapser_.CountAbsentBytes(), kHugePageBytes / 2);
}

TEST_F(HeapCollapserTest, SkipsTheFramesOfAShortBurst) {
  for (int burst = 0; burst < 10; ++burst) {
    resident_bytes_[1] = kHugePageBytes;
    RunFor(HeapCollapser::kMinDenseDuration - 1s);
    resident_bytes_[1] = 0;
    RunFor(HeapCollapser::kMinDenseDuration);
  }
  EXPECT_THAT(collapsed_frames_, IsEmpty());
}

TEST_F(HeapCollapserTest, WaitsWhileMemoryIsShort) {
  resident_bytes_[1] = kHugePageBytes;
  RunFor(1min, /*may_collapse=*/false);
  EXPECT_THAT(collapsed_frames_, IsEmpty());
  RunFor(kSettlingDuration);
  EXPECT_THAT(collapsed_frames_, ElementsAre(1));
}

TEST_F(HeapCollapserTest, SpacesCollapsesAndBoundsEachStep) {
  constexpr size_t kFrameCount = 500;
  for (uintptr_t frame = 0; frame < kFrameCount; ++frame) resident_bytes_[frame] = kHugePageBytes;
  RunFor(kStepInterval);
  EXPECT_LT(examined_count_, kFrameCount / 4);
  RunFor(kSettlingDuration + kFrameCount * HeapCollapser::kCollapseInterval);
  ASSERT_EQ(collapsed_frames_.size(), kFrameCount);
  for (size_t index = 1; index < kFrameCount; ++index) {
    EXPECT_GE(collapse_times_[index] - collapse_times_[index - 1],
              HeapCollapser::kCollapseInterval);
  }
}

TEST_F(HeapCollapserTest, CollapsesASplitFrameAgain) {
  resident_bytes_[1] = kHugePageBytes;
  RunFor(kSettlingDuration);
  resident_bytes_[1] -= 4 * kKiB;
  RunFor(kSettlingDuration);
  EXPECT_THAT(collapsed_frames_, ElementsAre(1, 1));
  // The pages that a trim frees may be in use again before the next pass.
  collapser_.RecordTrim();
  RunFor(kSettlingDuration);
  EXPECT_THAT(collapsed_frames_, ElementsAre(1, 1, 1));
}

TEST_F(HeapCollapserTest, DoesNotRepeatARefusedCollapse) {
  refuses_collapse_ = true;
  resident_bytes_[1] = kHugePageBytes - 64 * kKiB;
  RunFor(1min);
  EXPECT_THAT(collapsed_frames_, ElementsAre(1));
}

TEST_F(HeapCollapserTest, ForgetsUnmappedFrames) {
  resident_bytes_[1] = 0;
  RunFor(kSettlingDuration);
  EXPECT_EQ(collapser_.CountAbsentBytes(), kHugePageBytes);
  resident_bytes_.clear();
  RunFor(kSettlingDuration);
  EXPECT_EQ(collapser_.CountAbsentBytes(), 0U);
}

TEST(ProcessMemoryTest, ListsTheHeapOfEachArenaAndKeepsItsContent) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "the sanitizer replaces the allocator";
#endif
  const auto check_heap = [] {
    HeapCollapser::Memory& memory = HeapCollapser::GetProcessMemory();
    const std::string content(4 * kKiB, 'x');
    const std::vector<std::string> blocks(16 * kHugePageBytes / content.size(), content);
    const std::vector<uintptr_t> frames = memory.ListFrames();
    const auto listed_count = std::ranges::count_if(blocks, [&](const std::string& block) {
      return std::ranges::binary_search(
          frames, AlignDown(reinterpret_cast<uintptr_t>(block.data()), kHugePageBytes));
    });
    EXPECT_GT(listed_count, std::ssize(blocks) / 2);
    size_t resident_bytes = 0;
    for (const uintptr_t frame : frames) {
      resident_bytes += memory.CountResidentBytes(frame).value_or(0);
      memory.CollapseFrame(frame);
    }
    EXPECT_GE(resident_bytes, listed_count * content.size());
    EXPECT_EQ(std::ranges::count(blocks, content), std::ssize(blocks));
  };
  check_heap();
  std::thread(check_heap).join();
}

}  // namespace
}  // namespace pinkv
