#include "tools/cli/archive_commands.h"

#include <algorithm>

#include "cluster/metadata/json.h"
#include "node/standby/standby_formats.h"
#include "streaming/archive/time_text.h"
#include "streaming/archiver/uploader.h"
#include "streaming/changes/log_barrier.h"
#include "tools/cli/backup_commands.h"
#include "tools/cli/output.h"
#include "tools/cli/quantities.h"

namespace pinkv {
namespace {

using archive::Archive;
using archive::FormatTime;
using archive::TimeInterval;
using changes::LogBarrier;

constexpr Duration kPollInterval = 500ms;
constexpr Duration kReportInterval = 10s;
constexpr Duration kDrainTimeout = 10s;

Task<Result<std::optional<ArchiveSettings>>> FetchSettings(ClusterClient& client) {
  CO_ASSIGN_OR_RETURN(const std::string reply,
                      co_await client.QueryAnyNode({"archive-settings"}, kCommandTimeout));
  co_return Decode<std::optional<ArchiveSettings>>(reply);
}

Task<Result<std::unique_ptr<Archive>>> OpenClusterArchive(Runtime& runtime,
                                                          const ArchiveSettings& settings) {
  return Archive::Open(runtime, OpenObjectStore, archive::GetLocation(settings),
                       settings.archive_id);
}

struct RestorableState {
  std::optional<TimeInterval> interval;  // The latest one.
  bool is_past_barrier = false;          // A restore to its end has every write before the barrier.
};

Task<Result<RestorableState>> FetchRestorableState(Archive& source, LogBarrier& barrier) {
  CO_ASSIGN_OR_RETURN(const archive::Catalog catalog, co_await archive::LoadCatalog(source));
  const archive::Timeline timeline(catalog);
  const auto intervals = timeline.ListIntervals(SlotSet::All());
  if (intervals.empty()) co_return RestorableState{};
  RestorableState state{intervals.back(), /*is_past_barrier=*/true};
  for (archive::RestorePlan& plan :
       timeline.PlanAvailableSlots(SlotSet::All(), intervals.back().until)) {
    CO_ASSIGN_OR_RETURN(const bool is_passed, co_await barrier.IsPassedBy(std::move(plan)));
    state.is_past_barrier &= is_passed;
  }
  co_return state;
}

// One line for each of the cluster's archive conditions.
Task<std::string> DescribeConditions(ClusterClient& client) {
  const auto reply = co_await client.QueryAnyNode({"status"}, kCommandTimeout);
  const auto describe = [](const Json& status) -> Result<std::string> {
    std::string text;
    for (const Json& condition : status.at("conditions")) {
      if (!condition.at("name").get<std::string>().starts_with("archive_")) continue;
      text += fmt::format("shard {}: {}\n", FormatJson(condition.at("shard")),
                          condition.at("detail").get<std::string>());
    }
    return text;
  };
  co_return ParseJson<std::string>(reply.value_or(""), describe).value_or("");
}

Task<Status> WaitUntilRestorable(ClusterClient& client, Archive& source, LogBarrier barrier) {
  Runtime& runtime = client.runtime();
  MonotonicTime report_time = runtime.Now() + kReportInterval;
  for (Duration delay = kPollInterval;; delay = std::min(delay * 9 / 8, kReportInterval)) {
    co_await runtime.Sleep(delay);
    CO_ASSIGN_OR_RETURN(const auto state, co_await FetchRestorableState(source, barrier));
    if (state.interval && state.is_past_barrier) {
      PrintText(stdout, "It is restorable from {}.\n", FormatTime(state.interval->from));
      co_return {};
    }
    if (runtime.Now() < report_time) continue;
    report_time = runtime.Now() + kReportInterval;
    PrintText(stderr, "waiting for a snapshot of each shard\n{}",
              co_await DescribeConditions(client));
  }
}

// Returns the latest restorable time, if any, once that has the writes before this call, or after
// kDrainTimeout.
Task<Result<std::optional<TimeInterval>>> WaitForDrain(Runtime& runtime,
                                                       const ArchiveSettings& settings) {
  const MonotonicTime deadline = runtime.Now() + kDrainTimeout;
  CO_ASSIGN_OR_RETURN(const auto source, co_await OpenClusterArchive(runtime, settings));
  CO_ASSIGN_OR_RETURN(LogBarrier barrier, co_await LogBarrier::Create(*source));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto state, co_await FetchRestorableState(*source, barrier));
    if (!state.interval || state.is_past_barrier || runtime.Now() >= deadline) {
      co_return state.interval;
    }
    co_await runtime.Sleep(kPollInterval);
  }
}

Json DescribeInterval(UnixMillis from, UnixMillis until) {
  return {{"from", FormatTime(from)}, {"until", FormatTime(until)}};
}

Json DescribeShard(ShardId id, const archive::ShardCatalog& shard) {
  Json description = {{"id", id},
                      {"archived_until", nullptr},
                      {"slots", SlotSet()},
                      {"snapshot_count", shard.snapshots.size()},
                      {"gaps", Json::array()}};
  for (size_t index = 0; index < shard.spans.size(); ++index) {
    const archive::LogSpan& span = shard.spans[index];
    const auto add_gap = [&](UnixMillis from, UnixMillis until, std::string_view cause) {
      description["gaps"].push_back(DescribeInterval(from, until));
      description["gaps"].back()["cause"] = cause;
    };
    if (index > 0 && span.origin != archive::SpanOrigin::kContinued &&
        !(span.owned_slots | shard.spans[index - 1].owned_slots).empty()) {
      add_gap(shard.spans[index - 1].end.time, span.begin.time,
              span.origin == archive::SpanOrigin::kRecovered ? "the shard was recovered"
                                                             : "the log was not archived");
    }
    if (!span.replaced_slots.empty())
      add_gap(span.begin.time, span.begin.time, "slots were replaced");
    if (!span.has_known_times) add_gap(span.begin.time, span.end.time, "the clocks did not agree");
    description["archived_until"] = FormatTime(span.end.time);
    description["slots"] = span.owned_slots;
  }
  return description;
}

Json DescribeArchive(const Archive& source, const archive::Catalog& catalog) {
  Json status = {{"url", source.location().url}, {"restorable_from", nullptr},
                 {"restorable_until", nullptr},  {"intervals", Json::array()},
                 {"gaps", Json::array()},        {"shards", Json::array()},
                 {"backups", Json::array()}};
  std::optional<UnixMillis> previous_end;
  for (const TimeInterval& interval : archive::Timeline(catalog).ListIntervals(SlotSet::All())) {
    status["intervals"].push_back(DescribeInterval(interval.from, interval.until));
    if (previous_end)
      status["gaps"].push_back(DescribeInterval(*previous_end + 1, interval.from - 1));
    previous_end = interval.until;
    status["restorable_from"] = FormatTime(interval.from);
    status["restorable_until"] = FormatTime(interval.until);
  }
  for (const auto& [id, shard] : catalog.shards)
    status["shards"].push_back(DescribeShard(id, shard));
  for (const auto& [sequence, backup] : catalog.backups) {
    status["backups"].push_back({{"generation", sequence},
                                 {"time", FormatTime(backup.time)},
                                 {"size_bytes", backup.size_bytes}});
  }
  return status;
}

std::string FormatStatusText(const Json& status) {
  const auto get_text = [](const Json& object, const char* key) {
    return object.at(key).get<std::string>();
  };
  std::string text = fmt::format("Archive {}", get_text(status, "url"));
  if (status.contains("running")) text += status.at("running") == true ? ": running" : ": stopped";
  text += status.at("intervals").empty() ? "\nNo time can be restored yet.\n" : "\n";
  for (const Json& interval : status.at("intervals")) {
    text += fmt::format("Restorable from {} until {}\n", get_text(interval, "from"),
                        get_text(interval, "until"));
  }
  if (!status.at("promoted_at").is_null()) {
    text += fmt::format("A standby was promoted at {}. Writes after that are a separate history\n",
                        get_text(status, "promoted_at"));
  }
  const Json* slowest = nullptr;
  for (const Json& shard : status.at("shards")) {
    for (const Json& gap : shard.at("gaps")) {
      text += fmt::format("Gap in shard {} from {} until its first snapshot after {}: {}\n",
                          FormatJson(shard.at("id")), get_text(gap, "from"), get_text(gap, "until"),
                          get_text(gap, "cause"));
    }
    if (!shard.at("slots").empty() &&
        (slowest == nullptr || shard.at("archived_until") < slowest->at("archived_until"))) {
      slowest = &shard;
    }
  }
  if (slowest != nullptr) {
    text += fmt::format("The log of shard {} ends first, at {}\n", FormatJson(slowest->at("id")),
                        get_text(*slowest, "archived_until"));
  }
  return text + fmt::format("Periodic backups: {}\n", status.at("backups").size());
}

Task<Status> PrintStatus(Archive& source, Json status, bool prints_json) {
  CO_ASSIGN_OR_RETURN(const archive::Catalog catalog, co_await LoadCatalogAndWarn(source));
  status.update(DescribeArchive(source, catalog));
  CO_ASSIGN_OR_RETURN(const auto mark, co_await standby::FindPromotionMark(source));
  status["promoted_at"] = mark ? Json(FormatTime(mark->time)) : Json();
  PrintText(stdout, "{}", prints_json ? FormatJson(status, 2) + "\n" : FormatStatusText(status));
  co_return {};
}

}  // namespace

Task<Status> RunArchiveStart(ClusterClient& client, ArchiveStartOptions options) {
  if (options.retention < options.log_retention) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "--retention is {}, below --log-retention of {}",
                        FormatDuration(options.retention), FormatDuration(options.log_retention));
  }
  CO_ASSIGN_OR_RETURN(
      const auto target,
      co_await OpenArchiveForWriting(client, options.location, archive::ArchiveKind::kContinuous));
  CO_ASSIGN_OR_RETURN(const auto mark, co_await standby::FindPromotionMark(*target));
  if (mark) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "a standby of {} was promoted at {}; start the archive at another URL",
                        options.location.url, FormatTime(mark->time));
  }
  CO_ASSIGN_OR_RETURN(LogBarrier barrier, co_await LogBarrier::Create(*target));
  const ObjectLocation& location = target->location();
  const ArchiveSettings settings{.archive_id = target->root().archive_id,
                                 .url = location.url,
                                 .endpoint = location.endpoint,
                                 .key_file = location.key_file,
                                 .log_retention_ms = options.log_retention / 1ms,
                                 .retention_ms = options.retention / 1ms,
                                 .snapshot_interval_ms = options.snapshot_interval / 1ms};
  CO_RETURN_IF_ERROR(co_await client.Call({"start-archive", Encode(settings)}, kCommandTimeout));
  PrintText(stdout, "The cluster archives to {}.\n", location.url);
  if (!options.waits) co_return {};
  co_return co_await WaitUntilRestorable(client, *target, std::move(barrier));
}

Task<Status> RunArchiveStop(ClusterClient& client) {
  Runtime& runtime = client.runtime();
  CO_ASSIGN_OR_RETURN(const auto settings, co_await FetchSettings(client));
  // An unreachable store must not keep the archive from being stopped.
  Result<std::optional<TimeInterval>> interval;
  if (settings && settings->is_running) {
    interval = co_await WithTimeout(runtime, 2 * kDrainTimeout, WaitForDrain(runtime, *settings));
  }
  CO_RETURN_IF_ERROR(co_await client.Call({"stop-archive"}, kCommandTimeout));
  PrintText(stdout, "The cluster does not archive. No object was deleted.\n");
  if (!interval) {
    PrintText(stderr, "pinkv: warning: cannot read the archive: {}\n", interval.error());
  } else if (*interval) {
    PrintText(stdout, "It is restorable until {}.\n", FormatTime((*interval)->until));
  }
  co_return {};
}

Task<Status> PrintArchiveStatus(ClusterClient& client, bool prints_json) {
  CO_ASSIGN_OR_RETURN(const auto settings, co_await FetchSettings(client));
  if (!settings) {
    const Json status = {
        {"running", false}, {"restorable_from", nullptr}, {"restorable_until", nullptr}};
    PrintText(stdout, "{}\n", prints_json ? FormatJson(status, 2) : "The cluster has no archive.");
    co_return {};
  }
  if (!prints_json) PrintText(stdout, "{}", co_await DescribeConditions(client));
  CO_ASSIGN_OR_RETURN(const auto source, co_await OpenClusterArchive(client.runtime(), *settings));
  co_return co_await PrintStatus(*source,
                                 {{"running", settings->is_running},
                                  {"log_retention_ms", settings->log_retention_ms},
                                  {"retention_ms", settings->retention_ms},
                                  {"snapshot_interval_ms", settings->snapshot_interval_ms}},
                                 prints_json);
}

Task<Status> PrintArchiveStatus(Runtime& runtime, ObjectLocation location, bool prints_json) {
  CO_ASSIGN_OR_RETURN(const auto source,
                      co_await Archive::Open(runtime, OpenObjectStore, location));
  co_return co_await PrintStatus(*source, Json::object(), prints_json);
}

}  // namespace pinkv
