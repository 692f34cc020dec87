// A node's state in the Prometheus text format. See docs/monitoring.md.
#pragma once

#include <map>
#include <string>

#include "node/admin/node_activity.h"
#include "node/admin/node_report.h"
#include "runtime/pacing/pacing_statistics.h"

namespace pinkv {

struct NodeResources {
  uint64_t resident_bytes = 0;
  uint64_t memory_limit_bytes = 0;
  double log_write_limit = 0;
  std::map<std::string, uint64_t> unhealthy_counts;  // By condition name.
  double cold_read_cap = 0;
  double stolen_cpu_ratio = 0;
  NodeActivity activity;
  PacingStatistics pacing;
};

std::string FormatMetrics(const NodeReport& report, const ClusterView& view,
                          const NodeResources& resources);

}  // namespace pinkv
