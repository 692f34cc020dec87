// The membership records of a shard's log, and the rules that make an etcd which has lost writes
// elect no stale copy. All functions are pure. See journal/logged-membership.md.
//
// Invariants from format level 5 on, unless `pinkv recover-shard` has waived the quorum:
//   - Before etcd gets an activation or a membership change, a quorum of the record that it
//     replaces has logged it.
//   - Every election seals such a quorum, and any two quorums of one record share a copy.
#pragma once

#include <compare>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/membership/seal_rule.h"

namespace pinkv {

// Orders the ShardRecords of a shard, apart from reservations and registrations of learners.
struct MembershipVersion {
  Epoch epoch;
  uint32_t change_count = 0;

  auto operator<=>(const MembershipVersion&) const = default;
};

// The roles that decide commits, seals and quorums.
struct VoterConfiguration {
  CopyId primary;
  std::vector<CopyId> replica_voters;  // Sorted.
  CopyId witness;

  bool operator==(const VoterConfiguration&) const = default;
};

// The record that a primary is about to write to etcd. See docs/formats/record-log.md.
struct LoggedMembership {
  Epoch epoch;
  uint64_t election_id = 0;  // 0 if the epoch began below format level 5.
  MembershipVersion base;    // Of the record that it replaces.
  CopyId primary;
  std::vector<Member> members;
  CopyId witness;
  Epoch recovery_epoch;
  std::vector<CopyId> abandoned_copies;
};

MembershipVersion GetVersion(const ShardRecord& record);
VoterConfiguration GetConfiguration(const ShardRecord& record);
VoterConfiguration GetConfiguration(const LoggedMembership& membership);

// An election's id is never 0, and tells whether the election began with a reservation.
uint64_t MakeElectionId(uint64_t random_bits, bool is_reserved);
bool IsUnreservedElection(uint64_t election_id);

// Adds the reservation of `epoch` by `candidate`. `election_id` is random, or 0 below level 5.
ShardRecord MakeReservedRecord(ShardRecord record, Epoch epoch, CopyId candidate,
                               uint64_t election_id);

// Completes `next`, which has the roles of an activation or a change of `base`.
ShardRecord MakeLoggedRecord(const ShardRecord& base, ShardRecord next);
// The log record that precedes the swap from `base` to `next`.
LoggedMembership DescribeMembership(const ShardRecord& base, const ShardRecord& next);
// Whether logging `next` would add nothing to `logged`.
bool IsSameChange(const LoggedMembership& logged, const LoggedMembership& next);
// The change from `base` to `next`, with the registrations that `current` has gained since `base`.
ShardRecord RebaseChange(const ShardRecord& base, ShardRecord next, const ShardRecord& current);

// Whether `copy` is the primary, or an elector: a replica voter or the witness.
bool HasRole(const VoterConfiguration& configuration, CopyId copy);
// Whether `copies` has the primary and an elector, or every elector. With three voters, or two and
// a witness, that is a majority.
bool IsQuorum(const VoterConfiguration& configuration, const std::set<CopyId>& copies);
// Succeeds if `copies` and their predecessors are a quorum of `record`, or if that needs none. The
// error names the other members.
Status CheckQuorum(const ShardRecord& record, const std::set<CopyId>& copies);

// Whether `membership` is a change of `record` that etcd does not have. Its swap may never have
// happened, or etcd may have lost it, and no copy can tell which.
bool IsPending(const ShardRecord& record, const LoggedMembership& membership);
// Describes how `membership` proves that etcd has lost writes, if it does. `record` must have been
// read after the last swap that the author of `membership` can have known.
std::optional<std::string> FindRollbackEvidence(const ShardRecord& record,
                                                const LoggedMembership& membership);
// Whether `membership` tells an election under `record` nothing: it is neither of those two.
bool IsObsolete(const ShardRecord& record, const LoggedMembership& membership);
// The superseded members on the node of `successor` that count for quorums, and whose place it has
// not taken yet. It may do so if all their newest membership records are obsolete.
std::vector<CopyId> ListPredecessors(const ShardRecord& record, CopyId successor);

// CheckSealRule for `record`. With `logs_membership` also CheckQuorum, and both for each of the
// `pending` configurations that the sealed members have logged.
Status CheckElectionRule(const ShardRecord& record, const SealedMembers& sealed,
                         bool logs_membership, std::span<const VoterConfiguration> pending = {});

}  // namespace pinkv
