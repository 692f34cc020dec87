#include "node/standby/source_time.h"

#include <map>

#include "base/slot_ranges.h"
#include "node/standby/standby_formats.h"

namespace pinkv::standby {
namespace {

// Each distinct time may need a floor, and every slot can have a stored position of its own.
constexpr UnixMillis kStoredTimeResolutionMillis = 1000;

}  // namespace

Task<Status> AdoptSourceTime(Store& store, const following::PrimaryTerm& term, SlotSet slots,
                             UnixMillis time) {
  CO_RETURN_IF_ERROR(term.Check());
  if (slots.empty() || time <= store.logged_time()) co_return {};
  // The slots keep their earlier floors, which the applied state must therefore have.
  CO_RETURN_IF_ERROR(co_await term.WaitForCommit());
  CO_RETURN_IF_ERROR(store.AppendSourceTime(slots, {time, store.expiry_state()}));
  co_return co_await term.WaitForCommit();
}

Task<Status> AdoptFinalSourceTimes(ServedCopy& copy, std::vector<changes::LogTrack> tracks) {
  const following::PrimaryTerm term(copy);
  const SlotSet standby_slots = GetStandbySlots(copy.store);
  std::map<UnixMillis, std::vector<SlotRange>> groups;
  SlotSet untracked_slots = standby_slots;
  for (const changes::LogTrack& track : tracks) {
    const SlotSet slots = track.slots & standby_slots;
    std::ranges::copy(slots.ranges(), std::back_inserter(groups[track.point.time]));
    untracked_slots = untracked_slots - slots;
  }
  for (const SlotId slot : untracked_slots.ToVector()) {
    if (const std::optional<StandbyPosition> position = FindStandbyPosition(copy.store, slot)) {
      const UnixMillis time = position->point.time;
      groups[time - time % kStoredTimeResolutionMillis].push_back({slot, slot});
    }
  }
  for (const auto& [time, ranges] : groups) {
    CO_RETURN_IF_ERROR(co_await AdoptSourceTime(copy.store, term, UniteSlotRanges(ranges), time));
  }
  co_return {};
}

}  // namespace pinkv::standby
