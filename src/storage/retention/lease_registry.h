// The leases on one shard copy, and its current checkpoint (P4, P5).
//
// Invariants:
//   - The durable lease table never names a deleted file or a truncated address: what a lease
//     gives up stays held until a table that omits it is durable.
//   - Publishing a checkpoint is the only step that raises the bytes that only leases keep alive,
//     and it is checked against the cap beforehand. Those bytes stay charged until they are
//     deleted.
//   - Garbage that compaction leaves in leased files is charged in the turn in which compaction
//     skips it. It stays charged after its lease, until a checkpoint has replaced those files.
//
// On a full disk the table is written to its reserve file. If that fails too, it is removed. Leases
// then keep working, but a restart before the next successful write ends them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "storage/retention/download_table.h"
#include "storage/retention/lease.h"
#include "storage/retention/lease_budget.h"
#include "storage/retention/lease_set.h"

namespace pinkv {

class LeaseRegistry {
 public:
  // Restores the durable leases and staged downloads. Call it before FileRegistry::StartCollecting.
  // `log` is used from then on, also by a background task.
  static Task<Result<std::unique_ptr<LeaseRegistry>>> Open(FileRegistry& files, LeaseBudget& budget,
                                                           RetainedLog& log, Checkpoint current);

  ~LeaseRegistry() { files_.SetDeferralHandler(nullptr); }

  const Checkpoint& current_checkpoint() const { return current_.checkpoint; }
  LeaseBudget& budget() { return budget_; }
  DownloadTable& staging() { return staging_; }

  // Revokes leases, on any copy of the node, until `next` fits under the cap; awaits
  // `write_manifest`; then makes `next` current and releases what nothing needs. One at a time.
  // Also fails if an earlier background write of the lease table has failed.
  Task<Status> Publish(Checkpoint next, std::function<Task<Status>()> write_manifest);

  // Waits for a running Publish, pins the current checkpoint in one step, and returns once the
  // lease is durable. Fails with kUnavailable if its cut is below request.minimum_cut, and with
  // kLimitExceeded, naming the cap that it needs, while admission queues the request. A queued
  // holder repeats the request within LeaseTimeouts::stall to keep younger requests waiting.
  // For `is_repair`, see LeaseClaim.
  Task<Result<CheckpointLease>> AcquireCheckpointLease(CheckpointLeaseRequest request,
                                                       bool is_repair = false);
  // Pins the current checkpoint for a reader in this process. It is not stored, and ranks as a
  // stalled lease: it delays no transfer and is revoked first. Requires that no Publish runs.
  CheckpointLease AcquireLocalLease(std::string holder);
  // CheckpointLease::AdvanceLog and Release without a handle. They invalidate no handle of a lease
  // that continues. An unchanged address counts as progress. kAborted says why the lease has ended.
  Status AdvanceLeasedLog(LeaseId id, LogAddress address) {
    return leases_.AdvanceLog(id, address);
  }
  void ReleaseLease(LeaseId id) { leases_.Release(id); }

  // The log bytes per second under which a transfer that writes have outrun could finish. Nullopt
  // unless such a transfer is sending data. See journal/bug-140-move-under-load.md.
  std::optional<uint64_t> GetWriteRateLimit() const { return leases_.GetWriteRateLimit(); }

  // Replaces the set of log leases. Cheap: called several times a second. A lease whose address is
  // below the first retained address pins nothing. Nor does a revoked one, until its
  // address reaches the cut at which it was revoked.
  void SetLogLeases(std::vector<LogLease> leases);
  // The same for the leases of cursors, which the other two methods leave out.
  void SetCursorLeases(std::vector<LogLease> leases);
  // Ordered by member.
  std::vector<LogLease> GetLogLeases() const { return leases_.GetLogLeases(); }

  // The copy could reuse `byte_count` of released log segments. Those beyond the two that every
  // copy keeps count against the cap, and are deleted as soon as a lease on the node needs their
  // space.
  void SetSpareSegmentDemand(uint64_t byte_count) { spare_demand_bytes_ = byte_count; }

  // Durably drops every lease, before the copy discards its data. Staged downloads stay.
  Task<Status> RevokeAll();

  // A byte that several leases pin counts for each of them.
  std::vector<LeaseStatus> GetStatus() const { return leases_.GetStatus(FindObsoleteData()); }
  // The charged bytes that are garbage in current files, and that only a compaction can free.
  uint64_t charged_garbage_bytes() const { return charged_garbage_bytes_; }

 private:
  struct IndexedCheckpoint {
    // Ignores a file whose slots are all dropped. The manifest omits it, so only leases keep it.
    void AddFile(const FileSetEntry& entry);

    Checkpoint checkpoint;
    absl::flat_hash_map<FileId, size_t> files;  // Indexes into checkpoint.files.
  };

  LeaseRegistry(FileRegistry& files, LeaseBudget& budget, RetainedLog& log,
                const Checkpoint& current);

  Task<Status> RestoreLease(StoredCheckpointLease stored);
  void HoldLeasedData(const Checkpoint& leased);
  // The held data that the current checkpoint, or the one being published, does not need.
  ObsoleteData FindObsoleteData() const;
  LeaseUsage ComputeUsage() const;
  // Records the present usage in the budget. Returns false if it exceeds the cap.
  bool TryCharge();
  void ChargeDeferredBytes();
  Task<Status> ChargePublication();
  void UpdateChurn(uint64_t replaced_bytes);

  void RequestMaintenance();
  // Waits for a whole pass that starts after the call.
  Task<Status> WaitForMaintenance();
  Task<> RunMaintenance();
  void RevokeVictims();
  Task<> ResizeSpareSegments();
  bool IsTableOutdated() const;
  Task<Status> WriteTableAndRelease();
  Task<> ReleaseHeldData(absl::flat_hash_set<FileId> leased_ids, LogAddress leased_address);

  FileRegistry& files_;
  Runtime& runtime_;
  LeaseBudget& budget_;
  RetainedLog& log_;
  ReferenceTable table_;
  DownloadTable staging_;
  IndexedCheckpoint current_;
  std::optional<IndexedCheckpoint> next_;  // Set during Publish.
  Semaphore publication_mutex_;
  // Decaying maxima of the bytes that one publication makes obsolete.
  uint64_t file_churn_bytes_ = 0;
  uint64_t log_churn_bytes_ = 0;

  LeaseSet leases_;
  // What a live lease pins or the table on disk may name.
  std::map<FileId, SectionFileRef> held_files_;
  LogAddress held_address_ = kNoLeasedAddress;
  uint64_t uncollected_bytes_ = 0;  // No longer held, but still on disk.
  uint64_t charged_garbage_bytes_ = 0;
  bool is_table_removed_ = false;
  uint64_t spare_demand_bytes_ = 0;

  Status maintenance_status_;
  // True until a publication fits under the cap. Its excess is then not on disk yet.
  bool is_charge_prospective_ = false;
  bool is_maintenance_requested_ = false;
  uint64_t started_pass_count_ = 0;
  uint64_t finished_pass_count_ = 0;
  Notifier maintenance_requested_;
  Notifier pass_finished_;
  std::shared_ptr<LeaseRegistry*> self_;  // Functions that other threads post hold it weakly.
  LeaseBudget::Account account_;
  TaskScope scope_;
};

}  // namespace pinkv
