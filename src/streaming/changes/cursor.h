// Where a reader of an archive's log stands, for each of its slots.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "streaming/archive/timeline.h"

namespace pinkv::changes {

// The next write to `slots` follows `point` in the log of `shard`, which owns them there.
struct LogTrack {
  SlotSet slots;
  ShardId shard;
  archive::LogPoint point;
};

// Why the log does not explain the state of some slots. The numbers are stored.
enum class ResetCause : uint8_t {
  kGap,       // The archive lacks some of their writes.
  kRestore,   // A restore has replaced their keys.
  kRecovery,  // A recovery has abandoned some of their writes, or they have become lost slots.
};

struct HandoffTarget {
  ImportId id;
  ShardId shard;
};

// Slots that have left a shard at `time`, and whose next owner's log is not found yet.
struct Departure {
  SlotSet slots;
  UnixMillis time = 0;
  std::optional<HandoffTarget> target;
  ResetCause cause = ResetCause::kGap;  // If no activation continues them.
};

// No slot is in two of its elements.
struct Cursor {
  // The lowest logged time. Requires a slot.
  UnixMillis GetTime() const;
  SlotSet GetSlots() const;

  uint64_t archive_id = 0;
  std::vector<LogTrack> tracks;
  std::vector<Departure> departures;
};

// One word of URL-safe characters, with a checksum.
std::string FormatCursor(const Cursor& cursor);
// Fails with kInvalidArgument.
Result<Cursor> ParseCursor(std::string_view text);

// The first write of plan.slots that a restore of `plan` omits.
Task<Result<LogTrack>> FindTrackAfter(archive::Archive& archive, const archive::RestorePlan& plan);

}  // namespace pinkv::changes
