// What one server of the source reports about itself.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "tools/redis/redis_topology.h"

namespace pinkv {

// Above the 15 s after which a Redis cluster replaces a silent primary by default.
inline constexpr Duration kSourceFailoverTimeout = 30s;

// Fails with kUnavailable unless every slot has an owner.
Status CheckSlotCoverage(const RedisTopology& topology);

struct SourceVersion {
  // The major numbers. Valkey reports 7 as its Redis version, and Redis 0 as its Valkey version.
  uint64_t redis = 0;
  uint64_t valkey = 0;
};

struct ReplicationInfo {
  // Whether PSYNC can continue after `resume_offset`, in a history that equals the history `id` up
  // to `required_offset`.
  bool CanContinue(std::string_view id, uint64_t resume_offset, uint64_t required_offset) const;

  bool is_primary = false;
  std::string replication_id;
  uint64_t offset = 0;
  std::string previous_id;
  uint64_t previous_end_offset = 0;        // The histories differ from this byte on.
  std::optional<uint64_t> backlog_offset;  // Of the backlog's first byte.
  SourceVersion version{};
  bool is_shutting_down = false;  // It waits for its replicas.
};

Task<Result<ReplicationInfo>> FetchReplicationInfo(RedisConnection& connection);

// By database. It omits the empty ones.
Task<Result<std::map<uint64_t, uint64_t>>> FetchKeyCounts(RedisConnection& connection);
// In the selected database, including expired keys that the server has not removed.
Task<Result<uint64_t>> FetchKeyCount(RedisConnection& connection);

// The calls of each command since the server started. Names are as in "client|id".
using CallCounts = std::map<std::string, uint64_t>;
Task<Result<CallCounts>> FetchCallCounts(RedisConnection& connection);

// Reveals clients' writes. Unlike the replication offset, expiry and pings do not change it.
struct WriteStatistics {
  uint64_t ComputeDigest() const;

  std::string run_id;
  CallCounts call_counts;  // Of write commands.
};

Task<Result<WriteStatistics>> FetchWriteStatistics(RedisConnection& connection);
// Fails with kConflict, and names the commands, unless the statistics are still `earlier`.
Task<Status> CheckNoWrites(RedisConnection& connection, const WriteStatistics& earlier);

// Fails with kLimitExceeded if the server has function libraries.
Task<Status> CheckHasNoFunctions(RedisConnection& connection);

// CheckSlotCoverage. Also fails with kLimitExceeded if the source has function libraries or other
// databases that the URL does not leave out, or, unless `allows_unusable_types`, has used
// geospatial indexes.
Task<Status> CheckSourceFeatures(const RedisCluster& source, const RedisTopology& topology,
                                 bool allows_unusable_types);

}  // namespace pinkv
