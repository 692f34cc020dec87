// Runs seeds in child processes, so that a crash ends only the seed that caused it.
#pragma once

#include <deque>
#include <functional>

#include "base/result.h"
#include "simulation/runner/seed_run.h"

namespace pinkv {

struct WorkerOptions {
  size_t job_count = 1;
  // A seed that uses more CPU time fails. It ends loops that never advance the virtual time.
  int cpu_limit_seconds = 120;
  // If true, a failed seed's standard error becomes its error message.
  bool captures_errors = true;
};

// Calls `run_seed` for each seed in a child, and `handle_result` in this process, in any order.
// The process must have no other thread and no other child.
void RunSeedsInWorkers(
    std::deque<uint64_t> seeds, const WorkerOptions& options,
    const std::function<SeedReport(uint64_t)>& run_seed,
    const std::function<void(uint64_t, const Result<SeedReport>&)>& handle_result);

}  // namespace pinkv
