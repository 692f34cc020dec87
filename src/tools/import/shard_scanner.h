// Imports one shard with SCAN, for a source that forbids PSYNC. Its writers must have stopped, and
// a write until `import finish` is an error.
#pragma once

#include <optional>

#include "tools/import/shard_import.h"
#include "tools/import/source_info.h"

namespace pinkv {

class ShardScanner final : public ShardImport {
 public:
  using ShardImport::ShardImport;

 private:
  Task<Status> RunAttempt() override;

  Task<Status> CopyAndWatch(Endpoint primary);
  Task<Status> CopyKeys(RedisConnection& connection, const WriteStatistics& statistics);
};

}  // namespace pinkv
