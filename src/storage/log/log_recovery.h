// Finds a record log's segments after a restart, and verifies the batches after the cut.
#pragma once

#include <deque>
#include <string>

#include "storage/log/batch.h"
#include "storage/log/epoch_history.h"
#include "storage/log/log_segment.h"

namespace pinkv {

// A position from which a log continues, with the history that leads to it.
struct LogOrigin {
  LogPosition position;
  EpochHistory history;
};

// Moves `origin` past the batch that follows it and ends at `batch_end`.
void AdvanceOrigin(LogOrigin& origin, const LogPosition& batch_end);

// A batch with a control record.
struct ControlBatch {
  LogPosition end;
  std::string records;
};

struct RecoveredLog {
  // Contiguous, and ending with the newest segment. They may continue past `end` with a part of a
  // batch.
  std::deque<LogSegmentRef> segments;
  LogOrigin end;
  std::deque<ControlBatch> control_batches;  // Those after the origin.
};

// Changes no content; what it returns is durable. Fails with kCorruption if bytes at or after
// `origin` were durable and are now missing or damaged.
Task<Result<RecoveredLog>> RecoverLog(FileRegistry& files, uint64_t log_id, LogOrigin origin);

}  // namespace pinkv
