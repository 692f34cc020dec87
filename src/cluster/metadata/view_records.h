// The records of a ClusterView in the form that etcd lists them.
#pragma once

#include <vector>

#include "cluster/metadata/cluster_view.h"
#include "runtime/async/runtime.h"

namespace pinkv {

// The key and revision of the record that was written last. Operations expire, so they do not
// count.
MetadataEntry FindNewestRecord(const ClusterView& view);

// All records except the operations. Requires `view.cluster`. It yields between records.
Task<std::vector<MetadataEntry>> EncodeViewRecords(Runtime& runtime, const ClusterView& view);

}  // namespace pinkv
