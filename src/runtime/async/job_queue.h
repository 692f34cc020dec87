// Functions that run on other threads, which start on demand. Thread-safe.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace pinkv {

// If the process is at its task limit, a job waits for one of the queue's threads. A queue without
// any uses the fallback thread, or the caller's if that has not been started.
class JobQueue {
 public:
  explicit JobQueue(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  // Waits for the submitted jobs.
  ~JobQueue();

  void Submit(std::move_only_function<void()> job);

  // Starts the one fallback thread of the process. Returns false if it cannot.
  static bool StartFallbackThread();

 private:
  static JobQueue& GetFallbackQueue();
  // Requires `mutex_`.
  void TryStartThread();
  void RunJobs(const std::stop_token& stop_token);
  void SubmitToFallbackThread(std::move_only_function<void()> job);

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable_any job_submitted_;
  std::condition_variable fallback_job_finished_;
  std::deque<std::move_only_function<void()>> jobs_;
  size_t running_job_count_ = 0;
  size_t fallback_job_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace pinkv
