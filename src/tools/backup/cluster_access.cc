#include "tools/backup/cluster_access.h"

#include <algorithm>

#include "base/slot_ranges.h"
#include "cluster/migration/messages.h"

namespace pinkv {
namespace {

constexpr Duration kCallTimeout = 5s;

bool IsTransient(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout ||
         error.code == ErrorCode::kAborted || error.code == ErrorCode::kConflict ||
         error.code == ErrorCode::kNotFound;
}

SlotSet FindRoutedSlots(const ClusterView& view, const RoutingRecord& route) {
  SlotSet routed;
  for (const SlotClaim& claim : route.claims) routed = routed | claim.slots;
  return FilterSlots(routed, [&](SlotId slot) { return view.FindSlotOwner(slot) == route.id; });
}

// Removes the finished slots from `remaining`. Returns a permanent error if there was one, and
// otherwise the last transient one.
Task<Status> RunRound(const ClusterAccess& cluster, SlotSet& remaining, size_t concurrency,
                      const ShardStep& step) {
  CO_ASSIGN_OR_RETURN(const ClusterLayout layout, co_await cluster.fetch_layout());
  Status transient_failure;
  const auto run_step = [&](size_t index) -> Task<Status> {
    const ClusterLayout::Shard& shard = layout.shards[index];
    if ((shard.slots & remaining).empty()) co_return {};
    const Result<SlotSet> finished = co_await step(shard, shard.slots & remaining);
    if (finished) {
      remaining = remaining - *finished;
      co_return {};
    }
    const Status failure =
        MakeError(finished.error().code, "shard {}: {}", shard.id, finished.error());
    if (!IsTransient(failure.error())) co_return failure;
    transient_failure = failure;
    co_return {};
  };
  CO_RETURN_IF_ERROR(
      co_await RunConcurrently(cluster.runtime, layout.shards.size(), concurrency, run_step));
  co_return transient_failure;
}

template <typename T>
Task<Result<T>> FetchWithRetry(Runtime& runtime, const std::function<Task<Result<T>>()>& fetch) {
  const MonotonicTime deadline = runtime.Now() + kShardRetryTimeout;
  while (true) {
    Result<T> result = co_await fetch();
    if (result || runtime.Now() >= deadline) co_return result;
    co_await runtime.Sleep(kShardRetryDelay);
  }
}

}  // namespace

Result<ClusterLayout> DescribeLayout(const ClusterView& view) {
  if (!view.cluster) return MakeError(ErrorCode::kUnavailable, "the cluster is not initialized");
  ClusterLayout layout{.cluster_id = view.cluster->cluster_id,
                       .hash_seed = view.cluster->hash_seed};
  for (const auto& [id, route] : view.routes) {
    const auto entry = view.shards.find(id);
    if (entry == view.shards.end()) continue;
    const ShardRecord& record = entry->second.record;
    const Member* primary = record.FindMember(record.primary);
    if (primary == nullptr) continue;
    ClusterLayout::Shard shard{
        id, FindRoutedSlots(view, route.record), {primary->GetPeerAddress()}};
    for (const Member& member : record.members) {
      if (member.is_voter && &member != primary) shard.voters.push_back(member.GetPeerAddress());
    }
    layout.shards.push_back(std::move(shard));
  }
  return layout;
}

Result<RecoveryEpochs> CollectRecoveryEpochs(const ClusterView& view) {
  if (!view.cluster) return MakeError(ErrorCode::kUnavailable, "the cluster is not initialized");
  RecoveryEpochs epochs;
  for (const auto& [id, epoch] : view.cluster->removed_recoveries) epochs[id] = epoch;
  for (const auto& [id, shard] : view.shards) {
    if (shard.record.recovery_epoch != Epoch{}) epochs[id] = shard.record.recovery_epoch;
  }
  return epochs;
}

Task<Result<ClusterLayout>> FetchLayoutWithRetry(const ClusterAccess& cluster) {
  return FetchWithRetry(cluster.runtime, cluster.fetch_layout);
}

Task<Result<RecoveryEpochs>> FetchRecoveryEpochsWithRetry(const ClusterAccess& cluster) {
  return FetchWithRetry(cluster.runtime, cluster.fetch_recovery_epochs);
}

Task<Result<LogAddress>> FetchBackupCut(PeerNetwork& network, const ClusterLayout::Shard& shard) {
  return network.Call<LogAddress>(shard.voters.front(), PeerService::kMigration,
                                  MigrationRequest(BackupCutRequest{}), kCallTimeout);
}

PeerAddress SelectBackupSource(const ClusterLayout::Shard& shard, CopyId preferred,
                               size_t failure_count) {
  std::vector<PeerAddress> sources(shard.voters.rbegin(), shard.voters.rend());
  std::ranges::rotate(sources, std::ranges::find(sources, preferred, &PeerAddress::copy));
  return sources[failure_count / 2 % sources.size()];
}

Result<LocalPeer> OpenLocalPeer(const ClusterAccess& cluster, uint64_t cluster_id) {
  ASSIGN_OR_RETURN(auto listener, cluster.runtime.network().Listen({cluster.host, 0}));
  const PeerAddress address{CopyId{cluster.runtime.GetRandom()}, {cluster.host, listener->port()}};
  return LocalPeer{address,
                   std::make_unique<PeerNetwork>(cluster.runtime, std::move(listener), cluster_id,
                                                 address.copy, cluster.security)};
}

Task<Status> ProcessSlotsByOwner(const ClusterAccess& cluster, SlotSet slots, size_t concurrency,
                                 ShardStep step, std::function<uint64_t()> count_advances) {
  std::optional<MonotonicTime> deadline;
  uint64_t advance_count = 0;
  while (true) {
    const size_t previous_count = slots.size();
    const Status status = co_await RunRound(cluster, slots, concurrency, step);
    if (slots.empty() || (!status && !IsTransient(status.error()))) co_return status;
    const uint64_t previous_advance_count = advance_count;
    if (count_advances) advance_count = count_advances();
    if (!deadline || advance_count > previous_advance_count || slots.size() < previous_count)
      deadline = cluster.runtime.Now() + kShardRetryTimeout;
    if (cluster.runtime.Now() >= *deadline) {
      CO_RETURN_IF_ERROR(status);
      co_return MakeError(ErrorCode::kUnavailable, "no shard serves slots {}", slots.ToString());
    }
    co_await cluster.runtime.Sleep(kShardRetryDelay);
  }
}

Task<Status> ProcessShardsIndependently(const ClusterAccess& cluster, SlotSet slots,
                                        size_t concurrency, ShardStep step,
                                        std::function<uint64_t()> count_advances,
                                        std::function<Task<>()> prepare_cancellation) {
  Runtime& runtime = cluster.runtime;
  std::vector<SlotSet> groups;
  const ClusterLayout layout = (co_await cluster.fetch_layout()).value_or(ClusterLayout{});
  for (const ClusterLayout::Shard& shard : layout.shards) {
    if (SlotSet group = shard.slots & slots; !group.empty()) groups.push_back(std::move(group));
    slots = slots - shard.slots;
  }
  if (!slots.empty()) groups.push_back(std::move(slots));

  // After a migration, two groups may have slots in one shard.
  std::map<ShardId, Semaphore> shard_mutexes;
  const auto run_step = [&](ClusterLayout::Shard shard, SlotSet group) -> Task<Result<SlotSet>> {
    Semaphore& mutex = shard_mutexes.try_emplace(shard.id, runtime, 1).first->second;
    const Semaphore::Permit permit = co_await mutex.Acquire();
    co_return co_await step(std::move(shard), std::move(group));
  };
  Status first_failure;
  const auto process_group = [&](size_t index) -> Task<Status> {
    const Status status =
        co_await ProcessSlotsByOwner(cluster, groups[index], 1, run_step, count_advances);
    if (status) co_return {};
    if (first_failure) first_failure = status;
    if (prepare_cancellation) co_await prepare_cancellation();
    co_return first_failure;
  };
  co_return co_await RunConcurrently(runtime, groups.size(), concurrency, process_group);
}

}  // namespace pinkv
