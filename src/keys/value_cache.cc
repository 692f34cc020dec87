#include "keys/value_cache.h"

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
// The probation queue keeps this fraction of the capacity, and whatever the main queue leaves.
constexpr uint64_t kProbationDivisor = 8;
constexpr uint64_t kBytesPerHistoryEntry = 512;

struct ItemHeader {
  KeyDigest digest;
  uint32_t key_size;
  uint32_t value_size;
  uint32_t item_size;  // Exceeds ComputeItemSize if the value has shrunk.
};
static_assert(sizeof(ItemHeader) <= kItemAlignment);

size_t ComputeItemSize(size_t key_size, size_t value_size) {
  return AlignUp(sizeof(ItemHeader) + key_size + value_size, kItemAlignment);
}

size_t GetChunkIndex(ValueCache::Position position) { return position / kPositionsPerChunk; }
size_t GetOffset(ValueCache::Position position) {
  return position % kPositionsPerChunk * kItemAlignment;
}

uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace

std::optional<ValueCache::Item> ValueCache::Find(Position position, const KeyDigest& digest) const {
  const std::string_view bytes = FindItemBytes(position, digest);
  if (bytes.empty()) return std::nullopt;
  ByteReader reader(bytes);
  const auto header = reader.ReadFixed<ItemHeader>();
  return Item{reader.ReadBytes(header.key_size), reader.ReadBytes(header.value_size),
              IsNearEviction(chunks_[GetChunkIndex(position)])};
}

std::string_view ValueCache::FindItemBytes(Position position, const KeyDigest& digest) const {
  const Chunk& chunk = chunks_[GetChunkIndex(position)];
  const size_t offset = GetOffset(position);
  if (offset >= chunk.used_bytes) return {};
  const auto header = LoadFixed<ItemHeader>(chunk.memory.data() + offset);
  if (header.digest != digest || header.item_size > chunk.used_bytes - offset) return {};
  return {chunk.memory.data() + offset, header.item_size};
}

void ValueCache::Prefetch(Position position, size_t record_size) const {
  const Chunk& chunk = chunks_[GetChunkIndex(position)];
  if (GetOffset(position) >= chunk.used_bytes) return;
  const size_t size = std::min(record_size + kCacheLineBytes, kMaxPrefetchedBytes);
  PrefetchMemory(chunk.memory.data() + GetOffset(position), 0, static_cast<ptrdiff_t>(size));
}

ValueCache::Position ValueCache::Store(Position previous, const KeyDigest& digest,
                                       std::string_view key, std::string_view value) {
  const size_t previous_size = FindItemBytes(previous, digest).size();
  const Chunk& previous_chunk = chunks_[GetChunkIndex(previous)];
  size_t size = ComputeItemSize(key.size(), value.size());
  Position position = previous;
  if (previous_size == 0) {
    position = AllocateItem(RecordNewItem(digest) ? main_ : probation_, size);
  } else if (IsNearEviction(previous_chunk)) {
    position = AllocateItem(main_, size);
  } else if (size > previous_size || size < previous_size / 4) {
    position = AllocateItem(previous_chunk.is_main ? main_ : probation_, size);
  } else {
    size = previous_size;
  }
  if (position == 0) return 0;

  char* output = chunks_[GetChunkIndex(position)].memory.data() + GetOffset(position);
  StoreFixed(output, ItemHeader{digest, static_cast<uint32_t>(key.size()),
                                static_cast<uint32_t>(value.size()), static_cast<uint32_t>(size)});
  output = std::copy_n(key.begin(), key.size(), output + sizeof(ItemHeader));
  std::copy_n(value.begin(), value.size(), output);
  return position;
}

void ValueCache::SetCapacity(uint64_t capacity_bytes) {
  capacity_bytes_ = std::min(capacity_bytes, kMaxChunkCount * kHugePageBytes);
  while (memory_bytes() > capacity_bytes_) EvictChunk(0);
  UpdateEvictionThresholds();
}

bool ValueCache::RecordNewItem(const KeyDigest& digest) {
  if (history_.empty()) return false;
  const auto fingerprint = static_cast<uint16_t>(digest.words[2]);
  uint16_t& entry = history_[digest.words[1] * history_.size() >> 32];
  return std::exchange(entry, fingerprint) == fingerprint;
}

ValueCache::Position ValueCache::AllocateItem(Queue& queue, size_t item_size) {
  if (const Chunk& newest = chunks_[queue.newest_index];
      newest.used_bytes + item_size > newest.memory.size() && !StartChunk(queue, item_size)) {
    return 0;
  }
  Chunk& chunk = chunks_[queue.newest_index];
  const size_t offset = std::exchange(chunk.used_bytes, chunk.used_bytes + item_size);
  // The padding must not preserve part of an evicted item's header.
  std::memset(chunk.memory.data() + chunk.used_bytes - kItemAlignment, 0, kItemAlignment);
  return queue.newest_index * kPositionsPerChunk + offset / kItemAlignment;
}

bool ValueCache::StartChunk(Queue& queue, size_t item_size) {
  const uint64_t max_size = std::bit_floor(capacity_bytes_ / kProbationDivisor);
  if (item_size > max_size) return false;
  // Chunk sizes double up to a huge page, so that an idle copy uses little memory.
  const uint64_t regular_size =
      std::clamp(std::bit_floor(memory_bytes()), kFirstChunkBytes, kHugePageBytes);
  // With two chunks on probation, the newest items survive the start of another chunk.
  const uint64_t size = std::max(std::min(regular_size, max_size / 2), item_size);

  const bool is_main = &queue == &main_;
  MemoryBlock memory;
  while (memory_bytes() + size > capacity_bytes_ ||
         chunks_.size() - free_indexes_.size() > kMaxChunkCount) {
    memory = EvictChunk(is_main ? 0 : size);
  }
  if (memory.size() != size) memory = MemoryBlock(size);
  if (free_indexes_.empty()) {
    free_indexes_.push_back(chunks_.size());
    chunks_.emplace_back();
  }
  queue.newest_index = queue.chunk_indexes.emplace_back(free_indexes_.back());
  free_indexes_.pop_back();
  chunks_[queue.newest_index] = {
      .memory = std::move(memory), .queue_offset = queue.end_offset, .is_main = is_main};
  queue.end_offset += size;
  UpdateEvictionThresholds();
  return true;
}

MemoryBlock ValueCache::EvictChunk(uint64_t added_probation_bytes) {
  const bool is_probation_full =
      probation_.size_bytes() > 0 &&
      probation_.size_bytes() + added_probation_bytes > capacity_bytes_ / kProbationDivisor;
  Queue& queue = is_probation_full || main_.size_bytes() == 0 ? probation_ : main_;
  Chunk chunk = std::exchange(chunks_[queue.chunk_indexes.front()], {});
  free_indexes_.push_back(queue.chunk_indexes.front());
  queue.chunk_indexes.pop_front();
  if (queue.chunk_indexes.empty()) queue.newest_index = 0;
  queue.begin_offset += chunk.memory.size();

  // Resizing clears the history, so it does not follow small changes of the capacity.
  const size_t entry_count = capacity_bytes_ / kBytesPerHistoryEntry;
  if (history_.size() < entry_count / 2 || history_.size() > 2 * entry_count) {
    history_ = std::vector<uint16_t>(entry_count);
  }
  return std::move(chunk.memory);
}

// An item is near eviction if its queue can take less than a fraction of its size before that.
void ValueCache::UpdateEvictionThresholds() {
  const uint64_t probation_bytes = probation_.size_bytes();
  const uint64_t free_bytes = capacity_bytes_ - memory_bytes();
  const uint64_t lent_bytes =
      SubtractSaturating(probation_bytes, capacity_bytes_ / kProbationDivisor);
  probation_.near_eviction_end =
      probation_.begin_offset + SubtractSaturating(probation_bytes / 2, free_bytes);
  main_.near_eviction_end =
      main_.begin_offset + SubtractSaturating(main_.size_bytes() / 3, free_bytes + lent_bytes);
}

}  // namespace pinkv
