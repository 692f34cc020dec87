#include "cluster/membership/logged_membership.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace pinkv {
namespace {

// A shard that cannot activate an epoch reserves a new one about every second.
constexpr size_t kMaxReservationCount = 64;
constexpr uint64_t kUnreservedElectionBit = uint64_t{1} << 63;

template <typename Record>
VoterConfiguration MakeConfiguration(const Record& record) {
  VoterConfiguration configuration{.primary = record.primary, .witness = record.witness};
  for (const Member& member : record.members) {
    if (member.is_voter && member.copy != record.primary) {
      configuration.replica_voters.push_back(member.copy);
    }
  }
  std::ranges::sort(configuration.replica_voters);
  return configuration;
}

std::set<CopyId> GetElectors(const VoterConfiguration& configuration) {
  std::set<CopyId> electors(configuration.replica_voters.begin(),
                            configuration.replica_voters.end());
  if (configuration.witness != CopyId{}) electors.insert(configuration.witness);
  return electors;
}

ShardRecord ApplyConfiguration(ShardRecord record, const VoterConfiguration& configuration) {
  // The rules of a new or rebuilt record apply to its epoch only.
  ++record.epoch.value;
  record.primary = configuration.primary;
  record.witness = configuration.witness;
  for (Member& member : record.members) {
    member.is_voter = member.copy == configuration.primary ||
                      std::ranges::binary_search(configuration.replica_voters, member.copy);
  }
  return record;
}

uint64_t FindElectionId(const ShardRecord& record, Epoch epoch) {
  const auto reservation = std::ranges::find(record.reservations, epoch, &Reservation::epoch);
  return reservation == record.reservations.end() ? 0 : reservation->election_id;
}

bool IsElectionKnown(const ShardRecord& record, const LoggedMembership& membership) {
  const bool is_dropped = record.reservations.size() >= kMaxReservationCount &&
                          membership.epoch < record.reservations.front().epoch;
  return is_dropped || IsUnreservedElection(membership.election_id) ||
         membership.election_id == FindElectionId(record, membership.epoch);
}

Status CheckSealAndQuorum(const ShardRecord& record, const SealedMembers& sealed) {
  RETURN_IF_ERROR(CheckSealRule(record, sealed));
  std::set<CopyId> copies;
  for (const auto& [copy, is_trusted] : sealed) copies.insert(copy);
  return CheckQuorum(record, copies);
}

}  // namespace

MembershipVersion GetVersion(const ShardRecord& record) {
  return {record.epoch, record.change_count};
}

VoterConfiguration GetConfiguration(const ShardRecord& record) { return MakeConfiguration(record); }

VoterConfiguration GetConfiguration(const LoggedMembership& membership) {
  return MakeConfiguration(membership);
}

uint64_t MakeElectionId(uint64_t random_bits, bool is_reserved) {
  return (random_bits & ~kUnreservedElectionBit) | 1 | (is_reserved ? 0 : kUnreservedElectionBit);
}

bool IsUnreservedElection(uint64_t election_id) {
  return (election_id & kUnreservedElectionBit) != 0;
}

ShardRecord MakeReservedRecord(ShardRecord record, Epoch epoch, CopyId candidate,
                               uint64_t election_id) {
  record.reserved_epoch = epoch;
  record.reserved_by = candidate;
  if (election_id == 0) return record;
  if (record.reservations.size() >= kMaxReservationCount) {
    record.reservations.erase(record.reservations.begin());
  }
  record.reservations.push_back({epoch, election_id});
  return record;
}

ShardRecord MakeLoggedRecord(const ShardRecord& base, ShardRecord next) {
  next.change_count = next.epoch == base.epoch ? base.change_count + 1 : 0;
  std::erase_if(next.reservations,
                [&](const Reservation& reservation) { return reservation.epoch < next.epoch; });
  std::erase_if(next.successions, [&](const Succession& succession) {
    return !HasRole(GetConfiguration(next), succession.predecessor);
  });
  std::erase_if(next.abandoned_copies, [&](CopyId copy) {
    const Member* member = next.FindMember(copy);
    return member != nullptr && member->is_voter;
  });
  return next;
}

LoggedMembership DescribeMembership(const ShardRecord& base, const ShardRecord& next) {
  return {.epoch = next.epoch,
          .election_id = FindElectionId(next, next.epoch),
          .base = GetVersion(base),
          .primary = next.primary,
          .members = next.members,
          .witness = next.witness,
          .recovery_epoch = next.recovery_epoch,
          .abandoned_copies = next.abandoned_copies};
}

bool IsSameChange(const LoggedMembership& logged, const LoggedMembership& next) {
  return std::tie(logged.epoch, logged.base) == std::tie(next.epoch, next.base) &&
         GetConfiguration(logged) == GetConfiguration(next);
}

ShardRecord RebaseChange(const ShardRecord& base, ShardRecord next, const ShardRecord& current) {
  std::vector<Member> members;
  for (Member member : current.members) {
    if (const Member* changed = next.FindMember(member.copy)) {
      member.is_voter = changed->is_voter;
    } else if (base.FindMember(member.copy) != nullptr) {
      continue;
    }
    members.push_back(std::move(member));
  }
  next.members = std::move(members);
  return next;
}

bool HasRole(const VoterConfiguration& configuration, CopyId copy) {
  return copy == configuration.primary || GetElectors(configuration).contains(copy);
}

bool IsQuorum(const VoterConfiguration& configuration, const std::set<CopyId>& copies) {
  const std::set<CopyId> electors = GetElectors(configuration);
  const auto is_included = [&](CopyId copy) { return copies.contains(copy); };
  return std::ranges::all_of(electors, is_included) ||
         (is_included(configuration.primary) && std::ranges::any_of(electors, is_included));
}

Status CheckQuorum(const ShardRecord& record, const std::set<CopyId>& copies) {
  const VoterConfiguration configuration = GetConfiguration(record);
  std::set<CopyId> counted = copies;
  for (const auto& [copy, predecessor] : record.successions) {
    if (copies.contains(copy)) counted.insert(predecessor);
  }
  if (record.is_quorum_waived || IsQuorum(configuration, counted)) return {};
  std::vector<std::string_view> nodes;
  for (const Member& member : record.members) {
    if (HasRole(configuration, member.copy) && !counted.contains(member.copy)) {
      nodes.push_back(member.node);
    }
  }
  return MakeError(ErrorCode::kUnavailable,
                   "no quorum of the members without the copies on {}; if none of them will "
                   "return, use `pinkv recover-shard {}`",
                   fmt::join(nodes, " and "), record.id);
}

bool IsPending(const ShardRecord& record, const LoggedMembership& membership) {
  return membership.base == GetVersion(record);
}

std::optional<std::string> FindRollbackEvidence(const ShardRecord& record,
                                                const LoggedMembership& membership) {
  if (membership.base > GetVersion(record)) {
    return fmt::format(
        "shard {} is at change {} of epoch {}, but its log shows that it was at change {} of "
        "epoch {}",
        record.id, record.change_count, record.epoch, membership.base.change_count,
        membership.base.epoch);
  }
  if (membership.epoch >= record.epoch && !IsElectionKnown(record, membership)) {
    return fmt::format("the log of shard {} has an election of epoch {} that was never reserved",
                       record.id, membership.epoch);
  }
  if (!IsPending(record, membership)) return std::nullopt;
  for (const Member& member : membership.members) {
    if ((member.is_voter || member.copy == membership.witness) &&
        record.FindMember(member.copy) == nullptr) {
      return fmt::format("the log of shard {} has a member on {} that has never registered",
                         record.id, member.node);
    }
  }
  return std::nullopt;
}

bool IsObsolete(const ShardRecord& record, const LoggedMembership& membership) {
  return !IsPending(record, membership) && !FindRollbackEvidence(record, membership);
}

std::vector<CopyId> ListPredecessors(const ShardRecord& record, CopyId successor) {
  const auto has_succeeded = [&](CopyId copy) {
    return std::ranges::count(record.successions, copy, &Succession::copy) > 0;
  };
  const Member* self = record.FindMember(successor);
  if (self == nullptr || IsSuperseded(record, *self) || has_succeeded(successor)) return {};
  std::vector<CopyId> predecessors;
  for (const Member& member : record.members) {
    if (member.node == self->node && member.copy != successor &&
        (HasRole(GetConfiguration(record), member.copy) || has_succeeded(member.copy))) {
      predecessors.push_back(member.copy);
    }
  }
  return predecessors;
}

Status CheckElectionRule(const ShardRecord& record, const SealedMembers& sealed,
                         bool logs_membership, std::span<const VoterConfiguration> pending) {
  if (!logs_membership || record.is_quorum_waived) return CheckSealRule(record, sealed);
  RETURN_IF_ERROR(CheckSealAndQuorum(record, sealed));
  for (const VoterConfiguration& configuration : pending) {
    const Status status = CheckSealAndQuorum(ApplyConfiguration(record, configuration), sealed);
    if (status) continue;
    return MakeError(status.error().code,
                     "a membership change of epoch {} is logged and may have taken effect: {}",
                     record.epoch, status.error());
  }
  return {};
}

}  // namespace pinkv
