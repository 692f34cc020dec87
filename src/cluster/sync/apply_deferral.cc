#include "cluster/sync/apply_deferral.h"

#include <algorithm>

#include "base/logging.h"
#include "cluster/membership/timeouts.h"
#include "storage/retention/disk_space_manager.h"
#include "storage/store/unapplied_ownership.h"

namespace pinkv {
namespace {

constexpr Duration kPollInterval = 500ms;
// A copy defers only after this long without a request for its indexes. The second value applies
// once a request has ended a deferral, so that an occasional reader rarely meets a backlog.
constexpr Duration kMinIdleTime = 1s;
constexpr Duration kMinIdleTimeAfterInterruption = 1min;
// The removal of the copy follows the end of the sync within this time.
constexpr Duration kResumptionDelay = 1s;
// The backlog is bounded by this fraction of the other files, which bounds a replay and a restart.
constexpr uint64_t kMaxBacklogDivisor = 4;
// The reserve covers the flush of the backlog. The rest is a margin for the node's other copies.
constexpr uint64_t kMinFreeToReserveRatio = 2;

const ShardRecord* FindShard(const ClusterView& view, ShardId shard) {
  const auto entry = view.shards.find(shard);
  return entry == view.shards.end() ? nullptr : &entry->second.record;
}

uint64_t CountBacklogBytes(const Store& store) {
  return store.commit_address() - store.applied().address;
}

bool HasRoomForBacklog(const CopyContext& context) {
  Store& store = context.store;
  const uint64_t max_backlog_bytes =
      std::max(kMaxUnappliedBytes, store.context().files.GetDiskBytes() / (kMaxBacklogDivisor + 1));
  const uint64_t min_free_bytes = kMinFreeToReserveRatio * store.ComputeDiskReserve();
  return CountBacklogBytes(store) <= max_backlog_bytes &&
         store.context().disk_space->GetSpace().free_bytes >= min_free_bytes &&
         !context.cluster.view()->HasNodeFlag(context.self.node, &NodeRecord::is_disk_full);
}

// Whether the voter `copy` is being replaced by a running sync from another source, and a placed
// replica could succeed the primary.
bool IsReplacementUnderway(const ClusterView& view, ShardId shard, CopyId copy) {
  const ShardRecord* record = FindShard(view, shard);
  const Member* self = record != nullptr ? record->FindMember(copy) : nullptr;
  if (self == nullptr || !self->is_voter || copy == record->primary ||
      !view.placements.contains(shard)) {
    return false;
  }
  const PlacementRecord& placement = view.placements.at(shard).record;
  const auto& request = placement.primary_request;
  if (placement.HasNode(self->node) ||
      (request && request->epoch == record->epoch && request->node == self->node)) {
    return false;
  }
  const auto is_up = [&](const std::string& node) {
    return !view.HasNodeFlag(node, &NodeRecord::is_down);
  };
  const auto can_succeed_primary = [&](const Member& member) {
    return member.is_voter && member.copy != record->primary && placement.HasNode(member.node) &&
           is_up(member.node);
  };
  const auto is_running_sync = [&](const auto& entry) {
    const OperationRecord& sync = entry.second.record;
    return sync.type == OperationType::kSync && sync.shard == shard &&
           sync.state == OperationState::kRunning && is_up(sync.target_node) &&
           !sync.source_node.empty();
  };
  const auto is_own_upload = [&](const auto& entry) {
    return is_running_sync(entry) && entry.second.record.source_node == self->node;
  };
  return std::ranges::any_of(record->members, can_succeed_primary) &&
         std::ranges::any_of(view.operations, is_running_sync) &&
         std::ranges::none_of(view.operations, is_own_upload);
}

// The members' log leases show a failed receiver or replica long before etcd does.
bool IsReplaced(const CopyContext& context) {
  const ClusterView& view = *context.cluster.view();
  const auto is_lagging = [&](const LogLease& lease) {
    return view.placements.at(context.shard).record.HasNode(lease.holder) &&
           lease.address + kMaxUnappliedBytes < context.store.commit_address();
  };
  return IsReplacementUnderway(view, context.shard, context.self.copy) &&
         std::ranges::none_of(context.store.leases().GetLogLeases(), is_lagging);
}

// With the active epoch applied and no later one in its log, the copy is no candidate, and none of
// its replies as an earlier primary is pending. A primary stops writing after a failed clock check.
bool CanBeginDeferral(const CopyContext& context) {
  const Store& store = context.store;
  const ClusterView& view = *context.cluster.view();
  return IsReplaced(context) && store.state() == StoreState::kComplete && !store.failure() &&
         !store.is_writing() && FindShard(view, context.shard)->primary != context.self.copy &&
         store.applied().epoch == FindShard(view, context.shard)->epoch &&
         store.applied().epoch == store.log().end().epoch &&
         CountBacklogBytes(store) <= kMaxUnappliedBytes;
}

// Returns when the deferral has ended or has to. The copy's port routes by the applied ownership.
Task<> SuperviseDeferral(CopyContext& context, UnappliedOwnership& ownership) {
  Runtime& runtime = context.runtime;
  MonotonicTime deadline = runtime.Now() + kResumptionDelay;
  while (context.store.is_apply_deferred() && runtime.Now() < deadline &&
         HasRoomForBacklog(context) && ownership.FindOwnedSlots(context.store) == nullptr) {
    co_await runtime.Sleep(kPollInterval);
    const ShardRecord* record = FindShard(*context.cluster.view(), context.shard);
    const bool is_removed = record == nullptr || record->FindMember(context.self.copy) == nullptr;
    if (is_removed || IsReplaced(context)) deadline = runtime.Now() + kResumptionDelay;
  }
}

}  // namespace

Task<> DeferApplyWhileReplaced(CopyContext& context) {
  Runtime& runtime = context.runtime;
  Store& store = context.store;
  uint64_t request_count = store.apply_request_count();
  MonotonicTime request_time = runtime.Now();
  Duration min_idle_time = kMinIdleTime;
  UnappliedOwnership ownership;
  while (true) {
    co_await context.cluster.changed().WaitFor(kPollInterval);
    if (std::exchange(request_count, store.apply_request_count()) != store.apply_request_count()) {
      request_time = runtime.Now();
    }
    if (runtime.Now() - request_time < min_idle_time || !CanBeginDeferral(context) ||
        !HasRoomForBacklog(context) || ownership.FindOwnedSlots(store) != nullptr) {
      continue;
    }
    LogInfo("{}: is being replaced, and applies no log after address {}", context.GetName(),
            store.applied().address);
    store.DeferApply();
    runtime.ReachProbe("replication.apply_deferred");
    co_await SuperviseDeferral(context, ownership);
    min_idle_time = store.is_apply_deferred() ? kMinIdleTime : kMinIdleTimeAfterInterruption;
    LogInfo("{}: applies its log again from address {}", context.GetName(),
            store.applied().address);
    store.RequestApply();
    runtime.ReachProbe("replication.apply_resumed");
  }
}

}  // namespace pinkv
