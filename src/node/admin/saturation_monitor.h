// Measures the load of a copy's slots, and reports when its primary cannot keep up. See
// journal/hot-shard-relief.md.
#pragma once

#include <bitset>
#include <optional>
#include <string>

#include "node/loops/node_loop.h"

namespace pinkv {

// What a primary has observed in one SlotLoadMeter::kInterval.
struct SaturationSample {
  uint64_t load = 0;
  double refused_share = 0;  // Of its requests.
  Duration median_latency{};
  double thread_utilization = 0;  // By CPU time, so other processes do not raise it.
  bool is_node_overloaded = false;
};

// A pure state machine.
class SaturationDetector {
 public:
  void AddSample(const SaturationSample& sample);

  // Set after about four saturated samples, and cleared after five others in a row.
  bool is_saturated() const { return !cause_.empty(); }
  const std::string& cause() const { return cause_; }
  // True once the saturation has outlasted a hot spot of 15 s and its backlog.
  bool IsLasting() const;

 private:
  std::bitset<SlotLoadMeter::kIntervalCount> samples_;  // Bit 0 is the latest.
  std::string cause_;
};

// Feeds `copy.slot_loads`, and maintains `copy.saturation`, the conditions `shard_saturated` and
// `hot_slot`, and the saturation in the shard's PlacementRecord. Never returns.
Task<> MonitorSaturation(NodeLoop& loop, ServedCopy& copy);

}  // namespace pinkv
