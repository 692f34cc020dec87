#include "storage/range/block_cache.h"

#include <algorithm>
#include <utility>

#include "storage/range/block.h"

namespace pinkv::range {
namespace {

constexpr size_t kFrameBytes = kTargetBlockBytes + kCacheLineBytes;
constexpr size_t kFramesPerPage = kHugePageBytes / kFrameBytes;
// A smaller cache stays on the heap, so that its last huge page cannot dominate its size.
constexpr size_t kMinUsedBytesForFrames = 4 * kHugePageBytes;
constexpr size_t kMaxSpareBytes = kCacheLineBytes;

}  // namespace

BlockCache::Handle::Handle(Handle&& other) noexcept
    : header_(std::exchange(other.header_, nullptr)) {
  if (header_ != nullptr) header_->handle = this;
}

void BlockCache::Handle::EvictUnlessPinned() {
  if (header_ != nullptr && header_->pin_count == 0) Evict();
}

void BlockCache::Handle::Evict() {
  if (header_ != nullptr) header_->cache->Free(header_);
  header_ = nullptr;
}

BlockCache::~BlockCache() {
  while (!clock_.empty()) clock_.front().handle->Evict();
}

void BlockCache::Insert(Handle& handle, std::string_view bytes) {
  if (handle.is_cached()) return;
  const size_t size = sizeof(Header) + bytes.size();
  const bool is_frame =
      used_bytes_ >= kMinUsedBytesForFrames && size <= kFrameBytes && size >= kFrameBytes * 7 / 8;
  size_t allocation_size = is_frame ? kFrameBytes : size;
  void* memory = nullptr;
  // A full cache on the heap passes its next victim's memory on, if that is about as large.
  if (!is_frame && !clock_.empty() && used_bytes_ + size > capacity_bytes_) {
    Header& victim = clock_.front();
    if (!victim.is_frame && victim.pin_count == 0 && victim.use_count <= 0 &&
        victim.allocation_size >= size && victim.allocation_size <= size + kMaxSpareBytes) {
      allocation_size = victim.allocation_size;
      victim.handle->header_ = nullptr;
      Unlink(victim);
      memory = &victim;
    }
  }
  if (void* frame = EvictFor(allocation_size, /*needs_frame=*/is_frame)) memory = frame;
  if (memory == nullptr) memory = is_frame ? AllocateFrame() : ::operator new(allocation_size);
  auto* header = new (memory) Header;
  header->is_frame = is_frame;
  header->cache = this;
  header->handle = &handle;
  header->allocation_size = static_cast<uint32_t>(allocation_size);
  std::copy(bytes.begin(), bytes.end(), header->bytes());
  handle.header_ = header;
  clock_.push_back(*header);
  ++block_count_;
  used_bytes_ += allocation_size;
}

void BlockCache::SetCapacity(uint64_t capacity_bytes) {
  capacity_bytes_ = capacity_bytes;
  EvictFor(0);
}

void* BlockCache::EvictFor(uint64_t incoming_bytes, bool needs_frame) {
  // Bounds the time of one eviction when every block is referenced.
  constexpr size_t kMaxSecondChances = 64;
  size_t skipped_count = 0;
  while (used_bytes_ + incoming_bytes > capacity_bytes_ && skipped_count < 2 * block_count_) {
    Header& header = clock_.front();
    const bool was_referenced = header.use_count > 0;
    if (was_referenced) --header.use_count;
    if (header.pin_count > 0 || (was_referenced && skipped_count < kMaxSecondChances)) {
      clock_.pop_front();
      clock_.push_back(header);
      ++skipped_count;
    } else if (needs_frame && header.is_frame && used_bytes_ <= capacity_bytes_) {
      header.handle->header_ = nullptr;
      Unlink(header);
      // The next eviction starts there.
      if (!clock_.empty()) __builtin_prefetch(&clock_.front());
      return &header;
    } else {
      header.handle->Evict();
      skipped_count = 0;
    }
  }
  // Unused pages are kept within the capacity, because the kernel zeroes each new one.
  const uint64_t heap_bytes = used_bytes_ - frame_count_ * kFrameBytes;
  while (pages_.size() * kFramesPerPage >= frame_count_ + kFramesPerPage + (incoming_bytes > 0) &&
         heap_bytes + pages_.size() * kHugePageBytes > capacity_bytes_) {
    pages_.pop_back();
  }
  return nullptr;
}

char* BlockCache::GetFrame(size_t frame_index) const {
  return pages_[frame_index / kFramesPerPage].data() + frame_index % kFramesPerPage * kFrameBytes;
}

char* BlockCache::AllocateFrame() {
  if (frame_count_ == pages_.size() * kFramesPerPage) pages_.emplace_back(kHugePageBytes);
  return GetFrame(frame_count_++);
}

void BlockCache::Unlink(Header& header) {
  used_bytes_ -= header.allocation_size;
  --block_count_;
  header.unlink();
}

void BlockCache::Free(Header* header) {
  Unlink(*header);
  if (!header->is_frame) return ::operator delete(header);
  auto* last = reinterpret_cast<Header*>(GetFrame(--frame_count_));
  if (last == header) return;
  *header = *last;  // Does not copy the list links.
  header->swap_nodes(*last);
  header->handle->header_ = header;
  std::memcpy(header->bytes(), last->bytes(), kFrameBytes - sizeof(Header));
}

}  // namespace pinkv::range
