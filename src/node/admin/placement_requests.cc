#include "node/admin/placement_requests.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "base/serialization.h"
#include "cluster/placement/reconciler.h"
#include "cluster/placement/resharding.h"
#include "cluster/placement/resize.h"
#include "node/admin/admin_client.h"
#include "node/admin/operation_requests.h"
#include "storage/store/manifest.h"

namespace pinkv {
namespace {

// A new primary, or one whose slots have changed, has a measurement by then.
constexpr Duration kMaxMeasurementDelay = 3 * SlotLoadMeter::kInterval;
constexpr double kMinSignificantLoad = 500;
// A load that has fallen below this fraction of its mean, such as a bulk load, no longer counts.
constexpr double kEndedLoadFraction = 0.25;
constexpr size_t kMaxConcurrentMeasurements = 512;
// It spans a failover, and is shorter than the timeout of the command line.
constexpr Duration kSlotLoadTimeout = 10s;
constexpr Duration kSlotLoadRetryDelay = 100ms;

double SumElements(const std::vector<double>& loads) {
  return std::reduce(loads.begin(), loads.end());
}

std::optional<Member> FindPrimary(const ClusterView& view, ShardId id) {
  if (!view.shards.contains(id)) return std::nullopt;
  const ShardRecord& shard = view.shards.at(id).record;
  const Member* primary = shard.FindMember(shard.primary);
  return primary != nullptr ? std::optional(*primary) : std::nullopt;
}

Task<Result<std::string>> FailWhenPrimaryChanges(NodeLoop& loop, ShardId shard, Member primary) {
  while (FindPrimary(*loop.cluster.view(), shard) == primary)
    co_await loop.cluster.changed().Wait();
  co_return MakeError(ErrorCode::kUnavailable, "its primary left {}", primary.node);
}

Task<Result<std::string>> SampleCurrentPrimary(NodeLoop& loop, ShardId shard, Duration timeout) {
  const std::optional<Member> primary = FindPrimary(*loop.cluster.view(), shard);
  if (!primary) co_return MakeError(ErrorCode::kUnavailable, "it has no primary");
  co_return co_await Race(loop.runtime,
                          CallAdminCommand(loop.runtime, primary->GetClientEndpoint(),
                                           {"slot-load", fmt::format("{:016x}", primary->copy)},
                                           timeout, loop.GetNodeCredentials()),
                          FailWhenPrimaryChanges(loop, shard, *primary));
}

// If the primary fails, its successor is sampled.
Task<Result<std::vector<SlotLoad>>> FetchShardLoads(NodeLoop& loop, ShardId shard) {
  const MonotonicTime deadline = loop.runtime.Now() + kSlotLoadTimeout;
  while (true) {
    const auto reply = co_await SampleCurrentPrimary(loop, shard, deadline - loop.runtime.Now());
    if (reply) {
      CO_ASSIGN_OR_RETURN(auto loads, Decode<std::vector<SlotLoad>>(*reply));
      const ClusterView& view = *loop.cluster.view();
      std::erase_if(loads, [&](const SlotLoad& load) {
        return load.slot.value >= kSlotCount || view.FindSlotOwner(load.slot) != shard;
      });
      // Version 0.4 reports its writes, which cannot be compared with a load.
      if (!view.IsFormatLevel5Enabled()) {
        for (SlotLoad& load : loads) load.load = 0;
      }
      co_return loads;
    }
    co_await loop.runtime.Sleep(kSlotLoadRetryDelay);
    if (loop.runtime.Now() + SlotLoadMeter::kInterval >= deadline) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot measure shard {}: {}", shard,
                          reply.error());
    }
  }
}

struct Measurement {
  ShardLoads loads;
  Status status;  // Why one of the absent shards could not be measured.
};

Task<Measurement> MeasureShards(NodeLoop& loop, std::set<ShardId> shards) {
  Measurement measurement;
  auto next_shard = shards.begin();
  const auto measure_shard = [&](size_t /*index*/) -> Task<Status> {
    const ShardId shard = *next_shard++;
    auto loads = co_await FetchShardLoads(loop, shard);
    if (loads) {
      measurement.loads[shard] = std::move(*loads);
    } else if (measurement.status) {
      measurement.status = std::unexpected(loads.error());
    }
    co_return {};
  };
  (void)co_await RunConcurrently(loop.runtime, shards.size(), kMaxConcurrentMeasurements,
                                 measure_shard);
  co_return measurement;
}

Task<Status> WaitUntilCheckpointLacksSpace(Runtime& runtime, const Store& store) {
  while (!store.is_checkpoint_out_of_space()) co_await runtime.Sleep(kSlotLoadRetryDelay);
  LogWarning("slot sizes come from an outdated checkpoint, because the disk is full");
  co_return {};
}

// The sizes come from the checkpoint, in which slots that were imported since would weigh nothing.
// A full disk keeps the old checkpoint, because moving slots may be the only way to free space.
Task<Status> CheckpointImportedSlots(Runtime& runtime, Store& store) {
  if (store.state() != StoreState::kComplete) co_return {};
  CO_ASSIGN_OR_RETURN(const CheckpointParts parts,
                      SplitCheckpoint(store.leases().current_checkpoint(), store.context().hasher));
  if (parts.metadata.migration_state == store.migration_state()) co_return {};
  co_return co_await Race(runtime, store.WaitForCheckpoint(store.applied().address),
                          WaitUntilCheckpointLacksSpace(runtime, store));
}

Status CheckRequest(const ClusterView& view, const ReshardingRequest& request) {
  if (view.shards.empty()) return MakeError(ErrorCode::kNotFound, "the cluster has no shards");
  if (request.type == OperationType::kResize && !view.IsFormatLevel5Enabled()) {
    return MakeError(ErrorCode::kConflict,
                     "a resize requires version 0.5 on every node; see the condition "
                     "upgrade_incomplete");
  }
  for (const std::string& node : request.drained_nodes)
    RETURN_IF_ERROR(CheckNodeExists(view, node));
  return CheckReshardingAllowed(view, {.type = request.type, .shard = request.removed_shard});
}

bool HasSameTarget(const ClusterView& view, const OperationRecord& operation,
                   const ReshardingRequest& request) {
  if (operation.type != request.type) return false;
  if (request.type != OperationType::kResize) return operation.shard == request.removed_shard;
  return CountShardsAfterResize(view, operation) == request.shard_count &&
         operation.drained_nodes == request.drained_nodes;
}

}  // namespace

Task<Result<std::string>> MeasureSlotLoads(Runtime& runtime, const ServedCopy& copy) {
  CO_RETURN_IF_ERROR(co_await WithTimeout(runtime, kSlotLoadTimeout,
                                          CheckpointImportedSlots(runtime, copy.store)));
  const SlotLoadMeter& meter = copy.slot_loads;
  const MonotonicTime deadline = runtime.Now() + kMaxMeasurementDelay;
  while (!copy.store.owned_slots().empty() && runtime.Now() < deadline &&
         (meter.interval_count() == 0 || meter.slots() != copy.store.owned_slots())) {
    co_await runtime.Sleep(kSlotLoadRetryDelay);
  }
  // The last interval then lies after the request, and shows whether the load has ended.
  if (SumElements(meter.ComputeMeanLoads()) >= kMinSignificantLoad) {
    co_await runtime.Sleep(2 * SlotLoadMeter::kInterval);
  }
  const std::vector<uint64_t> slot_bytes =
      co_await MeasureSlotBytes(runtime, copy.store.leases().current_checkpoint().files);
  std::vector<double> slot_loads = meter.ComputeMeanLoads();
  if (std::vector<double> last_loads = meter.ComputeMeanLoads(1);
      SumElements(last_loads) < kEndedLoadFraction * SumElements(slot_loads)) {
    slot_loads = std::move(last_loads);
  }
  std::vector<SlotLoad> loads;
  // Most slots may have a load below 1, so each passes its fraction on to the next.
  double fraction = 0;
  for (const SlotId slot : copy.store.owned_slots().ToVector()) {
    double load = 0;
    fraction = std::modf(fraction + slot_loads[slot.value], &load);
    loads.push_back({slot, slot_bytes[slot.value], static_cast<uint64_t>(load)});
  }
  co_return Encode(loads);
}

Task<ShardLoads> MeasureAvailableShards(NodeLoop& loop, std::set<ShardId> shards) {
  co_return (co_await MeasureShards(loop, std::move(shards))).loads;
}

Task<Result<OperationRecord>> PrepareResharding(NodeLoop& loop, ReshardingRequest request) {
  CO_RETURN_IF_ERROR(CheckRequest(*loop.cluster.view(), request));
  std::set<ShardId> shards;
  for (const auto& [id, shard] : loop.cluster.view()->shards) shards.insert(id);
  Measurement measurement = co_await MeasureShards(loop, std::move(shards));
  // A shard that was removed meanwhile does not matter.
  const auto is_measured = [&](const auto& entry) {
    return measurement.loads.contains(entry.first);
  };
  if (!std::ranges::all_of(loop.cluster.view()->shards, is_measured)) {
    CO_RETURN_IF_ERROR(measurement.status);
  }
  const NodeReports reports =
      co_await FetchNodeReports(loop.runtime, *loop.cluster.view(), loop.GetNodeCredentials());
  const ClusterView& view = *loop.cluster.view();
  CO_RETURN_IF_ERROR(CheckRequest(view, request));
  OperationRecord operation{.type = request.type,
                            .shard = request.removed_shard,
                            .excluded_nodes = ListUnreachableNodes(reports),
                            .drained_nodes = request.drained_nodes};
  if (request.type == OperationType::kResize) {
    CO_RETURN_IF_ERROR(SetResizeTarget(view, measurement.loads, request.shard_count, operation));
  }
  co_return AddFirstPlan(view, std::move(measurement.loads), std::move(operation));
}

Task<Result<OperationRecord>> RequestResharding(NodeLoop& loop, ReshardingRequest request) {
  for (const auto& [id, operation] : loop.cluster.view()->operations) {
    if (!operation.record.IsFinished() &&
        HasSameTarget(*loop.cluster.view(), operation.record, request)) {
      co_return operation.record;
    }
  }
  CO_ASSIGN_OR_RETURN(auto operation, co_await PrepareResharding(loop, std::move(request)));
  co_return co_await StoreOperation(loop, std::move(operation));
}

Task<Status> SetBalancerPaused(MetadataStore& metadata, bool is_paused) {
  while (true) {
    CO_ASSIGN_OR_RETURN(auto cluster, co_await FetchRecordByKey<ClusterRecord>(
                                          metadata, GetRecordKey(ClusterRecord{})));
    if (std::exchange(cluster.record.is_balancer_paused, is_paused) == is_paused) co_return {};
    // Version 0.4 would drop the field.
    if (cluster.record.min_format_level < kVersion05FormatLevel) {
      co_return MakeError(ErrorCode::kConflict,
                          "the balancer starts, and can be paused, once every node runs version "
                          "0.5; see the condition upgrade_incomplete");
    }
    const auto revision = co_await SwapRecord(metadata, cluster.record, cluster.revision);
    if (revision) co_return {};
    if (revision.error().code != ErrorCode::kConflict) CO_RETURN_IF_ERROR(revision);
  }
}

}  // namespace pinkv
