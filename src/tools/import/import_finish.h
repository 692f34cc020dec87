// `pinkv import finish`: proves that the cluster has the source's last write, and opens it.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "tools/import/import_status.h"
#include "tools/redis/redis_topology.h"

namespace pinkv {

struct FinishReport {
  uint64_t key_count = 0;
  size_t compared_key_count = 0;
  // Set if the source became unreachable while the slots were being opened.
  std::string warning;
};

// `target` names client ports of `cluster`, and `url` is ImportStatus::source. `report_wait` is
// called about once a second while a shard is not ready. Unless the error says otherwise, a failure
// leaves the import running.
Task<Result<FinishReport>> FinishImport(const ClusterAccess& cluster, RedisCluster& source,
                                        RedisCluster& target, std::string url,
                                        std::function<void(const ImportStatus&)> report_wait);

// For a `status` with finished slots. It opens the others, and fails unless the source has run no
// write since the comparison.
Task<Status> RepeatImportFinish(const ClusterAccess& cluster, RedisCluster& source,
                                RedisCluster& target, ImportStatus status);

}  // namespace pinkv
