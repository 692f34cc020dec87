#include "node/standby/promotion.h"

#include <algorithm>

#include "node/standby/archive_end.h"
#include "streaming/archive/heartbeats.h"
#include "streaming/archive/time_text.h"
#include "streaming/changes/log_barrier.h"

namespace pinkv::standby {
namespace {

using archive::Catalog;
using State = StandbyStatus::State;

constexpr Duration kPollInterval = 200ms;
constexpr Duration kReportInterval = 5s;
constexpr Duration kCatchUpTimeout = 10s;
// A running shard completes a log object or a heartbeat twice in this time.
constexpr Duration kQuietTime = 3500ms;
// A shard of a source that may be running counts as lost if it completes no log object in this
// time. It covers a failover of the uploader, and a large object on a slow link.
constexpr Duration kSilenceTimeout = 30s;
// A standby repeats a failed load within a minute.
constexpr Duration kLoadFailureTimeout = 2min;

struct ArchiveState {
  std::vector<std::string> heartbeats;
  Catalog catalog;
};

bool HasLogAdvanced(const Catalog& earlier, ShardId id, const archive::ShardCatalog& later) {
  const auto previous = earlier.shards.find(id);
  return !later.spans.empty() &&
         (previous == earlier.shards.end() || previous->second.spans.empty() ||
          previous->second.spans.back().end.sequence < later.spans.back().end.sequence);
}

// Those of the shards that have a longer log or a new heartbeat in `later`. Nullopt if there is no
// such shard.
std::optional<SlotSet> FindRunningSlots(const ArchiveState& earlier, const ArchiveState& later) {
  std::optional<SlotSet> slots;
  for (const auto& [id, shard] : later.catalog.shards) {
    if (HasLogAdvanced(earlier.catalog, id, shard) ||
        archive::HasNewHeartbeat(earlier.heartbeats, later.heartbeats, id)) {
      slots = slots.value_or(SlotSet()) |
              (shard.spans.empty() ? SlotSet() : shard.spans.back().owned_slots);
    }
  }
  return slots;
}

Status CheckSourceIsSilent(const ArchiveState& earlier, const ArchiveState& later) {
  const std::optional<SlotSet> slots = FindRunningSlots(earlier, later);
  if (!slots) return {};
  const bool has_log_advanced = std::ranges::any_of(later.catalog.shards, [&](const auto& entry) {
    return HasLogAdvanced(earlier.catalog, entry.first, entry.second);
  });
  return MakeError(
      ErrorCode::kInvalidArgument,
      "the archive still advances, so its cluster is running{}; --force stops that cluster's "
      "writes, and --detach leaves it alone",
      has_log_advanced ? ""
                       : fmt::format(", and its heartbeats report unarchived log of slots {}",
                                     slots->ToString()));
}

bool IsIdle(const StandbyStatus& status) {
  return status.state == State::kFollowing && status.unreported_slots.empty() && !status.is_loading;
}

Result<bool> HasReadLogs(const StandbyStatus& status, const Catalog& catalog) {
  bool has_read_logs = true;
  for (const auto& [id, position] : status.log_positions) {
    const auto shard = catalog.shards.find(id);
    if (shard == catalog.shards.end() || shard->second.spans.empty()) {
      return MakeError(ErrorCode::kUnavailable,
                       "the archive has listed no log of shard {}, which the standby follows", id);
    }
    has_read_logs &= position >= shard->second.spans.back().end.position;
  }
  return has_read_logs;
}

std::string DescribeLag(const StandbyStatus& status) {
  const std::string text =
      status.state == State::kLoading
          ? fmt::format("has yet to load {} slots", status.unloaded_slots.size())
      : !status.outdated_slots.empty()
          ? fmt::format("has outdated slots {}", status.outdated_slots.ToString())
          : "has not reached the source's last write";
  return fmt::format("the standby {}{}{}", text, status.delays.empty() ? "" : ": ",
                     fmt::join(status.delays, "; "));
}

class Promotion {
 public:
  Promotion(const ClusterAccess& cluster, archive::Archive& source, PromotionOptions options)
      : cluster_(cluster),
        runtime_(cluster.runtime),
        source_(source),
        options_(std::move(options)) {}

  Task<Result<StandbyStatus>> Run() {
    CO_ASSIGN_OR_RETURN(const ClusterLayout layout, co_await FetchLayoutWithRetry(cluster_));
    cluster_id_ = layout.cluster_id;
    CO_RETURN_IF_ERROR(co_await ReadMark());
    CO_RETURN_IF_ERROR(co_await FetchStatus());
    // The command that has opened the first slot has made every check.
    if (status_.is_partly_promoted) {
      status_.retired_slots = {};
      CO_RETURN_IF_ERROR(co_await WriteMark());
    } else if (const Status status =
                   co_await (options_.is_forced ? RetireRunningSource() : DrainLostSource());
               !status) {
      co_return MakeError(status.error().code, "{}\n{}", status.error(), DescribeNextSteps());
    }
    CO_RETURN_IF_ERROR(co_await FinishFollowing(cluster_, SourceKind::kStandby));
    co_return status_;
  }

 private:
  using Predicate = std::function<Task<Result<bool>>()>;

  std::string DescribeNextSteps() const {
    std::string steps = fmt::format("Repeat the command{}.",
                                    options_.waits ? "" : ", with --wait if the standby is behind");
    if (options_.is_forced) {
      steps += " Add --accept-data-loss if the old cluster or a part of it is gone.";
    } else if (!options_.accepts_data_loss && !status_.unloadable_slots.empty()) {
      steps += " `--force --accept-data-loss` opens the slots that cannot be loaded as they are.";
    }
    if (!may_be_marked_) return "Nothing has changed. " + steps;
    return fmt::format(
        "This cluster takes no writes yet, and the old one stops its own once it reads the "
        "promotion mark in the archive. {} `pinkv standby promote --detach` on one of the two "
        "opens that one with the data that it has.",
        steps);
  }

  // The wait before the mark keeps the pause of the writes short.
  Task<Status> RetireRunningSource() {
    for (bool is_close = false; !is_close;) {
      const MonotonicTime start_time = runtime_.Now();
      CO_RETURN_IF_ERROR(co_await CatchUpWithSource());
      is_close = !options_.waits || is_marked_ || runtime_.Now() < start_time + kCatchUpTimeout;
    }
    CO_RETURN_IF_ERROR(co_await WriteMark());
    co_return co_await WaitForRetirement(SlotSet::All());
  }

  // Waits until every slot has the writes that the source has acknowledged so far.
  Task<Status> CatchUpWithSource() {
    const MonotonicTime deadline = GetDeadline();
    CO_ASSIGN_OR_RETURN(changes::LogBarrier barrier, co_await changes::LogBarrier::Create(source_));
    std::optional<UnixMillis> source_time;
    MonotonicTime progress_time = runtime_.Now();
    const auto has_caught_up = [&]() -> Task<Result<bool>> {
      if (std::exchange(source_time, status_.source_time) != status_.source_time ||
          !IsIdle(status_) || !status_.delays.empty()) {
        progress_time = runtime_.Now();
      } else if (runtime_.Now() >= progress_time + kSilenceTimeout) {
        co_return MakeError(ErrorCode::kTimeout, "the source has archived no log for {} s",
                            kSilenceTimeout / 1s);
      }
      CO_ASSIGN_OR_RETURN(const bool is_passed, co_await barrier.IsPassedBy(status_.log_positions));
      // A running source still has the writes that outdated slots lack.
      co_return IsIdle(status_) && status_.outdated_slots.empty() && !status_.awaits_handoff &&
          is_passed;
    };
    CO_ASSIGN_OR_RETURN(const bool is_done, co_await WaitUntil(has_caught_up, deadline));
    if (is_done) co_return {};
    co_return MakeError(ErrorCode::kTimeout, "{}", DescribeLag(status_));
  }

  // Waits until the standby has what the owners of `slots` have logged so far, or until it has read
  // nothing of theirs for kSilenceTimeout. Other shards may be lost.
  Task<Status> CatchUpWithOwners(SlotSet slots) {
    CO_ASSIGN_OR_RETURN(const Catalog catalog, co_await LoadWholeCatalog());
    CO_ASSIGN_OR_RETURN(changes::LogBarrier barrier, co_await changes::LogBarrier::Create(source_));
    std::map<ShardId, LogPosition> previous_positions;
    MonotonicTime progress_time = runtime_.Now();
    const auto has_ended = [&]() -> Task<Result<bool>> {
      std::map<ShardId, LogPosition> positions = status_.log_positions;
      std::erase_if(positions, [&](const auto& entry) {
        const auto shard = catalog.shards.find(entry.first);
        return shard == catalog.shards.end() || shard->second.spans.empty() ||
               (shard->second.spans.back().owned_slots & (slots - status_.retired_slots)).empty();
      });
      if (std::exchange(previous_positions, positions) != positions) progress_time = runtime_.Now();
      if (runtime_.Now() >= progress_time + kSilenceTimeout) co_return true;
      CO_ASSIGN_OR_RETURN(const bool is_passed, co_await barrier.IsPassedBy(std::move(positions)));
      co_return IsIdle(status_) && is_passed;
    };
    CO_RETURN_IF_ERROR(co_await WaitUntil(has_ended, kNoDeadline));
    co_return {};
  }

  Task<Status> WaitForRetirement(SlotSet slots) {
    const auto is_retired = [&]() -> Task<Result<bool>> {
      co_return (slots & status_.retired_slots) == slots;
    };
    CO_ASSIGN_OR_RETURN(bool is_done,
                        co_await WaitUntil(is_retired, runtime_.Now() + kCatchUpTimeout));
    if (!is_done && options_.waits && (options_.is_forced || options_.accepts_data_loss)) {
      CO_RETURN_IF_ERROR(
          co_await (options_.is_forced ? CatchUpWithSource() : CatchUpWithOwners(slots)));
      CO_ASSIGN_OR_RETURN(is_done,
                          co_await WaitUntil(is_retired, runtime_.Now() + kCatchUpTimeout));
    }
    if (is_done) co_return {};
    co_return MakeError(ErrorCode::kTimeout,
                        "the source has not confirmed that it has stopped the writes of slots {}, "
                        "so check the conditions of both clusters; {}",
                        (slots - status_.retired_slots).ToString(), DescribeLag(status_));
  }

  // Returns a state in which every shard has advanced since `first_state` or has been silent until
  // `end_time`.
  Task<Result<ArchiveState>> WaitForSilentShards(const ArchiveState& first_state,
                                                 MonotonicTime end_time) {
    while (true) {
      co_await runtime_.SleepUntil(std::min(runtime_.Now() + kQuietTime, end_time));
      const bool is_last = runtime_.Now() >= end_time;
      CO_ASSIGN_OR_RETURN(ArchiveState state, co_await LoadArchiveState());
      const SlotSet silent_slots =
          SlotSet::All() - FindRunningSlots(first_state, state).value_or(SlotSet());
      if (is_last || silent_slots.empty()) co_return state;
      if (!options_.report_wait) continue;
      StandbyStatus report = status_;
      report.delays.push_back(
          fmt::format("the source has archived no log of slots {}, which count as lost after {} s",
                      silent_slots.ToString(), kSilenceTimeout / 1s));
      options_.report_wait(report);
    }
  }

  // A part of the source that is running after the mark has to retire.
  Task<Status> DrainLostSource() {
    const MonotonicTime start_time = runtime_.Now();
    CO_ASSIGN_OR_RETURN(const ArchiveState first_state, co_await LoadArchiveState());
    const Duration timeout = options_.accepts_data_loss ? kSilenceTimeout : kQuietTime;
    CO_ASSIGN_OR_RETURN(ArchiveState state,
                        co_await WaitForSilentShards(first_state, start_time + timeout));
    if (!is_marked_) {
      if (!options_.accepts_data_loss) CO_RETURN_IF_ERROR(CheckSourceIsSilent(first_state, state));
      CO_RETURN_IF_ERROR(co_await CatchUpWithCatalog(state.catalog, GetDeadline()));
      CO_RETURN_IF_ERROR(co_await WriteMark());
      CO_ASSIGN_OR_RETURN(state, co_await LoadArchiveState());
      // Newer log may end a loss, so the earlier failures of loads prove nothing.
      if (FindRunningSlots(first_state, state)) load_deadline_ = kNoDeadline;
    }
    CO_RETURN_IF_ERROR(co_await CatchUpWithCatalog(state.catalog, GetDeadline()));
    const SlotSet running_slots = FindRunningSlots(first_state, state).value_or(SlotSet());
    CO_RETURN_IF_ERROR(co_await WaitForRetirement(running_slots));
    // A source that has been reopened has stopped its archive.
    status_.retired_slots = running_slots;
    co_return {};
  }

  // A running shard that cannot archive its log is among the losses that an operator can accept.
  Task<Result<ArchiveState>> LoadArchiveState() {
    ArchiveState state;
    if (!options_.accepts_data_loss) {
      CO_ASSIGN_OR_RETURN(state.heartbeats, co_await archive::ListHeartbeats(source_));
    }
    CO_ASSIGN_OR_RETURN(state.catalog, co_await LoadWholeCatalog());
    co_return state;
  }

  Task<Result<Catalog>> LoadWholeCatalog() {
    CO_ASSIGN_OR_RETURN(Catalog catalog, co_await archive::LoadCatalog(source_));
    CO_RETURN_IF_ERROR(co_await changes::CheckArchiveIsPresent(source_));
    co_return catalog;
  }

  // Waits until every slot has all that `catalog` has for it.
  Task<Status> CatchUpWithCatalog(const Catalog& catalog, MonotonicTime deadline) {
    const ArchiveEnd end(catalog);
    // Their failed loads are accepted.
    SlotSet exempt_slots = options_.accepts_data_loss ? SlotSet::All() : SlotSet();
    const auto is_at_end = [&](const auto& entry) {
      return (exempt_slots.Contains(entry.first) &&
              status_.unloadable_slots.Contains(entry.first)) ||
             end.FindContinuation(entry.first, entry.second) == Continuation::kNone;
    };
    const auto has_caught_up = [&]() -> Task<Result<bool>> {
      if (!(status_.unloadable_slots - exempt_slots).empty()) {
        load_deadline_ = std::min(load_deadline_, runtime_.Now() + kLoadFailureTimeout);
        if (runtime_.Now() >= load_deadline_) {
          // The log after a snapshot may end its loss, which only the repeated load has ruled out.
          exempt_slots = end.ListLostSlots();
          if (!(status_.unloadable_slots - exempt_slots).empty())
            co_return MakeError(ErrorCode::kTimeout, "{}", DescribeLag(status_));
        }
      }
      CO_ASSIGN_OR_RETURN(const bool has_read_logs, HasReadLogs(status_, catalog));
      co_return IsIdle(status_) &&
          has_read_logs&& std::ranges::all_of(status_.positions, is_at_end);
    };
    CO_ASSIGN_OR_RETURN(const bool is_done, co_await WaitUntil(has_caught_up, deadline));
    if (is_done) co_return {};
    co_return MakeError(ErrorCode::kTimeout, "{}", DescribeLag(status_));
  }

  MonotonicTime GetDeadline() const {
    return options_.waits ? kNoDeadline : runtime_.Now() + kCatchUpTimeout;
  }

  Task<Status> FetchStatus() {
    CO_ASSIGN_OR_RETURN(
        status_, co_await FetchStandbyStatus(cluster_, /*has_positions=*/!options_.is_forced));
    if (status_.state == State::kLoading || status_.state == State::kFollowing) co_return {};
    co_return MakeError(ErrorCode::kInvalidArgument, "the cluster is not a standby");
  }

  // Calls `is_done` for each new `status_`. Returns false at `deadline`.
  Task<Result<bool>> WaitUntil(Predicate is_done, MonotonicTime deadline) {
    for (;; co_await runtime_.Sleep(kPollInterval)) {
      CO_RETURN_IF_ERROR(co_await FetchStatus());
      CO_ASSIGN_OR_RETURN(const bool result, co_await is_done());
      if (result || runtime_.Now() >= deadline) co_return result;
      if (!options_.report_wait || runtime_.Now() < report_time_ + kReportInterval) continue;
      report_time_ = runtime_.Now();
      options_.report_wait(status_);
    }
  }

  // Fails with kConflict if the mark is another standby's.
  Task<Status> ReadMark() {
    CO_ASSIGN_OR_RETURN(const auto mark, co_await FindPromotionMark(source_));
    may_be_marked_ |= is_marked_ = mark.has_value();
    if (!mark || mark->cluster_id == cluster_id_) co_return {};
    co_return MakeError(
        ErrorCode::kConflict,
        "another standby of {} was promoted at {}; --detach makes this one writable too",
        source_.location().url, archive::FormatTime(mark->time));
  }

  Task<Status> WriteMark() {
    if (is_marked_) co_return {};
    const Status status =
        co_await WritePromotionMark(source_, {cluster_id_, runtime_.GetUnixTime()});
    may_be_marked_ = status || archive::IsTransient(status.error());
    CO_RETURN_IF_ERROR(co_await ReadMark());
    co_return is_marked_ ? Status() : status;
  }

  const ClusterAccess& cluster_;
  Runtime& runtime_;
  archive::Archive& source_;
  const PromotionOptions options_;
  uint64_t cluster_id_ = 0;
  bool is_marked_ = false;
  bool may_be_marked_ = false;
  StandbyStatus status_;
  MonotonicTime load_deadline_ = kNoDeadline;  // Until then, failed loads are repeated.
  MonotonicTime report_time_ = runtime_.Now();
};

}  // namespace

Task<Result<StandbyStatus>> PromoteStandby(const ClusterAccess& cluster, archive::Archive& source,
                                           PromotionOptions options) {
  Promotion promotion(cluster, source, std::move(options));
  co_return co_await promotion.Run();
}

}  // namespace pinkv::standby
