#include "keys/segment_builder.h"

namespace pinkv {

constexpr ptrdiff_t kRelocationsPerBatch = 32;
constexpr size_t kBatchesPerStep = 16;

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
}

void SegmentBuilder::AddMarker(SlotId slot, const IndexEntry& entry) {
  writer_.Add(slot, entry, {});
  usage_.CountEntry(entry);
}

bool SegmentBuilder::IsFull() const {
  return usage_.total_bytes() >= space_->segments().GetTargetBytes(space_->context()) ||
         usage_.entry_count >= kMaxSegmentEntries;
}

Task<Result<SegmentHandle>> SegmentBuilder::Finish() {
  CO_ASSIGN_OR_RETURN(SectionFileRef file, co_await writer_.Finish());
  SegmentSet& segments = space_->segments();
  CO_ASSIGN_OR_RETURN(const SegmentHandle segment, segments.Open({.file = std::move(file)}));
  segments[segment].usage = usage_;

  const SlotTables& tables = space_->tables();
  for (size_t batch_index = 0; !relocations_.empty(); ++batch_index) {
    if (batch_index % kBatchesPerStep == 0) co_await space_->context().runtime.Yield();
    const std::ranges::subrange batch(
        relocations_.begin(),
        std::ranges::next(relocations_.begin(), kRelocationsPerBatch, relocations_.end()));
    tables.PrefetchAll(batch);
    for (const Relocation& relocation : batch) {
      const ValueLocation source(relocation.source_bits);
      if (KeyEntry* entry = tables.FindEntryAt(relocation.slot, relocation.digest, source)) {
        segments.RemoveReference(*entry);
        entry->location_bits = ValueLocation(segment, relocation.file_offset).bits();
        segments.AddReference(*entry);
      }
    }
    relocations_.erase(batch.begin(), batch.end());
  }
  co_return segment;
}

}  // namespace pinkv
