// What the primaries of an export's target report about themselves.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "tools/feed/target_connections.h"

namespace pinkv {

// Every script of an export calls this function once for each write command that it runs. No client
// library uses the deprecated SUBSTR, so the difference between the two counts in a server's
// statistics changes only when another client writes.
inline constexpr std::string_view kCountWriteFunction = R"(
local function count_write() redis.pcall('SUBSTR', KEYS[1], 0, 0) end
)";

struct TargetFeatures {
  bool is_cluster = false;
  bool has_stream_counters = false;
};

// By the `run_id` of each primary, which changes with each restart.
using ServerCounts = std::map<std::string, uint64_t>;

struct TargetDescription {
  TargetFeatures features;
  uint64_t key_count = 0;
  // The write commands of other clients than exports, modulo 2^64. Nullopt if a primary does not
  // report its statistics.
  std::optional<ServerCounts> foreign_write_counts;
};

// One attempt. Fails if an export must not write to the target.
Task<Result<TargetDescription>> InspectTarget(TargetConnections& connections);

// One attempt. Fails with kInvalidArgument if a primary may evict keys.
Task<Result<ServerCounts>> FetchEvictionCounts(TargetConnections& connections);

}  // namespace pinkv
