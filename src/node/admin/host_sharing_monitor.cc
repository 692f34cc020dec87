#include "node/admin/host_sharing_monitor.h"

#include <algorithm>

#include "cluster/placement/host_spread.h"

namespace pinkv {
namespace {

constexpr Duration kMinCheckInterval = 1s;

bool IsLocalCluster(const ClusterView& view) {
  const std::string default_host = NodeOptions().advertised_host;
  return std::ranges::all_of(view.nodes, [&](const auto& entry) {
    return entry.second.record.seed_endpoint.host == default_host;
  });
}

}  // namespace

Task<> MonitorHostSharing(NodeLoop& control_loop) {
  Condition condition(control_loop.node.conditions.GetNodeScope(), "copies_share_host",
                      Severity::kWarning);
  while (true) {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is used across suspensions.
    const auto view = control_loop.cluster.view();
    const auto [shard, description] = SummarizeHostSharing(*view);
    const Member* reporter = shard == nullptr ? nullptr : shard->FindMember(shard->primary);
    if (reporter != nullptr && reporter->node == control_loop.node.info.name &&
        !IsLocalCluster(*view)) {
      condition.Raise(description);
    } else {
      condition.Clear();
    }
    co_await control_loop.runtime.Sleep(kMinCheckInterval);
    if (view == control_loop.cluster.view()) co_await control_loop.cluster.changed().Wait();
  }
}

}  // namespace pinkv
