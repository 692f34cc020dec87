// The open value segments of one key index: their order, and how much of each is live.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "keys/value_segment.h"

namespace pinkv {

// Bounds the memory of writing or compacting a file of small records.
inline constexpr size_t kMaxSegmentEntries = 256 * 1024;
// The disk bytes that accounting assumes for an index entry and a record checksum.
inline constexpr uint64_t kEntryOverheadBytes = 20;

constexpr uint64_t EstimatePutBytes(uint32_t size_class) {
  return DecodeSizeClass(size_class) + kEntryOverheadBytes;
}

inline uint64_t GetTargetSegmentBytes(const StorageContext& context) {
  return std::min(context.segment_size_bytes, 64 * kMiB);
}

// Estimated disk bytes.
struct SegmentUsage {
  uint64_t live_bytes = 0;  // Of the records that a KeyEntry refers to.
  uint64_t put_bytes = 0;   // Of all records, and of the sections that were never loaded.
  uint64_t marker_bytes = 0;

  uint64_t total_bytes() const { return put_bytes + marker_bytes; }
  uint64_t garbage_bytes() const { return put_bytes - live_bytes; }
  // At most this much survives compaction.
  uint64_t retained_bytes() const { return live_bytes + marker_bytes; }

  void CountEntry(const IndexEntry& entry) {
    if (entry.kind == IndexEntryKind::kPut) {
      put_bytes += EstimatePutBytes(EncodeSizeClass(entry.record_size));
    } else {
      marker_bytes += kEntryOverheadBytes;
    }
  }
};

struct ValueSegment {
  SegmentUsage usage;
  // Entries override those of lower sequence numbers. A segment that is not listed yet has the
  // maximum.
  uint64_t sequence = UINT64_MAX;
  FileSetEntry content;  // The file is null after Close.
};

class SegmentSet {
 public:
  // Assigns a handle, so that KeyEntries can refer to the file. Invalidates references.
  Result<SegmentHandle> Open(FileSetEntry content);
  // Returns a number above all earlier ones.
  uint64_t ReserveSequence() { return next_sequence_++; }
  // Adds an open segment to the files of later checkpoints.
  void List(SegmentHandle handle, uint64_t sequence, const SlotSet& dropped_slots);
  // Releases the file. The handle is reused once no KeyEntry refers to it.
  void Close(SegmentHandle handle);
  void DropSlots(const SlotSet& slots);

  ValueSegment& operator[](SegmentHandle handle) { return segments_[handle]; }
  const ValueSegment& operator[](SegmentHandle handle) const { return segments_[handle]; }
  // In sequence order.
  std::span<const SegmentHandle> listed() const { return listed_; }
  FileSet GetListedFiles() const;
  // The total size of the listed files that were closed.
  uint64_t replaced_bytes() const { return replaced_bytes_; }
  uint64_t GetMemoryBytes() const;

  // Call these after an entry takes a location, and before it gives one up.
  void AddReference(const KeyEntry& entry) {
    segments_[entry.location().segment()].usage.live_bytes += EstimatePutBytes(entry.size_class);
  }
  void RemoveReference(const KeyEntry& entry) {
    if (entry.location().is_in_log()) return;
    segments_[entry.location().segment()].usage.live_bytes -= EstimatePutBytes(entry.size_class);
  }

 private:
  std::vector<ValueSegment> segments_;
  std::vector<SegmentHandle> listed_;
  uint64_t next_sequence_ = 0;
  uint64_t replaced_bytes_ = 0;
};

}  // namespace pinkv
