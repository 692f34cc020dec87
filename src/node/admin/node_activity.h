// The load of a node's copies: the reply to `PINKV ACTIVITY`, and the source of its metrics.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/metadata/json.h"
#include "node/admin/node_report.h"
#include "server/connection/request_statistics.h"

namespace pinkv {

class NodeLoop;
struct ClientPort;

struct CommandFamily {
  std::string_view name;
  std::string_view access;  // "read", "write" or "other".

  auto operator<=>(const CommandFamily&) const = default;
};

struct FamilyActivity {
  uint64_t call_count = 0;
  RequestLatencies latencies;
};

// The counts start when the copy is opened.
struct CopyActivity {
  ShardId shard;
  bool is_primary = false;
  // These three omit the family "server", whose commands may wait on purpose.
  uint64_t request_count = 0;
  uint64_t write_count = 0;
  RequestLatencies latencies;
  uint64_t error_count = 0;  // Without MOVED.
  uint64_t cache_lookup_count = 0;
  uint64_t cache_miss_count = 0;
  uint64_t disk_read_count = 0;
  HotSpots hot_spots;
  std::optional<ShardSaturation> saturation{};

  // Not in the JSON form.
  std::map<CommandFamily, FamilyActivity> families;
  std::map<std::string_view, StageSeconds>
      stage_seconds;  // By access, without the family "server".
  ErrorCounts error_counts{};
  StorageCounters storage;
  uint64_t cold_read_count = 0;
  uint64_t cache_memory_bytes = 0;
};

struct NodeActivity {
  std::string name;
  UnixMillis started_at = 0;
  int64_t monotonic_time_us = 0;
  int64_t cpu_time_per_core_us = 0;
  std::vector<CopyActivity> copies;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RequestLatencies, counts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HotSpot, slot, key, requests_per_second, writes_per_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HotSpots, slots, keys)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CopyActivity, shard, is_primary, request_count,
                                                write_count, latencies, error_count,
                                                cache_lookup_count, cache_miss_count,
                                                disk_read_count, hot_spots, saturation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeActivity, name, started_at, monotonic_time_us,
                                                cpu_time_per_core_us, copies)

// `port` belongs to a copy. The result has no key names.
CopyActivity DescribeCopyActivity(const ClientPort& port);

// Asks every event loop of this node. Hot spots have key names, so only an administrator gets them.
Task<NodeActivity> CollectNodeActivity(NodeLoop& loop, bool includes_hot_spots);

}  // namespace pinkv
