#include "storage/store/expiry_state.h"

namespace pinkv {

std::optional<ExpiryState> ExpiryState::ToOptional() const {
  return *this == ExpiryState{} ? std::nullopt : std::optional(*this);
}

bool ExpiryState::HasCoveringFloor(SlotId slot, UnixMillis stored_expiry) const {
  return stored_expiry != kNoExpiry &&
         std::ranges::any_of(floors, [&](const ExpiryWatermark& floor) {
           return GetDeadline(stored_expiry) <= floor.time &&
                  GetExpiryGeneration(stored_expiry) < floor.generation &&
                  floor.slots.Contains(slot);
         });
}

bool ExpiryState::IsHeld(SlotId slot, UnixMillis stored_expiry) const {
  const auto covers_key = [&](const PendingExpiryUpdate& hold) {
    return hold.slot == slot && GetDeadline(stored_expiry) > hold.time;
  };
  return std::ranges::any_of(holds, covers_key) && !IsBelowFloor(slot, stored_expiry);
}

void ExpiryState::AddFloor(const SlotSet& slots, UnixMillis time) {
  std::erase_if(floors, [&](const ExpiryWatermark& floor) {
    return floor.time <= time && (floor.slots - slots).empty();
  });
  floors.push_back({slots, ++generation, std::min(time, kMaxTaggedDeadline)});
}

void ExpiryState::RemoveFloors(const SlotSet& slots) {
  for (ExpiryWatermark& floor : floors) floor.slots = floor.slots - slots;
  std::erase_if(floors, [](const ExpiryWatermark& floor) { return floor.slots.empty(); });
}

void ExpiryState::ImportFloors(const SlotSet& slots, const ExpiryState& source) {
  RemoveFloors(slots);
  generation = std::max(generation, source.generation);
  for (ExpiryWatermark floor : source.floors) {
    floor.slots = floor.slots & slots;
    if (!floor.slots.empty()) floors.push_back(std::move(floor));
  }
}

}  // namespace pinkv
