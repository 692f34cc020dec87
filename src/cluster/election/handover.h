// A primary's side of a planned handover. See journal/planned-handover.md.
#pragma once

#include "cluster/replication/primary.h"

namespace pinkv {

// While a node has this condition its primaries hand over, because they would follow no change of a
// placement and could change no voter.
inline constexpr const char* kLocalEtcdFailureCondition = "etcd_fails_locally";
bool DoesEtcdFailLocally(const CopyContext& context);

// Stock clients back off from a closed port for up to 4 s. A handover to a copy that has just
// restarted would make their requests time out.
inline constexpr Duration kClientReconnectionTime = 5s;

// Asks a voter to take over whenever the placement, `is_transferring_primary_role`, a lagging disk,
// a wrong clock or the node's `is_lost` flag requires it, once that voter is fast enough to keep
// the pause short. Never returns.
Task<> RequestTakeovers(CopyContext& context, const ShardMetadata& metadata, Primary& primary,
                        const bool& is_transferring_primary_role);

}  // namespace pinkv
