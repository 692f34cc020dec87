#include "runtime/async/buffer.h"

#include <gtest/gtest.h>

#include <cstring>

#include "simulation/environment/seeded_random.h"

namespace pinkv {
namespace {

TEST(BufferTest, RecycledBuffersAreAlignedAndDoNotOverlap) {
  SeededRandom random(1);
  std::vector<Buffer> buffers(100);
  for (int round = 0; round < 5000; ++round) {
    const size_t index = random.DrawBelow(buffers.size());
    const auto fill_byte = static_cast<char>(index);
    Buffer& buffer = buffers[index];
    ASSERT_EQ(buffer.view().find_first_not_of(fill_byte), std::string_view::npos);
    buffer = Buffer::Allocate(random.DrawBelow(2 * kMiB) >> random.DrawBelow(20));
    ASSERT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % kBlockSize, 0);
    std::memset(buffer.data(), fill_byte, buffer.size());
  }
}

}  // namespace
}  // namespace pinkv
