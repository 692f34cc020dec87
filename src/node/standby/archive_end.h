// Whether an archive has more for a standby's slot than that slot has got. Pure.
#pragma once

#include <set>
#include <vector>

#include "node/standby/standby_formats.h"
#include "streaming/archive/timeline.h"

namespace pinkv::standby {

// How a slot gets to its latest state in the archive.
enum class Continuation : uint8_t {
  kNone,      // By the rest of the log of its position's shard, if there is any.
  kLog,       // That log leads to another owner or to a reset, which the slot has not reached.
  kSnapshot,  // Only by a load.
};

// Whether loading `plan` gains anything for an outdated slot whose log has ended at `position`.
bool IsImprovement(const archive::Catalog& catalog, const archive::RestorePlan& plan,
                   const StandbyPosition& position);

class ArchiveEnd {
 public:
  // `catalog` must outlive it.
  explicit ArchiveEnd(const archive::Catalog& catalog);

  // `position` is the stored one, which may be behind in the log of the same owner.
  Continuation FindContinuation(SlotId slot, const StandbyPosition& position) const;
  // The slots whose latest state in the archive begins with a snapshot that records their loss.
  SlotSet ListLostSlots() const;

 private:
  const archive::RestorePlan* FindPlan(SlotId slot) const;
  // Whether `shard` or the present owner can restore `slot` to a later state than that at `end` in
  // the log of `shard`.
  bool HasLaterState(SlotId slot, ShardId shard, const archive::LogPoint& end) const;

  const archive::Catalog& catalog_;
  const std::vector<archive::RestorePlan> plans_;
  std::set<ImportId> activations_;
};

}  // namespace pinkv::standby
