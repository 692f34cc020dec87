#include "replication/membership_policy.h"

#include <algorithm>

#include "replication/seal_rule.h"

namespace pinkv {
namespace {

MemberHealth GetHealth(const MemberHealthMap& health, CopyId copy) {
  const auto entry = health.find(copy);
  return entry == health.end() ? MemberHealth::kBehind : entry->second;
}

size_t CountCaughtUpReplicas(const ShardRecord& record, const MemberHealthMap& health) {
  return std::ranges::count_if(GetReplicaVoters(record), [&](CopyId copy) {
    return GetHealth(health, copy) == MemberHealth::kCaughtUp;
  });
}

}  // namespace

bool IsPlaced(const PlacementRecord& placement, const std::string& node) {
  return std::ranges::find(placement.nodes, node) != placement.nodes.end();
}

std::set<CopyId> GetReplicaVoters(const ShardRecord& record) {
  std::set<CopyId> voters;
  for (const Member& member : record.members) {
    if (member.is_voter && member.copy != record.primary) voters.insert(member.copy);
  }
  return voters;
}

ShardRecord PlanMembershipChange(ShardRecord record, const PlacementRecord& placement,
                                 const MemberHealthMap& health) {
  const size_t healthy_voter_count = CountCaughtUpReplicas(record, health) + 1;
  const bool lacks_voters = healthy_voter_count < placement.nodes.size();
  for (Member& member : record.members) {
    if (!member.is_voter && GetHealth(health, member.copy) == MemberHealth::kCaughtUp &&
        !IsSuperseded(record, member) && (IsPlaced(placement, member.node) || lacks_voters)) {
      member.is_voter = true;
      return record;
    }
  }
  for (auto member = record.members.begin(); member != record.members.end(); ++member) {
    if (member->copy == record.primary) continue;
    const MemberHealth member_health = GetHealth(health, member->copy);
    const bool is_superseded = IsSuperseded(record, *member);
    const bool is_failing = member_health == MemberHealth::kFailing;
    const bool is_placed = IsPlaced(placement, member->node);
    const size_t remaining_count =
        healthy_voter_count - (member->is_voter && member_health == MemberHealth::kCaughtUp);
    if (member->is_voter && remaining_count < 2) continue;
    // Until the shard is whole without it, a replaced copy may return as a voter or as a source.
    if (is_superseded || (!is_placed && remaining_count >= placement.nodes.size())) {
      record.members.erase(member);
      return record;
    }
    if (member->is_voter && is_failing) {
      member->is_voter = false;
      return record;
    }
  }
  return record;
}

bool IsPrimarySurplus(const ShardRecord& record, const PlacementRecord& placement,
                      const MemberHealthMap& health) {
  const Member* primary = record.FindMember(record.primary);
  return primary != nullptr && !IsPlaced(placement, primary->node) &&
         CountCaughtUpReplicas(record, health) >= placement.nodes.size();
}

const Member* ChooseSuccessor(const ShardRecord& record, const PlacementRecord& placement,
                              const MemberHealthMap& health, bool must_leave) {
  const auto& request = placement.primary_request;
  // The newest placed voter is preferred, so that a replacement node inherits the primary role.
  const Member* successor = nullptr;
  for (const Member& member : record.members) {
    if (!member.is_voter || member.copy == record.primary ||
        GetHealth(health, member.copy) != MemberHealth::kCaughtUp) {
      continue;
    }
    if (request && request->epoch == record.epoch && request->node == member.node) return &member;
    if (successor == nullptr || IsPlaced(placement, member.node)) successor = &member;
  }
  return must_leave || IsPrimarySurplus(record, placement, health) ? successor : nullptr;
}

}  // namespace pinkv
