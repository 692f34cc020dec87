// Derives the header of a log object from its batches and from the header before it. Pure.
#pragma once

#include <string_view>

#include "base/trimmed_encoding.h"
#include "cluster/subscription/log_cursor.h"
#include "streaming/archive/layout.h"

namespace pinkv::archive {

inline constexpr std::string_view kCursorName = "archive";

// A copy's applied state.
struct ShardState {
  LogPosition position;
  UnixMillis time = 0;
  SlotSet owned_slots;
  std::string migration_state;
  ExpiryState expiry_state;
};

ShardState GetAppliedState(const StoreView& store);

// The LogCursor::state of the archive. The primary logs it twice a second, which also proves that
// the log before it has every write that was acknowledged by then.
struct CursorState {
  uint64_t archive_id = 0;
  uint64_t settings_change_count = 0;
  Epoch epoch;  // Of the primary that has logged it.
  // Of the shard's last accepted data loss, and at most `epoch`. No span leads across it.
  Epoch recovery_epoch{};
  bool is_time_confirmed = false;
  CopyId uploader;
  // No voter has the log after this end of the archive, so the uploader may leave a gap.
  std::optional<LogPosition> abandoned_end{};
  UnixMillis archived_time = 0;    // The logged time at the cursor.
  bool needs_snapshot = true;      // Some slot cannot be restored at that time.
  UnixMillis gap_end_time = 0;     // Of the shard's last gap, or 0.
  UnixMillis restorable_from = 0;  // Of the whole archive. Only the owner of slot 0 knows it.
  // The state at the cursor, until something is archived. A new shard's log starts there, so it has
  // the activations that precede the first upload.
  std::optional<ShardState> initial_state{};
  // They take no writes, because a standby was promoted. Never empty. Requires format level 6.
  std::optional<SlotSet> retired_slots{};

  void EncodeTo(std::string& output) const { EncodeTrimmed<12>(output, *this); }
};

// As of the applied address.
std::optional<CursorState> FindCursorState(const StoreView& store);

// Makes `header`, which is that of object `sequence` - 1, the header of an empty object `sequence`.
void BeginObject(LogHeader& header, uint64_t sequence);
// The same for an object that does not continue the previous one. `header` may have no spans.
void RestartLog(LogHeader& header, uint64_t sequence, SpanOrigin origin, ShardState state);
// Adds whole batches to the object. Fails unless they are intact and continue header.end().
Status TrackBatches(LogHeader& header, std::string_view batches);
// Forgets the spans that end before object `first_sequence`, apart from the last one.
void PruneSpans(LogHeader& header, uint64_t first_sequence);

}  // namespace pinkv::archive
