// Tells etcd of an epoch that was elected without a reservation.
#pragma once

#include "cluster/membership/shard_metadata.h"

namespace pinkv {

// Returns once etcd has `reservation`, which this copy has won under `base`. From then on the epoch
// is activated like any other. While etcd has a later one, it does not return.
Task<> ReserveEpochLate(CopyContext& context, ShardMetadata& metadata, ShardRecord base,
                        Reservation reservation);

}  // namespace pinkv
