#include "node/admin/recovery_fencing.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "cluster/membership/recovery_fence.h"
#include "cluster/membership/seal_rule.h"
#include "node/admin/admin_client.h"

namespace pinkv {
namespace {

constexpr Duration kRequestTimeout = 1s;
// Only the refusal depends on it.
constexpr Duration kAnnouncementTimeout = 15s;
// The requests share the event loop of a serving copy.
constexpr size_t kMaxConcurrentRequests = 32;
// A failover may wait for most nodes, so the silent nodes of a whole zone must not delay it.
constexpr Duration kMaxRequestInterval = 2ms;

struct FenceReport {
  std::string node;
  Epoch fence_epoch;
  int64_t age_ms = 0;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FenceReport, node, fence_epoch, age_ms)

Task<Result<FenceReport>> FetchFenceReport(NodeLoop& loop, const NodeRecord& node, ShardId shard) {
  CO_ASSIGN_OR_RETURN(const std::string reply,
                      co_await CallAdminCommand(loop.runtime, node.seed_endpoint,
                                                {"recovery-fence", std::to_string(shard.value)},
                                                kRequestTimeout, loop.GetNodeCredentials()));
  CO_ASSIGN_OR_RETURN(FenceReport report, ParseJson<FenceReport>(reply));
  if (report.node == node.name) co_return report;
  co_return MakeError(ErrorCode::kNotFound, "{} now belongs to node {:?}",
                      node.seed_endpoint.ToString(), report.node);
}

// Runs `visit(const NodeRecord&)`, which returns a Task<>, for the nodes of `view` concurrently.
Task<> VisitNodes(NodeLoop& loop, const ClusterView& view, auto visit) {
  std::vector<const NodeRecord*> nodes;
  nodes.reserve(view.nodes.size());
  for (const auto& [name, node] : view.nodes) nodes.push_back(&node.record);
  (void)co_await RunConcurrently(loop.runtime, nodes.size(), kMaxConcurrentRequests,
                                 [&](size_t index) -> Task<Status> {
                                   co_await visit(*nodes[index]);
                                   co_return {};
                                 });
}

Task<bool> IsStopped(NodeLoop& loop, const NodeRecord& node) {
  const auto is_port_unused = [&]() -> Task<Result<bool>> {
    co_return co_await loop.runtime.network().IsPortUnused(node.seed_endpoint);
  };
  co_return (co_await WithTimeout(loop.runtime, kRequestTimeout, is_port_unused())).value_or(false);
}

bool IsDeclaredLost(const ShardRecord& shard, const NodeRecord& node) {
  return std::ranges::any_of(node.lost_copies,
                             [&](CopyId copy) { return shard.FindMember(copy) != nullptr; });
}

// A paused VM keeps its lease for any length of time, and a primary below format level 5 has none.
std::unexpected<Error> MakeSilentVotersError(const ClusterView& view, const ShardRecord& record,
                                             const std::set<std::string>& nodes) {
  const Member* voter = record.FindMember(record.primary);
  for (const Member& member : record.members) {
    if (!nodes.contains(voter->node) && member.is_voter) voter = &member;
  }
  return MakeError(
      ErrorCode::kUnavailable,
      "nothing was changed: {} do not answer, and if they are only cut off or paused, they are "
      "enough to keep serving shard {}. Make sure that {} is powered off, and say so with `pinkv "
      "drain-node {} --disk-lost`{}",
      fmt::join(nodes, ", "), record.id, voter->node, voter->node,
      view.IsFormatLevel5Enabled()
          ? ""
          : ". That requires the end of the upgrade, so first drain the silent nodes and upgrade "
            "the others");
}

// A node that has no open copy needs no etcd to open one, so its view decides.
Task<bool> KnowsOfRecovery(NodeLoop& loop, const NodeRecord& node, const ShardRecord& record,
                           const CopyReport* copy) {
  if (!IsRecoveryAnnounced(record)) co_return false;
  if (copy != nullptr) co_return copy->promised_epoch >= record.reserved_epoch;
  const Result<FenceReport> report = co_await FetchFenceReport(loop, node, record.id);
  co_return report && report->fence_epoch == record.reserved_epoch;
}

Task<Result<std::string>> DescribeFenceOnControlLoop(NodeLoop& loop, ShardId shard) {
  const ClusterView& view = *loop.cluster.view();
  const auto entry = view.shards.find(shard);
  if (entry == view.shards.end()) {
    co_return MakeError(ErrorCode::kNotFound, "this node knows no shard {}", shard);
  }
  const Epoch epoch = GetFenceEpoch(entry->second.record);
  const MonotonicTime now = loop.runtime.Now();
  auto& [known_epoch, first_time] = loop.recovery_fences[shard];
  if (std::exchange(known_epoch, epoch) != epoch) first_time = now;
  co_return FormatJson(FenceReport{loop.node.info.name, epoch, (now - first_time) / 1ms});
}

}  // namespace

Task<Result<std::string>> DescribeRecoveryFence(NodeLoop& loop, ShardId shard) {
  return loop.CallOnLoop<Result<std::string>>(kControlLoopIndex, [shard](NodeLoop& control_loop) {
    return DescribeFenceOnControlLoop(control_loop, shard);
  });
}

Task<bool> AskMostNodes(NodeLoop& loop, ShardRecord shard, Epoch epoch) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is used across suspensions.
  const auto view = loop.cluster.view();
  size_t unaware_count = 0;
  size_t pending_count = 0;
  Notifier changed(loop.runtime);
  const auto ask_node = [&](const NodeRecord& node) -> Task<> {
    const Result<FenceReport> report = co_await FetchFenceReport(loop, node, shard.id);
    if (report && report->fence_epoch <= epoch) ++unaware_count;
    --pending_count;
    changed.NotifyAll();
  };
  TaskScope scope(loop.runtime);
  for (const auto& [name, node] : view->nodes) {
    if (pending_count >= kMaxConcurrentRequests) co_await changed.WaitFor(kMaxRequestInterval);
    if (AreMostNodes(shard, unaware_count)) break;
    ++pending_count;
    scope.Spawn(ask_node(node.record));
  }
  while (pending_count > 0 && !AreMostNodes(shard, unaware_count)) co_await changed.Wait();
  co_return AreMostNodes(shard, unaware_count);
}

Task<Result<std::set<std::string>>> FindNodesToFence(NodeLoop& loop, const ClusterView& view,
                                                     ShardId shard, const NodeReports& reports) {
  const ShardRecord& record = view.shards.at(shard).record;
  std::set<std::string> nodes;
  std::set<std::string> stopped_nodes;
  co_await VisitNodes(loop, view, [&](const NodeRecord& node) -> Task<> {
    if (reports.at(node.name) || IsDeclaredLost(record, node)) co_return;
    const bool is_stopped = co_await IsStopped(loop, node);
    (is_stopped ? stopped_nodes : nodes).insert(node.name);
  });
  // Restarted copies elect only with etcd. But a node that starts without etcd can follow a primary
  // that is only cut off, and renew its lease.
  const auto may_be_silent_primary = [&](const Member& member) {
    return member.is_voter && nodes.contains(member.node) &&
           (member.copy == record.primary || record.reserved_epoch > record.epoch ||
            AllowsUnreservedElections(record));
  };
  if (std::ranges::any_of(record.members, may_be_silent_primary)) nodes.merge(stopped_nodes);
  if (CanServeAlone(record, nodes)) co_return MakeSilentVotersError(view, record, nodes);
  // A voter that is cut off from etcd may regain its link to a silent copy after the recovery.
  // Only the announced epoch stops it: a candidate can serve any other reserved one without etcd.
  for (const Member& member : record.members) {
    const auto report = reports.find(member.node);
    if (!member.is_voter || report == reports.end() || !report->second) continue;
    const CopyReport* copy = FindMemberReport(reports, member);
    if (copy == nullptr && IsSuperseded(record, member)) continue;
    if (!co_await KnowsOfRecovery(loop, view.nodes.at(member.node).record, record, copy)) {
      nodes.insert(member.node);
    }
  }
  co_return CanServeAlone(record, nodes) ? nodes : std::set<std::string>();
}

Task<Error> AnnounceRecoveryToVoters(NodeLoop& loop, const ClusterView& view, ShardId shard,
                                     std::set<std::string> fenced_nodes) {
  const auto& [record, revision] = view.shards.at(shard);
  std::erase_if(fenced_nodes, [&](const std::string& node) { return !record.HasVoterOn(node); });
  if (!IsRecoveryAnnounced(record)) {
    const auto swapped = co_await SwapRecord(*loop.metadata, AnnounceRecovery(record), revision);
    if (!swapped) co_return swapped.error();
  } else if (const auto report =
                 co_await FetchFenceReport(loop, view.nodes.at(loop.node.info.name).record, shard);
             report && report->age_ms * 1ms >= kAnnouncementTimeout) {
    co_return MakeError(
        ErrorCode::kUnavailable,
        "the recovery has not begun: the copies on {} have not learned of it, and they are enough "
        "to keep serving shard {}. Those that answer need etcd and the current version. Otherwise "
        "make sure that a silent one is off, and say so with `pinkv drain-node NAME --disk-lost`",
        fmt::join(fenced_nodes, ", "), shard)
        .error();
  }
  co_return MakeError(ErrorCode::kInProgress,
                      "waiting until the copies of shard {} on {} have learned of the recovery",
                      shard, fmt::join(fenced_nodes, ", "))
      .error();
}

}  // namespace pinkv
