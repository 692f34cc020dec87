#include "runtime/async/huge_page_buffers.h"

#include <gtest/gtest.h>

#include <cstring>
#include <set>
#include <thread>

#include "base/memory_block.h"
#include "runtime/async/buffer.h"
#include "simulation/environment/seeded_random.h"

namespace pinkv {
namespace {

TEST(HugePageBuffersTest, BuffersAreDisjointAndOutliveTheirThread) {
  std::vector<Buffer> buffers(20);
  const auto is_intact = [&](size_t index) {
    return buffers[index].view().find_first_not_of(static_cast<char>(index)) ==
           std::string_view::npos;
  };
  std::jthread([&] {
    EXPECT_EQ(AllocateOnHugePage(kMiB), nullptr);
    EnableHugePageBuffers();
    EXPECT_NE(AllocateOnHugePage(kMiB), nullptr);
    SeededRandom random(1);
    for (int round = 0; round < 500; ++round) {
      const size_t index = random.DrawBelow(buffers.size());
      ASSERT_TRUE(is_intact(index));
      buffers[index] = Buffer::Allocate(1 + random.DrawBelow(kMiB + 64 * kKiB));
      ASSERT_EQ(reinterpret_cast<uintptr_t>(buffers[index].data()) % kBlockSize, 0);
      std::memset(buffers[index].data(), static_cast<int>(index), buffers[index].size());
    }
  }).join();
  for (size_t index = 0; index < buffers.size(); ++index) EXPECT_TRUE(is_intact(index));
}

TEST(HugePageBuffersTest, ReleasedMemoryIsReused) {
  std::jthread([] {
    EnableHugePageBuffers();
    const std::shared_ptr<char> first_half = AllocateOnHugePage(kMiB);
    std::set<char*> addresses;
    for (int round = 0; round < 100; ++round) addresses.insert(AllocateOnHugePage(kMiB).get());
    EXPECT_EQ(addresses, std::set{first_half.get() + kMiB});
  }).join();
}

}  // namespace
}  // namespace pinkv
