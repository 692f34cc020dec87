#include "runtime/uring/loop_pool.h"

#include <algorithm>
#include <ctime>
#include <mutex>

#include "runtime/uring/event_loop.h"
#include "runtime/uring/loop_balancer.h"

namespace pinkv {
namespace {

// Only the thread that runs the loop uses these members.
struct PooledLoop final : EventLoop {
  PooledLoop(LoopThread& thread, FileDescriptor epoll, size_t index)
      : EventLoop(thread, std::move(epoll)), index(index) {}

  const size_t index;
  Duration window_start_turn_time{};
  std::optional<size_t> requested_thread_index;
  bool is_closed = false;
};

struct PooledThread {
  std::vector<PooledLoop*> ListLoops() const {
    std::vector<PooledLoop*> loops;
    for (EventLoop* loop : thread->loops()) loops.push_back(static_cast<PooledLoop*>(loop));
    return loops;
  }

  void StartWindow() {
    window_start = MonotonicTime::clock::now();
    window_start_cpu_time = ReadThreadCpuTime();
    for (PooledLoop* loop : ListLoops()) loop->window_start_turn_time = loop->turn_time();
  }

  // The time outside the turns is divided among the loops like the time in them. Turns count with
  // their real duration, so that a thread that blocks or is preempted is busy too.
  std::vector<LoopBalancer::Sample> MeasureLoads(Duration window) const {
    std::vector<LoopBalancer::Sample> samples;
    double turn_load = 0;
    for (const PooledLoop* loop : ListLoops()) {
      const Duration turn_time = loop->turn_time() - loop->window_start_turn_time;
      samples.push_back({loop->index, 1.0 * turn_time / window});
      turn_load += samples.back().load;
    }
    const double cpu_load = 1.0 * (ReadThreadCpuTime() - window_start_cpu_time) / window;
    if (turn_load > 0 && cpu_load > turn_load) {
      for (LoopBalancer::Sample& sample : samples) sample.load *= cpu_load / turn_load;
    }
    return samples;
  }

  std::unique_ptr<LoopThread> thread;
  MonotonicTime window_start;
  Duration window_start_cpu_time{};
};

class UringLoopPool final : public LoopPool {
 public:
  UringLoopPool(std::vector<PooledThread> threads, std::vector<std::unique_ptr<PooledLoop>> loops)
      : threads_(std::move(threads)),
        loops_(std::move(loops)),
        open_loop_count_(loops_.size()),
        balancer_(loops_.size(), threads_.size()) {
    for (const auto& loop : loops_) runtimes_.push_back(loop.get());
  }

  std::span<Runtime* const> runtimes() const override { return runtimes_; }

  void RunThread(size_t thread_index) override {
    PooledThread& thread = threads_[thread_index];
    thread.StartWindow();
    // A thread without loops may still have to forward completions.
    thread.thread->RunUntil([&] {
      if (flagged_loop_count_ > 0) ServeFlaggedLoops(thread);
      BalanceLoops(thread_index);
      return open_loop_count_ == 0;
    });
    thread.thread->Shutdown();
  }

  void Stop(std::function<void(size_t)> close_loop) override {
    for (const auto& loop : loops_) {
      loop->Post([this, loop = loop.get(), close_loop] {
        close_loop(loop->index);
        loop->is_closed = true;
        ++flagged_loop_count_;
      });
    }
  }

  void RequestMove(size_t loop_index, size_t thread_index) override {
    loops_[loop_index]->Post([this, loop = loops_[loop_index].get(), thread_index] {
      if (!std::exchange(loop->requested_thread_index, thread_index)) ++flagged_loop_count_;
    });
  }

 private:
  void ServeFlaggedLoops(PooledThread& thread) {
    for (PooledLoop* loop : thread.ListLoops()) {
      if (const auto target = std::exchange(loop->requested_thread_index, std::nullopt)) {
        --flagged_loop_count_;
        const std::lock_guard lock(mutex_);
        balancer_.RecordMove({loop->index, *target});
        MoveLoop({loop->index, *target});
      } else if (loop->is_closed && loop->DrainOperations()) {
        thread.thread->RemoveLoop(*loop);
        if (--open_loop_count_ > 0) continue;
        for (const PooledThread& other : threads_) other.thread->Post([] {});
      }
    }
  }

  void BalanceLoops(size_t thread_index) {
    PooledThread& thread = threads_[thread_index];
    if (thread.thread->Now() - thread.window_start < LoopBalancer::kWindowDuration) return;
    const MonotonicTime now = MonotonicTime::clock::now();
    const Duration window = now - thread.window_start;
    const std::vector<LoopBalancer::Sample> samples = thread.MeasureLoads(window);
    thread.StartWindow();
    // A thread that is preempted while it holds the lock must not delay the others.
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return;
    for (const auto& move : balancer_.BalanceThread(thread_index, now, window, samples)) {
      MoveLoop(move);
    }
  }

  void MoveLoop(LoopBalancer::Move move) {
    PooledThread& target = threads_[move.thread_index];
    loops_[move.loop_index]->MoveTo(*target.thread, [&target] { target.StartWindow(); });
  }

  std::vector<PooledThread> threads_;
  std::vector<std::unique_ptr<PooledLoop>> loops_;
  std::vector<Runtime*> runtimes_;
  std::atomic<size_t> open_loop_count_;
  // The loops that are closed or have a requested move.
  std::atomic<size_t> flagged_loop_count_ = 0;
  std::mutex mutex_;
  LoopBalancer balancer_;
};

}  // namespace

Result<std::unique_ptr<LoopPool>> LoopPool::Create(size_t loop_count, size_t thread_count,
                                                   const EventLoopOptions& options) {
  std::vector<PooledThread> threads(thread_count);
  for (PooledThread& thread : threads) {
    ASSIGN_OR_RETURN(thread.thread, LoopThread::Create(options));
  }
  std::vector<std::unique_ptr<PooledLoop>> loops;
  for (size_t index = 0; index < loop_count; ++index) {
    ASSIGN_OR_RETURN(FileDescriptor epoll, CreateEpollSet());
    loops.push_back(std::make_unique<PooledLoop>(*threads.front().thread, std::move(epoll), index));
  }
  return std::make_unique<UringLoopPool>(std::move(threads), std::move(loops));
}

}  // namespace pinkv
