#include "runtime/async/worker_pool.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

namespace pinkv {
namespace {

// The wakeup of a SCHED_BATCH thread never preempts an event loop.
void ConfigureComputeThread() {
  thread_local bool is_configured = false;
  if (std::exchange(is_configured, true)) return;
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
  pthread_setname_np(pthread_self(), "pinkv-worker");
}

}  // namespace

Task<> WorkerPool::RunComputation(std::function<void(const std::stop_token&)> function) {
  struct Call {
    std::stop_source stop;
    std::mutex mutex;  // Held while `function` runs.
  };
  const auto call = std::make_shared<Call>();
  const absl::Cleanup wait_for_return = [&] {
    call->stop.request_stop();
    const std::lock_guard lock(call->mutex);
  };
  co_await RunBlocking([call, &function] {
    ConfigureComputeThread();
    const std::lock_guard lock(call->mutex);
    if (!call->stop.stop_requested()) function(call->stop.get_token());
    return true;
  });
}

}  // namespace pinkv
