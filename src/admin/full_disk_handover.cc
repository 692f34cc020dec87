#include "admin/full_disk_handover.h"

#include "admin/node_loop.h"
#include "admin/node_report.h"
#include "base/logging.h"

namespace pinkv {
namespace {

// Every node measures its free space within this time. A replica on the same disk then reports no
// more than this node has.
constexpr Duration kCheckInterval = 1100ms;
// The role does not move between disks that are about equally full.
constexpr uint64_t kMinSpacePercent = 150;

bool IsDiskFull(const NodeLoop& loop) {
  return loop.cluster.view()->HasNodeFlag(loop.node.options.name, &NodeRecord::is_disk_full);
}

uint64_t GetAvailableBytes(const NodeReport& report) {
  return report.free_disk_bytes + report.lease_bytes;
}

std::vector<NodeRecord> ListCandidates(const ClusterView& view, const CopyReport& primary) {
  std::vector<NodeRecord> nodes;
  for (const ReplicationStatus::Replica& replica : primary.followers) {
    const Member* member = view.shards.at(primary.shard).record.FindMember(replica.copy);
    if (member == nullptr || !member->is_voter || !replica.is_caught_up) continue;
    const auto node = view.nodes.find(member->node);
    if (node != view.nodes.end() && !node->second.record.is_disk_full) {
      nodes.push_back(node->second.record);
    }
  }
  return nodes;
}

Task<> RequestHandover(NodeLoop& loop, const CopyReport& primary, uint64_t own_bytes) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is used across suspensions.
  const auto view = loop.cluster.view();
  if (!view->shards.contains(primary.shard) || !view->placements.contains(primary.shard)) co_return;
  const std::vector<NodeRecord> candidates = ListCandidates(*view, primary);
  Versioned<PlacementRecord> placement = view->placements.at(primary.shard);
  std::optional<PrimaryRequest>& request = placement.record.primary_request;
  if (request && request->epoch >= primary.epoch &&
      std::ranges::count(candidates, request->node, &NodeRecord::name) > 0) {
    co_return;
  }
  request.reset();
  uint64_t best_bytes = own_bytes / 100 * kMinSpacePercent;
  const NodeReports reports =
      co_await FetchNodeReports(loop.runtime, candidates, loop.GetNodeCredentials());
  for (const auto& [name, report] : reports) {
    if (!report || GetAvailableBytes(*report) <= best_bytes) continue;
    best_bytes = GetAvailableBytes(*report);
    request = PrimaryRequest{name, primary.epoch};
  }
  if (request && co_await SwapRecord(*loop.metadata, placement.record, placement.revision)) {
    LogInfo("shard {}: the disk is full, so {} with {} free bytes is asked to take over",
            primary.shard, request->node, best_bytes);
    loop.runtime.ReachProbe("handover.requested_for_space");
  }
}

}  // namespace

Task<> HandOverFromFullDisk(NodeLoop& control_loop) {
  while (true) {
    while (!IsDiskFull(control_loop)) co_await control_loop.cluster.changed().Wait();
    co_await control_loop.runtime.Sleep(kCheckInterval);
    const NodeReport report = co_await CollectNodeReport(control_loop);
    for (const CopyReport& copy : report.copies) {
      if (copy.is_primary && IsDiskFull(control_loop)) {
        co_await RequestHandover(control_loop, copy, GetAvailableBytes(report));
      }
    }
  }
}

}  // namespace pinkv
