#include "node/admin/domain_sharing_monitor.h"

#include <algorithm>

#include "cluster/placement/domain_spread.h"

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

Task<> MonitorDomainSharing(NodeLoop& control_loop) {
  const ConditionScope scope = control_loop.node.conditions.GetNodeScope();
  Condition shared_host(scope, "copies_share_host", Severity::kWarning);
  Condition shared_zone(scope, "copies_share_zone", Severity::kWarning);
  const auto report = [&](Condition& condition, const DomainSharingSummary& summary) {
    const ShardRecord* shard = summary.first_shard;
    const Member* reporter = shard == nullptr ? nullptr : shard->FindMember(shard->primary);
    if (reporter != nullptr && reporter->node == control_loop.node.info.name) {
      condition.Raise(summary.description);
    } else {
      condition.Clear();
    }
  };
  while (true) {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is used across suspensions.
    const auto view = control_loop.cluster.view();
    const DomainSpread spread(*view);
    report(shared_host,
           IsLocalCluster(*view) ? DomainSharingSummary{} : spread.Summarize(FailureDomain::kHost));
    report(shared_zone, spread.Summarize(FailureDomain::kZone));
    co_await control_loop.runtime.Sleep(kMinCheckInterval);
    if (view == control_loop.cluster.view()) co_await control_loop.cluster.changed().Wait();
  }
}

}  // namespace pinkv
