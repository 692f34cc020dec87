// Everything nondeterministic that one event loop can use: time, randomness, disk and network.
//
// Code above src/runtime reaches the operating system only through a Runtime, so the simulator can
// run it from a seed. For the same reason, behavior never depends on pointer values or on the
// iteration order of an Abseil hash container.
#pragma once

#include <cstdint>
#include <functional>
#include <stop_token>
#include <string_view>

#include "base/units.h"
#include "runtime/async/executor.h"
#include "runtime/async/file_system.h"
#include "runtime/async/network.h"

namespace pinkv {

class InputTick;

class Runtime : public Executor {
 public:
  // The wall clock. It may jump in either direction.
  virtual UnixMillis GetUnixTime() const = 0;
  // Unlike Now(), it advances during a turn, and costs a clock read. For statistics only.
  virtual MonotonicTime ReadPreciseTime() const { return Now(); }
  // Uniform bits, suitable for unique ids.
  virtual uint64_t GetRandom() = 0;

  virtual FileSystem& file_system() = 0;
  virtual Network& network() = 0;

  // Null if the loop has no tick.
  virtual InputTick* FindInputTick() { return nullptr; }
  // Starts the pending file operations now, instead of at the end of the turn.
  virtual void SubmitDiskOperations() {}

  // Runs `function` on this loop, in posting order. The only method that other threads may call.
  virtual void Post(std::move_only_function<void()> function) = 0;

  // Calls `function` on a worker thread, which costs two thread wakeups. It may use whatever the
  // loop leaves alone meanwhile, but no Runtime, task or FileRef. Cancelling the task requests a
  // stop and blocks until `function` has returned, so it may borrow the caller's local variables.
  virtual Task<> RunOnWorker(std::function<void(const std::stop_token&)> function) = 0;

  // Marks a protocol step or a rare branch, such as "failover.sealed". The simulator counts probes
  // and injects faults right after them.
  virtual void ReachProbe(std::string_view /*name*/) {}
};

}  // namespace pinkv
