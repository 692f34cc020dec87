// Decides which thread runs each event loop. Loops on one thread share its wakeups, system calls
// and disk submissions, so they stay together until it is too busy. See journal/loop-packing.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "base/units.h"

namespace pinkv {

// A pure state machine. A load is a fraction of one core. At first, thread 0 has every loop.
class LoopBalancer {
 public:
  // How often a busy thread should report.
  static constexpr Duration kWindowDuration = 40ms;

  struct Sample {
    size_t loop_index = 0;
    double load = 0;
  };
  struct Move {
    size_t loop_index = 0;
    size_t thread_index = 0;
  };

  LoopBalancer(size_t loop_count, size_t thread_count)
      : loops_(loop_count), threads_(thread_count) {}

  // `samples` cover a thread's loops during the `window` before `now`. Returns those that have to
  // move, and assumes that they do.
  std::vector<Move> BalanceThread(size_t thread_index, MonotonicTime now, Duration window,
                                  std::span<const Sample> samples);
  void RecordMove(Move move) { loops_[move.loop_index].thread_index = move.thread_index; }

 private:
  struct Loop {
    size_t thread_index = 0;
    double last_load = 0;
    double average_load = 0;

    double GetLoad() const { return std::max(last_load, average_load); }
  };
  struct Thread {
    std::optional<MonotonicTime> last_packing_time;
    // Until then it takes part in no packing.
    MonotonicTime hold_end;
    Duration hold_duration{};
  };

  // Nullopt for a thread without loops.
  std::vector<std::optional<double>> SumThreadLoads() const;
  bool IsOverloaded(std::span<const Sample> samples) const;
  std::vector<Move> SpreadLoops(size_t source, MonotonicTime now, std::span<const Sample> samples);
  std::vector<Move> PackLoops(size_t source, MonotonicTime now, std::span<const Sample> samples);

  std::vector<Loop> loops_;
  std::vector<Thread> threads_;
};

}  // namespace pinkv
