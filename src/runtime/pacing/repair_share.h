// The rate of the transfers that restore a missing copy. A shard with two copies matters more than
// the latency of commits, so they have a floor, and above it they tolerate more delay than other
// background work. See journal/urgent-repairs.md.
#pragma once

#include <algorithm>

#include "runtime/pacing/rate_controller.h"
#include "runtime/pacing/repair_floor.h"

namespace pinkv {

// A pure state machine. Rates are in bytes per second. `now` never decreases.
class RepairShare {
 public:
  void RecordBytes(MonotonicTime now, double byte_count) {
    disk_controller_.RecordBackgroundBytes(byte_count);
    disk_controller_.RecordTransfer(now);
    disk_floor_.RecordRepairActivity(now);
  }
  void RecordCommitLatency(MonotonicTime now, Duration latency) {
    disk_controller_.RecordLatency(now, latency);
    disk_floor_.RecordDelay(now, latency);
  }

  bool IsProbing(MonotonicTime now) const { return disk_controller_.IsProbing(now); }
  bool IsDiskSaturated(MonotonicTime now) const { return disk_floor_.IsReduced(now); }

  // For each of `queue_count` queues of repairs. `link_rate` is that of its
  // LinkController, and `quota_rate` is what other work leaves of the disk's quota.
  double ComputeRate(MonotonicTime now, int queue_count, double link_rate,
                     double quota_rate) const {
    const double floor = std::min(disk_floor_.GetRate(now), link_rate);
    const double disk_rate = std::min(disk_controller_.GetRate(now), quota_rate) / queue_count;
    // The controller never goes below RepairFloor::kMaxRate, even on a saturated disk.
    return IsDiskSaturated(now) ? floor : std::max(floor, std::min(disk_rate, link_rate));
  }

 private:
  // Four times that of other work. With 3 ms, the p99 of commits on a throttled disk was 17 ms.
  static constexpr Duration kLatencyTolerance = 2ms;
  // An IOPS cap that the clients nearly reach delays commits by up to about 40 ms.
  static constexpr Duration kSaturatedDiskDelay = 50ms;

  RateController disk_controller_{RepairFloor::kMaxRate, kLatencyTolerance};
  RepairFloor disk_floor_{kSaturatedDiskDelay};
};

}  // namespace pinkv
