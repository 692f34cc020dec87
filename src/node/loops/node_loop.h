// The part of a node that runs on one event loop, and calls between its loops.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/condition_registry.h"
#include "cluster/membership/copy_context.h"
#include "cluster/metadata/change_history.h"
#include "node/loops/log_end_cache.h"
#include "node/loops/node_options.h"
#include "runtime/async/combinators.h"
#include "runtime/pacing/read_load_meter.h"
#include "server/connection/client_context.h"
#include "storage/retention/disk_space_manager.h"
#include "streaming/archiver/job_limiter.h"

namespace pinkv {

class CopyVerifier;
class NodeLoop;
class ViewConfirmer;

// The loop that watches etcd, serves the seed port and supervises the copies.
inline constexpr size_t kControlLoopIndex = 0;

// What the next opening of a copy learns from the earlier ones. Thread-safe.
class ClosedCopyRegistry {
 public:
  // The copies that this process has closed.
  void RecordState(ShardId shard, ClosedCopyState state) {
    const std::scoped_lock lock(mutex_);
    states_.insert_or_assign(shard, std::move(state));
  }
  std::optional<ClosedCopyState> FindState(ShardId shard) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = states_.find(shard);
    return entry == states_.end() ? std::nullopt : std::optional(entry->second);
  }

  // The copies that have not been open since an orderly stop, of this process or an earlier one.
  void RecordStop(const StoppedCopy& stop) {
    const std::scoped_lock lock(mutex_);
    stops_.insert_or_assign(stop.id, stop);
  }
  std::optional<StoppedCopy> FindStop(CopyId copy) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = stops_.find(copy);
    return entry == stops_.end() ? std::nullopt : std::optional(entry->second);
  }
  std::optional<StoppedCopy> TakeStop(CopyId copy) {
    const std::scoped_lock lock(mutex_);
    auto entry = stops_.extract(copy);
    return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
  }
  std::map<CopyId, StoppedCopy> TakeStops() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(stops_, {});
  }

 private:
  mutable std::mutex mutex_;
  std::map<ShardId, ClosedCopyState> states_;
  std::map<CopyId, StoppedCopy> stops_;
};

// What the loops of a node share. Each member is thread-safe, or constant once the loops run.
struct NodeState {
  struct LoopHandle {
    Runtime* runtime;
    std::weak_ptr<NodeLoop> loop;  // Locked only on that loop's thread.
  };

  NodeOptions options;  // As at the start. See Node::ApplyLimits.
  NodeInfo info;
  NodeCounters counters;
  ConditionRegistry conditions;
  std::atomic<uint64_t> resident_bytes = 0;
  std::atomic<bool> is_disk_failed = false;
  std::atomic<double> stolen_cpu_ratio = 0;  // Of the time that the machine has recently asked for.
  std::atomic<uint32_t> stolen_cpu_percent = 0;  // See NodeRecord::stolen_cpu_percent.
  std::atomic<bool> is_cpu_starved = false;
  std::atomic<Duration> cpu_time_per_core{};  // Of the process, over the cores that it can use.
  std::atomic<bool> is_overloaded = false;
  std::atomic<bool> is_registered = false;   // In an etcd whose records it has accepted.
  std::atomic<uint32_t> max_copy_count = 0;  // See NodeRecord::max_copy_count.
  BackgroundScheduler scheduler{options.max_transfer_bytes_per_second,
                                options.min_transfer_bytes_per_second};
  ReadLoadMeter read_load;
  DiskSpaceManager disk_space{
      {options.data_directory, options.segment_size_bytes, options.lease_cap_bytes}};
  archive::JobLimiter archive_jobs;
  ClosedCopyRegistry closed_copies;
  std::vector<LoopHandle> loops;
};

// What a primary tells the nodes while etcd does not have its epoch. See admin/client_view.h.
struct PrimaryAnnouncement {
  uint64_t cluster_id = 0;
  ShardId shard;
  Epoch epoch;
  CopyId primary;
  std::vector<CopyId> replicas{};  // Those that follow it.

  bool operator==(const PrimaryAnnouncement&) const = default;
};

class NodeLoop {
 public:
  // It runs on another thread and outlives a cancelled caller, so it captures by value.
  template <typename T>
  using Function = std::function<Task<T>(NodeLoop&)>;

  NodeLoop(NodeState& node, Runtime& runtime, std::unique_ptr<MetadataStore> metadata)
      : node(node),
        runtime(runtime),
        metadata(std::move(metadata)),
        cluster(runtime),
        scope_(runtime) {}

  // Runs `function` on loop `index` and returns its result.
  template <typename T>
  Task<T> CallOnLoop(size_t index, Function<T> function) {
    const auto call = std::make_shared<PendingCall<T>>(runtime);
    node.loops[index].runtime->Post([target = node.loops[index].loop, caller = &runtime,
                                     call = std::weak_ptr(call), function = std::move(function)] {
      if (const auto loop = target.lock())
        loop->scope_.Spawn(loop->RunCall(function, caller, call));
    });
    co_await call->finished.Wait();
    co_return std::move(*call->result);
  }

  // Runs `function` on every loop concurrently. The results are in loop order.
  template <typename T>
  Task<std::vector<T>> CallOnAllLoops(Function<T> function) {
    std::vector<T> results(node.loops.size());
    (void)co_await RunConcurrently(runtime, results.size(), results.size(),
                                   [&](size_t index) -> Task<Status> {
                                     results[index] = co_await CallOnLoop<T>(index, function);
                                     co_return {};
                                   });
    co_return results;
  }

  AdminCredentials GetNodeCredentials() const {
    AdminCredentials credentials = node.options.security.GetNodeCredentials();
    if (const auto& record = cluster.view()->cluster) credentials.cluster_id = record->cluster_id;
    return credentials;
  }

  Endpoint GetBindEndpoint(uint16_t port) const { return {node.options.bind_address, port}; }
  Result<std::unique_ptr<Listener>> ListenOnPort(uint16_t port) {
    return runtime.network().Listen(GetBindEndpoint(port));
  }

  // Makes the open copies resign.
  void BeginShutdown() {
    is_stopping = true;
    shutdown_changed.NotifyAll();
  }

  NodeState& node;
  Runtime& runtime;
  const std::unique_ptr<MetadataStore> metadata;
  ClusterViewCache cluster;
  // On the control loop: `cluster`, or a newer view from another node. See view_confirmer.h.
  std::shared_ptr<const ClusterView> routing_view = std::make_shared<ClusterView>();
  std::map<ShardId, PrimaryAnnouncement> announced_primaries;  // On the control loop.
  // For the client ports: `routing_view` with `announced_primaries`.
  ClusterViewCache client_cluster{runtime};
  MonotonicTime next_view_confirmation_time;
  std::shared_ptr<ViewConfirmer> view_confirmer;  // On the control loop.
  ChangeHistory relayed_changes{runtime};         // On the control loop of a watch relay.
  std::shared_ptr<const ClusterView> saved_view;  // On the control loop: as at the start.
  // `cluster` has saved or borrowed records, and no operations.
  bool has_provisional_view = false;
  // A copy may close at any suspension point.
  std::map<ShardId, ServedCopy*> open_copies;
  std::map<ShardId, CopyVerifier*> verifiers;  // Of the open copies.
  std::set<ShardId> converting_shards;         // See CopyReport::is_converting.
  std::vector<const ClientPort*> client_ports;
  TaskScope script_closing_scope{runtime};  // See ScriptEngine.
  TaskScope cleanup_scope{runtime};         // Removes what a closed copy has left behind.
  std::set<uint16_t> open_peer_ports;       // Probes connect to these.
  // On the control loop: for each copy of the node, what to report while it is not open.
  std::map<ShardId, std::string> closed_copy_details;
  // On the control loop: each fence epoch that the node has reported, and when it first did.
  std::map<ShardId, std::pair<Epoch, MonotonicTime>> recovery_fences;
  LogEndCache retained_log_ends{runtime, node.scheduler};  // On the control loop.

  bool is_stopping = false;
  size_t pending_role_transfer_count = 0;
  bool is_closing_copies = false;  // The last step of an orderly stop.
  Status exit_status;              // On the control loop. An error ends the process at once.
  // Notified when one of the four above changes, and when a copy closes.
  Notifier shutdown_changed{runtime};

 private:
  template <typename T>
  struct PendingCall {
    explicit PendingCall(Executor& executor) : finished(executor) {}
    Notifier finished;
    std::optional<T> result;
  };

  template <typename T>
  Task<> RunCall(Function<T> function, Runtime* caller, std::weak_ptr<PendingCall<T>> call) {
    T result = co_await function(*this);
    caller->Post([call = std::move(call), result = std::move(result)]() mutable {
      if (const auto pending = call.lock()) {
        pending->result.emplace(std::move(result));
        pending->finished.NotifyAll();
      }
    });
  }

  TaskScope scope_;
};

}  // namespace pinkv
