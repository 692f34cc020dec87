#include "tools/cli/import_commands.h"

#include <algorithm>

#include "base/logging.h"
#include "cluster/metadata/json.h"
#include "runtime/posix/posix.h"
#include "tools/cli/output.h"
#include "tools/cli/quantities.h"
#include "tools/cli/redis_options.h"
#include "tools/cli/text_table.h"
#include "tools/import/import_finish.h"

namespace pinkv {
namespace {

constexpr Duration kFollowingReportInterval = 10s;
constexpr Duration kFormatLevelTimeout = 10s;

std::string FormatMillis(uint64_t millis) {
  return FormatDuration(std::chrono::milliseconds(millis));
}

// For example "2 loading, 1 following; 500 of 900 keys; lag 20 ms (1.0 KiB); 4.2 s left".
std::string FormatTotals(const ImportTotals& totals) {
  std::vector<std::string> phases;
  phases.reserve(totals.shard_counts.size());
  for (const auto& [phase, count] : totals.shard_counts) {
    phases.push_back(fmt::format("{} {}", count, GetPhaseName(phase)));
  }
  std::string text =
      fmt::format("shards: {}; {} of {} keys loaded; lag {} ({})", fmt::join(phases, ", "),
                  totals.loaded_key_count, totals.total_key_count, FormatMillis(totals.lag_millis),
                  FormatSize(totals.lag_bytes));
  if (totals.remaining_millis) {
    text += fmt::format("; {} left in this phase", FormatMillis(*totals.remaining_millis));
  }
  return text;
}

ImportTotals SumShards(const ImportStatus& status) {
  ImportTotals totals;
  for (const auto& [slot, shard] : status.shards) totals.Add(shard);
  return totals;
}

std::string FormatStatusJson(const ImportStatus& status, UnixMillis now) {
  Json shards = Json::array();
  for (const auto& [slot, shard] : status.shards) {
    const std::string problem = DescribeShardProblem(shard, now);
    shards.push_back({{"first_slot", slot},
                      {"slot_count", shard.slot_count},
                      {"primary", shard.primary.ToString()},
                      {"phase", GetPhaseName(shard.phase)},
                      {"loaded_keys", shard.loaded_key_count},
                      {"total_keys", shard.total_key_count},
                      {"offset", shard.applied_offset},
                      {"lag_bytes", shard.lag_bytes},
                      {"lag_ms", shard.lag_millis},
                      {"remaining_ms", shard.remaining_millis},
                      {"error", problem.empty() ? Json() : Json(problem)}});
  }
  const ImportTotals totals = SumShards(status);
  return FormatJson({{"state", GetStateName(status.state)},
                     {"source", status.source},
                     {"keys", status.key_count},
                     {"lag_bytes", totals.lag_bytes},
                     {"lag_ms", totals.lag_millis},
                     {"remaining_ms", totals.remaining_millis},
                     {"shards", std::move(shards)}},
                    2);
}

std::string FormatStatusText(const ImportStatus& status, UnixMillis now) {
  if (status.state == ImportState::kNone) return "No import has begun.\n";
  std::string text = fmt::format("Import from {}: {}. The cluster has {} keys.\n", status.source,
                                 GetStateName(status.state), status.key_count);
  if (status.state == ImportState::kFinishing) text += "Run `pinkv import finish` again.\n";
  if (status.state == ImportState::kAborting) text += "Run `pinkv import abort` again.\n";
  if (status.state != ImportState::kCopying && status.state != ImportState::kFollowing) return text;
  if (const uint64_t slot_count = SumShards(status).slot_count; slot_count < kSlotCount) {
    text += fmt::format("{} slots have no importer yet.\n", kSlotCount - slot_count);
  }
  Table table({"SOURCE", "SLOTS", "PHASE", "KEYS", "LAG", "LEFT", "PROBLEM"});
  for (const auto& [slot, shard] : status.shards) {
    std::string problem = DescribeShardProblem(shard, now);
    std::ranges::replace(problem, '\n', ' ');
    table.AddRow(
        {shard.primary.ToString(), fmt::to_string(shard.slot_count),
         std::string(GetPhaseName(shard.phase)),
         fmt::format("{} of {}", shard.loaded_key_count, shard.total_key_count),
         fmt::format("{} ({})", FormatMillis(shard.lag_millis), FormatSize(shard.lag_bytes)),
         shard.remaining_millis ? FormatMillis(*shard.remaining_millis) : "-",
         problem.empty() ? "-" : problem});
  }
  return text + table.Format();
}

Task<Result<ClusterAccess>> ConnectForImport(ClusterClient& client, const PeerOptions& peer) {
  SetLogLevel(LogLevel::kWarning);
  CO_RETURN_IF_ERROR(co_await CheckNodeVersions(client, "an import"));
  co_return MakeClusterAccess(client, peer);
}

Task<Result<ImportStatus>> FetchImportStatus(const ClusterAccess& cluster) {
  CO_ASSIGN_OR_RETURN(const FollowingStatus status, co_await FetchFollowingStatus(cluster));
  co_return SummarizeImport(status, cluster.runtime.GetUnixTime());
}

// The importers know the current primaries, which their first URL may no longer lead to.
Result<RedisLocation> LoadImportedSource(RedisLocationFlags flags, const ImportStatus& status) {
  if (!flags.url.empty()) return LoadRedisLocation(flags, kRedisPasswordVariable);
  flags.url = status.source;
  ASSIGN_OR_RETURN(RedisLocation location, LoadRedisLocation(flags, kRedisPasswordVariable));
  for (const auto& [slot, shard] : status.shards) {
    std::erase(location.seeds, shard.primary);
    location.seeds.insert(location.seeds.begin(), shard.primary);
  }
  return location;
}

}  // namespace

Task<Status> RunImport(ClusterClient& client, PeerOptions peer, RedisLocationFlags source,
                       ImportOptions options) {
  CO_ASSIGN_OR_RETURN(options.source, LoadRedisLocation(source, kRedisPasswordVariable));
  CO_RETURN_IF_ERROR(RaiseOpenFileLimit());
  CO_ASSIGN_OR_RETURN(const ClusterAccess cluster, co_await ConnectForImport(client, peer));
  const auto level_reply = co_await client.QueryAnyNode(
      {"check-format-level", std::to_string(kVersion06FormatLevel)}, kFormatLevelTimeout);
  options.has_format_level_6 = level_reply.has_value();
  MonotonicTime next_report_time;
  const auto print_progress = [&](const std::vector<ShardProgress>& shards) {
    ImportTotals totals;
    for (const ShardProgress& shard : shards) totals.Add(shard);
    const bool is_following = std::ranges::all_of(
        shards, [](const ShardProgress& shard) { return shard.phase == ImportPhase::kFollowing; });
    const MonotonicTime now = client.runtime().Now();
    if (is_following && now < next_report_time) return;
    next_report_time = is_following ? now + kFollowingReportInterval : now;
    PrintText(stderr, "{}\n", shards.empty() ? "this part has no shard" : FormatTotals(totals));
  };
  CO_RETURN_IF_ERROR(co_await RunImporter(cluster, std::move(options), print_progress));
  PrintText(stdout, "The import has finished.\n");
  co_return {};
}

Task<Status> PrintImportStatus(ClusterClient& client, PeerOptions peer, bool prints_json) {
  CO_ASSIGN_OR_RETURN(const ClusterAccess cluster, co_await ConnectForImport(client, peer));
  CO_ASSIGN_OR_RETURN(const ImportStatus status, co_await FetchImportStatus(cluster));
  const UnixMillis now = client.runtime().GetUnixTime();
  PrintText(stdout, "{}",
            prints_json ? FormatStatusJson(status, now) + "\n" : FormatStatusText(status, now));
  co_return {};
}

Task<Status> RunImportFinish(ClusterClient& client, PeerOptions peer, RedisLocationFlags source) {
  CO_RETURN_IF_ERROR(RaiseOpenFileLimit());
  CO_ASSIGN_OR_RETURN(const ClusterAccess cluster, co_await ConnectForImport(client, peer));
  CO_ASSIGN_OR_RETURN(const ImportStatus status, co_await FetchImportStatus(cluster));
  if (status.state == ImportState::kNone || status.state == ImportState::kAborting ||
      status.state == ImportState::kAborted) {
    co_return MakeError(ErrorCode::kNotFound, "no import is running");
  }
  CO_ASSIGN_OR_RETURN(RedisLocation location, LoadImportedSource(std::move(source), status));
  RedisCluster source_cluster(client.runtime(), std::move(location));
  RedisCluster target(client.runtime(),
                      {.seeds = client.seeds(), .credentials = client.credentials().client});
  if (status.state == ImportState::kFinishing || status.state == ImportState::kFinished) {
    CO_RETURN_IF_ERROR(co_await RepeatImportFinish(cluster, source_cluster, target, status));
    PrintText(stdout,
              "An earlier run has compared the data, and the source has run no write since. The "
              "cluster takes writes.\n");
    co_return {};
  }
  const auto print_wait = [](const ImportStatus& current) {
    PrintText(stderr, "waiting for the importers; {}\n", FormatTotals(SumShards(current)));
  };
  CO_ASSIGN_OR_RETURN(
      const FinishReport report,
      co_await FinishImport(cluster, source_cluster, target, status.source, print_wait));
  PrintText(stdout, "Imported {} keys, and compared {} of them. The cluster takes writes.\n",
            report.key_count, report.compared_key_count);
  if (report.warning.empty()) co_return {};
  PrintText(stderr,
            "pinkv: warning: the cluster may lack writes that the source took while the slots "
            "were being opened: {}\n",
            report.warning);
  co_return {};
}

Task<Status> RunImportAbort(ClusterClient& client, PeerOptions peer) {
  CO_ASSIGN_OR_RETURN(const ClusterAccess cluster, co_await ConnectForImport(client, peer));
  CO_RETURN_IF_ERROR(co_await AbortFollowing(cluster, SourceKind::kImport));
  PrintText(stdout, "Deleted the imported keys. The cluster takes writes.\n");
  co_return {};
}

}  // namespace pinkv
