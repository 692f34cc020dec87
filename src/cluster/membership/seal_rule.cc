#include "cluster/membership/seal_rule.h"

#include <utility>

#include "base/check.h"

namespace pinkv {
namespace {

// After `pinkv recover-etcd` any two copies may be the only ones with a write, so at most one may
// be missing. A trusted member has the log of a candidate that has met this rule.
Status CheckRebuiltMembers(const ShardRecord& record, const SealedMembers& sealed) {
  if (record.epoch != record.rebuilt_epoch ||
      std::ranges::any_of(sealed, &SealedMembers::value_type::second)) {
    return {};
  }
  std::vector<std::string_view> nodes;
  for (const Member& member : record.members) {
    if (member.is_voter && !sealed.contains(member.copy) && IsSuperseded(record, member)) {
      nodes.push_back(member.node);
    }
  }
  if (nodes.empty() || nodes.size() + record.missing_copy_count < 2) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "cannot seal epoch {}: the copies on {} were lost after recover-etcd, which "
                   "already lacked {}",
                   record.epoch, fmt::join(nodes, " and "), record.missing_copy_count);
}

}  // namespace

bool IsSuperseded(const ShardRecord& record, const Member& member) {
  const auto newest =
      std::ranges::find(record.members.rbegin(), record.members.rend(), member.node, &Member::node);
  return newest != record.members.rend() && newest->copy != member.copy;
}

bool IsCurrentVoterOn(const ShardRecord& record, std::string_view node) {
  return std::ranges::any_of(record.members, [&](const Member& member) {
    return member.is_voter && member.node == node && !IsSuperseded(record, member);
  });
}

bool HasCurrentRoleOn(const ShardRecord& record, std::string_view node) {
  const Member* witness = record.FindMember(record.witness);
  return IsCurrentVoterOn(record, node) ||
         (witness != nullptr && witness->node == node && !IsSuperseded(record, *witness));
}

const Member* FindUnopenedMember(const ShardRecord& record, std::string_view node) {
  const auto member = std::ranges::find_if(record.members, [&](const Member& candidate) {
    return candidate.node == node && candidate.client_port == 0;
  });
  return member == record.members.end() ? nullptr : &*member;
}

bool AllowsUnreservedElections(const ShardRecord& record) {
  return HasLoggedMembership(record) &&
         std::cmp_greater_equal(std::ranges::count_if(record.members, &Member::is_voter),
                                kCopiesPerShard);
}

Status CheckSealRule(const ShardRecord& record, const SealedMembers& sealed) {
  if (record.epoch == Epoch{}) return {};
  const Member* primary = record.FindMember(record.primary);
  if (primary == nullptr) {
    return MakeError(ErrorCode::kInvalidArgument, "the primary of epoch {} is not a member",
                     record.epoch);
  }
  const auto covers_pair = [&](const Member& member, const Member& other) {
    const auto reply = sealed.find(member.copy);
    return reply != sealed.end() &&
           (reply->second || sealed.contains(other.copy) || IsSuperseded(record, other));
  };
  // An outdated copy has no write of its own, and two lost disks are outside the assumptions.
  const auto is_gone = [&](const Member& member) {
    return &member != primary && IsSuperseded(record, member);
  };
  const auto check_pairs = [&](const Member& possible_primary) -> Status {
    for (const Member& voter : record.members) {
      if (!voter.is_voter || voter.copy == possible_primary.copy ||
          covers_pair(possible_primary, voter) || covers_pair(voter, possible_primary) ||
          (is_gone(possible_primary) && is_gone(voter))) {
        continue;
      }
      return MakeError(ErrorCode::kUnavailable,
                       "cannot seal epoch {}: of the copies on {} and {}, both must reply, or one "
                       "that has caught up since its last restart",
                       record.epoch, possible_primary.node, voter.node);
    }
    return {};
  };
  RETURN_IF_ERROR(check_pairs(*primary));
  if (AllowsUnreservedElections(record)) {
    for (const Member& member : record.members) {
      if (member.is_voter) RETURN_IF_ERROR(check_pairs(member));
    }
  }
  return CheckRebuiltMembers(record, sealed);
}

bool IsLearnerCandidate(const ShardRecord& record, CopyId candidate) {
  const Member* member = record.FindMember(candidate);
  return record.epoch != Epoch{} && member != nullptr && !member->is_voter;
}

std::set<CopyId> FindProvisionalVoters(const ShardRecord& record, CopyId candidate) {
  // A new or rebuilt record has no primary whose log decides.
  if (record.epoch <= record.rebuilt_epoch) return {};
  const bool counts_replicas = candidate == record.primary || IsLearnerCandidate(record, candidate);
  std::set<CopyId> voters;
  for (const Member& member : record.members) {
    if (member.is_voter && (member.copy != record.primary) == counts_replicas) {
      voters.insert(member.copy);
    }
  }
  return voters;
}

ShardRecord MakeActivatedRecord(ShardRecord record, Epoch epoch, CopyId primary,
                                const SealedMembers& sealed, const std::set<CopyId>& holders) {
  PINKV_CHECK(!holders.contains(primary));
  const bool replaces_primary = IsLearnerCandidate(record, primary);
  for (Member& member : record.members) {
    if (member.copy == primary || holders.contains(member.copy)) {
      member.is_voter = true;
    } else if (IsSuperseded(record, member) ||
               (member.copy == record.primary &&
                (replaces_primary || !sealed.contains(member.copy)))) {
      member.is_voter = false;
    }
  }
  record.epoch = epoch;
  record.primary = primary;
  return record;
}

}  // namespace pinkv
