#include "cluster/membership/unreserved_election.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/membership/recovery_fence.h"

namespace pinkv {
namespace {

template <typename Record>
std::set<CopyId> GetVoters(const Record& record) {
  std::set<CopyId> voters;
  for (const Member& member : record.members) {
    if (member.is_voter) voters.insert(member.copy);
  }
  return voters;
}

// Whether etcd may get, or may have had, the record that `membership` describes after `record`.
bool IsAhead(const ShardRecord& record, const LoggedMembership& membership) {
  return membership.base >= GetVersion(record) || membership.epoch > record.epoch;
}

Status CheckNoLaterRecord(const ShardRecord& record, const LoggedMembership& membership) {
  if (membership.base <= GetVersion(record)) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "etcd had change {} of epoch {}, but this copy knows only change {} of epoch {}",
                   membership.base.change_count, membership.base.epoch, record.change_count,
                   record.epoch);
}

bool IsGone(const ShardRecord& record, const Member& member) {
  return record.FindMember(member.copy) != nullptr && IsSuperseded(record, member);
}

// The voters and the witness of `configuration` that are not gone in `record`.
size_t CountCurrentRoles(const ShardRecord& record, const ShardRecord& configuration) {
  return std::ranges::count_if(configuration.members, [&](const Member& member) {
    return (member.is_voter || member.copy == configuration.witness) && !IsGone(record, member);
  });
}

// The members of `configuration` whose replies `self` still needs. `record` tells which are gone.
Status CheckRequiredReplies(const ShardRecord& record, const ShardRecord& configuration,
                            bool is_record_confirmed, const Member& self,
                            std::set<CopyId> replied_copies) {
  // A successor reads the closed copy's log before it counts in its place.
  for (const Member& member : configuration.members) {
    if (member.node == self.node) replied_copies.insert(member.copy);
  }
  if (is_record_confirmed &&
      !(AllowsUnreservedElections(configuration) && configuration.HasVoterOn(self.node))) {
    // Only an etcd that has lost writes could hide that this copy voted without a reservation.
    if (replied_copies.contains(configuration.primary)) return {};
    return CheckQuorum(configuration, replied_copies);
  }
  if (!is_record_confirmed && !AllowsUnreservedElections(configuration) &&
      CountCurrentRoles(record, configuration) < kCopiesPerShard) {
    return MakeError(ErrorCode::kUnavailable,
                     "only etcd knows every election of a shard with two members");
  }
  std::vector<std::string_view> nodes;
  for (const Member& member : configuration.members) {
    const bool is_required =
        member.is_voter || (!is_record_confirmed && member.copy == configuration.witness);
    if (is_required && !IsGone(record, member) && !replied_copies.contains(member.copy)) {
      nodes.push_back(member.node);
    }
  }
  if (nodes.empty()) return {};
  // The declaration of a lost disk supersedes only the voters that etcd has.
  const std::string command = record.HasVoterOn(nodes.front())
                                  ? fmt::format("drain-node {} --disk-lost", nodes.front())
                                  : fmt::format("recover-shard {}", record.id);
  return MakeError(
      ErrorCode::kUnavailable,
      "cannot seal epoch {}: the copy on {} may know of a later election, and does not "
      "answer; if that machine will not return, use `pinkv {}`",
      record.epoch, fmt::join(nodes, " and "), command);
}

}  // namespace

Status CheckVotersAreCurrent(const ShardRecord& record, const LoggedMembership& membership) {
  RETURN_IF_ERROR(CheckNoLaterRecord(record, membership));
  if (!IsAhead(record, membership) || GetVoters(membership) == GetVoters(record)) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "epoch {} has logged a change of the voters, whose outcome only etcd knows",
                   membership.epoch);
}

Status CheckUnreservedSealRule(const ShardRecord& record, const SealedMembers& sealed) {
  if (!AllowsUnreservedElections(record)) {
    return MakeError(ErrorCode::kUnavailable,
                     "an election without etcd needs format level 5 and {} voters",
                     kCopiesPerShard);
  }
  if (record.is_quorum_waived || IsRecoveryAnnounced(record)) {
    return MakeError(ErrorCode::kUnavailable, "`pinkv recover-shard` has begun");
  }
  std::vector<std::string_view> nodes;
  for (const Member& member : record.members) {
    const auto reply = sealed.find(member.copy);
    if (member.is_voter && (reply == sealed.end() || !reply->second)) nodes.push_back(member.node);
  }
  if (nodes.size() <= 1) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "the copies on {} are silent, or have not caught up since their last restart",
                   fmt::join(nodes, " and "));
}

bool NeedsStoredVotes(const ShardRecord& record, Epoch epoch, bool is_reserved,
                      const SealedMembers& sealed) {
  return HasLoggedMembership(record) &&
         !(is_reserved && epoch.value == record.epoch.value + 1 && sealed.contains(record.primary));
}

// If a quorum has fewer than two members with a role, a restarted one reads etcd.
bool AreStoredVotesSufficient(const ShardRecord& record, const std::set<CopyId>& copies) {
  const VoterConfiguration configuration = GetConfiguration(record);
  const auto has_role = [&](CopyId copy) { return HasRole(configuration, copy); };
  const auto may_forget = [&](const Member& member) {
    return member.is_voter && !copies.contains(member.copy) && !IsSuperseded(record, member);
  };
  return std::ranges::count_if(record.members, may_forget) <= 1 &&
         (std::ranges::count_if(copies, has_role) >= 2 || CheckQuorum(record, copies));
}

bool HoldsReservation(const ShardRecord& record, Epoch epoch, CopyId candidate) {
  return record.reserved_epoch == epoch && record.reserved_by == candidate;
}

Result<ShardRecord> MakeLateReservation(const ShardRecord& base, ShardRecord current,
                                        Reservation reservation, CopyId candidate) {
  if (current.epoch >= reservation.epoch || current.reserved_epoch > reservation.epoch ||
      GetFenceEpoch(current) > base.epoch) {
    return MakeError(ErrorCode::kConflict, "epoch {} superseded epoch {}", current.reserved_epoch,
                     reservation.epoch);
  }
  if (GetVersion(current) < GetVersion(base) || GetVoters(current) != GetVoters(base)) {
    return MakeError(ErrorCode::kConflict,
                     "epoch {} was elected by the voters of change {} of epoch {}, but etcd has "
                     "change {} of epoch {}",
                     reservation.epoch, base.change_count, base.epoch, current.change_count,
                     current.epoch);
  }
  // A rival that has reserved the same epoch has lost the vote.
  std::erase_if(current.reservations,
                [&](const Reservation& other) { return other.epoch == reservation.epoch; });
  return MakeReservedRecord(std::move(current), reservation.epoch, candidate,
                            reservation.election_id);
}

Status CheckPromiseIsRestored(const ShardRecord& record, bool is_record_confirmed,
                              const Member& self, const std::map<CopyId, PromiseReply>& replies) {
  if (!HasLoggedMembership(record)) {
    if (is_record_confirmed) return {};
    return MakeError(ErrorCode::kUnavailable, "only etcd has the promises of epoch {}",
                     record.epoch);
  }
  std::set<CopyId> replied_copies;
  for (const auto& [copy, reply] : replies) replied_copies.insert(copy);
  RETURN_IF_ERROR(CheckRequiredReplies(record, record, is_record_confirmed, self, replied_copies));
  // As in CheckElectionRule, the operator has ruled out that etcd has lost a logged change.
  if (record.is_quorum_waived && is_record_confirmed) return {};
  for (const auto& [copy, reply] : replies) {
    if (!reply.membership || !IsAhead(record, *reply.membership)) continue;
    RETURN_IF_ERROR(CheckNoLaterRecord(record, *reply.membership));
    ShardRecord pending = record;
    pending.primary = reply.membership->primary;
    pending.members = reply.membership->members;
    pending.witness = reply.membership->witness;
    RETURN_IF_ERROR(
        CheckRequiredReplies(record, pending, is_record_confirmed, self, replied_copies));
  }
  return {};
}

}  // namespace pinkv
