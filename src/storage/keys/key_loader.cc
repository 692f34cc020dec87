#include "storage/keys/key_loader.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "runtime/async/combinators.h"
#include "runtime/async/low_memory_mode.h"
#include "storage/keys/index_sorter.h"

#include "storage/files/section_cursor.h"

namespace pinkv {
namespace {

// The loop copies entries about as fast as this many workers sort them.
constexpr size_t kRangeConcurrency = 4;
constexpr size_t kReadConcurrency = 4;  // Of each range.
// More ranges take less memory, but each needs a read of every file.
constexpr size_t kMaxSlotRangeCount = 32;
constexpr uint64_t kMinBatchBytes = kMiB;
// A worker sorts about this much index at a time, or one slot if that is more.
constexpr uint64_t kSortedIndexBytes = 2 * kMiB;
constexpr uint64_t kMinPutEntryBytes = 14;
constexpr uint64_t kMemoryBytesPerKey = 36;
// A table at its maximum load factor. Its arrays are rounded up by at most 12.5%.
constexpr uint64_t kMinTableBytesPerKey = sizeof(KeyEntry) * 8 / 7;
constexpr uint64_t kTableBytesPerKey = 34;
constexpr size_t kCopiedEntriesPerStep = 8 * kEntriesPerStep;
// In units of one copied entry or visited section.
constexpr size_t kBucketCost = 32;
constexpr size_t kCorrectionCost = 8;
constexpr size_t kFileCost = kCopiedEntriesPerStep / kFilesPerStep;

// Calls `visit` with each non-empty SectionRange of live sections of `slots`.
void VisitLiveSections(const FileSetEntry& entry, SlotRange slots, const auto& visit) {
  const SlotSet live_slots = SlotSet(slots.first, slots.last) - entry.dropped_slots;
  SectionCursor cursor(entry.file->sections());
  for (const SlotRange range : live_slots.ranges()) {
    const SectionRange sections = cursor.SelectSlots(range);
    if (!sections.empty()) visit(sections);
  }
}

std::vector<MemoryBlock> PrefaultHugePages(size_t count, const std::stop_token& stop) {
  std::vector<MemoryBlock> pages;
  while (pages.size() < count && !stop.stop_requested()) {
    *pages.emplace_back(kHugePageBytes).data() = 0;
  }
  return pages;
}

// The `files` of a slot group are read in ranges as large as those of a restart that also loads the
// installed groups.
uint64_t ChooseMinRangeBytes(KeySpace& space, const FileSet& files) {
  if (!space.context().is_seeding || space.segments().listed().empty()) return kMinBatchBytes;
  uint64_t index_bytes = 0;
  const auto add_file = [&](const FileSetEntry& entry) {
    index_bytes += entry.file->sections().end().index_offset();
  };
  std::ranges::for_each(files, add_file);
  for (const SegmentHandle handle : space.segments().listed()) {
    add_file(space.segments()[handle].content);
  }
  return std::max(kMinBatchBytes, index_bytes / kMaxSlotRangeCount);
}

uint64_t ComputeMaxMemoryBytes(uint64_t index_bytes) {
  return index_bytes / kMinPutEntryBytes * kMemoryBytesPerKey;
}

// The memory of the live keys of `slots`, or a lower bound of its peak above `available_bytes`.
// A key counts with its lower bound, so that it counts no more than on the node that accepted it.
// Range sections and unreadable sections count with their upper bound.
Task<uint64_t> CountLiveKeyMemoryBytes(StorageContext& context, const FileSet& files,
                                       SlotRange slots, uint64_t available_bytes) {
  // Unlike a hash table, a tree never blocks the loop to grow.
  absl::btree_set<KeyDigest> keys;
  absl::btree_set<KeyDigest> extended_keys;  // Their side map entry takes as much again.
  uint64_t uncounted_index_bytes = 0;
  const auto get_memory_bytes = [&] {
    return keys.size() * kMinTableBytesPerKey + extended_keys.size() * kMemoryBytesPerKey +
           ComputeMaxMemoryBytes(uncounted_index_bytes);
  };
  std::vector<IndexEntry> entries;
  size_t entry_count = 0;
  for (const FileSetEntry& file : files) {
    co_await context.runtime.Yield();
    const bool is_range_run = file.file->data_file()->kind() == FileKind::kRangeRun;
    std::vector<Section> sections;
    VisitLiveSections(file, slots, [&](SectionRange range) {
      for (const Section& section : range) sections.push_back(section);
    });
    ValueSegmentReader reader(context, file.file, ValueSegmentReader::Access::kIndexOnly,
                              WorkClass::kFlush);
    for (const Section& section : sections) {
      if (is_range_run || !co_await reader.ReadIndex(section, entries)) {
        uncounted_index_bytes += section.GetIndexSize();
        continue;
      }
      for (const IndexEntry& entry : entries) {
        if (++entry_count % kEntriesPerStep == 0) co_await context.runtime.Yield();
        if (entry.kind == IndexEntryKind::kExpiry) continue;
        extended_keys.erase(entry.digest);
        if (entry.kind == IndexEntryKind::kTombstone) {
          keys.erase(entry.digest);
          continue;
        }
        keys.insert(entry.digest);
        if (!FitsInEntry(entry.info)) extended_keys.insert(entry.digest);
      }
      // A tree takes about half of kMemoryBytesPerKey, and later tombstones may shrink it.
      if (get_memory_bytes() / 2 > available_bytes) co_return get_memory_bytes();
    }
  }
  co_return get_memory_bytes();
}

}  // namespace

Task<uint64_t> EstimateIndexMemoryBytes(StorageContext& context, const FileSet& files,
                                        uint64_t available_bytes) {
  const SlotPartition partition =
      co_await PartitionSlots(context.runtime, files, kMinBatchBytes, kMaxSlotRangeCount);
  const uint64_t max_bytes = ComputeMaxMemoryBytes(
      std::reduce(partition.index_bytes.begin(), partition.index_bytes.end()));
  if (max_bytes <= available_bytes) co_return max_bytes;
  uint64_t memory_bytes = 0;
  for (const SlotRange slots : partition.ranges) {
    memory_bytes += co_await CountLiveKeyMemoryBytes(context, files, slots, available_bytes);
    if (memory_bytes > available_bytes) break;
  }
  co_return std::min(memory_bytes, max_bytes);
}

Task<SlotPartition> PartitionSlots(Executor& executor, const FileSet& files,
                                   uint64_t min_index_bytes, size_t max_range_count) {
  std::vector<uint64_t> index_bytes(kSlotCount);
  size_t section_count = 0;
  for (const FileSetEntry& entry : files) {
    VisitLiveSections(entry, {SlotId{0}, SlotId{kSlotCount - 1}}, [&](SectionRange sections) {
      for (const Section& section : sections) {
        index_bytes[section.slot.value] += section.GetIndexSize();
        ++section_count;
      }
    });
    section_count += kFileCost;
    if (section_count < kCopiedEntriesPerStep) continue;
    section_count = 0;
    co_await executor.Yield();
  }
  const uint64_t total_bytes = std::reduce(index_bytes.begin(), index_bytes.end());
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
  co_return SlotPartition{std::move(ranges), bytes_per_range, std::move(index_bytes)};
}

KeyLoader::~KeyLoader() {
  for (SlotId slot; slot.value < kSlotCount; ++slot.value) {
    if (tables_.FindTable(slot)) space_.RetireTable(tables_.ExchangeTable(slot, nullptr));
  }
  for (const SegmentHandle segment : segments_) space_.segments().Close(segment);
}

Task<Status> KeyLoader::Load(FileSet files, const VerifiedIndexes& indexes) {
  verified_indexes_ = &indexes;
  Runtime& runtime = space_.context().runtime;
  for (const FileSetEntry& file : files) {
    CO_ASSIGN_OR_RETURN(const SegmentHandle segment, space_.segments().Open(file));
    segments_.push_back(segment);
    space_.segments()[segment].usage.put_bytes =
        file.file->sections().data_end() - CountLiveBytes(file);
    if (segments_.size() % kFilesPerStep == 0) co_await runtime.Yield();
  }
  partition_ = co_await PartitionSlots(runtime, files, ChooseMinRangeBytes(space_, files),
                                       kMaxSlotRangeCount);
  for (const uint64_t index_bytes : partition_.index_bytes) {
    table_depths_.push_back(KeyTable::ComputeDepth(index_bytes / kMinPutEntryBytes));
  }
  const absl::Cleanup free_unused_pages = [&] { space_.pool().offered_pages().clear(); };
  size_t next_index = 0;
  const auto load_ranges = [&](size_t /*index*/) -> Task<Status> {
    IndexSorter sorter(table_depths_);
    while (next_index < partition_.ranges.size()) {
      CO_RETURN_IF_ERROR(co_await LoadRange(partition_.ranges[next_index++], sorter));
    }
    co_return Status{};
  };
  const size_t concurrency = IsLowMemoryModeEnabled() ? 1 : kRangeConcurrency;
  co_return co_await RunConcurrently(runtime, concurrency, concurrency, load_ranges);
}

Task<std::vector<KeyLoader::IndexBatch>> KeyLoader::PlanBatches(SlotRange slots) const {
  std::vector<IndexBatch> batches;
  uint64_t batch_bytes = UINT64_MAX;
  for (size_t index = 0; index < segments_.size(); ++index) {
    if ((index + 1) % kFilesPerStep == 0) co_await space_.context().runtime.Yield();
    const SegmentHandle segment = segments_[index];
    VisitLiveSections(space_.segments()[segment].content, slots, [&](SectionRange sections) {
      if (batch_bytes > 2 * partition_.min_range_bytes) {
        batches.emplace_back();
        batch_bytes = 0;
      }
      batches.back().push_back({.segment = segment,
                                .salt = space_.segments()[segment].content.file->salt(),
                                .sections = sections});
      batch_bytes += sections.CountIndexBytes();
    });
  }
  co_return batches;
}

Task<Status> KeyLoader::LoadRange(SlotRange slots, IndexSorter& sorter) {
  Runtime& runtime = space_.context().runtime;
  std::vector<IndexBatch> batches = co_await PlanBatches(slots);
  for (IndexBatch& batch : batches) {
    sorter.set_has_older_keys(&batch != batches.data());
    const auto read_input = [&](size_t index) { return ReadInput(batch[index]); };
    CO_RETURN_IF_ERROR(
        co_await RunConcurrently(runtime, batch.size(), kReadConcurrency, read_input));
    for (SlotId slot = slots.first; slot <= slots.last;) {
      SlotRange part{slot, slot};
      uint64_t index_bytes = 0;
      for (; slot <= slots.last && index_bytes < kSortedIndexBytes; ++slot.value) {
        index_bytes += partition_.index_bytes[slot.value];
        part.last = slot;
      }
      CO_RETURN_IF_ERROR(co_await SortSlots(part, batch, sorter));
      co_await FillTables(part, sorter);
    }
    for (const SortInput& input : batch) space_.segments()[input.segment].usage.Add(input.usage);
    batch = {};
  }
  co_return Status{};
}

ValueSegmentReader KeyLoader::CreateIndexReader(const SortInput& input) const {
  return {space_.context(), space_.segments()[input.segment].content.file,
          ValueSegmentReader::Access::kUnverified, work_class_};
}

Task<Status> KeyLoader::ReadInput(SortInput& input) const {
  ValueSegmentReader reader = CreateIndexReader(input);
  if (const auto kept = verified_indexes_->find(reader.file().data_file()->id());
      kept != verified_indexes_->end()) {
    input.indexes =
        kept->second.substr(input.sections.first.index_offset(), input.sections.CountIndexBytes());
    co_return Status{};
  }
  input.is_index_copy = reader.file().index_copy_offset().has_value();
  Result<std::string> indexes =
      co_await (input.is_index_copy ? reader.ReadIndexCopy(input.sections)
                                    : reader.ReadSectionIndexes(input.sections));
  if (!indexes && input.is_index_copy) co_return co_await ReplaceIndexCopy(input);
  CO_ASSIGN_OR_RETURN(input.indexes, std::move(indexes));
  co_return Status{};
}

Task<Status> KeyLoader::ReplaceIndexCopy(SortInput& input) const {
  ValueSegmentReader reader = CreateIndexReader(input);
  ReportIndexCopyDamage(space_.context(), reader.file());
  CO_ASSIGN_OR_RETURN(input.indexes, co_await reader.ReadSectionIndexes(input.sections));
  input.sorted_bytes = 0;
  input.is_index_copy = false;
  co_return Status{};
}

Task<Status> KeyLoader::SortSlots(SlotRange slots, IndexBatch& batch, IndexSorter& sorter) {
  std::vector<MemoryBlock>& offered_pages = space_.pool().offered_pages();
  while (true) {
    std::optional<IndexSorter::Damage> damage;
    std::vector<MemoryBlock> pages;
    const size_t offered_count = offered_pages.size();
    co_await space_.context().runtime.RunOnWorker([&](const std::stop_token& stop) {
      damage = sorter.Sort(batch, slots, stop);
      const size_t page_count = sorter.key_count() * kTableBytesPerKey / kHugePageBytes + 1;
      // Small tables use the heap, so the pages may stay unused until the end of Load.
      if (page_count > 1 && !IsLowMemoryModeEnabled()) {
        pages = PrefaultHugePages(page_count - std::min(page_count, offered_count), stop);
      }
    });
    std::ranges::move(pages, std::back_inserter(offered_pages));
    if (!damage) co_return Status{};
    SortInput& input = batch[damage->input_index];
    if (!input.is_index_copy) {
      co_return MakeIndexError(*space_.segments()[input.segment].content.file, damage->slot);
    }
    CO_RETURN_IF_ERROR(co_await ReplaceIndexCopy(input));
  }
}

Task<> KeyLoader::FillTables(SlotRange slots, const IndexSorter& sorter) {
  SegmentSet& segments = space_.segments();
  const auto remove_reference = [&](const KeyEntry& entry) { segments.RemoveReference(entry); };
  for (const SegmentHandle segment : sorter.repeating_segments()) {
    segments[segment].content.file->MarkRepeatedKeys();
  }
  size_t step_cost = 0;
  for (SlotId slot = slots.first; slot <= slots.last; ++slot.value) {
    if (partition_.index_bytes[slot.value] == 0) continue;
    if (!tables_.FindTable(slot))
      tables_.GetOrCreateTable(slot).SetDepth(table_depths_[slot.value]);
    KeyTable& table = *tables_.FindTable(slot);
    for (size_t index = 0; index < sorter.GetBucketCount(slot); ++index) {
      const auto [entries, corrections] = sorter.GetBucket(slot, index);
      step_cost += kBucketCost + entries.size() + corrections.size() * kCorrectionCost +
                   table.key_count() / sorter.GetBucketCount(slot);
      for (const KeyEntry& entry : entries) segments.AddReference(entry);
      table.InsertSorted(entries, remove_reference);
      for (const IndexEntry& correction : corrections) ApplyCorrection(table, correction);
      if (step_cost < kCopiedEntriesPerStep) continue;
      step_cost = 0;
      co_await space_.context().runtime.Yield();
    }
  }
}

void KeyLoader::ApplyCorrection(KeyTable& table, const IndexEntry& correction) {
  KeyEntry* key = table.Find(correction.digest);
  if (!key) return;
  switch (correction.kind) {
    case IndexEntryKind::kPut:
      return table.SetInfo(*key, correction.info);
    case IndexEntryKind::kExpiry:
      return table.SetExpiry(*key, correction.info.expiry);
    case IndexEntryKind::kTombstone:
      space_.segments().RemoveReference(*key);
      return table.Erase(*key);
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

}  // namespace pinkv
