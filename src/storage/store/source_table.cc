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
  if (!IsFollowing(slot) || entries_[slot.value].applied.sequence == 0) return nullptr;
  return &entries_[slot.value].applied;
}

Status SourceTable::CheckNotFollowing(const SlotSet& slots) const {
  for (const SessionSlots& entry : sessions_) {
    if (entry.session.state == SessionState::kFollowing && !(entry.slots & slots).empty()) {
      return MakeFollowingError(entry.session.kind);
    }
  }
  return {};
}

std::optional<SourceState> SourceTable::ExportSlots(const SlotSet& slots) const {
  SourceState state;
  for (const SessionSlots& entry : sessions_) {
    if (SlotSet selected = entry.slots & slots; !selected.empty()) {
      state.sessions.push_back({std::move(selected), entry.session});
    }
  }
  if (state.sessions.empty()) return std::nullopt;
  if (entries_.empty()) return state;
  for (const SlotId slot : slots.ToVector()) {
    if (const SlotPosition* position = FindPosition(slot)) state.positions.push_back(*position);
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
  SlotPosition& applied = entries_[slot.value].applied;
  applied.slot = slot;
  applied.sequence = sequence;
  if (!position.empty()) applied.position = position;
}

uint64_t SourceTable::GetNewestSequence(SlotId slot) const {
  if (!IsFollowing(slot)) return 0;
  const Entry& entry = entries_[slot.value];
  return std::max(entry.applied.sequence, entry.pending_sequence);
}

void SourceTable::ClearPendingSequences() {
  for (Entry& entry : entries_) entry.pending_sequence = 0;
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
  entries_.resize(is_following_.any() ? kSlotCount : 0);
  entries_.shrink_to_fit();
}

void SourceTable::ErasePositions(const SlotSet& slots) {
  if (entries_.empty()) return;
  for (const SlotId slot : slots.ToVector()) entries_[slot.value] = {};
}

}  // namespace pinkv
