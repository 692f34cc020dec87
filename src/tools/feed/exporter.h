// `pinkv export`: loads an archive's state into a Redis or Valkey, and keeps it current.
//
// A local mirror follows the log together with the target. Whatever the target lacks, because it
// has expired a key before its renewal arrived or has lost writes, is loaded again from there.
#pragma once

#include "streaming/archive/scratch_store.h"
#include "tools/redis/redis_topology.h"

namespace pinkv {

struct ExportOptions {
  archive::ScratchOptions scratch;
  bool follows = false;  // Until RequestExportFinish. Otherwise up to the time of the start.
  bool replaces_keys = false;
  // Gets a line of text now and then.
  std::function<void(std::string_view)> report_progress;
};

// Returns the time before which the target has every write.
Task<Result<UnixMillis>> RunExport(archive::Archive& archive, RedisCluster& target,
                                   ExportOptions options);

}  // namespace pinkv
