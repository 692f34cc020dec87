#include "cluster/placement/hot_shard_relief.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <span>
#include <utility>

#include "base/slot_ranges.h"
#include "cluster/placement/domain_spread.h"
#include "cluster/placement/slot_moves.h"

namespace pinkv {
namespace {

constexpr size_t kMaxHotShardCount = 16;  // In one step.
constexpr size_t kMaxReceiverCount = 8;   // Of one relief.
// A receiver has at most this fraction of the source's load.
constexpr double kMaxReceiverLoadShare = 0.5;
// The source keeps at least this fraction. Its demand may be far above the load that it serves.
constexpr double kMinKeptLoadShare = 0.25;
constexpr double kMinShedLoad = 500;
// Ranges of about this many per shard move as a whole. Single slots have too few samples, and would
// fragment the routing map.
constexpr size_t kRangeCount = 128;
// Ranges whose load per byte is within this factor count as equal, and move in slot order.
constexpr double kDensityClassFactor = 4;

// One run of a migration, so that the next relief starts from a new measurement within minutes.
constexpr uint64_t kMaxBytesPerReceiver = 4 * kGiB;
// In each window, all reliefs together move at most the largest of these amounts.
constexpr Duration kBudgetWindow = 10min;
constexpr uint64_t kMinBudgetBytes = kGiB;
constexpr uint64_t kMinBudgetShardCount = 3;
constexpr uint64_t kBudgetClusterPercent = 5;

// Until the next relief of the same shard. Its primary needs longer to report a steady saturation.
constexpr Duration kDelayAfterSuccess = 15s;
constexpr Duration kDelayAfterFailure = 1min;
constexpr uint32_t kMaxMigrationAttemptCount = 10;

struct SlotRangeLoad {
  std::span<const SlotLoad> slots;
  double load = 0;
  uint64_t bytes = 0;
  int64_t density_class = 0;
};

// A slot with the load of a whole range is a range of its own. Ranges without load are omitted.
std::vector<SlotRangeLoad> DivideIntoRanges(std::span<const SlotLoad> slots) {
  const auto total_load = static_cast<double>(SumLoads(slots));
  // The added byte per slot orders the slots that have no checkpointed data yet.
  const double mean_density = total_load / static_cast<double>(SumBytes(slots) + slots.size());
  const double max_load = total_load / kRangeCount;
  const size_t max_slot_count = slots.size() / kRangeCount + 1;
  std::vector<SlotRangeLoad> ranges;
  while (!slots.empty()) {
    size_t count = 1;
    auto load = static_cast<double>(slots.front().load);
    for (; count < std::min(slots.size(), max_slot_count) && load < max_load &&
           static_cast<double>(slots[count].load) < max_load;
         ++count) {
      load += static_cast<double>(slots[count].load);
    }
    SlotRangeLoad range{slots.first(count), load, SumBytes(slots.first(count))};
    slots = slots.subspan(count);
    if (load == 0) continue;
    const double density = load / static_cast<double>(range.bytes + count);
    range.density_class =
        std::llround(std::log(density / mean_density) / std::log(kDensityClassFactor));
    ranges.push_back(range);
  }
  std::ranges::sort(ranges, {}, [](const SlotRangeLoad& range) {
    return std::pair(-range.density_class, range.slots.front().slot);
  });
  return ranges;
}

struct Receiver {
  ShardId id;
  double load = 0;
  uint64_t bytes = 0;  // Of `ranges`.
  std::vector<SlotRange> ranges{};
};

// The level to which the least loaded of `receivers`, which are sorted, rise by `added_load`.
double ComputeFillLevel(std::span<const Receiver> receivers, double added_load) {
  double level = 0;
  for (size_t count = 1; count <= receivers.size(); ++count) {
    added_load += receivers[count - 1].load;
    level = added_load / static_cast<double>(count);
    if (count < receivers.size() && level <= receivers[count].load) break;
  }
  return level;
}

// Returns the load that it has assigned. The source keeps `kept_load`, or more for lack of room.
double AssignRanges(const std::vector<SlotRangeLoad>& ranges, std::vector<Receiver>& receivers,
                    double source_load, double kept_load, uint64_t max_bytes) {
  double movable_load = 0;
  for (const SlotRangeLoad& range : ranges) movable_load += range.load;
  const double level = ComputeFillLevel(receivers, std::min(movable_load, source_load - kept_load));
  double shed_load = 0;
  Receiver* receiver = nullptr;
  for (const SlotRangeLoad& range : ranges) {
    const double remaining_load = source_load - shed_load - range.load;
    if (remaining_load + range.load / 2 < kept_load || range.bytes > max_bytes) continue;
    const auto has_room = [&](const Receiver& other) {
      return other.bytes == 0 || other.bytes + range.bytes <= kMaxBytesPerReceiver;
    };
    // Keeping the receiver until it is full yields contiguous ranges.
    if (receiver == nullptr || !has_room(*receiver) || receiver->load + range.load / 2 > level) {
      receiver = &*std::ranges::min_element(receivers, {}, [&](const Receiver& other) {
        return std::pair(!has_room(other), other.load);
      });
    }
    // No receiver becomes the next hot shard.
    if (!has_room(*receiver) || receiver->load + range.load / 2 > std::max(level, remaining_load)) {
      continue;
    }
    receiver->load += range.load;
    receiver->bytes += range.bytes;
    for (const SlotLoad& slot : range.slots) receiver->ranges.push_back({slot.slot, slot.slot});
    max_bytes -= range.bytes;
    shed_load += range.load;
  }
  return shed_load;
}

const std::string& GetPrimaryNode(const ClusterView& view, ShardId id) {
  static const std::string kNoNode;
  const ShardRecord& shard = view.shards.at(id).record;
  const Member* primary = shard.FindMember(shard.primary);
  return primary != nullptr ? primary->node : kNoNode;
}

// The shards that give or receive slots in an unfinished operation.
struct MovingShards {
  explicit MovingShards(const ClusterView& view)
      : sources(ListLeavingShards(view)), targets(sources) {
    const std::vector<std::optional<ShardId>> destinations = FindSlotDestinations(view);
    for (uint16_t slot = 0; slot < kSlotCount; ++slot) {
      if (!destinations[slot]) continue;
      targets.insert(*destinations[slot]);
      if (const auto owner = view.FindSlotOwner({slot})) sources.insert(*owner);
    }
  }

  std::set<ShardId> sources;
  std::set<ShardId> targets;
};

// In the order of their published loads. A shard without slots waits for the operator who added it.
std::vector<ShardId> ListPossibleReceivers(const ClusterView& view) {
  std::set<std::string_view> saturated_nodes;
  for (const auto& [id, shard] : view.shards) {
    if (IsShardSaturated(view, id)) saturated_nodes.insert(GetPrimaryNode(view, id));
  }
  const MovingShards moving(view);
  std::vector<ShardId> shards;
  for (const auto& [id, route] : view.routes) {
    if (route.record.claims.empty() || moving.targets.contains(id) || !IsShardSettled(view, id)) {
      continue;
    }
    const std::string& node = GetPrimaryNode(view, id);
    if (!saturated_nodes.contains(node) && !view.HasNodeFlag(node, &NodeRecord::is_overloaded) &&
        std::ranges::all_of(view.placements.at(id).record.nodes,
                            std::bind_front(AcceptsOptionalCopy, std::cref(view)))) {
      shards.push_back(id);
    }
  }
  std::ranges::sort(shards, {}, [&](ShardId id) {
    return std::pair(view.placements.at(id).record.primary_load, id);
  });
  return shards;
}

uint64_t ComputeRemainingBudget(const PlanInputs& inputs, const ShardLoads& loads) {
  uint64_t measured_bytes = 0;
  for (const auto& [id, slots] : loads) measured_bytes += SumBytes(slots);
  const uint64_t shard_count = std::max<uint64_t>(
      kMinBudgetShardCount, inputs.view.shards.size() * kBudgetClusterPercent / 100);
  uint64_t budget =
      std::max(kMinBudgetBytes, measured_bytes / std::max<size_t>(loads.size(), 1) * shard_count);
  for (const auto& [id, operation] : inputs.view.operations) {
    if (operation.record.type == OperationType::kRelieveShard &&
        (!operation.record.IsFinished() ||
         inputs.view.GetObservedAge(id, inputs.monotonic_now) < kBudgetWindow)) {
      budget -= std::min(budget, operation.record.bytes_total);
    }
  }
  return budget;
}

}  // namespace

bool IsShardSaturated(const ClusterView& view, ShardId id) {
  const auto placement = view.placements.find(id);
  if (placement == view.placements.end() || placement->second.record.saturated_epoch == Epoch{}) {
    return false;
  }
  return view.shards.contains(id) &&
         view.shards.at(id).record.epoch == placement->second.record.saturated_epoch;
}

std::vector<ShardId> ListHotShards(const PlanInputs& inputs) {
  const ClusterView& view = inputs.view;
  std::vector<ShardId> shards;
  if (!view.IsFormatLevel5Enabled() || view.cluster->is_balancer_paused) return shards;
  for (const auto& [id, placement] : view.placements) {
    if (placement.record.is_saturation_steady && IsShardSaturated(view, id)) shards.push_back(id);
  }
  if (shards.empty()) return shards;
  std::set<ShardId> excluded_shards = MovingShards(view).sources;
  for (const auto& [id, entry] : view.operations) {
    const OperationRecord& operation = entry.record;
    const Duration delay =
        operation.state == OperationState::kSucceeded ? kDelayAfterSuccess : kDelayAfterFailure;
    if (operation.type == OperationType::kRelieveShard &&
        (!operation.IsFinished() || view.GetObservedAge(id, inputs.monotonic_now) < delay)) {
      excluded_shards.insert(operation.shard);
    }
  }
  std::erase_if(shards, [&](ShardId id) { return excluded_shards.contains(id); });
  std::ranges::sort(shards, std::greater{}, [&](ShardId id) {
    return std::pair(view.placements.at(id).record.primary_load, id);
  });
  shards.resize(std::min(shards.size(), kMaxHotShardCount));
  return shards;
}

std::set<ShardId> ListShardsToMeasureForRelief(const PlanInputs& inputs) {
  const std::vector<ShardId> hot_shards = ListHotShards(inputs);
  if (hot_shards.empty()) return {};
  std::vector<ShardId> receivers = ListPossibleReceivers(inputs.view);
  receivers.resize(std::min(receivers.size(), hot_shards.size() * kMaxReceiverCount));
  std::set<ShardId> shards(receivers.begin(), receivers.end());
  shards.insert(hot_shards.begin(), hot_shards.end());
  return shards;
}

Result<std::vector<SlotMove>> ShedLoad(const ShardLoads& loads, ShardId source,
                                       std::span<const ShardId> receiver_ids, uint64_t max_bytes) {
  const auto source_load = static_cast<double>(SumLoads(loads.at(source)));
  std::vector<Receiver> receivers;
  double total_load = source_load;
  for (const ShardId id : receiver_ids) {
    const auto load = static_cast<double>(SumLoads(loads.at(id)));
    if (load > source_load * kMaxReceiverLoadShare || receivers.size() == kMaxReceiverCount)
      continue;
    receivers.push_back({id, load});
    total_load += load;
  }
  if (receivers.empty()) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "no healthy shard on an unsaturated node has at most half its load; add nodes "
                     "and run `pinkv resize`");
  }
  std::ranges::sort(receivers, {},
                    [](const Receiver& receiver) { return std::pair(receiver.load, receiver.id); });
  const double kept_load = std::max(total_load / static_cast<double>(receivers.size() + 1),
                                    source_load * kMinKeptLoadShare);
  std::vector<SlotRangeLoad> ranges = DivideIntoRanges(loads.at(source));
  // Such a slot would saturate any other shard too, so its neighbors move instead.
  const auto hottest = std::ranges::max_element(ranges, {}, &SlotRangeLoad::load);
  if (hottest != ranges.end() && hottest->load >= kept_load) ranges.erase(hottest);
  if (AssignRanges(ranges, receivers, source_load, kept_load, max_bytes) < kMinShedLoad) {
    if (max_bytes < SumBytes(loads.at(source))) {
      return MakeError(ErrorCode::kLimitExceeded,
                       "only {} bytes remain of the budget for {} minutes; `pinkv rebalance` has "
                       "no budget",
                       max_bytes, kBudgetWindow / 1min);
    }
    return MakeError(ErrorCode::kLimitExceeded, "no slot with load fits another shard");
  }
  std::vector<SlotMove> moves;
  for (const Receiver& receiver : receivers) {
    if (receiver.ranges.empty()) continue;
    moves.push_back({.source = source,
                     .target = receiver.id,
                     .slots = UniteSlotRanges(receiver.ranges),
                     .bytes = receiver.bytes});
  }
  return moves;
}

ReliefPlan PlanRelief(const PlanInputs& inputs, const ShardLoads& loads) {
  ReliefPlan plan;
  std::vector<ShardId> hot_shards = ListHotShards(inputs);
  const auto is_unmeasured = [&](ShardId id) { return !loads.contains(id); };
  std::erase_if(hot_shards, is_unmeasured);
  if (hot_shards.empty()) return plan;
  std::vector<ShardId> receivers = ListPossibleReceivers(inputs.view);
  std::erase_if(receivers, is_unmeasured);
  uint64_t budget = ComputeRemainingBudget(inputs, loads);
  std::vector<OperationRecord> operations;
  for (const ShardId id : hot_shards) {
    auto moves = ShedLoad(loads, id, receivers, budget);
    if (!moves) {
      plan.status = MakeError(moves.error().code, "no slots move off the saturated shard {}: {}",
                              id, moves.error());
      continue;
    }
    OperationRecord& operation = operations.emplace_back(OperationRecord{
        .type = OperationType::kRelieveShard, .shard = id, .slot_moves = std::move(*moves)});
    for (const SlotMove& move : operation.slot_moves) {
      operation.bytes_total += move.bytes;
      std::erase(receivers, move.target);
    }
    budget -= operation.bytes_total;
  }
  if (operations.empty()) return plan;
  plan.step = PlanOperationCreation(inputs, std::move(operations));
  // No relief starts after a pause.
  RequireUnchanged(plan.step->transaction,
                   Versioned<ClusterRecord>{*inputs.view.cluster, inputs.view.cluster_revision});
  return plan;
}

std::optional<PlanStep> PlanReliefAbort(const PlanInputs& inputs,
                                        const Versioned<OperationRecord>& relief) {
  if (inputs.view.cluster && inputs.view.cluster->is_balancer_paused) {
    return PlanOperationEnd(relief, inputs.now, OperationState::kCancelled,
                            "the balancer is paused");
  }
  for (const SlotMove& move : relief.record.slot_moves) {
    const OperationRecord* migration = FindMigration(inputs.view, move);
    if (migration != nullptr && !migration->IsFinished() &&
        migration->attempt > kMaxMigrationAttemptCount) {
      return PlanOperationEnd(relief, inputs.now, OperationState::kFailed,
                              fmt::format("migration {} has failed {} times: {}", migration->id,
                                          migration->attempt - 1, migration->detail));
    }
  }
  return std::nullopt;
}

}  // namespace pinkv
