// Brings the data of parsed requests into the CPU's caches, and from the disk into memory. It
// changes only caches: a command finds or reads its data by itself. See journal/input-tick.md.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "runtime/async/task_scope.h"
#include "server/connection/request_batch.h"
#include "server/execution/slot_load_meter.h"
#include "storage/keys/value_load_listener.h"
#include "storage/range/range_index.h"

namespace pinkv {

// Overlaps the cache misses of the index entries, values and members of many batches.
class RequestPrefetcher {
 public:
  explicit RequestPrefetcher(Store& store) : store_(store) {}

  // The arguments of `requests` stay valid until Flush.
  void AddRequests(const RequestList& requests);
  // The same for only their keys and names, whose earlier prefetch may have been evicted.
  void AddKeys(const RequestList& requests);
  void Flush();

 private:
  // A series of requests for members of the same key.
  struct MemberSeries {
    SlotId slot;
    KeyDigest digest;
    MemberLookups lookups;
  };

  void PrefetchKeys();
  MemberSeries& FindSeries(SlotId slot, const KeyDigest& digest);
  void PrefetchMembers(MemberSeries& series);

  Store& store_;
  std::vector<KeyLookup> lookups_;
  // The requests on a busy collection alternate with those on other keys, which replace each other.
  std::array<MemberSeries, 4> member_series_;
  size_t replaced_index_ = 0;
};

// Of the batches whose reads have started and ended. See ProbeDiskWhileReadsStall.
struct LoadCounts {
  uint64_t started_count = 0;
  uint64_t finished_count = 0;
  SlotLoadMeter* slot_loads = nullptr;  // Counts each read, unless it is null.
};

// Reads the uncached values and members of one connection's batch.
class BatchLoader : private ValueLoadListener {
 public:
  BatchLoader(const BatchLoader&) = delete;
  BatchLoader& operator=(const BatchLoader&) = delete;

 protected:
  // `store` is null on the seed port, which loads nothing.
  BatchLoader(Executor& executor, Store* store, SchedulingGroup& group, LoadCounts& counts)
      : store_(store), counts_(counts), scope_(executor, &group) {}
  ~BatchLoader() { CancelLoads(); }

  // Returns false if nothing needs a read. Otherwise HandleLoadedBatch follows, and `requests` stay
  // valid until then. A batch with many keys takes several calls, while has_more_loads().
  bool StartNextLoads(const RequestList& requests);
  bool has_more_loads() const { return next_lookup_index_ > 0; }
  void CancelLoads();
  // Its loads have succeeded or failed. It must neither start nor cancel any.
  virtual void HandleLoadedBatch() = 0;

 private:
  void HandleLoadedValue(uint64_t /*tag*/) final { FinishLoad(); }
  Task<> LoadMember(Request request);
  void BeginLoad(SlotId slot);
  void FinishLoad();

  Store* const store_;
  LoadCounts& counts_;
  uint32_t pending_count_ = 0;
  uint32_t next_lookup_index_ = 0;  // 0 once the batch's last load has started.
  TaskScope scope_;
};

}  // namespace pinkv
