// Measures the control plane of a large simulated cluster without client load. Times are virtual:
// they include message delays and timeouts, but no CPU time of a node or of etcd.
#include <CLI/CLI.hpp>

#include "base/logging.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pinkv {
namespace {

constexpr Duration kIdleTime = 4s;
constexpr Duration kZoneFailoverTarget = 3s;

uint64_t SumSentBytes(SimulatedCluster& cluster) {
  uint64_t byte_count = 0;
  for (const SimulatedNode& node : cluster.nodes()) byte_count += node.machine().sent_bytes();
  return byte_count;
}

uint64_t SumRecordBytes(std::span<const MetadataEntry> entries) {
  uint64_t byte_count = 0;
  for (const MetadataEntry& entry : entries) {
    byte_count += entry.key.size() + (entry.value ? entry.value->size() : 0);
  }
  return byte_count;
}

// Runs `phase`, and prints its duration and its load on etcd. Every node receives every write.
void MeasurePhase(SimulatedCluster& cluster, std::string_view name,
                  const std::function<void()>& phase) {
  const SimulatedMetadata& metadata = cluster.metadata();
  const Duration start_time = cluster.GetElapsedTime();
  const uint64_t request_count = metadata.request_count();
  const size_t write_count = metadata.history().size();
  phase();
  const auto writes = std::span(metadata.history()).subspan(write_count);
  fmt::print("{}: {} ms, {} etcd requests, {} records written, {} watched bytes per node\n", name,
             (cluster.GetElapsedTime() - start_time) / 1ms,
             metadata.request_count() - request_count, writes.size(), SumRecordBytes(writes));
}

// True if every shard has a serving primary that every running node knows.
bool AreAllPrimariesKnown(SimulatedCluster& cluster) {
  Revision revision = 0;
  for (const auto& [id, shard] : cluster.GetView().shards) {
    const ServedCopy* copy = cluster.GetPrimaryNode(id).FindCopy(id);
    if (copy == nullptr || copy->replicator.role() != ServingRole::kPrimary) return false;
    revision = std::max(revision, shard.revision);
  }
  return std::ranges::all_of(cluster.nodes(), [&](const SimulatedNode& node) {
    return !node.is_running() || node.GetViewRevision() >= revision;
  });
}

// Cuts the power of etcd and of `zone`, and runs until every other node has heard of a successor
// for each of that zone's primaries.
void FailOverWithoutEtcd(SimulatedCluster& cluster, std::string_view zone) {
  const auto count_announcements = [&] {
    const Simulation::ProbeCounts& counts = cluster.simulation().probe_counts();
    return counts.contains("node.primary_announced") ? counts.at("node.primary_announced") : 0;
  };
  cluster.metadata().SetAvailable(false);
  for (SimulatedNode& node : cluster.nodes()) {
    if (node.options().zone == zone) node.LosePower();
  }
  const uint64_t failover_count = std::ranges::count_if(
      cluster.GetView().shards,
      [&](const auto& entry) { return !cluster.GetPrimaryNode(entry.first).is_running(); });
  PINKV_CHECK(failover_count > 0, "zone {} has no primary", zone);
  const uint64_t expected_count =
      count_announcements() +
      failover_count * std::ranges::count_if(cluster.nodes(), &SimulatedNode::is_running);
  cluster.WaitUntil(
      "the successors are announced", [&] { return count_announcements() >= expected_count; },
      kZoneFailoverTarget);
}

void MeasureCluster(uint32_t node_count, uint64_t seed) {
  SimulatedCluster cluster(
      {.seed = seed, .node_count = node_count, .shard_count = node_count * 4 / 3, .zone_count = 3});
  MeasurePhase(cluster, "start", [&] { cluster.WaitUntilSettled(); });
  fmt::print("all records: {} bytes\n", SumRecordBytes(cluster.metadata().List("").entries));

  const uint64_t sent_bytes = SumSentBytes(cluster);
  MeasurePhase(cluster, "idle", [&] { cluster.simulation().RunFor(kIdleTime); });
  fmt::print("idle traffic to peers: {} B/s per node\n",
             (SumSentBytes(cluster) - sent_bytes) / node_count / (kIdleTime / 1s));

  MeasurePhase(cluster, "zone loss", [&] {
    for (SimulatedNode& node : cluster.nodes()) {
      if (node.options().zone == "z0") node.LosePower();
    }
    cluster.WaitUntil(
        "the zone's shards have failed over", [&] { return AreAllPrimariesKnown(cluster); },
        kZoneFailoverTarget);
  });
  MeasurePhase(cluster, "zone return", [&] {
    for (SimulatedNode& node : cluster.nodes()) node.Start();
    cluster.WaitUntilSettled();
  });
  MeasurePhase(cluster, "zone loss without etcd", [&] { FailOverWithoutEtcd(cluster, "z1"); });
}

}  // namespace
}  // namespace pinkv

int main(int argc, char** argv) {
  uint32_t node_count = 1000;
  uint64_t seed = 1;
  CLI::App app("Measures the control plane of a simulated cluster with four copies per node.");
  app.add_option("--nodes", node_count, "Nodes in three zones")->check(CLI::Range(3, 3000));
  app.add_option("--seed", seed, "Seed of the simulation");
  CLI11_PARSE(app, argc, argv);
  pinkv::SetLogLevel(pinkv::LogLevel::kError);
  pinkv::MeasureCluster(node_count, seed);
}
