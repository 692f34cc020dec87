// The values of one key index: from the cache, from disk, or from another copy.
#pragma once

#include <optional>
#include <vector>

#include "keys/key_index.h"
#include "keys/value_cache.h"

namespace pinkv {

// KeyIndex documents the methods that it forwards.
class ValueReader {
 public:
  ValueReader(KeySpace& space, RecordLog& log, const LogFlusher& flusher);

  ValueCache& cache() { return cache_; }

  void Prefetch(const KeyEntry& entry) const;
  std::optional<PutRecord> ReadCached(SlotId slot, const KeyDigest& digest);
  std::optional<std::string_view> FindCachedName(SlotId slot, const KeyDigest& digest) const;
  uint64_t GetUncachedSize(SlotId slot, const KeyDigest& digest) const;
  Task<Result<PutRecord>> Read(SlotId slot, KeyDigest digest, Buffer& storage, ReadScope scope,
                               CachePolicy cache_policy);
  Semaphore& large_read_mutex() { return large_read_mutex_; }

  // One of these is called whenever the value of `entry` changes, and before `entry` is erased.
  void HandlePut(KeyEntry& entry, const PutRecord& record);
  void HandleDelete(KeyEntry& entry);

 private:
  // Reads from `file`, or from the log if that is null.
  Task<Result<PutRecord>> ReadFromDisk(SectionFileRef file, KeyEntry entry, Buffer& storage);
  // Replaces `storage` only on success.
  Task<Result<PutRecord>> ReadFromOtherCopy(SlotId slot, KeyDigest digest, Buffer& storage);
  SectionFileRef GetFile(ValueLocation location) const;
  Task<> RefreshCachedValues();

  StorageContext& context_;
  KeySpace& space_;
  RecordLog& log_;
  const LogFlusher& flusher_;
  ValueCache cache_;
  std::vector<std::pair<SlotId, KeyDigest>> keys_to_refresh_;
  Semaphore large_read_mutex_;  // Bounds the memory of concurrent reads.
  TaskScope scope_;
};

}  // namespace pinkv
