#include "tools/import/importer.h"

#include <algorithm>
#include <cctype>
#include <memory>

#include "tools/import/import_status.h"
#include "tools/import/shard_follower.h"
#include "tools/import/shard_scanner.h"
#include "tools/ingest/following.h"

namespace pinkv {
namespace {

constexpr size_t kMaxConcurrentSnapshotCount = 4;
constexpr Duration kTopologyInterval = 500ms;
constexpr Duration kRecoveryPollInterval = 1s;
constexpr Duration kReportInterval = 1s;
constexpr Duration kSessionPollInterval = 200ms;
// `import finish` takes the slots from the importers just before it opens them.
constexpr Duration kFinishTimeout = 15s;

using ShardImports = std::vector<std::unique_ptr<ShardImport>>;

std::string FormatSourceUrl(const RedisLocation& source) {
  std::string user;
  for (const char byte : source.credentials.user) {
    user += std::isalnum(static_cast<uint8_t>(byte)) != 0
                ? std::string(1, byte)
                : fmt::format("%{:02x}", static_cast<uint8_t>(byte));
  }
  std::vector<std::string> seeds;
  seeds.reserve(source.seeds.size());
  for (const Endpoint& seed : source.seeds) seeds.push_back(seed.ToString());
  return fmt::format("{}://{}{}{}", source.credentials.tls ? "rediss" : "redis",
                     user == "default" ? "" : user + "@", fmt::join(seeds, ","),
                     source.database ? fmt::format("/{}", *source.database) : "");
}

// A restarted importer must not take a former primary either. A URL that omits the followed server
// is the operator's choice of another.
Task<Status> RestoreFollowedServer(const ClusterAccess& cluster, RedisCluster& source) {
  CO_ASSIGN_OR_RETURN(const FollowingStatus following, co_await FetchFollowingStatus(cluster));
  CO_ASSIGN_OR_RETURN(const ImportStatus status,
                      SummarizeImport(following, cluster.runtime.GetUnixTime()));
  if (status.shards.size() != 1) co_return {};
  const ShardProgress& progress = status.shards.begin()->second;
  if (std::ranges::count(source.location().seeds, progress.primary) > 0) {
    source.SetFollowedServer({progress.primary, progress.replication_id});
  }
  co_return {};
}

// A seed must answer at once. The other servers get the time for a failover.
Task<Result<RedisTopology>> InspectSource(RedisCluster& source, bool allows_unusable_types) {
  const MonotonicTime deadline = source.runtime().Now() + kSourceFailoverTimeout;
  while (true) {
    CO_ASSIGN_OR_RETURN(RedisTopology topology, co_await source.FetchTopology());
    const Status status = co_await CheckSourceFeatures(source, topology, allows_unusable_types);
    if (status) co_return topology;
    if (!IsTransientError(status.error()) || source.runtime().Now() >= deadline) {
      co_return std::unexpected(status.error());
    }
    co_await source.runtime().Sleep(kTopologyInterval);
  }
}

// Returns only a failure.
Task<Status> WatchTopology(ImportContext& context, const ShardImports& shards) {
  RedisCluster& source = context.source;
  while (true) {
    co_await source.runtime().Sleep(kTopologyInterval);
    // The shards report a source that is unreachable.
    const Result<RedisTopology> topology = co_await source.FetchTopology();
    context.topology_error = topology ? "" : topology.error().message;
    if (!topology) continue;
    for (const auto& shard : shards) {
      const RedisShard* owner = topology->FindShard(GetProgressSlot(shard->slots()));
      if (owner != nullptr && owner->slots == shard->slots()) {
        shard->SetPrimary(owner->primary);
      } else if (owner != nullptr && topology->GetAssignedSlots() == SlotSet::All()) {
        const SlotSet moved = (owner->slots - shard->slots()) | (shard->slots() - owner->slots);
        co_return MakeReshardingError(fmt::format("slots {:.200} have moved", moved.ToString()));
      }
    }
  }
}

// A writer notices a lost transaction only at the next one of the same slot. Never returns.
Task<Status> WatchRecoveries(ImportContext& context) {
  while (true) {
    co_await context.cluster.runtime.Sleep(kRecoveryPollInterval);
    const Result<RecoveryEpochs> epochs = co_await context.cluster.fetch_recovery_epochs();
    if (epochs) context.MergeRecoveryEpochs(*epochs);
  }
}

Task<Status> ReportProgress(Runtime& runtime, const ShardImports& shards,
                            const ImportProgressListener& listener) {
  while (true) {
    co_await runtime.Sleep(kReportInterval);
    std::vector<ShardProgress> progress;
    for (const auto& shard : shards) progress.push_back(shard->GetProgress());
    listener(progress);
  }
}

// Returns once a slot has left the session. kAborted means that the import was aborted.
Task<Status> WaitForSessionEnd(const ClusterAccess& cluster) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const FollowingStatus status, co_await FetchFollowingStatus(cluster));
    if (!status.GetSlots(SessionState::kFinished).empty()) co_return {};
    if (!status.GetSlots(SessionState::kAborted).empty()) {
      co_return MakeError(ErrorCode::kAborted, "the import has been aborted");
    }
    co_await cluster.runtime.Sleep(kSessionPollInterval);
  }
}

Task<Status> RunShards(const ClusterAccess& cluster, const ShardImports& shards) {
  if (shards.empty()) co_return co_await WaitForSessionEnd(cluster);
  co_return co_await RunConcurrently(cluster.runtime, shards.size(), shards.size(),
                                     [&](size_t index) { return shards[index]->Run(); });
}

Task<Status> ExplainStop(const ClusterAccess& cluster, Error error) {
  if (error.code != ErrorCode::kAborted && error.code != ErrorCode::kConflict) {
    co_return std::unexpected(std::move(error));
  }
  const Status status =
      co_await WithTimeout(cluster.runtime, kFinishTimeout, WaitForSessionEnd(cluster));
  if (status || status.error().code == ErrorCode::kAborted) co_return status;
  if (error.code == ErrorCode::kAborted) co_return std::unexpected(std::move(error));
  co_return MakeError(ErrorCode::kConflict,
                      "another importer of the same part, or an `import finish` that has not "
                      "completed, has taken over this importer's slots");
}

}  // namespace

Task<Status> RunImporter(const ClusterAccess& cluster, ImportOptions options,
                         ImportProgressListener listener) {
  Runtime& runtime = cluster.runtime;
  if (!options.scans) CO_RETURN_IF_ERROR(SpoolFile::Create(options.spool_directory));
  RedisCluster source(runtime, options.source);
  CO_RETURN_IF_ERROR(co_await source.CheckSeedsShareData());
  CO_RETURN_IF_ERROR(co_await RestoreFollowedServer(cluster, source));
  CO_ASSIGN_OR_RETURN(const RedisTopology topology,
                      co_await InspectSource(source, options.allows_unusable_types));
  CO_RETURN_IF_ERROR(
      co_await BeginFollowing(cluster, SourceKind::kImport, FormatSourceUrl(options.source)));

  ImportContext context{cluster,
                        source,
                        topology.is_cluster,
                        options.spool_directory,
                        Semaphore(runtime, kMaxConcurrentSnapshotCount),
                        /*recovery_epochs=*/{},
                        options.has_format_level_6};
  ShardImports shards;
  for (size_t index = options.part_index; index < topology.shards.size();
       index += options.part_count) {
    if (options.scans) {
      shards.push_back(std::make_unique<ShardScanner>(context, topology.shards[index]));
    } else {
      shards.push_back(std::make_unique<ShardFollower>(context, topology.shards[index]));
    }
  }
  const Status status = co_await Race(
      runtime, RunShards(cluster, shards),
      Race(runtime, Race(runtime, WatchTopology(context, shards), WatchRecoveries(context)),
           ReportProgress(runtime, shards, listener)));
  shards.clear();
  co_return status ? status : co_await ExplainStop(cluster, status.error());
}

}  // namespace pinkv
