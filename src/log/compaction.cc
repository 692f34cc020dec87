#include "log/compaction.h"

#include <algorithm>

#include "base/check.h"

namespace pinkv {

Compaction::Compaction(KeySpace& space, const std::vector<SegmentHandle>& inputs)
    : space_(space), output_sequence_(space.segments().ReserveSequence()) {
  for (const SegmentHandle handle : inputs) {
    const ValueSegment& segment = space.segments()[handle];
    const SectionFileRef& file = segment.content.file;
    inputs_.push_back({handle,
                       {space.context(), file, ValueSegmentReader::Access::kIndexAndRecords,
                        WorkClass::kCompaction},
                       file->sections()});
    if (segment.usage.retained_bytes() == 0) inputs_.back().remaining_sections = {};
  }
}

Task<Status> Compaction::Run() {
  SegmentSet& segments = space_.segments();
  while (Input* input = FindNextInput()) {
    const Section& section = input->remaining_sections.front();
    input->remaining_sections = input->remaining_sections.subspan(1);
    if (++entry_count_ % kEntriesPerStep == 0) co_await space_.context().runtime.Yield();
    if (segments[input->segment].content.dropped_slots.Contains(section.slot)) continue;
    CO_RETURN_IF_ERROR(co_await CopySection(*input, section));
  }
  if (output_) CO_RETURN_IF_ERROR(co_await FinishOutput());

  co_await space_.WaitForRetiredTables();
  for (const Input& input : inputs_) {
    PINKV_CHECK(segments[input.segment].usage.live_bytes == 0, "a key still refers to {}",
                input.reader.file().data_file()->path());
    segments.Close(input.segment);
  }
  space_.context().runtime.ReachProbe("key_index.compacted");
  co_return Status{};
}

Compaction::Input* Compaction::FindNextInput() {
  const auto get_next_slot = [](const Input& input) {
    return input.remaining_sections.empty() ? kSlotCount : input.remaining_sections[0].slot.value;
  };
  Input& input = *std::ranges::min_element(inputs_, {}, get_next_slot);
  return input.remaining_sections.empty() ? nullptr : &input;
}

Task<Status> Compaction::CopySection(Input& input, const Section& section) {
  const SlotId slot = section.slot;
  CO_RETURN_IF_ERROR(co_await input.reader.ReadIndex(section, entries_));
  oldest_garbage_sequence_.reset();
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (++entry_count_ % kEntriesPerStep == 0) co_await space_.context().runtime.Yield();
    space_.tables().PrefetchAhead(slot, entries_, index);
    IndexEntry& entry = entries_[index];
    const bool is_put = entry.kind == IndexEntryKind::kPut;
    if (is_put) {
      const std::optional<KeyInfo> info =
          space_.tables().FindInfoAt(slot, entry.digest, {input.segment, entry.file_offset});
      if (!info) continue;
      entry.info = *info;
    } else if (!IsMarkerNeeded(input.segment, slot, entry)) {
      continue;
    }

    if (!output_) {
      CO_ASSIGN_OR_RETURN(output_, co_await SegmentBuilder::Create(space_, WorkClass::kCompaction));
    }
    if (is_put) {
      CO_ASSIGN_OR_RETURN(const auto bytes, co_await input.reader.ReadStoredRecord(entry));
      CO_RETURN_IF_ERROR(DecodeStoredRecord(bytes, input.reader.file(), entry.file_offset));
      output_->AddPut(slot, entry, bytes, {input.segment, entry.file_offset});
    } else {
      output_->AddMarker(slot, entry);
    }
    if (output_->IsFull()) {
      CO_RETURN_IF_ERROR(co_await FinishOutput());
    } else if (output_->NeedsFlush()) {
      CO_RETURN_IF_ERROR(co_await output_->Flush());
    }
  }
  co_return Status{};
}

bool Compaction::IsMarkerNeeded(SegmentHandle input, SlotId slot, const IndexEntry& marker) {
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
  if (!oldest_garbage_sequence_) oldest_garbage_sequence_ = FindOldestGarbageSequence(slot);
  return *oldest_garbage_sequence_ <= segments[input].sequence;
}

uint64_t Compaction::FindOldestGarbageSequence(SlotId slot) const {
  for (const SegmentHandle handle : space_.segments().listed()) {
    const ValueSegment& segment = space_.segments()[handle];
    if (segment.usage.garbage_bytes() > 0 && !segment.content.dropped_slots.Contains(slot) &&
        segment.content.file->FindSection(slot) && !IsInput(handle)) {
      return segment.sequence;
    }
  }
  return UINT64_MAX;
}

bool Compaction::IsInput(SegmentHandle segment) const {
  return std::ranges::find(inputs_, segment, &Input::segment) != inputs_.end();
}

Task<Status> Compaction::FinishOutput() {
  CO_ASSIGN_OR_RETURN(const SegmentHandle segment, co_await output_->Finish());
  space_.segments().List(segment, output_sequence_, dropped_slots_);
  output_.reset();
  co_return Status{};
}

}  // namespace pinkv
