#include "keys/compaction.h"

#include <algorithm>

#include "base/check.h"
#include "io/combinators.h"
#include "keys/key_loader.h"
#include "keys/segment_repair.h"
#include "log/repair_source.h"

namespace pinkv {

Compaction::Compaction(KeySpace& space, std::vector<SegmentHandle> inputs)
    : space_(space),
      output_sequence_(space.segments().ReserveSequence()),
      inputs_(std::move(inputs)) {}

Task<Status> Compaction::Run(size_t worker_count) {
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
  const auto run_worker = [&](size_t index) -> Task<Status> {
    Status result = co_await CopySlots(retaining_inputs, ranges[index]);
    if (!result && (status || !IsStorageFailure(status.error().code))) status = std::move(result);
    co_return Status{};
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(runtime, ranges.size(), worker_count, run_worker));
  CO_RETURN_IF_ERROR(status);

  co_await space_.WaitForRetiredTables();
  for (const SegmentHandle input : inputs_) {
    PINKV_CHECK(segments[input].usage.live_bytes == 0, "a key still refers to {}",
                segments[input].content.file->data_file()->path());
    segments.Close(input);
  }
  runtime.ReachProbe("key_index.compacted");
  if (ranges.size() > 1) runtime.ReachProbe("key_index.compacted_in_parallel");
  co_return Status{};
}

Task<Status> Compaction::CopySlots(std::span<const SegmentHandle> segments, SlotRange slots) {
  Worker worker;
  for (const SegmentHandle segment : segments) {
    const SectionFileRef& file = space_.segments()[segment].content.file;
    worker.inputs.push_back({segment,
                             {space_.context(), file, ValueSegmentReader::Access::kIndexAndRecords,
                              WorkClass::kCompaction},
                             file->sections().SelectSlots(slots)});
  }
  while (Input* input = worker.FindNextInput()) {
    const Section section = *input->remaining_sections.first;
    ++input->remaining_sections.first;
    if (++worker.entry_count % kEntriesPerStep == 0) co_await space_.context().runtime.Yield();
    if (space_.segments()[input->segment].content.dropped_slots.Contains(section.slot)) continue;
    CO_RETURN_IF_ERROR(co_await CopySection(worker, *input, section));
  }
  if (worker.output) CO_RETURN_IF_ERROR(co_await FinishOutput(worker));
  co_return Status{};
}

Compaction::Input* Compaction::Worker::FindNextInput() {
  if (inputs.empty()) return nullptr;
  const auto get_next_slot = [](const Input& input) {
    return input.remaining_sections.empty() ? kSlotCount
                                            : input.remaining_sections.first->slot.value;
  };
  Input& input = *std::ranges::min_element(inputs, {}, get_next_slot);
  return input.remaining_sections.empty() ? nullptr : &input;
}

Task<Status> Compaction::CopySection(Worker& worker, Input& input, const Section& section) {
  const SlotId slot = section.slot;
  CO_ASSIGN_OR_RETURN(const bool has_stored_index, co_await LoadIndex(worker, input, section));
  const StorageContext& context = space_.context();
  const bool is_damaged =
      context.repair != nullptr && context.repair->IsDamaged(*input.reader.file().data_file());
  worker.oldest_garbage_sequence.reset();
  for (size_t index = 0; index < worker.entries.size(); ++index) {
    if (++worker.entry_count % kEntriesPerStep == 0) co_await space_.context().runtime.Yield();
    space_.tables().PrefetchAhead(slot, worker.entries, index);
    IndexEntry& entry = worker.entries[index];
    const bool is_put = entry.kind == IndexEntryKind::kPut;
    if (is_put) {
      const std::optional<KeyInfo> info =
          space_.tables().FindInfoAt(slot, entry.digest, {input.segment, entry.file_offset});
      if (!info) continue;
      entry.info = *info;
    } else if (!IsMarkerNeeded(worker, input.segment, slot, entry)) {
      continue;
    }

    if (!worker.output) {
      CO_ASSIGN_OR_RETURN(worker.output,
                          co_await SegmentBuilder::Create(space_, WorkClass::kCompaction));
    }
    if (!is_put) {
      worker.output->AddMarker(slot, entry);
    } else if (!has_stored_index) {
      CO_RETURN_IF_ERROR(co_await RecoverPut(worker, input, slot, entry));
    } else {
      const Result<std::string_view> bytes = co_await input.reader.ReadStoredRecord(entry);
      const Result<PutRecord> record =
          bytes ? DecodeStoredRecord(*bytes, input.reader.file(), entry.file_offset)
                : std::unexpected(bytes.error());
      if (record && (!is_damaged || context.hasher.ComputeDigest(record->key) == entry.digest)) {
        worker.output->AddPut(slot, entry, *bytes, {input.segment, entry.file_offset});
      } else if (context.repair == nullptr) {
        co_return std::unexpected(record.error());
      } else {
        CO_RETURN_IF_ERROR(co_await RecoverPut(worker, input, slot, entry));
      }
    }
    if (worker.output->IsFull()) {
      CO_RETURN_IF_ERROR(co_await FinishOutput(worker));
    } else if (worker.output->NeedsFlush()) {
      CO_RETURN_IF_ERROR(co_await worker.output->Flush());
    }
  }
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

Task<Status> Compaction::RecoverPut(Worker& worker, Input& input, SlotId slot, IndexEntry& entry) {
  CO_ASSIGN_OR_RETURN(const std::string stored,
                      co_await RecoverRecord(space_, input.segment, slot, entry));
  if (!stored.empty()) {
    worker.output->AddPut(slot, entry, stored, {input.segment, entry.file_offset});
  }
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
  if (!worker.oldest_garbage_sequence)
    worker.oldest_garbage_sequence = FindOldestGarbageSequence(slot);
  return *worker.oldest_garbage_sequence <= segments[input].sequence;
}

uint64_t Compaction::FindOldestGarbageSequence(SlotId slot) const {
  for (const SegmentHandle handle : space_.segments().listed()) {
    const ValueSegment& segment = space_.segments()[handle];
    if (segment.usage.garbage_bytes() > 0 && !segment.content.dropped_slots.Contains(slot) &&
        segment.content.file->sections().FindSection(slot) && !IsInput(handle)) {
      return segment.sequence;
    }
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
