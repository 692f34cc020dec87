#include "tools/cli/node_process.h"

#include <malloc.h>
#include <pthread.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <ctime>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <random>
#include <system_error>
#include <thread>
#include <vector>

#include "base/debounced_condition.h"
#include "base/memory_block.h"
#include "base/standard_error.h"
#include "cluster/metadata/etcd_client.h"
#include "node/supervision/memory_budget.h"
#include "node/supervision/node.h"
#include "runtime/async/huge_page_buffers.h"
#include "runtime/async/job_queue.h"
#include "runtime/async/low_memory_mode.h"
#include "runtime/async/memory_pool_capacity.h"
#include "runtime/posix/descriptor_wait.h"
#include "runtime/posix/posix_network.h"
#include "runtime/uring/loop_pool.h"
#include "runtime/uring/uring_runtime.h"
#include "server/scripting/interrupt_timer.h"
#include "tools/cli/cpu_pinner.h"
#include "tools/cli/files.h"
#include "tools/cli/memory_sampler.h"
#include "tools/cli/quantities.h"
#include "tools/cli/resource_limits.h"
#include "tools/cli/settings_reloader.h"
#include "tools/cli/steal_meter.h"

namespace pinkv {
namespace {

// The share of the memory limit that the threads together may retain as free blocks.
constexpr uint64_t kPoolMemoryDivisor = 32;
constexpr uint64_t kPageReserveDivisor = 64;
constexpr uint64_t kReservedPageBytesPerLoop = 32 * kMiB;
constexpr uint64_t kMinPoolBytes = kMiB;
// A killed process holds its lock until the kernel has released its memory.
constexpr Duration kLockTimeout = 2s;
constexpr Duration kPendingWriteTimeout = 60s;
// A file that cannot be opened closes its copy, which a brief shortage is not worth.
constexpr Duration kDescriptorTimeout = 3s;
constexpr timespec kReloadPollInterval = {.tv_sec = 1};
// A loop is the unit that moves between threads, so each copy should have its own.
constexpr size_t kMinLoopCount = 8;
constexpr Duration kRandomMoveInterval = 3ms;

sigset_t BlockSignals(std::initializer_list<int> numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : numbers) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

// The open files of the copies would be on one volume, and their new files on another. An orderly
// stop would write its record to the wrong one.
void ExitIfDirectoryIsReplaced(const FileDescriptor& lock, const std::string& data_directory) {
  if (!IsPathReplaced(lock, data_directory)) return;
  LogError(
      "{} is no longer the directory that the node has locked: a volume was mounted or "
      "unmounted there, or it was moved or deleted. The node exits",
      data_directory);
  FlushStandardError();
  _exit(EXIT_FAILURE);
}

// A thread of its own, so that a slow file system delays neither a request nor a handover.
std::jthread StartReloadThread(SettingsReloader& reloader, ConditionScope conditions,
                               std::function<void()> check_data_directory) {
  return std::jthread([&reloader, conditions,
                       check_data_directory =
                           std::move(check_data_directory)](const std::stop_token& stop) {
    const pthread_t thread = pthread_self();
    pthread_setname_np(thread, "pinkv-reload");
    const sigset_t signals = BlockSignals({SIGHUP});
    const std::stop_callback interrupt_wait(stop, [thread] { pthread_kill(thread, SIGHUP); });
    DebouncedCondition log_blocked(conditions, "log_blocked", Severity::kWarning);
    while (true) {
      check_data_directory();
      log_blocked.AddSample(MonotonicTime::clock::now(), CheckStandardError());
      reloader.CheckCertificateExpiry(std::chrono::system_clock::now().time_since_epoch() / 1ms);
      const int signal = sigtimedwait(&signals, nullptr, &kReloadPollInterval);
      if (stop.stop_requested()) return;
      if (signal == SIGHUP) {
        reloader.ReloadAll();
      } else if (errno == EAGAIN) {
        reloader.ReloadChangedCredentials();
      }
    }
  });
}

void ApplyLogLevel(const NodeConfiguration& configuration) { SetLogLevel(configuration.log_level); }

void WarnIfMemoryIsUnavailable(uint64_t memory_bytes) {
  const uint64_t available_bytes = GetAvailableMemoryBytes();
  if (memory_bytes <= available_bytes) return;
  LogWarning("memory is {}, but the cgroup or the machine safely allows only {}",
             FormatSize(memory_bytes), FormatSize(available_bytes));
}

SettingsReloader::SettingHandlers CreateSettingHandlers(Node& node) {
  const auto apply_limits = [&node](const NodeConfiguration& configuration) {
    node.ApplyLimits(configuration.node);
  };
  const auto apply_memory = [apply_limits](const NodeConfiguration& configuration) {
    WarnIfMemoryIsUnavailable(configuration.node.memory_bytes);
    apply_limits(configuration);
  };
  return {{"lease-cap", apply_limits},   {"log-level", ApplyLogLevel},
          {"max-clients", apply_limits}, {"max-transfer-rate", apply_limits},
          {"memory", apply_memory},      {"min-transfer-rate", apply_limits}};
}

void ConfigureLoopThread(size_t thread_index, uint64_t pool_bytes) {
  pthread_setname_np(pthread_self(), fmt::format("pinkv-loop-{}", thread_index).c_str());
  LimitMemoryPool(std::max(kMinPoolBytes, pool_bytes));
  // AddressSanitizer checks only buffers on the heap.
  if (!__has_feature(address_sanitizer) && pool_bytes >= kHugePageBytes) EnableHugePageBuffers();
}

// ThreadSanitizer finds races only between threads, and a light load would need just one.
std::jthread StartRandomLoopMoves(LoopPool& loops, size_t thread_count) {
  return std::jthread([&loops, thread_count](const std::stop_token& stop) {
    for (std::minstd_rand random(getpid()); !stop.stop_requested();) {
      loops.RequestMove(random() % loops.runtimes().size(), random() % thread_count);
      std::this_thread::sleep_for(kRandomMoveInterval);
    }
  });
}

Status RunThreads(Node& node, LoopPool& loops, size_t thread_count, const sigset_t& stop_signals,
                  uint64_t memory_bytes) {
  const pthread_t signal_thread = pthread_self();
  Status status;
  const auto run_node = [&]() -> Task<> {
    status = co_await node.Run();
    pthread_kill(signal_thread, SIGQUIT);
  };
  Runtime& control = *loops.runtimes()[kControlLoopIndex];
  std::optional<SpawnedTask<void>> node_task;

  CpuPinner pinner;
  const std::jthread pinner_thread = pinner.StartUpdates();
  // Stopping the loops takes every thread, so none runs them until all have started.
  std::promise<bool> all_started;
  const std::shared_future<bool> may_run = all_started.get_future();
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  try {
    for (size_t index = 0; index < thread_count; ++index) {
      threads.emplace_back([&, may_run, index] {
        if (!may_run.get()) return;
        ConfigureLoopThread(index, memory_bytes / kPoolMemoryDivisor / thread_count);
        const CpuPinner::Registration registration(pinner);
        loops.RunThread(index);
      });
    }
  } catch (const std::system_error&) {
    all_started.set_value(false);
    throw;
  }
  control.Post([&] { node_task.emplace(control, run_node()); });
  all_started.set_value(true);
  std::jthread move_thread;
  if (__has_feature(thread_sanitizer)) move_thread = StartRandomLoopMoves(loops, thread_count);
  int signal = 0;
  sigwait(&stop_signals, &signal);
  if (signal != SIGQUIT) {
    node.RequestShutdown();
    sigwait(&stop_signals, &signal);
  }
  move_thread = {};
  loops.Stop([&](size_t loop_index) {
    if (loop_index == kControlLoopIndex) node_task.reset();
    node.CloseLoop(loop_index);
  });
  threads.clear();
  return status;
}

// The loops listen whenever a copy opens, and must not wait for a name server then.
Result<NodeOptions> ResolveBindAddresses(NodeOptions options) {
  ASSIGN_OR_RETURN(options.bind_address, ResolveListenAddress(options.bind_address));
  ASSIGN_OR_RETURN(options.metrics_bind_address,
                   ResolveListenAddress(options.metrics_bind_address));
  return options;
}

// Each worker's own arena would keep the free pages of its largest job, which malloc_trim does not
// release, and they would displace the caches. See journal/memory-overhead.md.
void ConfigureHeap(uint64_t memory_bytes, size_t thread_count) {
  // From this size on, the defaults waste at most a twentieth of it.
  constexpr uint64_t kLargeMemoryBytes = 4 * kGiB;
  constexpr size_t kThreadsPerArena = 4;
  constexpr int kMinMappedBlockBytes = 256 * kKiB;
  constexpr int kTrimThresholdBytes = 2 * kMiB;
  if (memory_bytes < kLowMemoryThresholdBytes) {
    EnableLowMemoryMode();
  } else if (thread_count == 1) {
    mallopt(M_ARENA_MAX, 1);
  } else if (memory_bytes < kLargeMemoryBytes) {
    mallopt(M_ARENA_MAX,
            static_cast<int>((thread_count + kThreadsPerArena - 1) / kThreadsPerArena));
    mallopt(M_MMAP_THRESHOLD, kMinMappedBlockBytes);
    mallopt(M_TRIM_THRESHOLD, kTrimThresholdBytes);
  }
}

// Throws std::system_error if a thread cannot start.
Status StartAndRunNode(const NodeFlags& flags) {
  SettingFiles files;
  ASSIGN_OR_RETURN(NodeConfiguration configuration, LoadNodeConfiguration(flags, files));
  ApplyLogLevel(configuration);
  const size_t thread_count =
      configuration.thread_count > 0 ? configuration.thread_count : CountAvailableCores();
  ConfigureHeap(configuration.node.memory_bytes, thread_count);
  ASSIGN_OR_RETURN(NodeOptions options, ResolveBindAddresses(configuration.node));
  const sigset_t stop_signals = BlockSignals({SIGTERM, SIGINT, SIGQUIT});
  // A write to a closed log pipe, or beyond RLIMIT_FSIZE, fails instead of ending the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  SetInterruptTimersEnabled(true);
  // Every data file and every connection has a descriptor.
  RETURN_IF_ERROR(RaiseOpenFileLimit());
  SetDescriptorTimeout(kDescriptorTimeout);
  StartStandardErrorThread();
  JobQueue::StartFallbackThread();

  WarnIfMemoryIsUnavailable(options.memory_bytes);
  options.process_id = getpid();
  // Several loopback addresses are a deliberate imitation of several hosts.
  if (!IsLoopbackHost(options.advertised_host)) {
    ASSIGN_OR_RETURN(options.boot_id, ReadTextFile("/proc/sys/kernel/random/boot_id"));
    std::erase(options.boot_id, '\n');
  }
  {
    ASSIGN_OR_RETURN(const auto runtime, UringRuntime::Create());
    RETURN_IF_ERROR(
        runtime->RunTask(runtime->file_system().CreateDirectories(options.data_directory)));
  }
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockPath(options.data_directory, kLockTimeout));
  SpreadSubdirectories(lock);
  RETURN_IF_ERROR(WaitForWritesOfExitedProcesses(options.data_directory, kPendingWriteTimeout));

  const EventLoopOptions loop_options{
      .tick_interval = configuration.wakeup_interval,
      .send_thread_count = static_cast<unsigned>(configuration.send_thread_count),
      .core_count = CountAvailableCores()};
  const size_t loop_count = thread_count == 1 ? 1 : std::max(thread_count, kMinLoopCount);
  ASSIGN_OR_RETURN(const auto loops, LoopPool::Create(loop_count, thread_count, loop_options));
  // A failover may need a member that the node has not used yet.
  for (const Endpoint& member : configuration.etcd_endpoints) PrefetchHostAddresses(member.host);
  const EtcdTimeouts etcd_timeouts;
  Node node(options, loops->runtimes(), [&](Runtime& runtime) {
    // Otherwise the first member would serve the watches of all nodes.
    std::vector<Endpoint> endpoints = configuration.etcd_endpoints;
    std::swap(endpoints.front(), endpoints[runtime.GetRandom() % endpoints.size()]);
    return std::make_unique<EtcdClient>(runtime, std::move(endpoints), etcd_timeouts,
                                        configuration.etcd_credentials);
  });
  StealMeter steal_meter;
  const std::jthread memory_sampler = StartMemorySampler(
      [&] {
        const uint64_t limit_bytes = node.memory_limit_bytes();
        return MemorySamplerLimits{
            .trim_threshold_bytes = ComputeResidentTarget(limit_bytes),
            .reserve_bytes = std::min(limit_bytes / kPageReserveDivisor,
                                      kReservedPageBytesPerLoop * thread_count),
            .client_bytes = node.client_memory_bytes()};
      },
      [&, core_count = std::min(thread_count, CountAvailableCores())](uint64_t bytes) {
        node.ReportResidentMemory(bytes);
        const Duration cpu_time = Duration(1s) / CLOCKS_PER_SEC * std::clock();
        node.ReportCpuTime(cpu_time / static_cast<int64_t>(core_count));
        node.ReportStolenCpuRatio(steal_meter.MeasureRatio(std::chrono::steady_clock::now()));
      });
  SettingsReloader reloader(flags, configuration, std::move(files), CreateSettingHandlers(node),
                            node.GetConditionScope());
  const std::jthread reload_thread = StartReloadThread(reloader, node.GetConditionScope(), [&] {
    ExitIfDirectoryIsReplaced(lock, options.data_directory);
  });
  RETURN_IF_ERROR(RunThreads(node, *loops, thread_count, stop_signals, options.memory_bytes));
  LogInfo("node {} stopped", options.name);
  return {};
}

}  // namespace

void BlockReloadSignal() { BlockSignals({SIGHUP}); }

Status RunNodeProcess(const NodeFlags& flags) {
  try {
    return StartAndRunNode(flags);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::resource_unavailable_try_again) throw;
    return MakeError(ErrorCode::kResourceExhausted,
                     "cannot start the node's threads; raise the task limit or lower `threads`: {}",
                     error.what());
  }
}

}  // namespace pinkv
