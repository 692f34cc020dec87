// `pinkv changes`: an archive's changes as JSON lines, with cursors between them.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "streaming/changes/cursor.h"

namespace pinkv {

struct FeedOptions {
  // The first of these that is set says where the feed starts. The default is the start of the
  // latest restorable interval.
  std::optional<changes::Cursor> cursor;
  std::optional<UnixMillis> start_time;
  bool starts_at_end = false;

  std::optional<SlotSet> slots;  // The default is all, or those of the cursor.
  std::optional<std::string> pattern;
  bool follows = false;

  // Gets whole lines.
  std::function<Task<Status>(std::string_view lines)> write_lines;
  // Optional. Returns once the consumer has read every written line.
  std::function<Task<Status>()> wait_until_read;
  // Optional. Gets each cursor once the lines before it are written, and read.
  std::function<Task<Status>(std::string cursor)> save_cursor;
};

// Fails with kDataLoss at a gap, and gives out no cursor that is past it.
Task<Status> RunChangeFeed(archive::Archive& archive, FeedOptions options);

// Fails with kInvalidArgument if `archive` has only backups.
Status CheckHasLog(const archive::Archive& archive);

}  // namespace pinkv
