// One node: its seed port, its registration, its planner and its shard copies.
//
// It creates no thread and handles no signal, so the simulator runs it unchanged.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "node/loops/node_loop.h"
#include "node/supervision/data_directory.h"
#include "node/supervision/fenced_metadata.h"
#include "node/supervision/saved_metadata.h"

namespace pinkv {

class Node {
 public:
  using MetadataStoreFactory = std::function<std::unique_ptr<MetadataStore>(Runtime&)>;

  // `runtimes` outlive the node. Construct and destroy it while no other thread runs one of them.
  // Destruction is equivalent to a process crash; cancel Run first.
  Node(const NodeOptions& options, std::span<Runtime* const> runtimes,
       const MetadataStoreFactory& create_metadata_store);

  // Run it once, on the first runtime. It waits for `pinkv init`, and for etcd or most nodes.
  // Succeeds after RequestShutdown; an error means that the node must not run.
  Task<Status> Run();

  // Makes Run hand over the primary roles, drain the client connections, and return. Thread-safe.
  void RequestShutdown();

  // Applies the memory limit, the lease cap and the transfer rates of `options`. Thread-safe.
  void ApplyLimits(const NodeOptions& options);
  // Thread-safe.
  uint64_t client_memory_bytes() const { return state_.counters.client_memory.used_bytes(); }
  uint64_t memory_limit_bytes() const { return state_.info.memory_limit_bytes; }

  // Lets the node shrink its caches when the process nears the memory limit. Thread-safe.
  void ReportResidentMemory(uint64_t bytes) { state_.resident_bytes = bytes; }

  // See NodeState::cpu_time_per_core. Thread-safe.
  void ReportCpuTime(Duration time_per_core) { state_.cpu_time_per_core = time_per_core; }
  // See NodeState::stolen_cpu_ratio. Thread-safe.
  void ReportStolenCpuRatio(double ratio) { state_.stolen_cpu_ratio = ratio; }

  // For conditions that the process detects outside the event loops. Thread-safe.
  ConditionScope GetConditionScope() { return state_.conditions.GetNodeScope(); }

  // Destroys the copies and connections of one loop. With one thread per loop, each thread calls it
  // after its runtime has stopped.
  void CloseLoop(size_t index) {
    if (index == kControlLoopIndex) unfenced_metadata_.reset();
    loops_[index].reset();
  }

  // For inspection, each on its own thread.
  std::span<const std::shared_ptr<NodeLoop>> loops() const { return loops_; }

 private:
  NodeLoop& control_loop() { return *loops_[kControlLoopIndex]; }

  void CheckAndPublishView(const std::shared_ptr<const ClusterView>& view);
  void PublishView(const std::shared_ptr<const ClusterView>& view, bool is_provisional);
  // Publishes the newest saved records of most nodes, unless the node registers soon.
  Task<> StartWithoutEtcd();
  Task<Status> PublishProvisionalView();
  // Reports a rollback of etcd that this node detects. Returns only an error, for a rollback that
  // only another node has detected: this one may have acted on the outdated records.
  Task<Status> ExchangeRollbackReports();
  Task<Status> RegisterAndFollowEtcd(const DataDirectoryContents& contents);
  Task<Status> RunCopies(const DataDirectoryContents& contents);
  Task<Status> WaitForShutdown();

  NodeState state_;
  DataDirectory directory_;
  SavedMetadata saved_metadata_;
  MetadataFence fence_;
  Condition etcd_mismatch_{state_.conditions.GetNodeScope(), "etcd_mismatch", Severity::kUnhealthy};
  bool has_left_topology_ = false;
  bool has_etcd_view_ = false;  // Accepted or not.
  bool has_detected_rollback_ = false;
  Status exit_status_;  // Of a view with which the node must not run.
  bool has_stop_record_ = false;
  std::vector<std::shared_ptr<NodeLoop>> loops_;
  std::unique_ptr<MetadataStore> unfenced_metadata_;  // Of the control loop.
};

}  // namespace pinkv
