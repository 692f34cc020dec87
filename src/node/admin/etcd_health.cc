#include "node/admin/etcd_health.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "base/debounced_condition.h"
#include "cluster/election/handover.h"
#include "cluster/metadata/write_probe.h"
#include "node/admin/node_report.h"
#include "node/loops/node_loop.h"

namespace pinkv {
namespace {

constexpr Duration kProbeInterval = 4s;
constexpr Duration kRetryInterval = 500ms;
// With its default settings, etcd replaces a lost leader within this time.
constexpr Duration kRaiseDelay = 2s;
constexpr Duration kPeerCheckInterval = 2s;
// Longer than two nodes differ in noticing the start or the end of an outage of etcd.
constexpr Duration kLocalFailureDelay = 15s;

bool HasEtcdFailure(const std::vector<ConditionReport>& conditions) {
  return std::ranges::any_of(conditions, [](const ConditionReport& condition) {
    return condition.name.starts_with("etcd_") && condition.severity == Severity::kUnhealthy;
  });
}

Task<bool> CanNodeUseEtcd(NodeLoop& loop, std::string name) {
  const auto& nodes = loop.cluster.view()->nodes;
  if (!nodes.contains(name)) co_return false;
  const auto report =
      co_await FetchNodeReport(loop.runtime, nodes.at(name).record, loop.GetNodeCredentials());
  co_return report && !HasEtcdFailure(report->conditions);
}

// The nodes that could succeed a primary on `name`, once for each shard.
std::vector<std::string> ListPossibleSuccessors(const ClusterView& view, const std::string& name) {
  std::vector<std::string> names;
  for (const auto& [id, shard] : view.shards) {
    if (!shard.record.HasVoterOn(name)) continue;
    for (const Member& member : shard.record.members) {
      if (member.is_voter && member.node != name) names.push_back(member.node);
    }
  }
  return names;
}

// Asks one other node at a time, and keeps to one that can use etcd.
Task<> MonitorLocalFailure(NodeLoop& loop, std::function<bool()> is_etcd_failing) {
  DebouncedCondition fails_locally(loop.node.conditions.GetNodeScope(), kLocalEtcdFailureCondition,
                                   Severity::kWarning, kLocalFailureDelay);
  size_t peer_index = 0;
  while (true) {
    co_await loop.runtime.Sleep(kPeerCheckInterval);
    std::vector<std::string> peers;
    if (is_etcd_failing())
      peers = ListPossibleSuccessors(*loop.cluster.view(), loop.node.info.name);
    Status status;
    if (!peers.empty()) {
      const std::string& peer = peers[peer_index % peers.size()];
      if (co_await CanNodeUseEtcd(loop, peer)) {
        status = MakeError(
            ErrorCode::kUnavailable,
            "node {} can use etcd and this one cannot, so it hands over its primaries", peer);
      } else {
        ++peer_index;
      }
    }
    fails_locally.AddSample(loop.runtime.Now(), status);
  }
}

Task<Status> ProbeWriteIfCommitFailed(NodeLoop& loop) {
  if (!loop.metadata->has_unconfirmed_commit()) co_return {};
  co_return co_await ProbeEtcdWrite(*loop.metadata);
}

Task<Status> CheckEtcdAcceptsWrites(NodeLoop& loop) {
  const auto alarms = co_await loop.metadata->ListAlarms();
  if (!alarms) co_return co_await ProbeEtcdWrite(*loop.metadata);
  if (!alarms->empty()) {
    co_return MakeError(ErrorCode::kUnavailable, "etcd has an alarm: {}", fmt::join(*alarms, ", "));
  }
  for (const Status& status : co_await loop.CallOnAllLoops<Status>(ProbeWriteIfCommitFailed)) {
    CO_RETURN_IF_ERROR(status);
  }
  co_return {};
}

}  // namespace

Task<Status> ProbeEtcdRead(MetadataStore& metadata) {
  CO_RETURN_IF_ERROR(co_await metadata.Get(GetRecordKey(ClusterRecord{})));
  co_return {};
}

Task<bool> CanDelegateEtcdWrites(NodeLoop& loop, std::string name) {
  if (HasEtcdFailure(loop.node.conditions.ListRaised())) co_return true;
  co_return co_await CanNodeUseEtcd(loop, std::move(name));
}

Task<> MonitorEtcdHealth(NodeLoop& control_loop) {
  Runtime& runtime = control_loop.runtime;
  const ConditionScope scope = control_loop.node.conditions.GetNodeScope();
  DebouncedCondition unavailable(scope, "etcd_unavailable", Severity::kUnhealthy, kRaiseDelay);
  DebouncedCondition refuses_writes(scope, "etcd_refuses_writes", Severity::kUnhealthy,
                                    kRaiseDelay);
  const auto is_in_doubt = [&] {
    return unavailable.needs_samples() || refuses_writes.needs_samples();
  };
  TaskScope tasks(runtime);
  tasks.Spawn(MonitorLocalFailure(control_loop, is_in_doubt));
  while (true) {
    co_await runtime.Sleep(is_in_doubt() ? kRetryInterval : kProbeInterval);
    const Status read_status = co_await ProbeEtcdRead(*control_loop.metadata);
    unavailable.AddSample(runtime.Now(), read_status);
    if (!read_status) continue;
    const Status write_status = co_await CheckEtcdAcceptsWrites(control_loop);
    refuses_writes.AddSample(runtime.Now(), write_status);
  }
}

}  // namespace pinkv
