// Bump allocation from huge pages, which are kept for reuse.
#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "base/memory_block.h"

namespace pinkv {

class BlockArena {
 public:
  // Invalidates all allocations. About `expected_bytes` will follow; few take no huge page.
  void Reset(size_t expected_bytes) {
    block_bytes_ = std::max(block_bytes_, std::min(expected_bytes, kHugePageBytes));
    used_block_count_ = 0;
    free_memory_ = {};
  }

  // Uninitialized memory. It is aligned for any type whose alignment divides every earlier `size`.
  char* Allocate(size_t size) {
    if (size > free_memory_.size()) {
      if (used_block_count_ == blocks_.size()) blocks_.emplace_back();
      MemoryBlock& block = blocks_[used_block_count_++];
      const size_t block_size = std::max(size, block_bytes_);
      if (block.size() != block_size) block = MemoryBlock(block_size);
      free_memory_ = {block.data(), block_size};
    }
    return std::exchange(free_memory_, free_memory_.subspan(size)).data();
  }

 private:
  std::vector<MemoryBlock> blocks_;
  size_t block_bytes_ = 0;
  size_t used_block_count_ = 0;
  std::span<char> free_memory_;
};

}  // namespace pinkv
