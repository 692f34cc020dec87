#include "storage/keys/compaction.h"

#include <boost/container/static_vector.hpp>

#include <algorithm>

#include "base/check.h"
#include "base/huge_page_retention.h"
#include "runtime/async/combinators.h"
#include "storage/keys/key_loader.h"
#include "storage/keys/segment_builder.h"
#include "storage/keys/segment_repair.h"
#include "storage/log/damaged_file.h"
#include "storage/log/repair_source.h"

namespace pinkv {
namespace {

constexpr uint64_t kMaxPrefetchedIndexBytes = 8 * kCacheLineBytes;
constexpr size_t kIndexPrefetchDistance = 4;  // In sections of one input.

// The read buffers of all inputs and workers share this fraction of a flush buffer, because the
// caches have to leave their peak free. See journal/memory-overhead.md.
constexpr uint64_t kReadBufferDivisor = 3;
constexpr uint64_t kMinReadBufferBytes = 128 * kKiB;
// Bounds the memory for the survivors of tiny records.
constexpr size_t kMaxSurvivorCount = 4 * 1024;

}  // namespace

struct Compaction::Input {
  uint16_t GetNextSlot() const {
    return remaining_sections.empty() ? kSlotCount : remaining_sections.first->slot.value;
  }

  // The disk has written the indexes to memory, where each would be a cache miss.
  void PrefetchNextIndexes() {
    if (prefetched_count == 0) prefetched_end = remaining_sections.first;
    for (; prefetched_count < kIndexPrefetchDistance && prefetched_end != remaining_sections.limit;
         ++prefetched_count, ++prefetched_end) {
      const auto index = reader.FindBufferedBytes(prefetched_end->offset + prefetched_end->tag,
                                                  prefetched_end->GetIndexSize());
      if (!index) return;
      const uint64_t size = std::min(index->size(), kMaxPrefetchedIndexBytes) + kCacheLineBytes - 1;
      PrefetchMemory(index->data(), 0, static_cast<ptrdiff_t>(size));
    }
  }
  Section TakeSection() {
    if (prefetched_count > 0) --prefetched_count;
    const Section section = *remaining_sections.first++;
    PrefetchNextIndexes();
    return section;
  }

  SegmentHandle segment;
  ValueSegmentReader reader;
  SectionRange remaining_sections;
  size_t prefetched_count = 0;  // Of the first remaining sections.
  SectionIterator prefetched_end{};
};

// No other task closes a listed segment while a compaction runs.
struct Compaction::OlderSegment {
  SegmentHandle segment;
  // The segment has no section from the worker's current slot up to this one.
  SlotId next_slot;
};

// An index entry of an input.
struct Compaction::Item {
  bool is_put() const { return entry.kind == IndexEntryKind::kPut; }
  std::string_view GetStoredRecord() const {
    return {stored_record, kRecordChecksumBytes + entry.record_size};
  }

  IndexEntry entry;
  Input* input;
  const char* stored_record;  // Null until it is read.
  SlotId slot;
  bool has_exact_size = true;  // False if the index was rebuilt.
  bool is_file_damaged = false;
};

struct Compaction::Worker {
  // The oldest input with the lowest remaining slot, or null.
  Input* FindNextInput() {
    for (; slot < kSlotCount; slot = std::exchange(next_slot, kSlotCount), input_index = 0) {
      for (; input_index < inputs.size(); ++input_index) {
        const uint16_t input_slot = inputs[input_index].GetNextSlot();
        if (input_slot == slot) return &inputs[input_index];
        next_slot = std::min(next_slot, input_slot);
      }
    }
    return nullptr;
  }

  std::vector<Input> inputs;
  uint16_t slot = 0;
  uint16_t next_slot = kSlotCount;  // The lowest of the inputs before input_index.
  size_t input_index = 0;

  std::vector<IndexEntry> entries;
  std::vector<Item> candidates;  // Not looked up yet.
  std::vector<Item> survivors;   // Not copied yet.
  std::vector<Buffer> buffers;   // Former read buffers, into which items may point.
  std::optional<SegmentBuilder> output;
  size_t lookup_count = 0;
  // FindOldestGarbageSequence of the last slot that needed it.
  std::optional<SlotId> garbage_slot;
  uint64_t oldest_garbage_sequence = 0;
  std::vector<OlderSegment> older_segments;
};

Compaction::Compaction(KeySpace& space, std::vector<SegmentHandle> inputs)
    : space_(space),
      output_sequence_(space.segments().ReserveSequence()),
      inputs_(std::move(inputs)),
      omits_salt_(space.context().MustMinimizeGarbage() &&
                  std::ranges::all_of(inputs_, [&](SegmentHandle input) {
                    return space.segments()[input].content.file->salt() == 0;
                  })) {}

Task<Status> Compaction::Run(size_t worker_count) {
  const HugePageRetention buffer_pages;
  SegmentSet& segments = space_.segments();
  std::vector<SegmentHandle> retaining_inputs;
  FileSet files;
  for (const SegmentHandle input : inputs_) {
    if (segments[input].usage.retained_bytes() == 0) continue;
    retaining_inputs.push_back(input);
    files.push_back(segments[input].content);
  }
  Runtime& runtime = space_.context().runtime;
  std::vector<SlotRange> ranges = {{SlotId{0}, SlotId{kSlotCount - 1}}};
  if (worker_count > 1) ranges = (co_await PartitionSlots(runtime, files, 1, worker_count)).ranges;
  // SegmentBuilder::Finish must not be cancelled, so an error does not stop the other workers.
  Status status;
  const uint64_t buffer_bytes = space_.context().flush_buffer_bytes / kReadBufferDivisor;
  const auto run_worker = [&](size_t index) -> Task<Status> {
    Status result =
        co_await CopySlots(retaining_inputs, ranges[index], buffer_bytes / ranges.size());
    if (!result && (status || !IsStorageFailure(status.error().code))) status = std::move(result);
    co_return Status{};
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(runtime, ranges.size(), worker_count, run_worker));
  CO_RETURN_IF_ERROR(status);

  co_await space_.WaitForRetiredTables();
  // The keys may have been loaded from a file's index copy, which its sections can contradict.
  for (const SegmentHandle input : inputs_) {
    if (segments[input].usage.live_bytes == 0) continue;
    co_return MakeError(ErrorCode::kCorruption, "the indexes of {} omit a key that refers to it",
                        segments[input].content.file->data_file()->path());
  }
  for (const SegmentHandle input : inputs_) segments.Close(input);
  runtime.ReachProbe("key_index.compacted");
  if (ranges.size() > 1) runtime.ReachProbe("key_index.compacted_in_parallel");
  co_return Status{};
}

Task<Status> Compaction::CopySlots(std::span<const SegmentHandle> segments, SlotRange slots,
                                   uint64_t buffer_bytes) {
  Worker worker{.older_segments = ListOlderSegments()};
  for (const SegmentHandle segment : segments) {
    const SectionFileRef& file = space_.segments()[segment].content.file;
    worker.inputs.push_back({segment,
                             {space_.context(), file, ValueSegmentReader::Access::kIndexAndRecords,
                              WorkClass::kCompaction},
                             file->sections().SelectSlots(slots)});
  }
  for (Input& input : worker.inputs) {
    input.reader.RetainBuffers(worker.buffers);
    input.reader.LimitReadAhead(std::max(buffer_bytes / segments.size(), kMinReadBufferBytes));
  }
  for (size_t section_count = 1; Input* input = worker.FindNextInput(); ++section_count) {
    const Section section = input->TakeSection();
    if (section_count % kEntriesPerStep == 0) co_await space_.context().runtime.Yield();
    if (space_.segments()[input->segment].content.dropped_slots.Contains(section.slot)) continue;
    if (!AddBufferedSection(worker, *input, section)) {
      CO_RETURN_IF_ERROR(co_await ReadSection(worker, *input, section));
    } else if (worker.candidates.size() >= 4 * kLookupsPerBatch) {
      CO_RETURN_IF_ERROR(co_await ProcessCandidates(worker));
    }
  }
  CO_RETURN_IF_ERROR(co_await ProcessCandidates(worker));
  CO_RETURN_IF_ERROR(co_await CopySurvivors(worker));
  if (worker.output) CO_RETURN_IF_ERROR(co_await FinishOutput(worker));
  co_return Status{};
}

bool Compaction::AddBufferedSection(Worker& worker, Input& input, const Section& section) {
  const auto bytes = input.reader.FindBufferedBytes(section.offset, section.size);
  if (!bytes || section.tag > section.size) return false;
  const size_t initial_count = worker.candidates.size();
  const auto add_candidate = [&](const IndexEntry& entry) {
    // A damaged index may have any offsets.
    const uint64_t offset = std::min(entry.file_offset - uint64_t{section.offset}, section.tag);
    worker.candidates.push_back({entry, &input, bytes->data() + offset, section.slot});
  };
  if (IndexDecoder(section, input.reader.file().salt(), bytes->substr(section.tag))
          .VisitEntries(add_candidate))
    return true;
  worker.candidates.resize(initial_count);
  return false;
}

Task<Status> Compaction::ReadSection(Worker& worker, Input& input, const Section& section) {
  CO_RETURN_IF_ERROR(co_await ProcessCandidates(worker));
  CO_ASSIGN_OR_RETURN(const bool has_stored_index, co_await LoadIndex(worker, input, section));
  uint64_t candidate_bytes = 0;
  for (const IndexEntry& entry : worker.entries) {
    worker.candidates.push_back({entry, &input, nullptr, section.slot, has_stored_index});
    candidate_bytes += kEntryOverheadBytes + entry.record_size;
    if (candidate_bytes < kBackgroundStepBytes) continue;
    candidate_bytes = 0;
    CO_RETURN_IF_ERROR(co_await ProcessCandidates(worker));
  }
  CO_RETURN_IF_ERROR(co_await ProcessCandidates(worker));
  input.PrefetchNextIndexes();
  co_return Status{};
}

Task<Result<bool>> Compaction::LoadIndex(Worker& worker, Input& input, const Section& section) {
  const Status status = co_await input.reader.ReadIndex(section, worker.entries);
  if (status) co_return true;
  if (!ReportRepairableDamage(space_.context(), input.reader.file().data_file(), status.error())) {
    co_return std::unexpected(status.error());
  }
  CO_ASSIGN_OR_RETURN(worker.entries,
                      co_await RebuildIndex(space_, input.segment, section.slot, inputs_));
  co_return false;
}

Task<Status> Compaction::ProcessCandidates(Worker& worker) {
  const StorageContext& context = space_.context();
  boost::container::static_vector<KeyLookup, kLookupsPerBatch> lookups;
  for (std::span<Item> remaining = worker.candidates; !remaining.empty();) {
    const std::span<Item> batch = remaining.first(std::min(remaining.size(), kLookupsPerBatch));
    remaining = remaining.subspan(batch.size());
    worker.lookup_count += batch.size();
    if (worker.lookup_count >= kEntriesPerStep) {
      worker.lookup_count = 0;
      co_await context.runtime.Yield();
    }
    lookups.clear();
    for (const Item& item : batch) lookups.push_back({item.entry.digest, item.slot});
    space_.tables().PrefetchAll(lookups);
    for (Item& item : batch) {
      if (!IsSurvivor(worker, item)) continue;
      ValueSegmentReader& reader = item.input->reader;
      if (item.is_put() && item.stored_record == nullptr && item.has_exact_size) {
        const uint64_t size = kRecordChecksumBytes + item.entry.record_size;
        std::optional<std::string_view> bytes =
            reader.FindBufferedBytes(item.entry.file_offset, size);
        if (!bytes) {
          const Result<std::string_view> read = co_await reader.ReadStoredRecord(item.entry);
          if (!read && context.repair == nullptr) co_return std::unexpected(read.error());
          if (read) bytes = *read;
        }
        if (bytes) item.stored_record = bytes->data();
      }
      item.is_file_damaged = context.repair != nullptr && context.repair->has_damage() &&
                             context.repair->IsDamaged(*reader.file().data_file());
      worker.survivors.push_back(item);
    }
  }
  worker.candidates.clear();
  uint64_t buffer_bytes = 0;
  for (const Buffer& buffer : worker.buffers) buffer_bytes += buffer.size();
  if (buffer_bytes >= GetWorkerStepBytes(context) || worker.survivors.size() >= kMaxSurvivorCount) {
    co_return co_await CopySurvivors(worker);
  }
  co_return Status{};
}

bool Compaction::IsSurvivor(Worker& worker, Item& item) const {
  IndexEntry& entry = item.entry;
  if (!item.is_put()) return IsMarkerNeeded(worker, item.input->segment, item.slot, entry);
  const std::optional<KeyInfo> info =
      space_.tables().FindInfoAt(item.slot, entry.digest, {item.input->segment, entry.file_offset});
  if (info) entry.info = *info;
  return info.has_value();
}

Task<Status> Compaction::CopySurvivors(Worker& worker) {
  uint64_t byte_count = 0;
  for (const Item& item : worker.survivors) {
    byte_count += kEntryOverheadBytes + item.entry.record_size;
  }
  for (std::span<Item> items = worker.survivors; !items.empty();) {
    if (!worker.output) {
      CO_ASSIGN_OR_RETURN(worker.output, co_await SegmentBuilder::Create(
                                             space_, WorkClass::kCompaction, omits_salt_));
    }
    size_t count = 0;
    if (!items.front().is_put() || items.front().stored_record != nullptr) {
      const uint64_t size_limit = worker.output->PrepareStep(byte_count);
      co_await space_.context().runtime.RunOnWorker([&](const std::stop_token& /*stop*/) {
        count = CopyIntactItems(items, *worker.output, size_limit);
      });
    }
    if (count == 0) CO_RETURN_IF_ERROR(co_await RecoverPut(worker, items[count++]));
    items = items.subspan(count);
    CO_RETURN_IF_ERROR(
        co_await (worker.output->IsFull() ? FinishOutput(worker) : worker.output->Flush()));
  }
  worker.survivors.clear();
  worker.buffers.clear();
  co_return Status{};
}

size_t Compaction::CopyIntactItems(std::span<const Item> items, SegmentBuilder& output,
                                   uint64_t size_limit) const {
  size_t count = 0;
  while (count < items.size()) {
    if (count + kPrefetchDistance < items.size()) {
      PrefetchMemory(items[count + kPrefetchDistance].stored_record, 0, kPrefetchedRecordBytes);
    }
    const Item& item = items[count];
    const IndexEntry& entry = item.entry;
    if (!item.is_put()) {
      output.AddMarker(item.slot, entry);
    } else {
      if (item.stored_record == nullptr) break;
      const Result<PutRecord> record =
          DecodeStoredRecord(item.GetStoredRecord(), item.input->reader.file(), entry.file_offset);
      if (!record || (item.is_file_damaged &&
                      space_.context().hasher.ComputeDigest(record->key) != entry.digest)) {
        break;
      }
      output.AddPut(item.slot, entry, item.GetStoredRecord(),
                    {item.input->segment, entry.file_offset}, item.input->reader.file().salt());
    }
    ++count;
    if (output.IsFull() || output.size() >= size_limit) break;
  }
  return count;
}

Task<Status> Compaction::RecoverPut(Worker& worker, Item& item) {
  IndexEntry& entry = item.entry;
  const SegmentHandle segment = item.input->segment;
  if (space_.context().repair == nullptr) {
    co_return std::unexpected(
        DecodeStoredRecord(item.GetStoredRecord(), item.input->reader.file(), entry.file_offset)
            .error());
  }
  const bool was_lost = entry.is_lost;
  CO_ASSIGN_OR_RETURN(const std::string stored,
                      co_await RecoverRecord(space_, segment, item.slot, entry));
  // The record of an unsalted file may be intact, and only lack the proof that it is current.
  const SectionFile& file = item.input->reader.file();
  if (entry.is_lost && !was_lost && file.salt() == 0 && kept_inputs_.insert(segment).second) {
    CO_RETURN_IF_ERROR(co_await KeepDamagedFile(space_.context(), file.data_file()));
  }
  if (!stored.empty())
    worker.output->AddPut(item.slot, entry, stored, {segment, entry.file_offset});
  co_return {};
}

bool Compaction::IsMarkerNeeded(Worker& worker, SegmentHandle input, SlotId slot,
                                const IndexEntry& marker) const {
  const SegmentSet& segments = space_.segments();
  const KeyEntry* key = space_.tables().FindEntry(slot, marker.digest);
  const bool is_in_segment = key && !key->location().is_in_log();

  if (marker.kind == IndexEntryKind::kExpiry) {
    // Only the marker that set the current expiry of an older, surviving record matters.
    return is_in_segment &&
           space_.tables().FindTable(slot)->GetInfo(*key).expiry == marker.info.expiry &&
           segments[key->location().segment()].sequence <= segments[input].sequence &&
           !IsInput(key->location().segment());
  }
  // A newer record in a segment overrides all that the tombstone covers. One in the log does not
  // count: it may be deleted before its flush, which leaves no second tombstone.
  if (is_in_segment) return false;
  if (std::exchange(worker.garbage_slot, slot) != slot) {
    worker.oldest_garbage_sequence = FindOldestGarbageSequence(worker, slot);
  }
  return worker.oldest_garbage_sequence <= segments[input].sequence;
}

std::vector<Compaction::OlderSegment> Compaction::ListOlderSegments() const {
  const SegmentSet& segments = space_.segments();
  uint64_t max_sequence = 0;
  for (const SegmentHandle input : inputs_) {
    max_sequence = std::max(max_sequence, segments[input].sequence);
  }
  std::vector<OlderSegment> older_segments;
  for (const SegmentHandle handle : segments.listed()) {
    if (segments[handle].sequence > max_sequence) break;
    if (!IsInput(handle)) older_segments.push_back({.segment = handle});
  }
  return older_segments;
}

// Most segments have no section near `slot`, and searching each for every slot would be a long
// step.
uint64_t Compaction::FindOldestGarbageSequence(Worker& worker, SlotId slot) const {
  for (OlderSegment& older : worker.older_segments) {
    if (older.next_slot > slot) continue;
    const ValueSegment& segment = space_.segments()[older.segment];
    if (segment.usage.garbage_bytes() == 0 || segment.content.dropped_slots.Contains(slot))
      continue;
    older.next_slot = segment.content.file->sections().FindLowerBound(slot)->slot;
    if (older.next_slot == slot) return segment.sequence;
  }
  return UINT64_MAX;
}

bool Compaction::IsInput(SegmentHandle segment) const {
  return std::ranges::find(inputs_, segment) != inputs_.end();
}

Task<Status> Compaction::FinishOutput(Worker& worker) {
  CO_ASSIGN_OR_RETURN(const SegmentHandle segment, co_await worker.output->Finish());
  space_.segments().List(segment, output_sequence_, dropped_slots_);
  worker.output.reset();
  co_return Status{};
}

}  // namespace pinkv
