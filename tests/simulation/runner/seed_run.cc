#include "simulation/runner/seed_run.h"

#include "base/logging.h"
#include "simulation/cluster/protocol_steps.h"
#include "simulation/runner/seed_plan.h"

namespace pinkv {
namespace {

constexpr Duration kMaxUsualFaultDuration = 6s;

class SeedRun {
 public:
  explicit SeedRun(SeedPlan plan)
      : plan_(std::move(plan)), cluster_(plan_.options), random_(cluster_.random()) {}

  SeedReport Run() {
    LogInfo("simulator: {}", plan_.ToString());
    if (!plan_.has_bootstrap_faults) cluster_.WaitUntilSettled();
    cluster_.StartClients();
    if (!plan_.fault_kinds.empty()) ScheduleFaults();
    if (plan_.etcd_failure != EtcdFailure::kNone) ScheduleEtcdFailure();
    TaskScope operator_scope(cluster_.client_machine());
    operator_scope.Spawn(RunOperator(cluster_.traffic(), plan_.operations, cluster_.clients()));
    cluster_.simulation().RunFor(plan_.duration);
    operator_scope.CancelAll();
    if (plan_.etcd_failure == EtcdFailure::kRollback) return FinishReport();
    if (plan_.etcd_failure != EtcdFailure::kNone &&
        plan_.max_fault_duration > kMaxUsualFaultDuration) {
      // After a pause of most clocks, a shard's time is unconfirmed for as long as that pause.
      cluster_.faults().HealPermanently();
      cluster_.simulation().RunFor(plan_.max_fault_duration);
    }
    cluster_.HealAndCheckConvergence();
    return FinishReport();
  }

 private:
  void ScheduleAtRandomTime(Duration max_delay, SimulatedClock::Callback callback) {
    cluster_.simulation().clock().ScheduleAfter(random_.DrawDuration(0s, max_delay),
                                                std::move(callback));
  }

  SimulatedNode& DrawNode() { return random_.DrawElement(cluster_.nodes()); }

  void ScheduleFaults() {
    for (int64_t count = plan_.duration / plan_.mean_fault_interval; count > 0; --count) {
      ScheduleAtRandomTime(plan_.duration, [this] { InjectFault(DrawNode()); });
    }
    if (std::ranges::count(plan_.fault_kinds, FaultKind::kRolledBackDisk) > 0) {
      for (int64_t count = plan_.duration / 200ms; count > 0; --count) {
        ScheduleAtRandomTime(plan_.duration,
                             [this] { cluster_.faults().SaveSnapshot(DrawNode()); });
      }
    }
    for (const std::string_view step : kProtocolSteps) ScheduleStepFault(step);
    for (const std::string_view step : kStorageSteps) ScheduleStepFault(step);
    for (const std::string_view step : kRareSteps) {
      if (random_.DrawBool(0.2)) continue;
      cluster_.faults().RunAtProbe(step, std::bind_front(&SeedRun::InjectStepFault, this, step));
    }
  }

  // Once or three times, so that etcd also returns to elections that it has missed.
  void ScheduleEtcdFailure() {
    SimulatedClock& clock = cluster_.simulation().clock();
    if (plan_.etcd_failure == EtcdFailure::kRollback) {
      return ScheduleAtRandomTime(plan_.duration / 4, [this] { BackUpAndRollBackEtcd(); });
    }
    const Duration period = plan_.duration / random_.DrawOneOf({1, 3});
    for (Duration start{}; start + period <= plan_.duration; start += period) {
      const Duration delay = random_.DrawDuration(0s, period / 5);
      clock.ScheduleAfter(start + delay, [=, this] { FailEtcd(period - delay); });
    }
  }

  void FailEtcd(Duration duration) {
    FaultInjector& faults = cluster_.faults();
    if (plan_.etcd_failure == EtcdFailure::kOutage) {
      faults.Inject(FaultKind::kEtcdOutage, DrawNode(), duration);
    } else if (plan_.etcd_failure == EtcdFailure::kSlowness) {
      faults.Inject(FaultKind::kSlowEtcd, DrawNode(), duration);
    } else {
      for (SimulatedNode& node : cluster_.nodes()) {
        if (random_.DrawBool(0.6)) faults.Inject(FaultKind::kEtcdUnreachable, node, duration);
      }
    }
  }

  // A node that has seen the later records would report the rollback at once. So each node reaches
  // etcd either before it or after it.
  void BackUpAndRollBackEtcd() {
    SimulatedMetadata& metadata = cluster_.metadata();
    std::vector<bool> is_early;
    for (SimulatedNode& node : cluster_.nodes()) {
      is_early.push_back(random_.DrawBool(0.5));
      metadata.SetReachable(node.machine(), is_early.back());
    }
    ScheduleAtRandomTime(plan_.duration / 2, [=, this, &metadata, backup = metadata.List("")] {
      LogInfo("simulator: etcd is rolled back");
      cluster_.RollBackEtcd(backup);
      for (size_t index = 0; index < is_early.size(); ++index) {
        metadata.SetReachable(cluster_.nodes()[index].machine(), !is_early[index]);
      }
    });
  }

  void ScheduleStepFault(std::string_view step) {
    if (!random_.DrawBool(plan_.step_fault_probability)) return;
    const auto inject = [this, step](SimulatedNode& node) {
      if (random_.DrawBool(0.3)) {
        // Lands between this step and the next one, when some of its messages have arrived.
        ScheduleAtRandomTime(2 * (plan_.options.cluster.network.max_latency +
                                  plan_.options.cluster.disk.max_latency),
                             [this, &node] { InjectFault(node); });
      } else {
        InjectStepFault(step, node);
      }
    };
    const Duration max_delay = plan_.has_bootstrap_faults ? 0s : plan_.duration * 3 / 4;
    ScheduleAtRandomTime(max_delay, [=, this] { cluster_.faults().RunAtProbe(step, inject); });
  }

  void InjectStepFault(std::string_view step, SimulatedNode& node) {
    if (InjectFault(random_.DrawBool(0.6) ? node : DrawNode())) {
      ++report_.faulted_probes[std::string(step)];
    }
  }

  // Without etcd, a new shard stays like that for long. A lost disk then needs `recover-shard`.
  bool HasShardWithTwoMembers() {
    return std::ranges::any_of(cluster_.GetView().shards, [](const auto& entry) {
      const ShardRecord& shard = entry.second.record;
      return shard.witness == CopyId{} &&
             std::cmp_less(std::ranges::count_if(shard.members, &Member::is_voter),
                           kCopiesPerShard);
    });
  }

  bool InjectFault(SimulatedNode& node) {
    const FaultKind kind = random_.DrawElement(plan_.fault_kinds);
    if (kind == FaultKind::kEmptyDisk && plan_.etcd_failure != EtcdFailure::kNone &&
        HasShardWithTwoMembers()) {
      return false;
    }
    const Duration max_duration = plan_.max_fault_duration / random_.DrawOneOf({1, 1, 5, 50});
    if (!cluster_.faults().Inject(kind, node, random_.DrawDuration(0s, max_duration))) return false;
    ++report_.totals[fmt::format("faults: {}", GetName(kind))];
    return true;
  }

  SeedReport FinishReport() {
    const TrafficCounters& counters = cluster_.traffic().counters();
    report_.totals.insert({{"commands: executed", counters.executed_count},
                           {"commands: executed on replicas", counters.replica_read_count},
                           {"commands: rejected", counters.rejected_count},
                           {"commands: unanswered", counters.unanswered_count},
                           {"requests: scripts", counters.script_count},
                           {"requests: EXEC after WATCH", counters.watched_transaction_count},
                           {"requests: FLUSHALL", counters.flush_count},
                           {"operations: backup succeeded", counters.backup_count},
                           {"operations: restore to a time", counters.time_restore_count},
                           {"seeds without faults", plan_.fault_kinds.empty() ? 1 : 0},
                           {"virtual milliseconds", cluster_.GetElapsedTime() / 1ms}});
    for (const auto& [id, operation] : cluster_.GetView().operations) {
      ++report_.totals[fmt::format("operations: {} {}", GetName(operation.record.type),
                                   GetName(operation.record.state))];
    }
    const Simulation::ProbeCounts& probe_counts = cluster_.simulation().probe_counts();
    report_.reached_probes.insert(probe_counts.begin(), probe_counts.end());
    // Every latency is drawn from this generator, so its state reflects the number of events.
    report_.trace_hash = cluster_.trace_hash() ^ random_.DrawBits();
    return report_;
  }

  const SeedPlan plan_;
  CheckedCluster cluster_;
  SeededRandom& random_;
  SeedReport report_;
};

}  // namespace

void SeedReport::Add(const SeedReport& other) {
  trace_hash += other.trace_hash;
  for (const auto counts :
       {&SeedReport::totals, &SeedReport::reached_probes, &SeedReport::faulted_probes}) {
    for (const auto& [name, count] : other.*counts) (this->*counts)[name] += count;
  }
}

SeedReport RunSeed(uint64_t seed) { return SeedRun(DrawSeedPlan(seed)).Run(); }

}  // namespace pinkv
