#include "cluster/placement/slot_balance.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "cluster/placement/slot_moves.h"

namespace pinkv {
namespace {

constexpr double kTolerance = 0.1;
// A rebalance that runs aims for less, so that the next sample does not start another one.
constexpr double kTargetTolerance = 0.075;
// How far a balanced shard may pass the mean to serve an unbalanced one in fewer moves.
constexpr double kMaxOvershoot = 0.05;
// A removal moves at least this fraction of the mean at a time, because each migration has a cost.
constexpr double kMinRemovalShare = 0.02;
// Smaller totals are mostly noise, so they weigh proportionally less.
constexpr double kMinTotalBytes = 1 << 20;
constexpr double kMinLoadPerShard = 10'000;
// Shared equally by the slots, so that an empty cluster is balanced by slot count.
constexpr double kTotalBaseWeight = 0.1;
// A shard with this multiple of the mean load may be small because it was relieved.
constexpr double kHotLoadFactor = 1.5;

struct WeightedSlot {
  const SlotLoad* load;
  double weight;
};

struct ShardLoad {
  ShardId id;
  double weight = 0;
  bool is_hot = false;
  std::vector<WeightedSlot> slots;  // Those that may move.
};

std::map<ShardId, ShardLoad> WeighShards(const ClusterView& view, const ShardLoads& loads,
                                         bool counts_load) {
  double total_bytes = 0;
  double total_load = 0;
  for (const auto& [id, slots] : loads) {
    total_bytes += static_cast<double>(SumBytes(slots));
    total_load += static_cast<double>(SumLoads(slots));
  }
  total_bytes = std::max(total_bytes, kMinTotalBytes);
  const auto owner_count = static_cast<double>(
      std::ranges::count_if(loads, [](const auto& entry) { return !entry.second.empty(); }));
  total_load = std::max(total_load, kMinLoadPerShard * std::max(owner_count, 1.0));
  std::map<ShardId, ShardLoad> shards;
  for (const auto& [id, slots] : loads) {
    if (!view.shards.contains(id)) continue;
    const double load = static_cast<double>(SumLoads(slots));
    shards[id] = {.id = id, .is_hot = load * owner_count > kHotLoadFactor * total_load};
  }
  const std::vector<std::optional<ShardId>> destinations = FindSlotDestinations(view);
  for (const auto& [id, slots] : loads) {
    for (const SlotLoad& load : slots) {
      const std::optional<ShardId> destination = destinations[load.slot.value];
      const auto shard = shards.find(destination.value_or(id));
      if (view.FindSlotOwner(load.slot) != id || shard == shards.end()) continue;
      const double weight = kTotalBaseWeight / kSlotCount +
                            static_cast<double>(load.bytes) / total_bytes +
                            (counts_load ? static_cast<double>(load.load) / total_load : 0);
      shard->second.weight += weight;
      if (!destination) shard->second.slots.push_back({&load, weight});
    }
  }
  return shards;
}

std::vector<ShardLoad*> ListRemainingShards(const ClusterView& view,
                                            std::map<ShardId, ShardLoad>& shards) {
  const std::set<ShardId> leaving_shards = ListLeavingShards(view);
  std::vector<ShardLoad*> remaining;
  for (auto& [id, shard] : shards) {
    if (!leaving_shards.contains(id)) remaining.push_back(&shard);
  }
  return remaining;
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

std::vector<SlotMove> BalanceWeights(const ClusterView& view, const ShardLoads& loads,
                                     bool counts_load) {
  std::map<ShardId, ShardLoad> weighted_shards = WeighShards(view, loads, counts_load);
  std::vector<ShardLoad*> shards = ListRemainingShards(view, weighted_shards);
  if (shards.empty()) return {};
  double target_weight = ComputeTargetWeight(weighted_shards, shards.size());
  if (!counts_load) {
    std::erase_if(shards, [&](ShardLoad* shard) {
      if (!shard->is_hot || shard->weight >= target_weight) return false;
      *shard = {.id = shard->id};
      return true;
    });
    target_weight = ComputeTargetWeight(weighted_shards, shards.size());
  }
  const double slack = target_weight * kTolerance;
  const auto is_balanced = [&](const ShardLoad* shard) {
    double expected_weight = target_weight;
    for (const WeightedSlot& slot : shard->slots)
      expected_weight = std::max(expected_weight, slot.weight);
    return std::abs(shard->weight - expected_weight) <= slack;
  };
  if (std::ranges::all_of(shards, is_balanced)) return {};
  return EqualizeShards(shards, target_weight);
}

}  // namespace

uint64_t SumBytes(std::span<const SlotLoad> slots) {
  uint64_t bytes = 0;
  for (const SlotLoad& slot : slots) bytes += slot.bytes;
  return bytes;
}

uint64_t SumLoads(std::span<const SlotLoad> slots) {
  uint64_t load = 0;
  for (const SlotLoad& slot : slots) load += slot.load;
  return load;
}

std::vector<SlotMove> BalanceSlots(const ClusterView& view, const ShardLoads& loads) {
  return BalanceWeights(view, loads, /*counts_load=*/true);
}

std::vector<SlotMove> BalanceSlotBytes(const ClusterView& view, const ShardLoads& loads) {
  return BalanceWeights(view, loads, /*counts_load=*/false);
}

std::vector<SlotMove> EmptyShards(const ClusterView& view, const ShardLoads& loads,
                                  std::span<const ShardId> sources) {
  std::map<ShardId, ShardLoad> shards = WeighShards(view, loads, /*counts_load=*/true);
  const std::vector<ShardLoad*> receivers = ListRemainingShards(view, shards);
  if (receivers.empty()) return {};
  const double target_weight = ComputeTargetWeight(shards, receivers.size());
  std::vector<SlotMove> moves;
  for (const ShardId source : sources) {
    std::map<ShardId, size_t> move_indexes;
    ShardLoad* receiver = nullptr;
    double max_weight = 0;
    for (const auto [load, weight] : shards[source].slots) {
      // Keeping the receiver until it is full yields few moves and contiguous ranges.
      if (receiver == nullptr || receiver->weight + weight / 2 > max_weight) {
        receiver = std::ranges::min(receivers, {}, &ShardLoad::weight);
        max_weight = std::max(target_weight, receiver->weight + target_weight * kMinRemovalShare);
      }
      receiver->weight += weight;
      const auto [entry, is_new] = move_indexes.emplace(receiver->id, moves.size());
      if (is_new) moves.push_back({.source = source, .target = receiver->id});
      AddSlot(moves[entry->second], *load);
    }
  }
  return moves;
}

}  // namespace pinkv
