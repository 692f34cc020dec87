#include "tools/cli/cpu_pinner.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <utility>

#include "runtime/async/thread_affinity.h"
#include "runtime/posix/posix.h"

namespace pinkv {
namespace {

// The first bounds the time for which a pinned thread waits for a competitor.
constexpr Duration kPinnedUpdateInterval = 10ms;
constexpr Duration kUnpinnedUpdateInterval = 100ms;
// The other CPUs remain for the workers, and for other programs.
constexpr int kCpusPerPinnedThread = 2;

// Fields 3 and 39 of proc_pid_stat(5).
constexpr int kStateFieldIndex = 0;
constexpr int kProcessorFieldIndex = 36;

Duration ReadCpuTime(pthread_t thread) {
  clockid_t clock_id = 0;
  timespec time{};
  if (pthread_getcpuclockid(thread, &clock_id) == 0) clock_gettime(clock_id, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// The space-separated fields of a file in /proc. It has none if the file cannot be read.
class ProcFields {
 public:
  explicit ProcFields(const std::string& path) {
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    size_ =
        file.is_valid() ? std::max<ssize_t>(read(file.get(), text_.data(), text_.size()), 0) : 0;
  }

  // Counts from the first field after a thread's name, which is in parentheses and may have spaces.
  absl::string_view GetField(int index) const {
    absl::string_view text(text_.data(), size_);
    text.remove_prefix(text.rfind(')') + 1);
    for (const absl::string_view field : absl::StrSplit(text, ' ', absl::SkipEmpty())) {
      if (index-- == 0) return field;
    }
    return {};
  }
  int64_t ParseField(int index) const {
    int64_t value = 0;
    return absl::SimpleAtoi(GetField(index), &value) ? value : -1;
  }

 private:
  std::array<char, kKiB> text_{};
  size_t size_ = 0;
};

std::optional<Duration> ReadRunDelay(const std::string& schedstat_path) {
  const ProcFields fields(schedstat_path);
  // A kernel may have the file without collecting the run time, which is the first field.
  return fields.ParseField(0) > 0 ? std::optional(fields.ParseField(1) * 1ns) : std::nullopt;
}

}  // namespace

CpuPinner::Registration::Registration(CpuPinner& pinner) : pinner_(pinner) {
  const std::lock_guard lock(pinner_.mutex_);
  thread_ = pinner_.threads_.insert(
      pinner_.threads_.end(),
      {.handle = pthread_self(),
       .stat_path = fmt::format("/proc/self/task/{}/stat", gettid()),
       .schedstat_path = fmt::format("/proc/self/task/{}/schedstat", gettid())});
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
  const std::optional<Duration> run_delay = ReadRunDelay(thread.schedstat_path);
  const auto cpu = static_cast<int>(ProcFields(thread.stat_path).ParseField(kProcessorFieldIndex));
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
  const std::optional<Duration> run_delay = ReadRunDelay(thread.schedstat_path);
  const bool is_starved =
      !has_run && ProcFields(thread.stat_path).GetField(kStateFieldIndex) == "R";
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
