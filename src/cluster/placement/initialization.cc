#include "cluster/placement/initialization.h"

#include <algorithm>
#include <vector>

#include "cluster/placement/node_selection.h"

#include "base/checksum.h"

namespace pinkv {
namespace {

// Each shard has two records, and the ClusterRecord is written with them.
constexpr uint32_t kShardsPerTransaction = (MetadataTransaction::kMaxOperations - 1) / 2;

SlotSet GetInitialSlots(uint32_t shard_index, uint32_t shard_count) {
  return {{static_cast<uint16_t>(shard_index * kSlotCount / shard_count)},
          {static_cast<uint16_t>((shard_index + 1) * kSlotCount / shard_count - 1)}};
}

PlanStep PlanShardCreation(ClusterRecord cluster, Revision cluster_revision) {
  const uint32_t first = cluster.created_shard_count;
  const uint32_t end = std::min(first + kShardsPerTransaction, cluster.initial_shard_count);
  PlanStep step{.description = fmt::format("created shards {} to {}", first, end - 1)};
  for (uint32_t index = first; index < end; ++index) {
    const SlotSet slots = GetInitialSlots(index, cluster.initial_shard_count);
    AddSwap(step.transaction, ShardRecord{.id = {index}, .initial_slots = slots}, 0);
    AddSwap(step.transaction, RoutingRecord{.id = {index}, .claims = {{.slots = slots}}}, 0);
  }
  cluster.created_shard_count = end;
  AddSwap(step.transaction, cluster, cluster_revision);
  return step;
}

// Every call computes the placements of all shards, so that the result does not depend on how they
// are divided into transactions.
std::optional<PlanStep> PlanFirstPlacements(const PlanInputs& inputs) {
  const ClusterView& view = inputs.view;
  std::vector<ShardId> shards;
  shards.reserve(view.shards.size());
  for (const auto& [shard, record] : view.shards) shards.push_back(shard);
  const auto is_placed = [&](ShardId shard) { return view.placements.contains(shard); };
  if (std::ranges::all_of(shards, is_placed)) return std::nullopt;

  const ClusterView nodes_only{.nodes = view.nodes};
  NodeSelector selector(nodes_only);
  if (view.nodes.size() < GetRequiredNodeCount(*view.cluster) ||
      selector.candidate_count() < kCopiesPerShard ||
      (view.cluster->initial_node_count == 0 && !inputs.is_node_registry_stable)) {
    return std::nullopt;
  }
  MetadataTransaction transaction;
  for (const PlacementRecord& placement : PlaceShards(selector, shards)) {
    if (!is_placed(placement.id)) AddSwap(transaction, placement, 0);
    if (transaction.writes.size() == MetadataTransaction::kMaxOperations) break;
  }
  return PlanStep{fmt::format("placed {} shards on {} nodes", transaction.writes.size(),
                              selector.candidate_count()),
                  transaction};
}

}  // namespace

Task<Result<Initialization>> InitializeCluster(Runtime& runtime, MetadataStore& metadata,
                                               uint32_t shard_count, uint32_t node_count,
                                               uint32_t min_format_level) {
  if (shard_count == 0 || shard_count > kMaxShardCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the shard count is {}, expected 1 to {}",
                        shard_count, kMaxShardCount);
  }
  ClusterRecord new_cluster{.cluster_id = runtime.GetRandom() | 1,
                            .initial_shard_count = shard_count,
                            .initial_node_count = node_count,
                            .min_format_level = min_format_level};
  while (new_cluster.hash_seed.size() < 32) {
    new_cluster.hash_seed += fmt::format("{:016x}", runtime.GetRandom());
  }
  new_cluster.hash_seed.insert(0, kSipHashSeedPrefix);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto cluster, co_await FetchRecordOr(metadata, new_cluster));
    if (cluster.record.initial_shard_count != shard_count) {
      co_return MakeError(ErrorCode::kAlreadyExists,
                          "the cluster is already initialized with {} shards, not {}",
                          cluster.record.initial_shard_count, shard_count);
    }
    if (cluster.record.created_shard_count == shard_count) {
      co_return Initialization{cluster.record, cluster.record.cluster_id == new_cluster.cluster_id};
    }
    const auto revision =
        co_await metadata.Commit(PlanShardCreation(cluster.record, cluster.revision).transaction);
    if (!revision && revision.error().code != ErrorCode::kConflict) {
      co_return std::unexpected(revision.error());
    }
  }
}

std::optional<PlanStep> PlanInitialization(const PlanInputs& inputs) {
  const std::optional<ClusterRecord>& cluster = inputs.view.cluster;
  if (!cluster) return std::nullopt;
  if (cluster->created_shard_count < cluster->initial_shard_count) {
    return PlanShardCreation(*cluster, inputs.view.cluster_revision);
  }
  return PlanFirstPlacements(inputs);
}

size_t GetRequiredNodeCount(const ClusterRecord& cluster) {
  return std::max<size_t>(kCopiesPerShard, cluster.initial_node_count);
}

}  // namespace pinkv
