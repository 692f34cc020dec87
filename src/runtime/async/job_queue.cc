#include "runtime/async/job_queue.h"

#include <algorithm>
#include <atomic>
#include <system_error>

#include "base/logging.h"
#include "runtime/async/thread_affinity.h"

namespace pinkv {

JobQueue::~JobQueue() {
  std::unique_lock lock(mutex_);
  fallback_job_finished_.wait(lock, [this] { return fallback_job_count_ == 0; });
}

JobQueue& JobQueue::GetFallbackQueue() {
  static JobQueue queue(1);
  return queue;
}

bool JobQueue::StartFallbackThread() {
  JobQueue& queue = GetFallbackQueue();
  const std::lock_guard lock(queue.mutex_);
  if (queue.threads_.empty()) queue.TryStartThread();
  return !queue.threads_.empty();
}

void JobQueue::TryStartThread() {
  try {
    threads_.emplace_back([this](const std::stop_token& stop_token) { RunJobs(stop_token); });
    // It has inherited the affinity of the calling thread, which may be pinned.
    ResetThreadAffinity(threads_.back().native_handle());
  } catch (const std::system_error& error) {
    static std::atomic<bool> has_warned = false;
    if (has_warned.exchange(true)) return;
    LogWarning(
        "cannot start a thread, so jobs wait for the existing ones; raise the task limit: {}",
        error.what());
  }
}

void JobQueue::Submit(std::move_only_function<void()> job) {
  std::unique_lock lock(mutex_);
  if (threads_.size() < std::min(jobs_.size() + running_job_count_ + 1, max_thread_count_)) {
    TryStartThread();
  }
  if (threads_.empty()) {
    ++fallback_job_count_;
    lock.unlock();
    return SubmitToFallbackThread(std::move(job));
  }
  jobs_.push_back(std::move(job));
  // Otherwise the thread would wake up only to wait for the mutex.
  lock.unlock();
  job_submitted_.notify_one();
}

void JobQueue::SubmitToFallbackThread(std::move_only_function<void()> job) {
  auto counted_job = [this, job = std::move(job)]() mutable {
    job();
    job = nullptr;
    const std::lock_guard lock(mutex_);
    --fallback_job_count_;
    fallback_job_finished_.notify_all();
  };
  JobQueue& fallback = GetFallbackQueue();
  std::unique_lock lock(fallback.mutex_);
  if (fallback.threads_.empty()) {
    lock.unlock();
    return counted_job();
  }
  fallback.jobs_.emplace_back(std::move(counted_job));
  fallback.job_submitted_.notify_one();
}

void JobQueue::RunJobs(const std::stop_token& stop_token) {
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
