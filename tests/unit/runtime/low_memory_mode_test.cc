#include "runtime/async/low_memory_mode.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <cstdlib>
#include <iostream>
#include <string>
#include <thread>
#include <vector>

#include "runtime/async/buffer.h"
#include "runtime/async/memory_pool_capacity.h"

namespace pinkv {
namespace {

constexpr size_t kBurstBytes = 16 * kMiB;

// Includes the free memory that the allocator holds.
size_t GetHeapBytes() {
  const struct mallinfo2 statistics = mallinfo2();
  return statistics.arena + statistics.hblkhd;
}

// The blocks that it adds to `retained_blocks` keep the heap from shrinking at its end.
void AllocateAndFreeBurst(size_t buffer_bytes, std::vector<std::string>& retained_blocks) {
  LimitMemoryPool(0);
  std::vector<Buffer> buffers(kBurstBytes / buffer_bytes);
  for (Buffer& buffer : buffers) buffer = Buffer::Allocate(buffer_bytes);
  retained_blocks.insert(retained_blocks.end(), 8, std::string(100 * kKiB, 'x'));
}

[[noreturn]] void ExitWithHeapCheck(size_t limit_bytes) {
  const size_t heap_bytes = GetHeapBytes();
  std::cerr << "heap_bytes=" << heap_bytes << " limit_bytes=" << limit_bytes << '\n';
  std::_Exit(heap_bytes <= limit_bytes ? 0 : 1);
}

// The mode cannot be disabled, so each test runs in a new process.
class LowMemoryModeDeathTest : public testing::Test {
 protected:
  void SetUp() override {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
    GTEST_SKIP() << "the sanitizer replaces the allocator";
#endif
    GTEST_FLAG_SET(death_test_style, "threadsafe");
  }

  std::vector<std::string> retained_blocks_;
};

TEST_F(LowMemoryModeDeathTest, FreedTransferBuffersReturnToTheKernel) {
  const auto run_bursts = [this] {
    EnableLowMemoryMode();
    const size_t initial_bytes = GetHeapBytes();
    for (const size_t size : {kMiB, 256 * kKiB}) AllocateAndFreeBurst(size, retained_blocks_);
    ExitWithHeapCheck(initial_bytes + kBurstBytes / 4);
  };
  EXPECT_EXIT(run_bursts(), testing::ExitedWithCode(0), "");
}

TEST_F(LowMemoryModeDeathTest, AnotherThreadReusesFreedMemory) {
  const auto run_bursts = [this] {
    EnableLowMemoryMode();
    const size_t initial_bytes = GetHeapBytes();
    AllocateAndFreeBurst(32 * kKiB, retained_blocks_);
    std::thread([this] { AllocateAndFreeBurst(32 * kKiB, retained_blocks_); }).join();
    ExitWithHeapCheck(initial_bytes + kBurstBytes / 2 * 3);
  };
  EXPECT_EXIT(run_bursts(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace pinkv
