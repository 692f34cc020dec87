#include "streaming/archiver/coordinator.h"

#include <algorithm>
#include <utility>

#include "cluster/migration/source_shard.h"
#include "streaming/archive/heartbeats.h"
#include "streaming/archive/time_text.h"
#include "streaming/archiver/uploader.h"

namespace pinkv::archive {
namespace {

// Bounds how far the time of the newest batch is behind the clock.
constexpr Duration kCursorInterval = 500ms;
constexpr Duration kPollInterval = 250ms;
constexpr Duration kPollTimeout = 1s;
// Above the time between two log objects, and well below the silence that a promotion accepts.
constexpr Duration kMaxSilentTime = 2s;
constexpr UnixMillis kMaxLagMillis = 30'000;
// A gap stays visible for this long, so that an alert cannot miss it.
constexpr UnixMillis kGapReportMillis = 3'600'000;
// Retries mend a revoked lease or a conflict within this time.
constexpr Duration kMaintenanceErrorDelay = 1min;

// A standby that has not read the change that retired them learns of it from any later cursor.
std::optional<SlotSet> FindRetiredSlots(const Store& store) {
  SlotSet slots;
  for (const auto& [session_slots, session] : store.sources().sessions()) {
    if (session.kind == SourceKind::kRetired && session.state == SessionState::kFollowing) {
      slots = slots | (session_slots & store.owned_slots());
    }
  }
  return slots.empty() ? std::nullopt : std::optional(slots);
}

}  // namespace

Coordinator::Coordinator(CopyContext& context, Replicator& replicator,
                         const ArchiveSettings& settings, ObjectStoreFactory open_store,
                         std::function<UploaderStatus()> get_own_status)
    : context_(context),
      replicator_(replicator),
      get_own_status_(std::move(get_own_status)),
      address_(context.store.applied().address),
      state_{.archive_id = settings.archive_id,
             .archived_time = context.store.clock().EstimateTime(),
             .initial_state = GetAppliedState(context.store)},
      maintenance_success_time_(context.runtime.Now()),
      lagging_(context.store.conditions(), "archive_lagging", Severity::kWarning),
      gap_(context.store.conditions(), "archive_gap", Severity::kWarning),
      failing_(context.store.conditions(), "archive_failing", Severity::kWarning),
      scope_(context.runtime) {
  if (const auto logged = FindCursorState(context.store);
      logged && logged->archive_id == settings.archive_id) {
    state_ = *logged;
    address_ = FindLogCursor(context.store, kCursorName).value().address;
  }
  state_.epoch = context.store.log().end().epoch;
  state_.settings_change_count = settings.change_count;
  if (const Epoch epoch = GetShardRecord(*context.cluster.view(), context.shard).recovery_epoch;
      epoch <= state_.epoch) {
    state_.recovery_epoch = std::max(state_.recovery_epoch, epoch);
  }
  selection_.emplace(state_.uploader, context.runtime.Now());
  selection_->Update(context.runtime.Now(), ListCandidates(), nullptr);
  scope_.Spawn(LogCursorPeriodically());
  scope_.Spawn(SuperviseUploader());
  // The failover counts as a delay.
  const UnixMillis lag_ms = context.store.clock().EstimateTime() - state_.archived_time;
  upload_time_ = context.runtime.Now() - 1ms * std::clamp<UnixMillis>(lag_ms, 0, kMaxLagMillis);
  scope_.Spawn(WriteHeartbeats(context.runtime, std::move(open_store), GetLocation(settings),
                               settings.archive_id, context.shard,
                               std::bind_front(&Coordinator::IsLogDelayed, this)));
}

// One record is in flight at a time, so a primary without a quorum adds no more. The end of a
// confirmed time is logged at once: writes wait for a vote then, so the record precedes them.
Task<> Coordinator::LogCursorPeriodically() {
  Store& store = context_.store;
  for (;; co_await store.clock().changed().WaitFor(kCursorInterval)) {
    UpdateConditions();
    const bool was_time_confirmed =
        std::exchange(state_.is_time_confirmed, store.clock().ReadAgreedTime().has_value());
    const bool is_urgent = was_time_confirmed && !state_.is_time_confirmed;
    const auto newest = store.FindNewestProperty(ShardPropertyKind::kLogCursor, kCursorName);
    if (replicator_.role() != ServingRole::kPrimary || !store.is_writing() ||
        store.log().end().epoch != state_.epoch ||
        (!is_urgent && newest && newest->end.address > store.applied().address)) {
      continue;
    }
    commit_time_ = context_.runtime.Now();
    state_.uploader = selection_->uploader();
    state_.abandoned_end = selection_->abandoned_end();
    if (context_.cluster.view()->IsFormatLevel6Enabled()) {
      state_.retired_slots = FindRetiredSlots(store);
    }
    store.AppendProperties({MakeCursorUpdate(kCursorName, LogCursor{address_, Encode(state_)})});
  }
}

Task<> Coordinator::SuperviseUploader() {
  Runtime& runtime = context_.runtime;
  while (true) {
    co_await runtime.Sleep(kPollInterval);
    const CopyId uploader = selection_->uploader();
    const Result<UploaderStatus> status =
        co_await WithTimeout(runtime, kPollTimeout, FetchStatus(uploader));
    if (status) {
      AdoptStatus(*status);
    } else {
      log_error_ = fmt::format("the uploader does not answer: {}", status.error());
    }
    selection_->Update(runtime.Now(), ListCandidates(), status ? &*status : nullptr);
    if (selection_->uploader() != uploader) runtime.ReachProbe("archive.uploader_changed");
    if (!status || selection_->uploader() != uploader) connection_.reset();
  }
}

Task<Result<UploaderStatus>> Coordinator::FetchStatus(CopyId copy) {
  if (copy == context_.self.copy) co_return get_own_status_();
  if (!connection_) {
    const Member* member =
        GetShardRecord(*context_.cluster.view(), context_.shard).FindMember(copy);
    if (member == nullptr) co_return MakeError(ErrorCode::kUnavailable, "it is no longer a member");
    CO_ASSIGN_OR_RETURN(connection_, co_await context_.peers.Connect(member->GetPeerAddress(),
                                                                     PeerService::kArchive));
  }
  connection_->Send(ArchiveRequest(UploaderStatusRequest{}));
  co_return co_await connection_->Receive<UploaderStatus>();
}

std::vector<CopyId> Coordinator::ListCandidates() const {
  const ClusterView& view = *context_.cluster.view();
  const auto placement = view.placements.find(context_.shard);
  std::vector<CopyId> candidates;
  for (const Member& member : GetShardRecord(view, context_.shard).members) {
    // A copy that is being replaced may stop applying its log.
    const bool stays =
        placement == view.placements.end() || placement->second.record.HasNode(member.node);
    if (member.is_voter && stays && member.copy != context_.self.copy) {
      candidates.push_back(member.copy);
    }
  }
  candidates.push_back(context_.self.copy);
  return candidates;
}

void Coordinator::AdoptStatus(const UploaderStatus& status) {
  if (!status.log_error.empty()) log_error_ = status.log_error;
  if (!status.archived_end) return;
  log_error_ = status.log_error;
  const LogAddress address =
      std::min(status.archived_end->position.address, context_.store.commit_address());
  if (std::exchange(address_, address) != address) upload_time_ = context_.runtime.Now();
  state_.initial_state.reset();
  state_.archived_time = status.archived_end->time;
  state_.needs_snapshot = status.needs_snapshot;
  state_.gap_end_time = status.gap_end_time;
  if (status.restorable_from != 0) state_.restorable_from = status.restorable_from;
  if (!context_.store.owned_slots().Contains(SlotId{0})) state_.restorable_from = 0;
  maintenance_error_ = !status.snapshot_error.empty()    ? "snapshot: " + status.snapshot_error
                       : !status.retention_error.empty() ? "retention: " + status.retention_error
                                                         : "";
  if (maintenance_error_.empty()) maintenance_success_time_ = context_.runtime.Now();
}

// A primary without a quorum takes no writes, and its heartbeats would block every promotion.
bool Coordinator::IsLogDelayed() const {
  const MonotonicTime now = context_.runtime.Now();
  return now >= upload_time_ + kMaxSilentTime && now < commit_time_ + 2 * kCursorInterval;
}

void Coordinator::UpdateConditions() {
  const UnixMillis now = context_.store.clock().EstimateTime();
  if (now - state_.archived_time > kMaxLagMillis) {
    lagging_.Raise(fmt::format("the archive ends at {}{}{}", FormatTime(state_.archived_time),
                               log_error_.empty() ? "" : ": ", log_error_));
  } else {
    lagging_.Clear();
  }
  if (state_.gap_end_time != 0 &&
      (state_.needs_snapshot || now - state_.gap_end_time < kGapReportMillis)) {
    gap_.Raise(fmt::format("the archive lacks writes before {}{}", FormatTime(state_.gap_end_time),
                           state_.needs_snapshot ? ", and awaits a new snapshot" : ""));
  } else {
    gap_.Clear();
  }
  if (!maintenance_error_.empty() &&
      context_.runtime.Now() - maintenance_success_time_ > kMaintenanceErrorDelay) {
    failing_.Raise(maintenance_error_);
  } else {
    failing_.Clear();
  }
}

}  // namespace pinkv::archive
