#include "storage/store/key_name_window.h"

#include <algorithm>

#include "runtime/async/combinators.h"

namespace pinkv {
namespace {

// Also the size of the largest record that is read ahead.
constexpr uint64_t kNameChunkBytes = 64 * kKiB;
// The largest disk read. A foreground read may wait for one: 0.8 ms at 150 MiB/s.
constexpr uint64_t kExtentBytes = 128 * kKiB;
constexpr uint64_t kMemoryBytesPerExtent = 96;
constexpr size_t kKeysPerStep = 128;
constexpr size_t kReleasedEntriesPerStep = 8192;
constexpr auto kMaxSkippedBytes = static_cast<uint64_t>(BackgroundScheduler::kBytesPerOperation);
// An extent with this many keys is mostly read whole. Foreground reads queue behind such reads.
constexpr size_t kDenseExtentKeyCount = kExtentBytes / kMaxSkippedBytes;
constexpr size_t kDenseReadConcurrency = 1;
constexpr size_t kSparseReadConcurrency = 2;

uint64_t MakeCursor(SlotId slot, uint32_t position) {
  return uint64_t{slot.value} << 32 | position;
}

}  // namespace

KeyNameWindow::KeyNameWindow(StoreCore& core, MemoryQuota& quota, uint64_t begin,
                             uint64_t max_bytes)
    : core_(core), reservation_(quota), charged_bytes_(max_bytes), begin_(begin), end_(begin) {
  reservation_.Resize(charged_bytes_);
}

std::optional<uint64_t> KeyNameWindow::GetMeanNameBytes() const {
  if (name_count_ == 0) return std::nullopt;
  return name_bytes_ / name_count_ + 1;
}

Task<> KeyNameWindow::Load(uint64_t mean_name_bytes, std::function<bool()> is_needed) {
  co_await SelectKeys(mean_name_bytes);
  const size_t extent_count = unread_extents_.size();
  const bool is_dense = entries_.size() >= extent_count * kDenseExtentKeyCount;
  const auto read_extent = [&](size_t /*index*/) -> Task<Status> {
    if (is_needed()) {
      co_await ReadNextExtent();
    } else {
      unread_extents_.erase(unread_extents_.begin());
      if (unread_extents_.size() % kKeysPerStep == 0) co_await core_.runtime.Yield();
    }
    co_return Status{};
  };
  std::ignore = co_await RunConcurrently(core_.runtime, extent_count,
                                         is_dense ? kDenseReadConcurrency : kSparseReadConcurrency,
                                         read_extent);
  charged_bytes_ = entries_.size() * sizeof(Entry) + name_chunks_.size() * kNameChunkBytes;
  reservation_.Resize(charged_bytes_);
  is_loading_ = false;
}

Task<> KeyNameWindow::SelectKeys(uint64_t mean_name_bytes) {
  // The rest absorbs longer names, the last step and the unused part of the last chunk.
  const uint64_t target_bytes = charged_bytes_ / 8 * 7 - kNameChunkBytes;
  size_t step_key_count = 0;
  while (end_ >> 32 < kSlotCount && core_.IsReadable()) {
    const SlotId slot{static_cast<uint16_t>(end_ >> 32)};
    const auto position = static_cast<uint32_t>(end_);
    const KeyTable* table = core_.slots.owned_slots().Contains(slot)
                                ? core_.keys->space().tables().FindTable(slot)
                                : nullptr;
    std::optional<uint32_t> next_position;
    if (table != nullptr) {
      // Each window that has a part of a slot reads all of it, so slots are not split needlessly.
      const uint64_t slot_bytes =
          position == 0 ? table->key_count() * (kBytesPerKey + mean_name_bytes) : 0;
      const uint64_t planned_bytes = GetIndexBytes() + entries_.size() * mean_name_bytes;
      if (!entries_.empty() && planned_bytes + slot_bytes >= target_bytes) co_return;
      next_position = table->Scan(position, kKeysPerStep, [&](const KeyEntry& key) {
        AddKey(slot, key);
        ++step_key_count;
      });
    }
    end_ = next_position ? MakeCursor(slot, *next_position) : MakeCursor(slot, UINT32_MAX) + 1;
    if (++step_key_count < kKeysPerStep) continue;
    step_key_count = 0;
    co_await core_.runtime.Yield();
  }
  end_ = kEndCursor;
}

void KeyNameWindow::AddKey(SlotId slot, const KeyEntry& key) {
  const auto entry_index = static_cast<uint32_t>(entries_.size());
  entries_.push_back({.cursor = MakeCursor(slot, key.digest.words[0])});
  // The cache may evict the name before the scan arrives.
  if (const auto name = core_.keys->FindCachedName(slot, key.digest)) {
    StoreName(entries_.back(), *name);
  } else if (!key.location().is_in_log() && DecodeSizeClass(key.size_class) <= kNameChunkBytes) {
    const uint64_t bits = key.location().bits();
    unread_extents_[AlignDown(bits, kExtentBytes)].push_back(
        {entry_index, static_cast<uint32_t>(bits % kExtentBytes),
         static_cast<uint32_t>(key.size_class)});
  }
}

Task<> KeyNameWindow::ReadNextExtent() {
  auto extent = unread_extents_.extract(unread_extents_.begin());
  std::vector<PlannedRead>& reads = extent.mapped();
  std::ranges::sort(reads, {},
                    [](const PlannedRead& read) -> uint32_t { return read.extent_offset; });
  const auto is_gap = [](const PlannedRead& first, const PlannedRead& second) {
    return second.extent_offset >
           first.extent_offset + DecodeSizeClass(first.size_class) + kMaxSkippedBytes;
  };
  for (auto first = reads.begin(); first != reads.end();) {
    const auto end =
        std::ranges::next(std::adjacent_find(first, reads.end(), is_gap), 1, reads.end());
    co_await ReadNames(ValueLocation(extent.key()), std::span(first, end));
    first = end;
  }
}

Task<> KeyNameWindow::ReadNames(ValueLocation extent, std::span<const PlannedRead> reads) {
  const uint64_t first_offset = reads.front().extent_offset;
  const uint64_t begin = extent.offset() + first_offset;
  const uint64_t size = reads.back().extent_offset - first_offset + kRecordChecksumBytes +
                        DecodeSizeClass(reads.back().size_class);
  co_await core_.context.scheduler.Acquire(core_.runtime, WorkClass::kMaintenance, size);
  if (!core_.IsReadable()) co_return;
  // The segment may have been compacted, or the whole index replaced. If the handle now names
  // another file, FindName rejects whatever is read from it.
  const SegmentSet& segments = core_.keys->space().segments();
  if (!std::ranges::count(segments.listed(), extent.segment())) co_return;
  const SectionFileRef file = segments[extent.segment()].content.file;
  const uint64_t end = std::min(begin + size, file->sections().data_end());
  if (begin >= end) co_return;
  // The scan's own read of an unreadable record reports the damage, and asks other copies.
  const Result<Buffer> bytes = co_await file->data_file()->file().Read(begin, end - begin);
  if (!bytes) co_return;
  for (size_t index = 0; index < reads.size(); ++index) {
    const uint64_t offset = reads[index].extent_offset - first_offset;
    if (offset >= bytes->size()) break;
    if (const auto record =
            DecodeStoredRecord(bytes->view().substr(offset), *file, begin + offset)) {
      StoreName(entries_[reads[index].entry_index], record->key);
    }
    if ((index + 1) % kKeysPerStep == 0) co_await core_.runtime.Yield();
  }
}

void KeyNameWindow::StoreName(Entry& entry, std::string_view name) {
  ++name_count_;
  name_bytes_ += name.size();
  if (name.size() >= kNameChunkBytes) return;
  if (name_chunks_.empty() || name_chunks_.back().size() + name.size() >= kNameChunkBytes) {
    if (GetIndexBytes() + (name_chunks_.size() + 1) * kNameChunkBytes > charged_bytes_) return;
    name_chunks_.emplace_back().reserve(kNameChunkBytes - 1);
  }
  entry.name_offset = (name_chunks_.size() - 1) * kNameChunkBytes + name_chunks_.back().size();
  entry.name_size = name.size();
  name_chunks_.back().append(name);
}

uint64_t KeyNameWindow::GetIndexBytes() const {
  return entries_.size() * kBytesPerKey + unread_extents_.size() * kMemoryBytesPerExtent;
}

std::optional<std::string_view> KeyNameWindow::FindName(const KeyHasher& hasher, SlotId slot,
                                                        const KeyDigest& digest) const {
  const uint64_t cursor = MakeCursor(slot, digest.words[0]);
  if (cursor < begin_ || cursor >= end_) return std::nullopt;
  for (auto entry = std::ranges::lower_bound(entries_, cursor, {}, &Entry::cursor);
       entry != entries_.end() && entry->cursor == cursor; ++entry) {
    if (entry->name_size == 0) continue;
    const std::string_view chunk = name_chunks_[entry->name_offset / kNameChunkBytes];
    const std::string_view name =
        chunk.substr(entry->name_offset % kNameChunkBytes, entry->name_size);
    // Since the window was read, another key may have taken over an ambiguous digest.
    if (hasher.ComputeDigest(name) == digest && !hasher.IsDigestAmbiguous(name)) return name;
  }
  return std::nullopt;
}

Task<> KeyNameWindow::Release() {
  while (!entries_.empty()) {
    entries_.resize(entries_.size() - std::min(entries_.size(), kReleasedEntriesPerStep));
    co_await core_.runtime.Yield();
  }
  for (; !name_chunks_.empty(); name_chunks_.pop_back()) {
    if (name_chunks_.size() % 4 == 0) co_await core_.runtime.Yield();
  }
}

}  // namespace pinkv
