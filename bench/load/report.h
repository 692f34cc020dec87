// The results of a run, as text and as JSON. See docs/benchmarks.md.
#pragma once

#include <string>
#include <vector>

#include "load/options.h"
#include "load/statistics.h"
#include "load/topology.h"

namespace pinkv::bench {

struct LatencySummary {
  uint64_t count = 0;
  Duration p50{};
  Duration p99{};
  Duration p999{};
  Duration max{};
};

struct TrafficSummary {
  LatencySummary reads;
  LatencySummary writes;
};

struct SlotStall {
  SlotId slot;
  Duration duration{};
};

// A span of the measurement. A request belongs to the window in which it finished.
struct Window {
  UnixMillis start = 0;
  Duration duration{};
  TrafficSummary traffic;
  std::vector<TrafficSummary> shards;
  // Only in phases. Percentiles over several generators require the histograms.
  std::vector<Traffic> shard_histograms;
  std::array<uint64_t, kEventNames.size()> event_counts{};
  LatencySummary generator_lag;
  std::vector<SlotStall> worst_stalls;  // Longest first.
};

Window SummarizeWindow(const Statistics& statistics, UnixMillis start, Duration duration);

enum class ReadBackState { kComplete, kIncomplete, kSkipped };

inline constexpr int kExitViolation = 1;
inline constexpr int kExitFailure = 2;

struct Report {
  int GetExitCode() const;

  std::string leaderboard_key;
  std::vector<ShardTopology> shards;  // At the end of the measurement.
  Window total;
  std::vector<Window> phases;
  std::vector<Window> intervals;
  std::vector<Duration> slot_stalls;
  EventLog events;  // Of the whole run, from the preload to the read-back.
  ReadBackState read_back = ReadBackState::kSkipped;
  uint64_t read_back_request_count = 0;
};

std::string FormatProgressLine(const Window& interval, Duration elapsed);
std::string FormatEvents(const EventLog& events);
std::string FormatTextReport(const Report& report);
std::string FormatJsonReport(const Report& report, const Options& options);

}  // namespace pinkv::bench
