// The newest batches of a log, in memory.
#pragma once

#include <deque>
#include <optional>
#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "runtime/async/buffer.h"
#include "runtime/async/executor.h"
#include "runtime/async/task.h"

namespace pinkv {

// Copying this much into new memory is a long step, mostly of page faults.
inline constexpr size_t kMinPrefaultedBytes = 2 * kMiB;

// Allocates memory for a large batch, and takes its page faults in steps.
Task<Buffer> PrefaultBatchMemory(Executor& executor, size_t size);

// A batch is contiguous, and its bytes never change while a returned Buffer shares them.
class LogTail {
 public:
  // Returns the memory for the next batch, which has `size` bytes and starts at `address`.
  char* AllocateBatch(LogAddress address, size_t size);
  // The next batch of at least kMinPrefaultedBytes that fits gets `memory`.
  void OfferMemory(Buffer memory) { offered_memory_ = std::move(memory); }
  // Whole batches from the boundary `address`, as MeasureWholeBatches selects them.
  std::optional<Buffer> FindBatches(LogAddress address, size_t max_bytes) const;
  // The contiguous bytes from `address` on. They include the rest of its batch.
  std::optional<Buffer> FindBytes(LogAddress address) const;
  // Replaces `pieces` by the `size` bytes from `address`, which the tail must hold.
  void GetPieces(LogAddress address, size_t size, std::vector<std::string_view>& pieces) const;

  void Truncate(LogAddress end);
  // Drops batches before `evictable_end` while the tail exceeds `capacity_bytes`.
  void Evict(LogAddress evictable_end, uint64_t capacity_bytes);

 private:
  struct Chunk {
    LogAddress begin;
    LogAddress end;
    Buffer memory;
  };

  std::deque<Chunk> chunks_;
  Buffer offered_memory_;
  size_t free_bytes_ = 0;  // In the last chunk.
  uint64_t memory_bytes_ = 0;
};

}  // namespace pinkv
