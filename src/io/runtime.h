// Everything nondeterministic that one event loop can use: time, randomness, disk and network.
//
// Code above src/io reaches the operating system only through a Runtime, so the simulator can run
// it from a seed. For the same reason, behavior never depends on pointer values or on the iteration
// order of an Abseil hash container.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "base/units.h"
#include "io/executor.h"
#include "io/file_system.h"
#include "io/network.h"

namespace pinkv {

class Runtime : public Executor {
 public:
  // The wall clock. It may jump in either direction.
  virtual UnixMillis GetUnixTime() const = 0;
  // Uniform bits, suitable for unique ids.
  virtual uint64_t GetRandom() = 0;

  virtual FileSystem& file_system() = 0;
  virtual Network& network() = 0;

  // Runs `function` on this loop, in posting order. The only method that other threads may call.
  virtual void Post(std::move_only_function<void()> function) = 0;

  // Marks a protocol step or a rare branch, such as "failover.sealed". The simulator counts probes
  // and injects faults right after them.
  virtual void ReachProbe(std::string_view /*name*/) {}
};

}  // namespace pinkv
