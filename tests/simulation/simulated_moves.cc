// Times moves between simulated, throttled nodes under open-loop writes. Times are virtual: they
// include the links, the disks and the pacing, but no CPU time.
#include <CLI/CLI.hpp>
#include <numeric>

#include "base/logging.h"
#include "runtime/pacing/pacing_statistics.h"
#include "simulation/workload/open_loop_writer.h"

namespace pinkv {
namespace {

constexpr Duration kTraceInterval = 250ms;
constexpr Duration kMaxWriteLatency = 100ms;
constexpr std::string_view kSpareName = "spare";

struct MoveOptions {
  std::vector<std::string> scenarios;
  uint64_t seed = 1;
  uint32_t node_count = 6;
  uint32_t shard_count = 2;
  uint64_t shard_bytes = 400'000'000;
  uint64_t value_bytes = 500;
  uint64_t writes_per_second = 8300;
  uint64_t hot_factor = 1;
  uint64_t slot_percent = 100;
  uint64_t link_megabits = 500;
  uint64_t burst_percent = 0;
  uint64_t disk_bytes_per_second = 150 * kMiB;
  uint64_t iops = 3000;
  uint64_t segment_bytes = 16 * kMiB;
  std::optional<uint64_t> lease_cap_bytes;
  uint64_t checkpoint_seconds = 120;
  uint64_t steady_seconds = 10;
  bool prints_trace = false;
};

struct MoveResult {
  Duration duration{};
  uint64_t byte_count = 0;
  std::vector<Duration> steady_latencies;
  std::vector<Duration> latencies;

  double ComputeRate() const {
    return static_cast<double>(byte_count) / ToFractionalSeconds(duration);
  }
};

double ToMilliseconds(Duration duration) { return 1000 * ToFractionalSeconds(duration); }

double ComputeP99(std::span<const Duration> sorted_latencies) {
  return ToMilliseconds(sorted_latencies[sorted_latencies.size() * 99 / 100]);
}

ClusterOptions MakeClusterOptions(const MoveOptions& options) {
  ClusterOptions cluster{
      .seed = options.seed, .node_count = options.node_count, .shard_count = options.shard_count};
  cluster.node = {.memory_bytes = kGiB,
                  .lease_cap_bytes = options.lease_cap_bytes,
                  .checkpoint_interval = 1s * options.checkpoint_seconds,
                  .segment_size_bytes = options.segment_bytes};
  cluster.disk.min_latency = 300us;
  cluster.disk.max_latency = 700us;
  cluster.network.min_latency = 700us;
  cluster.network.max_latency = 1200us;
  cluster.network.socket_buffer_bytes = 2 * kMiB;
  return cluster;
}

void AddSpareNode(SimulatedCluster& cluster) {
  NodeOptions options = cluster.options().node;
  options.name = options.advertised_host = kSpareName;
  options.data_directory = "/" + options.name;
  SimulatedNode& node = cluster.nodes().emplace_back(cluster.simulation(), cluster.metadata(),
                                                     options, /*loop_count=*/1);
  node.disk().options() = cluster.options().disk;
  node.Start();
}

SlotSet GetFirstShardSlots(const MoveOptions& options, uint64_t percent) {
  const uint64_t slot_count = kSlotCount / options.shard_count * percent / 100;
  return {SlotId{0}, SlotId{static_cast<uint16_t>(std::max<uint64_t>(slot_count, 1) - 1)}};
}

// The shard that has the fewest nodes in common with shard 0.
ShardId SelectTargetShard(SimulatedCluster& cluster) {
  const auto count_common_nodes = [&](const auto& entry) {
    return std::pair(entry.first == ShardId{0},
                     std::ranges::count_if(entry.second.record.members, [&](const Member& member) {
                       return cluster.GetShard(ShardId{0}).HasVoterOn(member.node);
                     }));
  };
  return std::ranges::min_element(cluster.GetView().shards, {}, count_common_nodes)->first;
}

void ThrottleCluster(SimulatedCluster& cluster, const MoveOptions& options) {
  cluster.simulation().network().options().bytes_per_second = options.link_megabits * 125'000;
  for (SimulatedNode& node : cluster.nodes()) {
    DiskOptions& disk = node.disk().options();
    disk.bytes_per_second = options.disk_bytes_per_second;
    disk.operations_per_second = disk.reads_per_second = options.iops;
    disk.burst_duration = 20ms;
  }
}

// Each node, independently, delays its packets in both directions, as a busy hypervisor does.
class LatencyBursts {
 public:
  LatencyBursts(SimulatedCluster& cluster, const MoveOptions& options)
      : cluster_(cluster), percent_(options.burst_percent), random_(options.seed) {
    if (percent_ > 0) UpdateDelays();
  }

 private:
  static constexpr Duration kDelay = 8ms;
  static constexpr Duration kStep = 20ms;
  static constexpr uint64_t kMeanBurstStepCount = 10;

  void UpdateDelays() {
    for (const SimulatedNode& node : cluster_.nodes()) {
      Duration& delay = delays_[node.name()];
      const uint64_t change_weight = delay > 0s ? 100 - percent_ : percent_;
      if (random_.DrawBelow(kMeanBurstStepCount * (100 - percent_)) < change_weight) {
        delay = kDelay - delay;
      }
    }
    for (const auto& [from, from_delay] : delays_) {
      for (const auto& [to, to_delay] : delays_) {
        if (from != to)
          cluster_.simulation().network().SetLinkDelay(from, to, from_delay + to_delay);
      }
    }
    cluster_.simulation().clock().ScheduleAfter(kStep, [this] { UpdateDelays(); });
  }

  SimulatedCluster& cluster_;
  uint64_t percent_;
  SeededRandom random_;
  std::map<std::string, Duration> delays_;
};

// Prints MB/s for each node: sent, read and written; and its disk, incoming and outgoing limits.
class TracePrinter {
 public:
  explicit TracePrinter(SimulatedCluster& cluster) : cluster_(cluster) {
    for (const SimulatedNode& node : cluster.nodes()) counters_.push_back(ReadCounters(node));
  }

  void PrintInterval(Duration elapsed_time, Duration max_latency) {
    std::string line = fmt::format("{:6.2f} s {:5.0f} ms", ToFractionalSeconds(elapsed_time),
                                   ToMilliseconds(max_latency));
    for (size_t index = 0; SimulatedNode& node : cluster_.nodes()) {
      const Counters counters = ReadCounters(node);
      const Counters previous = std::exchange(counters_[index++], counters);
      line += " |";
      for (size_t field = 0; field < counters.size(); ++field) {
        line += fmt::format("{:4}", (counters[field] - previous[field]) / (kTraceInterval / 1us));
      }
      PacingStatistics pacing;
      node.VisitCopies([&](ServedCopy& copy) {
        pacing = copy.store.context().scheduler.GetStatistics(node.machine());
      });
      for (const auto& rate : {pacing.disk_rate, pacing.incoming_rate, pacing.outgoing_rate}) {
        line += rate ? fmt::format("{:4.0f}", *rate / 1e6) : "   -";
      }
    }
    fmt::print(stderr, "{}\n", line);
  }

 private:
  using Counters = std::array<uint64_t, 3>;

  static Counters ReadCounters(const SimulatedNode& node) {
    const DiskCounters& disk = node.disk().counters();
    return {node.machine().sent_bytes(), disk.read_bytes, disk.written_bytes};
  }

  SimulatedCluster& cluster_;
  std::vector<Counters> counters_;
};

// Each moves the data of shard 0.
void StartMove(SimulatedCluster& cluster, std::string_view scenario, const MoveOptions& options) {
  if (scenario == "migration") {
    cluster.RunAdminCommand({"migrate",
                             GetFirstShardSlots(options, options.slot_percent).ToString(),
                             std::to_string(SelectTargetShard(cluster).value)});
    return;
  }
  const ShardRecord& shard = cluster.GetShard(ShardId{0});
  const std::string node = std::ranges::find_if(shard.members, [&](const Member& member) {
                             return (member.copy == shard.primary) == (scenario == "replacement");
                           })->node;
  if (scenario == "repair" || scenario == "loss") {
    cluster.GetNode(node).set_restarts(false);
    cluster.GetNode(node).Crash();
    cluster.simulation().RunFor(3s);
  }
  if (scenario == "loss") return static_cast<void>(cluster.RunAdminCommand({"drain-node", node}));
  cluster.RunAdminCommand({"replace-node", node, std::string(kSpareName)});
}

MoveResult MeasureMove(std::string_view scenario, const MoveOptions& options) {
  SimulatedCluster cluster(MakeClusterOptions(options));
  cluster.WaitUntilSettled();
  AddSpareNode(cluster);
  OpenLoopWriter writer(
      cluster, {.key_count = options.shard_count * options.shard_bytes / options.value_bytes,
                .value_bytes = options.value_bytes});
  writer.Preload();
  cluster.simulation().RunFor(5s);
  ThrottleCluster(cluster, options);
  const LatencyBursts bursts(cluster, options);
  writer.Start(options.shard_count * options.writes_per_second, SlotSet::All());
  writer.Start((options.hot_factor - 1) * options.writes_per_second,
               GetFirstShardSlots(options, 100));
  cluster.simulation().RunFor(2s);
  writer.TakeLatencies();
  cluster.simulation().RunFor(1s * options.steady_seconds);
  MoveResult result{.steady_latencies = writer.TakeLatencies()};

  if (options.prints_trace) SetLogLevel(LogLevel::kInfo);
  StartMove(cluster, scenario, options);
  writer.TakeLatencies();  // They include the failover before a repair.
  const Duration start_time = cluster.GetElapsedTime();
  const auto is_finished = [&] {
    return std::ranges::all_of(cluster.GetView().operations,
                               [](const auto& entry) { return entry.second.record.IsFinished(); });
  };
  for (TracePrinter trace(cluster); !is_finished();) {
    cluster.simulation().RunUntil(is_finished, kTraceInterval);
    result.duration = cluster.GetElapsedTime() - start_time;
    PINKV_CHECK(result.duration < 1h, "the {} has not ended{}", scenario, cluster.DescribeState());
    const std::vector<Duration> latencies = writer.TakeLatencies();
    result.latencies.insert(result.latencies.end(), latencies.begin(), latencies.end());
    if (options.prints_trace) {
      trace.PrintInterval(result.duration, latencies.empty() ? Duration{} : latencies.back());
    }
  }
  SetLogLevel(LogLevel::kError);
  std::ranges::sort(result.latencies);
  for (const auto& [id, operation] : cluster.GetView().operations) {
    const OperationRecord& record = operation.record;
    if (record.type == OperationType::kSync || record.type == OperationType::kMigration) {
      result.byte_count += record.bytes_total;
    }
  }
  return result;
}

// Returns false if a write took longer than kMaxWriteLatency.
bool MeasureMoves(const MoveOptions& options) {
  bool is_within_limit = true;
  for (const std::string& scenario : options.scenarios) {
    const MoveResult result = MeasureMove(scenario, options);
    fmt::print(
        "{}: {} MB in {:.1f} s, {:.1f} MB/s; write p99 {:.1f} ms, longest {:.0f} ms; "
        "before it {:.1f} and {:.0f} ms\n",
        scenario, result.byte_count / 1'000'000, ToFractionalSeconds(result.duration),
        result.ComputeRate() / 1e6, ComputeP99(result.latencies),
        ToMilliseconds(result.latencies.back()), ComputeP99(result.steady_latencies),
        ToMilliseconds(result.steady_latencies.back()));
    is_within_limit &= result.latencies.back() <= kMaxWriteLatency;
  }
  return is_within_limit;
}

}  // namespace
}  // namespace pinkv

int main(int argc, char** argv) {
  pinkv::MoveOptions options;
  CLI::App app("Times a migration from shard 0, or the replacement of one of its nodes.");
  app.option_defaults()->always_capture_default();
  const CLI::AsSizeValue size(/*kb_is_1000=*/true);
  app.add_option("scenarios", options.scenarios, "Each runs on a new cluster")
      ->required()
      ->check(CLI::IsMember({"migration", "sync", "replacement", "repair", "loss"}));
  app.add_option("--seed", options.seed, "Seed of the simulation");
  app.add_option("--nodes", options.node_count, "Without the spare")->check(CLI::Range(3, 100));
  app.add_option("--shards", options.shard_count, "Of three copies")->check(CLI::Range(2, 100));
  app.add_option("--shard-size", options.shard_bytes, "Bytes of values")->transform(size);
  app.add_option("--value-size", options.value_bytes, "Bytes")->check(CLI::PositiveNumber);
  app.add_option("--rate", options.writes_per_second, "Writes/s of each shard")
      ->check(CLI::PositiveNumber);
  app.add_option("--hot-factor", options.hot_factor, "Multiplies the rate of shard 0")
      ->check(CLI::PositiveNumber);
  app.add_option("--slot-percent", options.slot_percent, "The part of the shard that migrates")
      ->check(CLI::Range(1, 100));
  app.add_option("--link-megabits", options.link_megabits, "What a node can send per second");
  app.add_option("--burst-percent", options.burst_percent, "Time with 8 ms more latency, per node")
      ->check(CLI::Range(0, 90));
  app.add_option("--disk-limit", options.disk_bytes_per_second, "Bytes/s, read and written each")
      ->transform(size);
  app.add_option("--iops", options.iops, "Reads/s, and writes/s, of a node");
  app.add_option("--segment-size", options.segment_bytes, "Of the nodes")->transform(size);
  app.add_option("--lease-cap", options.lease_cap_bytes, "Of the nodes")->transform(size);
  app.add_option("--checkpoint-seconds", options.checkpoint_seconds, "The nodes' interval")
      ->check(CLI::PositiveNumber);
  app.add_option("--steady-seconds", options.steady_seconds, "Load before the move")
      ->check(CLI::PositiveNumber);
  app.add_flag("--trace", options.prints_trace, "Print the nodes' logs and rates in the move");
  CLI11_PARSE(app, argc, argv);
  pinkv::SetLogLevel(pinkv::LogLevel::kError);
  return pinkv::MeasureMoves(options) ? 0 : 1;
}
