// The part of LogWriter that keeps the shard's time, its floors and its holds.
#include <algorithm>

#include "base/logging.h"
#include "base/slot_ranges.h"
#include "storage/store/log_writer.h"

namespace pinkv {
namespace {

// While the shard's time leads the agreed time by up to this much it stands still. Beyond, it is
// set back.
constexpr UnixMillis kMaxTimeLeadMillis = 500;
// An import raises the shard's time by at most this much. Beyond, its slots get a floor.
constexpr UnixMillis kMaxImportedLeadMillis = 250;
// The caller then checks whether this copy should still get the request.
constexpr Duration kAgreementTimeout = 100ms;

}  // namespace

void LogWriter::MoveTime(UnixMillis time) {
  if (time > time_) {
    RaiseTime(time);
  } else if (time < time_ - kMaxTimeLeadMillis && expiry_state_.CanAddFloor()) {
    ResetTime(time);
  }
}

Task<Status> LogWriter::WaitForAgreedTime() {
  const MonotonicTime deadline = core_.runtime.Now() + kAgreementTimeout;
  while (!UpdateTime()) {
    core_.runtime.ReachProbe("store.waits_for_agreed_time");
    if (!co_await core_.clock.changed().Wait(deadline)) co_return MakeUnconfirmedClockError();
  }
  co_return {};
}

LogAddress LogWriter::RequireLoggedTime(UnixMillis time) {
  if (time <= core_.logged_time && !IsTimeResetPending()) return core_.applied.address;
  if (time > appended_time_) OpenBatch();
  return pending_end_;
}

Status LogWriter::CheckImportedTime(const SourceTime& source) {
  if (expiry_state_.CanAddFloor() && source.expiry_state.CanAddFloor()) return {};
  const UnixMillis time = core_.clock.EstimateTime();
  if (source.logged_time <= time + kMaxTimeLeadMillis && source.expiry_state.generation == 0)
    return {};
  return MakeError(
      ErrorCode::kConflict,
      "the data has the time {}, which is ahead of {} or has been set back, and a shard "
      "has reached its limit of time corrections",
      source.logged_time, time);
}

Status LogWriter::AppendSourceTime(const SlotSet& slots, const SourceTime& source) {
  RETURN_IF_ERROR(CheckWriting());
  if (std::optional<ExpiryChange> change = AdoptSourceTime(slots, source)) {
    AppendControlRecord({.expiry = std::move(change)});
    imported_records_end_ = pending_end_;
  }
  return {};
}

void LogWriter::RemoveFloors(const SlotSet& slots) {
  expiry_state_.RemoveFloors(slots);
  AppendControlRecord({.expiry = ExpiryChange{expiry_state_}});
}

std::optional<ExpiryChange> LogWriter::AdoptSourceTime(const SlotSet& slots,
                                                       const SourceTime& source) {
  UpdateTime();
  const UnixMillis max_time =
      std::max(time_, core_.clock.ReadAgreedTime().value_or(0) + kMaxImportedLeadMillis);
  const bool needs_floor = source.logged_time > max_time && expiry_state_.CanAddFloor() &&
                           source.expiry_state.CanAddFloor();
  if (!needs_floor && source.logged_time > time_) RaiseTime(source.logged_time);
  ExpiryState state = expiry_state_;
  state.ImportFloors(slots, source.expiry_state);
  if (needs_floor) {
    state.AddFloor(slots, source.logged_time);
    core_.runtime.ReachProbe("store.future_time_imported");
  }
  if (state == expiry_state_) return std::nullopt;
  expiry_state_ = state;
  floor_change_end_ = pending_end_ + 1;
  return ExpiryChange{std::move(state)};
}

// A hold is logged before the first batch whose time makes it necessary, and released after the
// batch with its transaction's writes.
void LogWriter::RaiseTime(UnixMillis time) {
  std::vector<PendingExpiryUpdate> holds;
  for (TransactionEntry& entry : transactions_.running()) {
    if (entry.mode == TransactionMode::kReadOnly || entry.is_aborted) continue;
    // Looking up so many keys would be one long step, and a needless hold is harmless.
    const bool has_due_key =
        CoversSlot(entry.keys) ? MayHaveExpiringKeys() : GetTimeLimit(entry) < time;
    if (has_due_key || (entry.script && MayHaveExpiringKeys())) {
      holds.push_back({entry.slot, entry.now});
    } else if (entry.script) {
      entry.script->unheld_time = time;
    }
  }
  std::ranges::sort(holds);
  holds.erase(std::ranges::unique(holds, {}, &PendingExpiryUpdate::slot).begin(), holds.end());
  if (holds != expiry_state_.holds) {
    if (!holds.empty()) core_.runtime.ReachProbe("store.expiry_held");
    expiry_state_.holds = std::move(holds);
    AppendControlRecord({.expiry = ExpiryChange{expiry_state_}});
  }
  time_ = time;
}

void LogWriter::ResetTime(UnixMillis time) {
  LogWarning("the time of the shard in {} goes back from {} to the agreed time {}",
             core_.options.directory, time_, time);
  SealBatch();
  // Slots that were handed off get the floor too: their new owner may yet ask for it.
  // Nothing has expired in a slot that follows a source, but a held one may be about to open.
  const SlotSet slots = FilterSlots(SlotSet::All(), [&](SlotId slot) {
    return !IsExpirySuspended(core_.sources, slot) ||
           core_.slots.GetAccess(slot) != SlotAccess::kOwned;
  });
  if (!slots.empty()) expiry_state_.AddFloor(slots, time_);
  expiry_state_.holds.clear();
  time_ = time;
  AppendControlRecord({.expiry = ExpiryChange{expiry_state_, /*resets_time=*/true}});
  time_reset_end_ = floor_change_end_ = pending_end_;
  core_.runtime.ReachProbe("store.time_reset");
}

UnixMillis LogWriter::GetTimeLimit(TransactionEntry& entry) const {
  if (!entry.time_limit) {
    entry.time_limit = entry.added_time_limit;
    for (const Key& key : entry.keys) {
      const KeyInfo info = FindNewestState(entry.slot, key.digest).value_or(KeyInfo{});
      entry.LowerTimeLimit(GetDeadline(info.expiry));
    }
  }
  return *entry.time_limit;
}

}  // namespace pinkv
