#include "log/key_loader.h"

#include <algorithm>

#include "base/check.h"
#include "io/combinators.h"
#include "retention/section_indexes.h"

namespace pinkv {
namespace {

constexpr size_t kLoadConcurrency = 8;

std::span<const Section> SelectSections(const SectionFile& file, SlotRange range) {
  return {std::ranges::lower_bound(file.sections(), range.first, {}, &Section::slot),
          std::ranges::upper_bound(file.sections(), range.last, {}, &Section::slot)};
}

}  // namespace

Task<std::vector<SlotRange>> PartitionSlots(Executor& executor, const FileSet& files,
                                            uint64_t min_index_bytes, size_t max_range_count) {
  std::vector<uint64_t> index_bytes(kSlotCount);
  uint64_t total_bytes = 0;
  for (const FileSetEntry& entry : files) {
    for (const Section& section : entry.file->sections()) {
      if (entry.dropped_slots.Contains(section.slot)) continue;
      index_bytes[section.slot.value] += section.size - section.tag;
      total_bytes += section.size - section.tag;
    }
    co_await executor.Yield();
  }
  const uint64_t bytes_per_range = std::max(min_index_bytes, total_bytes / max_range_count);
  std::vector<SlotRange> ranges;
  uint64_t range_bytes = bytes_per_range;
  for (SlotId slot; slot.value < kSlotCount; ++slot.value) {
    if (range_bytes >= bytes_per_range) {
      ranges.push_back({.first = slot});
      range_bytes = 0;
    }
    ranges.back().last = slot;
    range_bytes += index_bytes[slot.value];
  }
  co_return ranges;
}

KeyLoader::~KeyLoader() {
  for (SlotId slot; slot.value < kSlotCount; ++slot.value) {
    if (tables_.FindTable(slot)) space_.RetireTable(tables_.ExchangeTable(slot, nullptr));
  }
  for (const SegmentHandle segment : segments_) space_.segments().Close(segment);
}

Task<Status> KeyLoader::Load(FileSet files) {
  ReceivedIndexes received_indexes;
  for (const FileSetEntry& file : files) {
    received_indexes.push_back(std::make_shared<std::string>(file.file->TakeReceivedIndexes()));
    CO_ASSIGN_OR_RETURN(const SegmentHandle segment, space_.segments().Open(file));
    segments_.push_back(segment);
  }
  Runtime& runtime = space_.context().runtime;
  const std::vector<SlotRange> ranges =
      co_await PartitionSlots(runtime, files, 16 * kKiB, kLoadConcurrency);
  std::vector<ReceivedIndexes> indexes_by_range(ranges.size(), std::exchange(received_indexes, {}));
  co_return co_await RunConcurrently(runtime, ranges.size(), kLoadConcurrency, [&](size_t index) {
    return LoadSlotRange(ranges[index], std::move(indexes_by_range[index]));
  });
}

Task<Status> KeyLoader::LoadSlotRange(SlotRange range, ReceivedIndexes received_indexes) {
  std::vector<IndexEntry> entries;
  size_t applied_count = 0;
  for (auto next_indexes = received_indexes.begin(); const SegmentHandle segment : segments_) {
    const FileSetEntry content = space_.segments()[segment].content;
    ValueSegmentReader reader(space_.context(), content.file,
                              ValueSegmentReader::Access::kIndexOnly, work_class_);
    const std::span<const Section> sections = SelectSections(*content.file, range);
    const std::shared_ptr<const std::string> indexes = std::move(*next_indexes++);
    uint64_t indexes_offset = CountIndexBytes({content.file->sections().begin(), sections.begin()});
    for (const Section& section : sections) {
      std::string_view index_bytes = *indexes;
      if (!index_bytes.empty()) {
        index_bytes = index_bytes.substr(indexes_offset, CountIndexBytes({&section, 1}));
        indexes_offset += index_bytes.size();
      }
      if (content.dropped_slots.Contains(section.slot)) {
        space_.segments()[segment].usage.put_bytes += section.size;
        continue;
      }
      CO_RETURN_IF_ERROR(co_await reader.ReadIndex(section, entries, index_bytes));
      KeyTable& table = tables_.GetOrCreateTable(section.slot);
      for (size_t index = 0; index < entries.size(); ++index) {
        tables_.PrefetchAhead(section.slot, entries, index);
        ApplyEntry(table, segment, entries[index]);
        if (++applied_count % kEntriesPerStep == 0) co_await space_.context().runtime.Yield();
      }
    }
  }
  co_return Status{};
}

void KeyLoader::ApplyEntry(KeyTable& table, SegmentHandle segment, const IndexEntry& entry) {
  SegmentSet& segments = space_.segments();
  segments[segment].usage.CountEntry(entry);
  if (entry.kind == IndexEntryKind::kPut) {
    auto [key, is_new] = table.FindOrInsert(entry.digest);
    if (!is_new) segments.RemoveReference(key);
    key.location_bits = ValueLocation(segment, entry.file_offset).bits();
    key.size_class = EncodeSizeClass(entry.record_size);
    table.SetInfo(key, entry.info);
    segments.AddReference(key);
    return;
  }
  KeyEntry* key = table.Find(entry.digest);
  if (!key) return;
  if (entry.kind == IndexEntryKind::kExpiry) {
    table.SetExpiry(*key, entry.info.expiry);
  } else {
    segments.RemoveReference(*key);
    table.Erase(*key);
  }
}

void KeyLoader::Install(const SlotSet& slots) {
  for (const SlotId slot : slots.ToVector()) {
    PINKV_CHECK(!space_.tables().FindTable(slot), "slot {} is not empty", slot);
    space_.tables().ExchangeTable(slot, tables_.ExchangeTable(slot, nullptr));
  }
  const SlotSet other_slots = ~slots;
  for (const SegmentHandle segment : std::exchange(segments_, {})) {
    space_.segments().List(segment, space_.segments().ReserveSequence(), other_slots);
  }
}

Task<Status> KeyLoader::VisitRecords(const std::function<void(const PutRecord&)>& visit,
                                     const std::function<Task<Status>()>& after_visit) {
  std::vector<IndexEntry> entries;
  size_t entry_count = 0;
  for (const SegmentHandle segment : segments_) {
    const FileSetEntry content = space_.segments()[segment].content;
    ValueSegmentReader reader(space_.context(), content.file,
                              ValueSegmentReader::Access::kIndexAndRecords, work_class_);
    for (const Section& section : content.file->sections()) {
      if (content.dropped_slots.Contains(section.slot)) continue;
      CO_RETURN_IF_ERROR(co_await reader.ReadIndex(section, entries));
      for (const IndexEntry& entry : entries) {
        if (++entry_count % kEntriesPerStep == 0) co_await space_.context().runtime.Yield();
        if (entry.kind != IndexEntryKind::kPut) continue;
        const std::optional<KeyInfo> info =
            tables_.FindInfoAt(section.slot, entry.digest, {segment, entry.file_offset});
        if (!info) continue;
        CO_ASSIGN_OR_RETURN(const std::string_view bytes, co_await reader.ReadStoredRecord(entry));
        CO_ASSIGN_OR_RETURN(PutRecord record,
                            DecodeStoredRecord(bytes, *content.file, entry.file_offset));
        record.expiry = info->expiry;
        visit(record);
        if (after_visit) CO_RETURN_IF_ERROR(co_await after_visit());
      }
    }
  }
  co_return Status{};
}

}  // namespace pinkv
