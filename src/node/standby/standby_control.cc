#include "node/standby/standby_control.h"

#include <algorithm>

#include "streaming/archive/time_text.h"
#include "streaming/archive/timeline.h"

namespace pinkv::standby {
namespace {

using State = StandbyStatus::State;
using LogEnds = std::map<ShardId, LogPosition>;

constexpr Duration kPollInterval = 200ms;
constexpr Duration kReportInterval = 5s;
constexpr Duration kCatchUpTimeout = 10s;
// A running shard uploads its log twice in this time.
constexpr Duration kQuietTime = 3500ms;
// A running source sees the mark within 1.5 s, and uploads its last writes within 1.5 s more.
constexpr Duration kRetirementTimeout = 6s;
// A migration's target that has not archived its activation by then has stopped too.
constexpr Duration kHandoffTimeout = 2s;

void AddProgress(StandbyStatus& status, const following::StandbyProgress& progress) {
  status.unreported_slots = status.unreported_slots - progress.slots;
  status.unloaded_slots = status.unloaded_slots | progress.unloaded_slots;
  status.outdated_slots =
      status.outdated_slots | (progress.waiting_slots - progress.unloaded_slots);
  status.retired_slots = status.retired_slots | (progress.retired_slots & progress.slots);
  if (progress.source_time) {
    status.source_time =
        std::min(status.source_time.value_or(kMaxUnixMillis), *progress.source_time);
  }
  const std::string delay = progress.DescribeDelay();
  if (!delay.empty() && std::ranges::count(status.delays, delay) == 0)
    status.delays.push_back(delay);
  status.is_loading |= progress.is_loading;
  status.awaits_handoff |= progress.awaits_handoff;
  for (const auto& [shard, position] : progress.log_positions) {
    LogPosition& lowest = status.log_positions.try_emplace(shard, position).first->second;
    lowest = std::min(lowest, position);
  }
}

Task<Result<LogEnds>> FetchLogEnds(archive::Archive& source) {
  CO_ASSIGN_OR_RETURN(const archive::Catalog catalog, co_await archive::LoadCatalog(source));
  LogEnds ends;
  for (const auto& [id, shard] : catalog.shards) {
    if (!shard.spans.empty()) ends[id] = shard.spans.back().end.position;
  }
  co_return ends;
}

bool HasReached(const StandbyStatus& status, const LogEnds& ends) {
  return status.state == State::kFollowing && status.unreported_slots.empty() &&
         !status.is_loading && std::ranges::all_of(status.log_positions, [&](const auto& entry) {
           const auto end = ends.find(entry.first);
           return end == ends.end() || entry.second >= end->second;
         });
}

std::string DescribeLag(const StandbyStatus& status) {
  if (status.state == State::kLoading) {
    return fmt::format("has yet to load {} slots", status.unloaded_slots.size());
  }
  if (status.outdated_slots.empty()) return "has not reached the end of the archive";
  return fmt::format("has outdated slots {}", status.outdated_slots.ToString());
}

std::unexpected<Error> MakeBehindError(const StandbyStatus& status) {
  return MakeError(
      ErrorCode::kTimeout,
      "the standby {}{}{}\nRepeat the command with --wait to promote it once it has caught up.",
      DescribeLag(status), status.delays.empty() ? "" : ": ", fmt::join(status.delays, "; "));
}

// Returns the first status that satisfies `is_done`, or else the last one before `deadline`.
Task<Result<StandbyStatus>> WaitForStatus(const ClusterAccess& cluster,
                                          const PromotionOptions& options, MonotonicTime deadline,
                                          std::function<bool(const StandbyStatus&)> is_done) {
  Runtime& runtime = cluster.runtime;
  for (MonotonicTime report_time = runtime.Now();; co_await runtime.Sleep(kPollInterval)) {
    CO_ASSIGN_OR_RETURN(const StandbyStatus status, co_await FetchStandbyStatus(cluster));
    if (status.state != State::kLoading && status.state != State::kFollowing) {
      co_return MakeError(ErrorCode::kInvalidArgument, "the cluster is not a standby");
    }
    if (is_done(status) || runtime.Now() >= deadline) co_return status;
    if (!options.report_wait || runtime.Now() < report_time + kReportInterval) continue;
    report_time = runtime.Now();
    options.report_wait(status);
  }
}

// Fails without an effect if the standby lags, or must not be promoted while the source runs.
Task<Status> CheckBeforeMark(const ClusterAccess& cluster, archive::Archive& source,
                             const PromotionOptions& options) {
  Runtime& runtime = cluster.runtime;
  const MonotonicTime start_time = runtime.Now();
  CO_ASSIGN_OR_RETURN(const LogEnds ends, co_await FetchLogEnds(source));
  if (!options.is_forced) {
    co_await runtime.SleepUntil(start_time + kQuietTime);
    CO_ASSIGN_OR_RETURN(const LogEnds later_ends, co_await FetchLogEnds(source));
    if (later_ends != ends) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "the archive still advances, so its cluster is running; --force stops "
                          "that cluster's writes, and --detach leaves it alone");
    }
  }
  // A running source still has the writes that outdated slots lack.
  const auto is_done = [&](const StandbyStatus& status) {
    return HasReached(status, ends) && (!options.is_forced || status.outdated_slots.empty());
  };
  CO_ASSIGN_OR_RETURN(
      const StandbyStatus status,
      co_await WaitForStatus(cluster, options,
                             options.waits ? kNoDeadline : start_time + kCatchUpTimeout, is_done));
  if (!is_done(status)) co_return MakeBehindError(status);
  co_return {};
}

Task<Result<StandbyStatus>> WaitForArchiveEnd(const ClusterAccess& cluster,
                                              archive::Archive& source,
                                              const PromotionOptions& options) {
  CO_ASSIGN_OR_RETURN(const LogEnds ends, co_await FetchLogEnds(source));
  const auto has_reached = [&](const StandbyStatus& status) { return HasReached(status, ends); };
  // The target of a handoff has more log.
  const auto is_decided = [&](const StandbyStatus& status) {
    return !status.awaits_handoff || !has_reached(status);
  };
  while (true) {
    CO_RETURN_IF_ERROR(co_await WaitForStatus(cluster, options, kNoDeadline, has_reached));
    CO_ASSIGN_OR_RETURN(const StandbyStatus status,
                        co_await WaitForStatus(
                            cluster, options, cluster.runtime.Now() + kHandoffTimeout, is_decided));
    if (has_reached(status)) co_return status;
  }
}

// Fails with kConflict if the mark is another standby's.
Task<Result<bool>> HasOwnMark(archive::Archive& source, uint64_t cluster_id) {
  CO_ASSIGN_OR_RETURN(const auto mark, co_await FindPromotionMark(source));
  if (!mark || mark->cluster_id == cluster_id) co_return mark.has_value();
  co_return MakeError(
      ErrorCode::kConflict,
      "another standby of {} was promoted at {}; --detach makes this one writable too",
      source.location().url, archive::FormatTime(mark->time));
}

}  // namespace

Task<Result<StandbyStatus>> FetchStandbyStatus(const ClusterAccess& cluster) {
  CO_ASSIGN_OR_RETURN(
      const FollowingStatus following,
      co_await FetchFollowingStatus(cluster, SlotSet::All(), /*has_positions=*/false));
  const std::optional<SourceSession> session = following.FindLatestSession();
  StandbyStatus status;
  if (!session) co_return status;
  const bool is_running = session->state == SessionState::kFollowing;
  if (session->kind == SourceKind::kRetired && is_running) {
    co_return StandbyStatus{State::kRetired, {{session->source}}};
  }
  if (session->kind != SourceKind::kStandby || session->state == SessionState::kAborted) {
    co_return status;
  }
  CO_ASSIGN_OR_RETURN(status.source, Decode<StandbySource>(session->source));
  status.is_partly_promoted = is_running && !following.GetSlots(SessionState::kFinished).empty();
  status.unreported_slots = following.GetSlots(SessionState::kFollowing);
  status.unloaded_slots =
      following.slots_without_position - following.GetSlots(SessionState::kFinished);
  for (const following::StandbyProgress& progress : following.standbys)
    AddProgress(status, progress);
  status.state = !is_running                     ? State::kPromoted
                 : status.unloaded_slots.empty() ? State::kFollowing
                                                 : State::kLoading;
  co_return status;
}

Task<Status> CheckStandbySource(const ClusterAccess& cluster, archive::Archive& source) {
  const std::string& url = source.location().url;
  if (source.root().kind != archive::ArchiveKind::kContinuous) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "{} holds only backups, but a standby needs the log of `pinkv archive`",
                        url);
  }
  CO_ASSIGN_OR_RETURN(const ClusterLayout layout, co_await FetchLayoutWithRetry(cluster));
  if (layout.cluster_id == source.root().cluster_id) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{} is this cluster's own archive", url);
  }
  CO_ASSIGN_OR_RETURN(const StandbyStatus status, co_await FetchStandbyStatus(cluster));
  if ((status.state == State::kLoading || status.state == State::kFollowing) &&
      (status.source.archive_id != source.root().archive_id ||
       status.source.location != source.location())) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the cluster is a standby of {}, or has other options for it; promote or "
                        "abort it first",
                        status.source.location.url);
  }
  CO_ASSIGN_OR_RETURN(const archive::Catalog catalog, co_await archive::LoadCatalog(source));
  CO_RETURN_IF_ERROR(archive::Timeline(catalog).PlanRestore(SlotSet::All(), std::nullopt));
  co_return {};
}

Task<Status> StartStandby(const ClusterAccess& cluster, archive::Archive& source,
                          bool replaces_keys) {
  return BeginFollowing(cluster, SourceKind::kStandby,
                        Encode(StandbySource{source.location(), source.root().archive_id}),
                        replaces_keys);
}

Task<Result<StandbyStatus>> PromoteStandby(const ClusterAccess& cluster, archive::Archive& source,
                                           PromotionOptions options) {
  Runtime& runtime = cluster.runtime;
  CO_ASSIGN_OR_RETURN(const ClusterLayout layout, co_await FetchLayoutWithRetry(cluster));
  CO_ASSIGN_OR_RETURN(const bool was_marked, co_await HasOwnMark(source, layout.cluster_id));
  if (!was_marked) {
    CO_RETURN_IF_ERROR(co_await CheckBeforeMark(cluster, source, options));
    const Status written =
        co_await WritePromotionMark(source, {layout.cluster_id, runtime.GetUnixTime()});
    CO_ASSIGN_OR_RETURN(const bool is_marked, co_await HasOwnMark(source, layout.cluster_id));
    if (!is_marked) CO_RETURN_IF_ERROR(written);
  }
  const auto is_retired = [](const StandbyStatus& status) {
    return status.retired_slots == SlotSet::All();
  };
  const auto is_complete = [&](const StandbyStatus& status) {
    return is_retired(status) || status.is_partly_promoted;
  };
  const Duration timeout = options.is_forced || was_marked ? kRetirementTimeout : 0s;
  CO_ASSIGN_OR_RETURN(
      StandbyStatus status,
      co_await WaitForStatus(cluster, options, runtime.Now() + timeout, is_complete));
  if (!is_complete(status)) {
    CO_ASSIGN_OR_RETURN(status, co_await WaitForArchiveEnd(cluster, source, options));
  }
  CO_RETURN_IF_ERROR(co_await FinishFollowing(cluster, SourceKind::kStandby));
  co_return status;
}

Task<Result<StandbyStatus>> DetachStandby(const ClusterAccess& cluster) {
  CO_ASSIGN_OR_RETURN(const StandbyStatus status, co_await FetchStandbyStatus(cluster));
  if (status.state == State::kLoading) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the standby has yet to load slots {}; `pinkv standby abort` ends it",
                        status.unloaded_slots.ToString());
  }
  CO_RETURN_IF_ERROR(co_await FinishFollowing(
      cluster, status.state == State::kRetired ? SourceKind::kRetired : SourceKind::kStandby));
  co_return status;
}

}  // namespace pinkv::standby
