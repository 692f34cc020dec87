// The decisions of an election, as pure functions.
#pragma once

#include <map>
#include <set>

#include "cluster/metadata/records.h"

namespace pinkv {

// Maps each member that replied to whether it is trusted.
using SealedMembers = std::map<CopyId, bool>;

// True if a later incarnation has registered on the member's node, so its disk is gone.
bool IsSuperseded(const ShardRecord& record, const Member& member);

// True if the newest incarnation on `node` is a voter.
bool IsCurrentVoterOn(const ShardRecord& record, std::string_view node);
// True if it is a voter or the witness. If the node has lost that copy, it must register a new one
// even outside the placement: the seal rule or a quorum may be waiting for the old one.
bool HasCurrentRoleOn(const ShardRecord& record, std::string_view node);

// The member on `node` that recover-shard has named and that has not registered yet, or null. Its
// node takes the copy from its retained ones, or salvages it from them.
const Member* FindUnopenedMember(const ShardRecord& record, std::string_view node);

// Whether a primary of format level 5 has written `record`, and no recovery since.
inline bool HasLoggedMembership(const ShardRecord& record) { return record.node_count > 0; }

// Whether the voters of `record` may elect one of them without etcd. See unreserved_election.h.
bool AllowsUnreservedElections(const ShardRecord& record);

// Succeeds if `sealed` prevents further commits in the active epoch and includes a log with every
// committed record: for each pair of the primary and another voter, a trusted member or both have
// replied. A superseded member counts as an untrusted, empty reply beside a real one. If
// `record` allows unreserved elections, every two voters are such a pair, and in the epoch of
// `pinkv recover-etcd` every two copies. The error names the members that are missing.
Status CheckSealRule(const ShardRecord& record, const SealedMembers& sealed);

// Whether `candidate` is a learner in the active epoch of `record`. It then takes the primary's
// place among the voters.
bool IsLearnerCandidate(const ShardRecord& record, CopyId candidate);

// The voters with which `candidate` may commit before etcd has activated its epoch. Each write is
// then on a pair that CheckSealRule covers for `record`, on which any rival bases its election. A
// learner is in no such pair, so its commits must also wait for the primary of `record`.
std::set<CopyId> FindProvisionalVoters(const ShardRecord& record, CopyId candidate);

// The configuration that activates `epoch`. `holders` are the other complete copies that have its
// epoch record on disk. A learner as `primary` demotes its predecessor unless that is among them.
ShardRecord MakeActivatedRecord(ShardRecord record, Epoch epoch, CopyId primary,
                                const SealedMembers& sealed, const std::set<CopyId>& holders);

}  // namespace pinkv
