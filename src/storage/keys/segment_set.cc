#include "storage/keys/segment_set.h"

#include "base/slot_ranges.h"
#include "storage/keys/index_verification.h"

#include "storage/files/section_cursor.h"

namespace pinkv {
namespace {

// Segments grow beyond the configured size once this many would not hold the data.
constexpr uint64_t kMaxFullSegmentCount = 4096;

}  // namespace

Result<SegmentHandle> SegmentSet::Open(FileSetEntry content) {
  SegmentHandle handle = segments_.size();
  if (!closed_.empty() && segments_[closed_.front()].usage.live_bytes == 0) {
    handle = closed_.front();
    closed_.pop_front();
  } else if (handle < ValueLocation::kSegmentCount) {
    segments_.emplace_back();
  } else {
    return MakeError(ErrorCode::kLimitExceeded,
                     "a shard copy holds at most {} value segments: use more shards", handle);
  }
  section_memory_bytes_ += content.file->GetMemoryBytes();
  content.tag = MakeIndexTag(*content.file);
  segments_[handle] = {.content = std::move(content)};
  return handle;
}

void SegmentSet::List(SegmentHandle handle, uint64_t sequence, const SlotSet& dropped_slots) {
  ValueSegment& segment = segments_[handle];
  segment.sequence = sequence;
  segment.content.dropped_slots = segment.content.dropped_slots | dropped_slots;
  const auto get_sequence = [&](SegmentHandle other) { return segments_[other].sequence; };
  listed_.insert(std::ranges::upper_bound(listed_, sequence, {}, get_sequence), handle);
  listed_bytes_ += segment.content.file->data_file()->file().size();
  ++change_count_;
}

void SegmentSet::Close(SegmentHandle handle) {
  FileSetEntry content = std::exchange(segments_[handle].content, {});
  section_memory_bytes_ -= content.file->GetMemoryBytes();
  closed_.push_back(handle);
  if (segments_[handle].sequence == kUnlistedSequence) return;
  listed_.erase(std::ranges::find(listed_, handle));
  const uint64_t file_bytes = content.file->data_file()->file().size();
  listed_bytes_ -= file_bytes;
  replaced_bytes_ += file_bytes;
  if (!frozen_handles_.empty()) closed_since_freeze_.try_emplace(handle, std::move(content));
}

void SegmentSet::DropSlots(const SlotSet& slots) {
  CopyFrozenFiles(SIZE_MAX);
  for (const SegmentHandle handle : listed_) {
    ValueSegment& segment = segments_[handle];
    segment.content.dropped_slots = segment.content.dropped_slots | slots;
    segment.is_pruned = false;
  }
  ++change_count_;
}

void SegmentSet::PruneDroppedSlots(SegmentHandle handle) {
  ValueSegment& segment = segments_[handle];
  if (std::exchange(segment.is_pruned, true)) return;
  std::vector<SlotRange> pruned;
  SectionCursor cursor(segment.content.file->sections());
  for (const SlotRange range : segment.content.dropped_slots.ranges()) {
    if (cursor.SelectSlots(range).empty()) continue;
    pruned.push_back(range);
  }
  segment.content.dropped_slots = UniteSlotRanges(pruned);
}

void SegmentSet::Freeze() {
  frozen_handles_ = listed_;
  frozen_files_.clear();
  closed_since_freeze_.clear();
  ++freeze_count_;
  ++change_count_;
}

Task<FileSet> SegmentSet::TakeFrozenFiles(Executor& executor) {
  for (CopyFrozenFiles(kFilesPerStep); !frozen_handles_.empty(); CopyFrozenFiles(kFilesPerStep)) {
    co_await executor.Yield();
  }
  co_return std::exchange(frozen_files_, {});
}

void SegmentSet::CopyFrozenFiles(size_t max_count) {
  if (frozen_handles_.empty()) return;
  // The flush appends its own segments.
  frozen_files_.reserve(frozen_handles_.size() + kFilesPerStep);
  for (; max_count > 0 && frozen_files_.size() < frozen_handles_.size(); --max_count) {
    const SegmentHandle handle = frozen_handles_[frozen_files_.size()];
    const auto closed = closed_since_freeze_.find(handle);
    frozen_files_.push_back(closed == closed_since_freeze_.end() ? segments_[handle].content
                                                                 : closed->second);
  }
  if (frozen_files_.size() < frozen_handles_.size()) return;
  frozen_handles_.clear();
  closed_since_freeze_.clear();
}

uint64_t SegmentSet::GetTargetBytes(const StorageContext& context) const {
  return std::clamp(listed_bytes_ / kMaxFullSegmentCount, GetTargetSegmentBytes(context),
                    kMaxTargetSegmentBytes);
}

uint64_t SegmentSet::GetSmallBytes(const StorageContext& context) const {
  // Merging the full segments of every flush would write each record once more.
  const uint64_t flush_bytes = std::max(
      context.flush_buffer_bytes / 2, listed_bytes_ / kMaxFullSegmentCount / kSmallSegmentDivisor);
  return std::min(GetTargetBytes(context) / kSmallSegmentDivisor, flush_bytes);
}

uint64_t SegmentSet::GetMemoryBytes() const {
  return segments_.capacity() * sizeof(ValueSegment) + section_memory_bytes_;
}

}  // namespace pinkv
