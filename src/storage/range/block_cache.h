// Verified blocks in memory, with CLOCK eviction.
//
// A block index points directly at its cached blocks, so a hit needs no hash lookup. In a large
// cache, full blocks occupy a dense array of frames on huge pages; an eviction moves the last frame
// into the gap. A lookup evicts nothing, so a view of a block is valid until its reader suspends.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/memory_block.h"
#include "runtime/async/executor.h"

namespace pinkv::range {

class BlockCache {
  struct Header;

 public:
  // Owns one block's cached copy, if there is one. It may outlive the cache.
  class Handle {
   public:
    Handle() = default;
    Handle(Handle&& other) noexcept;
    ~Handle() { Evict(); }

    bool is_cached() const { return header_ != nullptr; }
    // These require is_cached().
    const char* GetBytes() const { return header_->bytes(); }
    void MarkReferenced() const {
      if (header_->use_count < kMaxUseCount) ++header_->use_count;
    }
    void PrefetchHeader() const { __builtin_prefetch(&header_->use_count); }
    // A pinned block stays cached, even beyond the capacity. Both require is_cached().
    void Pin() { ++header_->pin_count; }
    void Unpin() { --header_->pin_count; }
    void EvictUnlessPinned();

   private:
    friend class BlockCache;

    void Evict();

    Header* header_ = nullptr;
  };

  BlockCache() = default;
  BlockCache(const BlockCache&) = delete;
  BlockCache& operator=(const BlockCache&) = delete;
  ~BlockCache();

  // Copies `bytes` unless `handle` is cached already. Evicts other blocks to stay within capacity.
  void Insert(Handle& handle, std::string_view bytes);
  void SetCapacity(uint64_t capacity_bytes);
  // Returns to the capacity after blocks were unpinned.
  void EvictExcess() { EvictFor(0); }

  uint64_t capacity_bytes() const { return capacity_bytes_; }
  uint64_t used_bytes() const { return used_bytes_; }

 private:
  static constexpr int8_t kMaxUseCount = 3;

  // Followed in memory by the block.
  struct Header : IntrusiveListHook {
    char* bytes() { return reinterpret_cast<char*>(this + 1); }

    BlockCache* cache = nullptr;
    Handle* handle = nullptr;
    uint32_t allocation_size = 0;
    uint32_t pin_count = 0;
    // Each pass of the clock takes one. The use for which the block was read does not count.
    int8_t use_count = -1;
    bool is_frame = false;
  };

  // If it `needs_frame`, may return that of an evicted block. Otherwise returns null.
  void* EvictFor(uint64_t incoming_bytes, bool needs_frame = false);
  char* GetFrame(size_t frame_index) const;
  char* AllocateFrame();
  void Unlink(Header& header);
  void Free(Header* header);

  IntrusiveList<Header> clock_;
  std::vector<MemoryBlock> pages_;
  size_t frame_count_ = 0;
  size_t block_count_ = 0;
  uint64_t capacity_bytes_ = 0;
  uint64_t used_bytes_ = 0;
};

}  // namespace pinkv::range
