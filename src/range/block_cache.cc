#include "range/block_cache.h"

#include <algorithm>
#include <utility>

namespace pinkv::range {

BlockCache::Handle::Handle(Handle&& other) noexcept
    : header_(std::exchange(other.header_, nullptr)) {
  if (header_ != nullptr) header_->handle = this;
}

void BlockCache::Handle::EvictUnlessPinned() {
  if (header_ != nullptr && header_->pin_count == 0) Evict();
}

void BlockCache::Handle::Evict() {
  if (header_ == nullptr) return;
  header_->cache->used_bytes_ -= header_->allocation_size;
  --header_->cache->block_count_;
  header_->~Header();
  ::operator delete(std::exchange(header_, nullptr));
}

BlockCache::~BlockCache() {
  while (!clock_.empty()) clock_.front().handle->Evict();
}

void BlockCache::Insert(Handle& handle, std::string_view bytes) {
  if (handle.is_cached()) return;
  const size_t allocation_size = sizeof(Header) + bytes.size();
  EvictFor(allocation_size);
  auto* header = new (::operator new(allocation_size)) Header;
  header->cache = this;
  header->handle = &handle;
  header->allocation_size = static_cast<uint32_t>(allocation_size);
  std::copy(bytes.begin(), bytes.end(), reinterpret_cast<char*>(header + 1));
  handle.header_ = header;
  clock_.push_back(*header);
  ++block_count_;
  used_bytes_ += allocation_size;
}

void BlockCache::SetCapacity(uint64_t capacity_bytes) {
  capacity_bytes_ = capacity_bytes;
  EvictFor(0);
}

void BlockCache::EvictFor(uint64_t incoming_bytes) {
  // Bounds the time of one eviction when every block is referenced.
  constexpr size_t kMaxSecondChances = 64;
  size_t skipped_count = 0;
  while (used_bytes_ + incoming_bytes > capacity_bytes_ && skipped_count < 2 * block_count_) {
    Header& header = clock_.front();
    const bool was_referenced = std::exchange(header.is_referenced, false);
    if (header.pin_count > 0 || (was_referenced && skipped_count < kMaxSecondChances)) {
      clock_.pop_front();
      clock_.push_back(header);
      ++skipped_count;
    } else {
      header.handle->Evict();
      skipped_count = 0;
    }
  }
}

}  // namespace pinkv::range
