// Carries out the rule of membership/stopped_copy.h, at a stop and at the next start.
#pragma once

#include <optional>

#include "cluster/election/role_manager.h"

namespace pinkv {

// Does step 2 for CopyContext::unproven_stop, after step 1. Sets CopyContext::promise_at_stop if
// that succeeds before the copy has caught up.
Task<> ProveOrderlyStop(RoleManager& role_manager);

// Nullopt unless the copy is trusted, or still could be. It must answer no peer after this call.
std::optional<StoppedCopy> DescribeStoppedCopy(const RoleManager& role_manager);

}  // namespace pinkv
