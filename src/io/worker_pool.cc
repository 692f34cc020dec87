#include "io/worker_pool.h"

namespace pinkv {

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
