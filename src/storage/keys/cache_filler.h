// Fills the free part of a value cache by scanning segments, while the disk is near its IOPS cap.
//
// Such a disk has bandwidth to spare. Busy keys are rewritten often and so gather in few segments,
// which the misses reveal: the segment with the most misses per byte is scanned first. It changes
// only the cache, and leaves damage to the other readers. Each local read of a client adds to the
// scan's byte budget, so the scans of all copies together are bounded by the node's read rate. See
// journal/cache-filling.md.
#pragma once

#include <optional>
#include <vector>

#include "storage/keys/key_space.h"
#include "storage/keys/value_cache.h"

namespace pinkv {

// Larger values could evict each other before they are used, so they are not read in advance.
inline constexpr uint64_t kMaxLoadedValueBytes = 8 * kKiB;

class CacheFiller {
 public:
  CacheFiller(KeySpace& space, ValueCache& cache)
      : space_(space),
        cache_(cache),
        scope_(space.context().runtime, &space.context().background_group) {}

  // For a value that a client's request has not found in the cache.
  void RecordMiss(const KeyEntry& entry);
  // For a small value that is read from this node's disk.
  void RecordDiskRead();

 private:
  bool ShouldStart() const;
  std::optional<SegmentHandle> SelectSegment() const;
  Task<> FillCache();
  // These fail with kLimitExceeded once the cache stays full, or the read budget stays exhausted.
  Task<Status> ScanSegment(SegmentHandle segment);
  Task<Status> ScanSections(SegmentHandle segment, SectionFileRef file, SectionRange sections);
  Task<Status> WaitForFreeMemory();
  Task<Status> AcquireReadBudget(uint64_t byte_count);
  bool HasLowYield() const;
  // The key's entry if `record`, an index entry of `file`, is its current value and not cached.
  KeyEntry* FindUncachedEntry(SegmentHandle segment, const SectionFileRef& file, SlotId slot,
                              const IndexEntry& record) const;

  KeySpace& space_;
  ValueCache& cache_;
  std::vector<uint32_t> miss_counts_;  // By SegmentHandle. They decay.
  uint64_t total_miss_count_ = 0;
  // Of the current scan.
  uint64_t read_budget_bytes_ = 0;
  uint64_t scanned_bytes_ = 0;
  uint64_t cached_bytes_ = 0;
  TaskScope scope_;
};

}  // namespace pinkv
