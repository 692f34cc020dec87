// One host is one failure domain: while a shard's voters span two hosts, so does every commit.
// The rule only delays commits, so the seal rule does not depend on it.
#pragma once

#include <set>
#include <string_view>

#include "metadata/records.h"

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

}  // namespace pinkv
