#include "base/memory_block.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/huge_page_retention.h"

namespace pinkv {
namespace {

std::vector<MemoryBlock> AllocatePages() {
  std::vector<MemoryBlock> pages(10);
  for (MemoryBlock& page : pages) page = MemoryBlock(kHugePageBytes);
  return pages;
}

// A page that went back to the kernel reads as zero.
char& GetMarker(MemoryBlock& page) { return page.data()[kMiB]; }

TEST(MemoryBlockTest, RetentionKeepsPagesUntilTheRefillAfterIt) {
  {
    const HugePageRetention retention;
    for (MemoryBlock& page : AllocatePages()) ++GetMarker(page);
    RefillHugePageReserve(0);
    std::vector<MemoryBlock> pages = AllocatePages();
    EXPECT_EQ(std::ranges::count(pages, 1, GetMarker), 4);
  }
  RefillHugePageReserve(0);
  std::vector<MemoryBlock> pages = AllocatePages();
  EXPECT_EQ(std::ranges::count(pages, 0, GetMarker), 10);
}

TEST(MemoryBlockTest, ReserveRetainsFreedPagesUpToItsCapacity) {
  RefillHugePageReserve(4 * kHugePageBytes);
  for (MemoryBlock& page : AllocatePages()) ++GetMarker(page);
  RefillHugePageReserve(0);

  std::vector<MemoryBlock> pages = AllocatePages();
  EXPECT_EQ(std::ranges::count(pages, 1, GetMarker), 4);
  EXPECT_EQ(std::ranges::count(pages, 0, GetMarker), 6);
}

}  // namespace
}  // namespace pinkv
