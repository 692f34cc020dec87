// The primary's side of a destructive change: a flush or a restore of some slots.
//
// Invariants:
//   - A change is appended only after its requester's CommitChange, together with its id.
//   - Once ResolveChange has reported a change as not committed, no primary can commit it.
//   - A change fences those that were prepared before it for any of its slots, so the delayed
//     message of an interrupted command cannot act after that command's repetition.
#pragma once

#include <functional>
#include <map>

#include "cluster/migration/messages.h"
#include "cluster/migration/ownership_log.h"

namespace pinkv {

class ChangeCommitter {
 public:
  explicit ChangeCommitter(OwnershipLog& log) : log_(log) {}

  // Fails unless this copy may replace the data of `slots` now.
  Status CheckReplaceable(const SlotSet& slots) const;
  // Sends PreparedChange, awaits CommitChange, and replaces the data of `slots` by `import`, or by
  // nothing. `check_precondition` sees every write that precedes the change. The caller sends the
  // result as the last CommitProgress.
  Task<Status> ReplaceSlots(PeerConnection& connection, SlotSet slots,
                            std::optional<ImportId> import,
                            std::function<Status()> check_precondition = nullptr);
  Task<Result<ChangeOutcome>> ResolveChange(PreparedChange change);

 private:
  Task<Status> AppendChange(const PreparedChange& change, std::optional<ImportId> import,
                            const std::function<Status()>& check_precondition);

  OwnershipLog& log_;
  std::map<uint64_t, SlotSet> appendable_changes_;  // By id.
};

}  // namespace pinkv
