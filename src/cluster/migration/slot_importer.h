// The target's side of a migration run, while this copy is its shard's primary.
//
// Invariant: a prepared import is activated or aborted only on the source's committed decision.
#pragma once

#include <set>
#include <string>

#include "cluster/migration/import_staging.h"
#include "cluster/migration/run_size_limit.h"
#include "cluster/migration/tail_receiver.h"

namespace pinkv {

class SlotImporter {
 public:
  SlotImporter(OwnershipLog& log, std::multiset<ImportId>& active_imports)
      : log_(log),
        context_(log.context()),
        active_imports_(active_imports),
        scope_(context_.runtime) {}

  // Moves some or all of `slots` from `source_id` to this shard. After an error or cancellation,
  // call ResolvePendingImport until it succeeds. Copies have different files, so it prefers the one
  // on `exporter_node`, and stores the node of its choice there.
  Task<Status> Import(OperationId operation, ShardId source_id, SlotSet slots,
                      std::string& exporter_node, TransferProgress& progress);
  // Finishes or aborts an interrupted run, of this epoch or an earlier one.
  Task<Status> ResolvePendingImport();

 private:
  // Moves all slots of `plan`.
  Task<Status> ImportRun(OperationId operation, ShardId source_id, Epoch recovery_epoch,
                         ExportPlan plan, std::string& exporter_node, TransferProgress& progress);
  // Returns the source's address at which the imported files end.
  Task<Result<LogAddress>> ImportFiles(IncomingSlots incoming, LogAddress minimum_cut,
                                       PeerAddress exporter, TransferProgress& progress);
  Task<Result<LogAddress>> TryImportFiles(StagedImport& staged, IncomingSlots incoming,
                                          LogAddress minimum_cut, PeerAddress exporter,
                                          TransferProgress& progress);
  // Returns the decision once the source has handed off.
  Task<Result<HandoffOutcome>> ImportTail(IncomingSlots incoming, PeerAddress exporter,
                                          TailReceiver& tail);
  // Never returns.
  Task<Result<HandoffOutcome>> AdvanceLease(IncomingSlots incoming, PeerAddress exporter,
                                            const TailReceiver& tail);
  // Does not wait. A lease that it misses expires.
  void ReleaseLease(const IncomingSlots& run);
  Task<Status> Activate(HandoffOutcome decision);

  OwnershipLog& log_;
  CopyContext& context_;
  std::multiset<ImportId>& active_imports_;
  // The run whose lease the source may still hold.
  std::optional<IncomingSlots> leased_run_;
  // Consecutive runs whose exporter delivered nothing.
  size_t failed_exporter_count_ = 0;
  RunSizeLimit run_size_limit_;
  TaskScope scope_;
};

}  // namespace pinkv
