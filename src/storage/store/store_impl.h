// The implementation of Store. Internal to src/storage/store.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/async/task_scope.h"
#include "storage/store/active_expiry.h"
#include "storage/store/activity_count.h"
#include "storage/store/applier.h"
#include "storage/store/content_digest.h"
#include "storage/store/key.h"
#include "storage/store/live_data.h"
#include "storage/store/store.h"
#include "storage/store/watch_logger.h"

namespace pinkv {

class KeyNameCache;
struct ScanPage;

class StoreImpl final : public Store, private RetainedLog {
 public:
  ~StoreImpl() override;

  // ReplicatedLog
  Task<Status> Initialize(SlotSet slots) override;
  Task<Status> BeginFullSync(LogOrigin origin) override;
  Task<Status> InstallCheckpoint(Checkpoint checkpoint, SlotSet slots) override;
  Task<Status> PublishInstalledSlots() override;
  void UninstallSlots(const SlotSet& slots) override;
  LogAddress GetApplyCursor() const override { return applier_.GetCursor(); }
  void LimitApply(LogAddress limit) override;
  Task<Result<Buffer>> ReadBatches(LogAddress address, size_t max_bytes) override;
  Result<std::optional<ImportId>> FindMissingImport(std::string_view batches) const override;
  Status AppendBatches(std::string_view batches, Buffer memory) override;
  Task<Status> TruncateTail(LogAddress address) override;
  Task<> WaitForLogMutations() override;
  bool has_log_mutations() const override { return !log_mutations_.is_idle(); }
  void AppendEpochRecord(Epoch epoch, std::vector<PropertyUpdate> updates) override;
  LogAddress AppendProperties(std::vector<PropertyUpdate> updates) override;
  void Commit(LogAddress address) override;
  void DeferApply() override;
  void RequestApply() override;
  std::optional<LoggedProperty> FindNewestProperty(ShardPropertyKind kind,
                                                   std::string_view name) const override;
  void StartWriting() override;
  void StopWriting() override;
  ClockCheckStatus AdvanceClockChecks(uint64_t confirmed_round) override {
    return writer_.AdvanceClockChecks(confirmed_round);
  }
  void AcceptClockChecks(uint64_t round) override { writer_.AcceptClockChecks(round); }
  std::optional<SpeculativeBatch> FindSpeculativeBatch(
      LogAddress address, MonotonicTime min_start_time) const override {
    return writer_.clock_gate().FindSpeculativeBatch(address, min_start_time);
  }
  void StopWritingAtClockCheck() override;
  LogAddress GetPendingEnd() const override { return writer_.GetPendingEnd(); }
  std::optional<LogAddress> RefreshLoggedTime() override;
  LogAddress AppendShardChange(const ShardChange& change) override;
  Task<Status> WaitForCheckpoint(LogAddress minimum_cut) override;
  Task<Result<LogAddress>> OrderDigest() override;
  Task<bool> PrepareDigest() override;
  Task<Result<ContentDigest>> GetDigest(LogAddress address) override;

  // SlotTransfer
  void PauseSlots(const SlotSet& slots) override;
  void ReleaseSlots(const SlotSet& slots) override;
  void AbortTransactions(const SlotSet& slots) override { transactions_.AbortTransactions(slots); }
  Task<> WaitForTransactions(SlotSet slots) override;
  TransactionSummary SummarizeTransactions(const SlotSet& slots) const override {
    return transactions_.SummarizeTransactions(slots);
  }
  Task<Status> AddImport(ImportId id, Checkpoint files) override;
  const Checkpoint* FindImport(ImportId id) const override { return imports_.Find(id); }
  Status CheckImportedTime(ImportId id) override {
    return writer_.CheckImportedTime(imports_.GetSourceTime(id));
  }
  std::vector<ImportId> ListUnusedImports() const override { return imports_.ListUnused(); }
  Task<Status> DiscardImport(ImportId id) override;
  bool DropDamagedImport(ImportId id) override;
  Result<LogAddress> AppendImportedRecords(std::string_view records,
                                           UnixMillis logged_time) override;
  Status AppendSourceTime(const SlotSet& slots, const SourceTime& source) override {
    return writer_.AppendSourceTime(slots, source);
  }

  // KeyAccess
  void PrefetchKeys(std::span<const KeyLookup> lookups) const override;
  bool StartValueLoad(const KeyLookup& lookup, ValueLoadListener& listener, uint64_t tag) override;
  void CancelValueLoads(const ValueLoadListener& listener) override;
  bool IsColdValue(SlotId slot, const KeyDigest& digest) const override;
  bool IsColdCollection(SlotId slot, const KeyDigest& digest) const override;
  void PrefetchMembers(SlotId slot, const KeyDigest& digest,
                       std::span<const MemberLookup> lookups) override;
  uint64_t CountKeys(SlotId slot) const override;
  uint64_t CountKeysIn(const SlotSet& slots) const override;
  bool IsKeyCountBlocked() const override { return !starved_key_counts_.is_idle(); }
  void RecordStarvedReplicaKeyCount() override;
  bool AreLongWritesDelayed() const override;
  Task<DueHash> TakeDueHash() override { return expiry_.TakeDueHash(); }
  void SetKeyObserver(KeyObserver* observer) override { core_.key_observer = observer; }
  Task<Result<LogAddress>> DeleteAllKeys(std::function<Status()> check_precondition) override {
    return writer_.DeleteAllKeys(std::move(check_precondition));
  }

  // StoreResources
  StoreStatistics GetStatistics() const override;
  bool IsOverloaded() const override { return resources_.IsOverloaded(); }
  Status CheckGrowth(uint64_t byte_count) const override {
    return resources_.CheckWrite(WriteKind::kGrowth, byte_count);
  }
  uint64_t GetIndexMemoryBytes() const override;
  void SetMemoryBudget(uint64_t budget_bytes, std::optional<uint64_t> cache_bytes) override {
    resources_.SetMemoryBudget(budget_bytes, cache_bytes);
  }
  MemoryUsage GetMemoryUsage() const override { return resources_.GetMemoryUsage(); }
  void SetIndexMemoryExhausted(bool is_exhausted) override {
    resources_.SetIndexMemoryExhausted(is_exhausted);
  }
  bool IsIndexMemoryExhausted() const override { return resources_.is_index_memory_exhausted(); }
  void SetIndexMemoryLimit(uint64_t limit_bytes) override {
    resources_.SetIndexMemoryLimit(limit_bytes);
  }
  void SetFullReplicaNode(std::optional<std::string> node) override {
    resources_.SetFullReplicaNode(std::move(node));
  }
  void SetReplicaDiskFull(bool is_full) override { resources_.disk().SetReplicaDiskFull(is_full); }
  uint64_t ComputeDiskReserve() const override { return resources_.disk().ComputeReserve(); }
  bool IsDiskFull() const override { return resources_.disk().IsFull(); }
  bool HasFailedAllocation() const override { return resources_.disk().HasFailedAllocation(); }
  bool is_checkpoint_out_of_space() const override { return checkpointer_.is_out_of_space(); }
  Notifier& disk_space_exhausted() override { return resources_.disk().space_exhausted(); }
  void SetHandoverExpected(bool is_expected) override {
    resources_.disk().SetHandoverExpected(is_expected);
  }
  bool IsSeedingLogTooLarge() const override { return resources_.disk().IsSeedingLogTooLarge(); }
  void ReportDownloadSpaceShortage() override { resources_.disk().ReportDownloadSpaceShortage(); }

 private:
  friend class KeyWatch;
  friend class Store;
  friend class StoreRepair;
  friend class Transaction;
  friend Key PrepareKey(Store& store, SlotId slot, std::string_view name);
  friend Task<Result<uint64_t>> CountLiveKeys(Store& store, SlotSet slots);
  friend Task<Result<LiveDataSize>> EstimateLiveData(Store& store, SlotSet slots);
  friend Task<Result<ScanPage>> ScanKeys(Store& store, SlotSet slots, uint64_t cursor, size_t count,
                                         KeyNameCache* names);

  StoreImpl(Runtime& runtime, BackgroundScheduler& scheduler, StoreOptions options,
            std::unique_ptr<FileRegistry> files);

  LogAddress GetFirstAddress() const override;
  uint64_t CountPinnedBytes(LogAddress leased, LogAddress cut) const override;
  void ReleaseBefore(LogAddress address) override;

  Task<Result<Buffer>> FetchDamagedBatches(LogAddress address, size_t max_bytes, Error damage);
  // Ends the streams that need the batch at `address`, which precedes the cut.
  std::unexpected<Error> StopStreamingThrough(LogAddress address, std::string_view cause);
  // Appends a batch while the store is not writing.
  void AppendWithoutWriter(Epoch epoch, std::vector<PropertyUpdate> updates);
  bool IsLogDiscarded() const;
  void HandleFailure(const Error& error);
  // Ends the primary role and every transaction, and wakes whatever waits for the store.
  void StopServing();

  // Defined in store_lifecycle.cc.
  Task<Status> Recover(DiskSpaceManager& disk_space);
  // Runs `operation` in the store's scope, so that cancelling the caller does not cancel it.
  Task<Status> RunToCompletion(Task<Status> operation, ActivityCount::Guard guard = {});
  Task<Status> RunInitialization(SlotSet slots);
  Task<Status> RunSeedingReset(LogOrigin origin);
  Task<Status> RunTruncation(LogAddress address);
  Task<Status> RunImportChange(Task<Status> operation);
  Task<> CloseIndexes();
  Task<Status> ReplaceLog(const LogOrigin& origin);
  Task<Status> AdoptCheckpoint(const Checkpoint& checkpoint, const CheckpointParts& parts);
  // Runs `open_log` while the keys are loaded. core_.log exists once that has succeeded.
  Task<Status> OpenIndexes(const CheckpointParts& parts, Task<Status> open_log);
  void StartIndexes(const CheckpointMetadata& metadata);

  // Defined in store_installation.cc.
  Task<Status> RunInstallation(Checkpoint checkpoint, SlotSet slots);
  Status CheckInstallableCut(const LogOrigin& cut) const;
  Task<Status> InstallSlotGroup(CheckpointParts parts, SlotSet slots);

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
  // Tasks that use the log or the indexes across a suspension, apart from transactions.
  ActivityCount readers_{core_.runtime};
  ActiveExpiry expiry_{core_, transactions_, writer_, resources_, readers_};
  WatchLogger watch_logger_{core_, writer_};

  // Serializes Initialize, BeginFullSync, InstallCheckpoint and TruncateTail.
  Semaphore lifecycle_mutex_{core_.runtime, 1};
  ActivityCount log_mutations_{core_.runtime};
  ActivityCount starved_key_counts_{core_.runtime};
  MonotonicTime long_write_delay_end_;
  // True while BeginFullSync runs. log() is then the old log, which no new reader may use.
  bool is_replacing_log_ = false;
  LogAddress ordered_digest_address_;  // Of the last digest record of this term as primary.
  Notifier operation_finished_{core_.runtime};
  TaskScope scope_{core_.runtime};
};

}  // namespace pinkv
