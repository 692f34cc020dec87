// `pinkv drain-node --disk-lost`: an operator's declaration that a node's disk will not return.
//
// No timer or flag can replace it, because a paused node looks like a destroyed one for any length
// of time. See journal/bug-310-empty-node-takes-a-paused-name.md.
//
// Invariants:
//   - NodeRecord::lost_copies names copies and not the node, so it never applies to a later disk.
//   - A process that holds the name clears it before it opens a copy. Whenever it sees it later, it
//     keeps only the copies that it reports as missing.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "node/loops/node_loop.h"

namespace pinkv {

// A running node raises it for each shard whose voter it lacks. See supervision/missing_voter.h.
inline constexpr std::string_view kMissingCopyCondition = "copy_missing";

// The voter on `node` that no other member supersedes, or null.
const Member* FindCurrentVoter(const ShardRecord& shard, std::string_view node);

// The voters on `node` that its `conditions` report as missing.
std::vector<CopyId> ListMissingCopies(const ClusterView& view, std::string_view node,
                                      const std::vector<ConditionReport>& conditions);

// The id of the learner that supersedes the lost voter `copy`, and never exists. A copy's id is
// odd.
inline CopyId GetPlaceholderId(CopyId copy) { return {copy.value - 1}; }

// The members on `node` that no declaration covers and that are no placeholders, with their shards.
std::vector<std::pair<ShardId, CopyId>> ListExpectedCopies(const ClusterView& view,
                                                           const NodeRecord& node);

struct DiskLossDeclaration {
  size_t copy_count = 0;
  bool is_node_running = false;
};

// Declares every copy lost that a shard lists on `name`. If the node answers, it declares only its
// missing copies, and fails if there is none. It also fails before format level 5. It may be
// repeated.
Task<Result<DiskLossDeclaration>> DeclareDiskLost(NodeLoop& loop, std::string name);

}  // namespace pinkv
