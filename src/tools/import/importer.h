// `pinkv import run`: copies a part of a source's shards, and keeps them current.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "tools/import/shard_progress.h"
#include "tools/redis/redis_location.h"

namespace pinkv {

struct ImportOptions {
  RedisLocation source;
  // It imports the shards whose index, by their lowest slots, leaves this remainder.
  uint32_t part_index = 0;
  uint32_t part_count = 1;
  bool scans = false;
  bool allows_unusable_types = false;
  std::string spool_directory;
  bool has_format_level_6 = false;  // Of the cluster.
};

// Is called about once a second, with this importer's shards.
using ImportProgressListener = std::function<void(const std::vector<ShardProgress>&)>;

// Begins or joins the cluster's import. Succeeds once that has been finished, and fails with
// kAborted if it is aborted.
Task<Status> RunImporter(const ClusterAccess& cluster, ImportOptions options,
                         ImportProgressListener listener);

}  // namespace pinkv
