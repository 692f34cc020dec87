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
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"
#include "storage/log/record_log.h"
#include "storage/retention/lease_registry.h"
#include "storage/store/active_expiry.h"
#include "storage/store/activity_count.h"
#include "storage/store/applier.h"
#include "storage/store/content_digest.h"
#include "storage/store/shard_change.h"
#include "storage/store/store_options.h"

namespace pinkv {

class KeyNameCache;
struct ScanPage;

// Its transactions, watches and the tasks that await its methods are destroyed before it.
class Store : private RetainedLog {
 public:
  // Recovers the last checkpoint and the log. Records after the cut are applied once Commit covers
  // them. Fails with kCorruption if anything is missing or damaged.
  static Task<Result<std::unique_ptr<Store>>> Open(Runtime& runtime, BackgroundScheduler& scheduler,
                                                   LeaseBudget& lease_budget, StoreOptions options);
  // Cancels background work and deletes nothing; equivalent to a process crash.
  ~Store() override;

  StoreState state() const { return core_.state; }
  // Set by an I/O error or corruption. The store then writes, deletes and serves nothing.
  const std::optional<Error>& failure() const { return core_.failure; }
  // Notified when the log's end, the durable or applied address, or a memory limit changes.
  Notifier& progress() { return core_.progress; }
  // Notified when state(), failure(), is_writing(), slot access or migration_state() changes.
  Notifier& state_changed() { return core_.state_changed; }

  StorageContext& context() { return core_.context; }
  ConditionScope conditions() const { return core_.options.conditions; }
  LeaseRegistry& leases() { return *core_.leases; }
  // Visits every owned slot.
  StoreStatistics GetStatistics() const;
  uint64_t GetIndexMemoryBytes() const;
  // Covers indexes, memtables, caches and buffers. Caches get what the indexes leave, unless
  // `cache_bytes` sets their capacity.
  void SetMemoryBudget(uint64_t budget_bytes, std::optional<uint64_t> cache_bytes = {}) {
    resources_.SetMemoryBudget(budget_bytes, cache_bytes);
  }
  MemoryUsage GetMemoryUsage() const { return resources_.GetMemoryUsage(); }
  // While set, transactions that add data fail with kLimitExceeded.
  void SetIndexMemoryExhausted(bool is_exhausted) {
    resources_.SetIndexMemoryExhausted(is_exhausted);
  }
  bool IsIndexMemoryExhausted() const { return resources_.is_index_memory_exhausted(); }
  // They also fail as soon as new keys take this copy's indexes to `limit_bytes`.
  void SetIndexMemoryLimit(uint64_t limit_bytes) { resources_.SetIndexMemoryLimit(limit_bytes); }
  // They also fail while `node`, which has a replica, is at its limit.
  void SetFullReplicaNode(std::optional<std::string> node) {
    resources_.SetFullReplicaNode(std::move(node));
  }
  // While set, they fail with kNoSpace, as they do when only the reserve is free.
  void SetReplicaDiskFull(bool is_full) { resources_.disk().SetReplicaDiskFull(is_full); }
  uint64_t ComputeDiskReserve() const { return resources_.disk().ComputeReserve(); }
  // The error with which a transaction that adds data would fail now. Requires is_writing().
  Status CheckGrowth(uint64_t byte_count = 0) const {
    return resources_.CheckWrite(WriteKind::kGrowth, byte_count);
  }

  // Overlaps the CPU cache misses of transactions that are about to run.
  void PrefetchKeys(std::span<const KeyLookup> lookups) const;
  // Whether the key has a small value that is not cached.
  bool IsValueLoadable(const KeyLookup& lookup) const;
  // Reads such a value into the cache. Takes no lock.
  Task<> LoadValue(KeyLookup lookup);
  // Whether the key is a collection whose members probably have to be read from disk.
  bool IsColdCollection(SlotId slot, const KeyDigest& digest) const;
  // PrefetchKeys for members of one key, if that is a collection in the range index.
  void PrefetchMembers(SlotId slot, const KeyDigest& digest, const MemberLookups& lookups);

  // ---- Seeding

  // Makes an empty store the complete copy of a new shard that owns `slots`.
  Task<Status> Initialize(SlotSet slots);
  // In any state: durably discards data, imports and leases, but not staged downloads, and starts
  // an empty log at `origin`, which becomes commit_address() and applied(). Aborts the running
  // transactions and waits for them to end. Waits for disk space if necessary.
  Task<Status> BeginFullSync(LogOrigin origin);
  // Completes seeding atomically with another copy's checkpoint, whose files are in
  // context().files. Fails with kConflict unless the durable log contains its cut. Appends and
  // commits may continue meanwhile. Raises commit_address() to the cut.
  Task<Status> InstallCheckpoint(Checkpoint checkpoint);
  // See DiskMonitor.
  bool IsSeedingLogTooLarge() const { return resources_.disk().IsSeedingLogTooLarge(); }
  void ReportDownloadSpaceShortage() { resources_.disk().ReportDownloadSpaceShortage(); }

  // ---- Log

  // For reading. BeginFullSync replaces the object, so keep no reference across a suspension.
  const RecordLog& log() const { return *core_.log; }
  // RecordLog::ReadBatches for another copy or shard, safe against BeginFullSync. Damaged batches
  // come from a peer. Before the cut, damage that no peer covers and a dropped import raise
  // log().first_streamable_address(), below which this fails with kNotFound.
  Task<Result<Buffer>> ReadBatches(LogAddress address, size_t max_bytes);
  // The first import in `batches` whose files are absent. AppendBatches refuses such batches.
  Result<std::optional<ImportId>> FindMissingImport(std::string_view batches) const;
  // Fails with kUnavailable while the store is empty, is writing or runs a log mutation.
  // `memory` is empty, or the result of PrefaultBatchMemory.
  Status AppendBatches(std::string_view batches, Buffer memory = {});
  // Fails with kCorruption if `address` is below commit_address().
  Task<Status> TruncateTail(LogAddress address);
  // Waits for Initialize, BeginFullSync and TruncateTail calls whose callers were cancelled.
  Task<> WaitForLogMutations();
  bool has_log_mutations() const { return !log_mutations_.is_idle(); }
  // Appends the first batch of `epoch`.
  void AppendEpochRecord(Epoch epoch);
  // Declares the log committed through the boundary `address` <= log().end(). Never regresses.
  void Commit(LogAddress address);
  LogAddress commit_address() const { return core_.commit_address; }
  const LogPosition& applied() const { return core_.applied; }
  // Stops applying at the next batch, until RequestApply. Requires !is_writing().
  void DeferApply();
  // Precedes every use of a replica's indexes that needs applied() to advance or to be recent.
  void RequestApply();
  bool is_apply_deferred() const { return core_.is_apply_deferred; }
  uint64_t apply_request_count() const { return core_.apply_request_count; }

  // ---- Primary role

  // Lets transactions write and starts active expiry. Requires applied() == log().end().
  void StartWriting();
  // Discards the overlay, the open batch and slot holds. Running transactions fail.
  void StopWriting();
  bool is_writing() const { return core_.is_writing; }
  ShardClock& clock() { return core_.clock; }
  // The end of the log once the open batch is appended, which happens without further calls.
  LogAddress GetPendingEnd() const { return writer_.GetPendingEnd(); }
  CommitGroup& commit_group() { return core_.commit_group; }
  WriteThrottle& throttle() { return resources_.throttle(); }
  // True while uncommitted or unflushed data is at its limit. New writes wait for throttle().
  bool IsOverloaded() const { return resources_.IsOverloaded(); }
  // Logs the current time if keys can expire and the logged time is stale. Returns the address that
  // a replica must apply to see that time, or nullopt while there is no agreed time.
  std::optional<LogAddress> RefreshLoggedTime();
  // True while CountLiveKeys waits for the PendingExpiryUpdate of a write that began after it.
  bool IsKeyCountBlocked() const { return !starved_key_counts_.is_idle(); }
  // Called whenever a replica reports that.
  void RecordStarvedReplicaKeyCount();
  // Whether a primary starts no script or EXEC that writes, so that such a count finds no hold.
  bool AreLongWritesDelayed() const;

  // An address that the following functions return is the one at which the change is applied.

  // Aborts the transactions on the slots that `change` invalidates, and holds those slots until it
  // is applied. An import must be present. What had expired in its checkpoint stays expired.
  // If the store is not writing, nothing is logged and the returned address is never reached.
  LogAddress AppendShardChange(const ShardChange& change);
  // `records` come from whole batches of another shard, for slots that are imported but not owned
  // yet. Fails as CheckImportedTime would for their `logged_time`.
  Result<LogAddress> AppendImportedRecords(std::string_view records, UnixMillis logged_time);
  // Precedes the activation of imported `slots`: what had expired in their source stays expired.
  Status AppendSourceTime(const SlotSet& slots, const SourceTime& source) {
    return writer_.AppendSourceTime(slots, source);
  }
  // Drops the data of all owned slots, after their holds have ended. Aborts their transactions.
  // Deletes nothing if `check_precondition` fails, which it calls after every wait.
  Task<Result<LogAddress>> DeleteAllKeys(std::function<Status()> check_precondition = nullptr) {
    return writer_.DeleteAllKeys(std::move(check_precondition));
  }
  // Makes every copy compute a digest at the returned address. It first waits for the primary's
  // running checkpoint. A copy that reaches the record during a checkpoint skips the digest, which
  // PrepareDigest makes unlikely.
  Task<Result<LogAddress>> OrderDigest();

  // ---- Slots, as of applied()

  const SlotSet& owned_slots() const { return core_.slots.owned_slots(); }
  // See SlotTable. Transactions on these slots fail with kDataLoss.
  const SlotSet& lost_slots() const { return core_.slots.lost_slots(); }
  uint64_t ownership_version() const { return core_.slots.ownership_version(); }
  const std::string& migration_state() const { return core_.migration_state; }
  UnixMillis logged_time() const { return core_.logged_time; }
  const ExpiryState& expiry_state() const { return core_.expiry_state; }
  // Constant time. A primary has access to a new slot as soon as it has appended the change.
  SlotAccess GetSlotAccess(SlotId slot) const {
    return core_.failure ? SlotAccess::kNotOwned : core_.slots.GetAccess(slot);
  }
  // Includes expired keys whose deletion is not applied yet. 0 unless the slot is owned.
  uint64_t CountKeys(SlotId slot) const;
  // Until the matching ReleaseSlots no transaction starts on `slots` and active expiry skips them.
  // Holds nest. Neither call has an effect unless is_writing().
  void PauseSlots(const SlotSet& slots);
  void ReleaseSlots(const SlotSet& slots);
  // The running transactions on `slots` fail with kUnavailable, so their requests start again.
  void AbortTransactions(const SlotSet& slots) { transactions_.AbortTransactions(slots); }
  // Waits for the transactions on `slots` that started before the hold.
  Task<> WaitForTransactions(SlotSet slots);
  TransactionSummary SummarizeTransactions(const SlotSet& slots) const {
    return transactions_.SummarizeTransactions(slots);
  }

  // ---- Checkpoints and imports

  // Waits until a checkpoint with a cut of at least `minimum_cut` is current, starting one as soon
  // as that address is applied.
  Task<Status> WaitForCheckpoint(LogAddress minimum_cut);
  // True while the running checkpoint waits for disk space.
  bool is_checkpoint_out_of_space() const { return checkpointer_.is_out_of_space(); }
  // Postpones checkpoints for the next digest record, and waits for the running one unless that
  // lacks disk space. Returns false if it had to wait.
  Task<bool> PrepareDigest();
  // The digest ordered by the ShardChange that ends at `address`. Waits for the computation. Fails
  // with kNotFound if this copy was seeded or restarted at that point, with kNoSpace if its disk
  // was full, and with kAborted if it was writing another checkpoint or the lease cap is too low.
  Task<Result<ContentDigest>> GetDigest(LogAddress address);

  // Durably retains another shard's files, already in context().files, for an import record. They
  // stay until the cut and every lease have passed that record, so that other copies can fetch
  // them.
  Task<Status> AddImport(ImportId id, Checkpoint files);
  const Checkpoint* FindImport(ImportId id) const { return imports_.Find(id); }
  // Fails with kConflict if the present import `id` needs a floor that the log cannot hold yet.
  Status CheckImportedTime(ImportId id) {
    return writer_.CheckImportedTime(imports_.GetSourceTime(id));
  }
  // The imports that no record in the log names.
  std::vector<ImportId> ListUnusedImports() const { return imports_.ListUnused(); }
  // Has no effect if a record in the log names the import.
  Task<Status> DiscardImport(ImportId id);
  // Takes a checkpoint after the import's record and then drops the import, in the background.
  // Returns false, without an effect, unless that record is applied.
  bool DropDamagedImport(ImportId id);

 private:
  friend class KeyWatch;
  friend class StoreRepair;
  friend class Transaction;
  friend Key PrepareKey(Store& store, SlotId slot, std::string_view name);
  friend Task<Result<uint64_t>> CountLiveKeys(Store& store, SlotSet slots);
  friend Task<Result<ScanPage>> ScanKeys(Store& store, SlotSet slots, uint64_t cursor, size_t count,
                                         KeyNameCache* names);

  Store(Runtime& runtime, BackgroundScheduler& scheduler, StoreOptions options,
        std::unique_ptr<FileRegistry> files);

  LogAddress GetFirstAddress() const override;
  uint64_t CountPinnedBytes(LogAddress leased, LogAddress cut) const override;
  void ReleaseBefore(LogAddress address) override;

  Task<Result<Buffer>> FetchDamagedBatches(LogAddress address, size_t max_bytes, Error damage);
  // Ends the streams that need the batch at `address`, which precedes the cut.
  std::unexpected<Error> StopStreamingThrough(LogAddress address, std::string_view cause);
  bool IsLogDiscarded() const;
  void HandleFailure(const Error& error);
  // Ends the primary role and every transaction, and wakes whatever waits for the store.
  void StopServing();

  // Defined in store_lifecycle.cc.
  Task<Status> Recover(LeaseBudget& lease_budget);
  // Runs `operation` in the store's scope, so that cancelling the caller does not cancel it.
  Task<Status> RunToCompletion(Task<Status> operation, ActivityCount::Guard guard = {});
  Task<Status> RunInitialization(SlotSet slots);
  Task<Status> RunSeedingReset(LogOrigin origin);
  Task<Status> RunInstallation(Checkpoint checkpoint);
  Task<Status> RunTruncation(LogAddress address);
  Task<Status> RunImportChange(Task<Status> operation);
  Task<> CloseIndexes();
  Task<Status> ReplaceLog(const LogOrigin& origin);
  Task<Status> AdoptCheckpoint(const Checkpoint& checkpoint, const CheckpointParts& parts);
  // Runs `open_log` while the keys are loaded. core_.log exists once that has succeeded.
  Task<Status> OpenIndexes(const CheckpointParts& parts, Task<Status> open_log);
  void BecomeComplete(const CheckpointMetadata& metadata);

  StoreCore core_;
  TransactionTable transactions_{core_};
  WatchTable watches_;
  ImportTable imports_{core_};
  ManifestPublisher publisher_{core_, imports_};
  DigestTable digests_{core_};
  Checkpointer checkpointer_{core_, publisher_, digests_};
  LogWriter writer_{core_, transactions_, imports_};
  Applier applier_{core_, transactions_, watches_, imports_, checkpointer_, writer_};
  ResourceMonitor resources_{core_, checkpointer_, writer_};
  ActiveExpiry expiry_{core_, transactions_, writer_, resources_};

  // Serializes Initialize, BeginFullSync, InstallCheckpoint and TruncateTail.
  Semaphore lifecycle_mutex_{core_.runtime, 1};
  ActivityCount log_mutations_{core_.runtime};
  // Tasks that use the log or the indexes across a suspension, apart from transactions.
  ActivityCount readers_{core_.runtime};
  ActivityCount starved_key_counts_{core_.runtime};
  MonotonicTime long_write_delay_end_;
  // True while BeginFullSync runs. log() is then the old log, which no new reader may use.
  bool is_replacing_log_ = false;
  LogAddress ordered_digest_address_;  // Of the last digest record of this term as primary.
  Notifier operation_finished_{core_.runtime};
  TaskScope scope_{core_.runtime};
};

}  // namespace pinkv
