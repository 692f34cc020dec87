// The data of one shard copy: log, indexes, checkpoints and leases. It knows nothing of peers.
//
// Invariants:
//   - checkpoint cut <= applied().address <= min(commit_address(), log().durable_address()).
//   - Indexes, compaction and checkpoints see committed records only.
//   - Cancelling a caller never leaves a mutation half done: it runs to its end in the store.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/slots.h"
#include "io/synchronization.h"
#include "log/record_log.h"
#include "retention/lease_registry.h"

namespace pinkv {

struct StoreOptions {
  std::string directory;
  std::string hash_seed;  // Cluster-wide secret.
  uint64_t segment_size_bytes = 64 * kMiB;
  Duration checkpoint_interval = 120s;
  uint64_t memory_budget_bytes = 256 * kMiB;
};

enum class StoreState {
  kEmpty,     // A new directory. log() is empty and accepts nothing.
  kSeeding,   // Stores a log from some origin, but has no checkpoint and applies nothing.
  kComplete,  // Has the whole shard as of applied().
};

enum class SlotAccess { kNotOwned, kOwned, kHeld };

// The payload of a ControlRecord. Its parts take effect atomically, in this order.
struct ShardChange {
  SlotSet dropped_slots;                       // Their data is removed.
  std::optional<ImportId> import;              // Its files become the data of imported_slots.
  SlotSet imported_slots;                      // Earlier data of these slots is removed first.
  std::optional<SlotSet> owned_slots;          // Replaces owned_slots().
  std::optional<std::string> migration_state;  // Replaces migration_state().
  bool computes_digest = false;                // Every copy computes a digest at this batch's end.
};

// Summarizes the owned slots' keys, values, expiries and members, as read from disk.
struct ContentDigest {
  uint64_t key_count = 0;
  uint64_t digest = 0;

  bool operator==(const ContentDigest&) const = default;
};

struct StoreStatistics {
  uint64_t key_count = 0;  // In owned slots.
  uint64_t expiring_key_count = 0;
  uint64_t disk_bytes = 0;
  uint64_t index_memory_bytes = 0;  // Memory that cannot be evicted.
  uint64_t checkpoint_count = 0;    // Published since Open.
};

class Store {
 public:
  // Recovers the last checkpoint and the log. Records after the cut are applied once Commit covers
  // them. Fails with kCorruption if anything is missing or damaged.
  static Task<Result<std::unique_ptr<Store>>> Open(Runtime& runtime, BackgroundScheduler& scheduler,
                                                   LeaseBudget& lease_budget, StoreOptions options);
  // Cancels background work and deletes nothing; equivalent to a process crash.
  ~Store();

  StoreState state() const;
  // Set by an I/O error or corruption. The store then writes, deletes and serves nothing.
  const std::optional<Error>& failure() const;
  // Notified when the log's end, the durable or applied address, or backpressure changes.
  Notifier& progress();
  // Notified when state(), failure(), is_writing(), slot access or migration_state() changes.
  Notifier& state_changed();

  StorageContext& context();
  LeaseRegistry& leases();
  StoreStatistics GetStatistics() const;
  // Covers indexes, memtables, caches and buffers. Caches get what the indexes leave.
  void SetMemoryBudget(uint64_t budget_bytes);

  // ---- Seeding

  // Makes an empty store the complete copy of a new shard that owns `slots`.
  Task<Status> Initialize(SlotSet slots);
  // In any state: durably discards data and leases, and starts an empty log at `origin`.
  Task<Status> BeginSeeding(LogOrigin origin);
  // Completes seeding atomically with another copy's checkpoint, whose files are in
  // context().files. Fails with kConflict unless the durable log contains its cut.
  Task<Status> InstallCheckpoint(Checkpoint checkpoint);

  // ---- Log

  // For reading. BeginSeeding replaces the object, so keep no reference across a suspension.
  const RecordLog& log() const;
  // RecordLog::ReadBatches, safe against BeginSeeding.
  Task<Result<Buffer>> ReadBatches(LogAddress address, size_t max_bytes);
  // The first import in `batches` whose files are absent. AppendBatches refuses such batches.
  Result<std::optional<ImportId>> FindMissingImport(std::string_view batches) const;
  Status AppendBatches(std::string_view batches);
  // Fails with kCorruption if `address` is below commit_address().
  Task<Status> TruncateTail(LogAddress address);
  // Waits for Initialize, BeginSeeding and TruncateTail calls whose callers were cancelled.
  Task<> WaitForLogMutations();
  // Appends the first batch of `epoch`.
  void AppendEpochRecord(Epoch epoch);
  // Declares the log committed through the boundary `address` <= log().end(). Never regresses.
  void Commit(LogAddress address);
  LogAddress commit_address() const;
  const LogPosition& applied() const;

  // ---- Primary role

  // Lets transactions write and starts active expiry. Requires applied() == log().end().
  void StartWriting();
  // Discards the overlay, the open batch and slot holds. Running transactions fail.
  void StopWriting();
  bool is_writing() const;
  // The end of the log once the open batch is appended, which happens without further calls.
  LogAddress GetPendingEnd() const;
  // True while uncommitted or unflushed data is at its limit. New writes wait for progress().
  bool IsOverloaded() const;
  // Logs the current time if keys can expire and the logged time is stale. Returns the address that
  // a replica must apply to see that time.
  LogAddress RefreshLoggedTime();
  // Each returns the address at which the change is applied.
  LogAddress AppendShardChange(const ShardChange& change);
  // `records` are another shard's, for slots that are imported but not owned yet. Raises the
  // logged time to at least `logged_time`.
  Result<LogAddress> AppendImportedRecords(std::string_view records, UnixMillis logged_time);

  // ---- Slots, as of applied()

  const SlotSet& owned_slots() const;
  const std::string& migration_state() const;
  UnixMillis logged_time() const;
  // Constant time.
  SlotAccess GetSlotAccess(SlotId slot) const;
  // Until the matching ReleaseSlots no transaction starts on `slots` and active expiry skips them.
  // Holds nest. Requires is_writing().
  void HoldSlots(const SlotSet& slots);
  void ReleaseSlots(const SlotSet& slots);
  // Waits for the transactions on `slots` that started before the hold.
  Task<> WaitForTransactions(SlotSet slots);

  // ---- Checkpoints and imports

  // Waits until a checkpoint with a cut of at least `minimum_cut` is current, starting one as soon
  // as that address is applied.
  Task<Status> WaitForCheckpoint(LogAddress minimum_cut);
  // The digest ordered by the ShardChange that ends at `address`. Waits for the computation.
  Task<Result<ContentDigest>> GetDigest(LogAddress address);

  // Durably retains another shard's files, already in context().files, for an import record. They
  // stay as long as the log holds that record, so that other copies can fetch them.
  Task<Status> AddImport(ImportId id, Checkpoint files);
  const Checkpoint* FindImport(ImportId id) const;
  // The imports that no record in the log names.
  std::vector<ImportId> ListUnusedImports() const;
  // Has no effect if a record in the log names the import.
  Task<Status> DiscardImport(ImportId id);
};

}  // namespace pinkv
