// Appends the records of watches, and ends the abandoned ones after a time. Runs on the primary.
#pragma once

#include <span>
#include <vector>

#include "storage/store/log_writer.h"
#include "storage/store/logged_watch_table.h"

namespace pinkv {

// Every checkpoint holds the watches. This is room for about 70,000 with one key each, of which
// one host can take half.
inline constexpr uint64_t kMaxLoggedWatchBytes = 4 * kMiB;

class WatchLogger {
 public:
  WatchLogger(StoreCore& core, LogWriter& writer);

  // Fails with kLimitExceeded unless a watch of that host may grow to `watch_bytes`.
  Status CheckCapacity(uint64_t host_hash, uint64_t watch_bytes) const;
  // Requires a writing store that has access to the slot. Without `keys`, the watch covers the
  // slot. Returns the address at which it is applied.
  LogAddress AddKeys(LoggedWatchId id, uint64_t host_hash, std::span<const Key> keys);
  // Has no effect unless the store is writing.
  void EndWatch(LoggedWatchId id);

 private:
  struct DeferredEnd {
    LoggedWatchId id;
    uint64_t stop_count = 0;  // The writer's, when the watch ended.
  };

  Task<> Run();
  void RetryDeferredEnds();
  void EndOldWatches();
  LogAddress AppendUpdate(SlotId slot, const WatchUpdate& update);

  StoreCore& core_;
  LogWriter& writer_;
  std::vector<DeferredEnd> deferred_ends_;  // Their slots were held.
  TaskScope scope_;
};

}  // namespace pinkv
