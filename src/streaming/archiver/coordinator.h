// A primary's part in the archive: it chooses the uploader, logs the archive's cursor, and raises
// the archive's conditions. Only its heartbeats wait for the object store.
#pragma once

#include <functional>
#include <memory>

#include "base/condition.h"
#include "cluster/election/replicator.h"
#include "runtime/objects/object_store.h"
#include "streaming/archive/log_tracker.h"
#include "streaming/archiver/uploader_selection.h"

namespace pinkv::archive {

// Belongs to one epoch and one archive.
class Coordinator {
 public:
  // `get_own_status` is called while this copy is the uploader.
  Coordinator(CopyContext& context, Replicator& replicator, const ArchiveSettings& settings,
              ObjectStoreFactory open_store, std::function<UploaderStatus()> get_own_status);

  Epoch epoch() const { return state_.epoch; }
  uint64_t settings_change_count() const { return state_.settings_change_count; }

 private:
  Task<> LogCursorPeriodically();
  Task<> SuperviseUploader();
  Task<Result<UploaderStatus>> FetchStatus(CopyId copy);
  // The replica voters that stay, and then this copy.
  std::vector<CopyId> ListCandidates() const;
  void AdoptStatus(const UploaderStatus& status);
  void UpdateConditions();
  // True if the shard commits writes, but its archive does not advance.
  bool IsLogDelayed() const;

  CopyContext& context_;
  Replicator& replicator_;
  const std::function<UploaderStatus()> get_own_status_;
  LogAddress address_;
  CursorState state_;
  std::optional<UploaderSelection> selection_;
  std::unique_ptr<PeerConnection> connection_;  // To the uploader.
  std::string log_error_;
  std::string maintenance_error_;
  MonotonicTime maintenance_success_time_;
  MonotonicTime upload_time_;  // When `address_` last advanced.
  MonotonicTime commit_time_;  // When the previous cursor was last found committed.
  Condition lagging_;
  Condition gap_;
  Condition failing_;
  TaskScope scope_;
};

}  // namespace pinkv::archive
