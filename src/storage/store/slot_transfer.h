// What migrations, backups and restores need of a Store. They log their steps in its log.
#pragma once

#include <string_view>
#include <vector>

#include "storage/store/replicated_log.h"

namespace pinkv {

// Of the running transactions on some slots.
struct TransactionSummary {
  SlotSet slots;
  UnixMillis oldest_start_time = kMaxUnixMillis;  // In the shard's time.
};

class SlotTransfer : public ReplicatedLog {
 public:
  // ---- Export

  // Until the matching ReleaseSlots no transaction starts on `slots` and active expiry skips them.
  // Holds nest. Neither call has an effect unless is_writing().
  virtual void PauseSlots(const SlotSet& slots) = 0;
  virtual void ReleaseSlots(const SlotSet& slots) = 0;
  // The running transactions on `slots` fail with kUnavailable, so their requests start again.
  virtual void AbortTransactions(const SlotSet& slots) = 0;
  // Waits for the transactions on `slots` that started before the hold.
  virtual Task<> WaitForTransactions(SlotSet slots) = 0;
  virtual TransactionSummary SummarizeTransactions(const SlotSet& slots) const = 0;

  // ---- Import

  // Durably retains another shard's files, already in context().files, for an import record. They
  // stay until the cut and every lease have passed that record, so that other copies can fetch
  // them.
  virtual Task<Status> AddImport(ImportId id, Checkpoint files) = 0;
  virtual const Checkpoint* FindImport(ImportId id) const = 0;
  // Fails with kConflict if the present import `id` needs a floor that the log cannot hold yet.
  virtual Status CheckImportedTime(ImportId id) = 0;
  // The imports that no record in the log names.
  virtual std::vector<ImportId> ListUnusedImports() const = 0;
  // Has no effect if a record in the log names the import.
  virtual Task<Status> DiscardImport(ImportId id) = 0;
  // Takes a checkpoint after the import's record and then drops the import, in the background.
  // Returns false, without an effect, unless that record is applied.
  virtual bool DropDamagedImport(ImportId id) = 0;
  // `records` come from whole batches of another shard, for slots that are imported but not owned
  // yet. Returns the address at which they are applied. Fails as CheckImportedTime would for their
  // `logged_time`.
  virtual Result<LogAddress> AppendImportedRecords(std::string_view records,
                                                   UnixMillis logged_time) = 0;
  // Precedes the activation of imported `slots`: what had expired in their source stays expired.
  virtual Status AppendSourceTime(const SlotSet& slots, const SourceTime& source) = 0;

 protected:
  ~SlotTransfer() = default;
};

}  // namespace pinkv
