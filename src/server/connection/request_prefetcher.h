// Prepares the requests of all connections of a port together, in stages. It prefetches their index
// entries, starts all of their disk reads with one system call, and only then lets the connections
// without a read execute, while the disk works. It changes only caches: a command finds or reads
// its data by itself. See journal/input-tick.md.
#pragma once

#include <vector>

#include "runtime/async/task_scope.h"
#include "server/connection/request_batch.h"

namespace pinkv {

class RequestPrefetcher {
 public:
  RequestPrefetcher(Runtime& runtime, Store& store, SchedulingGroup& group);

  // Returns once the values and members that `requests` read are cached, or have failed to load.
  // Requires a lookup, which may be that of a rejected request.
  Task<> PrepareRequests(const RequestList& requests);
  // True if one more batch can join the next stage without making it a long step.
  bool HasCapacity() const { return lookup_count_ < kMaxStagedLookupCount; }

 private:
  struct StagedBatch;

  static constexpr size_t kMaxStagedLookupCount = 512;

  Task<> RunStages();
  void PrefetchStagedBatches();

  Runtime& runtime_;
  Store& store_;
  IntrusiveList<Waiter> staged_batches_;
  std::vector<KeyLookup> lookups_;  // Scratch space.
  size_t lookup_count_ = 0;         // Since the last stage.
  bool has_unsubmitted_reads_ = false;
  bool had_reads_ = false;  // In the previous stage. Otherwise no connection waits for reads.
  bool has_cached_batch_ = false;  // A connection waits for `submitted_`.
  Notifier batch_staged_;
  Notifier submitted_;
  TaskScope scope_;
};

}  // namespace pinkv
