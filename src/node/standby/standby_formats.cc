#include "node/standby/standby_formats.h"

namespace pinkv::standby {
namespace {

constexpr std::string_view kPromotionName = "promotion";

}  // namespace

std::optional<StandbyPosition> FindStandbyPosition(const StoreView& store, SlotId slot) {
  const SlotPosition* stored = store.sources().FindPosition(slot);
  if (stored == nullptr) return std::nullopt;
  const Result<StandbyPosition> position = Decode<StandbyPosition>(stored->position);
  if (!position || (store.lost_slots().Contains(slot) && !position->is_outdated)) {
    return std::nullopt;
  }
  return *position;
}

SlotSet GetStandbySlots(const StoreView& store) {
  SlotSet slots;
  for (const auto& [session_slots, session] : store.sources().sessions()) {
    if (session.kind == SourceKind::kStandby && session.state == SessionState::kFollowing) {
      slots = slots | session_slots;
    }
  }
  return slots & store.owned_slots();
}

Task<Result<std::optional<PromotionMark>>> FindPromotionMark(archive::Archive& archive) {
  CO_ASSIGN_OR_RETURN(const auto object, co_await archive.FindObject(std::string(kPromotionName)));
  if (!object) co_return std::nullopt;
  co_return archive.DecodeSection<PromotionMark>(kPromotionName, object->header);
}

Task<Status> WritePromotionMark(archive::Archive& archive, PromotionMark mark) {
  co_return co_await archive.WriteObject(std::string(kPromotionName), Encode(mark));
}

}  // namespace pinkv::standby
