// What a salvage could and could not read.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/slots.h"
#include "storage/log/batch.h"

namespace pinkv {

// Slots whose data the shard has, although it does not own them at the end of its log.
struct SalvagedHandoff {
  SlotSet slots;
  ShardId other_shard;  // The shard itself if the target is unknown.
};

struct SalvageReport {
  LogPosition end;  // The result is the shard's state at this position.
  SlotSet owned_slots;
  std::vector<SalvagedHandoff> handoffs;
  SlotSet slots;           // Those of `owned_slots` and `handoffs`. The members below cover these.
  uint64_t key_count = 0;  // Without the loss markers.
  SlotSet lost_slots;      // They may lack keys. See docs/damage.md.
  SlotSet damaged_slots;   // They have loss markers.
  SlotSet guessed_slots;   // Some of their markers stand for data that is readable, but unproven.
  // The damage that was met. Another copy may have made up for it.
  std::set<std::string> read_errors;
  bool has_io_error = false;  // Unlike a wrong checksum, it may be transient.
  // One sentence for each difference between the result and the shard's state.
  std::vector<std::string> losses;
  Status status;  // The first error that says nothing about the files, and so voids the result.

  void AddReadError(const Error& error) {
    read_errors.insert(error.message);
    if (status && error.code == ErrorCode::kResourceExhausted) status = std::unexpected(error);
  }
};

}  // namespace pinkv
