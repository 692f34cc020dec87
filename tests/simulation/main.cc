// pinkv-simulator: runs whole simulated clusters from seeds. See docs/testing.md.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <CLI/CLI.hpp>

#include <fstream>

#include "base/logging.h"
#include "simulation/cluster/protocol_steps.h"
#include "simulation/runner/worker_processes.h"

namespace pinkv {
namespace {

constexpr uint64_t kMaxRangeSize = 100'000'000;

struct SimulatorOptions {
  std::vector<std::string> seed_ranges;
  std::string seed_file;
  WorkerOptions workers;
  int verbosity = 0;
  bool prints_coverage = false;
  bool requires_coverage = false;
};

Result<std::deque<uint64_t>> ListSeeds(const SimulatorOptions& options) {
  std::vector<std::string> ranges = options.seed_ranges;
  std::ifstream file(options.seed_file);
  for (std::string line; std::getline(file, line);) {
    for (const auto range :
         absl::StrSplit(line.substr(0, line.find('#')), ' ', absl::SkipEmpty())) {
      ranges.emplace_back(range);
    }
  }
  std::deque<uint64_t> seeds;
  for (const std::string& range : ranges) {
    const std::vector<std::string> ends = absl::StrSplit(range, absl::MaxSplits('-', 1));
    uint64_t first = 0;
    uint64_t last = 0;
    if (!absl::SimpleAtoi(ends.front(), &first) || !absl::SimpleAtoi(ends.back(), &last) ||
        first > last || last - first >= kMaxRangeSize) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "invalid seeds {:?}: expected FIRST[-LAST] with 1 to {} seeds", range,
                       kMaxRangeSize);
    }
    for (uint64_t offset = 0; offset <= last - first; ++offset) seeds.push_back(first + offset);
  }
  if (seeds.empty()) return MakeError(ErrorCode::kInvalidArgument, "no seeds; see --help");
  return seeds;
}

void PrintCoverage(SeedReport sum) {
  for (const auto& [name, count] : sum.totals) fmt::print("{:40}{:>12}\n", name, count);
  fmt::print("\n{:40}{:>12}{:>12}\n", "probe", "reached", "faulted");
  for (const auto& [name, count] : sum.reached_probes) {
    fmt::print("{:40}{:>12}{:>12}\n", name, count, sum.faulted_probes[name]);
  }
}

bool CheckCoverage(const SeedReport& sum) {
  bool is_complete = true;
  for (const std::string_view step : kProtocolSteps) {
    if (sum.faulted_probes.contains(std::string(step))) continue;
    fmt::print("no fault was injected at {}\n", step);
    is_complete = false;
  }
  return is_complete;
}

int RunSimulator(SimulatorOptions options) {
  const Result<std::deque<uint64_t>> seeds = ListSeeds(options);
  if (!seeds) {
    fmt::print(stderr, "{}\n", seeds.error());
    return 2;
  }
  constexpr std::array kLogLevels = {LogLevel::kOff, LogLevel::kInfo, LogLevel::kDebug};
  SetLogLevel(kLogLevels.at(std::clamp(options.verbosity, 0, 2)));
  options.workers.captures_errors = options.verbosity == 0;

  SeedReport sum;
  std::set<uint64_t> failed_seeds;
  size_t passed_count = 0;
  RunSeedsInWorkers(*seeds, options.workers, RunSeed, [&](uint64_t seed, const auto& report) {
    if (report) {
      ++passed_count;
      sum.Add(*report);
    } else {
      failed_seeds.insert(seed);
      fmt::print("seed {} failed: {}\n", seed, report.error());
    }
  });
  if (options.prints_coverage) PrintCoverage(sum);
  const bool is_covered = !options.requires_coverage || CheckCoverage(sum);
  fmt::print("{} seeds passed, {} failed; trace hash {:016x}\n", passed_count, failed_seeds.size(),
             sum.trace_hash);
  if (failed_seeds.empty()) return is_covered ? 0 : 1;
  fmt::print("failed seeds: {}\nreproduce one with: pinkv-simulator --seeds {} -v\n",
             fmt::join(failed_seeds, ","), *failed_seeds.begin());
  return 1;
}

}  // namespace
}  // namespace pinkv

int main(int argc, char** argv) {
  pinkv::SimulatorOptions options;
  CLI::App app("Runs simulated pinkv clusters under faults and checks the promises P1 to P5.");
  app.add_option("--seeds", options.seed_ranges, "FIRST[-LAST], separated by commas")
      ->delimiter(',');
  app.add_option("--seed-file", options.seed_file,
                 "More seeds, separated by spaces or lines; # starts a comment")
      ->check(CLI::ExistingFile);
  app.add_option("--jobs", options.workers.job_count, "Number of worker processes")
      ->check(CLI::Range(1, 256));
  app.add_flag("-v,--verbose", options.verbosity,
               "Log in virtual time; twice adds probes and client errors");
  app.add_flag("--coverage", options.prints_coverage, "Print counts of faults and probes");
  app.add_flag("--require-coverage", options.requires_coverage,
               "Fail unless a fault hit every step of failover, sync and handoff");
  CLI11_PARSE(app, argc, argv);
  return pinkv::RunSimulator(std::move(options));
}
