// Runs the migration operations that target this shard, oldest first, and reports their progress.
#pragma once

#include "cluster/migration/slot_importer.h"

namespace pinkv {

class MigrationRunner {
 public:
  MigrationRunner(OwnershipLog& log, std::multiset<ImportId>& active_imports);

 private:
  Task<> Run();
  std::optional<OperationRecord> FindNextOperation() const;
  Task<> SettleImport();
  Task<Status> ImportAllSlots();
  Task<Status> ImportFromOneSource(const SlotSet& missing_slots);
  // Returns once the operation is finished by someone else, which cancels it.
  Task<Status> ReportProgress();
  Task<Status> WriteOperation(OperationState state);

  OwnershipLog& log_;
  CopyContext& context_;
  SlotImporter importer_;
  OperationRecord operation_;  // bytes_done counts the finished runs only.
  TransferProgress progress_;
  TaskScope scope_;
};

}  // namespace pinkv
