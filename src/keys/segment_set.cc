#include "keys/segment_set.h"

#include <limits>

namespace pinkv {

Result<SegmentHandle> SegmentSet::Open(FileSetEntry content) {
  const auto is_reusable = [](const ValueSegment& segment) {
    return !segment.content.file && segment.usage.live_bytes == 0;
  };
  const size_t index = std::ranges::find_if(segments_, is_reusable) - segments_.begin();
  if (index > std::numeric_limits<SegmentHandle>::max()) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "a shard copy holds at most {} value segments: use a larger segment size or "
                     "more shards",
                     index);
  }
  if (index == segments_.size()) segments_.emplace_back();
  segments_[index] = {.content = std::move(content)};
  return index;
}

void SegmentSet::List(SegmentHandle handle, uint64_t sequence, const SlotSet& dropped_slots) {
  ValueSegment& segment = segments_[handle];
  segment.sequence = sequence;
  segment.content.dropped_slots = segment.content.dropped_slots | dropped_slots;
  const auto get_sequence = [&](SegmentHandle other) { return segments_[other].sequence; };
  listed_.insert(std::ranges::upper_bound(listed_, sequence, {}, get_sequence), handle);
}

void SegmentSet::Close(SegmentHandle handle) {
  const FileSetEntry content = std::exchange(segments_[handle].content, {});
  if (std::erase(listed_, handle) > 0) replaced_bytes_ += content.file->data_file()->file().size();
}

void SegmentSet::DropSlots(const SlotSet& slots) {
  for (const SegmentHandle handle : listed_) {
    SlotSet& dropped_slots = segments_[handle].content.dropped_slots;
    dropped_slots = dropped_slots | slots;
  }
}

FileSet SegmentSet::GetListedFiles() const {
  FileSet files;
  files.reserve(listed_.size());
  for (const SegmentHandle handle : listed_) files.push_back(segments_[handle].content);
  return files;
}

uint64_t SegmentSet::GetMemoryBytes() const {
  uint64_t size = segments_.capacity() * sizeof(ValueSegment);
  for (const ValueSegment& segment : segments_) {
    if (segment.content.file) size += segment.content.file->sections().GetMemoryBytes();
  }
  return size;
}

}  // namespace pinkv
