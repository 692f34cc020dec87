// The production Runtime: one event loop on io_uring. Requires Linux 6.1.
//
//   ASSIGN_OR_RETURN(auto runtime, UringRuntime::Create());
//   Status status = runtime->RunTask(DoWork(*runtime));
#pragma once

#include <functional>
#include <memory>

#include "runtime/async/runtime.h"
#include "runtime/async/spawned_task.h"

namespace pinkv {

struct EventLoopOptions {
  Duration tick_interval = 0s;  // See InputTick.
  // While the loop is busy, no I/O wakes it more often. For load generators: see WakeupLimiter.
  Duration wakeup_interval = 0s;
  // Threads that send for each loop, and the arguments of the IoOffload that activates them. With
  // any, a loop also has a ReadThread.
  unsigned send_thread_count = 0;
  double min_offload_load = 0.92;
  size_t core_count = SIZE_MAX;
};

// Any thread may create it. The first thread that runs it becomes the loop's thread for good.
// While it runs, Now() and GetUnixTime() return the time at the start of the turn.
class UringRuntime : public Runtime {
 public:
  static Result<std::unique_ptr<UringRuntime>> Create(const EventLoopOptions& options = {});

  // Runs until Stop. May be called again afterwards.
  void Run();
  // Makes the current or next Run return, after the functions posted so far. Thread-safe.
  void Stop();
  // Runs until `condition`, which is evaluated between turns, holds. Stop has no effect on it.
  virtual void RunUntil(const std::function<bool()>& condition) = 0;

  // Runs until `task` has finished and returns its result. Stop has no effect on it.
  template <typename T>
  T RunTask(Task<T> task) {
    SpawnedTask<T> spawned(*this, std::move(task));
    RunUntil([&] { return spawned.is_finished(); });
    return spawned.TakeResult();
  }

  // Waits for the kernel to finish all operations. Every task, file and socket must be destroyed
  // before. Functions that are posted afterwards never run. The destructor calls it; to destroy
  // the runtime on another thread, call it on the loop's thread first.
  virtual void Shutdown() = 0;

 private:
  bool is_stop_requested_ = false;
};

}  // namespace pinkv
