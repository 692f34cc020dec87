#include "tools/import/shard_scanner.h"

#include "tools/import/page_copier.h"

namespace pinkv {
namespace {

constexpr std::string_view kPageKeyCount = "1000";
constexpr Duration kWriteCheckInterval = 1s;

Task<Status> CheckSourceIsUnchanged(RedisConnection& connection, const WriteStatistics& earlier) {
  const Status status = co_await CheckNoWrites(connection, earlier);
  if (status || status.error().code != ErrorCode::kConflict) co_return status;
  co_return MakeError(ErrorCode::kLimitExceeded,
                      "the source was written during the copy: {}. Stop all writers, and start "
                      "the importer again",
                      status.error());
}

}  // namespace

Task<Status> ShardScanner::RunAttempt() {
  while (true) {
    const Status status = co_await RunWhilePrimary(primary(), CopyAndWatch(primary()));
    CO_RETURN_IF_ERROR(co_await DelayRetry(status.error()));
    // The cancellation may have interrupted the writer.
    if (!progress().is_loaded() && progress().phase != ImportPhase::kWaiting) co_return {};
  }
}

// Returns only a failure.
Task<Status> ShardScanner::CopyAndWatch(Endpoint primary) {
  CO_ASSIGN_OR_RETURN(RedisConnection connection, co_await context_.source.Connect(primary));
  CO_ASSIGN_OR_RETURN(const ReplicationInfo info, co_await FetchReplicationInfo(connection));
  if (!info.is_primary) {
    co_return MakeError(
        context_.is_source_cluster ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
        "it is a replica, and --scan needs the primary");
  }
  CO_ASSIGN_OR_RETURN(const WriteStatistics statistics, co_await FetchWriteStatistics(connection));
  progress().error.clear();
  if (!progress().is_loaded() || progress().write_digest != statistics.ComputeDigest()) {
    writer().ResetProgress();
    progress().replication_id = info.replication_id;
    CO_RETURN_IF_ERROR(co_await CopyKeys(connection, statistics));
  }
  while (true) {
    co_await runtime().Sleep(kWriteCheckInterval);
    CO_RETURN_IF_ERROR(co_await CheckSourceIsUnchanged(connection, statistics));
  }
}

Task<Status> ShardScanner::CopyKeys(RedisConnection& connection,
                                    const WriteStatistics& statistics) {
  progress().phase = ImportPhase::kLoading;
  progress().write_digest = statistics.ComputeDigest();
  CO_ASSIGN_OR_RETURN(progress().total_key_count, co_await FetchKeyCount(connection));
  progress().work_total = progress().total_key_count;
  CO_RETURN_IF_ERROR(co_await writer().CommitProgress());
  CO_RETURN_IF_ERROR(co_await writer().BeginSnapshot());

  PageCopier copier(runtime(), connection, scope_, writer());
  MonotonicTime check_time = runtime().Now() + kWriteCheckInterval;
  std::string cursor = "0";
  do {
    CO_ASSIGN_OR_RETURN(const ReplyView reply,
                        co_await connection.Call({"SCAN", cursor, "COUNT", kPageKeyCount}));
    if (reply.size() != 2) {
      co_return MakeError(ErrorCode::kMalformed, "SCAN returned {}", reply.ToString());
    }
    cursor = reply[0].text();
    std::vector<std::string> names;
    for (const ReplyView name : reply[1]) names.emplace_back(name.text());
    const size_t key_count = names.size();
    CO_RETURN_IF_ERROR(co_await copier.CopyKeys(std::move(names)));
    progress().work_done = progress().loaded_key_count += key_count;
    if (cursor == "0" || runtime().Now() >= check_time) {
      CO_RETURN_IF_ERROR(co_await CheckSourceIsUnchanged(connection, statistics));
      check_time = runtime().Now() + kWriteCheckInterval;
    }
  } while (cursor != "0");
  CO_RETURN_IF_ERROR(copier.problems().CheckIsEmpty());
  co_return co_await writer().EndSnapshot(ImportPhase::kFollowing, 0, 0);
}

}  // namespace pinkv
