// The disk space for compactions and merges, which need space before they free any. See
// journal/disk-reserve.md.
#pragma once

#include "log/storage_context.h"

namespace pinkv {

// Free space for two log segments and the output of one compaction in each index.
inline constexpr uint64_t kReservedSegmentCount = 4;
// While disk space is scarce, garbage above this percentage of the live bytes is removed.
inline constexpr uint64_t kScarceSpaceGarbagePercent = 4;

// The most that one rewrite may write now: what StorageContext::compute_rewrite_limit allows, or
// else all but the reserved segments. UINT64_MAX if the free space is ample or unknown.
Task<uint64_t> MeasureRewriteSpace(StorageContext& context);

// Keeps the node's other rewrites and downloads from counting on `byte_count` free bytes.
class RewriteReservation {
 public:
  RewriteReservation(const StorageContext& context, uint64_t byte_count);
  RewriteReservation(const RewriteReservation&) = delete;
  RewriteReservation& operator=(const RewriteReservation&) = delete;
  ~RewriteReservation();

 private:
  LeaseBudget* budget_;
  uint64_t byte_count_;
};

}  // namespace pinkv
