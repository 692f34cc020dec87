// The primary's side of membership/recovery_fence.h.
#pragma once

#include "cluster/replication/primary.h"

namespace pinkv {

// Keeps extending the lease of `primary`. That costs no message while all its members answer.
Task<> RenewServingLease(CopyContext& context, ShardMetadata& metadata, Primary& primary);

}  // namespace pinkv
