// Reads small values into the cache before their requests run. See journal/value-loads.md.
//
// The common load is an array element and one File::StartRead, and a single task finishes all that
// have completed. A load gets a task of its own only if it needs the rest of ValueReader: its
// record is in the log or in an unsalted file, another copy reads it, or its read is late or fails.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <vector>

#include "storage/keys/value_load_listener.h"
#include "storage/keys/value_reader.h"

namespace pinkv {

class ValueLoader {
 public:
  explicit ValueLoader(ValueReader& reader);
  // Notifies the listeners of the unfinished loads.
  ~ValueLoader();

  // KeyAccess documents both.
  bool StartLoad(const KeyLookup& lookup, ValueLoadListener& listener, uint64_t tag);
  void CancelLoads(const ValueLoadListener& listener);

 private:
  struct Load;

  struct Subscription {
    ValueLoadListener* listener;
    uint64_t tag;
  };

  struct LocalRead final : ReadListener {
    explicit LocalRead(Load& load);
    void HandleRead(Result<Buffer> result) override;

    Load& load;
    MonotonicTime start_time;
    ValueReader::MeteredRead measurement;
    Result<Buffer> bytes;
  };

  struct Load : IntrusiveListHook {
    explicit Load(ValueLoader& loader) : loader(loader), scope(loader.context_.runtime) {}

    ValueLoader& loader;
    std::optional<ValueReader::StoredRecord> stored;  // Empty while the load is free.
    absl::InlinedVector<Subscription, 2> subscriptions;
    // It continues without listeners, so that the meter sees its latency.
    std::optional<LocalRead> local_read;
    std::shared_ptr<ValueReader::HedgedRead> hedged_read;
    Buffer task_storage;
    // The task uses the repair source, so it ends with the last listener, like a request's own
    // read.
    bool has_task = false;
    TaskScope scope;
  };

  Load& AllocateLoad();
  void StartReading(Load& load);
  void StartLocalRead(Load& load);
  Task<> RunLocalRead(Load& load, FileRange range);
  // Finishes the completed local reads and hedges the late ones. Never returns.
  Task<> RunCompletions();
  void PrefetchCompletedEntries();
  void FinishLocalRead(Load& load);
  // Makes a task wait for the local read, or for another copy's record.
  void StartHedging(Load& load);
  void SpawnTask(Load& load, Task<> task);
  Task<> RunTask(Load& load, Task<> task);
  Task<> ReadWithoutArray(Load& load);
  Task<> FinishHedgedRead(Load& load, Task<std::optional<Result<PutRecord>>> read);
  // Also keeps later calls of StartLoad from joining `load`.
  void NotifyListeners(Load& load);
  void ReleaseIfUnused(Load& load);

  ValueReader& reader_;
  StorageContext& context_;
  std::vector<std::unique_ptr<Load>> loads_;
  std::vector<Load*> free_loads_;
  // Exactly the loads that have a listener.
  absl::flat_hash_map<KeyDigest, Load*> awaited_loads_;
  IntrusiveList<Load> hedgeable_loads_;       // Their local reads are pending. Oldest first.
  IntrusiveList<Load> completed_loads_;       // Their local reads have a result.
  std::vector<KeyLookup> completed_lookups_;  // Only keeps its capacity.
  size_t local_read_count_ = 0;
  // Is offered to another copy with each load, and replaced only if one accepts it.
  std::shared_ptr<ValueReader::HedgedRead> spare_read_;
  Notifier changed_;
  TaskScope scope_;
};

}  // namespace pinkv
