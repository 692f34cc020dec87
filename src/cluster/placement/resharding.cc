#include "cluster/placement/resharding.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "cluster/placement/copy_balance.h"
#include "cluster/placement/hot_shard_relief.h"
#include "cluster/placement/initialization.h"
#include "cluster/placement/node_selection.h"
#include "cluster/placement/reconciler.h"
#include "cluster/placement/resize.h"
#include "cluster/placement/slot_moves.h"

namespace pinkv {
namespace {

// A move to an unreachable node is not done: the reconciler reverses it, or a repair redirects it.
bool IsCopyMoveDone(const ClusterView& view, const OperationRecord& operation,
                    const CopyMove& move) {
  if (!move.is_started) return false;
  if (!view.shards.contains(move.shard) || !view.placements.contains(move.shard)) return true;
  return HasShardConverged(view, operation, move.shard) &&
         (view.shards.at(move.shard).record.HasVoterOn(move.target_node) ||
          !view.placements.at(move.shard).record.HasNode(move.target_node));
}

// Fails if the operator has cancelled one of the operation's children, or one has failed.
Status CheckChildren(const ClusterView& view, const OperationRecord& operation) {
  const auto make_error = [](const OperationRecord& child) {
    return MakeError(ErrorCode::kAborted, "{} {} ended as {}: {}", GetName(child.type), child.id,
                     GetName(child.state), child.detail);
  };
  const std::set<ShardId> leaving_shards = ListLeavingShards(view);
  for (const SlotMove& move : operation.slot_moves) {
    const OperationRecord* migration = FindMigration(view, move);
    if (migration != nullptr && migration->state > OperationState::kSucceeded &&
        !HasLostTarget(view, move, leaving_shards)) {
      return make_error(*migration);
    }
  }
  for (const auto& [id, child] : view.operations) {
    if (child.record.parent == operation.id && child.record.type != OperationType::kMigration &&
        child.record.state > OperationState::kSucceeded) {
      return make_error(child.record);
    }
  }
  return {};
}

bool AreMovesDone(const ClusterView& view, const OperationRecord& operation) {
  const auto has_succeeded = [&](const SlotMove& move) {
    const OperationRecord* migration = FindMigration(view, move);
    return IsMoveDone(view, move) &&
           (migration == nullptr || migration->state == OperationState::kSucceeded);
  };
  return std::ranges::all_of(operation.slot_moves, has_succeeded) &&
         std::ranges::all_of(operation.copy_moves, std::bind_front(IsCopyMoveDone, std::cref(view),
                                                                   std::cref(operation))) &&
         (!BalancesCopies(operation) || BalanceCopies(view, operation, 1).empty());
}

// Concurrent requests can each pass CheckReshardingAllowed. Then only the oldest one runs.
std::optional<PlanStep> PlanReshardingStart(const PlanInputs& inputs,
                                            const Versioned<OperationRecord>& operation) {
  const OperationRecord& record = operation.record;
  for (const auto& [id, other] : inputs.view.operations) {
    if (id < record.id && !other.record.IsFinished() &&
        record.type == OperationType::kRemoveShard && other.record.type == record.type &&
        other.record.shard == record.shard) {
      return std::nullopt;
    }
  }
  if (const Status status = CheckReshardingAllowed(inputs.view, record); !status) {
    return PlanOperationEnd(operation, inputs.now, OperationState::kFailed, status.error().message);
  }
  return PlanOperationStart(operation);
}

// A suffix for the detail of the operation that waits for the migration or sync `transfer`.
std::string DescribeTransfer(const OperationRecord& transfer) {
  const std::string name =
      transfer.type == OperationType::kSync
          ? fmt::format("; sync of shard {} to {}", transfer.shard, transfer.target_node)
          : fmt::format("; migration {}", transfer.id);
  return transfer.detail.empty() ? name : name + ": " + transfer.detail;
}

}  // namespace

std::optional<PlanStep> PlanShardAddition(const PlanInputs& inputs,
                                          Versioned<OperationRecord> operation) {
  const ClusterView& view = inputs.view;
  ShardId& shard = operation.record.shard;
  if (operation.record.state == OperationState::kRunning) {
    if (!IsShardSettled(view, shard) && !view.IsShardRemoved(shard)) return std::nullopt;
    return PlanOperationEnd(operation, inputs.now, OperationState::kSucceeded,
                            fmt::format("shard {} has no slots yet", shard));
  }
  if (!view.cluster || view.cluster->created_shard_count < view.cluster->initial_shard_count)
    return std::nullopt;
  NodeSelector selector(view, operation.record.excluded_nodes);
  if (selector.candidate_count() < kCopiesPerShard || view.shards.size() >= kMaxShardCount) {
    return PlanOperationEnd(
        operation, inputs.now, OperationState::kFailed,
        fmt::format(
            "a new shard requires {} available nodes and fewer than {} shards; there are {} and {}",
            kCopiesPerShard, kMaxShardCount, selector.candidate_count(), view.shards.size()));
  }
  shard = GetNextShardId(view);
  PlanStep step = PlanOperationStart(operation);
  // Without this condition, a delayed step could create a shard that was added and removed since.
  RequireUnchanged(step.transaction,
                   Versioned<ClusterRecord>{*view.cluster, view.cluster_revision});
  AddShardCreation(step.transaction, PlaceShards(selector, {&shard, 1}).front());
  return step;
}

std::optional<PlanStep> PlanResharding(const PlanInputs& inputs,
                                       const Versioned<OperationRecord>& operation) {
  const ClusterView& view = inputs.view;
  const OperationRecord& record = operation.record;
  if (record.type == OperationType::kRemoveShard && view.IsShardRemoved(record.shard)) {
    return PlanOperationEnd(operation, inputs.now, OperationState::kSucceeded);
  }
  if (record.state == OperationState::kQueued) return PlanReshardingStart(inputs, operation);
  if (const Status status = CheckChildren(view, record); !status) {
    return PlanOperationEnd(operation, inputs.now, OperationState::kFailed, status.error().message);
  }
  if (record.type == OperationType::kRemoveShard) return std::nullopt;
  const bool are_moves_done = AreMovesDone(view, record);
  if (record.type == OperationType::kResize) {
    if (auto step = PlanResizeStep(inputs, operation, are_moves_done)) return step;
    if (!are_moves_done || !IsResizeTargetReached(view, record)) return std::nullopt;
  }
  if (are_moves_done) return PlanOperationEnd(operation, inputs.now, OperationState::kSucceeded);
  if (record.type == OperationType::kRelieveShard) return PlanReliefAbort(inputs, operation);
  return std::nullopt;
}

Status CheckReshardingAllowed(const ClusterView& view, const OperationRecord& operation) {
  using enum OperationType;
  if (operation.type == kRelieveShard || operation.parent != OperationId{}) return {};
  std::set<ShardId> removed_shards(operation.removed_shards.begin(),
                                   operation.removed_shards.end());
  if (operation.type == kRemoveShard) removed_shards.insert(operation.shard);
  for (const auto& [id, entry] : view.operations) {
    const OperationRecord& other = entry.record;
    if ((operation.id != OperationId{} && id >= operation.id) || other.IsFinished() ||
        !HasMovePlan(other.type) || other.type == kRelieveShard) {
      continue;
    }
    if (other.type == kResize || operation.type == kResize ||
        (other.type == kRebalance && operation.type == kRebalance)) {
      return MakeError(ErrorCode::kConflict,
                       "operation {} ({}) is still moving slots; wait for it or cancel it", id,
                       GetName(other.type));
    }
    if (other.type == kRemoveShard) removed_shards.insert(other.shard);
  }
  const auto is_removed = [&](const auto& entry) { return removed_shards.contains(entry.first); };
  if (removed_shards.empty() || !std::ranges::all_of(view.shards, is_removed)) return {};
  return MakeError(ErrorCode::kConflict, "shard {} is the last shard that would remain",
                   operation.type == kRemoveShard ? operation.shard : *removed_shards.begin());
}

void SumMoveProgress(const ClusterView& view, OperationRecord& operation) {
  size_t done_count = 0;
  operation.bytes_done = 0;
  std::string delay;
  const auto count_move = [&](const auto& move, bool is_done, const OperationRecord* transfer) {
    if (is_done) {
      ++done_count;
      operation.bytes_done += move.bytes;
    } else if (transfer != nullptr) {
      operation.bytes_done += std::min(move.bytes, transfer->bytes_done);
      if (!transfer->detail.empty()) delay = DescribeTransfer(*transfer);
    }
  };
  std::map<ShardId, const OperationRecord*> syncs;
  for (const auto& [id, other] : view.operations) {
    if (other.record.type != OperationType::kSync || other.record.IsFinished()) continue;
    syncs[other.record.shard] = &other.record;
  }
  for (const SlotMove& move : operation.slot_moves) {
    // A move that has not started waits for the sync of its target, if that has one.
    const OperationRecord* sync = syncs[move.target];
    if (move.migration == OperationId{} && sync != nullptr && delay.empty()) {
      delay = DescribeTransfer(*sync);
    }
    count_move(move, IsMoveDone(view, move), FindMigration(view, move));
  }
  for (const CopyMove& move : operation.copy_moves) {
    count_move(move, IsCopyMoveDone(view, operation, move),
               move.is_started ? syncs[move.shard] : nullptr);
  }
  operation.detail = fmt::format("{} of {} moves done{}", done_count,
                                 operation.slot_moves.size() + operation.copy_moves.size(), delay);
}

}  // namespace pinkv
