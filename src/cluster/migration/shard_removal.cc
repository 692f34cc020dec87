#include "cluster/migration/shard_removal.h"

#include "base/logging.h"
#include "cluster/subscription/log_cursor.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 200ms;

const Versioned<OperationRecord>* FindRemoval(const ClusterView& view, ShardId shard) {
  for (const auto& [id, operation] : view.operations) {
    const OperationRecord& record = operation.record;
    if (record.type == OperationType::kRemoveShard && record.shard == shard && !record.IsFinished())
      return &operation;
  }
  return nullptr;
}

// A cancellation or a new epoch fences a write whose outcome is unknown.
// `empty_address` is an address from which the shard has had no slot.
Task<Status> DeleteShardIfEmpty(OwnershipLog& log, std::optional<LogAddress>& empty_address) {
  CopyContext& context = log.context();
  const auto view = context.cluster.view();
  const Versioned<OperationRecord>* removal = FindRemoval(*view, context.shard);
  const auto shard = view->shards.find(context.shard);
  const Ownership& ownership = log.pending();
  // The planner fails a queued removal if the older ones leave no other shard.
  if (removal == nullptr || removal->record.state != OperationState::kRunning ||
      shard == view->shards.end() || !view->cluster ||
      shard->second.record.reserved_epoch != context.store.log().end().epoch ||
      !ownership.owned_slots.empty() || ownership.state.incoming ||
      !ownership.state.handoffs.empty()) {
    empty_address.reset();
    co_return {};
  }
  // The archive needs the last handoff, and the writes before it.
  if (!empty_address) empty_address = context.store.GetPendingEnd();
  if (IsLogAwaitedBefore(context.store, *empty_address)) co_return {};
  CO_RETURN_IF_ERROR(co_await log.WaitForCommit());
  OperationRecord operation = removal->record;
  operation.state = OperationState::kSucceeded;
  operation.bytes_done = operation.bytes_total;
  operation.finished_at = context.runtime.GetUnixTime();
  ClusterRecord cluster = *view->cluster;
  cluster.removed_shards.push_back(context.shard);
  if (const Epoch epoch = shard->second.record.recovery_epoch; epoch != Epoch{}) {
    cluster.removed_recoveries.push_back({context.shard, epoch});
  }
  MetadataTransaction transaction{
      .writes = {{MakeRecordKey<ShardRecord>(context.shard), std::nullopt},
                 {MakeRecordKey<PlacementRecord>(context.shard), std::nullopt},
                 {MakeRecordKey<RoutingRecord>(context.shard), std::nullopt}}};
  RequireUnchanged(transaction, shard->second);
  AddSwap(transaction, operation, removal->revision);
  AddSwap(transaction, cluster, view->cluster_revision);
  CO_RETURN_IF_ERROR(co_await context.metadata.Commit(std::move(transaction)));
  co_return {};
}

}  // namespace

Task<> RunShardRemoval(OwnershipLog& log) {
  CopyContext& context = log.context();
  std::optional<LogAddress> empty_address;
  while (FindRemoval(*context.cluster.view(), context.shard) != nullptr ||
         context.cluster.view()->IsShardRemoved(context.shard)) {
    if (const Status status = co_await DeleteShardIfEmpty(log, empty_address); !status) {
      LogWarning("{}: cannot remove the shard yet: {}", context.GetName(), status.error());
    }
    co_await context.runtime.Sleep(kRetryDelay);
  }
}

}  // namespace pinkv
