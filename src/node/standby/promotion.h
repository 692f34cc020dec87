// `pinkv standby promote`. It runs outside the cluster, and a repetition repeats every check.
//
// Invariants:
//   - A slot opens only if the source has confirmed its retirement, or if its log stands still and
//     the slot has all that the archive has for it. A planned switch accepts only the former.
//   - A timeout never opens a slot.
#pragma once

#include <functional>

#include "node/standby/standby_control.h"

namespace pinkv::standby {

struct PromotionOptions {
  bool is_forced = false;  // The source is running, and must confirm that it has stopped.
  bool waits = false;      // Otherwise it fails unless the standby catches up within 10 s.
  std::function<void(const StandbyStatus&)> report_wait{};  // Called every few seconds.
  // Without `is_forced`: a part of the source may be running, and only that part must confirm.
  // Slots whose load has failed keep their old data.
  bool accepts_data_loss = false;
};

// Marks the archive, waits until the standby has all of it, and opens the slots. Returns the last
// status before that, whose retired slots the source has confirmed during this call. A failure
// before the mark changes nothing, and each error says which cluster takes writes.
Task<Result<StandbyStatus>> PromoteStandby(const ClusterAccess& cluster, archive::Archive& source,
                                           PromotionOptions options);

}  // namespace pinkv::standby
