#include "base/standard_error.h"

#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/units.h"

namespace pinkv {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxQueuedBytes = 4 * kMiB;
// Callers wait for their lines, so that a killed process has written them, up to this total.
constexpr Duration kMaxWaitPerSecond = 20ms;
constexpr Duration kStallTimeout = 1s;

void WriteAll(std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = write(STDERR_FILENO, text.data(), text.size());
    if (count > 0) {
      text.remove_prefix(count);
    } else if (count < 0 && errno == EAGAIN) {
      pollfd entry{.fd = STDERR_FILENO, .events = POLLOUT};
      poll(&entry, 1, -1);
    } else if (count == 0 || errno != EINTR) {
      return;
    }
  }
}

class StandardErrorQueue {
 public:
  void StartThread() {
    std::thread([this] { WriteQueuedText(); }).detach();
    const std::lock_guard lock(mutex_);
    has_thread_ = true;
  }

  void AppendText(std::string_view text) {
    std::unique_lock lock(mutex_);
    if (!has_thread_) return WriteAll(text);
    if (!queue_.empty() && queue_.size() + text.size() > kMaxQueuedBytes) {
      ++dropped_count_;
      return;
    }
    queue_ += text;
    ++appended_count_;
    text_queued_.notify_one();
    const Clock::time_point start_time = Clock::now();
    if (start_time >= wait_renewal_time_) {
      wait_renewal_time_ = start_time + 1s;
      remaining_wait_ = kMaxWaitPerSecond;
    }
    if (remaining_wait_ <= 0s || IsStalled()) return;
    WaitForQueuedText(lock, remaining_wait_);
    remaining_wait_ -= Clock::now() - start_time;
  }

  void FlushText() {
    std::unique_lock lock(mutex_);
    if (!IsStalled()) WaitForQueuedText(lock, kStallTimeout);
  }

  Status CheckProgress() {
    const std::lock_guard lock(mutex_);
    if (!IsStalled()) return {};
    return MakeError(ErrorCode::kTimeout,
                     "standard error is blocked: {} bytes of log wait, and {} lines were dropped",
                     queue_.size(), dropped_count_);
  }

 private:
  bool IsStalled() const {
    return write_start_time_ && Clock::now() - *write_start_time_ >= kStallTimeout;
  }

  void WaitForQueuedText(std::unique_lock<std::mutex>& lock, Duration timeout) {
    text_written_.wait_for(lock, timeout,
                           [this, count = appended_count_] { return written_count_ >= count; });
  }

  [[noreturn]] void WriteQueuedText() {
    pthread_setname_np(pthread_self(), "pinkv-log");
    std::unique_lock lock(mutex_);
    while (true) {
      text_queued_.wait(lock, [this] { return written_count_ < appended_count_; });
      std::string text = std::exchange(queue_, {});
      if (const uint64_t count = std::exchange(dropped_count_, 0); count > 0) {
        text +=
            fmt::format("pinkv: dropped {} log lines while standard error was blocked\n", count);
      }
      const uint64_t count = appended_count_;
      write_start_time_ = Clock::now();
      lock.unlock();
      WriteAll(text);
      lock.lock();
      write_start_time_.reset();
      written_count_ = count;
      text_written_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable text_queued_;
  std::condition_variable text_written_;
  bool has_thread_ = false;
  std::string queue_;
  uint64_t appended_count_ = 0;
  uint64_t written_count_ = 0;
  uint64_t dropped_count_ = 0;
  std::optional<Clock::time_point> write_start_time_;
  Clock::time_point wait_renewal_time_;
  Duration remaining_wait_{};
};

// Never destroyed, because its thread may be blocked when the process ends.
StandardErrorQueue& GetQueue() {
  static auto* const kQueue = new StandardErrorQueue;
  return *kQueue;
}

}  // namespace

void WriteToStandardError(std::string_view text) { GetQueue().AppendText(text); }
void StartStandardErrorThread() { GetQueue().StartThread(); }
void FlushStandardError() { GetQueue().FlushText(); }
Status CheckStandardError() { return GetQueue().CheckProgress(); }

}  // namespace pinkv
