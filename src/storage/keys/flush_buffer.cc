#include "storage/keys/flush_buffer.h"

#include <algorithm>

#include "runtime/async/low_memory_mode.h"

namespace pinkv {
namespace {

// An item, its two references, and the segment builder's relocation and index entry.
constexpr uint64_t kMemoryBytesPerItem = 144;

size_t ComputeMaxItemCount(const StorageContext& context) {
  if (!IsLowMemoryModeEnabled()) return kMaxSegmentEntries;
  return std::min(kMaxSegmentEntries, context.flush_buffer_bytes / kMemoryBytesPerItem);
}

}  // namespace

FlushBuffer::FlushBuffer(StorageContext& context, uint64_t log_bytes)
    : context_(context),
      max_record_bytes_(std::min(GetTargetSegmentBytes(context), context.flush_buffer_bytes)),
      max_item_count_(ComputeMaxItemCount(context)) {
  arena_.Reset(std::min(log_bytes, max_record_bytes_));
}

void FlushBuffer::AddPut(const PutRecord& record, std::string_view encoded, LogAddress address) {
  const IndexEntry entry{.digest = context_.hasher.ComputeDigest(record.key),
                         .record_size = static_cast<uint32_t>(encoded.size()),
                         .info = GetKeyInfo(record)};
  has_put_ = true;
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
  items_.push_back({new (arena_.Allocate(AlignUp(size, alignof(Item)))) Item(item), slot});
  return *items_.back().item;
}

// A counting sort. It is stable, so each key's items stay in log order.
void FlushBuffer::SortBySlot() {
  std::erase_if(items_, [](const ItemReference& reference) { return !reference.item; });
  std::vector<uint32_t> next_indexes(kSlotCount);
  for (const ItemReference& reference : items_) ++next_indexes[reference.slot.value];
  uint32_t item_count = 0;
  for (uint32_t& next_index : next_indexes) item_count += std::exchange(next_index, item_count);
  sorted_items_.resize(item_count);
  for (const ItemReference& reference : items_) {
    sorted_items_[next_indexes[reference.slot.value]++] = reference;
  }
}

size_t FlushBuffer::CopyItems(size_t index, SegmentBuilder& builder, uint64_t size_limit) const {
  for (; index < sorted_items_.size() && builder.size() < size_limit; ++index) {
    if (index + kPrefetchDistance < sorted_items_.size()) {
      PrefetchMemory(sorted_items_[index + kPrefetchDistance].item, 0, kPrefetchedRecordBytes);
    }
    const auto [item, slot] = sorted_items_[index];
    if (item->entry.kind == IndexEntryKind::kPut) {
      const std::string_view stored_record(reinterpret_cast<const char*>(item + 1),
                                           kRecordChecksumBytes + item->entry.record_size);
      builder.AddPut(slot, item->entry, stored_record, ValueLocation(item->address));
    } else {
      builder.AddMarker(slot, item->entry);
    }
  }
  return index;
}

Task<Status> FlushBuffer::WriteTo(SegmentBuilder& builder) {
  for (size_t next_index = 0; next_index < items_.size();) {
    const uint64_t size_limit = builder.PrepareStep(record_bytes_);
    co_await context_.runtime.RunOnWorker([&](const std::stop_token& /*stop*/) {
      if (next_index == 0) SortBySlot();
      next_index = CopyItems(next_index, builder, size_limit);
    });
    CO_RETURN_IF_ERROR(co_await builder.Flush());
  }
  items_.clear();
  newest_items_.clear();
  arena_.Reset(0);
  record_bytes_ = 0;
  has_put_ = false;
  co_return Status{};
}

}  // namespace pinkv
