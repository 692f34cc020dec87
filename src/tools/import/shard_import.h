// The import of one shard of the source: what following it and scanning it have in common.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "runtime/async/combinators.h"
#include "tools/import/shard_writer.h"
#include "tools/import/source_scope.h"
#include "tools/redis/redis_topology.h"

namespace pinkv {

// Shared by the shards of one importer.
struct ImportContext {
  // Keeps the higher epochs, because a node's view can be old.
  void MergeRecoveryEpochs(const RecoveryEpochs& epochs);

  const ClusterAccess& cluster;
  RedisCluster& source;
  bool is_source_cluster = false;
  std::string spool_directory;
  // Bounds the spooled snapshots, and the source's simultaneous forks.
  Semaphore snapshot_permits;
  // After a change, every shard takes a new snapshot.
  RecoveryEpochs recovery_epochs;
  bool has_format_level_6 = false;
  // Empty unless the last FetchTopology has failed.
  std::string topology_error{};
};

class ShardImport {
 public:
  // `context` outlives it.
  ShardImport(ImportContext& context, const RedisShard& shard);
  virtual ~ShardImport() = default;

  const SlotSet& slots() const { return slots_; }
  ShardProgress GetProgress() const { return writer_ ? writer_->progress() : ShardProgress{}; }
  // Ends the connections to the previous one.
  void SetPrimary(const Endpoint& primary);

  // Returns only a failure, which it has stored for `import status` if it could. kAborted means
  // that the import has ended, and kConflict that another process has taken the slots.
  Task<Status> Run();

 protected:
  // Has a new writer(). Success starts another attempt, with a new snapshot. A failure with
  // kLimitExceeded or kInProgress also makes the next importer take one.
  virtual Task<Status> RunAttempt() = 0;
  // Called before the progress is published.
  virtual void UpdateProgress() {}

  Runtime& runtime() const { return context_.cluster.runtime; }
  ShardWriter& writer() const { return *writer_; }
  ShardProgress& progress() const { return writer_->progress(); }
  const Endpoint& primary() const { return primary_; }

  // Fails with kUnavailable once primary() is no longer `primary`.
  template <typename T>
  Task<Result<T>> RunWhilePrimary(Endpoint primary, Task<Result<T>> task) {
    const auto wait_for_change = [&]() -> Task<Result<T>> {
      while (primary_ == primary) co_await primary_changed_.Wait();
      co_return MakeError(ErrorCode::kUnavailable, "{} is no longer the primary",
                          primary.ToString());
    };
    co_return co_await Race(runtime(), std::move(task), wait_for_change());
  }
  // Returns `error` unless it is a transient failure of the source. Otherwise it reports it, and
  // waits for the time of the next try.
  Task<Status> DelayRetry(Error error);

  ImportContext& context_;
  const SourceScope scope_;

 private:
  struct WorkSample {
    MonotonicTime time;
    ImportPhase phase;
    int64_t work_done;
  };

  Task<Status> AttachWriter();
  // Succeeds once a recover-shard may have lost imported writes.
  Task<Status> PublishPeriodically();
  void EstimateRemainingTime();
  Task<Status> StoreFailure(Error error);

  SlotSet slots_;
  Endpoint primary_;
  Notifier primary_changed_;
  std::unique_ptr<ShardWriter> writer_;
  RecoveryEpochs attached_epochs_;
  std::deque<WorkSample> work_samples_;
};

}  // namespace pinkv
