// The recent load of each slot of one primary. See journal/hot-shard-relief.md.
//
// A load is a rate of small requests that hit the cache. Further CPU time, disk reads and link
// bytes count as the number of such requests that would use as much of a typical node.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/slots.h"
#include "base/units.h"

namespace pinkv {

// A pure state machine.
class SlotLoadMeter {
 public:
  static constexpr Duration kInterval = 1s;
  static constexpr size_t kIntervalCount = 24;

  struct SampledRequest {
    SlotId slot;
    uint32_t weight = 0;  // The number of requests that it stands for.
    uint64_t link_bytes = 0;
    Duration execution_time{};
    bool has_suspended = false;  // `execution_time` may include waits and other work.
  };

  void AddRequest(const SampledRequest& request);
  void AddDiskRead(SlotId slot);
  // Returns the load of all slots in the interval. `yielded_time` is what the port's requests ran
  // after they had yielded, and bounds the CPU time of those that have suspended. Each load is
  // multiplied by `demand_ratio`, which accounts for the requests that were refused.
  uint64_t EndInterval(Duration length, Duration yielded_time, double demand_ratio);
  // Forgets the intervals that have ended if `slots` differ from the previous ones.
  void SetSlots(const SlotSet& slots);

  const SlotSet& slots() const { return slots_; }
  size_t interval_count() const { return intervals_.size(); }
  // Indexed by slot, over the last `max_interval_count` intervals.
  std::vector<double> ComputeMeanLoads(size_t max_interval_count = kIntervalCount) const;
  // True if the same slots have carried most of the load throughout kIntervalCount intervals.
  bool IsDistributionSteady() const;

 private:
  struct Usage {
    double request_equivalents = 0;
    Duration suspended_time{};
  };
  struct IntervalLoad {
    SlotId slot;
    float load = 0;
  };

  SlotSet slots_;
  absl::flat_hash_map<uint16_t, Usage> usages_;      // Of the current interval.
  std::deque<std::vector<IntervalLoad>> intervals_;  // Oldest first, and each in slot order.
};

// Why a primary cannot keep up with its requests.
struct ShardSaturation {
  std::string cause;
  std::optional<SlotId> hot_slot{};  // It has most of the load, so no move can relieve the shard.
  std::string hot_key{};  // The busiest one of `hot_slot`, as HotSpot::key. May be empty.
};

}  // namespace pinkv
