// A deterministic world of simulated machines on one thread, with virtual time.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <type_traits>

#include "base/check.h"
#include "io/runtime.h"
#include "io/task_scope.h"

namespace pinkv {

// One host with one event loop, one disk and one network address (its name).
class SimulatedMachine : public Runtime {
 public:
  // Loses or tears unsynced writes and undoes unsynced directory changes. The caller first destroys
  // the objects that run on this machine.
  virtual void LosePower() = 0;
};

class Simulation {
 public:
  explicit Simulation(uint64_t seed);
  ~Simulation();

  SimulatedMachine& AddMachine(std::string host);

  // Runs until `condition` holds; returns false if `timeout` of virtual time passes first.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout);
  void RunFor(Duration duration);

  // Runs `task` on `machine` to completion and returns its result.
  template <typename T>
  T RunTask(SimulatedMachine& machine, Task<T> task);
};

}  // namespace pinkv
