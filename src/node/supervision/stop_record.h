// Lets the copies of a node that has stopped in order resume as trusted, so that their shards need
// no further copy to elect a primary. See journal/bug-138-two-restarted-copies.md.
//
// After its copies have closed, a node writes a random stop id to its disk, and then to its record
// in etcd. A disk that has that id is current unless another process has run on it since.
//
// Invariants:
//   - Before a copy takes part in its shard, on whatever disk, either the id is gone from etcd, or
//     the nodes of all of the copy's peers have a claim by its process.
//   - So a copy is trusted only if this process has removed the id from etcd, and one of those
//     nodes has no claim by another process that may have followed the stop.
#pragma once

#include <optional>
#include <vector>

#include "cluster/election/replicator.h"
#include "node/loops/node_loop.h"

namespace pinkv {

struct StopRecord {
  uint64_t id = 0;                 // 0 if the disk has no record.
  Revision replaced_revision = 0;  // Of the node's record, before it got the id.
  std::vector<StoppedCopy> copies;
};

// For the first opening of a copy in this process. A later one may have promised more.
struct ResumedCopy {
  uint64_t stop_id = 0;
  Revision replaced_revision = 0;
  StoppedCopy state;
};

Task<Result<StopRecord>> ReadStopRecord(NodeLoop& loop);
Task<> DeleteStopRecordOnceRegistered(NodeLoop& loop);
// Closes the copies of all loops, and records the trusted ones if etcd answers soon.
Task<> CloseCopiesAndRecordStop(NodeLoop& control_loop);

// Nullopt unless the copy is trusted. It must answer no peer after this call.
std::optional<StoppedCopy> DescribeStoppedCopy(const CopyContext& context,
                                               const Replicator& replicator);
// Returns once the copy may open.
Task<> WaitUntilStartIsRecorded(NodeLoop& loop, ShardId shard, ResumedCopy copy);
// Sets context.promise_at_stop if the disk is proven current before the copy has caught up.
Task<> ProveOrderlyStop(NodeLoop& loop, CopyContext& context, const Replicator& replicator,
                        ResumedCopy copy);

}  // namespace pinkv
