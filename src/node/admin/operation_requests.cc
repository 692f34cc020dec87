#include "node/admin/operation_requests.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "base/slot_ranges.h"
#include "cluster/placement/copy_moves.h"
#include "cluster/placement/plan.h"
#include "cluster/placement/replacement.h"
#include "node/admin/node_report.h"

namespace pinkv {
namespace {

constexpr Duration kViewTimeout = 500ms;
// A progress report conflicts with a cancellation.
constexpr int kMaxCancellationAttempts = 10;

// The replicas in the shard's placement, ordered by the number of primaries on their nodes.
std::vector<Member> ListFailoverCandidates(const ClusterView& view, const ShardRecord& shard) {
  std::map<std::string, size_t> primary_counts;
  for (const auto& [id, other] : view.shards) {
    const Member* primary = other.record.FindMember(other.record.primary);
    if (primary != nullptr) ++primary_counts[primary->node];
  }
  const auto placement = view.placements.find(shard.id);
  std::vector<Member> candidates = shard.members;
  std::erase_if(candidates, [&](const Member& member) {
    return !member.is_voter || member.copy == shard.primary || !view.nodes.contains(member.node) ||
           placement == view.placements.end() || !placement->second.record.HasNode(member.node);
  });
  std::ranges::sort(candidates, {}, [&](const Member& member) {
    return std::pair(primary_counts[member.node], member.copy);
  });
  return candidates;
}

// Returns whether the copy serves. A redirect that its promotion renews would hold the replies of a
// multiplexed connection for a second, so it first waits for those to expire.
Task<bool> WaitForSuccessor(NodeLoop& loop, NodeRecord node, Member member) {
  constexpr Duration kMaxDelay = 7s;
  constexpr Duration kPollInterval = 200ms;
  const MonotonicTime deadline = loop.runtime.Now() + kMaxDelay;
  while (true) {
    const NodeReports reports =
        co_await FetchNodeReports(loop.runtime, {node}, loop.GetNodeCredentials());
    const CopyReport* copy = FindMemberReport(reports, member);
    if (copy == nullptr || !copy->is_serving) co_return false;
    if (!copy->may_renew_redirects || loop.runtime.Now() >= deadline) co_return true;
    co_await loop.runtime.Sleep(kPollInterval);
  }
}

}  // namespace

Status CheckNodeExists(const ClusterView& view, const std::string& name) {
  if (view.nodes.contains(name)) return {};
  return MakeError(ErrorCode::kNotFound, "no node named {:?} is registered", name);
}

Result<SlotSet> ParseSlots(std::string_view text) {
  if (std::ranges::count(text, ',') >= kSlotCount) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid slots: more than {} ranges", kSlotCount);
  }
  std::vector<SlotRange> ranges;
  for (const auto range : absl::StrSplit(absl::string_view(text.data(), text.size()), ',')) {
    const std::vector<absl::string_view> ends = absl::StrSplit(range, absl::MaxSplits('-', 1));
    uint32_t first = 0;
    uint32_t last = 0;
    if (!absl::SimpleAtoi(ends.front(), &first) || !absl::SimpleAtoi(ends.back(), &last) ||
        first > last || last >= kSlotCount) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "invalid slots {:?}: expected FIRST[-LAST] with 0 <= FIRST <= LAST <= {}",
                       std::string(range), kSlotCount - 1);
    }
    ranges.emplace_back(SlotId{static_cast<uint16_t>(first)}, SlotId{static_cast<uint16_t>(last)});
  }
  return UniteSlotRanges(ranges);
}

Result<ShardId> ParseShardId(const ClusterView& view, std::string_view text) {
  ShardId shard;
  if (absl::SimpleAtoi({text.data(), text.size()}, &shard.value) && view.shards.contains(shard)) {
    return shard;
  }
  return MakeError(ErrorCode::kNotFound, "there is no shard {:?}; the cluster has {} shards", text,
                   view.shards.size());
}

std::vector<std::string> ListUnreachableNodes(const NodeReports& reports) {
  std::vector<std::string> nodes;
  for (const auto& [name, report] : reports) {
    if (!report) nodes.push_back(name);
  }
  return nodes;
}

Task<Result<OperationRecord>> StoreOperation(NodeLoop& loop, OperationRecord operation) {
  operation.created_at = loop.runtime.GetUnixTime();
  const auto id = co_await CreateOperation(*loop.metadata, operation);
  if (!id) {
    co_return MakeError(id.error().code, "the operation may or may not have been created: {}",
                        id.error());
  }
  operation.id = *id;
  // The caller's next `status` should list the operation.
  const MonotonicTime deadline = loop.runtime.Now() + kViewTimeout;
  while (!loop.cluster.view()->operations.contains(*id)) {
    if (!co_await loop.cluster.changed().Wait(deadline)) break;
  }
  co_return operation;
}

Task<OperationRecord> PrepareDrain(NodeLoop& loop, std::string node) {
  const auto view = loop.cluster.view();
  const NodeReports reports =
      co_await FetchNodeReports(loop.runtime, *view, loop.GetNodeCredentials());
  co_return OperationRecord{.type = OperationType::kDrainNode,
                            .source_node = std::move(node),
                            .excluded_nodes = ListUnreachableNodes(reports)};
}

Task<Result<OperationRecord>> RequestDrain(NodeLoop& loop, std::string node) {
  const auto view = loop.cluster.view();
  CO_RETURN_IF_ERROR(CheckNodeExists(*view, node));
  for (const auto& [id, operation] : view->operations) {
    const OperationRecord& other = operation.record;
    if (other.type == OperationType::kDrainNode && !other.IsFinished() && other.source_node == node)
      co_return other;
  }
  OperationRecord drain = co_await PrepareDrain(loop, std::move(node));
  CO_RETURN_IF_ERROR(CheckDrain(*view, drain));
  co_return co_await StoreOperation(loop, std::move(drain));
}

Task<Result<OperationRecord>> RequestShardAddition(NodeLoop& loop) {
  const auto view = loop.cluster.view();
  const NodeReports reports =
      co_await FetchNodeReports(loop.runtime, *view, loop.GetNodeCredentials());
  co_return co_await StoreOperation(
      loop, {.type = OperationType::kAddShard, .excluded_nodes = ListUnreachableNodes(reports)});
}

Task<Result<OperationRecord>> RequestMigration(NodeLoop& loop, SlotSet slots, ShardId target) {
  for (const auto& [id, operation] : loop.cluster.view()->operations) {
    const OperationRecord& other = operation.record;
    const bool removes_target =
        (other.type == OperationType::kRemoveShard && other.shard == target) ||
        std::ranges::count(other.removed_shards, target) > 0;
    if (removes_target && !other.IsFinished()) {
      co_return MakeError(ErrorCode::kConflict, "operation {} is removing shard {}", id, target);
    }
    if (other.type != OperationType::kMigration || other.IsFinished()) continue;
    if (other.slots == slots && other.shard == target) co_return other;
    if (const SlotSet common = other.slots & slots; !common.empty()) {
      co_return MakeError(ErrorCode::kInProgress,
                          "operation {} is still migrating slots {} to shard {}", id,
                          common.ToString(), other.shard);
    }
  }
  co_return co_await StoreOperation(
      loop, {.type = OperationType::kMigration, .shard = target, .slots = std::move(slots)});
}

Task<Result<OperationRecord>> RequestReplacement(NodeLoop& loop, std::string old_node,
                                                 std::string new_node) {
  const auto view = loop.cluster.view();
  CO_RETURN_IF_ERROR(CheckNodeExists(*view, old_node));
  CO_RETURN_IF_ERROR(CheckNodeExists(*view, new_node));
  if (old_node == new_node) {
    co_return MakeError(ErrorCode::kInvalidArgument, "node {:?} cannot replace itself", old_node);
  }
  // Only a retired node can be below the level that the cluster writes.
  if (view->cluster &&
      view->nodes.at(new_node).record.format_level < GetRequiredFormatLevel(*view->cluster)) {
    co_return MakeError(ErrorCode::kConflict,
                        "node {} cannot read the cluster's newer formats; upgrade it first",
                        new_node);
  }
  for (const auto& [id, operation] : view->operations) {
    const OperationRecord& other = operation.record;
    if (other.type != OperationType::kReplaceNode || other.IsFinished() ||
        other.source_node != old_node)
      continue;
    if (other.target_node == new_node) co_return other;
    co_return MakeError(
        ErrorCode::kConflict,
        "operation {0} is already replacing {1} with {2}; to change the destination, "
        "replace {2} with {3}",
        id, old_node, other.target_node, new_node);
  }
  const size_t remaining_count = std::ranges::count_if(view->nodes, [&](const auto& node) {
    return node.first != old_node && !node.second.record.is_retired;
  });
  if (view->placements.empty() && remaining_count < kCopiesPerShard) {
    co_return MakeError(ErrorCode::kConflict,
                        "the shards are not placed yet, and only {} nodes would remain without {}",
                        remaining_count, old_node);
  }
  OperationRecord operation{
      .type = OperationType::kReplaceNode, .source_node = old_node, .target_node = new_node};
  for (const auto& [name, report] :
       co_await FetchNodeReports(loop.runtime, *view, loop.GetNodeCredentials())) {
    if (report) continue;
    if (name == new_node) {
      co_return MakeError(ErrorCode::kUnavailable, "node {} is down: {}", name, report.error());
    }
    operation.excluded_nodes.push_back(name);
  }
  CO_RETURN_IF_ERROR(CheckReplacement(*loop.cluster.view(), operation));
  co_return co_await StoreOperation(loop, std::move(operation));
}

Task<Result<OperationRecord>> RequestFailover(NodeLoop& loop, ShardId shard,
                                              std::optional<std::string> target_node) {
  const auto view = loop.cluster.view();
  if (target_node) CO_RETURN_IF_ERROR(CheckNodeExists(*view, *target_node));
  for (const Member& member : ListFailoverCandidates(*view, view->shards.at(shard).record)) {
    if (target_node && member.node != *target_node) continue;
    if (co_await WaitForSuccessor(loop, view->nodes.at(member.node).record, member)) {
      co_return co_await StoreOperation(
          loop, {.type = OperationType::kFailover, .shard = shard, .target_node = member.node});
    }
  }
  co_return MakeError(ErrorCode::kUnavailable, "shard {} has no serving replica{}", shard,
                      target_node ? " on node " + *target_node : "");
}

Task<Status> CancelOperation(NodeLoop& loop, OperationId id) {
  for (int attempt = 1;; ++attempt) {
    const auto operation = co_await FetchRecord<OperationRecord>(*loop.metadata, id);
    if (!operation && operation.error().code == ErrorCode::kNotFound)
      co_return MakeError(ErrorCode::kNotFound, "there is no operation {}", id);
    CO_RETURN_IF_ERROR(operation);
    CO_ASSIGN_OR_RETURN(PlanStep step, PlanCancellation({.view = *loop.cluster.view(),
                                                         .now = loop.runtime.GetUnixTime()},
                                                        *operation));
    const auto revision = co_await loop.metadata->Commit(std::move(step.transaction));
    if (revision) co_return {};
    if (revision.error().code != ErrorCode::kConflict || attempt == kMaxCancellationAttempts)
      co_return std::unexpected(revision.error());
  }
}

}  // namespace pinkv
