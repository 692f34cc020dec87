// Moves records into a new value segment: writes the file, then redirects their KeyEntries.
#pragma once

#include <deque>

#include "keys/key_space.h"

namespace pinkv {

class SegmentBuilder {
 public:
  static Task<Result<SegmentBuilder>> Create(KeySpace& space, WorkClass work_class);

  // Slots never decrease. `source` is the location that the key's entry has for this record.
  void AddPut(SlotId slot, const IndexEntry& entry, std::string_view stored_record,
              ValueLocation source);
  void AddMarker(SlotId slot, const IndexEntry& entry);

  bool IsFull() const;
  bool NeedsFlush() const { return writer_.NeedsFlush(); }
  Task<Status> Flush() { return writer_.Flush(); }
  // Syncs the file and redirects the keys that still have their source location. The caller lists
  // the segment without suspending. After an error nothing has changed. Must not be cancelled
  // unless the KeySpace is destroyed too.
  Task<Result<SegmentHandle>> Finish();

 private:
  struct Relocation {
    KeyDigest digest;
    uint32_t file_offset;
    uint64_t source_bits : ValueLocation::kBitCount;
    SlotId slot;
  };

  SegmentBuilder(KeySpace& space, std::unique_ptr<SectionFileWriter> file)
      : space_(&space), writer_(std::move(file)) {}

  KeySpace* space_;
  ValueSegmentWriter writer_;
  SegmentUsage usage_;
  std::deque<Relocation> relocations_;
};

}  // namespace pinkv
