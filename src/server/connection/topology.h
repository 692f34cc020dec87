// The cluster as Redis Cluster clients see it: each shard copy is a node.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "server/connection/client_context.h"

namespace pinkv {

struct TopologyShard {
  ShardId id;
  Epoch epoch;
  std::vector<SlotRange> slots;
  std::vector<Member> voters;  // The primary comes first.
};

// The shards that have a primary, in order of id.
using Topology = std::vector<TopologyShard>;

// The cluster view, corrected by what the port's copy knows of its own shard while it serves.
Topology BuildTopology(const ClientContext& context);

// The seed port appears as a primary without slots, and a copy without a role as a replica.
inline bool IsReportedAsPrimary(const ClientContext& context) {
  return context.copy == nullptr || context.copy->replicator.role() == ServingRole::kPrimary;
}

// Each returns 40 hexadecimal digits.
std::string FormatNodeId(ShardId shard, CopyId copy);
std::string FormatShardId(ShardId shard);
// The id of the port's copy, or of the seed port.
std::string FormatOwnNodeId(const ClientContext& context);

}  // namespace pinkv
