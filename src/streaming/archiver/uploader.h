// The work of the copy that its primary has chosen to archive the shard: the log, the snapshots,
// and in the shard that owns slot 0 also the retention of the whole archive.
//
// Invariants:
//   - It uploads only applied batches, so an uploader that was replaced can add only committed log.
//   - It leaves a gap only with the primary's permission, and starts a new history only in an epoch
//     above that of the archive's end.
//   - Every recovery starts a new history, even if the recovered log continues the archive: it may
//     lack acknowledged writes and handoffs that were never archived.
#pragma once

#include <memory>

#include "cluster/membership/copy_context.h"
#include "cluster/subscription/log_subscription.h"
#include "streaming/archive/log_tracker.h"
#include "streaming/archiver/job_limiter.h"
#include "streaming/archiver/messages.h"

namespace pinkv::archive {

inline ObjectLocation GetLocation(const ArchiveSettings& settings) {
  return {settings.url, settings.endpoint, settings.key_file};
}

class Uploader {
 public:
  Uploader(CopyContext& context, ObjectStoreFactory open_store, JobLimiter& jobs,
           ArchiveSettings settings);

  const ArchiveSettings& settings() const { return settings_; }
  UploaderStatus GetStatus() const;

 private:
  Task<> Run();

  // Both return only an error.
  Task<Status> ResumeLog();
  Task<Status> UploadLog(LogHeader header);
  // The epoch of the last recovery in the applied log, which the primary's first cursor names.
  Task<Epoch> WaitForRecoveryEpoch();
  // Waits until the copy can tell how its log relates to the archive's `end`.
  Task<Result<SpanOrigin>> WaitForOrigin(LogPosition end);
  // Where a span of `origin`, other than kContinued, begins.
  Task<ShardState> WaitForStartState(SpanOrigin origin);
  // Adds batches until the object is due. `body` is worth uploading after an error too.
  Task<Status> FillObject(LogSubscription& subscription, std::string& body, MonotonicTime deadline);
  void RecordArchivedEnd(const LogHeader& header);

  Task<> RunSnapshots();
  Task<Status> LoadNewestSnapshot();
  bool IsSnapshotDue() const;
  Task<Status> TakeSnapshot();
  Task<> RunRetention();
  Task<> WatchRemovedShards();

  CopyContext& context_;
  Runtime& runtime_;
  Store& store_;
  const ObjectStoreFactory open_store_;
  JobLimiter& jobs_;
  const ArchiveSettings settings_;
  std::unique_ptr<Archive> archive_;
  UploaderStatus status_;
  LogPosition min_restorable_cut_;
  LogPosition min_independent_cut_;
  std::optional<SnapshotHeader> newest_snapshot_;  // Nullopt while unknown.
  TransferProgress snapshot_progress_;
  MonotonicTime next_optional_snapshot_time_;
  MonotonicTime heartbeat_time_ = kNoDeadline;  // If a log object is still uploading then.
  TaskScope scope_;
};

}  // namespace pinkv::archive
