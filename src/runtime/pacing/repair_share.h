// The rate of the transfers that restore a missing copy. A shard with two copies matters more than
// the latency of commits, so they have a floor, and above it they tolerate more delay than other
// background work. See journal/urgent-repairs.md.
#pragma once

#include <algorithm>
#include <array>

#include "runtime/pacing/rate_controller.h"
#include "runtime/pacing/repair_floor.h"

namespace pinkv {

// A pure state machine. Rates are in bytes per second. `now` never decreases. A `flow` is the index
// of a direction of the link.
class RepairShare {
 public:
  void RecordBytes(MonotonicTime now, double byte_count, size_t flow) {
    disk_controller_.RecordBackgroundBytes(byte_count);
    disk_controller_.RecordTransfer(now);
    disk_floor_.RecordRepairActivity(now);
    link_floors_.at(flow).RecordRepairActivity(now);
  }
  void RecordCommitLatency(MonotonicTime now, Duration latency) {
    disk_controller_.RecordLatency(now, latency);
    disk_floor_.RecordDelay(now, latency);
  }
  void RecordQueueDelay(MonotonicTime now, Duration delay, size_t flow) {
    link_floors_.at(flow).RecordDelay(now, delay);
  }

  bool IsProbing(MonotonicTime now) const { return disk_controller_.IsProbing(now); }
  bool IsDiskSaturated(MonotonicTime now) const { return disk_floor_.IsReduced(now); }

  // For each of `direction_count` directions that have a repair. `link_rate` keeps the link free of
  // a queue, and `quota_rate` is what other work leaves of the disk's quota.
  double ComputeRate(MonotonicTime now, size_t flow, int direction_count, double link_rate,
                     double quota_rate) const {
    const double floor = std::min(disk_floor_.GetRate(now), link_floors_.at(flow).GetRate(now));
    const double disk_rate = std::min(disk_controller_.GetRate(now), quota_rate) / direction_count;
    // The controller never goes below RepairFloor::kMaxRate, even on a saturated disk.
    return IsDiskSaturated(now) ? floor : std::max(floor, std::min(disk_rate, link_rate));
  }

 private:
  // Four times that of other work. With 3 ms, the p99 of commits on a throttled disk was 17 ms.
  static constexpr Duration kLatencyTolerance = 2ms;
  // An IOPS cap that the clients nearly reach delays commits by up to about 40 ms.
  static constexpr Duration kSaturatedDiskDelay = 50ms;
  // The receive windows keep the queue of a saturated link of 500 Mbit/s below 14 ms.
  static constexpr Duration kSaturatedLinkDelay = 4ms;

  RateController disk_controller_{RepairFloor::kMaxRate, kLatencyTolerance};
  RepairFloor disk_floor_{kSaturatedDiskDelay};
  std::array<RepairFloor, 2> link_floors_{RepairFloor(kSaturatedLinkDelay),
                                          RepairFloor(kSaturatedLinkDelay)};
};

}  // namespace pinkv
