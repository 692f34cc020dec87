#include "node/supervision/node_registration.h"

#include <algorithm>

#include "base/logging.h"
#include "node/admin/disk_loss.h"
#include "node/admin/node_report.h"
#include "node/admin/secret_proof.h"
#include "node/supervision/old_release_exclusion.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kWarningInterval = 10s;
constexpr Duration kConnectTimeout = 750ms;
// The running nodes publish the proof of a rotated secret within this time.
constexpr Duration kSecretProofDelay = 2s;

// Before the shards are placed, the registered node may be the one that has the wrong secret.
Task<Status> CheckClusterSecret(NodeLoop& loop, MetadataStore& metadata) {
  const MonotonicTime deadline = loop.runtime.Now() + kSecretProofDelay;
  while (true) {
    CO_ASSIGN_OR_RETURN(const ClusterView view, co_await FetchClusterView(metadata));
    if (view.placements.empty()) co_return {};
    Status status = CheckSecretProofs(view, loop.GetNodeCredentials().cluster_secret);
    if (status || loop.runtime.Now() >= deadline) co_return status;
    co_await loop.runtime.Sleep(kSecretProofDelay / 4);
  }
}

bool ContainsCopy(const DataDirectoryContents& contents, ShardId shard, CopyId copy) {
  const auto live = contents.copies.find(shard);
  return (live != contents.copies.end() && live->second.id == copy) ||
         std::ranges::count(contents.retained_copies, copy, &CopyDirectory::id) > 0;
}

// The silent holder of the name may be paused. This node's new copies would supersede its intact
// ones, and the seal rule would count that disk as the one that a shard may lose.
Task<Status> CheckDiskIsNotExpected(NodeLoop& loop, MetadataStore& metadata, NodeRecord stored,
                                    const DataDirectoryContents& contents) {
  CO_ASSIGN_OR_RETURN(const ClusterView view, co_await FetchClusterView(metadata));
  const auto expected_copies = ListExpectedCopies(view, stored);
  const auto is_present = [&](const auto& entry) {
    return ContainsCopy(contents, entry.first, entry.second);
  };
  if (expected_copies.empty() || std::ranges::any_of(expected_copies, is_present)) co_return {};
  co_return MakeError(
      ErrorCode::kAlreadyExists,
      "the name {0:?} is registered at {1} with {2} copies, of which {3} has none; start this node "
      "under a new name, or run `pinkv drain-node {0} --disk-lost` first if that disk will never "
      "return",
      stored.name, stored.seed_endpoint.ToString(), expected_copies.size(),
      loop.node.options.data_directory);
}

Task<Result<Revision>> AttemptRegistration(NodeLoop& loop, MetadataStore& metadata,
                                           uint64_t bound_cluster_id,
                                           const DataDirectoryContents& contents,
                                           uint64_t start_id) {
  CO_ASSIGN_OR_RETURN(const auto cluster, co_await FetchRecordOr(metadata, ClusterRecord{}));
  const bool is_initialized = cluster.revision != 0;
  CO_RETURN_IF_ERROR(CheckClusterId(bound_cluster_id,
                                    is_initialized ? std::optional(cluster.record) : std::nullopt));
  if (!is_initialized) LogInfo("the cluster is not initialized yet; waiting for `pinkv init`");
  if (bound_cluster_id == 0) CO_RETURN_IF_ERROR(co_await CheckClusterSecret(loop, metadata));

  const NodeInfo& info = loop.node.info;
  NodeRecord record{.name = info.name, .seed_endpoint = info.seed_endpoint, .zone = info.zone};
  CO_ASSIGN_OR_RETURN(const auto stored, co_await FetchRecordOr(metadata, record));
  record.format_level = loop.node.options.format_level;
  record.secret_proof = ComputeSecretProof(loop.GetNodeCredentials().cluster_secret);
  record.host_id = loop.node.options.host_id;
  record.boot_id = loop.node.options.boot_id;
  record.is_retired = stored.record.is_retired;
  // A restart does not prove that the other nodes can reach this one.
  record.is_down = stored.record.is_down;
  record.is_lost = stored.record.is_lost;
  record.start_id = start_id;
  if (stored.revision != 0) {
    CO_RETURN_IF_ERROR(co_await CheckNameIsUnused(loop, stored.record, bound_cluster_id));
  }
  if (stored.record.seed_endpoint != record.seed_endpoint) {
    CO_RETURN_IF_ERROR(co_await CheckDiskIsNotExpected(loop, metadata, stored.record, contents));
  }
  if (is_initialized) CO_RETURN_IF_ERROR(co_await ExcludeOldReleases(loop, metadata, cluster));
  co_return co_await SwapRecord(metadata, record, stored.revision);
}

bool IsTransient(ErrorCode code) {
  return code == ErrorCode::kConflict || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kTimeout;
}

}  // namespace

Status CheckClusterId(uint64_t bound_cluster_id, const std::optional<ClusterRecord>& cluster) {
  if (bound_cluster_id == 0 || (cluster && cluster->cluster_id == bound_cluster_id)) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the data directory belongs to cluster {}, but etcd holds {}", bound_cluster_id,
                   cluster ? fmt::format("cluster {}", cluster->cluster_id) : "no cluster");
}

// A node that has the name's data may ignore a server at its old address that refuses it. Its own
// address is checked too, because a host name may lead to another machine.
Task<Status> CheckNameIsUnused(NodeLoop& loop, NodeRecord stored, uint64_t bound_cluster_id) {
  const NodeInfo& info = loop.node.info;
  const bool has_data = bound_cluster_id != 0;
  const std::string address = stored.seed_endpoint.ToString();
  const auto report = co_await FetchNodeReport(loop.runtime, stored, loop.GetNodeCredentials());
  if (report) {
    // The old endpoint may be another name for this process's own port.
    if (report->pid == info.process_id && report->started_at == info.started_at) co_return {};
    // A node of another cluster may have the same name and credentials.
    if (has_data && report->cluster_id != 0 && report->cluster_id != bound_cluster_id) co_return {};
    co_return MakeError(ErrorCode::kAlreadyExists, "a node named {:?} is already running at {}",
                        info.name, address);
  }
  const ErrorCode code = report.error().code;
  if (has_data || stored.seed_endpoint == info.seed_endpoint || code == ErrorCode::kTimeout ||
      code == ErrorCode::kNotFound) {
    co_return {};
  }
  const auto socket = co_await WithTimeout(loop.runtime, kConnectTimeout,
                                           loop.runtime.network().Connect(stored.seed_endpoint));
  if (!socket) co_return {};
  co_return MakeError(ErrorCode::kAlreadyExists,
                      "the name {:?} is registered at {}, where a server is running that does not "
                      "accept this node's credentials: {}",
                      info.name, address, report.error());
}

Task<Result<Revision>> RegisterNode(NodeLoop& loop, MetadataStore& metadata,
                                    uint64_t bound_cluster_id,
                                    const DataDirectoryContents& contents, uint64_t start_id) {
  MonotonicTime next_warning_time = loop.runtime.Now();
  while (true) {
    Result<Revision> revision =
        co_await AttemptRegistration(loop, metadata, bound_cluster_id, contents, start_id);
    if (revision || !IsTransient(revision.error().code)) co_return revision;
    if (loop.runtime.Now() >= next_warning_time) {
      LogWarning("cannot register the node, retrying: {}", revision.error());
      next_warning_time = loop.runtime.Now() + kWarningInterval;
    }
    co_await loop.runtime.Sleep(kRetryDelay);
  }
}

Status CheckCanStartWithoutEtcd(const NodeState& node, const ClusterView& view) {
  const auto entry = view.nodes.find(node.info.name);
  if (!view.IsFormatLevel5Enabled() || entry == view.nodes.end()) {
    return MakeError(ErrorCode::kUnavailable, "it has no saved records of format level {}",
                     kVersion05FormatLevel);
  }
  const NodeRecord& record = entry->second.record;
  if (record.seed_endpoint != node.info.seed_endpoint || record.zone != node.info.zone ||
      record.host_id != node.options.host_id) {
    return MakeError(ErrorCode::kConflict,
                     "its name is registered at {}, in zone {:?} and with host-id {:?}",
                     record.seed_endpoint.ToString(), record.zone, record.host_id);
  }
  if (!record.lost_copies.empty()) {
    return MakeError(ErrorCode::kConflict, "its disk is declared lost");
  }
  // After a downgrade, the disk of that stop would be trusted although this process has run since.
  if (record.stop_id != 0) {
    return MakeError(ErrorCode::kConflict, "its last orderly stop was one of version 0.5");
  }
  return {};
}

Task<Status> WaitForRegistrationLoss(NodeLoop& loop, Revision revision, uint64_t start_id) {
  const NodeInfo& info = loop.node.info;
  const auto is_other_process = [&](const NodeRecord& record) {
    return record.seed_endpoint != info.seed_endpoint ||
           (record.start_id != 0 && record.start_id != start_id);
  };
  while (true) {
    const auto& nodes = loop.cluster.view()->nodes;
    const auto node = nodes.find(info.name);
    if (node != nodes.end() && node->second.revision > revision &&
        is_other_process(node->second.record)) {
      co_return MakeError(ErrorCode::kAlreadyExists, "the node at {} has taken over the name {:?}",
                          node->second.record.seed_endpoint.ToString(), info.name);
    }
    co_await loop.cluster.changed().Wait();
  }
}

Task<> ExitOnceReplaced(NodeLoop& loop, Replicator& replicator) {
  while (replicator.CheckNotReplaced()) co_await replicator.role_changed().Wait();
  loop.runtime.ReachProbe("node.incarnation_replaced");
  (void)co_await loop.CallOnLoop<Status>(
      kControlLoopIndex,
      [status = replicator.CheckNotReplaced()](NodeLoop& control_loop) -> Task<Status> {
        control_loop.exit_status = status;
        control_loop.shutdown_changed.NotifyAll();
        co_return {};
      });
}

}  // namespace pinkv
