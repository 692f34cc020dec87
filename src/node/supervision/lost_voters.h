// Resumes the shards that wait for a copy whose disk an operator has declared lost.
#pragma once

#include "node/loops/node_loop.h"

namespace pinkv {

// For each shard with a voter on this node, supersedes such a copy as the empty disk of a returning
// node would. It raises `disk_loss_refused` instead if the primary's disk is rolled back too. Never
// returns.
Task<> SupersedeLostVoters(NodeLoop& control_loop);

}  // namespace pinkv
