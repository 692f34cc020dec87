// Which saved records `pinkv recover-etcd` builds on, and when a node must refuse its result.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/placement/metadata_rebuild.h"

namespace pinkv {

// How far a node has followed the records. Revisions are comparable only within one recovery.
struct RecordVersion {
  uint64_t recovery_id = 0;
  uint32_t recovery_count = 0;
  Revision revision = 0;
};

RecordVersion GetRecordVersion(const ClusterView& view);

// Fails if `pinkv recover-etcd` built `cluster` from older records than `node_name` has `seen`,
// unless the operator has declared that node as missing.
Status CheckRecoverySource(const ClusterRecord& cluster, std::string_view node_name,
                           const RecordVersion& seen);

// Whether `view` stems from a `pinkv recover-etcd --accept-data-loss` that ran after all of `seen`.
// Its recovery count is no higher if its exports had missed a recovery.
bool IsLaterRecovery(const ClusterView& view, const ClusterView& seen);

// An earlier recovery from outdated exports, which the nodes that knew no better have accepted.
struct DiscardedRecovery {
  ClusterView view;  // The newest.
  std::set<std::string> nodes;
};

struct SelectedRecords {
  ClusterView view;  // The newest of the recoveries that are not discarded.
  std::vector<DiscardedRecovery> discarded;
};

// Fails unless the exports have the records of exactly one cluster.
Result<SelectedRecords> SelectRecords(std::span<const NodeExport> exports,
                                      std::span<const std::string> missing_nodes);

}  // namespace pinkv
