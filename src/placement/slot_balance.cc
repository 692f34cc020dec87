#include "placement/slot_balance.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

namespace pinkv {
namespace {

constexpr double kTolerance = 0.1;
// Smaller totals are mostly noise, so they weigh proportionally less.
constexpr double kMinTotalBytes = 1 << 20;
constexpr double kMinTotalWriteCount = 10'000;
// Shared equally by the slots, so that an empty cluster is balanced by slot count.
constexpr double kTotalBaseWeight = 0.1;

struct WeightedSlot {
  const SlotLoad* load;
  double weight;
};

struct ShardLoad {
  ShardId id;
  double weight = 0;
  std::vector<WeightedSlot> slots;
};

std::map<ShardId, ShardLoad> WeighShards(const ClusterView& view, std::span<const SlotLoad> loads) {
  double total_bytes = 0;
  double total_write_count = 0;
  for (const SlotLoad& load : loads) {
    total_bytes += static_cast<double>(load.bytes);
    total_write_count += static_cast<double>(load.write_count);
  }
  std::map<ShardId, ShardLoad> shards;
  for (const auto& [id, shard] : view.shards) shards[id].id = id;
  for (const SlotLoad& load : loads) {
    const std::optional<ShardId> owner = view.FindSlotOwner(load.slot);
    if (!owner || !shards.contains(*owner)) continue;
    const double weight =
        kTotalBaseWeight / kSlotCount +
        static_cast<double>(load.bytes) / std::max(total_bytes, kMinTotalBytes) +
        static_cast<double>(load.write_count) / std::max(total_write_count, kMinTotalWriteCount);
    shards[*owner].weight += weight;
    shards[*owner].slots.push_back({&load, weight});
  }
  return shards;
}

// The mean weight, apart from slots so heavy that each needs a shard of its own.
double ComputeTargetWeight(const std::map<ShardId, ShardLoad>& shards, size_t shard_count) {
  std::vector<double> weights;
  double total_weight = 0;
  for (const auto& [id, shard] : shards) {
    total_weight += shard.weight;
    for (const WeightedSlot& slot : shard.slots) weights.push_back(slot.weight);
  }
  std::ranges::sort(weights, std::greater{});
  for (const double weight : weights) {
    if (shard_count == 1 || weight <= total_weight / static_cast<double>(shard_count)) break;
    total_weight -= weight;
    --shard_count;
  }
  return total_weight / static_cast<double>(shard_count);
}

}  // namespace

std::vector<SlotMove> BalanceSlots(const ClusterView& view, std::span<const SlotLoad> loads,
                                   std::optional<ShardId> removed_shard) {
  std::map<ShardId, ShardLoad> shards = WeighShards(view, loads);
  std::vector<ShardLoad*> receivers;
  for (auto& [id, shard] : shards) {
    if (id != removed_shard) receivers.push_back(&shard);
  }
  if (receivers.empty()) return {};
  const double target_weight = ComputeTargetWeight(shards, receivers.size());
  const double slack = target_weight * kTolerance;
  const auto is_balanced = [&](const ShardLoad* shard) {
    double expected_weight = target_weight;
    for (const WeightedSlot& slot : shard->slots)
      expected_weight = std::max(expected_weight, slot.weight);
    return std::abs(shard->weight - expected_weight) <= slack;
  };
  if (!removed_shard && std::ranges::all_of(receivers, is_balanced)) return {};

  std::map<std::pair<ShardId, ShardId>, size_t> move_indexes;
  std::vector<SlotMove> moves;
  for (auto& [id, source] : shards) {
    if (removed_shard && id != removed_shard) continue;
    ShardLoad* receiver = nullptr;
    for (const auto [load, weight] : source.slots) {
      if (!removed_shard && source.weight - weight / 2 <= target_weight) continue;
      // Keeping the receiver until it is full yields few moves and contiguous ranges.
      if (receiver == nullptr || receiver->weight + weight > target_weight) {
        receiver = std::ranges::min(receivers, {}, &ShardLoad::weight);
      }
      if (!removed_shard &&
          receiver->weight + weight >= std::min(source.weight, target_weight + slack))
        continue;
      source.weight -= weight;
      receiver->weight += weight;
      const auto [entry, is_new] = move_indexes.emplace(std::pair(id, receiver->id), moves.size());
      if (is_new) moves.push_back({.source = id, .target = receiver->id});
      SlotMove& move = moves[entry->second];
      move.slots = move.slots | SlotSet(load->slot);
      move.bytes += load->bytes;
    }
  }
  return moves;
}

}  // namespace pinkv
