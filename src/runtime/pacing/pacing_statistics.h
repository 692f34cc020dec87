// Where a node's log writes and background work have spent their time. See docs/monitoring.md.
#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "base/latency_histogram.h"

namespace pinkv {

// What determines the rate of a queue of background work.
enum class RateLimit { kDisk, kLink, kSetting, kHandover };
// Parallel to RateLimit.
inline constexpr auto kRateLimitNames =
    std::to_array<std::string_view>({"disk", "link", "setting", "handover"});

// The counts start with the node.
struct PacingStatistics {
  struct Queue {
    std::string_view name;
    double byte_count = 0;
    // By RateLimit. The time in which the queue has used all of its rate.
    std::array<double, kRateLimitNames.size()> limited_seconds{};
  };

  std::vector<Queue> queues;
  LatencyHistogram log_writes;
  LatencyHistogram round_trips;
  // Bytes per second. nullopt without a limit.
  std::optional<double> disk_rate;
  std::optional<double> incoming_rate;
  std::optional<double> outgoing_rate;
};

}  // namespace pinkv
