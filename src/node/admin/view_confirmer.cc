#include "node/admin/view_confirmer.h"

#include <algorithm>
#include <tuple>

#include "base/serialization.h"
#include "node/admin/admin_client.h"
#include "node/admin/client_view.h"
#include "node/admin/etcd_health.h"

namespace pinkv {
namespace {

// A request starts a round when the confirmation has the first age, and waits for it at the second.
constexpr Duration kRefreshAge = 500ms;
constexpr Duration kMaxConfirmationAge = 1s;
constexpr Duration kEtcdWaitTime = 200ms;
// How long a majority without etcd waits for the remaining nodes, which may reach it.
constexpr Duration kMajorityWaitTime = 2 * kEtcdWaitTime;
constexpr Duration kSurveyTimeout = 2s;
constexpr size_t kMaxSurveyedNodeCount = 8;

// What clients are told depends only on these.
struct RoutingRecords {
  Revision revision = 0;
  std::vector<NodeRecord> nodes;
  std::vector<ShardRecord> shards;
  std::vector<RoutingRecord> routes;
};

struct ViewReply {
  bool reaches_etcd = false;
  uint32_t recovery_count = 0;
  std::optional<RoutingRecords> records;  // If they are newer than the caller's.
};

template <typename Id, typename Record>
std::vector<Record> ListRecords(const std::map<Id, Versioned<Record>>& entries) {
  std::vector<Record> records;
  records.reserve(entries.size());
  for (const auto& [id, entry] : entries) records.push_back(entry.record);
  return records;
}

std::shared_ptr<const ClusterView> MakeView(const ClusterRecord& cluster,
                                            const RoutingRecords& records) {
  auto view = std::make_shared<ClusterView>();
  view->revision = records.revision;
  view->cluster = cluster;
  for (const NodeRecord& node : records.nodes) view->nodes[node.name] = {node};
  for (const ShardRecord& shard : records.shards) view->shards[shard.id] = {shard};
  for (const RoutingRecord& route : records.routes) view->routes[route.id] = {route};
  view->RebuildSlotOwners();
  return view;
}

// Each zone has its share of the result, so the nodes of one zone do not form a majority of it.
std::vector<Endpoint> SelectSurveyedNodes(const ClusterView& view, const std::string& own_name) {
  std::vector<const NodeRecord*> nodes;
  for (const auto& [name, node] : view.nodes) {
    if (name != own_name && !node.record.is_down && !node.record.is_retired) {
      nodes.push_back(&node.record);
    }
  }
  std::ranges::sort(nodes, {},
                    [](const NodeRecord* node) { return std::tie(node->zone, node->name); });
  const size_t count = std::min(nodes.size(), kMaxSurveyedNodeCount);
  const size_t rank = std::distance(view.nodes.begin(), view.nodes.find(own_name));
  std::vector<Endpoint> endpoints;
  endpoints.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    endpoints.push_back(nodes[(rank + index * nodes.size() / count) % nodes.size()]->seed_endpoint);
  }
  return endpoints;
}

}  // namespace

struct ViewConfirmer::Survey {
  size_t pending_count = 0;
  size_t reply_count = 0;
  bool has_reply_with_etcd = false;
};

ViewConfirmer::ViewConfirmer(NodeLoop& control_loop)
    : loop_(control_loop), runtime_(control_loop.runtime), changed_(runtime_), scope_(runtime_) {}

Task<Result<MonotonicTime>> ViewConfirmer::Confirm() {
  if (!IsRecent(confirmation_time_, kRefreshAge) && !std::exchange(is_round_running_, true)) {
    scope_.Spawn(RunRound());
  }
  // After a failure, the client had better ask another node at once.
  const MonotonicTime deadline = has_round_failed_ ? runtime_.Now() + kEtcdWaitTime : kNoDeadline;
  while (!IsRecent(confirmation_time_, kMaxConfirmationAge)) {
    if (!is_round_running_ || !co_await changed_.Wait(deadline)) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "CLUSTERDOWN Node {} reaches neither etcd nor a majority of the nodes",
                          loop_.node.options.name);
    }
  }
  co_return *confirmation_time_ + kRefreshAge;
}

Task<Result<std::string>> ViewConfirmer::ServeView(uint64_t cluster_id, Revision revision) {
  ViewReply reply{.reaches_etcd = co_await IsEtcdReachable()};
  const ClusterView& view = *loop_.routing_view;
  if (!view.cluster || view.cluster->cluster_id != cluster_id) {
    co_return MakeError(ErrorCode::kUnavailable, "this node has no view of cluster {}", cluster_id);
  }
  reply.recovery_count = view.cluster->recovery_count;
  if (view.revision > revision) {
    reply.records = {view.revision, ListRecords(view.nodes), ListRecords(view.shards),
                     ListRecords(view.routes)};
  }
  co_return Encode(reply);
}

Task<bool> ViewConfirmer::IsEtcdReachable() {
  if (IsRecent(etcd_reply_time_, kRefreshAge)) co_return true;
  if (!probe_start_time_) {
    probe_start_time_ = runtime_.Now();
    scope_.Spawn(ProbeEtcd());
  }
  while (!has_probe_failed_ && IsRecent(probe_start_time_, kEtcdWaitTime)) {
    co_await changed_.Wait(*probe_start_time_ + kEtcdWaitTime);
  }
  co_return IsRecent(etcd_reply_time_, kRefreshAge);
}

Task<> ViewConfirmer::ProbeEtcd() {
  has_probe_failed_ = !co_await ProbeEtcdRead(*loop_.metadata);
  etcd_reply_time_ = has_probe_failed_ ? std::nullopt : std::optional(runtime_.Now());
  probe_start_time_.reset();
  changed_.NotifyAll();
}

Task<> ViewConfirmer::RunRound() {
  const bool is_confirmed = co_await IsEtcdReachable() || co_await AskOtherNodes();
  confirmation_time_ = is_confirmed ? std::optional(runtime_.Now()) : std::nullopt;
  has_round_failed_ = !is_confirmed;
  is_round_running_ = false;
  changed_.NotifyAll();
}

Task<bool> ViewConfirmer::AskOtherNodes() {
  const std::vector<Endpoint> endpoints =
      SelectSurveyedNodes(*loop_.routing_view, loop_.node.options.name);
  const MonotonicTime start_time = runtime_.Now();
  Survey survey{.pending_count = endpoints.size()};
  TaskScope scope(runtime_);
  for (const Endpoint& endpoint : endpoints) scope.Spawn(AskNode(endpoint, survey));
  while (!survey.has_reply_with_etcd && !IsRecent(etcd_reply_time_, kRefreshAge)) {
    const bool has_majority = 2 * (survey.reply_count + 1) > endpoints.size() + 1;
    const bool is_finished = survey.pending_count == 0 && (has_majority || !probe_start_time_);
    const MonotonicTime deadline = start_time + (has_majority ? kMajorityWaitTime : kSurveyTimeout);
    if (is_finished || runtime_.Now() >= deadline) co_return has_majority;
    co_await changed_.Wait(deadline);
  }
  co_return true;
}

Task<> ViewConfirmer::AskNode(Endpoint endpoint, Survey& survey) {
  const ClusterRecord cluster = loop_.routing_view->cluster.value_or(ClusterRecord{});
  const Result<std::string> encoded = co_await CallAdminCommand(
      runtime_, std::move(endpoint),
      {"view", std::to_string(cluster.cluster_id), std::to_string(loop_.routing_view->revision)},
      kSurveyTimeout, loop_.GetNodeCredentials());
  Result<ViewReply> reply =
      encoded ? Decode<ViewReply>(*encoded) : std::unexpected(encoded.error());
  --survey.pending_count;
  if (reply && reply->recovery_count == cluster.recovery_count) {
    ++survey.reply_count;
    survey.has_reply_with_etcd |= reply->reaches_etcd;
    if (reply->records && reply->records->revision > loop_.routing_view->revision) {
      PublishClientView(loop_, MakeView(cluster, *reply->records));
      runtime_.ReachProbe("node.view_borrowed");
    }
  }
  changed_.NotifyAll();
}

bool ViewConfirmer::IsRecent(const std::optional<MonotonicTime>& time, Duration max_age) const {
  return time && runtime_.Now() - *time < max_age;
}

Task<Status> ConfirmClientView(NodeLoop& loop) {
  // Until the first listing, the view looks like that of a cluster without slots.
  const MonotonicTime deadline = loop.runtime.Now() + kEtcdWaitTime;
  while (loop.client_cluster.view()->revision == 0) {
    if (co_await loop.client_cluster.changed().Wait(deadline)) continue;
    co_return MakeError(ErrorCode::kUnavailable, "CLUSTERDOWN Node {} has not read etcd yet",
                        loop.node.options.name);
  }
  if (loop.runtime.Now() < loop.next_view_confirmation_time || !loop.cluster.view()->cluster) {
    co_return {};
  }
  const auto confirm = [](NodeLoop& control_loop) {
    return control_loop.view_confirmer->Confirm();
  };
  CO_ASSIGN_OR_RETURN(loop.next_view_confirmation_time,
                      co_await loop.CallOnLoop<Result<MonotonicTime>>(kControlLoopIndex, confirm));
  co_return {};
}

}  // namespace pinkv
