#include "io/worker_pool.h"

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

void WorkerPool::Submit(std::move_only_function<void()> job) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
  if (threads_.size() < std::min(jobs_.size() + running_job_count_, max_thread_count_)) {
    threads_.emplace_back([this](const std::stop_token& stop_token) { RunJobs(stop_token); });
  }
  job_submitted_.notify_one();
}

void WorkerPool::RunJobs(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (job_submitted_.wait(lock, stop_token, [this] { return !jobs_.empty(); })) {
    auto job = std::move(jobs_.front());
    jobs_.pop_front();
    ++running_job_count_;
    lock.unlock();
    job();
    lock.lock();
    --running_job_count_;
  }
}

}  // namespace pinkv
