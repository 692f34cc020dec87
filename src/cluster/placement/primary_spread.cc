#include "cluster/placement/primary_spread.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

#include "cluster/election/primary_load_graph.h"
#include "cluster/placement/hot_shard_relief.h"

namespace pinkv {
namespace {

// An early move must lower the source's load by at least this much, and by this percentage.
constexpr int64_t kMinEarlyGain = 3000;
constexpr int64_t kMinEarlyGainPercent = 10;
// The same beside a saturated shard, whose slots would otherwise have to move.
constexpr int64_t kMinGainWhenSaturated = 1000;
// When the traffic changes everywhere, the shards publish their loads within this time.
constexpr Duration kLoadSettleTime = 8s;
// The same for a move that the numbers of primaries do not call for. It costs a warm cache.
constexpr Duration kLongLoadSettleTime = 20s;
// By then a node that has failed, or whose disk has, is marked in the view.
constexpr Duration kTargetSettleTime = 5s;
// Between two planned handovers of one shard.
constexpr Duration kMinMoveInterval = 30s;
// Until then, a node may be overloaded only because the cache of a new primary is cold.
constexpr Duration kWarmUpTime = 4min;
// A comparable node keeps up if it has not been overloaded for this long.
constexpr Duration kRecoveryTime = 60s;
// It exceeds the time for which the flag outlasts a short overload.
constexpr Duration kMinOverloadTime = 20s;
// Another node with this percentage of a node's load is comparable to it.
constexpr int64_t kComparableLoadPercent = 80;
// A starved node is slow, but its primaries would fall behind on saturated ones. They leave while
// at most the first percentage of the other nodes is overloaded, and may return above the second.
constexpr size_t kMaxEvacuationOverloadPercent = 10;
constexpr size_t kMinReturnOverloadPercent = 25;
// Their return ends the overload, so an overload prevents their leaving for this long afterwards.
constexpr Duration kEvacuationDelay = 30min;
// A saturated primary leaves a starved node at any overload, and none returns for this long.
constexpr Duration kReturnDelay = 30min;

// With `history`, it includes the nodes that were overloaded within kEvacuationDelay.
size_t ComputeOverloadPercent(const ClusterView& view, const PrimaryHistory* history) {
  size_t node_count = 0;
  size_t overloaded_count = 0;
  for (const auto& [name, node] : view.nodes) {
    if (node.record.is_cpu_starved || node.record.is_retired || node.record.is_down) continue;
    ++node_count;
    overloaded_count +=
        size_t{node.record.is_overloaded ||
               (history != nullptr && history->WasOverloadedWithin(name, kEvacuationDelay))};
  }
  return node_count == 0 ? 100 : 100 * overloaded_count / node_count;
}

using Move = PrimaryLoadGraph::Move;

class PrimarySpreader {
 public:
  explicit PrimarySpreader(const PlanInputs& inputs)
      : inputs_(inputs),
        view_(inputs.view),
        history_(inputs.history),
        graph_(view_),
        overload_percent_(ComputeOverloadPercent(view_, /*history=*/nullptr)),
        recent_overload_percent_(ComputeOverloadPercent(view_, history_)),
        is_moving_(graph_.shards().size()),
        is_busy_(graph_.nodes().size()) {}

  std::optional<PlanStep> Plan() {
    ApplyPendingRequests();
    std::vector<size_t> sources(graph_.nodes().size());
    std::iota(sources.begin(), sources.end(), 0);
    std::ranges::sort(sources, {},
                      [&](size_t index) { return std::pair(-graph_.nodes()[index].load, index); });
    MetadataTransaction transaction;
    std::vector<std::string> descriptions;
    for (const size_t source : sources) {
      if (is_busy_[source]) continue;
      std::vector<Move> moves = FindMovesOffStarvedNode(source);
      if (moves.empty() && graph_.nodes()[source].shard_indexes.size() < 2) continue;
      if (moves.empty()) moves = FindEarlyMoves(source);
      if (moves.empty()) moves = FindStableMoves(source);
      if (transaction.writes.size() + moves.size() > MetadataTransaction::kMaxOperations) break;
      for (const Move& move : moves) {
        Versioned<PlacementRecord> placement = view_.placements.at(GetShard(move).id);
        placement.record.primary_request = {GetTarget(move).record->name, GetShard(move).epoch};
        AddSwap(transaction, placement.record, placement.revision);
        descriptions.push_back(DescribeMove(move));
        ApplyMove(move);
      }
    }
    if (transaction.writes.empty()) return std::nullopt;
    return PlanStep{fmt::format("spreads the primaries: {}", fmt::join(descriptions, "; ")),
                    transaction};
  }

 private:
  const ShardRecord& GetShard(const Move& move) const {
    return *graph_.shards()[move.shard_index].record;
  }
  const PrimaryLoadGraph::Node& GetTarget(const Move& move) const {
    return graph_.nodes()[move.target_index];
  }

  std::string DescribeMove(const Move& move) const {
    const PrimaryLoadGraph::Shard& shard = graph_.shards()[move.shard_index];
    const PrimaryLoadGraph::Node& source = graph_.nodes()[shard.node_index];
    return fmt::format("shard {} (load {}) from {} ({}{}) to {} ({})", shard.record->id, shard.load,
                       source.record->name, source.load,
                       source.record->is_cpu_starved  ? ", starved of CPU"
                       : source.record->is_overloaded ? ", overloaded"
                                                      : "",
                       GetTarget(move).record->name, GetTarget(move).load);
  }

  void ApplyMove(const Move& move) {
    is_moving_[move.shard_index] = true;
    is_busy_[graph_.shards()[move.shard_index].node_index] = true;
    is_busy_[move.target_index] = true;
    graph_.ApplyMove(move);
  }

  // A request to a node that has since been marked counts as absent, and may be replaced.
  void ApplyPendingRequests() {
    for (size_t index = 0; index < graph_.shards().size(); ++index) {
      const ShardRecord& shard = *graph_.shards()[index].record;
      const auto& request = view_.placements.at(shard.id).record.primary_request;
      if (!request || request->epoch != shard.epoch || !shard.HasVoterOn(request->node)) continue;
      const std::optional<size_t> target = graph_.FindNode(request->node);
      if (target && MayGetPrimaries(*graph_.nodes()[*target].record)) ApplyMove({index, *target});
    }
  }

  bool IsPossible(const Move& move) const {
    return !is_moving_[move.shard_index] && !is_busy_[move.target_index] &&
           MayGetPrimaries(*GetTarget(move).record);
  }

  bool MayGetPrimaries(const NodeRecord& node) const {
    const bool may_be_starved =
        overload_percent_ > kMinReturnOverloadPercent &&
        (history_ == nullptr || !history_->HasFallenBehindWithin(node.name, kReturnDelay));
    return may_be_starved ? CanServePrimaries(node) : AcceptsPrimaries(node);
  }

  // A target may get about as much load as many nodes that are not starved already carry.
  std::vector<Move> FindMovesOffStarvedNode(size_t source) const {
    if (history_ == nullptr || !graph_.nodes()[source].record->is_cpu_starved ||
        (recent_overload_percent_ > kMaxEvacuationOverloadPercent && !HasSaturatedShard(source))) {
      return {};
    }
    std::vector<int64_t> loads;
    for (const PrimaryLoadGraph::Node& node : graph_.nodes()) {
      // Without the overloaded ones, no node would count that has two primaries at an IOPS cap.
      if (AcceptsPrimaries(*node.record) ||
          (node.record->is_overloaded && !node.record->is_cpu_starved)) {
        loads.push_back(node.load);
      }
    }
    if (loads.empty()) return {};
    const auto quartile = loads.begin() + std::ssize(loads) * 3 / 4;
    std::ranges::nth_element(loads, quartile);
    const int64_t source_load = graph_.nodes()[source].load;
    const auto get_limit = [&](int64_t shard_load) -> int64_t {
      if (shard_load < kMinEarlyGain) return 0;
      return std::max(*quartile, source_load) + shard_load / 4;
    };
    return graph_.FindMoves(source, get_limit,
                            std::bind_front(&PrimarySpreader::MayMoveEarly, this, source));
  }

  std::vector<Move> FindStableMoves(size_t source) const {
    const auto is_allowed = [&](const Move& move, bool is_last) {
      const ShardId shard = GetShard(move).id;
      return IsPossible(move) && inputs_.stable_shards.contains(shard) &&
             IsShardSettled(view_, shard) && AreLoadsSettled(source, move, is_last);
    };
    return graph_.FindMoves(
        source, std::bind_front(&PrimaryLoadGraph::ComputeLoadLimit, &graph_, source), is_allowed);
  }

  std::vector<Move> FindEarlyMoves(size_t source) const {
    const int64_t source_load = graph_.nodes()[source].load;
    if (history_ == nullptr || source_load < 2 * kMinEarlyGain) return {};
    const bool is_slow = IsSlowerThanOthers(source);
    const int64_t min_gain =
        HasSaturatedShard(source)
            ? kMinGainWhenSaturated
            : std::max(kMinEarlyGain, source_load * kMinEarlyGainPercent / 100);
    const auto get_limit = [&](int64_t shard_load) -> int64_t {
      if (is_slow) return shard_load < min_gain ? 0 : source_load + shard_load / 4;
      return std::min(graph_.ComputeLoadLimit(source, shard_load), source_load - min_gain);
    };
    return graph_.FindMoves(source, get_limit,
                            std::bind_front(&PrimarySpreader::MayMoveEarly, this, source));
  }

  bool MayMoveEarly(size_t source, const Move& move, bool is_last) const {
    if (!IsPossible(move) || GetTarget(move).has_learner) return false;
    const ShardRecord& shard = GetShard(move);
    const PlacementRecord& placement = view_.placements.at(shard.id).record;
    const bool is_pinned =
        placement.pinned_epoch == shard.epoch && !inputs_.stable_shards.contains(shard.id);
    const bool has_just_moved = placement.primary_request &&
                                placement.primary_request->epoch.value + 1 == shard.epoch.value &&
                                history_->GetPrimaryAge(shard.id) < kMinMoveInterval;
    return shard.reserved_epoch <= shard.epoch && !is_pinned && !has_just_moved &&
           AreLoadsSettled(source, move, is_last) &&
           (!is_last || history_->GetRolesAge(GetTarget(move).record->name) >= kTargetSettleTime);
  }

  bool AreLoadsSettled(size_t path_source, const Move& move, bool is_last) const {
    const bool evens_counts = graph_.nodes()[path_source].shard_indexes.size() >=
                              GetTarget(move).shard_indexes.size() + (is_last ? 2 : 1);
    const Duration settle_time =
        evens_counts || HasSaturatedShard(path_source) ? kLoadSettleTime : kLongLoadSettleTime;
    const auto is_settled = [&](size_t shard_index) {
      return history_ == nullptr ||
             history_->GetLoadAge(graph_.shards()[shard_index].record->id) >= settle_time;
    };
    const size_t source = graph_.shards()[move.shard_index].node_index;
    return std::ranges::all_of(graph_.nodes()[source].shard_indexes, is_settled) &&
           std::ranges::all_of(GetTarget(move).shard_indexes, is_settled);
  }

  bool HasSaturatedShard(size_t node_index) const {
    return std::ranges::any_of(graph_.nodes()[node_index].shard_indexes, [&](size_t index) {
      return IsShardSaturated(view_, graph_.shards()[index].record->id);
    });
  }

  // When the whole cluster is overloaded, a move would only add a cold cache.
  bool IsSlowerThanOthers(size_t source_index) const {
    const PrimaryLoadGraph::Node& source = graph_.nodes()[source_index];
    if (!source.record->is_overloaded || history_->GetRolesAge(source.record->name) < kWarmUpTime ||
        history_->GetOverloadFlagAge(source.record->name) < kMinOverloadTime) {
      return false;
    }
    int64_t vote_sum = 0;
    for (const PrimaryLoadGraph::Node& node : graph_.nodes()) {
      if (&node == &source || node.load < source.load * kComparableLoadPercent / 100) continue;
      const bool keeps_up = !node.record->is_overloaded &&
                            history_->GetOverloadFlagAge(node.record->name) >= kRecoveryTime;
      vote_sum += keeps_up ? 1 : -1;
    }
    return vote_sum > 0;
  }

  const PlanInputs& inputs_;
  const ClusterView& view_;
  const PrimaryHistory* history_;  // May be null.
  PrimaryLoadGraph graph_;
  size_t overload_percent_;
  size_t recent_overload_percent_;
  std::vector<bool> is_moving_;  // By shard index.
  std::vector<bool> is_busy_;    // By node index.
};

}  // namespace

std::optional<PlanStep> PlanPrimarySpread(const PlanInputs& inputs) {
  return PrimarySpreader(inputs).Plan();
}

}  // namespace pinkv
