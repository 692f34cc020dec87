// The last steps of an election: the epoch record, its second copy, and the swap in etcd.
#pragma once

#include "cluster/election/role_manager.h"
#include "cluster/membership/seal_rule.h"

namespace pinkv {

// The state of a candidate that has recovered the highest log of a complete seal.
struct SealedElection {
  ShardRecord base;  // As its reservation has left it.
  SealedMembers sealed;
  bool logs_membership = false;
};

// Makes the copy the primary of the reserved epoch. After an error it is not.
Task<Status> ActivateEpoch(RoleManager& role_manager, SealedElection election);

}  // namespace pinkv
