// The keys in the target by which an export owns it, and by which `--finish` ends that export.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "runtime/async/synchronization.h"
#include "tools/feed/target_inspection.h"

namespace pinkv {

// An Encode of ExportState, for as long as the target belongs to an export.
inline constexpr std::string_view kExportStateKey = "{pinkv-export}:state";
// Exists while a `--finish` waits, and briefly after its success. It has the id of that request.
inline constexpr std::string_view kExportFinishKey = "{pinkv-export}:finish";

struct ExportState {
  // The export with the highest pair owns the target.
  uint64_t generation = 0;
  uint64_t run_id = 0;
  std::string progress;
  // TargetDescription::foreign_write_counts when it took the target.
  std::optional<ServerCounts> foreign_write_counts{};
};

// What an export may do with a target that has keys. The later ones allow more.
enum class ReplacementPolicy : uint8_t {
  kNever,
  // The target must have an unfinished export, and no write of another client since its start.
  kAfterUnfinishedExport,
  // The same, or the target has no unfinished export.
  kUnlessUsedSinceExport,
  kAlways,
};

// Its methods may be concurrent.
class ExportControl {
 public:
  explicit ExportControl(RedisCluster& cluster)
      : connections_(cluster), mutex_(cluster.runtime(), 1) {}

  // Changes nothing. Fails with kAlreadyExists if the target has keys that `policy` protects.
  Task<Result<TargetFeatures>> CheckTarget(ReplacementPolicy policy);
  // Repeats that check, and takes the target over.
  Task<Status> Claim(ReplacementPolicy policy);
  uint64_t run_id() const { return state_.run_id; }

  // Publishes `progress` unless it is empty. Returns the id of the waiting `--finish`, or an empty
  // string. Fails with kConflict if the target no longer belongs to this export. Has no effect
  // before Claim and after Release.
  Task<Result<std::string>> Poll(std::string progress = {});
  // Gives the target up, and lets the `--finish` with `request_id` succeed, unless that is empty.
  // Makes one attempt, and returns false if that request no longer waits or the attempt has failed.
  Task<Result<bool>> Release(std::string request_id);

 private:
  // One attempt each. They set `stored_state_`.
  Task<Result<TargetDescription>> InspectAndCheck(ReplacementPolicy policy);
  Task<Status> CheckOwnership();
  Task<Status> ReadState();
  // Replaces `stored_state_` with `state_`. Fails with kUnavailable if it has changed.
  Task<Status> WriteState();

  TargetConnections connections_;
  Semaphore mutex_;
  ExportState state_{.run_id = connections_.runtime().GetRandom()};
  std::string stored_state_;  // Encoded. Empty if the target has none.
  bool owns_target_ = false;
};

// Waits until the running export has the writes that were acknowledged before this call, and has
// released the target.
Task<Status> RequestExportFinish(RedisCluster& cluster, Duration timeout);

}  // namespace pinkv
