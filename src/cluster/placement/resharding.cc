#include "cluster/placement/resharding.h"

#include <algorithm>
#include <set>

#include "cluster/placement/copy_moves.h"
#include "cluster/placement/initialization.h"
#include "cluster/placement/node_selection.h"

namespace pinkv {
namespace {

// The parent and the operation counter are written with them.
constexpr size_t kMaxMigrationsPerStep = MetadataTransaction::kMaxOperations - 2;

// Null before the move starts, and after its finished migration was deleted.
const OperationRecord* FindMigration(const ClusterView& view, const SlotMove& move) {
  const auto entry = view.operations.find(move.migration);
  return entry == view.operations.end() ? nullptr : &entry->second.record;
}

bool IsMoveDone(const ClusterView& view, const SlotMove& move) {
  const OperationRecord* migration = FindMigration(view, move);
  return migration != nullptr ? migration->IsFinished() : move.migration != OperationId{};
}

bool IsMoveDone(const ClusterView& view, const CopyMove& move) {
  return move.is_started && IsShardSettled(view, move.shard);
}

// Fails if a move was cancelled or can no longer start.
Status CheckMoves(const ClusterView& view, const OperationRecord& operation) {
  for (const SlotMove& move : operation.slot_moves) {
    const OperationRecord* migration = FindMigration(view, move);
    if (migration != nullptr && migration->state > OperationState::kSucceeded) {
      return MakeError(ErrorCode::kAborted, "migration {} ended as {}", migration->id,
                       GetName(migration->state));
    }
  }
  if (const CopyMove* move = FindImpossibleMove(view, operation.copy_moves)) {
    return MakeError(ErrorCode::kConflict,
                     "shard {} can no longer move from {} to {}; repeat the command", move->shard,
                     move->source_node, move->target_node);
  }
  return {};
}

std::optional<PlanStep> PlanMigrations(const PlanInputs& inputs,
                                       Versioned<OperationRecord> parent) {
  std::set<ShardId> busy_shards;
  for (const SlotMove& move : parent.record.slot_moves) {
    if (move.migration != OperationId{} && !IsMoveDone(inputs.view, move))
      busy_shards.insert({move.source, move.target});
  }
  Versioned<OperationCounterRecord> counter = inputs.view.operation_counter;
  PlanStep step;
  for (SlotMove& move : parent.record.slot_moves) {
    if (move.migration != OperationId{} || busy_shards.contains(move.source) ||
        busy_shards.contains(move.target))
      continue;
    busy_shards.insert({move.source, move.target});
    move.migration = {++counter.record.last_id.value};
    AddSwap(step.transaction,
            OperationRecord{.id = move.migration,
                            .type = OperationType::kMigration,
                            .shard = move.target,
                            .slots = move.slots,
                            .created_at = inputs.now,
                            .parent = parent.record.id},
            0);
    if (step.transaction.writes.size() == kMaxMigrationsPerStep) break;
  }
  if (step.transaction.writes.empty()) return std::nullopt;
  step.description = fmt::format("operation {} starts {} migrations", parent.record.id,
                                 step.transaction.writes.size());
  AddSwap(step.transaction, counter.record, counter.revision);
  AddSwap(step.transaction, parent.record, parent.revision);
  return step;
}

// Concurrent requests can each pass the check that no slots are moving. Only the oldest one runs.
std::optional<PlanStep> PlanReshardingStart(const PlanInputs& inputs,
                                            const Versioned<OperationRecord>& operation) {
  using enum OperationType;
  const OperationRecord& record = operation.record;
  for (const auto& [id, versioned] : inputs.view.operations) {
    const OperationRecord& other = versioned.record;
    if (id >= record.id || other.IsFinished() ||
        (other.type != kRebalance && other.type != kRemoveShard)) {
      continue;
    }
    if (other.type == kRemoveShard && record.type == kRemoveShard && other.shard == record.shard) {
      return std::nullopt;
    }
    return PlanOperationEnd(operation, inputs.now, OperationState::kFailed,
                            fmt::format("operation {} is moving slots; repeat the command", id));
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
  shard = {static_cast<uint32_t>(view.shards.size() + view.cluster->removed_shards.size())};
  // `pinkv recover-etcd` skips ids.
  if (!view.shards.empty()) shard = std::max(shard, ShardId{view.shards.rbegin()->first.value + 1});
  for (const ShardId removed : view.cluster->removed_shards) {
    shard = std::max(shard, ShardId{removed.value + 1});
  }
  PlanStep step = PlanOperationStart(operation);
  // Without this condition, a delayed step could create a shard that was added and removed since.
  RequireUnchanged(step.transaction,
                   Versioned<ClusterRecord>{*view.cluster, view.cluster_revision});
  AddSwap(step.transaction, ShardRecord{.id = shard}, 0);
  AddSwap(step.transaction, RoutingRecord{.id = shard}, 0);
  AddSwap(step.transaction, PlaceShards(selector, {&shard, 1}).front(), 0);
  return step;
}

std::optional<PlanStep> PlanSlotMoves(const PlanInputs& inputs,
                                      Versioned<OperationRecord> operation) {
  const OperationRecord& record = operation.record;
  if (record.type == OperationType::kRemoveShard && inputs.view.IsShardRemoved(record.shard)) {
    return PlanOperationEnd(operation, inputs.now, OperationState::kSucceeded);
  }
  if (record.state == OperationState::kQueued) return PlanReshardingStart(inputs, operation);
  if (const Status status = CheckMoves(inputs.view, record); !status) {
    return PlanOperationEnd(operation, inputs.now, OperationState::kFailed, status.error().message);
  }
  const auto is_done = [&](const auto& move) { return IsMoveDone(inputs.view, move); };
  if (!std::ranges::all_of(record.slot_moves, is_done) ||
      !std::ranges::all_of(record.copy_moves, is_done)) {
    return IsRepairActive(inputs.view) ? std::nullopt
                                       : PlanMigrations(inputs, std::move(operation));
  }
  if (record.type == OperationType::kRebalance)
    return PlanOperationEnd(operation, inputs.now, OperationState::kSucceeded);
  if (inputs.view.slot_owners &&
      std::ranges::count(*inputs.view.slot_owners, std::optional(record.shard)) > 0) {
    return PlanOperationEnd(
        operation, inputs.now, OperationState::kFailed,
        fmt::format("shard {} has received other slots; repeat the command", record.shard));
  }
  return std::nullopt;
}

void SumMoveProgress(const ClusterView& view, OperationRecord& operation) {
  size_t done_count = 0;
  operation.bytes_done = 0;
  std::string delay;
  const auto count_move = [&](const auto& move, const OperationRecord* transfer) {
    if (IsMoveDone(view, move)) {
      ++done_count;
      operation.bytes_done += move.bytes;
    } else if (transfer != nullptr) {
      operation.bytes_done += std::min(move.bytes, transfer->bytes_done);
      if (!transfer->detail.empty()) delay = DescribeTransfer(*transfer);
    }
  };
  std::map<ShardId, const OperationRecord*> syncs;
  const OperationRecord* oldest_sync = nullptr;
  for (const auto& [id, other] : view.operations) {
    if (other.record.type != OperationType::kSync || other.record.IsFinished()) continue;
    syncs[other.record.shard] = &other.record;
    if (oldest_sync == nullptr) oldest_sync = &other.record;
  }
  for (const SlotMove& move : operation.slot_moves) count_move(move, FindMigration(view, move));
  for (const CopyMove& move : operation.copy_moves)
    count_move(move, move.is_started ? syncs[move.shard] : nullptr);
  if (IsRepairActive(view)) {
    if (delay.empty() && oldest_sync != nullptr) delay = DescribeTransfer(*oldest_sync);
    delay.insert(0, "; waiting for repairs");
  }
  operation.detail = fmt::format("{} of {} moves done{}", done_count,
                                 operation.slot_moves.size() + operation.copy_moves.size(), delay);
}

}  // namespace pinkv
