#include "io/uring_runtime.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "base/check.h"
#include "io/input_poller.h"
#include "io/input_tick.h"
#include "io/mailbox.h"
#include "io/uring_file_system.h"
#include "io/uring_network.h"
#include "io/wakeup_limiter.h"
#include "io/worker_pool.h"

namespace pinkv {
namespace {

// How many sockets send before a turn's disk operations start. The others send while the disk
// works.
constexpr size_t kSendCountBeforeDisk = 16;
// Bounds the time for which a stream of completions can delay tasks.
constexpr size_t kMaxCompletionsPerTurn = 1024;
// The same when a timer has expired: high enough for every connection's backlog after a pause.
constexpr size_t kMaxCompletionsBeforeTimeout = 65536;
constexpr size_t kMaxComputeThreadCount = 8;

// Not in the header, because liburing.h defines macros with common names.
class EventLoop final : public UringRuntime {
 public:
  EventLoop(std::unique_ptr<IoRing> ring, FileDescriptor epoll, FileDescriptor event,
            const EventLoopOptions& options)
      : send_thread_count_(options.send_thread_count),
        ring_(std::move(ring)),
        input_(*ring_, std::move(epoll)),
        mailbox_(*ring_, std::move(event)),
        sockets_(*this, *ring_, input_, send_thread_count_),
        file_system_(*this, *ring_),
        network_(*this, *ring_, sockets_),
        wakeups_(options.wakeup_interval),
        tick_(options.tick_interval) {}

  ~EventLoop() override { Shutdown(); }

  MonotonicTime Now() const override { return is_running_ ? now_ : MonotonicTime::clock::now(); }
  UnixMillis GetUnixTime() const override {
    return is_running_ ? unix_time_ : ReadUnixTime() / 1ms;
  }

  uint64_t GetRandom() override {
    if (unused_random_count_ == 0) {
      const int result = getentropy(random_values_.data(), sizeof(random_values_));
      PINKV_CHECK(result == 0, "getentropy failed with errno {}", errno);
      unused_random_count_ = random_values_.size();
    }
    return random_values_[--unused_random_count_];
  }

  FileSystem& file_system() override { return file_system_; }
  Network& network() override { return network_; }
  InputTick* FindInputTick() override { return &tick_; }
  void SubmitDiskOperations() override {
    if (ring_->ReleaseDiskOperations()) ring_->Submit();
  }
  void Post(std::move_only_function<void()> function) override {
    mailbox_.Post(std::move(function));
  }
  Task<> RunOnWorker(std::function<void(const std::stop_token&)> function) override {
    return compute_workers_.RunComputation(std::move(function));
  }

  void RunUntil(const std::function<bool()>& condition) override {
    PINKV_CHECK(!is_running_ && !is_shut_down_);
    if (thread_id_ == std::thread::id()) {
      thread_id_ = std::this_thread::get_id();
      ring_->Enable(send_thread_count_);
    }
    PINKV_CHECK(thread_id_ == std::this_thread::get_id(),
                "only the thread that first ran a UringRuntime may run it or shut it down");
    is_running_ = true;
    while (!condition()) {
      PrepareOperations();
      CollectCompletions();
      mailbox_.RunPostedFunctions();
      RunTurn();
    }
    PrepareOperations();
    ring_->Submit();
    is_running_ = false;
  }

  void Shutdown() override {
    if (is_shut_down_) return;
    RunUntil([this] { return !file_system_.has_pending_operations(); });
    PINKV_CHECK(sockets_.socket_count() == 0, "{} sockets outlive their runtime",
                sockets_.socket_count());
    mailbox_.Close();
    input_.Close();
    RunUntil([this] {
      return !ring_->has_pending_operations() && !sockets_.has_unprepared_operations();
    });
    is_shut_down_ = true;
  }

 private:
  MonotonicTime ReadStopwatch() override { return MonotonicTime::clock::now(); }

  static Duration ReadUnixTime() { return std::chrono::system_clock::now().time_since_epoch(); }

  void PrepareOperations() {
    sockets_.PrepareOperations(kSendCountBeforeDisk);
    // The kernel dispatches disk requests only at the end of the system call that submits them.
    if (ring_->ReleaseDiskOperations() && sockets_.has_unprepared_operations()) ring_->Submit();
    sockets_.PrepareOperations();
  }

  // These two return the number of completions.
  size_t WaitForCompletions() {
    if (HasReadyTasks()) return ring_->Poll(0s);
    const MonotonicTime now = MonotonicTime::clock::now();
    MonotonicTime deadline = std::max(GetNextDeadline(), now);
    if (now < wakeups_.earliest_wakeup()) {
      return ring_->Poll(std::min(deadline, wakeups_.earliest_wakeup()) - now,
                         kMaxCompletionsPerTurn);
    }
    if (tick_.is_active()) {
      deadline = std::clamp(tick_.next_time(), now, deadline);
    } else {
      input_.RequestWakeup();
    }
    return ring_->Poll(deadline == kNoDeadline ? Duration::max() : deadline - now);
  }

  // `count` is the result of the previous poll.
  size_t PollRemainingCompletions(size_t count, size_t max_completion_count) {
    size_t total = count;
    for (; count >= IoRing::kCompletionBatchSize && total < max_completion_count; total += count) {
      sockets_.PrepareOperations();  // Restarts the receives that ran out of buffers.
      count = ring_->Poll(0s);
    }
    return total;
  }

  void CollectCompletions() {
    const size_t count = PollRemainingCompletions(WaitForCompletions(), kMaxCompletionsPerTurn);
    now_ = MonotonicTime::clock::now();
    wakeups_.RecordTurn(now_, count);
    // The process may have been paused since the last poll. What arrived before `now_` must be
    // delivered before a timer expires.
    if (GetNextDeadline() <= now_) {
      PollRemainingCompletions(ring_->Poll(0s), kMaxCompletionsBeforeTimeout);
    }
    if (tick_.StartTurn(now_, ReadUnixTime())) input_.DispatchInput();
    // Read last, so that it is no earlier than the arrival of any request of this turn.
    unix_time_ = ReadUnixTime() / 1ms;
  }

  const unsigned send_thread_count_;
  std::unique_ptr<IoRing> ring_;
  InputPoller input_;
  Mailbox mailbox_;
  UringSocketGroup sockets_;
  UringFileSystem file_system_;
  UringNetwork network_;
  WorkerPool compute_workers_{*this, kMaxComputeThreadCount};
  WakeupLimiter wakeups_;
  InputTick tick_;

  std::thread::id thread_id_;
  bool is_running_ = false;
  bool is_shut_down_ = false;
  MonotonicTime now_;
  UnixMillis unix_time_ = 0;
  std::array<uint64_t, 32> random_values_{};
  size_t unused_random_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<UringRuntime>> UringRuntime::Create(const EventLoopOptions& options) {
  FileDescriptor event(eventfd(0, EFD_CLOEXEC));
  if (!event.is_valid()) return MakeSystemError(ErrorCode::kIo, errno, "create", "an eventfd");
  ASSIGN_OR_RETURN(auto ring, IoRing::Create());
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_valid()) return MakeSystemError(ErrorCode::kIo, errno, "create", "an epoll set");
  return std::make_unique<EventLoop>(std::move(ring), std::move(epoll), std::move(event), options);
}

void UringRuntime::Run() {
  RunUntil([this] { return std::exchange(is_stop_requested_, false); });
}

void UringRuntime::Stop() {
  Post([this] { is_stop_requested_ = true; });
}

}  // namespace pinkv
