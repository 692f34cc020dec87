// Which times an archive can restore, and from which objects. Pure.
//
// A slot's state at a time is a snapshot plus the spans after it in which some shard owned the
// slot. A handoff leads to the span that begins with its activation, so a migration's own files and
// records are never read. If a shard's time has gone back, the later meaning of a time counts.
#pragma once

#include <optional>
#include <vector>

#include "streaming/archive/catalog.h"

namespace pinkv::archive {

// The batches of one span from `begin` on. The sequence number of `begin` is a lower bound.
struct LogPiece {
  ShardId shard;
  LogPoint begin;
  LogPoint end;
  std::optional<ExpiryState> expiry_state{};  // Replaces the earlier one at an activation.
};

// Yields the state of `slots`. It is sent to the primary that restores them.
struct RestorePlan {
  SlotSet slots;
  ShardId shard;
  uint64_t snapshot = 0;
  std::vector<LogPiece> pieces{};
  UnixMillis time = 0;  // The last piece ends before its first batch of a later time.
};

// Both ends are inclusive.
struct TimeInterval {
  UnixMillis from = 0;
  UnixMillis until = 0;

  bool operator==(const TimeInterval&) const = default;
};

// Lowers each time of a shard's spans to the lowest one that follows it.
std::vector<LogSpan> MakeTimesMonotonic(std::vector<LogSpan> spans);

class Timeline {
 public:
  explicit Timeline(const Catalog& catalog);

  // The maximal intervals in which every one of `slots` can be restored, oldest first.
  std::vector<TimeInterval> ListIntervals(const SlotSet& slots) const;
  // Disjoint plans for those of `slots` that can be restored at `time`.
  std::vector<RestorePlan> PlanAvailableSlots(const SlotSet& slots, UnixMillis time) const;
  // Disjoint plans for those of `slots` that can be restored, each at its own latest time.
  std::vector<RestorePlan> PlanLatestStates(SlotSet slots) const;
  // Restores to `time` or later read no snapshot or batch from before the result.
  UnixMillis FindOldestNeededTime(UnixMillis time) const;
  // Fails with kInvalidArgument, and names the nearest restorable times, unless the plans have all
  // of `slots`. The default is the latest restorable time.
  Result<std::vector<RestorePlan>> PlanRestore(const SlotSet& slots,
                                               std::optional<UnixMillis> time) const;

 private:
  struct Coverage {
    TimeInterval interval;
    RestorePlan plan;  // Without its time.
  };

  std::vector<Coverage> coverages_;  // The latest start comes first.
};

std::vector<RestorePlan> PlanBackupRestore(const BackupHeader& backup, const SlotSet& slots);

}  // namespace pinkv::archive
