// A primary's changes to its shard's voters, and the handover of its role.
//
// Invariants:
//   - Every counted voter is a voter in each version of the ShardRecord that etcd holds or may
//   still
//     come to hold in this epoch. If such a version has remote voters, one has every commit.
//   - After a swap with an unknown outcome, the next swap makes the same change. So the newest
//     logged membership is the only one that etcd can hold beside its base.
#pragma once

#include <optional>
#include <set>

#include "cluster/election/handover.h"
#include "cluster/replication/primary.h"

namespace pinkv {

class MembershipManager {
 public:
  // `primary` is activated. If etcd does not have its epoch as active, that is the first change.
  // `sealed` are the members that took part in its election.
  MembershipManager(CopyContext& context, ShardMetadata& metadata, Primary& primary,
                    HandoverState& handover, SealedMembers sealed);

 private:
  struct Change {
    ShardRecord base;
    ShardRecord next;
  };

  Task<> ReconcileMembers();
  // Nullopt if the record needs no change, or if no quorum could log one now.
  std::optional<ShardRecord> PlanChange() const;
  std::optional<ShardRecord> PlanActivation() const;
  bool RemovesMemberTooEarly(const ShardRecord& next) const;
  Task<Status> ChangeMembers();
  // Stops counting the voters that `change` demotes, and waits until etcd may get it.
  Task<Status> PrepareChange(const Change& change);
  Task<Status> LogChange(const Change& change);
  // The remote voters of `next`, if one of them must store the commit address before the swap.
  std::set<CopyId> FindPendingRemoteVoters(const ShardRecord& next) const;
  // Also waits for a pending remote voter, if there is one.
  Task<Status> WaitForCountedVoter(LogAddress address);

  CopyContext& context_;
  ShardMetadata& metadata_;
  Primary& primary_;
  SealedMembers sealed_;
  MonotonicTime start_time_;
  MembershipVersion version_;  // Of the last swap that is known to have succeeded.
  std::optional<Change> uncertain_change_;
  bool has_pending_log_record_ = false;  // Elections must seal its voters until a swap succeeds.
  TaskScope scope_;
};

}  // namespace pinkv
