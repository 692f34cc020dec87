#include "keys/flush_buffer.h"

#include <algorithm>

namespace pinkv {
namespace {

constexpr ptrdiff_t kPrefetchedItemBytes = 6 * kCacheLineBytes;
constexpr size_t kSortedItemsPerStep = 16 * kEntriesPerStep;

}  // namespace

FlushBuffer::FlushBuffer(StorageContext& context, uint64_t log_bytes)
    : context_(context),
      max_record_bytes_(std::min(GetTargetSegmentBytes(context), context.flush_buffer_bytes)),
      block_bytes_(std::min({log_bytes, max_record_bytes_, kHugePageBytes})) {}

void FlushBuffer::AddPut(const PutRecord& record, std::string_view encoded, LogAddress address) {
  const IndexEntry entry{.digest = context_.hasher.ComputeDigest(record.key),
                         .record_size = static_cast<uint32_t>(encoded.size()),
                         .info = {record.type, record.expiry, record.collection}};
  Item& item = AddItem(record.slot, {entry, address});
  EncodeStoredRecord(encoded, reinterpret_cast<char*>(&item + 1));
}

void FlushBuffer::AddDelete(const DeleteRecord& record) {
  AddItem(record.slot, {.entry = {.digest = record.digest, .kind = IndexEntryKind::kTombstone}});
}

void FlushBuffer::AddExpiry(const ExpiryRecord& record) {
  const auto newest = newest_items_.find({record.slot, record.digest});
  if (newest != newest_items_.end()) {
    IndexEntry& entry = items_[newest->second].item->entry;
    if (entry.kind != IndexEntryKind::kTombstone) {
      entry.info.expiry = record.expiry;
      return;
    }
  }
  AddItem(record.slot, {.entry = {.digest = record.digest,
                                  .kind = IndexEntryKind::kExpiry,
                                  .info = {.expiry = record.expiry}}});
}

FlushBuffer::Item& FlushBuffer::AddItem(SlotId slot, const Item& item) {
  if (item.entry.kind == IndexEntryKind::kExpiry || !newest_items_.empty()) {
    const auto [newest, is_first] = newest_items_.try_emplace({slot, item.entry.digest});
    if (!is_first && items_[newest->second].item->entry.kind == IndexEntryKind::kExpiry) {
      items_[newest->second].item = nullptr;
    }
    newest->second = items_.size();
  }
  record_bytes_ += kEntryOverheadBytes + item.entry.record_size;
  const size_t size = sizeof(Item) + kRecordChecksumBytes + item.entry.record_size;
  items_.push_back({new (AllocateMemory(AlignUp(size, alignof(Item)))) Item(item), slot});
  return *items_.back().item;
}

char* FlushBuffer::AllocateMemory(size_t size) {
  if (size > free_memory_.size()) {
    if (used_block_count_ == blocks_.size()) blocks_.emplace_back();
    MemoryBlock& block = blocks_[used_block_count_++];
    const size_t block_size = std::max(size, block_bytes_);
    if (block.size() != block_size) block = MemoryBlock(block_size);
    free_memory_ = {block.data(), block_size};
  }
  return std::exchange(free_memory_, free_memory_.subspan(size)).data();
}

// A counting sort. It is stable, so each key's items stay in log order.
Task<> FlushBuffer::SortBySlot() {
  std::erase_if(items_, [](const ItemReference& reference) { return !reference.item; });
  std::vector<uint32_t> next_indexes(kSlotCount);
  for (const ItemReference& reference : items_) ++next_indexes[reference.slot.value];
  uint32_t item_count = 0;
  for (uint32_t& next_index : next_indexes) item_count += std::exchange(next_index, item_count);
  sorted_items_.resize(item_count);
  for (size_t index = 0; index < item_count; ++index) {
    if (index % kSortedItemsPerStep == 0) co_await context_.runtime.Yield();
    sorted_items_[next_indexes[items_[index].slot.value]++] = items_[index];
  }
}

Task<Status> FlushBuffer::WriteTo(SegmentBuilder& builder) {
  co_await SortBySlot();
  for (size_t index = 0; index < sorted_items_.size(); ++index) {
    if (index + kPrefetchDistance < sorted_items_.size()) {
      PrefetchMemory(sorted_items_[index + kPrefetchDistance].item, 0, kPrefetchedItemBytes);
    }
    const auto [item, slot] = sorted_items_[index];
    if (item->entry.kind == IndexEntryKind::kPut) {
      const std::string_view stored_record(reinterpret_cast<const char*>(item + 1),
                                           kRecordChecksumBytes + item->entry.record_size);
      builder.AddPut(slot, item->entry, stored_record, ValueLocation(item->address));
    } else {
      builder.AddMarker(slot, item->entry);
      if (index % kEntriesPerStep == 0) co_await context_.runtime.Yield();
    }
    if (builder.NeedsFlush()) CO_RETURN_IF_ERROR(co_await builder.Flush());
  }
  items_.clear();
  newest_items_.clear();
  used_block_count_ = 0;
  free_memory_ = {};
  record_bytes_ = 0;
  co_return Status{};
}

}  // namespace pinkv
