#include "storage/keys/value_cache.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <utility>

namespace pinkv {
namespace {

constexpr size_t kItemAlignment = 32;
constexpr uint32_t kPositionsPerChunk = kHugePageBytes / kItemAlignment;
static_assert(kPositionsPerChunk > std::numeric_limits<AccessScore>::max());
constexpr size_t kMaxChunkCount = (1 << 27) / kPositionsPerChunk - 1;
constexpr uint64_t kFirstChunkBytes = 64 * kKiB;
// The hardware prefetcher continues from there.
constexpr size_t kMaxPrefetchedBytes = 512;

constexpr int kKeySizeBitCount = 17;
constexpr int kValueSizeBitCount = 27;
constexpr int kSpareBitCount = 12;
constexpr SlotId kNoSlot{UINT16_MAX};

// The probation queue keeps this fraction of the capacity, and whatever the main queue leaves.
constexpr uint64_t kProbationDivisor = 8;
// The threshold rises from the lowest to the highest priority between these shares of live bytes in
// the main queue. The garbage in the rest bounds how often the cleaner moves an item.
constexpr int64_t kMinOccupancyPercent = 78;
constexpr int64_t kMaxOccupancyPercent = 95;
// The capacity of a full cache varies by less than this percentage.
constexpr int64_t kUnderfillPercent = 6;
// Counts halve after this many accesses per cached item.
constexpr uint64_t kAccessesPerHalfLife = 32;
// A miss of a key with four recent accesses shows that outdated counts hold the threshold too high,
// so the counts halve once more whenever such misses add up to 1/16 of the capacity.
constexpr int kFrequentLevel = 2 * AccessClock::kUnitsPerDoubling;
constexpr uint64_t kFrequentMissWeight = 16;
// Every key is written once, also by a bulk load, so that counts as 1/16 of an access.
constexpr int kFirstWriteLevel = -4 * AccessClock::kUnitsPerDoubling;
// A value is overwritten in place unless it shrinks by more than this factor.
constexpr size_t kMaxShrinkFactor = 4;

constexpr uint64_t kCleanedBytesPerStoredByte = 8;
constexpr uint64_t kRejectedBytesPerAgedByte = 2;
// Copying a larger item would delay the request that triggered the cleaning.
constexpr size_t kMaxMovedBytes = kMiB;
constexpr uint64_t kCleaningStepBytes = 8 * kKiB;

constexpr size_t kScannedItemsPerStep = 2048;

constinit std::atomic<uint64_t> last_chunk_id = 0;

constexpr uint64_t kMinCostedBytes = 128;
constexpr uint64_t kMaxCostedBytes = 8 * kKiB;

// The logarithm of the size, in the units of an access level.
constexpr int ComputeSizeLevel(uint64_t item_size) {
  const uint64_t size = std::clamp(item_size, kMinCostedBytes, kMaxCostedBytes);
  const int exponent = static_cast<int>(std::bit_width(size)) - 1;
  const auto fraction = static_cast<int>(size * AccessClock::kUnitsPerDoubling >> exponent);
  return exponent * AccessClock::kUnitsPerDoubling + fraction;
}

constexpr int kMinPriority = AccessClock::kMinLevel - ComputeSizeLevel(kMaxCostedBytes);
constexpr int kMaxPriority = AccessClock::kMaxLevel - ComputeSizeLevel(kMinCostedBytes);
// The change of ValueCache::max_threshold_ in each step of the cleaner.
constexpr int64_t kThresholdStep = 2;

size_t GetChunkIndex(uint32_t position) { return position / kPositionsPerChunk; }
size_t GetOffset(uint32_t position) { return position % kPositionsPerChunk * kItemAlignment; }

}  // namespace

// The key and the value follow it.
struct ValueCache::ItemHeader {
  KeyDigest digest;
  SlotId slot;  // kNoSlot once no entry refers to the item.
  AccessScore score;
  uint64_t key_size : kKeySizeBitCount;
  uint64_t value_size : kValueSizeBitCount;
  uint64_t spare_unit_count : kSpareBitCount;  // Left by a value that has shrunk.
  uint64_t access_period : 8;                  // Of the last counted access.

  size_t GetNeededBytes() const {
    return AlignUp(sizeof(ItemHeader) + key_size + value_size, kItemAlignment);
  }
  size_t GetAllocatedBytes() const { return GetNeededBytes() + spare_unit_count * kItemAlignment; }
  Item GetItem() const {
    const char* key = reinterpret_cast<const char*>(this + 1);
    return {{key, key_size}, {key + key_size, value_size}};
  }
};

// ---- Lookups

ValueCache::ItemHeader* ValueCache::GetHeader(Position position) const {
  return reinterpret_cast<ItemHeader*>(chunks_[GetChunkIndex(position)].memory.data() +
                                       GetOffset(position));
}

ValueCache::ItemHeader* ValueCache::FindHeader(const KeyEntry& entry) const {
  static_assert(sizeof(ItemHeader) <= kItemAlignment);
  const Position position = entry.cache_position;
  if (GetOffset(position) >= chunks_[GetChunkIndex(position)].used_bytes) return nullptr;
  ItemHeader* header = GetHeader(position);
  return header->digest == entry.digest ? header : nullptr;
}

void ValueCache::Prefetch(const KeyEntry& entry) const {
  const Position position = entry.cache_position;
  if (GetOffset(position) >= chunks_[GetChunkIndex(position)].used_bytes) return;
  const size_t size =
      std::min(DecodeSizeClass(entry.size_class) + kCacheLineBytes, kMaxPrefetchedBytes);
  PrefetchMemory(GetHeader(position), 0, static_cast<ptrdiff_t>(size));
}

std::optional<ValueCache::Item> ValueCache::Find(const KeyEntry& entry) const {
  const ItemHeader* header = FindHeader(entry);
  return header ? std::optional(header->GetItem()) : std::nullopt;
}

std::optional<ValueCache::Item> ValueCache::Read(const KeyEntry& entry) {
  ItemHeader* header = FindHeader(entry);
  if (!header) return std::nullopt;
  written_bytes_since_read_ = 0;
  CountAccess(*header);
  return header->GetItem();
}

bool ValueCache::Scan(ScanCursor& cursor, ItemVisitor visit) const {
  for (size_t count = 0; count < kScannedItemsPerStep; ++count) {
    if (cursor.chunk_index >= chunks_.size()) {
      if (!cursor.is_first_pass) return false;
      cursor = {.is_first_pass = false};
      continue;
    }
    const Chunk& chunk = chunks_[cursor.chunk_index];
    if (std::exchange(cursor.chunk_id, chunk.id) != chunk.id) cursor.offset = 0;
    if (cursor.offset >= chunk.used_bytes) {
      ++cursor.chunk_index;
      continue;
    }
    const Position position =
        cursor.chunk_index * kPositionsPerChunk + cursor.offset / kItemAlignment;
    const ItemHeader& header = *GetHeader(position);
    cursor.offset += header.GetAllocatedBytes();
    const int level = clock_.GetLevel(header.score);
    if (header.slot == kNoSlot || (level >= kFrequentLevel) != cursor.is_first_pass) continue;
    const KeyEntry* entry = tables_.FindEntry(header.slot, header.digest);
    if (entry && entry->cache_position == position &&
        !visit(header.slot, header.GetItem(), level)) {
      break;
    }
  }
  return true;
}

// ---- Priorities

// A period has 1,024 accesses, or fewer in a cache below 16 MiB.
uint8_t ValueCache::GetAccessPeriod() const {
  return access_count_ >> std::min<uint64_t>(std::bit_width(capacity_bytes_ / (32 * kKiB)), 10);
}

// One request may load, read and write an item, so accesses in adjacent periods count once.
void ValueCache::CountAccess(ItemHeader& header) {
  ++access_count_;
  const uint8_t period = GetAccessPeriod();
  if (static_cast<uint8_t>(period - header.access_period) <= 1) return;
  header.access_period = period;
  header.score = clock_.AddAccess(header.score);
  AdvanceClock(header.GetNeededBytes() / kAccessesPerHalfLife);
}

void ValueCache::RequestAging(uint64_t byte_count) {
  aging_bytes_ = std::min(aging_bytes_ + byte_count, main_.size_bytes + kCleaningStepBytes);
}

void ValueCache::AdvanceClock(uint64_t byte_count) {
  const uint64_t unit_bytes = capacity_bytes_ / AccessClock::kUnitsPerDoubling + 1;
  RequestAging(byte_count);
  clock_credit_bytes_ += byte_count;
  if (clock_credit_bytes_ < unit_bytes) return;
  clock_.Advance(clock_credit_bytes_ / unit_bytes);
  clock_credit_bytes_ %= unit_bytes;
}

// The rest is for probation, for partly used chunks and for the cleaner's output.
int64_t ValueCache::GetMainBytes() const {
  return static_cast<int64_t>(capacity_bytes_ - capacity_bytes_ / kProbationDivisor -
                              3 * GetMaxChunkBytes());
}

int64_t ValueCache::ComputeOccupancyExcess() const {
  return 100 * static_cast<int64_t>(main_.live_bytes) - kMinOccupancyPercent * GetMainBytes();
}

int64_t ValueCache::ComputeThreshold() const {
  const int64_t range_bytes =
      std::max<int64_t>(GetMainBytes(), 1) * (kMaxOccupancyPercent - kMinOccupancyPercent);
  return kMinPriority + ComputeOccupancyExcess() * (kMaxPriority - kMinPriority) / range_bytes;
}

bool ValueCache::ReachesThreshold(const ItemHeader& header) const {
  const int priority = clock_.GetLevel(header.score) - ComputeSizeLevel(header.GetNeededBytes());
  if (max_threshold_ && priority >= *max_threshold_) return true;
  // It is a comparison with ComputeThreshold, without the division.
  return (priority - kMinPriority) * GetMainBytes() *
             (kMaxOccupancyPercent - kMinOccupancyPercent) >=
         ComputeOccupancyExcess() * (kMaxPriority - kMinPriority);
}

// ---- Changes

void ValueCache::Store(SlotId slot, KeyEntry& entry, Item item, Access access) {
  const ItemHeader* previous = FindHeader(entry);
  ItemHeader header{.digest = entry.digest,
                    .slot = slot,
                    .key_size = item.key.size(),
                    .value_size = item.value.size(),
                    .access_period = previous ? previous->access_period : GetAccessPeriod() ^ 128U};
  const size_t size = header.GetNeededBytes();
  if (!IsStorable(header, item)) [[unlikely]] {
    Erase(entry);
    entry.cache_position = 0;
    return;
  }
  if (previous) header.score = previous->score;
  if (GetChunkIndex(entry.cache_position) == 0) header.score = entry.cache_position;
  const bool is_first_write = header.score == 0 && access == Access::kWrite;
  CountAccess(header);
  if (is_first_write) header.score = clock_.GetScore(kFirstWriteLevel);
  written_bytes_since_read_ = access == Access::kRead ? 0 : written_bytes_since_read_ + size;
  if (!previous && clock_.GetLevel(header.score) >= kFrequentLevel) {
    AdvanceClock(size * kFrequentMissWeight);
  }

  const size_t previous_size = previous ? previous->GetAllocatedBytes() : 0;
  header.spare_unit_count = (previous_size - size) / kItemAlignment;
  if (header.GetAllocatedBytes() != previous_size || size < previous_size / kMaxShrinkFactor) {
    if (previous) ReleaseItem(entry.cache_position);
    header.spare_unit_count = 0;
    entry.cache_position = header.score;
    const Position position = AllocateNewItem(header);
    if (position == 0) return;
    entry.cache_position = position;
  }
  WriteItem(entry.cache_position, header, item);
}

bool ValueCache::Adopt(SlotId slot, KeyEntry& entry, Item item, int level) {
  const ItemHeader header{
      .digest = entry.digest,
      .slot = slot,
      .score = clock_.GetScore(std::clamp(level, AccessClock::kMinLevel, AccessClock::kMaxLevel)),
      .key_size = item.key.size(),
      .value_size = item.value.size()};
  if (ComputeOccupancyExcess() >= 0) return false;
  if (FindHeader(entry) || !IsStorable(header, item)) return true;
  const Position position = AllocateItem(main_, header.GetNeededBytes());
  if (position == 0) return false;
  entry.cache_position = position;
  WriteItem(position, header, item);
  return true;
}

void ValueCache::Prefill(SlotId slot, KeyEntry& entry, Item item) {
  int level = kFirstWriteLevel;
  if (GetChunkIndex(entry.cache_position) == 0) {
    level = std::max(level, clock_.GetLevel(entry.cache_position));
  }
  const ItemHeader header{.digest = entry.digest,
                          .slot = slot,
                          .score = clock_.GetScore(level),
                          .key_size = item.key.size(),
                          .value_size = item.value.size()};
  if (!HasFreeMemory() || !IsStorable(header, item)) return;
  const Position position =
      AllocateItem(ReachesThreshold(header) ? main_ : probation_, header.GetNeededBytes());
  if (position == 0) return;
  entry.cache_position = position;
  WriteItem(position, header, item);
}

bool ValueCache::IsUnderfilled() const {
  return HasFreeMemory() &&
         -ComputeOccupancyExcess() > kUnderfillPercent * static_cast<int64_t>(capacity_bytes_);
}

bool ValueCache::IsStorable(const ItemHeader& header, Item item) const {
  return header.key_size == item.key.size() && header.value_size == item.value.size() &&
         header.GetNeededBytes() <= std::bit_floor(capacity_bytes_ / kProbationDivisor);
}

void ValueCache::WriteItem(Position position, const ItemHeader& header, Item item) {
  ItemHeader* stored = new (GetHeader(position)) ItemHeader(header);
  char* value = std::copy_n(item.key.begin(), item.key.size(), reinterpret_cast<char*>(stored + 1));
  std::copy_n(item.value.begin(), item.value.size(), value);
}

void ValueCache::Erase(const KeyEntry& entry) {
  if (FindHeader(entry)) ReleaseItem(entry.cache_position);
}

void ValueCache::SetCapacity(uint64_t capacity_bytes) {
  capacity_bytes = std::min(capacity_bytes, kMaxChunkCount * kHugePageBytes);
  if (capacity_bytes < capacity_bytes_ && !max_threshold_) {
    max_threshold_ = std::clamp<int64_t>(ComputeThreshold(), kMinPriority, kMaxPriority);
  }
  capacity_bytes_ = capacity_bytes;
  while (memory_bytes() > capacity_bytes_) DropOldestChunk(SelectVictimQueue());
}

// ---- Memory

uint64_t ValueCache::GetMaxChunkBytes() const {
  return std::min(std::bit_floor(capacity_bytes_ / 16), kHugePageBytes);
}

ValueCache::Position ValueCache::AllocateNewItem(const ItemHeader& header) {
  const size_t size = header.GetNeededBytes();
  Clean(size);
  const bool is_main = ReachesThreshold(header);
  if (!is_main) {
    RequestAging(size / kRejectedBytesPerAgedByte);
    // Without readers, as on most replicas, nothing would use the item during its probation.
    if (written_bytes_since_read_ > capacity_bytes_ / kProbationDivisor) return 0;
  }
  while (true) {
    if (const Position position = AllocateItem(is_main ? main_ : probation_, size)) return position;
    DropOldestChunk(SelectVictimQueue());
  }
}

ValueCache::Position ValueCache::AllocateItem(Queue& queue, size_t item_size) {
  if (const Chunk& open = chunks_[queue.open_index];
      open.used_bytes + item_size > open.memory.size()) {
    // Chunk sizes double up to a huge page, so that an idle copy uses little memory.
    const uint64_t regular_size = std::max(std::bit_floor(memory_bytes()), kFirstChunkBytes);
    const uint64_t size = std::max(std::min(regular_size, GetMaxChunkBytes()), item_size);
    if (memory_bytes() + size > capacity_bytes_ ||
        chunks_.size() - free_indexes_.size() > kMaxChunkCount) {
      return 0;
    }
    if (free_indexes_.empty()) {
      free_indexes_.push_back(chunks_.size());
      chunks_.emplace_back();
    }
    queue.open_index = queue.chunk_indexes.emplace_back(free_indexes_.back());
    free_indexes_.pop_back();
    chunks_[queue.open_index] = {
        .memory = MemoryBlock(size), .queue = &queue, .id = ++last_chunk_id};
    queue.size_bytes += size;
  }
  Chunk& chunk = chunks_[queue.open_index];
  const size_t offset = std::exchange(chunk.used_bytes, chunk.used_bytes + item_size);
  chunk.live_bytes += item_size;
  queue.live_bytes += item_size;
  // The padding must not preserve part of an evicted item's header.
  std::memset(chunk.memory.data() + chunk.used_bytes - kItemAlignment, 0, kItemAlignment);
  return queue.open_index * kPositionsPerChunk + offset / kItemAlignment;
}

void ValueCache::ReleaseItem(Position position) {
  ItemHeader& header = *GetHeader(position);
  Chunk& chunk = chunks_[GetChunkIndex(position)];
  header.slot = kNoSlot;
  chunk.live_bytes -= header.GetAllocatedBytes();
  chunk.queue->live_bytes -= header.GetAllocatedBytes();
}

ValueCache::Queue& ValueCache::SelectVictimQueue() {
  const bool is_probation_full = probation_.size_bytes > capacity_bytes_ / kProbationDivisor;
  return is_probation_full || main_.size_bytes == 0 ? probation_ : main_;
}

void ValueCache::DropOldestChunk(Queue& queue) {
  const uint32_t index = queue.chunk_indexes.front();
  queue.chunk_indexes.pop_front();
  if (queue.open_index == index) queue.open_index = 0;
  const Chunk chunk = std::exchange(chunks_[index], {});
  queue.size_bytes -= chunk.memory.size();
  queue.live_bytes -= chunk.live_bytes;
  free_indexes_.push_back(index);
}

// ---- Cleaning

void ValueCache::Clean(uint64_t stored_bytes) {
  cleaning_credit_bytes_ +=
      static_cast<int64_t>(std::min(stored_bytes * kCleanedBytesPerStoredByte, kMiB));
  while (cleaning_credit_bytes_ > 0 && memory_bytes() > 0) {
    const bool is_memory_low = !HasFreeMemory();
    if (!is_memory_low && (aging_bytes_ < kCleaningStepBytes || ComputeOccupancyExcess() <= 0))
      break;
    Queue& queue = is_memory_low ? SelectVictimQueue() : main_;
    const uint64_t cleaned_bytes = CleanItems(queue);
    cleaning_credit_bytes_ -= static_cast<int64_t>(cleaned_bytes);
    if (&queue == &main_) aging_bytes_ -= std::min(aging_bytes_, cleaned_bytes);
  }
  cleaning_credit_bytes_ = std::min<int64_t>(cleaning_credit_bytes_, 0);
}

uint64_t ValueCache::CleanItems(Queue& queue) {
  struct LiveItem {
    KeyDigest digest;
    SlotId slot;
    Position position;
  };
  const uint32_t index = queue.chunk_indexes.front();
  if (queue.open_index == index) queue.open_index = 0;
  Chunk& chunk = chunks_[index];
  const uint32_t begin_offset = chunk.cleaned_bytes;
  // Each header locates the next one, so their cache misses would not overlap by themselves.
  const uint64_t step_bytes =
      std::min<uint64_t>(kCleaningStepBytes, chunk.used_bytes - begin_offset);
  PrefetchMemory(chunk.memory.data() + begin_offset, 0, static_cast<ptrdiff_t>(step_bytes));
  uint64_t other_live_bytes = queue.live_bytes;
  absl::InlinedVector<LiveItem, kCleaningStepBytes / kItemAlignment> items;
  while (chunk.cleaned_bytes - begin_offset < step_bytes) {
    const Position position = index * kPositionsPerChunk + chunk.cleaned_bytes / kItemAlignment;
    const ItemHeader& header = *GetHeader(position);
    if (header.slot != kNoSlot) {
      items.push_back({header.digest, header.slot, position});
      other_live_bytes -= header.GetAllocatedBytes();
    }
    chunk.cleaned_bytes += header.GetAllocatedBytes();
  }
  const uint64_t examined_bytes = chunk.cleaned_bytes - begin_offset;
  const bool is_finished = chunk.cleaned_bytes == chunk.used_bytes;
  tables_.PrefetchAll(items);
  for (const LiveItem& item : items) MoveOrEvictItem(item.position);
  if (max_threshold_ && &queue == &main_) {
    // It settles where a step frees half of its bytes, and ends once the occupancy demands less.
    const uint64_t moved_bytes = main_.live_bytes - other_live_bytes;
    const int64_t change = 2 * moved_bytes > examined_bytes ? kThresholdStep : -kThresholdStep;
    max_threshold_ = std::max<int64_t>(*max_threshold_ + change, kMinPriority);
    if (*max_threshold_ > ComputeThreshold()) max_threshold_.reset();
  }
  if (is_finished) DropOldestChunk(queue);
  return examined_bytes;
}

void ValueCache::MoveOrEvictItem(Position position) {
  const ItemHeader& header = *GetHeader(position);
  const SlotId slot = header.slot;
  ReleaseItem(position);
  // The key's slot may have been dropped.
  KeyEntry* entry = tables_.FindEntry(slot, header.digest);
  if (!entry || entry->cache_position != position) return;
  entry->cache_position = header.score;
  if (header.GetNeededBytes() > kMaxMovedBytes || !ReachesThreshold(header)) return;
  const Position target = AllocateItem(main_, header.GetNeededBytes());
  if (target == 0) return;
  ItemHeader* copy = GetHeader(target);
  std::memcpy(copy, &header, sizeof(ItemHeader) + header.key_size + header.value_size);
  copy->slot = slot;
  copy->spare_unit_count = 0;
  entry->cache_position = target;
}

}  // namespace pinkv
