// What replication, elections and full syncs need of a Store.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "storage/store/clock_check_status.h"
#include "storage/store/shard_change.h"
#include "storage/store/store_view.h"

namespace pinkv {

// Summarizes the owned slots' keys, values, expiries and members, as read from disk.
struct ContentDigest {
  uint64_t key_count = 0;
  uint64_t digest = 0;
  uint64_t lost_count = 0;  // Keys whose value, or some of whose members, no copy could read.

  bool operator==(const ContentDigest&) const = default;
};

class ReplicatedLog : public StoreView {
 public:
  // ---- Seeding

  // Makes an empty store the complete copy of a new shard that owns `slots`.
  virtual Task<Status> Initialize(SlotSet slots) = 0;
  // In any state: durably discards data, imports and leases, but not staged downloads, and starts
  // an empty log at `origin`, which becomes commit_address() and applied(). Aborts the running
  // transactions and waits for them to end. Waits for disk space if necessary.
  virtual Task<Status> BeginFullSync(LogOrigin origin) = 0;
  // Takes the missing ones among `slots` from another copy's checkpoint, whose files are in
  // context().files. Fails with kConflict unless the durable log contains its cut, or if the cursor
  // passes the cut first. Appends and commits may continue meanwhile. Raises commit_address() to
  // the cut. The first call moves the cursor there and takes the shard's other state too. If that
  // call has all slots, it completes seeding atomically. Fewer slots require format level 5.
  virtual Task<Status> InstallCheckpoint(Checkpoint checkpoint, SlotSet slots = SlotSet::All()) = 0;
  // Waits until the published checkpoint has the slots that are installed now. Fails with kConflict
  // if BeginFullSync discards them first.
  virtual Task<Status> PublishInstalledSlots() = 0;
  // Makes `slots` missing again. Has no effect within a batch, or once no slot is missing.
  virtual void UninstallSlots(const SlotSet& slots) = 0;
  // The lowest cut that InstallCheckpoint accepts: applied(), or the end of the batch in progress.
  virtual LogAddress GetApplyCursor() const = 0;
  // While slots are missing, the cursor stops at `limit`.
  virtual void LimitApply(LogAddress limit) = 0;

  // ---- Log

  // RecordLog::ReadBatches for another copy or shard, safe against BeginFullSync. Damaged batches
  // come from a peer. Before the cut, damage that no peer covers and a dropped import raise
  // log().first_streamable_address(), below which this fails with kNotFound.
  virtual Task<Result<Buffer>> ReadBatches(LogAddress address, size_t max_bytes) = 0;
  // The first import in `batches` whose files are absent. AppendBatches refuses such batches.
  virtual Result<std::optional<ImportId>> FindMissingImport(std::string_view batches) const = 0;
  // Fails with kUnavailable while the store is empty, is writing or runs a log mutation.
  // `memory` is empty, or the result of PrefaultBatchMemory.
  virtual Status AppendBatches(std::string_view batches, Buffer memory = {}) = 0;
  // Fails with kCorruption if `address` is below commit_address().
  virtual Task<Status> TruncateTail(LogAddress address) = 0;
  // Waits for Initialize, BeginFullSync and TruncateTail calls whose callers were cancelled.
  virtual Task<> WaitForLogMutations() = 0;
  virtual bool has_log_mutations() const = 0;
  // Appends the first batch of `epoch`. Any `updates` require format level 5.
  virtual void AppendEpochRecord(Epoch epoch, std::vector<PropertyUpdate> updates = {}) = 0;
  // Logs `updates` in the epoch of log().end(), which must be this copy's own, whether or not it is
  // writing. Delays no transaction. Returns the address at which they are applied, which is never
  // reached after a failure(). Requires format level 5.
  virtual LogAddress AppendProperties(std::vector<PropertyUpdate> updates) = 0;
  // Declares the log committed through the boundary `address` <= log().end(). Never regresses.
  virtual void Commit(LogAddress address) = 0;
  // Stops applying at the next batch, until RequestApply. Requires !is_writing().
  virtual void DeferApply() = 0;
  // Precedes every use of a replica's indexes that needs applied() to advance or to be recent.
  virtual void RequestApply() = 0;
  // The property as of GetPendingEnd(), whether or not that is committed. A seeding copy knows only
  // the updates in its log.
  virtual std::optional<LoggedProperty> FindNewestProperty(ShardPropertyKind kind,
                                                           std::string_view name = {}) const = 0;

  // ---- Primary role

  // Lets transactions write and starts active expiry. Requires applied() == log().end().
  virtual void StartWriting() = 0;
  // Discards the overlay, the open and held batches, and slot holds. Running transactions fail.
  virtual void StopWriting() = 0;
  // Appends the held batches whose clock checks pass with `confirmed_round`. See clock_gate.h.
  // Requires is_writing().
  virtual ClockCheckStatus AdvanceClockChecks(uint64_t confirmed_round) = 0;
  // See ClockGate::AcceptChecks and FindSpeculativeBatch. progress() is notified of a held batch.
  virtual void AcceptClockChecks(uint64_t round) = 0;
  virtual std::optional<SpeculativeBatch> FindSpeculativeBatch(
      LogAddress address, MonotonicTime min_start_time) const = 0;
  // StopWriting, but the writes before the oldest pending clock check are appended first.
  virtual void StopWritingAtClockCheck() = 0;
  // The end of the log once the open and held batches are appended. Unless the store stops writing,
  // that happens without further calls but AdvanceClockChecks. It may then start again in the same
  // epoch, so an address beyond log().end() identifies no record.
  virtual LogAddress GetPendingEnd() const = 0;
  // Logs the current time if keys can expire and the logged time is stale. Returns the address that
  // a replica must apply to see that time, or nullopt while there is no agreed time.
  virtual std::optional<LogAddress> RefreshLoggedTime() = 0;
  // Aborts the transactions on the slots that `change` invalidates, and holds those slots until it
  // is applied, which is at the returned address. An import must be present. What had expired in
  // its checkpoint stays expired. If the store is not writing, nothing is logged and the returned
  // address is never reached.
  virtual LogAddress AppendShardChange(const ShardChange& change) = 0;

  // ---- Checkpoints and digests

  // Waits until a checkpoint with a cut of at least `minimum_cut` is current, starting one as soon
  // as that address is applied.
  virtual Task<Status> WaitForCheckpoint(LogAddress minimum_cut) = 0;
  // Makes every copy compute a digest at the returned address. It first waits for the primary's
  // running checkpoint. A copy that reaches the record during a checkpoint skips the digest, which
  // PrepareDigest makes unlikely.
  virtual Task<Result<LogAddress>> OrderDigest() = 0;
  // Postpones checkpoints for the next digest record, and waits for the running one unless that
  // lacks disk space. Returns false if it had to wait.
  virtual Task<bool> PrepareDigest() = 0;
  // The digest ordered by the ShardChange that ends at `address`. Waits for the computation. Fails
  // with kNotFound if this copy was seeded or restarted at that point, with kNoSpace if its disk
  // was full, and with kAborted if it was writing another checkpoint or the lease cap is too low.
  virtual Task<Result<ContentDigest>> GetDigest(LogAddress address) = 0;

 protected:
  ~ReplicatedLog() = default;
};

}  // namespace pinkv
