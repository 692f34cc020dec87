// The leases on one shard copy, and its current checkpoint (P4, P5).
//
// Invariants:
//   - The durable lease table never names a deleted file.
//   - Publishing a checkpoint is the only step that raises the bytes that only leases keep alive,
//     and it is checked against the cap beforehand.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "retention/checkpoint.h"
#include "retention/lease_budget.h"

namespace pinkv {

// Chosen by the holder, and stable across its retries and restarts.
using LeaseId = Identifier<struct LeaseIdTag, uint64_t>;

// The record log as retention sees it. Implemented by the store.
class RetainedLog {
 public:
  virtual ~RetainedLog() = default;

  virtual LogAddress GetFirstAddress() const = 0;
  // Disk bytes that ReleaseBefore(cut) frees and ReleaseBefore(leased) does not.
  virtual uint64_t CountPinnedBytes(LogAddress leased, LogAddress cut) const = 0;
  // Neither the current checkpoint nor any lease needs the log before `address`.
  virtual void ReleaseBefore(LogAddress address) = 0;
};

struct CheckpointLeaseRequest {
  LeaseId id;
  std::string holder;  // Node name, for status.
  SlotSet slots;
  // An existing lease `id` is resumed if its cut is at least this, and replaced otherwise.
  LogAddress minimum_cut;
  // Also pins the log from the cut. A member of the shard has a log lease instead.
  bool pins_log = false;
};

// The standing lease of another member of the shard.
struct LogLease {
  CopyId member;
  std::string holder;
  LogAddress address;
  bool is_voter = false;

  bool operator==(const LogLease&) const = default;
};

struct LeaseStatus {
  std::string holder;
  LogAddress address;
  uint64_t pinned_bytes = 0;
  bool is_checkpoint_lease = false;
  Duration idle_time{};
};

// Move-only handle of a checkpoint lease. Destroying it leaves the lease in place until it expires.
// Once the lease is revoked, expired or resumed through a newer handle, methods fail with kAborted.
class CheckpointLease {
 public:
  Status CheckValid() const;
  // Requires a valid lease. Released files are null. Holders keep no FileRef beyond one read.
  const Checkpoint& checkpoint() const;

  // Each of these counts as progress and postpones expiry.
  Status RecordProgress();
  Status ReleaseFile(size_t file_index);
  Status AdvanceLog(LogAddress address);

  void Release();
};

class LeaseRegistry {
 public:
  // Restores the durable leases. Call it before FileRegistry::StartCollecting.
  static Task<Result<std::unique_ptr<LeaseRegistry>>> Open(FileRegistry& files, LeaseBudget& budget,
                                                           RetainedLog& log, Checkpoint current);

  const Checkpoint& current_checkpoint() const;

  // Revokes leases, on any copy of the node, until `next` fits under the cap; awaits
  // `write_manifest`; then makes `next` current and releases what nothing needs. One at a time.
  Task<Status> Publish(Checkpoint next, std::function<Task<Status>()> write_manifest);

  // Pins the current checkpoint in one step, and returns once the lease is durable. Fails with
  // kUnavailable if its cut is below request.minimum_cut, and with kLimitExceeded, naming the cap
  // that it needs, while admission queues the request.
  Task<Result<CheckpointLease>> AcquireCheckpointLease(CheckpointLeaseRequest request);

  // Replaces the set of log leases. Cheap: called several times a second. A lease whose address is
  // below the first retained address pins nothing.
  void SetLogLeases(std::vector<LogLease> leases);
  std::vector<LogLease> GetLogLeases() const;

  // Durably drops every lease, before the copy discards its data.
  Task<Status> RevokeAll();

  std::vector<LeaseStatus> GetStatus() const;
};

}  // namespace pinkv
