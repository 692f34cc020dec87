// Rebuilds a shard from everything that is readable in the directories of closed copies. It changes
// none of them. See journal/salvage.md.
#pragma once

#include <string>
#include <vector>

#include "cluster/metadata/records.h"
#include "runtime/pacing/background_scheduler.h"
#include "tools/salvage/salvage_report.h"

namespace pinkv {

struct SalvageInput {
  Runtime& runtime;
  BackgroundScheduler& scheduler;
  ClusterRecord cluster;
  ShardId shard;
  std::vector<std::string> copy_paths;
};

// The subdirectory of a salvage with its second backup.
inline constexpr std::string_view kGuessDirectoryName = "guesses";

// Both fail if no copy has a readable manifest with a checkpoint. In the result, each key has its
// state at report.end or a loss marker, or its slot is lost.

// Writes a backup of the shard's slots into `directory`, which must be empty or absent. If the
// report has guessed slots, it writes a second backup of those, with the guesses in place of their
// markers.
Task<Result<SalvageReport>> SalvageIntoBackup(SalvageInput input, std::string directory);
// Writes a complete copy, without an identity, into the new `directory`. Its log begins in
// `epoch`, which no log contains, so no other copy can continue from it. The slots for which a
// salvage of `other_copies` may have more are lost, because restoring that erases their writes.
Task<Result<SalvageReport>> SalvageIntoCopy(
    SalvageInput input, std::string directory, Epoch epoch,
    OtherClosedCopies other_copies = OtherClosedCopies::kNone);

struct ReadableEnd {
  LogPosition position;
  SlotSet held_slots;         // See HeldSlotTracker.
  bool has_io_error = false;  // The log may then end later.
};

// The end of the readable log of the copy in `path`. Fails unless it has a checkpoint.
Task<Result<ReadableEnd>> FindReadableEnd(Runtime& runtime, BackgroundScheduler& scheduler,
                                          std::string path, std::string hash_seed);

}  // namespace pinkv
