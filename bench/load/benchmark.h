// One run: discovery, preload, warmup, measurement and read-back.
#pragma once

#include <functional>
#include <vector>

#include "load/report.h"
#include "runtime/async/runtime.h"

namespace pinkv::bench {

enum class Signal {
  kNone,
  // Ends the load and proceeds to the read-back. Before the load, or repeated, it aborts the run.
  kStop,
  kNextPhase,
};

// Both are called on the control thread.
struct Console {
  std::function<Signal()> poll_signal;
  std::function<void(std::string_view)> print_line;
};

// Runs on `control`, and generates load on `worker_runtimes`, of which there are
// options.thread_count. It must not be cancelled. Wrong answers are in the report, not errors.
Task<Result<Report>> RunBenchmark(Runtime& control, std::vector<Runtime*> worker_runtimes,
                                  Options options, Console console);

}  // namespace pinkv::bench
