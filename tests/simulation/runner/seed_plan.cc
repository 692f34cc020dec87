#include "simulation/runner/seed_plan.h"

namespace pinkv {
namespace {

// Never empty.
template <typename T>
std::vector<T> DrawSubset(SeededRandom& random, const std::vector<T>& values, double probability) {
  std::vector<T> subset = {random.DrawElement(values)};
  for (const T& value : values) {
    if (random.DrawBool(probability)) subset.push_back(value);
  }
  return subset;
}

ClusterOptions DrawClusterOptions(SeededRandom& random) {
  ClusterOptions options{.seed = random.DrawBits(),
                         .node_count = random.DrawOneOf({3U, 4U, 4U, 4U, 5U, 5U, 6U}),
                         .shard_count = random.DrawOneOf({1U, 2U, 2U, 2U, 2U, 3U, 3U, 4U}),
                         .zone_count = random.DrawOneOf({0U, 0U, 2U, 3U}),
                         .loops_per_node = random.DrawOneOf({1U, 1U, 2U})};
  options.node = {
      .memory_bytes = random.DrawOneOf({4 * kMiB, 16 * kMiB, 32 * kMiB, 256 * kMiB}),
      .lease_cap_bytes = random.DrawOneOf({64 * kKiB, 512 * kKiB, 2 * kMiB, kGiB}),
      .checkpoint_interval = random.DrawOneOf<Duration>({200ms, 1s, 1s, 3s}),
      .scrub_interval = random.DrawOneOf<Duration>({500ms, 5s, 168h, 168h}),
      .repair_delay = random.DrawOneOf<Duration>({1s, 3s, 10min, 10min, 10min, 10min}),
      .primary_spread_delay = random.DrawOneOf<Duration>({1s, 10min, 10min}),
      .segment_size_bytes = random.DrawOneOf({64 * kKiB, 128 * kKiB, 256 * kKiB}),
      .max_unpaged_string_bytes = 32,
      .max_transfer_bytes_per_second = random.DrawOneOf<uint64_t>({0, 0, 100 * kKiB, kMiB})};
  if (options.seed % 4 == 0) options.node.max_node_count_without_relays = 0;
  if (options.seed % 7 < 2) options.host_count = 2 + options.seed % 7;
  // With 1, each slot that has data is a group of its own.
  if (options.seed % 11 < 8) options.node.sync_group_bytes = options.seed % 11 < 6 ? 1 : 4 * kKiB;
  options.uses_containers = options.seed % 3 == 0;
  options.disk.max_latency = random.DrawOneOf<Duration>({100us, 400us, 2ms, 8ms});
  options.network = {.max_latency = random.DrawOneOf<Duration>({60us, 250us, 1ms, 5ms}),
                     .socket_buffer_bytes = random.DrawOneOf({16 * kKiB, 512 * kKiB}),
                     .fragmentation_probability = random.DrawOneOf({0.0, 0.1})};
  if (options.seed % 5 == 0) {
    // Most reads miss the cache and many are late, so other copies serve them.
    options.node.memory_bytes = 4 * kMiB;
    options.has_memory_pressure = true;
    options.disk.max_latency = 8ms;
  }
  options.metadata.max_latency = random.DrawOneOf<Duration>({500us, 2ms, 20ms});
  return options;
}

KeyWorkloadOptions DrawKeyWorkloadOptions(SeededRandom& random) {
  return {.client_count = random.DrawBetween(1, 4),
          .keys_per_hash_tag = random.DrawOneOf({2U, 6U, 16U}),
          .kinds = DrawSubset(random, KeyWorkloadOptions{}.kinds, 0.6),
          .max_value_bytes = random.DrawOneOf<uint16_t>({20, 1000, 1000, 30'000}),
          .max_pipeline_size = random.DrawOneOf({1U, 3U, 6U}),
          .expiring_key_probability = random.DrawOneOf({0.0, 0.2, 0.8}),
          .multi_probability = random.DrawOneOf({0.0, 0.1, 0.3}),
          .read_only_pipeline_probability = random.DrawOneOf({0.2, 0.5}),
          .script_probability = random.DrawOneOf({0.0, 0.0, 0.1, 0.4}),
          .watch_probability = random.DrawOneOf({0.0, 0.0, 0.1, 0.4}),
          .sends_flushall = random.DrawBool(0.12)};
}

void AddBulkKeys(SeededRandom& random, CheckedClusterOptions& options) {
  std::tie(options.keys.bulk_hash_tag_count, options.keys.keys_per_bulk_hash_tag) =
      random.DrawOneOf<std::pair<size_t, size_t>>({{300, 3}, {60, 16}, {8, 80}});
  NodeOptions& node = options.cluster.node;
  node.memory_bytes = random.DrawOneOf({4 * kMiB, 4 * kMiB, node.memory_bytes});
  node.max_transfer_bytes_per_second *= 20;
  if (node.sync_group_bytes > 0) node.sync_group_bytes = 64 * kKiB;
  if (random.DrawBool(0.85)) return;
  // Compaction uses several workers only if it lags on a shard of at least 64 segments.
  options.keys.kinds = {KeyKind::kString};
  options.keys.keys_per_bulk_hash_tag *= 2;
  options.keys.bulk_load_count = 3;
  node.segment_size_bytes = 16 * kKiB;
}

OperatorOptions DrawOperatorOptions(SeededRandom& random) {
  using enum OperatorAction;
  std::vector<OperatorAction> actions = {kMigrate,     kMigrate,  kMigrate, kReplaceNode,
                                         kReplaceNode, kFailover, kVerify,  kCancel};
  if (random.DrawBool(0.5)) {
    actions.insert(actions.end(), {kDrainNode, kAddShard, kRemoveShard, kRebalance, kRecoverShard});
  }
  return {.actions = DrawSubset(random, actions, 0.45),
          .mean_interval = random.DrawOneOf<Duration>({300ms, 700ms, 1500ms})};
}

// Few clients, because the run is long.
void AddEtcdFailure(SeededRandom& random, SeedPlan& plan) {
  using enum FaultKind;
  plan.etcd_failure =
      random.DrawOneOf({EtcdFailure::kOutage, EtcdFailure::kOutage, EtcdFailure::kSlowness,
                        EtcdFailure::kPartition, EtcdFailure::kRollback});
  std::vector<FaultKind> kinds = {kCrash,     kPowerLoss, kShutdown,        kPause,
                                  kIsolation, kPartition, kConnectionReset, kEmptyDisk};
  // An old disk together with an old etcd is outside the assumptions.
  if (plan.etcd_failure != EtcdFailure::kRollback) kinds.insert(kinds.end(), 2, kRolledBackDisk);
  plan.fault_kinds = DrawSubset(random, kinds, 0.6);
  plan.duration = random.DrawOneOf<Duration>({20s, 45s, 45s, 150s});
  plan.has_bootstrap_faults = false;
  plan.mean_fault_interval = random.DrawOneOf<Duration>({700ms, 2s, 5s});
  plan.max_fault_duration = random.DrawOneOf<Duration>({1500ms, 6s, 6s, 40s});
  plan.step_fault_probability = random.DrawOneOf({0.05, 0.3});
  plan.options.traffic.allows_errors = true;
  plan.options.traffic.think_time = plan.duration / 200;
  plan.options.runs_backups = plan.options.runs_archive = false;
  plan.operations.mean_interval = plan.duration / 10;
  if (plan.etcd_failure != EtcdFailure::kRollback) return;
  // The checks of zones, hosts and deletions take the shards and their voters from etcd.
  plan.options.cluster.zone_count = plan.options.cluster.host_count = 0;
  std::ranges::replace(plan.operations.actions, OperatorAction::kRemoveShard,
                       OperatorAction::kReplaceNode);
}

}  // namespace

std::string SeedPlan::ToString() const {
  const ClusterOptions& cluster = options.cluster;
  std::vector<std::string_view> fault_names(fault_kinds.size());
  std::ranges::transform(fault_kinds, fault_names.begin(),
                         [](FaultKind kind) { return GetName(kind); });
  return fmt::format(
      "{} ms, {} nodes, {} shared hosts, {} shards, memory {}, segment size {}, lease cap {}, "
      "checkpoint interval "
      "{} ms, transfer rate {}, sync group size {}, latency of disk {} us, network {} us and etcd "
      "{} us, {} bulk "
      "slots, backups {}, archive {}, FLUSHALL {}, etcd failure {}, faults [{}]",
      duration / 1ms, cluster.node_count, cluster.host_count, cluster.shard_count,
      cluster.node.memory_bytes, cluster.node.segment_size_bytes,
      cluster.node.lease_cap_bytes.value_or(0), cluster.node.checkpoint_interval / 1ms,
      cluster.node.max_transfer_bytes_per_second, cluster.node.sync_group_bytes,
      cluster.disk.max_latency / 1us, cluster.network.max_latency / 1us,
      cluster.metadata.max_latency / 1us, options.keys.bulk_hash_tag_count, options.runs_backups,
      options.runs_archive, options.keys.sends_flushall, std::to_underlying(etcd_failure),
      fmt::join(fault_names, ", "));
}

SeedPlan DrawSeedPlan(uint64_t seed) {
  SeededRandom random(seed);
  const bool has_faults = random.DrawBool(0.88);
  SeedPlan plan{
      .options = {.cluster = DrawClusterOptions(random),
                  .traffic = {.hash_tag_count = random.DrawBetween(1, 6),
                              .think_time = random.DrawOneOf<Duration>({20ms, 50ms, 100ms}),
                              .burst_size = random.DrawOneOf({0U, 2U, 5U}),
                              .allows_errors = has_faults},
                  .keys = DrawKeyWorkloadOptions(random),
                  .runs_prefix_workload = random.DrawBool(0.55),
                  .runs_backups = random.DrawBool(0.2)},
      .operations = DrawOperatorOptions(random),
      .duration =
          random.DrawBool(0.02) ? random.DrawDuration(20s, 60s) : random.DrawDuration(2s, 8s)};
  plan.options.backs_up_to_url = seed % 2 == 1;
  plan.options.runs_archive = seed % 6 == 1 && !plan.options.runs_backups;
  plan.options.runs_prefix_workload &= !plan.options.keys.sends_flushall;
  if (seed >= kFirstEtcdFailureSeed) {
    AddEtcdFailure(random, plan);
    return plan;
  }
  if (random.DrawBool(0.12)) AddBulkKeys(random, plan.options);
  if (!has_faults) return plan;

  std::vector<FaultKind> all_kinds(kFaultKindCount);
  for (size_t index = 0; index < kFaultKindCount; ++index) {
    all_kinds[index] = static_cast<FaultKind>(index);
  }
  plan.fault_kinds = DrawSubset(random, all_kinds, random.DrawOneOf({0.1, 0.25, 0.6}));
  plan.has_bootstrap_faults = random.DrawBool(0.1);
  plan.mean_fault_interval = random.DrawOneOf<Duration>({250ms, 700ms, 2s});
  plan.max_fault_duration = random.DrawOneOf<Duration>({300ms, 1500ms, 6s});
  plan.step_fault_probability = random.DrawOneOf({0.0, 0.05, 0.15, 0.3});
  return plan;
}

}  // namespace pinkv
