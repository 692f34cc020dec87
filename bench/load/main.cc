// pinkv-bench: threads, signals and output files around RunBenchmark.

#include <csignal>
#include <cstring>
#include <fstream>
#include <iostream>
#include <thread>

#include "load/benchmark.h"
#include "load/command_line.h"
#include "runtime/posix/posix.h"
#include "runtime/uring/uring_runtime.h"

namespace pinkv::bench {
namespace {

void PrintLine(std::string_view line) { std::cout << line << '\n' << std::flush; }

// Threads that start later inherit the signal mask.
Console CreateConsole() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGUSR1}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const auto poll_signal = [signals] {
    const timespec no_wait{};
    const int number = sigtimedwait(&signals, nullptr, &no_wait);
    if (number < 0) return Signal::kNone;
    return number == SIGUSR1 ? Signal::kNextPhase : Signal::kStop;
  };
  return {.poll_signal = poll_signal, .print_line = PrintLine};
}

Result<Report> RunOnThreads(const Options& options) {
  Console console = CreateConsole();
  ASSIGN_OR_RETURN(const auto control, UringRuntime::Create());
  std::vector<std::unique_ptr<UringRuntime>> runtimes(options.thread_count);
  for (auto& runtime : runtimes) {
    ASSIGN_OR_RETURN(runtime, UringRuntime::Create({.wakeup_interval = options.wakeup_interval}));
  }
  std::vector<Runtime*> worker_runtimes;
  std::vector<std::jthread> threads;
  for (const auto& runtime : runtimes) {
    worker_runtimes.push_back(runtime.get());
    threads.emplace_back([&runtime] {
      runtime->Run();
      runtime->Shutdown();
    });
  }
  Result<Report> report =
      control->RunTask(RunBenchmark(*control, worker_runtimes, options, std::move(console)));
  for (const auto& runtime : runtimes) runtime->Stop();
  return report;
}

// Returns the exit code.
Result<int> RunCommandLine(const std::vector<std::string>& arguments) {
  ASSIGN_OR_RETURN(const std::optional<Options> options, ParseCommandLine(arguments));
  if (!options) return 0;
  std::ofstream json_file;
  const auto check_json_file = [&]() -> Status {
    if (json_file) return {};
    return MakeError(ErrorCode::kIo, "cannot write --json {:?}: {}", options->json_path,
                     std::strerror(errno));
  };
  if (!options->json_path.empty()) json_file.open(options->json_path);
  RETURN_IF_ERROR(check_json_file());

  RETURN_IF_ERROR(RaiseOpenFileLimit());
  ASSIGN_OR_RETURN(const Report report, RunOnThreads(*options));
  PrintLine(FormatTextReport(report));
  if (json_file.is_open()) json_file << FormatJsonReport(report, *options) << '\n' << std::flush;
  RETURN_IF_ERROR(check_json_file());
  return report.GetExitCode();
}

}  // namespace
}  // namespace pinkv::bench

int main(int argc, char** argv) {
  const pinkv::Result<int> exit_code = pinkv::bench::RunCommandLine({argv + 1, argv + argc});
  if (!exit_code) fmt::print(stderr, "pinkv-bench: {}\n", exit_code.error());
  return exit_code.value_or(pinkv::bench::kExitFailure);
}
