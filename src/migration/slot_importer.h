// The target's side of a migration run, while this copy is its shard's primary.
//
// Invariant: a prepared import is activated or aborted only on the source's committed decision.
#pragma once

#include <set>

#include "migration/messages.h"
#include "migration/ownership_log.h"

namespace pinkv {

class SlotImporter {
 public:
  SlotImporter(OwnershipLog& log, std::multiset<ImportId>& active_imports)
      : log_(log), context_(log.context()), active_imports_(active_imports) {}

  // Moves some or all of `slots` from `source` to this shard. After an error or cancellation, call
  // Settle until it succeeds.
  Task<Status> Import(ShardId source, SlotSet slots, TransferProgress& progress);
  // Finishes or aborts an interrupted run, of this epoch or an earlier one.
  Task<Status> Settle();

 private:
  Result<PeerAddress> FindSourcePrimary(ShardId source) const;
  template <typename Response>
  Task<Result<Response>> CallSource(ShardId source, MigrationRequest request);
  // Returns the source's address at which the imported files end.
  Task<Result<LogAddress>> ImportFiles(IncomingSlots incoming, LogAddress minimum_cut,
                                       TransferProgress& progress);
  // Returns the decision once the source has handed off. Advances `tail_address` as it appends.
  Task<Result<Decision>> FollowTail(const IncomingSlots& incoming, LogAddress& tail_address);
  Task<Status> AppendTail(std::string_view records, UnixMillis logged_time);
  Task<Status> Activate(Decision decision);

  OwnershipLog& log_;
  CopyContext& context_;
  std::multiset<ImportId>& active_imports_;
  // The run whose lease the source may still hold.
  std::optional<IncomingSlots> leased_run_;
};

}  // namespace pinkv
