// A deterministic world of simulated machines on one thread, with virtual time.
//
// Faults are injected through SimulatedMachine (crash, pause, clock), its SimulatedDisk and the
// SimulatedNetwork. The Simulation must outlive every object that uses one of its machines.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/check.h"
#include "runtime/async/runtime.h"
#include "runtime/async/spawned_task.h"
#include "runtime/async/task_scope.h"
#include "simulation/environment/simulated_machine.h"

namespace pinkv {

class Simulation {
 public:
  // Runs inside the task that reached the probe, so it must not destroy that task. To crash the
  // machine there, it calls Pause and schedules the crash on the clock.
  using ProbeObserver = std::function<void(SimulatedMachine& machine, std::string_view name)>;
  using ProbeCounts = std::map<std::string, uint64_t, std::less<>>;

  // Adds the number in the variable PINKV_SCENARIO_SEED to `seed`.
  explicit Simulation(uint64_t seed);
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;

  SimulatedMachine& AddMachine(std::string host);

  // Runs until `condition` holds; returns false if `timeout` of virtual time passes first.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout);
  void RunFor(Duration duration);

  // Runs `task` on `machine` to completion and returns its result. Aborts the process if the task
  // deadlocks or takes more than `timeout` of virtual time.
  template <typename T>
  T RunTask(SimulatedMachine& machine, Task<T> task, Duration timeout = 1h) {
    SpawnedTask<T> spawned(machine, std::move(task));
    RunUntil([&] { return spawned.is_finished(); }, timeout);
    PINKV_CHECK(spawned.is_finished(), "the task on {} {}", machine.host(),
                clock_.has_events() ? "exceeded its virtual timeout" : "is deadlocked");
    return spawned.TakeResult();
  }

  // Its events run outside of every task, so they may destroy and create a machine's objects.
  SimulatedClock& clock() { return clock_; }
  // For the test itself and its workloads.
  SeededRandom& random() { return random_; }
  // Each component has its own generator, so one more packet or disk operation changes neither
  // the workload nor the identifiers that the nodes draw.
  SeededRandom& GetGenerator(const std::string& component);
  SimulatedNetwork& network() { return network_; }

  void SetProbeObserver(ProbeObserver observer) { probe_observer_ = std::move(observer); }
  // Calls of Runtime::ReachProbe on all machines, by name.
  const ProbeCounts& probe_counts() const { return probe_counts_; }

 private:
  friend class SimulatedMachine;

  void RecordProbe(SimulatedMachine& machine, std::string_view name);

  uint64_t seed_;
  SeededRandom random_;
  std::map<std::string, SeededRandom> generators_;
  SimulatedClock clock_;
  SimulatedNetwork network_;
  std::deque<SimulatedMachine> machines_;
  ProbeObserver probe_observer_;
  ProbeCounts probe_counts_;
  bool is_running_ = false;
};

}  // namespace pinkv
