#include "node/admin/record_exchange.h"

#include <limits>
#include <utility>
#include <vector>

#include "base/serialization.h"
#include "cluster/membership/recovery_fence.h"
#include "cluster/metadata/view_records.h"
#include "cluster/placement/export_selection.h"
#include "node/admin/admin_client.h"

namespace pinkv {
namespace {

constexpr Duration kVersionTimeout = 1s;
constexpr Duration kRecordsTimeout = 5s;
constexpr size_t kMaxConcurrentRequests = 64;
constexpr Revision kNoRecords = std::numeric_limits<Revision>::max();

struct RecordsReply {
  std::string node;
  RecordVersion version;  // Its revision is that of the newest record.
  std::vector<MetadataEntry> entries;
};

struct Survey {
  size_t reply_count = 0;  // Of the nodes that are not retired, including this one.
  const NodeRecord* newest_node = nullptr;
};

RecordVersion GetNewestVersion(const ClusterView& view) {
  RecordVersion version = GetRecordVersion(view);
  version.revision = FindNewestRecord(view).revision;
  return version;
}

Task<Result<RecordsReply>> RequestRecords(NodeLoop& loop, const NodeRecord& node,
                                          uint64_t cluster_id, Revision revision) {
  CO_ASSIGN_OR_RETURN(
      const std::string encoded,
      co_await CallAdminCommand(loop.runtime, node.seed_endpoint,
                                {"records", std::to_string(cluster_id), std::to_string(revision)},
                                revision == kNoRecords ? kVersionTimeout : kRecordsTimeout,
                                loop.GetNodeCredentials()));
  CO_ASSIGN_OR_RETURN(RecordsReply reply, Decode<RecordsReply>(encoded));
  if (reply.node == node.name) co_return reply;
  co_return MakeError(ErrorCode::kNotFound, "{} now belongs to node {:?}",
                      node.seed_endpoint.ToString(), reply.node);
}

bool IsSameRecovery(const RecordVersion& left, const RecordVersion& right) {
  return left.recovery_count == right.recovery_count && left.recovery_id == right.recovery_id;
}

Task<Result<Survey>> SurveyNodes(NodeLoop& loop, const ClusterView& view, uint64_t cluster_id) {
  Survey survey;
  RecordVersion newest = GetNewestVersion(view);
  std::vector<const NodeRecord*> nodes;
  for (const auto& [name, node] : view.nodes) {
    if (node.record.is_retired) continue;
    if (name == loop.node.options.name) {
      ++survey.reply_count;
    } else {
      nodes.push_back(&node.record);
    }
  }
  const auto ask_node = [&](size_t index) -> Task<Status> {
    const auto reply = co_await RequestRecords(loop, *nodes[index], cluster_id, kNoRecords);
    if (!reply || reply->version.recovery_count < newest.recovery_count) co_return {};
    if (!IsSameRecovery(reply->version, newest)) {
      co_return MakeError(ErrorCode::kConflict, "node {} has records from `pinkv recover-etcd`",
                          reply->node);
    }
    ++survey.reply_count;
    if (reply->version.revision > newest.revision) {
      newest = reply->version;
      survey.newest_node = nodes[index];
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(
      co_await RunConcurrently(loop.runtime, nodes.size(), kMaxConcurrentRequests, ask_node));
  co_return survey;
}

}  // namespace

Task<Result<std::string>> ServeRecords(NodeLoop& control_loop, uint64_t cluster_id,
                                       Revision revision) {
  const auto view =
      control_loop.cluster.view()->cluster ? control_loop.cluster.view() : control_loop.saved_view;
  if (!view || !view->cluster || view->cluster->cluster_id != cluster_id) {
    co_return MakeError(ErrorCode::kUnavailable, "this node has no records of cluster {}",
                        cluster_id);
  }
  RecordsReply reply{control_loop.node.options.name, GetNewestVersion(*view), {}};
  if (reply.version.revision > revision) {
    reply.entries = co_await EncodeViewRecords(control_loop.runtime, *view);
  }
  co_return Encode(reply);
}

Task<Result<std::shared_ptr<const ClusterView>>> FetchNewestRecords(
    NodeLoop& loop, std::shared_ptr<const ClusterView> view) {
  const uint64_t cluster_id = view->cluster.value().cluster_id;
  while (true) {
    CO_ASSIGN_OR_RETURN(const Survey survey, co_await SurveyNodes(loop, *view, cluster_id));
    const uint32_t node_count = CountClusterNodes(*view);
    const bool has_majority = survey.reply_count > node_count / 2;
    if (survey.newest_node == nullptr) {
      if (has_majority) co_return view;
      co_return MakeError(ErrorCode::kUnavailable, "only {} of {} nodes answer with their records",
                          survey.reply_count, node_count);
    }
    const RecordVersion version = GetNewestVersion(*view);
    CO_ASSIGN_OR_RETURN(
        const RecordsReply reply,
        co_await RequestRecords(loop, *survey.newest_node, cluster_id, version.revision));
    auto newer = std::make_shared<ClusterView>();
    newer->ApplyChanges(reply.entries);
    if (!newer->cluster || !IsSameRecovery(reply.version, version)) {
      co_return MakeError(ErrorCode::kConflict, "the records of node {} have changed", reply.node);
    }
    // The records of a cluster that reaches etcd keep changing, so another survey might never end.
    const bool has_same_nodes =
        std::ranges::equal(view->nodes, newer->nodes, [](const auto& left, const auto& right) {
          return left.first == right.first &&
                 left.second.record.is_retired == right.second.record.is_retired;
        });
    view = std::move(newer);
    if (has_majority && has_same_nodes) co_return view;
  }
}

}  // namespace pinkv
