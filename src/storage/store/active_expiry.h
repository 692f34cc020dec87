// Logs the deletion of expired keys that no client touches, finds hashes with expired fields, and
// removes each ExpiryWatermark from the slots that it no longer matters to. Runs on the primary.
#pragma once

#include <deque>

#include "runtime/async/task_scope.h"
#include "storage/store/activity_count.h"
#include "storage/store/key_access.h"
#include "storage/store/log_writer.h"
#include "storage/store/resource_monitor.h"

namespace pinkv {

class ActiveExpiry {
 public:
  // Runs whenever the store is writing.
  ActiveExpiry(StoreCore& core, TransactionTable& transactions, LogWriter& writer,
               const ResourceMonitor& resources, ActivityCount& readers);

  // See KeyAccess.
  Task<DueHash> TakeDueHash();

 private:
  // The position in the slot whose floors are being cleared.
  struct FloorSweep {
    // The sweep restarts when LogWriter's change.
    LogAddress floor_change_end;
    uint64_t stop_count = 0;
    SlotId slot;
    uint32_t cursor = 0;
  };

  Task<> Run();
  // Returns the delay before the next step.
  Duration RunStep();
  // Whether the deletion of a due key waits for the read of its name.
  bool NeedsName(const KeyInfo& info) const;
  // Whether a read of its name has failed recently.
  bool IsNameReadDeferred(SlotId slot, const KeyDigest& digest) const;
  // Returns true if floors remain that a further step can work on.
  bool SweepFloors();
  // Spends `budget`. Returns true once the log has the deletion of each key below a floor.
  bool SweepSlot(SlotId slot, size_t& budget);
  // Returns false if the hash has been reported recently, or too many others wait.
  bool ShouldReportHash(SlotId slot, const KeyDigest& digest, const KeyInfo& info);
  // Reads the names of `unnamed_keys_`, and deletes or reports those that are still due.
  Task<> DeleteUnnamedKeys();
  // Whether no copy can ever supply a name whose read has failed with `error`.
  Task<bool> IsNameLost(Error error);
  Task<Status> DeleteAfterReadingName(SlotId slot, KeyDigest digest);
  bool DeleteIfUnused(SlotId slot, const KeyDigest& digest, const KeyInfo& info,
                      std::optional<std::string_view> name = std::nullopt);

  StoreCore& core_;
  TransactionTable& transactions_;
  LogWriter& writer_;
  const ResourceMonitor& resources_;
  ActivityCount& readers_;
  std::vector<std::pair<SlotId, KeyDigest>> unnamed_keys_;
  std::deque<DueHash> due_hashes_;
  Notifier hash_found_{core_.runtime};
  // The earliest field deadline with which each hash was reported, until `report_reset_time_`.
  ObjectMap<UnixMillis> reported_hashes_;
  MonotonicTime report_reset_time_;
  // The keys whose names were unreadable. They stay until `name_retry_time_`.
  ObjectSet deferred_keys_;
  MonotonicTime name_retry_time_;
  std::optional<bool> are_losses_confirmed_;  // During one DeleteUnnamedKeys.
  // Since then, every step has found that more keys may be due.
  std::optional<MonotonicTime> backlog_start_time_;
  FloorSweep sweep_;
  WriteSet writes_;
  TaskScope scope_;
};

}  // namespace pinkv
