#include "runtime/posix/heap_collapser.h"

#include <linux/mman.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

#include "base/memory_block.h"
#include "runtime/async/low_memory_mode.h"

namespace pinkv {
namespace {

constexpr Duration kMinPassInterval = 2s;
constexpr size_t kFramesPerStep = 64;
constexpr size_t kMaxAbsentBytes = kHugePageBytes / 4;
// Each heap of an arena other than the main one starts at a multiple of this.
constexpr uintptr_t kArenaHeapAlignment = 64 * kMiB;

// NOLINTBEGIN(performance-no-int-to-ptr): the kernel lists addresses as integers.
class ProcessMemory final : public HeapCollapser::Memory {
 public:
  std::vector<uintptr_t> ListFrames() override {
    std::vector<uintptr_t> frames;
    std::ifstream maps("/proc/self/maps");
    for (std::string line; std::getline(maps, line);) {
      uintptr_t begin = 0;
      uintptr_t end = 0;
      char dash = 0;
      std::string permissions;
      std::string ignored;
      std::string name;
      std::istringstream(line) >> std::hex >> begin >> dash >> end >> permissions >> ignored >>
          ignored >> ignored >> name;
      const bool is_arena_heap = name.empty() && begin % kArenaHeapAlignment == 0;
      if (permissions != "rw-p" || (name != "[heap]" && !is_arena_heap)) continue;
      for (uintptr_t frame = AlignUp(begin, kHugePageBytes); frame + kHugePageBytes <= end;
           frame += kHugePageBytes) {
        frames.push_back(frame);
      }
    }
    return frames;
  }

  std::optional<size_t> CountResidentBytes(uintptr_t frame) override {
    std::vector<unsigned char> states(kHugePageBytes / getpagesize());
    if (mincore(reinterpret_cast<void*>(frame), kHugePageBytes, states.data()) != 0) {
      return std::nullopt;
    }
    return std::ranges::count_if(states, [](unsigned char state) { return (state & 1) != 0; }) *
           getpagesize();
  }

  // It keeps the content of whatever is mapped there by now.
  void CollapseFrame(uintptr_t frame) override {
    madvise(reinterpret_cast<void*>(frame), kHugePageBytes, MADV_COLLAPSE);
  }
};
// NOLINTEND(performance-no-int-to-ptr)

}  // namespace

uint64_t GetUntrimmedExcessBytes() { return IsLowMemoryModeEnabled() ? 0 : 4 * kMiB; }

HeapCollapser::Memory& HeapCollapser::GetProcessMemory() {
  static ProcessMemory memory;
  return memory;
}

void HeapCollapser::RunStep(MonotonicTime now, bool may_collapse) {
  if (frames_.lower_bound(next_address_) == frames_.end()) {
    if (now < next_pass_time_) return;
    BeginPass(now);
  }
  auto next = frames_.lower_bound(next_address_);
  for (size_t count = 0; count < kFramesPerStep && next != frames_.end(); ++count, ++next) {
    auto& [address, frame] = *next;
    const size_t absent_bytes =
        kHugePageBytes - memory_.CountResidentBytes(address).value_or(size_t{0});
    // A huge page is resident as a whole, so a frame that loses a page has been split.
    if (absent_bytes > frame.absent_bytes || absent_bytes > kMaxAbsentBytes) frame = {};
    frame.absent_bytes = absent_bytes;
    if (absent_bytes > kMaxAbsentBytes) continue;
    frame.dense_since = frame.dense_since.value_or(now);
    if (frame.is_collapsed || !may_collapse || now - *frame.dense_since < kMinDenseDuration) {
      continue;
    }
    if (now < next_collapse_time_) break;
    memory_.CollapseFrame(address);
    frame.is_collapsed = true;
    frame.absent_bytes = kHugePageBytes - memory_.CountResidentBytes(address).value_or(size_t{0});
    next_collapse_time_ = now + kCollapseInterval;
  }
  next_address_ = next == frames_.end() ? UINTPTR_MAX : next->first;
}

void HeapCollapser::BeginPass(MonotonicTime now) {
  std::map<uintptr_t, Frame> previous_frames = std::exchange(frames_, {});
  for (const uintptr_t address : memory_.ListFrames()) frames_[address] = previous_frames[address];
  next_address_ = 0;
  next_pass_time_ = now + kMinPassInterval;
}

uint64_t HeapCollapser::CountAbsentBytes() const {
  uint64_t byte_count = 0;
  for (const auto& [address, frame] : frames_) byte_count += frame.absent_bytes;
  return byte_count;
}

}  // namespace pinkv
