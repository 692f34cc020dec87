#include "placement/liveness.h"

#include <map>
#include <utility>

#include "base/logging.h"

namespace pinkv {
namespace {

constexpr int kProbesPerRepairDelay = 20;
constexpr Duration kRetryDelay = 200ms;

Task<> EscalateNodeState(MetadataStore& metadata, Versioned<NodeRecord> node) {
  node.record.is_lost = std::exchange(node.record.is_down, true);
  if (co_await SwapRecord(metadata, node.record, node.revision)) {
    LogWarning("node {} is {}", node.record.name, node.record.is_lost ? "lost" : "down");
  }
}

}  // namespace

Task<> MonitorSuccessors(Runtime& runtime, MetadataStore& metadata, ClusterViewCache& cluster,
                         std::string node_name, Duration repair_delay, NodeProbe probe_node) {
  // Keyed by revision too, so any change of a NodeRecord restarts its timer.
  std::map<std::pair<std::string, Revision>, MonotonicTime> first_failure_times;
  while (true) {
    co_await runtime.Sleep(repair_delay / kProbesPerRepairDelay);
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is used across suspensions.
    const auto view = cluster.view();
    auto previous_times = std::exchange(first_failure_times, {});
    auto next = view->nodes.upper_bound(node_name);
    for (size_t count = 1; count < view->nodes.size(); ++count, ++next) {
      if (next == view->nodes.end()) next = view->nodes.begin();
      const Versioned<NodeRecord>& node = next->second;
      if (node.record.is_lost) continue;
      if (co_await probe_node(node.record)) break;
      const std::pair key(node.record.name, node.revision);
      const MonotonicTime first_failure_time =
          previous_times.emplace(key, runtime.Now()).first->second;
      first_failure_times[key] = first_failure_time;
      if (runtime.Now() - first_failure_time >= repair_delay / 2)
        co_await EscalateNodeState(metadata, node);
    }
  }
}

Task<> ClearOwnDownFlags(Runtime& runtime, MetadataStore& metadata, ClusterViewCache& cluster,
                         std::string node_name) {
  while (true) {
    const auto& nodes = cluster.view()->nodes;
    if (!nodes.contains(node_name) || !nodes.at(node_name).record.is_down) {
      co_await cluster.changed().Wait();
      continue;
    }
    Versioned<NodeRecord> self = nodes.at(node_name);
    self.record.is_down = self.record.is_lost = false;
    // An older build drops this field when it sets the flags.
    self.record.format_level = kFormatLevel;
    (void)co_await SwapRecord(metadata, self.record, self.revision);
    co_await runtime.Sleep(kRetryDelay);
  }
}

}  // namespace pinkv
