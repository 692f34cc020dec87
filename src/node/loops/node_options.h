// The settings of one node. See docs/operations.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/units.h"
#include "cluster/metadata/records.h"
#include "runtime/objects/object_store.h"
#include "server/connection/node_security.h"
#include "storage/store/store_options.h"

namespace pinkv {

// Copies take (client, peer) port pairs from the seed port plus this offset upward.
inline constexpr uint16_t kCopyPortOffset = 10;
inline constexpr uint16_t kMonitoringPortOffset = 9;

struct NodeOptions {
  std::string name;
  std::string data_directory;
  std::string zone;
  std::string host_id;
  std::string boot_id;  // Of the kernel. Not a setting, and empty at a loopback address.
  std::string bind_address = "127.0.0.1";
  std::string advertised_host = "127.0.0.1";
  std::string metrics_bind_address = "127.0.0.1";
  uint16_t port = 7000;
  uint64_t memory_bytes = 2 * kGiB;
  uint64_t max_client_count = 10'000;         // Of each port.
  std::optional<uint64_t> lease_cap_bytes{};  // Nullopt: it follows the size of the disk.
  GroupCommitOptions group_commit;
  Duration checkpoint_interval = 120s;
  Duration scrub_interval = 168h;
  Duration repair_delay = 10min;
  Duration primary_spread_delay = 10min;
  uint64_t segment_size_bytes = 64 * kMiB;
  uint64_t max_unpaged_string_bytes = 4 * kKiB;  // Not a setting. See journal/paged-strings.md.
  uint64_t max_transfer_bytes_per_second = 0;    // 0 means no ceiling.
  // Gives moves a predictable duration. Off by default, because a rate above the disk's spare
  // bandwidth stalls commits. Set it on a disk with noisy latency: journal/background-pacing.md.
  uint64_t min_transfer_bytes_per_second = 0;
  // The most data that a sync takes under one lease. 0 derives it from the lease cap and the
  // write rate. A value above the shard's size gives fewer files and less CPU time per byte, but
  // a failure then costs the whole sync. Set it for idle shards on slow disks:
  // journal/sync-by-slot-range.md.
  uint64_t sync_group_bytes = 0;
  size_t max_node_count_without_relays = 64;  // See watch_relay.h. Only tests change it.
  uint32_t format_level = kFormatLevel;       // The level that it registers. Only tests lower it.
  int64_t process_id = 0;                     // Only reported.
  ObjectStoreFactory open_object_store = OpenObjectStore;  // Only the simulator changes it.
  std::string keyspace_events;                             // See KeyEventClasses.
  NodeSecurity security;
};

}  // namespace pinkv
