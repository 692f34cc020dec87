#include "simulation/runner/worker_processes.h"

#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/serialization.h"

namespace pinkv {
namespace {

// Later seeds of a worker reuse the memory pages of earlier ones.
constexpr size_t kMaxSeedsPerWorker = 32;

// An anonymous file that a child writes and its parent reads afterwards.
class MemoryFile {
 public:
  MemoryFile() : descriptor_(memfd_create("pinkv-simulator", 0)) {
    PINKV_CHECK(descriptor_ >= 0, "memfd_create: {}", std::strerror(errno));
  }
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  ~MemoryFile() { close(descriptor_); }

  int descriptor() const { return descriptor_; }
  void Append(std::string_view bytes) const {
    PINKV_CHECK(write(descriptor_, bytes.data(), bytes.size()) == std::ssize(bytes));
  }
  std::string ReadAll() const {
    std::string bytes(lseek(descriptor_, 0, SEEK_END), '\0');
    PINKV_CHECK(pread(descriptor_, bytes.data(), bytes.size(), 0) == std::ssize(bytes));
    return bytes;
  }

 private:
  int descriptor_;
};

struct Worker {
  std::deque<uint64_t> seeds;
  MemoryFile reports;
  MemoryFile errors;
};

pid_t StartWorker(const Worker& worker, const WorkerOptions& options,
                  const std::function<SeedReport(uint64_t)>& run_seed) {
  std::fflush(nullptr);
  const pid_t process_id = fork();
  PINKV_CHECK(process_id >= 0, "fork: {}", std::strerror(errno));
  if (process_id > 0) return process_id;
  if (options.captures_errors) dup2(worker.errors.descriptor(), STDERR_FILENO);
  for (const uint64_t seed : worker.seeds) {
    const itimerval limit{.it_value = {.tv_sec = options.cpu_limit_seconds}};
    setitimer(ITIMER_PROF, &limit, nullptr);
    worker.reports.Append(Encode(run_seed(seed)));
  }
  std::exit(0);  // LeakSanitizer runs here.
}

Error DescribeFailure(const Worker& worker, int status) {
  const std::string cause = WIFSIGNALED(status) ? strsignal(WTERMSIG(status))
                                                : fmt::format("exit code {}", WEXITSTATUS(status));
  return {ErrorCode::kAborted, fmt::format("{}({})", worker.errors.ReadAll(), cause)};
}

}  // namespace

void RunSeedsInWorkers(
    std::deque<uint64_t> seeds, const WorkerOptions& options,
    const std::function<SeedReport(uint64_t)>& run_seed,
    const std::function<void(uint64_t, const Result<SeedReport>&)>& handle_result) {
  std::map<pid_t, std::unique_ptr<Worker>> workers;
  while (!seeds.empty() || !workers.empty()) {
    if (!seeds.empty() && workers.size() < options.job_count) {
      auto worker = std::make_unique<Worker>();
      const size_t seed_count =
          std::clamp<size_t>(seeds.size() / options.job_count / 2, 1, kMaxSeedsPerWorker);
      for (; worker->seeds.size() < seed_count; seeds.pop_front()) {
        worker->seeds.push_back(seeds.front());
      }
      const pid_t process_id = StartWorker(*worker, options, run_seed);
      workers.emplace(process_id, std::move(worker));
      continue;
    }
    int status = 0;
    const auto entry = workers.extract(wait(&status));
    PINKV_CHECK(entry, "wait: {}", std::strerror(errno));
    Worker& worker = *entry.mapped();
    const std::string reports = worker.reports.ReadAll();
    // A failure at exit, such as a leak, is attributed to the worker's last seed.
    for (ByteReader reader(reports); !reader.empty() && (status == 0 || worker.seeds.size() > 1);
         worker.seeds.pop_front()) {
      SeedReport report;
      DecodeValue(reader, report);
      handle_result(worker.seeds.front(), report);
    }
    if (worker.seeds.empty()) continue;
    handle_result(worker.seeds.front(), std::unexpected(DescribeFailure(worker, status)));
    seeds.insert(seeds.begin(), worker.seeds.begin() + 1, worker.seeds.end());
  }
}

}  // namespace pinkv
