#include "cluster/placement/coordinator.h"

#include <algorithm>
#include <bit>
#include <iterator>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "cluster/placement/hot_shard_relief.h"
#include "cluster/placement/planner.h"
#include "cluster/placement/reconciler.h"
#include "runtime/async/combinators.h"

namespace pinkv {
namespace {

// Of the first node. A later one waits this much longer for each doubling of its rank.
constexpr Duration kRoundInterval = 500ms;
// These bound the coordinator's connections per second.
constexpr Duration kIntervalPerProbe = 10ms;
constexpr Duration kIntervalPerMeasuredShard = 10ms;
constexpr Duration kMinMeasurementInterval = 2s;
constexpr size_t kMaxConcurrentProbes = 256;

class Coordinator {
 public:
  Coordinator(LivenessContext context, ShardMeasurement measure_shards)
      : context_(std::move(context)), measure_shards_(std::move(measure_shards)) {}

  Task<> Run() {
    while (true) {
      const auto& nodes = GetView().nodes;
      const size_t rank = std::distance(nodes.begin(), nodes.find(context_.node_name));
      co_await context_.runtime.Sleep(kRoundInterval * static_cast<int>(1 + std::bit_width(rank)));
      if (HasWork() && co_await IsCoordinator()) {
        co_await RunRound();
        continue;
      }
      first_failure_times_.clear();
      relief_blocked_.Clear();
      while (!HasWork()) co_await context_.cluster.changed().Wait();
    }
  }

 private:
  const ClusterView& GetView() const { return *context_.cluster.view(); }
  PlanInputs GetInputs() const {
    return {.view = GetView(),
            .now = context_.runtime.GetUnixTime(),
            .monotonic_now = context_.runtime.Now()};
  }

  bool HasWork() const {
    const auto has_plan = [](const auto& entry) {
      return HasMovePlan(entry.second.record.type) && !entry.second.record.IsFinished();
    };
    const auto is_hot = [&](const auto& entry) {
      return entry.second.record.is_saturation_steady && IsShardSaturated(GetView(), entry.first);
    };
    return std::ranges::any_of(GetView().operations, has_plan) ||
           std::ranges::any_of(GetView().placements, is_hot) ||
           !ListNodesToProbe(GetView()).empty();
  }

  // It asks the nearest predecessor first, so each node usually gets one request per round.
  Task<bool> IsCoordinator() {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is used across suspensions.
    const auto view = context_.cluster.view();
    const auto self = view->nodes.find(context_.node_name);
    if (self == view->nodes.end() || self->second.record.is_down) co_return false;
    for (auto node = std::make_reverse_iterator(self); node != view->nodes.rend(); ++node) {
      const NodeRecord& record = node->second.record;
      if (!record.is_down && record.format_level >= self->second.record.format_level &&
          co_await context_.can_delegate_writes(record.name)) {
        co_return false;
      }
    }
    co_return true;
  }

  Task<> ProbeNodes(Survey& survey) {
    const std::set<std::string> names = ListNodesToProbe(GetView());
    const MonotonicTime start_time = context_.runtime.Now();
    auto previous_times = std::exchange(first_failure_times_, {});
    auto next_name = names.begin();
    const auto probe_node = [&](size_t /*index*/) -> Task<Status> {
      const std::string& name = *next_name++;
      if (name == context_.node_name || co_await context_.probe_path({name, context_.node_name})) {
        survey.reachable_nodes.insert(name);
      } else {
        first_failure_times_.insert(*previous_times.emplace(name, start_time).first);
        survey.silent_nodes[name] = start_time - first_failure_times_.at(name);
      }
      co_return {};
    };
    (void)co_await RunConcurrently(context_.runtime, names.size(), kMaxConcurrentProbes,
                                   probe_node);
  }

  Task<> MeasureShards(Survey& survey) {
    if (context_.runtime.Now() < next_measurement_time_) co_return;
    std::set<ShardId> shards = ListShardsToMeasure(GetView());
    shards.merge(ListShardsToMeasureForRelief(GetInputs()));
    if (shards.empty()) co_return relief_blocked_.Clear();
    const Duration interval = kMinMeasurementInterval + kIntervalPerMeasuredShard * shards.size();
    survey.loads = co_await measure_shards_(std::move(shards));
    next_measurement_time_ = context_.runtime.Now() + interval;
  }

  Task<> RunRound() {
    Survey survey;
    co_await ProbeNodes(survey);
    co_await MeasureShards(survey);
    std::vector<PlanStep> steps = PlanRevisions(GetView(), survey);
    if (!survey.loads.empty()) {
      ReliefPlan relief = PlanRelief(GetInputs(), survey.loads);
      if (relief.step) steps.push_back(std::move(*relief.step));
      if (relief.status) {
        relief_blocked_.Clear();
      } else {
        relief_blocked_.Raise(relief.status.error().message);
      }
    }
    co_await CommitSteps(context_.metadata, std::move(steps));
    co_await context_.runtime.Sleep(kIntervalPerProbe *
                                    (survey.reachable_nodes.size() + survey.silent_nodes.size()));
  }

  const LivenessContext context_;
  const ShardMeasurement measure_shards_;
  Condition relief_blocked_{context_.conditions, "relief_blocked", Severity::kWarning};
  std::map<std::string, MonotonicTime> first_failure_times_;
  MonotonicTime next_measurement_time_ = MonotonicTime::min();
};

}  // namespace

Task<> RunCoordinator(LivenessContext context, ShardMeasurement measure_shards) {
  Coordinator coordinator(std::move(context), std::move(measure_shards));
  co_await coordinator.Run();
}

}  // namespace pinkv
