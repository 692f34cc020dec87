// Detects an etcd that was restored from a snapshot, even if the snapshot is newer than everything
// that this node has seen. See journal/bug-136-etcd-snapshot-restore.md.
#pragma once

#include <string>

#include "cluster/metadata/metadata_store.h"
#include "runtime/async/runtime.h"

namespace pinkv {

// Fails with kInvalidArgument if etcd denies the request that CheckEtcdNotRestored needs, and with
// another code if it does not answer.
Task<Status> CheckEtcdStatusPermission(MetadataStore& metadata);

// Fails if etcd's log has restarted since this node first used the cluster's records, or since
// `pinkv recover-etcd` last wrote them. `is_bound` is false while `data_directory` belongs to no
// cluster. It waits until etcd answers, and fails if etcd denies its status.
Task<Status> CheckEtcdNotRestored(Runtime& runtime, MetadataStore& metadata,
                                  std::string data_directory, bool is_bound);

}  // namespace pinkv
