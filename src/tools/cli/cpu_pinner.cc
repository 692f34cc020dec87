#include "tools/cli/cpu_pinner.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <sstream>
#include <utility>

#include "runtime/async/thread_affinity.h"

namespace pinkv {
namespace {

// The first bounds the time for which a pinned thread waits for a competitor.
constexpr Duration kPinnedUpdateInterval = 10ms;
constexpr Duration kUnpinnedUpdateInterval = 100ms;
// The other CPUs remain for the workers, and for other programs.
constexpr int kCpusPerPinnedThread = 2;

struct SchedulerState {
  bool is_runnable = false;
  int last_cpu = -1;
};

Duration ReadCpuTime(pthread_t thread) {
  clockid_t clock_id = 0;
  timespec time{};
  if (pthread_getcpuclockid(thread, &clock_id) == 0) clock_gettime(clock_id, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

std::optional<Duration> ReadRunDelay(const std::string& proc_directory) {
  int64_t run_time_ns = 0;
  int64_t run_delay_ns = 0;
  std::ifstream(proc_directory + "/schedstat") >> run_time_ns >> run_delay_ns;
  // A kernel may have the file without collecting its values.
  return run_time_ns > 0 ? std::optional(run_delay_ns * 1ns) : std::nullopt;
}

// See proc_pid_stat(5). The second field is the thread's name, which may contain spaces.
SchedulerState ReadSchedulerState(const std::string& proc_directory) {
  constexpr int kStateFieldNumber = 3;
  constexpr int kProcessorFieldNumber = 39;
  std::string text;
  std::getline(std::ifstream(proc_directory + "/stat"), text);
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  fields >> text;
  SchedulerState state{.is_runnable = text == "R"};
  for (int number = kStateFieldNumber + 1; number < kProcessorFieldNumber; ++number) fields >> text;
  fields >> state.last_cpu;
  return state;
}

}  // namespace

CpuPinner::Registration::Registration(CpuPinner& pinner) : pinner_(pinner) {
  const std::lock_guard lock(pinner_.mutex_);
  thread_ = pinner_.threads_.insert(
      pinner_.threads_.end(),
      {.handle = pthread_self(), .proc_directory = fmt::format("/proc/self/task/{}", gettid())});
}

CpuPinner::Registration::~Registration() {
  const std::lock_guard lock(pinner_.mutex_);
  if (thread_->pinned_cpu) ResetThreadAffinity(thread_->handle);
  pinner_.threads_.erase(thread_);
}

std::jthread CpuPinner::StartUpdates() {
  return std::jthread([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) std::this_thread::sleep_for(Update(MonotonicTime::clock::now()));
  });
}

Duration CpuPinner::Update(MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  const cpu_set_t process_cpus = GetProcessAffinity();
  Duration delay = kUnpinnedUpdateInterval;
  for (Thread& thread : threads_) {
    const Duration previous_cpu_time = std::exchange(thread.cpu_time, ReadCpuTime(thread.handle));
    if (thread.pinned_cpu) {
      ReviewPin(thread, now, process_cpus, /*has_run=*/thread.cpu_time > previous_cpu_time);
      delay = kPinnedUpdateInterval;
    } else if (thread.schedule.IsPinDue(now, thread.cpu_time)) {
      TryPin(thread, now, process_cpus);
      if (thread.pinned_cpu) delay = kPinnedUpdateInterval;
    }
  }
  return delay;
}

void CpuPinner::TryPin(Thread& thread, MonotonicTime now, const cpu_set_t& process_cpus) {
  cpu_set_t cpus = GetThreadAffinity(thread.handle);
  if (!CPU_EQUAL(&cpus, &process_cpus) ||
      CountPinnedThreads() >= CPU_COUNT(&process_cpus) / kCpusPerPinnedThread) {
    return;
  }
  const std::optional<Duration> run_delay = ReadRunDelay(thread.proc_directory);
  const int cpu = ReadSchedulerState(thread.proc_directory).last_cpu;
  if (!run_delay || cpu < 0 || !CPU_ISSET(cpu, &process_cpus) ||
      std::ranges::count(threads_, cpu, &Thread::pinned_cpu) > 0) {
    return;
  }
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  if (pthread_setaffinity_np(thread.handle, sizeof(cpus), &cpus) != 0) return;
  thread.pinned_cpu = cpu;
  thread.schedule.StartPin(now, *run_delay);
}

void CpuPinner::ReviewPin(Thread& thread, MonotonicTime now, const cpu_set_t& process_cpus,
                          bool has_run) {
  const int cpu = *thread.pinned_cpu;
  const bool is_allowed = CPU_ISSET(cpu, &process_cpus);
  const cpu_set_t cpus = GetThreadAffinity(thread.handle);
  // A cpuset that has lost `cpu` changes the mask too, but the kernel would restore the pin later.
  if (is_allowed && (CPU_COUNT(&cpus) != 1 || !CPU_ISSET(cpu, &cpus))) {
    return thread.pinned_cpu.reset();
  }
  const std::optional<Duration> run_delay = ReadRunDelay(thread.proc_directory);
  const bool is_starved = !has_run && ReadSchedulerState(thread.proc_directory).is_runnable;
  if (is_allowed && run_delay &&
      thread.schedule.ContinuePin(now, {.run_delay = *run_delay, .is_starved = is_starved})) {
    return;
  }
  ResetThreadAffinity(thread.handle);
  thread.pinned_cpu.reset();
}

int CpuPinner::CountPinnedThreads() const {
  return static_cast<int>(std::ranges::count_if(
      threads_, [](const Thread& thread) { return thread.pinned_cpu.has_value(); }));
}

}  // namespace pinkv
