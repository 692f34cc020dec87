#include "cluster/placement/planner.h"

#include <algorithm>
#include <bit>
#include <iterator>
#include <map>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "cluster/placement/plan.h"

namespace pinkv {
namespace {

constexpr Duration kTakeoverDelay = 200ms;
constexpr Duration kRegistrySettleTime = 3s;
// Bounds the planning rate while the view changes often or etcd rejects writes.
constexpr Duration kMinPlanningInterval = 20ms;
// Some steps become due by time alone.
constexpr Duration kMaxPlanningInterval = 1s;

Duration GetTakeoverDelay(const ClusterView& view, const std::string& node_name) {
  const size_t rank = std::distance(view.nodes.begin(), view.nodes.find(node_name));
  return kTakeoverDelay * static_cast<int>(std::bit_width(rank));
}

// Keeps in `times`, by target node, when its last `pinkv failover` ran. The records expire sooner.
void ObserveFailovers(const ClusterView& view, MonotonicTime now,
                      std::map<std::string, MonotonicTime>& times) {
  for (const auto& [id, entry] : view.operations) {
    const OperationRecord& operation = entry.record;
    if (operation.type != OperationType::kFailover ||
        operation.state > OperationState::kSucceeded) {
      continue;
    }
    const MonotonicTime time = operation.IsFinished() ? now - view.GetObservedAge(id, now) : now;
    MonotonicTime& latest = times.try_emplace(operation.target_node, time).first->second;
    latest = std::max(latest, time);
  }
}

}  // namespace

Task<> CommitSteps(MetadataStore& metadata, std::vector<PlanStep> steps) {
  for (PlanStep& step : steps) {
    const auto revision = co_await metadata.Commit(std::move(step.transaction));
    if (revision) LogInfo("planner: {}", step.description);
    if (!revision && revision.error().code != ErrorCode::kConflict) {
      LogWarning("planner: cannot commit a step: {}", revision.error());
      break;
    }
  }
}

Task<> RunPlanner(Runtime& runtime, MetadataStore& metadata, ClusterViewCache& cluster,
                  std::string node_name, Duration primary_spread_delay) {
  PrimaryHistory history;
  std::map<std::string, MonotonicTime> failover_times;
  size_t node_count = 0;
  MonotonicTime stable_time = kNoDeadline;
  const auto plan_steps = [&] {
    const ClusterView& view = *cluster.view();
    if (std::exchange(node_count, view.nodes.size()) != view.nodes.size()) {
      stable_time = runtime.Now() + kRegistrySettleTime;
    }
    PlanInputs inputs{.view = view,
                      .now = runtime.GetUnixTime(),
                      .monotonic_now = runtime.Now(),
                      .is_node_registry_stable = runtime.Now() >= stable_time,
                      .history = &history};
    history.Observe(view, runtime.Now());
    ObserveFailovers(view, runtime.Now(), failover_times);
    for (const auto& [id, shard] : view.shards) {
      Duration age = history.GetRecordAge(id);
      // A failover does not change the records of its target's other primaries.
      const Member* primary = shard.record.FindMember(shard.record.primary);
      if (primary != nullptr && failover_times.contains(primary->node)) {
        age = std::min<Duration>(age, runtime.Now() - failover_times.at(primary->node));
      }
      if (age >= primary_spread_delay) inputs.stable_shards.insert(id);
    }
    return PlanSteps(inputs);
  };

  while (true) {
    const Revision planned_revision = cluster.view()->revision;
    std::vector<PlanStep> steps = plan_steps();
    const Duration delay = GetTakeoverDelay(*cluster.view(), node_name);
    if (!steps.empty() && delay > 0s) {
      co_await runtime.Sleep(delay);
      const std::vector<PlanStep> earlier_steps = std::exchange(steps, plan_steps());
      std::erase_if(steps, [&](const PlanStep& step) {
        return std::ranges::none_of(earlier_steps, [&](const PlanStep& earlier) {
          return earlier.transaction.conditions == step.transaction.conditions;
        });
      });
    }
    co_await CommitSteps(metadata, std::move(steps));
    co_await runtime.Sleep(delay > 0s ? kTakeoverDelay : kMinPlanningInterval);
    if (cluster.view()->revision == planned_revision) {
      co_await cluster.changed().WaitFor(kMaxPlanningInterval);
    }
  }
}

}  // namespace pinkv
