#include "admin/upgrade_monitor.h"

namespace pinkv {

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
    if (const Status status = view->CheckFormatLevel(kFormatLevel)) {
      condition.Clear();
    } else {
      condition.Raise(status.error().message);
    }
    co_await control_loop.runtime.Sleep(kMinCheckInterval);
    if (view == control_loop.cluster.view()) co_await control_loop.cluster.changed().Wait();
  }
}

}  // namespace pinkv
