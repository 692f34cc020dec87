// One host is one failure domain: while a shard's voters span two hosts, so does every commit.
// Voters that span two hosts keep doing so while the placement does.
// The rule only delays commits, so the seal rule does not depend on it.
#pragma once

#include <set>
#include <string_view>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

// The voters on other hosts than `host`.
std::set<CopyId> GetRemoteVoters(const ShardRecord& record, std::string_view host);

// Whether the acknowledgement of the replica voter `copy` completes a commit without another one.
inline bool CanCommitAlone(CopyId copy, const std::set<CopyId>& remote_voters) {
  return remote_voters.empty() || remote_voters.contains(copy);
}

// Activation commits the epoch record. Returns the remote voters of `activated` if none of them is
// among that record's `holders`: the candidate must wait for one, or demote them all.
std::set<CopyId> FindAwaitedRemoteVoters(const ShardRecord& activated,
                                         const std::set<CopyId>& holders);

// Whether `next` has all its voters on one host although `placement` spans several. False if the
// shard already commits on one host in `current`: it serves while its first remote copy syncs.
bool ReducesVotersToOneHost(const ClusterView& view, const PlacementRecord& placement,
                            const ShardRecord& current, const ShardRecord& next);

}  // namespace pinkv
