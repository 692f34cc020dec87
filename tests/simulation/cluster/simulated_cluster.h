// A whole cluster of production nodes, its etcd and a machine for clients, on one thread.
//
// It checks nothing by itself: CheckedCluster adds the workloads, the faults and the checks.
#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "simulation/cluster/simulated_node.h"
#include "simulation/environment/simulated_bucket.h"

namespace pinkv {

struct ClusterOptions {
  uint64_t seed = 1;
  uint32_t node_count = 4;
  uint32_t shard_count = 2;
  uint32_t zone_count = 0;  // If nonzero, node i is in zone i modulo this.
  // If nonzero, consecutive nodes share the hosts "h0", "h1" and so on, with ports of their own.
  uint32_t host_count = 0;
  // The nodes of such a host keep addresses of their own, and only their boot ids are equal.
  bool uses_containers = false;
  size_t loops_per_node = 1;
  // Each node gets its own name, host and data directory. With a `format_level` of 4, the cluster
  // stays at that level until UpgradeNode has been called for every node.
  NodeOptions node{
      .memory_bytes = 64 * kMiB, .checkpoint_interval = 1s, .segment_size_bytes = 128 * kKiB};
  // Each node reports all its memory as resident, so its caches shrink to their minimum.
  bool has_memory_pressure = false;
  DiskOptions disk;
  NetworkOptions network;
  MetadataFaults metadata;
  std::shared_ptr<SimulatedBucket> bucket{};  // By default a new one.
};

class SimulatedCluster {
 public:
  using ProbeObserver = std::function<void(SimulatedNode& node, std::string_view name)>;

  // Initializes etcd and starts the nodes "n0", "n1" and so on. Log messages get its virtual time.
  explicit SimulatedCluster(ClusterOptions options);
  ~SimulatedCluster();

  const ClusterOptions& options() const { return options_; }
  Simulation& simulation() { return simulation_; }
  SeededRandom& random() { return simulation_.random(); }
  SimulatedMetadata& metadata() { return metadata_; }
  SimulatedBucket& bucket() { return *options_.bucket; }
  SimulatedMachine& etcd_machine() { return etcd_machine_; }
  SimulatedMachine& client_machine() { return client_machine_; }
  std::deque<SimulatedNode>& nodes() { return nodes_; }
  SimulatedNode& GetNode(std::string_view name);
  // The node that owns a seed, client or peer address.
  SimulatedNode& GetNodeAt(const Endpoint& endpoint);
  Duration GetElapsedTime() { return simulation_.clock().now() - start_time_; }

  // Begins a restart of `node` with the current format level.
  void UpgradeNode(SimulatedNode& node);

  // Starts a snapshot of the disk of `node` on a new machine, under the same name, and leaves
  // `node` as it is. With `takes_address`, the advertised host leads to the new machine; that needs
  // ClusterOptions::host_count. The result is not among nodes(), and is not restarted.
  SimulatedNode& StartSecondProcess(const SimulatedNode& node, const DiskSnapshot& snapshot,
                                    bool takes_address);

  // SimulatedMetadata::RollBack, which GetView then shows too.
  void RollBackEtcd(const MetadataSnapshot& snapshot);

  // The restrictions of Simulation::ProbeObserver apply.
  void AddProbeObserver(ProbeObserver observer) { probe_observers_.push_back(std::move(observer)); }

  // ---- Inspection, without virtual time. Results are valid until the simulation runs again.

  // What etcd holds now.
  const ClusterView& GetView();
  const ShardRecord& GetShard(ShardId shard) { return GetView().shards.at(shard).record; }
  // The node of the primary that etcd names. Requires an activated epoch.
  SimulatedNode& GetPrimaryNode(ShardId shard);
  // True if every shard has at least three members, and each serves in the newest reserved epoch.
  bool IsHealthy();
  // True if it is healthy, every shard matches its placement, every operation has finished, no
  // node is marked as down, every node knows that, and the shards use as many hosts and zones as
  // they can.
  bool IsSettled();
  // Shards, copies and unfinished operations, for failure messages.
  std::string DescribeState();

  // Mixes `bytes` and the current time into the trace hash. Every probe is mixed in too.
  void AddToTrace(std::string_view bytes);
  uint64_t trace_hash() const { return trace_hash_; }

  // ---- These run the simulation, and abort the process if they do not succeed in time.

  // Evaluates `condition` every few virtual milliseconds.
  void WaitUntil(std::string_view description, const std::function<bool()>& condition,
                 Duration timeout = 2min);
  void WaitUntilSettled();
  // Sends `PINKV arguments...` to a running node and returns the reply.
  std::string RunAdminCommand(const std::vector<std::string>& arguments);
  // Runs the dry run of `recover-shard` and then the recovery, and returns the reply to that. By
  // default, the seed is the first running node.
  std::string RecoverShard(ShardId shard, const SimulatedNode* seed = nullptr);

 private:
  ServedCopy* FindCopy(ShardId shard, const Member& member);
  bool UsesEnoughDomains(const ShardRecord& shard);

  ClusterOptions options_;
  Simulation simulation_;
  MonotonicTime start_time_;
  SimulatedMachine& etcd_machine_;
  SimulatedMetadata metadata_;
  SimulatedMachine& client_machine_;
  ClusterView view_;
  size_t applied_change_count_ = 0;
  uint64_t trace_hash_ = 0;
  std::vector<ProbeObserver> probe_observers_;
  std::deque<SimulatedNode> nodes_;
  std::deque<SimulatedNode> second_processes_;
};

}  // namespace pinkv
