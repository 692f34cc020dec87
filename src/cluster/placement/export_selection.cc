#include "cluster/placement/export_selection.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

namespace pinkv {
namespace {

// The nodes whose saved records stem from the same recovery.
struct RecoveryGroup {
  DiscardedRecovery records;
  std::map<std::string, RecordVersion> present_nodes;  // Those not declared as missing.
};

// Of two recoveries from the same exports, the one that nodes have refused elects fewer primaries.
auto RankView(const ClusterView& view) {
  const auto elected_count = std::ranges::count_if(view.shards, [](const auto& entry) {
    return entry.second.record.epoch != entry.second.record.rebuilt_epoch;
  });
  return std::tuple(view.cluster.value().recovery_count, elected_count, view.revision);
}

bool IsBuiltOnOutdatedExports(const ClusterView& view, const RecoveryGroup& other) {
  const ClusterRecord& cluster = view.cluster.value();
  return std::ranges::any_of(other.present_nodes, [&](const auto& node) {
    return node.second.recovery_count < cluster.recovery_count &&
           !CheckRecoverySource(cluster, node.first, node.second);
  });
}

Epoch FindHighestRemovedEpoch(const ClusterRecord& cluster) {
  Epoch epoch;
  for (const RemovedRecovery& removed : cluster.removed_recoveries) {
    epoch = std::max(epoch, removed.epoch);
  }
  return epoch;
}

}  // namespace

RecordVersion GetRecordVersion(const ClusterView& view) {
  if (!view.cluster) return {.revision = view.revision};
  return {view.cluster->recovery_source.recovery_id, view.cluster->recovery_count, view.revision};
}

Status CheckRecoverySource(const ClusterRecord& cluster, std::string_view node_name,
                           const RecordVersion& seen) {
  const RecoverySource& source = cluster.recovery_source;
  const uint32_t source_count = source.recovery_count.value_or(cluster.recovery_count - 1);
  const bool is_known_recovery = cluster.recovery_count == seen.recovery_count &&
                                 (seen.recovery_id == 0 || seen.recovery_id == source.recovery_id);
  if (source.recovery_id == 0 || is_known_recovery ||
      std::ranges::count(source.missing_nodes, node_name) > 0 ||
      std::ranges::count(source.discarded_recovery_ids, seen.recovery_id) > 0 ||
      std::pair(seen.recovery_count, seen.revision) <= std::pair(source_count, source.revision)) {
    return {};
  }
  return MakeError(
      ErrorCode::kConflict,
      "`pinkv recover-etcd` used outdated exports: they end at revision {} of recovery "
      "{}, but this node has seen revision {} of recovery {}; stop all nodes, export "
      "each of them again, and repeat the recovery",
      source.revision, source_count, seen.revision, seen.recovery_count);
}

// Such a recovery records its time as the epoch of the shard ids that it reserves.
bool IsLaterRecovery(const ClusterView& view, const ClusterView& seen) {
  if (!view.cluster || !seen.cluster ||
      GetRecordVersion(view).recovery_id == GetRecordVersion(seen).recovery_id) {
    return false;
  }
  const Epoch epoch = FindHighestRemovedEpoch(*view.cluster);
  return epoch > FindHighestRemovedEpoch(*seen.cluster) &&
         std::ranges::all_of(seen.shards, [&](const auto& entry) {
           return epoch > entry.second.record.reserved_epoch;
         });
}

Result<SelectedRecords> SelectRecords(std::span<const NodeExport> exports,
                                      std::span<const std::string> missing_nodes) {
  std::map<std::pair<uint32_t, uint64_t>, RecoveryGroup> groups;
  for (const NodeExport& node : exports) {
    ClusterView view;
    view.ApplyChanges(node.records);
    if (!view.cluster) continue;
    const ClusterView& first = groups.empty() ? view : groups.begin()->second.records.view;
    if (first.cluster.value().cluster_id != view.cluster->cluster_id) {
      return MakeError(ErrorCode::kConflict,
                       "node {} belongs to cluster {}, but others to cluster {}", node.name,
                       view.cluster->cluster_id, first.cluster.value().cluster_id);
    }
    RecoveryGroup& group =
        groups[{view.cluster->recovery_count, view.cluster->recovery_source.recovery_id}];
    if (std::ranges::count(missing_nodes, node.name) == 0) {
      group.present_nodes[node.name] = GetRecordVersion(view);
    }
    group.records.nodes.insert(node.name);
    if (view.revision >= group.records.view.revision) group.records.view = std::move(view);
  }
  const ClusterView* newest = nullptr;
  for (const auto& [key, group] : groups) {
    const ClusterView& view = group.records.view;
    const bool is_outdated = std::ranges::any_of(
        groups, [&](const auto& other) { return IsBuiltOnOutdatedExports(view, other.second); });
    if (!is_outdated && (newest == nullptr || RankView(view) > RankView(*newest))) newest = &view;
  }
  if (newest == nullptr) {
    return MakeError(ErrorCode::kNotFound, "none of the {} exports holds the cluster's records",
                     exports.size());
  }
  SelectedRecords selected{.view = *newest};
  for (auto& [key, group] : groups) {
    if (&group.records.view != newest && key.second != 0 &&
        (key.first >= selected.view.cluster.value().recovery_count ||
         IsLaterRecovery(group.records.view, selected.view))) {
      selected.discarded.push_back(std::move(group.records));
    }
  }
  return selected;
}

}  // namespace pinkv
