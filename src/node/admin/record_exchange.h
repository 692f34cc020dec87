// Gives a node that starts without etcd the newest records that most nodes know. See
// journal/bug-332-no-start-without-etcd.md.
#pragma once

#include <memory>
#include <string>

#include "node/loops/node_loop.h"

namespace pinkv {

// The reply to `PINKV RECORDS`: the version of the control loop's view, or else of its saved
// records, and those records if they are newer than `revision`.
Task<Result<std::string>> ServeRecords(NodeLoop& control_loop, uint64_t cluster_id,
                                       Revision revision);

// Returns `view`, which has a cluster record, or a newer one, once most nodes of the result have
// reported nothing newer. Fails if they do not answer, or if one knows of a later `recover-etcd`.
Task<Result<std::shared_ptr<const ClusterView>>> FetchNewestRecords(
    NodeLoop& loop, std::shared_ptr<const ClusterView> view);

}  // namespace pinkv
