// The shard copy behind a client port.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "cluster/election/replicator.h"
#include "cluster/migration/migrator.h"
#include "server/execution/slot_load_meter.h"
#include "storage/store/key_name_cache.h"

namespace pinkv {

struct ServedCopy {
  ShardId shard;
  CopyId id;
  Store& store;
  Replicator& replicator;
  Migrator& migrator;
  bool is_stopping = false;                        // Replica reads are redirected.
  MonotonicTime stop_time = MonotonicTime::min();  // When is_stopping was set.
  uint64_t request_count = 0;
  bool is_observed = false;  // Commands run through their client's CommandObserver.
  uint64_t overload_refusal_count = 0;
  // Write requests, whatever their outcome. The difference is executing or waiting to.
  uint64_t started_write_count = 0;
  uint64_t finished_write_count = 0;
  Status connection_refusal{};  // The latest one, until MonitorWrites takes it.
  SlotLoadMeter slot_loads{};
  std::optional<ShardSaturation> saturation{};  // Set by MonitorSaturation.
  std::optional<UnixMillis> standby_time{};     // A standby has the source's writes until then.
  std::unique_ptr<KeyNameCache> key_names{};    // Null until the first scan.
};

}  // namespace pinkv
