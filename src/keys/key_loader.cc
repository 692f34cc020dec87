#include "keys/key_loader.h"

#include <algorithm>

#include "base/check.h"
#include "io/combinators.h"

namespace pinkv {
namespace {

constexpr size_t kReadConcurrency = 8;
// Two batches are in memory at a time.
constexpr size_t kMaxSlotRangeCount = 16;
constexpr uint64_t kMinBatchBytes = kMiB;
constexpr uint64_t kMinPutEntryBytes = 14;

}  // namespace

Task<SlotPartition> PartitionSlots(Executor& executor, const FileSet& files,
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
  co_return SlotPartition{std::move(ranges), bytes_per_range};
}

KeyLoader::~KeyLoader() {
  for (SlotId slot; slot.value < kSlotCount; ++slot.value) {
    if (tables_.FindTable(slot)) space_.RetireTable(tables_.ExchangeTable(slot, nullptr));
  }
  for (const SegmentHandle segment : segments_) space_.segments().Close(segment);
}

Task<Status> KeyLoader::Load(FileSet files) {
  for (const FileSetEntry& file : files) {
    CO_ASSIGN_OR_RETURN(const SegmentHandle segment, space_.segments().Open(file));
    segments_.push_back(segment);
  }
  Runtime& runtime = space_.context().runtime;
  std::vector<IndexBatch> batches = co_await PlanBatches(files);
  IndexBatch previous;
  for (IndexBatch& batch : batches) {
    const auto read_input = [&](size_t index) { return ReadInput(batch.inputs[index]); };
    const auto read_or_apply = [&](size_t index) {
      return index == 0
                 ? RunConcurrently(runtime, batch.inputs.size(), kReadConcurrency, read_input)
                 : ApplyBatch(std::move(previous));
    };
    CO_RETURN_IF_ERROR(co_await RunConcurrently(runtime, 2, 2, read_or_apply));
    previous = std::move(batch);
  }
  co_return co_await ApplyBatch(std::move(previous));
}

Task<std::vector<KeyLoader::IndexBatch>> KeyLoader::PlanBatches(const FileSet& files) const {
  Runtime& runtime = space_.context().runtime;
  const SlotPartition partition =
      co_await PartitionSlots(runtime, files, kMinBatchBytes, kMaxSlotRangeCount);
  std::vector<IndexBatch> batches;
  for (const SlotRange& slots : partition.ranges) {
    uint64_t batch_bytes = UINT64_MAX;
    for (size_t index = 0; index < files.size(); ++index) {
      const SectionRange sections = files[index].file->sections().SelectSlots(slots);
      if (sections.empty()) continue;
      // Only a range with a very large slot takes several batches.
      if (batch_bytes > 2 * partition.min_range_bytes) {
        batches.push_back({.slots = slots});
        batch_bytes = 0;
      }
      batches.back().inputs.push_back({.segment = segments_[index], .sections = sections});
      batch_bytes += sections.CountIndexBytes();
    }
    co_await runtime.Yield();
  }
  co_return batches;
}

Task<Status> KeyLoader::ReadInput(BatchInput& input) const {
  const FileSetEntry content = space_.segments()[input.segment].content;
  ValueSegmentReader reader(space_.context(), content.file, ValueSegmentReader::Access::kIndexOnly,
                            work_class_);
  const auto is_dropped = [&](const Section& section) {
    return content.dropped_slots.Contains(section.slot);
  };
  const auto end = input.sections.end();
  for (auto first = input.sections.begin();
       (first = std::find_if_not(first, end, is_dropped)) != end;) {
    const auto last = std::find_if(first, end, is_dropped);
    CO_RETURN_IF_ERROR(co_await reader.AppendIndexes({first, last}, input.indexes));
    first = last;
  }
  input.indexes.shrink_to_fit();
  co_return Status{};
}

Task<Status> KeyLoader::ApplyBatch(IndexBatch batch) {
  std::vector<BatchInput*> live_inputs;
  for (SlotId slot = batch.slots.first; slot <= batch.slots.last;) {
    SlotId next_slot{kSlotCount};
    live_inputs.clear();
    for (BatchInput& input : batch.inputs) {
      ValueSegment& segment = space_.segments()[input.segment];
      auto& [section, limit] = input.sections;
      for (; section != limit && segment.content.dropped_slots.Contains(section->slot); ++section) {
        segment.usage.put_bytes += section->size;
      }
      if (section == limit) continue;
      if (section->slot == slot) live_inputs.push_back(&input);
      next_slot = std::min(next_slot, section->slot);
    }
    if (IsYieldDue(batch.inputs.size() / 8)) co_await space_.context().runtime.Yield();
    if (live_inputs.empty()) {
      slot = next_slot;
      continue;
    }
    CO_RETURN_IF_ERROR(co_await ApplySlot(slot, live_inputs));
    ++slot.value;
  }
  co_return Status{};
}

Task<Status> KeyLoader::ApplySlot(SlotId slot, std::span<BatchInput* const> inputs) {
  Runtime& runtime = space_.context().runtime;
  const bool is_new = tables_.FindTable(slot) == nullptr;
  KeyTable& table = tables_.GetOrCreateTable(slot);
  uint64_t index_bytes = 0;
  for (const BatchInput* input : inputs) index_bytes += input->sections.first->GetIndexSize();
  if (is_new) table.Reserve(index_bytes / kMinPutEntryBytes);

  for (BatchInput* input : inputs) {
    const Section section = *input->sections.first;
    const auto index =
        std::string_view(input->indexes).substr(input->applied_bytes, section.GetIndexSize());
    IndexDecoder decoder(*space_.segments()[input->segment].content.file, section, index);
    input->applied_bytes += index.size();
    ++input->sections.first;
    do {
      CO_RETURN_IF_ERROR(decoder.DecodeBlock(entries_));
      for (size_t entry_index = 0; entry_index < entries_.size(); ++entry_index) {
        tables_.PrefetchAhead(slot, entries_, entry_index);
        ApplyEntry(table, input->segment, entries_[entry_index]);
      }
      if (IsYieldDue(entries_.size())) co_await runtime.Yield();
    } while (!decoder.is_finished());
  }
  for (std::optional<uint32_t> cursor = 0; is_new && (cursor = table.ShrinkPartition(*cursor));) {
    if (IsYieldDue(kEntriesPerStep / 16)) co_await runtime.Yield();
  }
  co_return Status{};
}

bool KeyLoader::IsYieldDue(size_t entry_count) {
  step_entry_count_ += entry_count;
  if (step_entry_count_ < kEntriesPerStep) return false;
  step_entry_count_ = 0;
  return true;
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
                                     const std::function<Task<Status>()>& after_visit,
                                     const LostKeyVisitor& visit_lost) {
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
        if (entry.is_lost && visit_lost) {
          const auto name = FindKeyName(bytes, space_.context().hasher, entry.digest);
          visit_lost(
              {section.slot, name.value_or(""), info->type, info->expiry, info->collection, {}},
              entry.digest, name.has_value());
          continue;
        }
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
