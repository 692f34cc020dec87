// Obtains and renews a primary's lease. See membership/recovery_fence.h.
#pragma once

#include "cluster/replication/primary.h"

namespace pinkv {

// Succeeds if etcd or most nodes know of no recovery that ends `epoch`. A lease runs from the call.
Task<Status> ConfirmEpochIsUnfenced(CopyContext& context, ShardMetadata& metadata, Epoch epoch);

// An unreserved election has superseded no recovery. So until etcd has its reservation, any that is
// later than `unreserved_base_epoch` ends its lease. Never returns.
Task<> RenewServingLease(CopyContext& context, ShardMetadata& metadata, Primary& primary,
                         std::optional<Epoch> unreserved_base_epoch);

}  // namespace pinkv
