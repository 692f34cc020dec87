#include "runtime/uring/loop_balancer.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace pinkv {
namespace {

constexpr Duration kAveragingDuration = 400ms;
// A thread is overloaded at either of these, in one window or on average.
constexpr double kSaturatedLoad = 0.92;
constexpr double kHighAverageLoad = 0.72;
// A loop moves only if its new thread stays this much below the load that its old one had.
constexpr double kMinSpreadGain = 0.1;
// An idle loop moves away only from a single loop that overloads its thread.
constexpr double kIdleLoad = 0.005;
// Above kHighAverageLoad, because two loops cost less on one thread than on two.
constexpr double kMaxPackedLoad = 0.85;

// The hold after a spread doubles each time that the spread undoes a recent packing.
constexpr Duration kMinHoldDuration = 500ms;
constexpr Duration kMaxHoldDuration = 32s;
constexpr Duration kFailedPackingDuration = 2s;

}  // namespace

std::vector<LoopBalancer::Move> LoopBalancer::BalanceThread(size_t thread_index, MonotonicTime now,
                                                            Duration window,
                                                            std::span<const Sample> samples) {
  const double weight = -std::expm1(-1.0 * window / kAveragingDuration);
  for (const Sample& sample : samples) {
    Loop& loop = loops_[sample.loop_index];
    loop.last_load = sample.load;
    loop.average_load = std::lerp(loop.average_load, sample.load, weight);
  }
  std::vector<Move> moves = IsOverloaded(samples) ? SpreadLoops(thread_index, now, samples)
                                                  : PackLoops(thread_index, now, samples);
  for (const Move& move : moves) RecordMove(move);
  return moves;
}

std::vector<std::optional<double>> LoopBalancer::SumThreadLoads() const {
  std::vector<std::optional<double>> loads(threads_.size());
  for (const Loop& loop : loops_) {
    loads[loop.thread_index] = loads[loop.thread_index].value_or(0) + loop.GetLoad();
  }
  return loads;
}

bool LoopBalancer::IsOverloaded(std::span<const Sample> samples) const {
  double last_load = 0;
  double average_load = 0;
  for (const Sample& sample : samples) {
    last_load += sample.load;
    average_load += loops_[sample.loop_index].average_load;
  }
  // The average alone would spread the loops again right after they were packed.
  return last_load >= kSaturatedLoad || std::min(last_load, average_load) >= kHighAverageLoad;
}

std::vector<LoopBalancer::Move> LoopBalancer::SpreadLoops(size_t source, MonotonicTime now,
                                                          std::span<const Sample> samples) {
  const auto get_load = [&](const Sample& sample) { return loops_[sample.loop_index].GetLoad(); };
  std::vector<Sample> candidates(samples.begin(), samples.end());
  std::ranges::sort(candidates, std::greater(), get_load);
  if (candidates.size() < 2) return {};

  // The target is the least loaded thread in use, or an unused one if the loops would overload it.
  std::vector<std::optional<double>> loads = SumThreadLoads();
  double source_load = *loads[source];
  const double movable_load = std::min(source_load / 2, source_load - get_load(candidates.front()));
  const auto rank_thread = [&](size_t index) {
    const bool has_capacity = loads[index] && *loads[index] + movable_load < kHighAverageLoad;
    return std::tuple(index == source, !has_capacity, loads[index].value_or(0));
  };
  size_t target = 0;
  for (size_t index = 1; index < loads.size(); ++index) {
    if (rank_thread(index) < rank_thread(target)) target = index;
  }
  if (target == source) return {};

  const bool is_one_loop_hot = get_load(candidates.front()) >= kHighAverageLoad;
  double target_load = loads[target].value_or(0);
  std::vector<Move> moves;
  for (const Sample& candidate : std::span(candidates).subspan(1)) {
    const double load = get_load(candidate);
    if (target_load + load + kMinSpreadGain > source_load) continue;
    if (load < kIdleLoad && !is_one_loop_hot) continue;
    moves.push_back({candidate.loop_index, target});
    source_load -= load;
    target_load += load;
  }
  if (moves.empty()) return moves;

  Thread& thread = threads_[source];
  const bool has_packing_failed =
      thread.last_packing_time && now - *thread.last_packing_time < kFailedPackingDuration;
  thread.hold_duration = std::clamp(has_packing_failed ? 2 * thread.hold_duration : 0s,
                                    kMinHoldDuration, kMaxHoldDuration);
  thread.hold_end = now + thread.hold_duration;
  thread.last_packing_time.reset();
  threads_[target].hold_end = std::max(threads_[target].hold_end, now + kMinHoldDuration);
  return moves;
}

// The less loaded thread gives up its loops, to the most loaded one that can take them.
std::vector<LoopBalancer::Move> LoopBalancer::PackLoops(size_t source, MonotonicTime now,
                                                        std::span<const Sample> samples) {
  if (samples.empty() || now < threads_[source].hold_end) return {};
  const std::vector<std::optional<double>> loads = SumThreadLoads();
  size_t target = source;
  for (size_t index = 0; index < loads.size(); ++index) {
    if (std::pair(loads[index], index) > std::pair(loads[target], target) &&
        *loads[index] < kHighAverageLoad && *loads[index] + *loads[source] <= kMaxPackedLoad &&
        now >= threads_[index].hold_end) {
      target = index;
    }
  }
  if (target == source) return {};

  threads_[target].last_packing_time = now;
  threads_[target].hold_duration =
      std::max(threads_[target].hold_duration, threads_[source].hold_duration);
  std::vector<Move> moves;
  for (const Sample& sample : samples) moves.push_back({sample.loop_index, target});
  return moves;
}

}  // namespace pinkv
