// The sizes of a shard's slots, from which a sync forms its groups. Requires format level 5.
#pragma once

#include "cluster/membership/messages.h"
#include "cluster/rpc/peer_network.h"
#include "cluster/sync/sync_planner.h"

namespace pinkv {

// A `fixed_bytes` other than 0 replaces the initial and the maximum size.
GroupSizeLimits ComputeGroupSizeLimits(const SlotSizeReply& source, uint64_t segment_bytes,
                                       uint64_t fixed_bytes);

// Fails with kNotFound unless `store` is complete.
Task<Result<SlotSizeReply>> AnswerSlotSizeRequest(Store& store);
Task<Result<SlotSizeReply>> RequestSlotSizes(PeerNetwork& peers, PeerAddress source,
                                             Duration timeout);

}  // namespace pinkv
