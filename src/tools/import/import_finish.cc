#include "tools/import/import_finish.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "base/checksum.h"
#include "base/serialization.h"
#include "runtime/async/combinators.h"
#include "tools/import/key_comparison.h"
#include "tools/import/shard_writer.h"
#include "tools/import/source_info.h"
#include "tools/import/source_scope.h"

namespace pinkv {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kReportInterval = 1s;
// Covers a failover of pinkv, and a snapshot that the source writes to its disk first.
constexpr Duration kStallTimeout = 30s;
// The same if no importer of the remaining shards reports at all.
constexpr Duration kSilenceTimeout = 10s;
// The source must run no write for at least this long.
constexpr Duration kMinQuietDuration = 1s;
constexpr Duration kSourceReplyTimeout = 5s;
constexpr size_t kSampleKeyCount = 1000;
// An expiry or a migration between two reads makes a comparison fail, but not all of these.
constexpr int kMaxComparisonCount = 8;
constexpr size_t kMaxListedDifferenceCount = 10;

struct SourcePrimary {
  RedisShard shard;
  std::unique_ptr<RedisConnection> connection;
  WriteStatistics statistics;
  ReplicationInfo replication;
  uint64_t key_count = 0;  // From before `replication`.
};

std::unexpected<Error> MakeLateWriteError(std::string_view cause) {
  return MakeError(ErrorCode::kConflict,
                   "the import has ended, and the cluster may lack the source's later writes: {}. "
                   "If the clients still use the source, run `pinkv flush` and import it again",
                   cause);
}

// One try, which a failover of the source fails with a transient error.
class Finisher {
 public:
  Finisher(const ClusterAccess& cluster, RedisCluster& source, RedisCluster& target,
           const std::function<void(const ImportStatus&)>& report_wait)
      : cluster_(cluster),
        runtime_(cluster.runtime),
        source_(source),
        target_(target),
        report_wait_(report_wait) {}

  Task<Status> ConnectToPrimaries() {
    CO_ASSIGN_OR_RETURN(const RedisTopology topology, co_await source_.FetchTopology());
    CO_RETURN_IF_ERROR(CheckSlotCoverage(topology));
    is_source_cluster_ = topology.is_cluster;
    for (const RedisShard& shard : topology.shards) primaries_.push_back({.shard = shard});
    co_return co_await ForEachPrimary([this](SourcePrimary& primary) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(RedisConnection connection,
                          co_await source_.Connect(primary.shard.primary));
      connection.set_receive_timeout(kSourceReplyTimeout);
      CO_ASSIGN_OR_RETURN(primary.statistics, co_await FetchWriteStatistics(connection));
      primary.connection = std::make_unique<RedisConnection>(std::move(connection));
      co_return {};
    });
  }

  // Of the statistics that ConnectToPrimaries has read.
  uint64_t ComputeWriteDigest() const {
    std::vector<uint64_t> digests;
    digests.reserve(primaries_.size());
    for (const SourcePrimary& primary : primaries_) {
      digests.push_back(primary.statistics.ComputeDigest());
    }
    return ComputeChecksum(Encode(digests));
  }

  Task<Result<FinishReport>> VerifyImport() {
    CO_ASSIGN_OR_RETURN(epochs_, co_await FetchRecoveryEpochsWithRetry(cluster_));
    CO_RETURN_IF_ERROR(co_await ConnectToPrimaries());
    const MonotonicTime quiet_end_time = runtime_.Now() + kMinQuietDuration;
    // A former primary that was not made a replica is quiet, and equals pinkv.
    if (!is_source_cluster_) CO_RETURN_IF_ERROR(co_await source_.CheckSeedsShareData());
    CO_RETURN_IF_ERROR(co_await ForEachPrimary(
        [](SourcePrimary& primary) { return CheckHasNoFunctions(*primary.connection); }));
    const Result<FinishReport> report = co_await CompareData();
    if (!report && report.error().code != ErrorCode::kDataLoss) co_return report;
    // StopImporters requires the offsets that were read last.
    if (report) CO_RETURN_IF_ERROR(co_await WaitForImporters());
    co_await runtime_.SleepUntil(quiet_end_time);
    // A writer would explain a difference.
    if (const Status status = co_await CheckSourceIsQuiet(); !status) {
      if (status.error().code != ErrorCode::kConflict) co_return std::unexpected(status.error());
      co_return MakeError(ErrorCode::kConflict,
                          "the source still has writers: {}. Stop them, and run it again",
                          status.error());
    }
    co_return report;
  }

  // Otherwise an importer could still clear its slots for a new snapshot.
  Task<Status> StopImporters() {
    CO_ASSIGN_OR_RETURN(const auto writer, co_await IngestWriter::Attach(cluster_, SlotSet::All()));
    CO_ASSIGN_OR_RETURN(epochs_, co_await FetchRecoveryEpochsWithRetry(cluster_));
    const auto get_position = [&](SlotId slot) -> std::string_view {
      return writer->GetAttachedPosition(slot);
    };
    for (const SourcePrimary& primary : primaries_) {
      CO_ASSIGN_OR_RETURN(const auto progress,
                          FindShardProgress(primary.shard.slots, get_position));
      if (const auto cause = FindUnreadyCause(primary, progress)) {
        co_return MakeError(ErrorCode::kConflict,
                            "{}. The importers have been stopped; start them again", *cause);
      }
    }
    // An importer that attaches after this one must keep the keys too.
    for (const SourcePrimary& primary : primaries_) {
      CO_RETURN_IF_ERROR(SealShard(*writer, primary.shard.slots));
    }
    co_return co_await writer->Flush();
  }

  // Fails with kConflict after a write.
  Task<Status> CheckSourceIsQuiet() {
    CO_RETURN_IF_ERROR(co_await ForEachPrimary([](SourcePrimary& primary) {
      return CheckNoWrites(*primary.connection, primary.statistics);
    }));
    // After a failover, the writes would go to another server.
    CO_ASSIGN_OR_RETURN(const RedisTopology topology, co_await source_.FetchTopology());
    const auto is_same_shard = [](const RedisShard& shard, const SourcePrimary& primary) {
      return shard.slots == primary.shard.slots && shard.primary == primary.shard.primary;
    };
    if (std::ranges::equal(topology.shards, primaries_, is_same_shard)) co_return {};
    co_return MakeError(ErrorCode::kUnavailable, "the source's primaries or slots have changed");
  }

 private:
  Task<Status> ForEachPrimary(std::function<Task<Status>(SourcePrimary&)> function) {
    co_return co_await RunConcurrently(runtime_, primaries_.size(), primaries_.size(),
                                       [&](size_t index) { return function(primaries_[index]); });
  }

  // Returns the source's key count.
  Task<Result<uint64_t>> ReadSourcePositions() {
    CO_RETURN_IF_ERROR(co_await ForEachPrimary([this](SourcePrimary& primary) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(primary.key_count, co_await FetchKeyCount(*primary.connection));
      CO_ASSIGN_OR_RETURN(primary.replication, co_await FetchReplicationInfo(*primary.connection));
      if (primary.replication.is_primary) co_return {};
      co_return MakeError(is_source_cluster_ ? ErrorCode::kUnavailable : ErrorCode::kConflict,
                          "{} is a replica, which may lack the last writes; name its primary with "
                          "--from",
                          primary.shard.primary.ToString());
    }));
    uint64_t key_count = 0;
    for (const SourcePrimary& primary : primaries_) key_count += primary.key_count;
    co_return key_count;
  }

  bool HasCurrentLayout(const SourcePrimary& primary, const ShardProgress& progress) const {
    return progress.layout_digest ==
           ComputeLayoutDigest(primary.shard.slots, source_.location().database, epochs_);
  }

  std::optional<std::string> FindUnreadyCause(const SourcePrimary& primary,
                                              const std::optional<ShardProgress>& progress) const {
    std::string cause;
    if (!progress) {
      cause = "has no importer";
    } else if (!HasCurrentLayout(primary, *progress)) {
      cause = "was imported before a resharding or a recover-shard, or from another database";
    } else if (!progress->is_loaded()) {
      cause = fmt::format("is in the phase {}", GetPhaseName(progress->phase));
    } else if (progress->write_digest) {
      if (progress->write_digest == primary.statistics.ComputeDigest()) return std::nullopt;
      cause = "was written, or has restarted, since its scan began";
    } else if (progress->replication_id != primary.replication.replication_id) {
      cause = "is not the server that its importer follows";
    } else if (progress->applied_offset < primary.replication.offset) {
      cause = fmt::format("is {} bytes ahead of pinkv",
                          primary.replication.offset - progress->applied_offset);
    } else {
      return std::nullopt;
    }
    const std::string problem =
        progress ? DescribeShardProblem(*progress, runtime_.GetUnixTime()) : "";
    return fmt::format("the source's shard {} {}{}{}", primary.shard.primary.ToString(), cause,
                       problem.empty() ? "" : "; ", problem);
  }

  // Until every shard has the offsets of ReadSourcePositions.
  Task<Result<ImportStatus>> WaitForImporters() {
    MonotonicTime report_time = runtime_.Now() + kReportInterval;
    MonotonicTime advance_time = runtime_.Now();
    MonotonicTime update_time = runtime_.Now();
    std::vector<UnixMillis> previous_updates;
    for (std::string previous_state;; co_await runtime_.Sleep(kPollInterval)) {
      CO_ASSIGN_OR_RETURN(const FollowingStatus following, co_await FetchFollowingStatus(cluster_));
      CO_ASSIGN_OR_RETURN(ImportStatus status, SummarizeImport(following, runtime_.GetUnixTime()));
      if (status.state != ImportState::kCopying && status.state != ImportState::kFollowing) {
        co_return MakeError(ErrorCode::kConflict, "the import is {}", GetStateName(status.state));
      }
      std::optional<std::string> first_cause;
      std::string state;
      std::vector<UnixMillis> updates;
      for (const SourcePrimary& primary : primaries_) {
        const auto found = status.shards.find(GetProgressSlot(primary.shard.slots));
        const auto progress =
            found != status.shards.end() ? std::optional(found->second) : std::nullopt;
        const std::optional<std::string> cause = FindUnreadyCause(primary, progress);
        if (!cause) continue;
        if (progress && progress->has_failed)
          co_return MakeError(ErrorCode::kConflict, "{}", *cause);
        if (!first_cause) first_cause = cause;
        if (!progress) continue;
        updates.push_back(progress->update_time);
        // The source's pings advance any other offset too.
        const bool has_same_history =
            HasCurrentLayout(primary, *progress) &&
            progress->replication_id == primary.replication.replication_id;
        state +=
            Encode(std::tuple(progress->phase, progress->work_done, progress->loaded_command_count,
                              has_same_history ? progress->applied_offset : 0));
      }
      if (!first_cause) co_return status;
      if (std::exchange(previous_state, state) != state) advance_time = runtime_.Now();
      if (std::exchange(previous_updates, updates) != updates) update_time = runtime_.Now();
      if (runtime_.Now() > std::min(advance_time + kStallTimeout, update_time + kSilenceTimeout)) {
        co_return MakeError(ErrorCode::kConflict, "{}, without progress for {} s", *first_cause,
                            (runtime_.Now() - advance_time) / 1s);
      }
      if (runtime_.Now() < report_time) continue;
      report_time = runtime_.Now() + kReportInterval;
      report_wait_(status);
      CO_RETURN_IF_ERROR(co_await CheckPrimariesAreUnchanged());
    }
  }

  // The wait for an offset of a deposed primary would never end.
  Task<Status> CheckPrimariesAreUnchanged() {
    return ForEachPrimary([](SourcePrimary& primary) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const auto info, co_await FetchReplicationInfo(*primary.connection));
      if (info.replication_id == primary.replication.replication_id) co_return {};
      co_return MakeError(ErrorCode::kUnavailable, "{} has begun a new replication history",
                          primary.shard.primary.ToString());
    });
  }

  // Fails with kDataLoss for a difference.
  Task<Result<FinishReport>> CompareData() {
    FinishReport report;
    CO_ASSIGN_OR_RETURN(report.key_count, co_await CompareKeyCounts());
    CO_ASSIGN_OR_RETURN(std::vector<std::string> keys, co_await SampleKeys());
    report.compared_key_count = keys.size();
    KeyReader source_reader(source_);
    KeyReader target_reader(target_);
    for (int count = 1;; ++count) {
      CO_ASSIGN_OR_RETURN(
          const auto differences,
          co_await CompareKeys(runtime_, source_reader, target_reader, keys, has_scanned_));
      if (differences.empty()) co_return report;
      keys.clear();
      std::string lines;
      for (const KeyDifference& difference : differences) {
        keys.push_back(difference.key);
        if (keys.size() > kMaxListedDifferenceCount) continue;
        lines += fmt::format("\n  {}: {}", QuoteKey(difference.key), difference.description);
      }
      if (count == kMaxComparisonCount) {
        co_return MakeError(ErrorCode::kDataLoss, "{} of {} sampled keys differ:{}", keys.size(),
                            report.compared_key_count, lines);
      }
      CO_RETURN_IF_ERROR(co_await ReadSourcePositions());
      CO_RETURN_IF_ERROR(co_await WaitForImporters());
    }
  }

  // The source goes on removing expired keys, so pinkv's count lies between two of the source's.
  Task<Result<uint64_t>> CompareKeyCounts() {
    CO_ASSIGN_OR_RETURN(uint64_t source_count, co_await ReadSourcePositions());
    for (int count = 1;; ++count) {
      CO_ASSIGN_OR_RETURN(const ImportStatus status, co_await WaitForImporters());
      // No expiry follows a scan.
      uint64_t max_count = 0;
      for (const SourcePrimary& primary : primaries_) {
        const ShardProgress& progress = status.shards.at(GetProgressSlot(primary.shard.slots));
        has_scanned_ |= progress.write_digest.has_value();
        max_count += progress.write_digest ? progress.total_key_count : primary.key_count;
      }
      // Unlike the status, this count was read after all positions.
      CO_ASSIGN_OR_RETURN(const FollowingStatus target, co_await FetchFollowingStatus(cluster_));
      CO_ASSIGN_OR_RETURN(source_count, co_await ReadSourcePositions());
      if (source_count <= target.key_count && target.key_count <= max_count) {
        co_return target.key_count;
      }
      if (count == kMaxComparisonCount) {
        co_return MakeError(ErrorCode::kDataLoss, "the source has {} keys, and pinkv has {}",
                            source_count, target.key_count);
      }
    }
  }

  Task<Result<std::vector<std::string>>> SampleKeys() {
    std::set<std::string> keys;
    const size_t count = (kSampleKeyCount + primaries_.size() - 1) / primaries_.size();
    CO_RETURN_IF_ERROR(co_await ForEachPrimary([&](SourcePrimary& primary) -> Task<Status> {
      for (size_t index = 0; index < count; ++index) primary.connection->Send({"RANDOMKEY"});
      for (size_t index = 0; index < count; ++index) {
        CO_ASSIGN_OR_RETURN(const ReplyView key, co_await primary.connection->ReceiveSuccess());
        if (key.type() != ReplyType::kNull) keys.emplace(key.text());
      }
      co_return {};
    }));
    co_return std::vector(keys.begin(), keys.end());
  }

  const ClusterAccess& cluster_;
  Runtime& runtime_;
  RedisCluster& source_;
  RedisCluster& target_;
  const std::function<void(const ImportStatus&)>& report_wait_;
  RecoveryEpochs epochs_;
  bool is_source_cluster_ = false;
  bool has_scanned_ = false;
  std::vector<SourcePrimary> primaries_;
};

Task<Status> OpenSlots(const ClusterAccess& cluster, std::string url, uint64_t write_digest) {
  const Status status = co_await FinishFollowing(cluster, SourceKind::kImport,
                                                 FormatFinishedSource(url, write_digest));
  if (status) co_return {};
  co_return MakeError(status.error().code,
                      "{}. The importers have been stopped, and some slots may be open; run it "
                      "again before the source's writers resume",
                      status.error());
}

}  // namespace

Task<Result<FinishReport>> FinishImport(const ClusterAccess& cluster, RedisCluster& source,
                                        RedisCluster& target, std::string url,
                                        std::function<void(const ImportStatus&)> report_wait) {
  for (std::optional<MonotonicTime> deadline;; co_await cluster.runtime.Sleep(kPollInterval)) {
    Finisher finisher(cluster, source, target, report_wait);
    Result<FinishReport> report = co_await finisher.VerifyImport();
    if (!report) {
      if (!deadline) deadline = cluster.runtime.Now() + kSourceFailoverTimeout;
      if (IsTransientError(report.error()) && cluster.runtime.Now() < *deadline) continue;
      co_return report;
    }
    CO_RETURN_IF_ERROR(co_await finisher.StopImporters());
    CO_RETURN_IF_ERROR(co_await OpenSlots(cluster, url, finisher.ComputeWriteDigest()));
    const Status status = co_await finisher.CheckSourceIsQuiet();
    if (status) co_return report;
    if (status.error().code == ErrorCode::kConflict) {
      co_return MakeLateWriteError(status.error().message);
    }
    report->warning = status.error().message;
    co_return report;
  }
}

Task<Status> RepeatImportFinish(const ClusterAccess& cluster, RedisCluster& source,
                                RedisCluster& target, ImportStatus status) {
  CO_RETURN_IF_ERROR(co_await OpenSlots(cluster, status.source, status.write_digest.value_or(0)));
  const std::function<void(const ImportStatus&)> report_wait;
  Finisher finisher(cluster, source, target, report_wait);
  if (const Status connected = co_await finisher.ConnectToPrimaries(); !connected) {
    co_return MakeLateWriteError(connected.error().message);
  }
  if (finisher.ComputeWriteDigest() == status.write_digest) co_return {};
  co_return MakeLateWriteError(
      "the source has run a write, or has a new primary, since the comparison");
}

}  // namespace pinkv
