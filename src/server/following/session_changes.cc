#include "server/following/session_changes.h"

#include <absl/cleanup/cleanup.h>

#include "base/slot_ranges.h"
#include "server/following/primary_term.h"

namespace pinkv::following {
namespace {

Status CheckRequest(Store& store, const ChangeRequest& request) {
  if (!store.context().is_format_level_5_enabled) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "following a source needs format level 5; finish the upgrade of all nodes");
  }
  const SourceChange& change = request.change;
  const SessionState expected_state =
      request.action == SessionAction::kFinish  ? SessionState::kFinished
      : request.action == SessionAction::kAbort ? SessionState::kAborted
                                                : SessionState::kFollowing;
  if (request.action > SessionAction::kRetire || change.session.number == 0 ||
      change.session.state != expected_state || change.session.kind > SourceKind::kRetired ||
      (change.sequence != 0) != (request.action == SessionAction::kClear) ||
      change.position.size() > kMaxSourcePositionBytes) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid change: action={} session={} sequence={} position_size={}",
                     std::to_underlying(request.action), change.session.number, change.sequence,
                     change.position.size());
  }
  return {};
}

// Whether `request` has yet to change a slot whose session is `current`, which is numbered 0 if
// there is none.
Result<bool> NeedsChange(const ChangeRequest& request, const SourceSession& current) {
  const SourceSession& target = request.change.session;
  const bool is_same = current.number == target.number && current.kind == target.kind;
  const bool is_running = current.number != 0 && current.state == SessionState::kFollowing;
  switch (request.action) {
    case SessionAction::kBegin:
      if (is_same && is_running) return false;
      if (current.number < target.number && !is_running) return true;
      break;
    case SessionAction::kBeginReplacing:
      if (is_same && is_running) return false;
      if (current.number < target.number && (!is_running || current.kind == SourceKind::kRetired)) {
        return true;
      }
      break;
    case SessionAction::kRetire:
      return !is_same && !is_running;
    case SessionAction::kAttach:
      RETURN_IF_ERROR(CheckFollower(is_same ? &current : nullptr, current.follower_id));
      return current.follower_id != target.follower_id;
    case SessionAction::kClear:
      RETURN_IF_ERROR(CheckFollower(is_same ? &current : nullptr, target.follower_id));
      return true;
    case SessionAction::kFinish:
    case SessionAction::kAbort:
      if (is_same && is_running) return true;
      if (is_same ? current.state == target.state : current.number < target.number) return false;
      break;
  }
  return MakeError(ErrorCode::kConflict,
                   "another command has begun or ended an import or a standby meanwhile");
}

Result<SlotSet> SelectChangedSlots(const Store& store, const ChangeRequest& request,
                                   const SlotSet& slots) {
  const SourceTable& table = store.sources();
  std::vector<SessionSlots> groups = table.sessions();
  SlotSet slots_without_session = slots;
  for (const SessionSlots& group : groups) {
    slots_without_session = slots_without_session - group.slots;
  }
  groups.push_back({std::move(slots_without_session), {}});
  SlotSet changed_slots;
  for (const SessionSlots& group : groups) {
    if ((group.slots & slots).empty()) continue;
    ASSIGN_OR_RETURN(const bool needs_change, NeedsChange(request, group.session));
    if (needs_change) changed_slots = changed_slots | (group.slots & slots);
  }
  if (request.action == SessionAction::kBegin && store.CountKeysIn(changed_slots) > 0) {
    return MakeError(ErrorCode::kInvalidArgument, "the cluster is not empty: slots {} have {} keys",
                     changed_slots.ToString(), store.CountKeysIn(changed_slots));
  }
  if (request.action != SessionAction::kClear) return changed_slots;
  return FilterSlots(changed_slots, [&](SlotId slot) {
    return table.GetNewestSequence(slot) < request.change.sequence;
  });
}

// Afterwards, until the caller suspends, the indexes have every write to `slots`.
Task<Status> WaitForWrites(Store& store, const PrimaryTerm& term, const SlotSet& slots) {
  store.PauseSlots(slots);
  const absl::Cleanup release = [&] {
    if (term.is_current()) store.ReleaseSlots(slots);
  };
  store.AbortTransactions(slots);
  CO_RETURN_IF_ERROR(co_await term.WaitForCommit());
  co_return term.Check();
}

}  // namespace

SlotSet SelectUnheldSlots(const Store& store, const SlotSet& slots) {
  return FilterSlots(slots & store.owned_slots(), [&](SlotId slot) {
    const SlotAccess access = store.GetSlotAccess(slot);
    return access == SlotAccess::kOwned || access == SlotAccess::kLost;
  });
}

uint64_t GetMaxSequence(const Store& store, const SlotSet& slots) {
  uint64_t sequence = 0;
  for (const SlotId slot : slots.ToVector()) {
    sequence = std::max(sequence, store.sources().GetNewestSequence(slot));
  }
  return sequence;
}

Status CheckFollower(const SourceSession* session, uint64_t follower_id) {
  if (session == nullptr || session->state != SessionState::kFollowing) {
    return MakeError(ErrorCode::kAborted, "the cluster does not follow this source any more");
  }
  if (session->follower_id == follower_id) return {};
  return MakeError(ErrorCode::kConflict, "another process has taken over these slots");
}

Task<Result<StateReply>> ReadState(ServedCopy& copy, StateRequest request) {
  const PrimaryTerm term(copy);
  CO_RETURN_IF_ERROR(term.Check());
  CO_RETURN_IF_ERROR(co_await term.WaitForCommit());
  const SlotSet slots = request.slots & copy.store.owned_slots();
  const SourceTable& table = copy.store.sources();
  StateReply reply{slots, table.ExportSlots(slots).value_or(SourceState{}),
                   copy.store.CountKeysIn(slots),
                   FilterSlots(slots, [&](SlotId slot) { return !table.FindPosition(slot); })};
  if (!request.has_positions) reply.state.positions.clear();
  co_return reply;
}

Task<Result<ChangeReply>> ChangeSessions(ServedCopy& copy, ChangeRequest request) {
  Store& store = copy.store;
  const PrimaryTerm term(copy);
  CO_RETURN_IF_ERROR(term.Check());
  CO_RETURN_IF_ERROR(CheckRequest(store, request));
  ChangeReply reply{SelectUnheldSlots(store, request.change.slots)};
  Result<SlotSet> changed_slots = SelectChangedSlots(store, request, reply.slots);
  if (request.action == SessionAction::kBegin && changed_slots && !changed_slots->empty()) {
    CO_RETURN_IF_ERROR(co_await WaitForWrites(store, term, reply.slots));
    reply.slots = SelectUnheldSlots(store, reply.slots);
    changed_slots = SelectChangedSlots(store, request, reply.slots);
  }
  if (!changed_slots) {
    reply = {.refusal = changed_slots.error()};
  } else if (!changed_slots->empty()) {
    const bool deletes_keys =
        request.action == SessionAction::kClear || request.action == SessionAction::kAbort;
    request.change.slots = *changed_slots;
    store.AppendShardChange({.dropped_slots = deletes_keys ? *changed_slots : SlotSet(),
                             .source = std::move(request.change)});
  }
  CO_RETURN_IF_ERROR(co_await term.WaitForCommit());
  co_return reply;
}

}  // namespace pinkv::following
