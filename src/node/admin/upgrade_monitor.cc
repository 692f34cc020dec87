#include "node/admin/upgrade_monitor.h"

#include "base/logging.h"

namespace pinkv {
namespace {

// A drained node needs no data format, but still serves clients from the records in etcd.
Status CheckRunningNodesUpgraded(const ClusterView& view) {
  RETURN_IF_ERROR(view.CheckFormatLevel(kFormatLevel));
  for (const auto& [name, node] : view.nodes) {
    if (node.record.is_down || node.record.format_level >= kFormatLevel) continue;
    return MakeError(ErrorCode::kUnavailable,
                     "the drained node {} is below format level {}; upgrade or stop it", name,
                     kFormatLevel);
  }
  return {};
}

// Enables the new formats, and keeps a node that cannot read them from starting.
// Requires that every node in `view` has kFormatLevel.
Task<Status> RecordCompletedUpgrade(NodeLoop& loop, const ClusterView& view) {
  // Before the first placements, the other initial nodes may have yet to register.
  if (!view.cluster || view.IsFormatLevel6Enabled() || view.placements.empty()) co_return {};
  ClusterRecord cluster = *view.cluster;
  cluster.min_format_level = kFormatLevel;
  CO_RETURN_IF_ERROR(co_await SwapRecord(*loop.metadata, cluster, view.cluster_revision));
  LogInfo("every node has format level {}, so older releases can no longer start", kFormatLevel);
  co_return {};
}

}  // namespace

Task<> MonitorUpgrade(NodeLoop& control_loop) {
  constexpr Duration kMinCheckInterval = 1s;
  // A rolling upgrade waits for a healthy cluster after each node, so this must be a warning.
  Condition condition(control_loop.node.conditions.GetNodeScope(), "upgrade_incomplete",
                      Severity::kWarning);
  const auto is_registered = [&] {
    const auto& nodes = control_loop.cluster.view()->nodes;
    const auto node = nodes.find(control_loop.node.info.name);
    return node != nodes.end() && node->second.record.format_level == kFormatLevel;
  };
  while (!is_registered()) co_await control_loop.cluster.changed().Wait();
  while (true) {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is used across suspensions.
    const auto view = control_loop.cluster.view();
    bool needs_retry = false;
    if (const Status status = CheckRunningNodesUpgraded(*view)) {
      condition.Clear();
      needs_retry = !co_await RecordCompletedUpgrade(control_loop, *view);
    } else {
      condition.Raise(status.error().message);
    }
    co_await control_loop.runtime.Sleep(kMinCheckInterval);
    if (!needs_retry && view == control_loop.cluster.view())
      co_await control_loop.cluster.changed().Wait();
  }
}

}  // namespace pinkv
