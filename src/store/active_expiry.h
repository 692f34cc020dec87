// Logs the deletion of expired keys that no client touches. Runs on the primary.
#pragma once

#include "io/task_scope.h"
#include "store/log_writer.h"
#include "store/resource_monitor.h"

namespace pinkv {

class ActiveExpiry {
 public:
  // Runs whenever the store is writing.
  ActiveExpiry(StoreCore& core, TransactionTable& transactions, LogWriter& writer,
               const ResourceMonitor& resources);

 private:
  Task<> Run();
  // Returns the delay before the next step.
  Duration RunStep();
  bool DeleteIfUnused(SlotId slot, const KeyDigest& digest);

  StoreCore& core_;
  TransactionTable& transactions_;
  LogWriter& writer_;
  const ResourceMonitor& resources_;
  WriteSet writes_;
  TaskScope scope_;
};

}  // namespace pinkv
