#include "cluster/placement/slot_balance.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

namespace pinkv {
namespace {

constexpr double kTolerance = 0.1;
// A rebalance that runs aims for less, so that the next sample does not start another one.
constexpr double kTargetTolerance = 0.075;
// How far a balanced shard may pass the mean to serve an unbalanced one in fewer moves.
constexpr double kMaxOvershoot = 0.05;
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

void AddSlot(SlotMove& move, const SlotLoad& load) {
  move.slots = move.slots | SlotSet(load.slot);
  move.bytes += load.bytes;
}

std::vector<SlotMove> EmptyShard(const ShardLoad& source, const std::vector<ShardLoad*>& receivers,
                                 double target_weight) {
  std::map<ShardId, size_t> move_indexes;
  std::vector<SlotMove> moves;
  ShardLoad* receiver = nullptr;
  for (const auto [load, weight] : source.slots) {
    // Keeping the receiver until it is full yields few moves and contiguous ranges.
    if (receiver == nullptr || receiver->weight + weight > target_weight) {
      receiver = std::ranges::min(receivers, {}, &ShardLoad::weight);
    }
    receiver->weight += weight;
    const auto [entry, is_new] = move_indexes.emplace(receiver->id, moves.size());
    if (is_new) moves.push_back({.source = source.id, .target = receiver->id});
    AddSlot(moves[entry->second], *load);
  }
  return moves;
}

// Moves about `remaining_weight`. The slots do not join `receiver.slots`, so none moves twice.
SlotMove MoveWeight(ShardLoad& source, ShardLoad& receiver, double remaining_weight,
                    double max_receiver_weight) {
  SlotMove move{.source = source.id, .target = receiver.id};
  for (const WeightedSlot& slot : std::exchange(source.slots, {})) {
    if (slot.weight / 2 > remaining_weight ||
        receiver.weight + slot.weight >= std::min(source.weight, max_receiver_weight)) {
      source.slots.push_back(slot);
      continue;
    }
    remaining_weight -= slot.weight;
    source.weight -= slot.weight;
    receiver.weight += slot.weight;
    AddSlot(move, *slot.load);
  }
  return move;
}

// Pairs the heaviest shard with the lightest until both are near `target_weight`.
std::vector<SlotMove> EqualizeShards(const std::vector<ShardLoad*>& shards, double target_weight) {
  const double tolerance = target_weight * kTargetTolerance;
  std::vector<SlotMove> moves;
  for (std::vector<ShardLoad*> sources = shards; !sources.empty();) {
    ShardLoad* source = std::ranges::max(sources, {}, &ShardLoad::weight);
    ShardLoad* receiver = std::ranges::min(shards, {}, &ShardLoad::weight);
    const auto [smaller_error, larger_error] =
        std::minmax({source->weight - target_weight, target_weight - receiver->weight});
    if (larger_error <= tolerance) break;
    const double overshoot = smaller_error <= tolerance ? target_weight * kMaxOvershoot : 0;
    SlotMove move =
        MoveWeight(*source, *receiver, std::min(smaller_error + overshoot, larger_error),
                   target_weight * (1 + kTolerance));
    if (move.slots.empty()) {
      std::erase(sources, source);
    } else {
      moves.push_back(std::move(move));
    }
  }
  return moves;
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
  if (removed_shard) return EmptyShard(shards[*removed_shard], receivers, target_weight);
  const double slack = target_weight * kTolerance;
  const auto is_balanced = [&](const ShardLoad* shard) {
    double expected_weight = target_weight;
    for (const WeightedSlot& slot : shard->slots)
      expected_weight = std::max(expected_weight, slot.weight);
    return std::abs(shard->weight - expected_weight) <= slack;
  };
  if (std::ranges::all_of(receivers, is_balanced)) return {};
  return EqualizeShards(receivers, target_weight);
}

}  // namespace pinkv
