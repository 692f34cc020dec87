// The open value segments of one key index: their order, and how much of each is live.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "storage/keys/value_segment.h"

namespace pinkv {

// Bounds the memory of writing or compacting a file of small records.
inline constexpr size_t kMaxSegmentEntries = 256 * 1024;
inline constexpr uint64_t kMaxTargetSegmentBytes = 64 * kMiB;
// A segment is small if it has less than this fraction of both the bytes and the entries of a full
// one.
inline constexpr uint64_t kSmallSegmentDivisor = 4;
inline constexpr uint64_t kUnlistedSequence = UINT64_MAX;
// The disk bytes that accounting assumes for a record's checksum and index entry, and for a marker.
// A file with an index copy stores each index entry twice.
inline constexpr uint64_t kEntryOverheadBytes = 32;
inline constexpr uint64_t kMarkerBytes = 26;

constexpr uint64_t EstimatePutBytes(uint32_t size_class) {
  return DecodeSizeClass(size_class) + kEntryOverheadBytes;
}

inline uint64_t GetTargetSegmentBytes(const StorageContext& context) {
  return std::min(context.segment_size_bytes, kMaxTargetSegmentBytes);
}

// Estimated disk bytes.
struct SegmentUsage {
  uint64_t live_bytes = 0;  // Of the records that a KeyEntry refers to.
  uint64_t put_bytes = 0;   // Of all records, and of the sections that were never loaded.
  uint64_t marker_bytes = 0;
  bool has_loss_markers = false;
  uint64_t entry_count = 0;

  uint64_t total_bytes() const { return put_bytes + marker_bytes; }
  uint64_t garbage_bytes() const { return put_bytes - live_bytes; }
  // At most this much survives compaction.
  uint64_t retained_bytes() const { return live_bytes + marker_bytes; }

  void Add(const SegmentUsage& other) {
    live_bytes += other.live_bytes;
    put_bytes += other.put_bytes;
    marker_bytes += other.marker_bytes;
    has_loss_markers |= other.has_loss_markers;
    entry_count += other.entry_count;
  }

  void CountEntry(const IndexEntry& entry) {
    has_loss_markers |= entry.is_lost;
    ++entry_count;
    if (entry.kind == IndexEntryKind::kPut) {
      put_bytes += EstimatePutBytes(EncodeSizeClass(entry.record_size));
    } else {
      marker_bytes += kMarkerBytes;
    }
  }
};

struct ValueSegment {
  SegmentUsage usage;
  // Entries override those of lower sequence numbers.
  uint64_t sequence = kUnlistedSequence;
  FileSetEntry content;  // The file is null after Close.
  bool is_pruned = false;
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
  // Forgets the dropped slots of which the file has no section, so that migrations do not enlarge
  // the manifest entries of old files.
  void PruneDroppedSlots(SegmentHandle handle);

  // Records the listed files, by copying only their handles.
  void Freeze();
  // The listed files as of Freeze. Later calls return none.
  Task<FileSet> TakeFrozenFiles(Executor& executor);
  uint64_t freeze_count() const { return freeze_count_; }
  // Of the calls of List, DropSlots and Freeze.
  uint64_t change_count() const { return change_count_; }

  // The size at which a compaction ends an output, and the size below which a segment is small.
  uint64_t GetTargetBytes(const StorageContext& context) const;
  uint64_t GetSmallBytes(const StorageContext& context) const;

  ValueSegment& operator[](SegmentHandle handle) { return segments_[handle]; }
  const ValueSegment& operator[](SegmentHandle handle) const { return segments_[handle]; }
  // In sequence order.
  std::span<const SegmentHandle> listed() const { return listed_; }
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
  void CopyFrozenFiles(size_t max_count);

  std::vector<ValueSegment> segments_;
  std::vector<SegmentHandle> listed_;
  std::deque<SegmentHandle> closed_;  // Not reused yet, oldest first.
  uint64_t next_sequence_ = 0;
  uint64_t listed_bytes_ = 0;
  uint64_t replaced_bytes_ = 0;
  uint64_t section_memory_bytes_ = 0;
  uint64_t change_count_ = 0;

  uint64_t freeze_count_ = 0;
  std::vector<SegmentHandle> frozen_handles_;  // Empty once all are copied to frozen_files_.
  FileSet frozen_files_;
  std::map<SegmentHandle, FileSetEntry> closed_since_freeze_;
};

}  // namespace pinkv
