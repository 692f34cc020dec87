// The last steps of an election: the epoch record, its second copy, and the swap in etcd. An
// unreserved election that keeps the voters leaves that swap to its MembershipManager.
#pragma once

#include "cluster/election/role_manager.h"
#include "cluster/membership/seal_rule.h"

namespace pinkv {

// The state of a candidate that has recovered the highest log of a complete seal.
struct SealedElection {
  ShardRecord base;  // As its reservation has left it.
  SealedMembers sealed;
  CopyId previous_primary;  // `base` may name an earlier one.
  bool logs_membership = false;
  bool is_unreserved = false;  // Then etcd does not have the reservation of `base` yet.
};

// Makes the copy the primary of the reserved epoch. After an error it is not.
Task<Status> ActivateEpoch(RoleManager& role_manager, SealedElection election);

}  // namespace pinkv
