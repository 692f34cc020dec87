// `pinkv recover-shard`: finds the best copy that is left of a shard, open or not.
#pragma once

#include <optional>
#include <string>

#include "node/loops/node_loop.h"

namespace pinkv {

// Both functions below fail with kInProgress until the retained copies' logs have been read.

// The reply to `PINKV RETAINED-COPIES`: this node's retained and damaged copies of `shard` that
// have a checkpoint, in JSON.
Task<Result<std::string>> DescribeRetainedCopies(NodeLoop& loop, ShardId shard);

struct ShardRecoveryRequest {
  ShardId shard;
  bool accepts_data_loss = false;
  std::optional<std::string> source_node;  // Only its copies are considered.
};

// Restarts a shard that cannot elect a primary from its best reachable copy, and returns a
// description. Unless `accepts_data_loss` is set, it only records its choice and fails with a
// message that names the loss. With it, it refuses any loss that the last such call has not named.
Task<Result<std::string>> RecoverShard(NodeLoop& loop, ShardRecoveryRequest request);

}  // namespace pinkv
