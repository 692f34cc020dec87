#include "log/segment_builder.h"

namespace pinkv {

Task<Result<SegmentBuilder>> SegmentBuilder::Create(KeySpace& space, WorkClass work_class) {
  CO_ASSIGN_OR_RETURN(auto file, co_await SectionFileWriter::Create(
                                     space.context().files, FileKind::kValueSegment, work_class));
  co_return SegmentBuilder(space, std::move(file));
}

void SegmentBuilder::AddPut(SlotId slot, const IndexEntry& entry, std::string_view stored_record,
                            ValueLocation source) {
  const auto file_offset = static_cast<uint32_t>(writer_.Add(slot, entry, stored_record));
  relocations_.push_back({entry.digest, file_offset, source.bits(), slot});
  usage_.CountEntry(entry);
  ++entry_count_;
}

void SegmentBuilder::AddMarker(SlotId slot, const IndexEntry& entry) {
  writer_.Add(slot, entry, {});
  usage_.CountEntry(entry);
  ++entry_count_;
}

bool SegmentBuilder::IsFull() const {
  return usage_.total_bytes() >= GetTargetSegmentBytes(space_->context()) ||
         entry_count_ >= kMaxSegmentEntries;
}

Task<Result<SegmentHandle>> SegmentBuilder::Finish() {
  CO_ASSIGN_OR_RETURN(SectionFileRef file, co_await writer_.Finish());
  SegmentSet& segments = space_->segments();
  CO_ASSIGN_OR_RETURN(const SegmentHandle segment, segments.Open({.file = std::move(file)}));
  segments[segment].usage = usage_;

  const SlotTables& tables = space_->tables();
  for (; !relocations_.empty(); relocations_.pop_front()) {
    if (relocations_.size() % kEntriesPerStep == 0) co_await space_->context().runtime.Yield();
    if (relocations_.size() > kPrefetchDistance) {
      const Relocation& later = relocations_[kPrefetchDistance];
      tables.Prefetch(later.slot, later.digest);
    }
    const Relocation& relocation = relocations_.front();
    const ValueLocation source(relocation.source_bits);
    if (KeyEntry* entry = tables.FindEntryAt(relocation.slot, relocation.digest, source)) {
      segments.RemoveReference(*entry);
      entry->location_bits = ValueLocation(segment, relocation.file_offset).bits();
      segments.AddReference(*entry);
    }
  }
  co_return segment;
}

}  // namespace pinkv
