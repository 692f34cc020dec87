#include "storage/log/log_tail.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "storage/log/batch.h"

namespace pinkv {
namespace {

constexpr size_t kChunkBytes = 256 * kKiB;

}  // namespace

Task<Buffer> PrefaultBatchMemory(Executor& executor, size_t size) {
  Buffer memory = Buffer::Allocate(size);
  for (size_t offset = 0; offset < size; offset += kBlockSize) {
    if (offset % kChunkBytes == 0) co_await executor.Yield();
    memory.data()[offset] = 0;
  }
  co_return memory;
}

char* LogTail::AllocateBatch(LogAddress address, size_t size) {
  if (size > free_bytes_) {
    const bool takes_offer = size >= kMinPrefaultedBytes && size <= offered_memory_.size();
    chunks_.push_back({address, address,
                       takes_offer ? std::exchange(offered_memory_, {})
                                   : Buffer::Allocate(std::max(size, kChunkBytes))});
    free_bytes_ = chunks_.back().memory.size();
    memory_bytes_ += free_bytes_;
  }
  Chunk& chunk = chunks_.back();
  chunk.end = address + size;
  free_bytes_ -= size;
  return chunk.memory.data() + (address - chunk.begin);
}

std::optional<Buffer> LogTail::FindBatches(LogAddress address, size_t max_bytes) const {
  std::optional<Buffer> bytes = FindBytes(address);
  if (!bytes) return std::nullopt;
  const size_t size = MeasureWholeBatches(bytes->view(), max_bytes);
  if (size == 0) return std::nullopt;
  return bytes->Slice(0, size);
}

std::optional<Buffer> LogTail::FindBytes(LogAddress address) const {
  const auto chunk = std::ranges::upper_bound(chunks_, address, {}, &Chunk::end);
  if (chunk == chunks_.end() || address < chunk->begin) return std::nullopt;
  return chunk->memory.Slice(address - chunk->begin, chunk->end - address);
}

void LogTail::GetPieces(LogAddress address, size_t size,
                        std::vector<std::string_view>& pieces) const {
  pieces.clear();
  for (const LogAddress end = address + size; address < end;) {
    const std::optional<Buffer> bytes = FindBytes(address);
    PINKV_CHECK(bytes, "address {} is not in the tail", address);
    address = address + pieces.emplace_back(bytes->view().substr(0, end - address)).size();
  }
}

void LogTail::Truncate(LogAddress end) {
  for (; !chunks_.empty() && chunks_.back().begin >= end; chunks_.pop_back()) {
    memory_bytes_ -= chunks_.back().memory.size();
  }
  if (!chunks_.empty()) chunks_.back().end = end;
  free_bytes_ = 0;  // A socket may still be sending the truncated bytes.
}

void LogTail::Evict(LogAddress evictable_end, uint64_t capacity_bytes) {
  while (memory_bytes_ > capacity_bytes && chunks_.size() > 1 &&
         chunks_.front().end <= evictable_end) {
    memory_bytes_ -= chunks_.front().memory.size();
    chunks_.pop_front();
  }
}

}  // namespace pinkv
