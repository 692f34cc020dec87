// An in-memory etcd that simulated machines share.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "cluster/metadata/metadata_store.h"
#include "runtime/async/runtime.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"

namespace pinkv {

struct MetadataFaults {
  // For each direction of each call, and for each watch delivery.
  Duration min_latency = 200us;
  Duration max_latency = 2ms;
  // A call fails with kTimeout. Half of the affected transactions are applied first.
  double lost_message_probability = 0;
  // A transaction fails with kTimeout and is evaluated up to `max_late_write_delay` afterwards.
  double late_write_probability = 0;
  Duration max_late_write_delay = 5s;
  // A watch breaks instead of delivering its next changes.
  double broken_watch_probability = 0;
  // The longest time that a failing call takes.
  Duration timeout = 2s;
  // Get waits this long after the start of a transaction, as it does for etcd's sync of its log.
  Duration log_sync_duration{};
};

// It must outlive its clients and their tasks.
class SimulatedMetadata {
 public:
  // Delayed transactions are evaluated on `host`, a machine that is never paused or crashed.
  SimulatedMetadata(Runtime& host, uint64_t seed) : host_(host), random_(seed), scope_(host) {}

  // A client for the event loop `runtime`. A transaction survives its caller and its client.
  std::unique_ptr<MetadataStore> CreateClient(Runtime& runtime);

  MetadataFaults& faults() { return faults_; }
  // While etcd is unavailable, or unreachable from `runtime`, calls time out and watches break.
  void SetAvailable(bool is_available) { is_available_ = is_available; }
  void SetReachable(const Runtime& runtime, bool is_reachable);
  // While it has an alarm or is not writable, the clients' transactions fail and reads succeed.
  void SetAlarms(std::vector<std::string> alarms) { alarms_ = std::move(alarms); }
  void SetWritable(bool is_writable) { is_writable_ = is_writable; }
  // While it is set, Get and List answer from `snapshot`, as a deposed etcd leader can, and watches
  // break. Transactions see the current state.
  void SetStaleSnapshot(std::optional<MetadataSnapshot> snapshot) {
    stale_snapshot_ = std::move(snapshot);
  }
  // Returns to an earlier listing of all keys, as a restored data directory does. Watches break.
  void RollBack(const MetadataSnapshot& snapshot);

  // Direct access without latency or faults, for setup and checks.
  MetadataEntry Get(const std::string& key) const;
  MetadataSnapshot List(const std::string& prefix) const;
  Result<Revision> Commit(const MetadataTransaction& transaction);
  // Every write and deletion so far, in order.
  const std::vector<MetadataEntry>& history() const { return history_; }
  size_t watch_count() const { return watchers_.size(); }
  // Calls by all clients: of everything but Watch, and of Commit.
  uint64_t request_count() const { return request_count_; }
  uint64_t transaction_count() const { return transaction_count_; }
  bool has_pending_transactions() const { return !scope_.empty(); }

 private:
  class Client;
  struct Watcher : IntrusiveListHook {
    explicit Watcher(Executor& executor) : changed(executor) {}
    Notifier changed;
  };
  using Outcome = std::optional<Result<Revision>>;

  bool IsReachable(const Runtime& runtime) const;
  bool DrawBoolean(double probability);
  Duration DrawDuration(Duration minimum, Duration maximum);
  Duration DrawLatency() { return DrawDuration(faults_.min_latency, faults_.max_latency); }
  Task<> CommitAfter(Duration delay, MetadataTransaction transaction,
                     std::shared_ptr<Outcome> outcome);

  Runtime& host_;
  MonotonicTime log_sync_end_{};
  std::mt19937_64 random_;
  MetadataFaults faults_;
  bool is_available_ = true;
  bool is_writable_ = true;
  std::vector<std::string> alarms_;
  std::set<const Runtime*> disconnected_;
  std::optional<MetadataSnapshot> stale_snapshot_;
  Revision revision_ = 1;
  uint64_t rollback_count_ = 0;
  uint64_t request_count_ = 0;
  uint64_t transaction_count_ = 0;
  std::map<std::string, MetadataEntry> entries_;
  std::vector<MetadataEntry> history_;
  IntrusiveList<Watcher> watchers_;
  TaskScope scope_;
};

}  // namespace pinkv
