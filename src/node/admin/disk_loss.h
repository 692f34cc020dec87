// `pinkv drain-node --disk-lost`: an operator's declaration that a node's disk will not return.
//
// No timer or flag can replace it, because a paused node looks like a destroyed one for any length
// of time. See journal/bug-310-empty-node-takes-a-paused-name.md.
//
// Invariants:
//   - NodeRecord::lost_copies names copies and not the node, so it never applies to a later disk.
//   - A process that holds the name clears it: before it opens a copy, and whenever it sees it.
#pragma once

#include <string>
#include <vector>

#include "node/loops/node_loop.h"

namespace pinkv {

// The id of the learner that supersedes the lost voter `copy`, and never exists. A copy's id is
// odd.
inline CopyId GetPlaceholderId(CopyId copy) { return {copy.value - 1}; }

// The members on `node` that no declaration covers and that are no placeholders, with their shards.
std::vector<std::pair<ShardId, CopyId>> ListExpectedCopies(const ClusterView& view,
                                                           const NodeRecord& node);

// Declares every copy lost that a shard lists on `name`, and returns their number. Fails if the
// node answers, or before format level 5. It may be repeated.
Task<Result<size_t>> DeclareDiskLost(NodeLoop& loop, std::string name);

}  // namespace pinkv
