// The document that `pinkv status --json` prints. See docs/operations.md.
#pragma once

#include "cluster/metadata/cluster_view.h"
#include "node/admin/node_report.h"

namespace pinkv {

// Membership and roles come from `view`; liveness, lag and sizes come from `reports`.
Json BuildClusterStatus(const ClusterView& view, const NodeReports& reports);

// One element of "operations". It asks the nodes for which the operation waits.
Task<Json> CollectOperationStatus(NodeLoop& loop, OperationRecord operation);

// Asks every node for its report. It needs no answer from any of them, or from etcd.
Task<Json> CollectClusterStatus(NodeLoop& loop);

// The part of the status that `pinkv top` needs and that no other node is asked for. It omits
// finished operations, and retired nodes without a copy.
Json BuildClusterOverview(const ClusterView& view);

}  // namespace pinkv
