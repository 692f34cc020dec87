// Makes the slots that a recovery has adopted part of the cluster's standby again.
#pragma once

#include "cluster/membership/copy_context.h"
#include "server/following/primary_term.h"

namespace pinkv::standby {

// A recovery adopts the slots that no surviving copy has as lost ones, without a session. Gives
// them that of the standby, if the cluster is one, so that they refuse writes and are loaded.
// Runs on a primary, and returns once the shard has no such slots or the cluster is no standby.
Task<> RepairStandbySessions(CopyContext& context, ServedCopy& copy);

// The owned lost slots that follow no source.
SlotSet SelectLostSlotsWithoutSource(const Store& store);

}  // namespace pinkv::standby
