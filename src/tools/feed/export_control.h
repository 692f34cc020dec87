// The keys in the target by which an export owns it, and by which `--finish` ends that export.
#pragma once

#include <string>
#include <string_view>

#include "runtime/async/synchronization.h"
#include "tools/feed/target_connections.h"

namespace pinkv {

// An Encode of ExportState, for as long as the target belongs to an export.
inline constexpr std::string_view kExportStateKey = "{pinkv-export}:state";
// Exists while a `--finish` waits, and briefly after its success.
inline constexpr std::string_view kExportFinishKey = "{pinkv-export}:finish";

struct ExportState {
  // The export with the highest pair owns the target.
  uint64_t generation = 0;
  uint64_t run_id = 0;
  std::string progress;
};

// What an export may do with a target that has keys.
enum class ReplacementPolicy : uint8_t {
  kNever,
  kAfterUnfinishedExport,  // An earlier one has finished there, so clients may be using it.
  kAlways,
};

struct TargetFeatures {
  bool is_cluster = false;
  bool has_stream_counters = false;
};

// Its methods may be concurrent.
class ExportControl {
 public:
  explicit ExportControl(RedisCluster& cluster)
      : connections_(cluster), mutex_(cluster.runtime(), 1) {}

  // Takes the target over. Fails with kAlreadyExists if it has keys that `policy` protects.
  Task<Result<TargetFeatures>> Claim(ReplacementPolicy policy);
  uint64_t run_id() const { return state_.run_id; }
  // Publishes `progress` unless it is empty, and returns whether a `--finish` waits. Fails with
  // kConflict if the target no longer belongs to this export.
  Task<Result<bool>> Poll(std::string progress = {});
  // Gives the target up. With `is_finished`, a waiting `--finish` succeeds.
  Task<Status> Release(bool is_finished);

 private:
  // Adds the number of its keys to `key_count`.
  Task<Result<TargetFeatures>> InspectTarget(uint64_t& key_count);

  TargetConnections connections_;
  Semaphore mutex_;
  ExportState state_;
};

// Waits until the running export has the writes so far and has released the target.
Task<Status> RequestExportFinish(RedisCluster& cluster, Duration timeout);

}  // namespace pinkv
