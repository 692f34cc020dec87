#include "node/standby/standby_control.h"

#include <algorithm>

#include "streaming/archive/timeline.h"

namespace pinkv::standby {
namespace {

using State = StandbyStatus::State;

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
  if (!progress.is_loading && !progress.load_error.empty()) {
    status.unloadable_slots = status.unloadable_slots | progress.waiting_slots;
  }
  status.awaits_handoff |= progress.awaits_handoff;
  for (const auto& [shard, position] : progress.log_positions) {
    LogPosition& lowest = status.log_positions.try_emplace(shard, position).first->second;
    lowest = std::min(lowest, position);
  }
}

}  // namespace

Task<Result<StandbyStatus>> FetchStandbyStatus(const ClusterAccess& cluster, bool has_positions) {
  CO_ASSIGN_OR_RETURN(const FollowingStatus following,
                      co_await FetchFollowingStatus(cluster, SlotSet::All(), has_positions));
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
  for (const auto& [slot, encoded] : following.positions) {
    CO_ASSIGN_OR_RETURN(status.positions[slot], Decode<StandbyPosition>(encoded));
  }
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
