#include "storage/store/memory_budget.h"

#include <algorithm>

#include "storage/log/storage_context.h"

namespace pinkv {

// Exceeds the ratio of the runs' disk bytes to their filters and block indexes.
constexpr uint64_t kMaxRangeBytesPerIndexByte = 256;

MemoryShares DivideMemoryBudget(uint64_t budget_bytes, uint64_t key_index_bytes,
                                uint64_t range_index_bytes, uint64_t segment_bytes,
                                std::optional<uint64_t> cache_bytes) {
  // Rounding keeps the caches from being resized for every new key.
  const uint64_t granularity = std::max<uint64_t>(budget_bytes / 128, 1);
  const uint64_t index_bytes = AlignUp(key_index_bytes + range_index_bytes, granularity);
  uint64_t available_bytes =
      std::max({budget_bytes - std::min(budget_bytes, index_bytes), budget_bytes / 8, 512 * kKiB});

  MemoryShares shares;
  shares.section_directory_bytes = budget_bytes / 16;
  shares.pending_bytes = std::min(available_bytes / 16, 16 * kMiB);
  // A tail of several segments saves the flush its reads. A shorter one only feeds the replicas.
  const uint64_t log_divisor = available_bytes / 8 >= segment_bytes ? 8 : 32;
  shares.log_cache_bytes = std::min(available_bytes / log_divisor, 64 * kMiB);
  // The flush buffer holds one segment.
  const uint64_t flush_share_bytes =
      std::min({available_bytes / 8, segment_bytes, kMaxFlushBufferBytes});
  // Smaller segments would all be merged again.
  shares.flush_buffer_bytes = std::max(flush_share_bytes, 4 * kMiB);

  // The range index's part follows the sizes of the data. Per byte on disk, keys take about four
  // times the resident memory of members.
  const uint64_t weighted_range_bytes = 4 * range_index_bytes;
  uint64_t range_weight = 2;
  if (weighted_range_bytes > 2 * key_index_bytes) range_weight = 3;
  if (key_index_bytes > 2 * weighted_range_bytes) range_weight = 1;
  shares.memtable_bytes = available_bytes / 8 * range_weight;
  // The overlay is nearly empty unless commits stall, and an unused range index takes nothing.
  const uint64_t max_range_bytes = range_index_bytes * kMaxRangeBytesPerIndexByte;
  shares.buffer_bytes =
      shares.log_cache_bytes + flush_share_bytes + std::min(shares.memtable_bytes, max_range_bytes);

  // The overlay's table and batches take about twice the pending bytes.
  const uint64_t total_cache_bytes =
      cache_bytes.value_or(available_bytes - shares.buffer_bytes - 2 * shares.pending_bytes);
  shares.range_cache_bytes = std::min(total_cache_bytes / 5 * range_weight, max_range_bytes);
  shares.value_cache_bytes = total_cache_bytes - shares.range_cache_bytes;
  return shares;
}

}  // namespace pinkv
