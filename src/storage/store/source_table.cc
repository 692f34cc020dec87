#include "storage/store/source_table.h"

#include <algorithm>

namespace pinkv {

std::unexpected<Error> MakeFollowingError(SourceKind kind) {
  if (kind == SourceKind::kRetired) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "the cluster takes no writes, because its standby has been promoted");
  }
  const bool is_standby = kind == SourceKind::kStandby;
  return MakeError(ErrorCode::kPermissionDenied,
                   "the cluster {}, and takes writes after 'pinkv {}'",
                   is_standby ? "is a standby" : "is importing data",
                   is_standby ? "standby promote" : "import finish");
}

const SourceSession* SourceTable::FindSession(SlotId slot) const {
  for (const SessionSlots& entry : sessions_) {
    if (entry.slots.Contains(slot)) return &entry.session;
  }
  return nullptr;
}

const SlotPosition* SourceTable::FindPosition(SlotId slot) const {
  const auto entry = positions_.find(slot);
  return entry != positions_.end() ? &entry->second : nullptr;
}

Status SourceTable::CheckNotFollowing(const SlotSet& slots) const {
  for (const SessionSlots& entry : sessions_) {
    if (entry.session.state == SessionState::kFollowing && !(entry.slots & slots).empty()) {
      return MakeFollowingError(entry.session.kind);
    }
  }
  return {};
}

Status SourceTable::CheckLoaded(SlotId slot) const {
  if (!IsFollowing(slot) || positions_.contains(slot) ||
      FindSession(slot)->kind != SourceKind::kStandby) {
    return {};
  }
  return MakeError(ErrorCode::kInProgress, "the standby has not loaded slot {} yet", slot);
}

std::optional<SourceState> SourceTable::ExportSlots(const SlotSet& slots) const {
  SourceState state;
  for (const SessionSlots& entry : sessions_) {
    if (SlotSet selected = entry.slots & slots; !selected.empty()) {
      state.sessions.push_back({std::move(selected), entry.session});
    }
  }
  if (state.sessions.empty()) return std::nullopt;
  for (const auto& [slot, position] : positions_) {
    if (slots.Contains(slot)) state.positions.push_back(position);
  }
  return state;
}

void SourceTable::ImportSlots(const std::optional<SourceState>& state, const SlotSet& slots) {
  if (!state) return;
  for (const SessionSlots& entry : state->sessions) SetSession(entry.slots & slots, &entry.session);
  for (const auto& [slot, sequence, position] : state->positions) {
    if (slots.Contains(slot)) ApplyPosition(slot, sequence, position);
  }
}

void SourceTable::ClearSlots(const SlotSet& slots) {
  if (sessions_.empty()) return;
  SetSession(slots, nullptr);
  ErasePositions(slots);
}

void SourceTable::ApplyChange(const SourceChange& change) {
  SetSession(change.slots, &change.session);
  if (change.session.state != SessionState::kFollowing || change.sequence != 0) {
    ErasePositions(change.slots);
  }
  if (change.sequence == 0) return;
  for (const SlotId slot : change.slots.ToVector()) {
    ApplyPosition(slot, change.sequence, change.position);
  }
}

void SourceTable::ApplyPosition(SlotId slot, uint64_t sequence, std::string_view position) {
  if (!IsFollowing(slot)) return;
  SlotPosition& entry = positions_[slot];
  entry.slot = slot;
  entry.sequence = sequence;
  if (!position.empty()) entry.position = position;
  const auto pending = pending_sequences_.find(slot);
  if (pending != pending_sequences_.end() && pending->second == sequence) {
    pending_sequences_.erase(pending);
  }
}

uint64_t SourceTable::GetNewestSequence(SlotId slot) const {
  if (const auto pending = pending_sequences_.find(slot); pending != pending_sequences_.end()) {
    return pending->second;
  }
  const SlotPosition* applied = FindPosition(slot);
  return applied != nullptr ? applied->sequence : 0;
}

void SourceTable::SetSession(const SlotSet& slots, const SourceSession* session) {
  if (slots.empty()) return;
  for (SessionSlots& entry : sessions_) entry.slots = entry.slots - slots;
  if (session != nullptr) {
    auto entry = std::ranges::find(sessions_, *session, &SessionSlots::session);
    if (entry == sessions_.end()) entry = sessions_.insert(entry, {{}, *session});
    entry->slots = entry->slots | slots;
  }
  std::erase_if(sessions_, [](const SessionSlots& entry) { return entry.slots.empty(); });
  const bool is_following = session != nullptr && session->state == SessionState::kFollowing;
  for (const SlotId slot : slots.ToVector()) is_following_[slot.value] = is_following;
  has_following_slots_ = is_following_.any();
}

void SourceTable::ErasePositions(const SlotSet& slots) {
  for (const SlotRange range : slots.ranges()) {
    positions_.erase(positions_.lower_bound(range.first), positions_.upper_bound(range.last));
  }
}

}  // namespace pinkv
