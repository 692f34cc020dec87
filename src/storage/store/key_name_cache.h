// Reads ahead of running scans. See journal/key-scan.md.
//
// A scan visits keys in digest order, which is unrelated to their order on disk. So the names of a
// window of upcoming keys are read in disk order, in large paced reads, and kept in memory.
//
// A digest always has the same name, so nothing here is ever invalidated. The key index alone
// decides which keys a scan returns, and the scan itself reads any name that is missing here.
#pragma once

#include <list>
#include <optional>
#include <string_view>

#include "base/checksum.h"
#include "base/identifiers.h"
#include "base/memory_quota.h"
#include "runtime/async/runtime.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"

namespace pinkv {

struct StoreCore;

// Serves one store, which outlives it. Cursors are those of ScanKeys over all slots.
class KeyNameCache {
 public:
  // Charges up to `limit_bytes` to `quota`, and grows only while half of the quota is free.
  KeyNameCache(Runtime& runtime, MemoryQuota& quota, uint64_t limit_bytes);
  ~KeyNameCache();

  // Applies to the windows that are read from now on.
  void set_limit_bytes(uint64_t limit_bytes) { limit_bytes_ = limit_bytes; }

  // Valid until the caller suspends.
  std::optional<std::string_view> FindName(const KeyHasher& hasher, SlotId slot,
                                           const KeyDigest& digest) const;
  // Waits, with a short timeout, while the window that contains `cursor` is being read.
  // Returns false after the timeout.
  Task<bool> WaitForNames(uint64_t cursor);
  // True if `cursor` belongs to a scan that is long enough to be read ahead.
  bool IsReadingAhead(uint64_t cursor);
  // Reports a page of `key_count` keys, of which `read_count` each took a disk read.
  void RecordPage(StoreCore& core, uint64_t cursor, uint64_t next_cursor, size_t key_count,
                  size_t read_count);

 private:
  struct Stream;

  Stream* FindStream(uint64_t cursor);
  Task<> RunStream(StoreCore& core, Stream& stream);
  // Returns 0 if no window should be read now.
  uint64_t ComputeWindowBytes(const Stream& stream) const;

  Runtime& runtime_;
  MemoryQuota& quota_;
  uint64_t limit_bytes_;
  std::list<Stream> streams_;  // One for each running scan.
  Notifier window_loaded_;
  TaskScope scope_;
};

}  // namespace pinkv
