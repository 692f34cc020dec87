// How a copy enters and leaves its shard's member list.
#pragma once

#include "cluster/membership/shard_metadata.h"

namespace pinkv {

// True if the known ShardRecord lists the copy, with its present address, as its node's newest.
bool IsRegistered(const CopyContext& context, const ShardRecord& record);
// True if the known ShardRecord has the copy's own incarnation, or if that needs none yet.
bool IsIncarnationRegistered(const ShardMetadata& metadata);

enum class Registration { kMember, kRemoved };

// Reads the records linearizably and lists the copy if the placement names its node, or if it is
// complete and the shard lacks voters. It becomes a learner, so the change needs no primary and
// affects no quorum. Gives a copy of a new shard its slots. Writes the copy's incarnation.
//
// The caller keeps `replaced_record` between attempts. After a success it is the record that the
// incarnation's swap has replaced, unless that is uncertain.
Task<Result<Registration>> RegisterCopy(CopyContext& context, ShardMetadata& metadata,
                                        std::optional<ShardRecord>& replaced_record);

}  // namespace pinkv
