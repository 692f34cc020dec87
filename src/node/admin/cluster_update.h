// Changes a cluster-wide setting in etcd.
#pragma once

#include <functional>

#include "cluster/metadata/record_access.h"

namespace pinkv {

// `modify` returns whether it has changed the record. It is repeated after a conflict.
inline Task<Status> UpdateClusterRecord(MetadataStore& metadata,
                                        std::function<Result<bool>(ClusterRecord&)> modify) {
  while (true) {
    CO_ASSIGN_OR_RETURN(auto cluster, co_await FetchRecordByKey<ClusterRecord>(
                                          metadata, GetRecordKey(ClusterRecord{})));
    CO_ASSIGN_OR_RETURN(const bool is_changed, modify(cluster.record));
    if (!is_changed) co_return {};
    const auto swapped = co_await SwapRecord(metadata, cluster.record, cluster.revision);
    if (swapped) co_return {};
    if (swapped.error().code != ErrorCode::kConflict) CO_RETURN_IF_ERROR(swapped);
  }
}

}  // namespace pinkv
