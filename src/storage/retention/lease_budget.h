// A node's cap on disk bytes that only leases keep alive (P5), and the decisions that span its
// copies: which lease to revoke, and which request to admit. Where the disk has less room than the
// cap, that room is the limit.
//
// Invariant: the sum of the charges and the reservations for spare log segments is never raised
// past the cap, except by leases that were restored from disk. After SetCapBytes has lowered the
// cap below that sum, the sum only falls until it fits.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace pinkv {

// Each is a time without progress. A log lease does not expire: it lasts until its space is needed.
struct LeaseTimeouts {
  Duration stall = 5s;  // The lease is revoked first and no longer delays admission.
  Duration checkpoint_lease_expiry = 60s;
};

// Identifies a lease within its copy.
struct LeaseKey {
  bool is_checkpoint_lease = false;
  uint64_t id = 0;  // A LeaseId or a CopyId.

  auto operator<=>(const LeaseKey&) const = default;
};

// What the budget knows of one lease, or of one request that waits for admission.
struct LeaseClaim {
  // Voters come first, then leases that make progress, then repairs, then older leases.
  bool HasPriorityOver(const LeaseClaim& other) const;

  LeaseKey key;
  bool is_voter = false;
  bool is_stalled = false;
  bool is_queued = false;
  UnixMillis start_time = 0;  // Of the holder's first attempt.
  uint64_t pinned_bytes = 0;  // Without the bytes that a lease of higher priority pins too.
  uint64_t projected_bytes = 0;
  bool is_repair = false;  // A member's log lease, or the sync of a shard that lacks a voter.
  // Its holder only renews it. It keeps its priority but delays no admission, because the holder
  // may be waiting for a queued sync.
  bool is_idle = false;
};

struct LeaseUsage {
  uint64_t disk_bytes = 0;  // The claims' pinned bytes, plus released bytes that are still on disk.
  // The part of `disk_bytes` that only a compaction and its checkpoint can free: the sum of
  // DataFile::residual_bytes. Leases make room for it.
  uint64_t residual_bytes = 0;
  // Kept free under the cap, for what other leases pin while deferred garbage is removed.
  uint64_t headroom_bytes = 0;
  std::vector<LeaseClaim> claims;
};

// Shared by the LeaseRegistry of every copy on the node. Thread-safe.
class LeaseBudget {
 public:
  // One copy's share of the budget.
  class Account {
   public:
    // `wake` asks the copy to free its released bytes and call FindVictim. It runs on any thread,
    // under the budget's mutex.
    Account(LeaseBudget& budget, std::function<void()> wake);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    // Charges bytes that are on disk already, whatever the cap. From now on the charge belongs to
    // `directory` and outlives this object, because a closed copy's leases still pin their files.
    void Restore(std::string directory, uint64_t disk_bytes);
    // Records `usage`. Returns false, and keeps the previous charge, if raising the charge to
    // usage.disk_bytes would exceed the cap.
    bool TryCharge(LeaseUsage usage);
    uint64_t GetChargedBytes() const;
    // Whether the last recorded claims could be charged once the released bytes are gone.
    bool CanChargeClaims() const;
    // The node's lease of lowest priority, if the claims exceed the limit and it is on this copy.
    std::optional<LeaseKey> FindVictim() const;
    // Adds `claim` to this account. Fails with kLimitExceeded, and adds it as queued, if its
    // projected bytes do not fit beside those of running transfers and older requests. A request
    // that has neither ahead of it is always admitted. A repair waits only for other repairs.
    Status TryAdmit(LeaseClaim claim);
    // Returns how much of `byte_count` the copy may keep as extra spare log segments: what the
    // node's leases and other copies leave of half the cap. It never lowers the reservation.
    uint64_t ReserveSpareBytes(uint64_t byte_count);
    // Called once the spare segments beyond `byte_count` are deleted.
    void LowerSpareReservation(uint64_t byte_count);

   private:
    friend class LeaseBudget;

    // Requires the budget's mutex.
    bool CanCharge(uint64_t disk_bytes) const;

    LeaseBudget& budget_;
    std::function<void()> wake_;
    std::string directory_;
    uint64_t charged_bytes_ = 0;
    uint64_t spare_bytes_ = 0;
    LeaseUsage usage_;
  };

  explicit LeaseBudget(uint64_t cap_bytes, LeaseTimeouts timeouts = {})
      : timeouts_(timeouts), cap_bytes_(cap_bytes) {}

  uint64_t GetCapBytes() const;
  // Starts revocations if the leases pin more than `cap_bytes`.
  void SetCapBytes(uint64_t cap_bytes);
  // The same for what the free disk space allows. See DiskSpaceManager.
  void SetDiskLimitBytes(uint64_t limit_bytes);
  const LeaseTimeouts& timeouts() const { return timeouts_; }
  uint64_t GetPinnedBytes() const;
  // The part of it on open copies.
  uint64_t GetRevocableBytes() const;
  // The cap, or less if the disk has no room for it.
  uint64_t GetLimitBytes() const;
  // Names the current limit and its cause, for messages.
  std::string DescribeLimit() const;
  // Leases that expired or were revoked for the limit.
  uint64_t GetRevokedCount() const { return revoked_count_; }
  void CountRevocation() { ++revoked_count_; }

  // Announces a copy whose leases have not been read yet. Until then a charge may rise only beside
  // the bound of that copy's charge, which is the whole cap at first.
  void ExpectCopy(const std::string& directory);
  // Has no effect unless the copy is expected.
  void BoundExpectedCharge(const std::string& directory, uint64_t max_bytes);
  // The closed copy in `directory` will not be opened again.
  void ForgetCopy(const std::string& directory);

  // Wakes the accounts that can lower their charge: by a revocation, or by deleting released files
  // or spare segments.
  void RequestSpace();

  size_t CountOpenCopies() const;

 private:
  struct Victim {
    const Account* account = nullptr;
    const LeaseClaim* claim = nullptr;
  };

  // These require mutex_.
  void UpdateLimit();
  std::string FormatLimit() const;
  void WakeAccountsWithSpace() const;
  uint64_t SumOpenCharges() const;
  uint64_t SumCharges() const;
  uint64_t SumChargesAndReservations() const;
  Victim SelectVictim() const;

  const LeaseTimeouts timeouts_;
  std::atomic<uint64_t> revoked_count_ = 0;
  mutable std::mutex mutex_;  // Guards the members below and the accounts' members.
  std::vector<Account*> accounts_;
  std::map<std::string, uint64_t> closed_copy_charges_;
  std::map<std::string, uint64_t> expected_copies_;  // With the bounds of their charges.
  uint64_t cap_bytes_;
  uint64_t disk_limit_bytes_ = UINT64_MAX;
  uint64_t limit_bytes_ = cap_bytes_;  // The lower of the two above.
  // Whether the charges exceeded limit_bytes_ at the last report. Bytes that a publication is about
  // to pin take no further disk space, so until then only the cap causes revocations.
  bool is_over_limit_ = false;
};

}  // namespace pinkv
