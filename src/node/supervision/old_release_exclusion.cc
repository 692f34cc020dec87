#include "node/supervision/old_release_exclusion.h"

#include <string>
#include <string_view>
#include <vector>

#include "base/logging.h"
#include "cluster/metadata/record_access.h"
#include "node/admin/node_report.h"

namespace pinkv {
namespace {

constexpr Duration kConnectTimeout = 750ms;

bool IsOldRelease(std::string_view version) {
  return version.starts_with("0.1.") || version.starts_with("0.2.") || version.starts_with("0.3.");
}

// An upgraded node answers before it has replaced its record, so the report decides.
Task<Status> CheckIsStoppedOrUpgraded(Runtime& runtime, const NodeRecord& node,
                                      const Result<NodeReport>& report) {
  const std::string address = node.seed_endpoint.ToString();
  if (report) {
    if (!IsOldRelease(report->version)) co_return {};
    co_return MakeError(ErrorCode::kUnsupportedVersion,
                        "node {} at {} runs version {}, but a rolling upgrade requires 0.4 or "
                        "later; upgrade every node to 0.4 first, or stop all nodes before you "
                        "start this version",
                        node.name, address, report->version);
  }
  // Another node has the address now.
  if (report.error().code == ErrorCode::kNotFound || (node.is_retired && node.is_down))
    co_return {};
  if (!co_await WithTimeout(runtime, kConnectTimeout,
                            runtime.network().Connect(node.seed_endpoint))) {
    co_return {};
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      "node {} last ran a version before 0.4, and the server at its address {} "
                      "reports no version ({}); stop that server",
                      node.name, address, report.error());
}

}  // namespace

Task<Status> ExcludeOldReleases(NodeLoop& loop, MetadataStore& metadata,
                                Versioned<ClusterRecord> cluster) {
  if (GetRequiredFormatLevel(cluster.record) >= kVersion04FormatLevel) co_return {};
  CO_ASSIGN_OR_RETURN(const MetadataSnapshot snapshot,
                      co_await metadata.List(std::string(kKeyPrefix<NodeRecord>)));
  ClusterView view;
  view.ApplyChanges(snapshot.entries);
  std::vector<NodeRecord> old_nodes;
  for (const auto& [name, node] : view.nodes) {
    if (node.record.format_level < kVersion04FormatLevel) old_nodes.push_back(node.record);
  }
  const NodeReports reports =
      co_await FetchNodeReports(loop.runtime, old_nodes, loop.GetNodeCredentials());
  for (const NodeRecord& node : old_nodes) {
    CO_RETURN_IF_ERROR(
        co_await CheckIsStoppedOrUpgraded(loop.runtime, node, reports.at(node.name)));
  }
  cluster.record.min_format_level = kVersion04FormatLevel;
  CO_RETURN_IF_ERROR(co_await SwapRecord(metadata, cluster.record, cluster.revision));
  LogInfo("no node below format level {} is running, and none can start any more",
          kVersion04FormatLevel);
  co_return {};
}

}  // namespace pinkv
