#include "load/report.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <utility>

namespace pinkv::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kJsonFormatVersion = 1;
constexpr size_t kWorstStallCount = 5;
constexpr std::string_view kReadBackStateNames[] = {"complete", "incomplete", "skipped"};

double ConvertToMillis(Duration duration) { return static_cast<double>(duration / 1us) / 1000; }
double ConvertToSeconds(std::chrono::duration<double> duration) { return duration.count(); }

double ComputeRate(uint64_t count, Duration duration) {
  return duration > 0s ? static_cast<double>(count) / ConvertToSeconds(duration) : 0;
}

Duration GetLongestStall(const Window& window) {
  return window.worst_stalls.empty() ? 0s : window.worst_stalls.front().duration;
}

LatencySummary SummarizeLatency(const LatencyHistogram& histogram) {
  return {histogram.count(), histogram.ComputeQuantile(0.5), histogram.ComputeQuantile(0.99),
          histogram.ComputeQuantile(0.999), histogram.max()};
}

TrafficSummary SummarizeTraffic(const Traffic& traffic) {
  return {SummarizeLatency(traffic.reads), SummarizeLatency(traffic.writes)};
}

std::string FormatTrafficRows(std::string_view scope, const TrafficSummary& traffic,
                              Duration duration) {
  std::string rows;
  for (const auto& [kind, latency] :
       {std::pair("reads", traffic.reads), std::pair("writes", traffic.writes)}) {
    if (latency.count == 0) continue;
    rows += fmt::format("  {:<10}{:<7}{:>11}{:>10.0f}{:>10.3f}{:>10.3f}{:>10.3f}{:>10.3f}\n", scope,
                        kind, latency.count, ComputeRate(latency.count, duration),
                        ConvertToMillis(latency.p50), ConvertToMillis(latency.p99),
                        ConvertToMillis(latency.p999), ConvertToMillis(latency.max));
  }
  return rows;
}

std::string FormatWindow(std::string_view title, const Window& window) {
  std::string text =
      fmt::format("\n{:<19}{:>11}{:>10}{:>10}{:>10}{:>10}{:>10}\n",
                  fmt::format("{}, {:.1f} s", title, ConvertToSeconds(window.duration)), "count",
                  "per s", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
  text += FormatTrafficRows("all", window.traffic, window.duration);
  for (size_t index = 0; index < window.shards.size(); ++index) {
    text +=
        FormatTrafficRows(fmt::format("shard {}", index), window.shards[index], window.duration);
  }
  std::vector<std::string> stalls;
  stalls.reserve(window.worst_stalls.size());
  for (const SlotStall& stall : window.worst_stalls) {
    stalls.push_back(
        fmt::format("{:.1f} ms (slot {})", ConvertToMillis(stall.duration), stall.slot));
  }
  return text + fmt::format("  longest stalls: {}\n", fmt::join(stalls, ", "));
}

Json ConvertToJson(const LatencySummary& latency, Duration duration) {
  return {{"count", latency.count},
          {"per_second", ComputeRate(latency.count, duration)},
          {"p50_ms", ConvertToMillis(latency.p50)},
          {"p99_ms", ConvertToMillis(latency.p99)},
          {"p999_ms", ConvertToMillis(latency.p999)},
          {"max_ms", ConvertToMillis(latency.max)}};
}

Json ConvertToJson(const TrafficSummary& traffic, Duration duration) {
  return {{"reads", ConvertToJson(traffic.reads, duration)},
          {"writes", ConvertToJson(traffic.writes, duration)}};
}

// An object with one element of `values` under each event name.
Json ConvertEventsToJson(const auto& values) {
  Json object;
  for (size_t event = 0; event < kEventNames.size(); ++event)
    object[kEventNames[event]] = values[event];
  return object;
}

Json ConvertToJson(const LatencyHistogram& histogram) {
  Json buckets = Json::array();
  for (const auto& [bound, count] : histogram.ListBuckets())
    buckets.push_back({ConvertToMillis(bound), count});
  return buckets;
}

Json ConvertToJson(const Window& window) {
  Json object = {{"start_unix_ms", window.start}, {"seconds", ConvertToSeconds(window.duration)}};
  object.update(ConvertToJson(window.traffic, window.duration));
  object.update(ConvertEventsToJson(window.event_counts));
  object["generator_lag"] = ConvertToJson(window.generator_lag, window.duration);
  object["longest_stall_ms"] = ConvertToMillis(GetLongestStall(window));
  Json& stalls = object["worst_stalls"] = Json::array();
  for (const SlotStall& stall : window.worst_stalls) {
    stalls.push_back({{"slot", stall.slot.value}, {"ms", ConvertToMillis(stall.duration)}});
  }
  Json& shards = object["shards"] = Json::array();
  for (const TrafficSummary& shard : window.shards)
    shards.push_back(ConvertToJson(shard, window.duration));
  for (size_t index = 0; index < window.shard_histograms.size(); ++index) {
    shards[index]["reads"]["histogram"] = ConvertToJson(window.shard_histograms[index].reads);
    shards[index]["writes"]["histogram"] = ConvertToJson(window.shard_histograms[index].writes);
  }
  return object;
}

Json ConvertToJson(const ShardTopology& shard) {
  Json slots = Json::array();
  for (const SlotRange& range : shard.slots.ranges())
    slots.push_back({range.first.value, range.last.value});
  return {{"primary", shard.primary.ToString()}, {"slots", slots}};
}

Json ConvertToJson(Duration duration) { return ConvertToMillis(duration); }

template <typename T>
Json ConvertToJson(const std::vector<T>& elements) {
  Json array = Json::array();
  for (const T& element : elements) array.push_back(ConvertToJson(element));
  return array;
}

}  // namespace

Window SummarizeWindow(const Statistics& statistics, UnixMillis start, Duration duration) {
  Window window{.start = start,
                .duration = duration,
                .event_counts = statistics.events.counts,
                .generator_lag = SummarizeLatency(statistics.generator_lag)};
  Traffic total;
  for (const Traffic& shard : statistics.shards) {
    window.shards.push_back(SummarizeTraffic(shard));
    total.Merge(shard);
  }
  window.traffic = SummarizeTraffic(total);

  std::vector<SlotStall> stalls;
  for (uint16_t slot = 0; slot < kSlotCount; ++slot) {
    if (statistics.longest_stalls[slot] > 0s)
      stalls.push_back({{slot}, statistics.longest_stalls[slot]});
  }
  window.worst_stalls.resize(std::min(stalls.size(), kWorstStallCount));
  std::ranges::partial_sort_copy(stalls, window.worst_stalls, std::greater(), &SlotStall::duration,
                                 &SlotStall::duration);
  return window;
}

int Report::GetExitCode() const {
  if (events.counts[kWrongAnswer] > 0 || events.counts[kLostWrite] > 0) return kExitViolation;
  return read_back == ReadBackState::kIncomplete ? kExitFailure : 0;
}

std::string FormatProgressLine(const Window& interval, Duration elapsed) {
  const auto& [reads, writes] = interval.traffic;
  std::string line = fmt::format(
      "{:6.1f} s  writes {:7.0f}/s p99 {:6.2f} ms  reads {:7.0f}/s p99 {:6.2f} ms  stall {:6.1f} "
      "ms",
      ConvertToSeconds(elapsed), ComputeRate(writes.count, interval.duration),
      ConvertToMillis(writes.p99), ComputeRate(reads.count, interval.duration),
      ConvertToMillis(reads.p99), ConvertToMillis(GetLongestStall(interval)));
  for (size_t event = 0; event < kEventNames.size(); ++event) {
    const uint64_t count = interval.event_counts[event];
    if (count > 0) line += fmt::format(" {}={}", kEventNames[event], count);
  }
  return line;
}

std::string FormatEvents(const EventLog& events) {
  std::vector<std::string> counts;
  std::string examples;
  for (size_t event = 0; event < kEventNames.size(); ++event) {
    counts.push_back(fmt::format("{}={}", kEventNames[event], events.counts[event]));
    for (const std::string& example : events.examples[event]) {
      examples += fmt::format("\n  {}: {}", kEventNames[event], example);
    }
  }
  return fmt::format("{}{}", fmt::join(counts, " "), examples);
}

std::string FormatTextReport(const Report& report) {
  std::string text;
  for (size_t index = 0; report.phases.size() > 1 && index < report.phases.size(); ++index) {
    text += FormatWindow(fmt::format("phase {}", index), report.phases[index]);
  }
  text += FormatWindow("total", report.total);
  if (const LatencySummary& lag = report.total.generator_lag; lag.count > 0) {
    text += fmt::format("  generator lag: p99 {:.3f} ms, max {:.3f} ms\n", ConvertToMillis(lag.p99),
                        ConvertToMillis(lag.max));
  }
  return text +
         fmt::format("\n{}\nread-back: {}, {} requests\nresult: {}", FormatEvents(report.events),
                     kReadBackStateNames[std::to_underlying(report.read_back)],
                     report.read_back_request_count, report.GetExitCode() == 0 ? "PASS" : "FAIL");
}

std::string FormatJsonReport(const Report& report, const Options& options) {
  Json object = {{"format_version", kJsonFormatVersion},
                 {"passed", report.GetExitCode() == 0},
                 {"arguments", options.arguments},
                 {"read_back", kReadBackStateNames[std::to_underlying(report.read_back)]},
                 {"read_back_requests", report.read_back_request_count}};
  object.update(ConvertEventsToJson(report.events.counts));
  object["examples"] = ConvertEventsToJson(report.events.examples);
  if (!report.leaderboard_key.empty()) {
    object["leaderboard"] = {{"key", report.leaderboard_key},
                             {"slot", ComputeSlot(report.leaderboard_key).value}};
  }
  object["topology"] = ConvertToJson(report.shards);
  object["total"] = ConvertToJson(report.total);
  object["phases"] = ConvertToJson(report.phases);
  object["intervals"] = ConvertToJson(report.intervals);
  object["slot_stalls_ms"] = ConvertToJson(report.slot_stalls);
  return object.dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

}  // namespace pinkv::bench
