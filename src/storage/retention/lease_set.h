// The live leases of one shard copy, in memory: their admission, progress, expiry and claims on the
// budget. It does no I/O. LeaseRegistry makes it durable and frees what it no longer pins.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <optional>

#include "storage/retention/lease.h"
#include "storage/retention/lease_budget.h"

namespace pinkv {

inline constexpr LogAddress kNoLeasedAddress{UINT64_MAX};

// The content of the lease table. See docs/formats/retention-tables.md.
struct StoredCheckpointLease {
  LeaseId id;
  std::string holder;
  SlotSet slots;
  UnixMillis start_time = 0;
  uint64_t projected_bytes = 0;
  LogAddress log_address = kNoLeasedAddress;
  StoredCheckpoint checkpoint;  // A released file has a zero id.
};

struct StoredLeases {
  std::vector<StoredCheckpointLease> checkpoint_leases;
  std::vector<LogLease> log_leases;
};

class LeaseSet;

struct CheckpointLeaseState {
  LeaseSet* owner = nullptr;  // Null once the lease has ended.
  StoredCheckpointLease stored;
  Checkpoint checkpoint;  // Its files correspond to stored.checkpoint.files.
  MonotonicTime progress_time;
  Notifier invalidated;
  uint64_t generation = 0;  // Of the only valid handle.
  uint64_t published_checkpoint_count = 0;
  bool is_local = false;  // See LeaseRegistry::AcquireLocalLease.
  bool is_repair = false;
  MonotonicTime creation_time;
  MonotonicTime transfer_time;  // Of the last progress other than a renewal.
  std::string end_message;
};

// What a copy would delete if it had no leases.
struct ObsoleteData {
  LogAddress cut;  // The log before this address.
  // These files, with their sizes. For a file that is still current: DataFile::deferred_bytes.
  absl::flat_hash_map<FileId, uint64_t> file_bytes;
  // See LeaseUsage. No lease pins these bytes, but each must leave room for them.
  uint64_t residual_bytes = 0;
  uint64_t headroom_bytes = 0;
};

class LeaseSet {
 public:
  // `on_lease_ended` must not call back into the set. `directory` names the copy in log messages.
  LeaseSet(Runtime& runtime, LeaseBudget& budget, RetainedLog& log, std::string directory,
           std::function<void()> on_lease_ended);
  LeaseSet(const LeaseSet&) = delete;
  LeaseSet& operator=(const LeaseSet&) = delete;
  ~LeaseSet();

  // Resumes the lease request.id, or creates it on `current` if `account` admits it. A publication
  // is expected to make `file_churn_bytes` of files and `log_churn_bytes` of log obsolete.
  Result<CheckpointLease> Acquire(const CheckpointLeaseRequest& request, bool is_repair,
                                  const Checkpoint& current, uint64_t file_churn_bytes,
                                  uint64_t log_churn_bytes, LeaseBudget::Account& account);
  std::shared_ptr<CheckpointLeaseState> Insert(StoredCheckpointLease stored, Checkpoint checkpoint);
  void RecordProgress(CheckpointLeaseState& lease) {
    lease.progress_time = lease.transfer_time = runtime_.Now();
  }
  void RecordSentBytes(LeaseId id, uint64_t byte_count);
  std::optional<uint64_t> GetWriteRateLimit() const;
  Status ReleaseFile(CheckpointLeaseState& lease, size_t file_index);
  Status AdvanceLog(LeaseId id, LogAddress address);
  void Release(LeaseId id);
  void CountPublication();

  // Removes the other leases of cursors, or of members.
  void SetLogLeases(std::vector<LogLease> leases, bool are_cursors);
  std::vector<LogLease> GetLogLeases() const;

  void ExpireIdleLeases(const ObsoleteData& obsolete);
  void RevokeForCap(LeaseKey key, const ObsoleteData& obsolete);
  void RevokeAll();

  // True if the set has changed since TakeSnapshot, other than by an advancing log address.
  bool is_dirty() const { return is_dirty_; }
  StoredLeases TakeSnapshot();

  // kNoLeasedAddress if no lease pins the log.
  LogAddress GetLowestAddress() const;
  // RetainedLog::CountPinnedBytes, for any order of the addresses.
  uint64_t CountLogBytes(LogAddress leased, LogAddress cut) const;
  void CollectFileIds(absl::flat_hash_set<FileId>& ids) const;
  // In order of decreasing priority. Each obsolete byte counts for the first lease that pins it.
  std::vector<LeaseClaim> BuildClaims(const ObsoleteData& obsolete) const;
  std::vector<LeaseStatus> GetStatus(const ObsoleteData& obsolete) const;

 private:
  struct LogLeaseState {
    LogLease lease;
    LogAddress minimum_address;  // A revoked lease takes effect again at this address.
    UnixMillis start_time = 0;
    MonotonicTime progress_time;
  };

  // Outlives a revoked lease, so that the retry keeps its priority and has a better projection.
  struct RequestHistory {
    UnixMillis start_time = 0;
    MonotonicTime update_time;
    uint64_t holder_incarnation = 0;
    uint64_t attempt = 0;
    uint64_t minimum_projected_bytes = 0;
    std::optional<LeaseClaim> queued_claim;
    std::string end_message;
    // Of an unfinished migration, each of whose attempts has another id. Otherwise no slots.
    std::string holder;
    SlotSet migrated_slots;
    SlotSet requested_slots;
    // The fewest bytes that were left to transfer at a revocation, and the revocations since then.
    uint64_t min_remaining_bytes = UINT64_MAX;
    uint64_t repeated_revocation_count = 0;
    // The steps of the current round of pacing, and the limit of the last one.
    size_t pacing_step_count = 0;
    std::optional<uint64_t> write_rate_limit;
    // Pacing is suspended while the budget's limit is above this.
    uint64_t max_paced_limit_bytes = UINT64_MAX;
    MonotonicTime next_pacing_time;  // The earliest time of the next step.
    MonotonicTime send_time;         // Of the last file data.
    uint64_t sent_bytes = 0;         // In all attempts.
    Duration send_duration{};
  };

  RequestHistory& UpdateHistory(LeaseId id);
  // Gives the first request of a migration's attempt the history of the previous attempt.
  void InheritHistory(const CheckpointLeaseRequest& request);
  // Returns what the transfer needs, if revocations keep undoing its progress, or an empty string.
  std::string RecordRemainingBytes(const CheckpointLeaseState& lease, uint64_t pinned_bytes);
  bool IsPacing(const RequestHistory& history) const;
  // Chooses the limit for the attempt after `lease`, which the cap has revoked repeatedly.
  void LowerWriteRateLimit(const CheckpointLeaseState& lease);
  void EndCheckpointLease(LeaseId id, std::string_view cause);
  void RevokeLogLease(LogLeaseState& state, LogAddress cut, std::string_view cause);
  LogAddress GetPinnedAddress(const LogLeaseState& state) const;
  uint64_t CountPinnedBytes(LeaseKey key, ObsoleteData obsolete) const;
  // Removes what the lease pins from `obsolete` and returns its size.
  uint64_t ExtractPinnedBytes(LeaseKey key, ObsoleteData& obsolete) const;

  Runtime& runtime_;
  LeaseBudget& budget_;
  RetainedLog& log_;
  std::string directory_;
  std::function<void()> on_lease_ended_;
  std::map<LeaseId, std::shared_ptr<CheckpointLeaseState>> checkpoint_leases_;
  std::map<CopyId, LogLeaseState> log_leases_;
  std::map<LeaseId, RequestHistory> histories_;
  bool is_dirty_ = false;
};

}  // namespace pinkv
