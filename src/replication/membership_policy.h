// Which membership change a primary makes next, as pure functions.
#pragma once

#include <map>
#include <set>

#include "metadata/records.h"

namespace pinkv {

enum class MemberHealth {
  kBehind,  // Neither of the others, or not known yet.
  kCaughtUp,
  kFailing,  // Unreachable or lagging for kDemotionLag.
};

using MemberHealthMap = std::map<CopyId, MemberHealth>;

bool IsPlaced(const PlacementRecord& placement, const std::string& node);
std::set<CopyId> GetReplicaVoters(const ShardRecord& record);

// Returns `record` with at most one member promoted, demoted or removed. A voter leaves only while
// another replica voter is caught up. A member is removed only once it is surplus or superseded.
ShardRecord PlanMembershipChange(ShardRecord record, const PlacementRecord& placement,
                                 const MemberHealthMap& health);

// Whether the placement excludes the primary, and the shard has enough voters without it.
bool IsPrimarySurplus(const ShardRecord& record, const PlacementRecord& placement,
                      const MemberHealthMap& health);

// The voter to which the primary should hand its role now, or null. With `must_leave`, any voter
// that is caught up qualifies; otherwise only the placement causes a handover.
const Member* ChooseSuccessor(const ShardRecord& record, const PlacementRecord& placement,
                              const MemberHealthMap& health, bool must_leave);

}  // namespace pinkv
