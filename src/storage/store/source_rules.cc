#include "storage/store/source_rules.h"

#include "base/slot_ranges.h"

namespace pinkv {
namespace {

// See docs/formats/import.md.
constexpr std::string_view kZeroSnapshotId{"\0\0\0\0", 4};

bool IsLoading(const SourceTable& sources, SlotId slot, SourceKind kind) {
  if (!sources.IsFollowing(slot) || kind == SourceKind::kRetired) return false;
  const SlotPosition* stored = sources.FindPosition(slot);
  return stored == nullptr ||
         (kind == SourceKind::kImport && stored->position.starts_with(kZeroSnapshotId));
}

}  // namespace

Status SourceTable::CheckLoaded(SlotId slot) const {
  const SourceSession* session = FindSession(slot);
  if (session == nullptr || !IsLoading(*this, slot, session->kind)) return {};
  return MakeError(ErrorCode::kInProgress, "the {} has not loaded slot {} yet",
                   session->kind == SourceKind::kStandby ? "standby" : "import", slot);
}

SlotSet SelectLoadingSlots(const SourceTable& sources, const SlotSet& slots) {
  SlotSet loading_slots;
  for (const SessionSlots& entry : sources.sessions()) {
    if (entry.session.state != SessionState::kFollowing) continue;
    loading_slots = loading_slots | FilterSlots(entry.slots & slots, [&](SlotId slot) {
                      return IsLoading(sources, slot, entry.session.kind);
                    });
  }
  return loading_slots;
}

SlotSet SelectLoadingSlots(const std::optional<SourceState>& state, const SlotSet& slots) {
  SourceTable sources;
  sources.ImportSlots(state, slots);
  return SelectLoadingSlots(sources, slots);
}

Status CheckSlotsAreLoaded(const SourceTable& sources, const SlotSet& slots) {
  const SlotSet loading_slots = SelectLoadingSlots(sources, slots);
  return loading_slots.empty() ? Status() : sources.CheckLoaded(loading_slots.ranges()[0].first);
}

Status CheckBackupIsLoaded(const std::optional<SourceState>& state, const SlotSet& slots) {
  const SlotSet loading_slots = SelectLoadingSlots(state, slots);
  if (loading_slots.empty()) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "slots {} are still loading from the source of a standby or an import, so they "
                   "have no data to back up; repeat the backup after the load",
                   loading_slots.ToString());
}

}  // namespace pinkv
