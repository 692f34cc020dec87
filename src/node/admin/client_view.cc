#include "node/admin/client_view.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "cluster/metadata/json.h"
#include "node/admin/admin_client.h"

namespace pinkv {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PrimaryAnnouncement, cluster_id, shard, epoch, primary, replicas)

namespace {

// A healthy etcd has told the nodes by then.
constexpr Duration kAnnouncementDelay = 50ms;
constexpr Duration kCheckInterval = 50ms;
// For the nodes that have restarted or were unreachable.
constexpr Duration kRepetitionInterval = 2s;
constexpr Duration kRequestTimeout = 1s;

void ApplyAnnouncement(const PrimaryAnnouncement& announcement, ShardRecord& record) {
  if (record.FindMember(announcement.primary) == nullptr) return;
  record.epoch = announcement.epoch;
  record.primary = announcement.primary;
  for (Member& member : record.members) {
    member.is_voter =
        member.copy == announcement.primary ||
        (member.is_voter && std::ranges::count(announcement.replicas, member.copy) > 0);
  }
}

Task<Result<std::string>> RecordAnnouncement(NodeLoop& loop, PrimaryAnnouncement announcement) {
  const ClusterView& view = *loop.routing_view;
  if (!view.cluster || view.cluster->cluster_id != announcement.cluster_id ||
      !view.shards.contains(announcement.shard)) {
    co_return MakeError(ErrorCode::kNotFound, "this node knows no shard {} of cluster {}",
                        announcement.shard, announcement.cluster_id);
  }
  PrimaryAnnouncement& known = loop.announced_primaries[announcement.shard];
  if (announcement.epoch >= known.epoch && announcement != known) {
    known = std::move(announcement);
    PublishClientView(loop, loop.routing_view);
    loop.runtime.ReachProbe("node.primary_announced");
  }
  co_return FormatJson(true);
}

std::optional<PrimaryAnnouncement> MakeAnnouncement(const ClusterView& view,
                                                    const ServedCopy& copy) {
  const auto shard = view.shards.find(copy.shard);
  if (copy.replicator.role() != ServingRole::kPrimary || !view.cluster ||
      shard == view.shards.end() || shard->second.record.epoch >= copy.replicator.epoch() ||
      !view.IsFormatLevel5Enabled()) {
    return std::nullopt;
  }
  PrimaryAnnouncement announcement{view.cluster->cluster_id, copy.shard, copy.replicator.epoch(),
                                   copy.id};
  for (const ReplicationStatus::Replica& replica : copy.replicator.GetStatus().replicas) {
    if (replica.is_connected) announcement.replicas.push_back(replica.copy);
  }
  return announcement;
}

Task<> SendAnnouncement(NodeLoop& loop, Endpoint endpoint, std::string json) {
  (void)co_await CallAdminCommand(loop.runtime, std::move(endpoint),
                                  {"announce-primary", std::move(json)}, kRequestTimeout,
                                  loop.GetNodeCredentials());
}

}  // namespace

void PublishClientView(NodeLoop& control_loop, std::shared_ptr<const ClusterView> view) {
  if (view->revision < control_loop.routing_view->revision) return;
  control_loop.routing_view = view;
  std::erase_if(control_loop.announced_primaries, [&](const auto& entry) {
    const auto shard = view->shards.find(entry.first);
    return shard == view->shards.end() || shard->second.record.epoch >= entry.second.epoch;
  });
  if (!control_loop.announced_primaries.empty()) {
    auto corrected = std::make_shared<ClusterView>(*view);
    for (const auto& [shard, announcement] : control_loop.announced_primaries) {
      ApplyAnnouncement(announcement, corrected->shards.at(shard).record);
    }
    view = std::move(corrected);
  }
  for (const NodeState::LoopHandle& handle : control_loop.node.loops) {
    handle.runtime->Post([target = handle.loop, view] {
      if (const auto loop = target.lock()) loop->client_cluster.Update(view);
    });
  }
}

Task<Result<std::string>> ReceivePrimaryAnnouncement(NodeLoop& loop, std::string_view json) {
  CO_ASSIGN_OR_RETURN(const auto announcement, ParseJson<PrimaryAnnouncement>(json));
  co_return co_await loop.CallOnLoop<Result<std::string>>(
      kControlLoopIndex, [announcement](NodeLoop& control_loop) {
        return RecordAnnouncement(control_loop, announcement);
      });
}

Task<> AnnouncePrimary(NodeLoop& loop, ServedCopy& copy) {
  Runtime& runtime = loop.runtime;
  const auto make_announcement = [&] { return MakeAnnouncement(*loop.cluster.view(), copy); };
  TaskScope scope(runtime);
  while (true) {
    while (!make_announcement()) co_await copy.replicator.role_changed().Wait();
    co_await runtime.Sleep(kAnnouncementDelay);
    PrimaryAnnouncement sent;
    MonotonicTime repetition_time;
    while (const auto announcement = make_announcement()) {
      if (*announcement != sent || runtime.Now() >= repetition_time) {
        sent = *announcement;
        repetition_time = runtime.Now() + kRepetitionInterval;
        scope.CancelAll();
        for (const auto& [name, node] : loop.cluster.view()->nodes) {
          scope.Spawn(SendAnnouncement(loop, node.record.seed_endpoint, FormatJson(sent)));
        }
      }
      co_await runtime.Sleep(kCheckInterval);
    }
  }
}

}  // namespace pinkv
