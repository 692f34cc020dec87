// Which failure domains a commit must span, as pure functions.
//
// Hosts: while a shard's voters span two hosts, so does every commit. Voters that span two hosts
// keep doing so while the placement does.
// Zones: a commit spans two zones while a voter outside the primary's zone keeps up. The shard
// continues in one zone without that voter, and needs no etcd for that.
//
// The rule only delays commits, so the seal rule does not depend on it. See journal/shared-hosts.md
// and journal/bug-314-two-copies-in-one-zone.md.
#pragma once

#include <set>

#include "base/units.h"
#include "cluster/metadata/failure_domains.h"

namespace pinkv {

// The voters outside the host or zone of `self`.
std::set<CopyId> GetRemoteVoters(const ClusterView& view, const ShardRecord& record,
                                 const Member& self, FailureDomain domain = FailureDomain::kHost);

// Whether the acknowledgement of the replica voter `copy` satisfies the rule for the domain of
// `remote_voters`.
inline bool CanCommitAlone(CopyId copy, const std::set<CopyId>& remote_voters) {
  return remote_voters.empty() || remote_voters.contains(copy);
}

// What a primary knows about a replica.
struct ReplicaProgress {
  Duration lag{};
  // False before its first connection in this epoch, so that a new primary waits for that.
  bool has_disconnected = false;
  bool is_paused = false;  // The primary sends it no batches.
};

// Whether commits wait for the other zones on account of this voter, which is in one of them.
bool IsVoterKeepingUp(const ReplicaProgress& progress);

// Activation commits the epoch record. Returns the remote voters of `activated` if none of them is
// among that record's `holders`: the candidate should wait for one. It must demote those on other
// hosts if it does not.
std::set<CopyId> FindAwaitedRemoteVoters(const ClusterView& view, const ShardRecord& activated,
                                         const std::set<CopyId>& holders,
                                         FailureDomain domain = FailureDomain::kHost);

// Whether `next` has all its voters on one host although `placement` spans several. False if the
// shard already commits on one host in `current`: it serves while its first remote copy syncs.
bool ReducesVotersToOneHost(const ClusterView& view, const PlacementRecord& placement,
                            const ShardRecord& current, const ShardRecord& next);

}  // namespace pinkv
