// A primary's changes to its shard's voters, and the handover of its role.
//
// Invariant: every counted voter is a voter in each version of the ShardRecord that etcd holds or
// may still come to hold in this epoch. If such a version has remote voters, one has every commit.
#pragma once

#include "cluster/replication/primary.h"

namespace pinkv {

class MembershipManager {
 public:
  // `primary` is activated. While `is_transferring_primary_role` is true, any caught-up voter may
  // succeed it.
  MembershipManager(CopyContext& context, ShardMetadata& metadata, Primary& primary,
                    const bool& is_transferring_primary_role);

 private:
  Task<> ReconcileMembers();
  // Nullopt if the record needs no change and the counted voters are exactly its voters.
  std::optional<ShardRecord> PlanChange() const;
  bool RemovesVoterTooEarly(const ShardRecord& next) const;
  Task<Status> ChangeMembers();
  // The remote voters of `next`, if one of them must store the commit address before the swap.
  std::set<CopyId> FindPendingRemoteVoters(const ShardRecord& next) const;
  // Also waits for a pending remote voter, if there is one.
  Task<Status> WaitForCountedVoter(LogAddress address);

  CopyContext& context_;
  ShardMetadata& metadata_;
  Primary& primary_;
  MonotonicTime start_time_;
  TaskScope scope_;
};

}  // namespace pinkv
