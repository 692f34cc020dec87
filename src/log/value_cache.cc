#include "log/value_cache.h"

#include <algorithm>
#include <cstring>

#include "base/encoding.h"

namespace pinkv {
namespace {

constexpr size_t kItemAlignment = 32;
constexpr uint32_t kPositionsPerChunk = kHugePageBytes / kItemAlignment;
constexpr size_t kMaxChunkCount = (1 << 27) / kPositionsPerChunk - 1;
constexpr uint64_t kFirstChunkBytes = 64 * kKiB;
// The hardware prefetcher continues from there.
constexpr size_t kMaxPrefetchedBytes = 512;

struct ItemHeader {
  KeyDigest digest;
  uint32_t key_size;
  uint32_t value_size;
};
static_assert(sizeof(ItemHeader) <= kItemAlignment);

size_t ComputeItemSize(std::string_view key, std::string_view value) {
  return AlignUp(sizeof(ItemHeader) + key.size() + value.size(), kItemAlignment);
}

size_t GetChunkIndex(ValueCache::Position position) { return position / kPositionsPerChunk; }
size_t GetOffset(ValueCache::Position position) {
  return position % kPositionsPerChunk * kItemAlignment;
}

}  // namespace

std::optional<ValueCache::Item> ValueCache::Find(Position position, const KeyDigest& digest) const {
  const Chunk& chunk = chunks_[GetChunkIndex(position)];
  if (GetOffset(position) >= chunk.used_bytes) return std::nullopt;
  ByteReader reader(
      {chunk.memory.data() + GetOffset(position), chunk.used_bytes - GetOffset(position)});
  const auto header = reader.ReadFixed<ItemHeader>();
  const Item item{reader.ReadBytes(header.key_size), reader.ReadBytes(header.value_size),
                  queued_bytes_ - chunk.queue_end > capacity_bytes_ / 3 * 2};
  if (header.digest != digest || !reader.ok()) return std::nullopt;
  return item;
}

void ValueCache::Prefetch(Position position, size_t record_size) const {
  const Chunk& chunk = chunks_[GetChunkIndex(position)];
  if (GetOffset(position) >= chunk.used_bytes) return;
  const size_t size = std::min(record_size + kCacheLineBytes, kMaxPrefetchedBytes);
  PrefetchMemory(chunk.memory.data() + GetOffset(position), 0, static_cast<ptrdiff_t>(size));
}

ValueCache::Position ValueCache::Store(Position previous, const KeyDigest& digest,
                                       std::string_view key, std::string_view value) {
  const size_t size = ComputeItemSize(key, value);
  Position position = 0;
  // A hot key is overwritten. Examining an item in an older chunk would cost a CPU cache miss.
  if (GetChunkIndex(previous) == newest_index_) {
    const std::optional<Item> item = Find(previous, digest);
    if (item && ComputeItemSize(item->key, item->value) == size) position = previous;
  }
  if (position == 0) {
    const Chunk& newest = chunks_[newest_index_];
    if (newest.used_bytes + size > newest.memory.size() && !StartChunk(size)) return 0;
    size_t& used_bytes = chunks_[newest_index_].used_bytes;
    position = newest_index_ * kPositionsPerChunk + used_bytes / kItemAlignment;
    used_bytes += size;
  }

  char* output = chunks_[newest_index_].memory.data() + GetOffset(position);
  // The padding must not preserve part of an evicted item's header.
  std::memset(output + size - kItemAlignment, 0, kItemAlignment);
  StoreFixed(output, ItemHeader{digest, static_cast<uint32_t>(key.size()),
                                static_cast<uint32_t>(value.size())});
  output = std::copy_n(key.begin(), key.size(), output + sizeof(ItemHeader));
  std::copy_n(value.begin(), value.size(), output);
  return position;
}

void ValueCache::SetCapacity(uint64_t capacity_bytes) {
  capacity_bytes_ = std::min(capacity_bytes, kMaxChunkCount * kHugePageBytes);
  while (memory_bytes_ > capacity_bytes_) EvictChunk();
}

bool ValueCache::StartChunk(size_t item_size) {
  const uint64_t max_size = std::bit_floor(capacity_bytes_ / 8);
  if (item_size > max_size) return false;
  // Chunk sizes double up to a huge page, so that an idle copy uses little memory.
  const uint64_t regular_size =
      std::clamp(std::bit_floor(memory_bytes_), kFirstChunkBytes, kHugePageBytes);
  const uint64_t size = std::clamp(regular_size, item_size, max_size);

  MemoryBlock memory;
  while (memory_bytes_ + size > capacity_bytes_ || queue_.size() == kMaxChunkCount) {
    memory = EvictChunk();
  }
  if (memory.size() != size) memory = MemoryBlock(size);
  if (free_indexes_.empty()) {
    free_indexes_.push_back(chunks_.size());
    chunks_.emplace_back();
  }
  newest_index_ = queue_.emplace_back(free_indexes_.back());
  free_indexes_.pop_back();
  memory_bytes_ += size;
  queued_bytes_ += size;
  chunks_[newest_index_] = {.memory = std::move(memory), .queue_end = queued_bytes_};
  return true;
}

MemoryBlock ValueCache::EvictChunk() {
  Chunk chunk = std::exchange(chunks_[queue_.front()], {});
  free_indexes_.push_back(queue_.front());
  queue_.pop_front();
  if (queue_.empty()) newest_index_ = 0;
  memory_bytes_ -= chunk.memory.size();
  return std::move(chunk.memory);
}

}  // namespace pinkv
