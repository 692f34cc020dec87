// One step of some slots through a shard's archived log.
#pragma once

#include <optional>
#include <string_view>

#include "storage/store/source_state.h"
#include "streaming/changes/cursor.h"

namespace pinkv::changes {

struct SlotReset {
  SlotSet slots;
  ResetCause cause = ResetCause::kGap;
};

struct ExpiredSlots {
  SlotSet slots;
  UnixMillis time = 0;
};

// An event with `records` has no other content. One without any content only passes time.
struct LogEvent {
  ShardId shard;
  archive::LogPoint end;  // With `shard`, the track of `slots` after this event.
  const SlotSet* slots = nullptr;
  // One batch: whole transactions, also of other slots, which end at the address of `end`.
  std::string_view records{};
  SlotSet flushed_slots{};  // All their keys are deleted.
  SlotSet retired_slots{};  // They take no more writes, because a standby has been promoted.
  std::optional<SlotReset> reset{};
  bool is_activation = false;  // `slots` have arrived from the source of their handoff.
  // Their session with an outside source has changed, after any flush.
  std::optional<SessionSlots> session{};
  // The time of these slots may go back here. Their present keys stay expired up to this time.
  std::optional<ExpiredSlots> expired{};
};

}  // namespace pinkv::changes
