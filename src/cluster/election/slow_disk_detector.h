// Tells a primary's failing disk from a busy one. Both delay commits that a replica already has on
// its disk, but a busy disk performs many operations meanwhile. A pure state machine. See
// journal/slow-disks.md.
#pragma once

#include <optional>

#include "base/identifiers.h"
#include "base/units.h"

namespace pinkv {

class SlowDiskDetector {
 public:
  struct Sample {
    MonotonicTime time;
    LogAddress end_address;
    LogAddress local_address;      // Durable on the primary.
    LogAddress replica_address;    // Durable on a counted voter.
    uint64_t operation_count = 0;  // FileSystem::CountDiskOperations.
  };

  // Called about once per kHeartbeatInterval.
  void AddSample(const Sample& sample);
  // For how long commits have recently waited for nothing but a disk that did little.
  Duration blocked_time() const { return blocked_time_; }

 private:
  std::optional<Sample> previous_;
  LogAddress earlier_end_address_;  // Of the sample before `previous_`.
  bool was_blocked_ = false;
  Duration blocked_time_{};
  double operations_per_second_ = 0;
};

}  // namespace pinkv
