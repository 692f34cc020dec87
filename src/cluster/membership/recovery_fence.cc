#include "cluster/membership/recovery_fence.h"

#include <algorithm>
#include <cstdlib>

#include "cluster/membership/seal_rule.h"

namespace pinkv {
namespace {

// ShardRecord::node_count may be wrong by this fraction.
constexpr int64_t kNodeCountToleranceDivisor = 8;
// More than the unreserved elections that can have followed a record.
constexpr uint64_t kUnreservedEpochGap = 100'000;

}  // namespace

Epoch ChooseRecoveryEpoch(const ShardRecord& record) {
  return {record.reserved_epoch.value +
          (AllowsUnreservedElections(record) ? kUnreservedEpochGap : 1)};
}

ShardRecord AnnounceRecovery(ShardRecord record) {
  record.reserved_epoch = ChooseRecoveryEpoch(record);
  record.reserved_by = {};
  return record;
}

bool IsRecoveryAnnounced(const ShardRecord& record) {
  return record.reserved_epoch > record.epoch && record.reserved_by == CopyId{};
}

Epoch GetFenceEpoch(const ShardRecord& record) {
  return IsRecoveryAnnounced(record) ? record.reserved_epoch : record.recovery_epoch;
}

uint32_t CountClusterNodes(const ClusterView& view) {
  return std::ranges::count_if(view.nodes,
                               [](const auto& entry) { return !entry.second.record.is_retired; });
}

bool IsNodeCountOutdated(const ShardRecord& record, const ClusterView& view) {
  const int64_t recorded_count = record.node_count;
  return std::abs(CountClusterNodes(view) - recorded_count) * kNodeCountToleranceDivisor >
         recorded_count;
}

bool AreMostNodes(const ShardRecord& record, size_t node_count) {
  return node_count > record.node_count / 2;
}

bool CanServeAlone(const ShardRecord& record, const std::set<std::string>& nodes) {
  const Member* primary = record.FindMember(record.primary);
  const bool has_primary = primary != nullptr && nodes.contains(primary->node);
  return (has_primary || AllowsUnreservedElections(record)) &&
         std::ranges::count_if(record.members, [&](const Member& member) {
           return member.is_voter && nodes.contains(member.node);
         }) >= 2;
}

}  // namespace pinkv
