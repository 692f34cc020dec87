// Keeps the log that a learner receives within its node's disk space. No commit counts on that log,
// and it arrives at the speed of the link, so the `disk-full` mark would reach the primary too
// late.
#pragma once

#include "cluster/membership/shard_metadata.h"
#include "storage/retention/disk_space_manager.h"

namespace pinkv {

inline constexpr Duration kLogSpacePollInterval = 100ms;

// True if the unapplied log of a seeding `store` exceeds its share of the node's reserved segments.
bool IsSeedingLogLarge(Store& store);
// True if `store` is seeding, and its log is large and takes the disk close to the node's reserve.
bool IsSeedingLogShortOfSpace(Store& store);

// Of one full sync. It outlives the log streams.
struct PausedLogHistory {
  bool was_paused = false;  // The stream of the current log has waited for disk space.
  int lost_log_count = 0;   // Paused logs that the primary could not continue.
};

// One per log stream.
class LogAdmission {
 public:
  LogAdmission(CopyContext& context, const ShardMetadata& metadata, PausedLogHistory& history);

  // Called for each message. Returns true if it has to pass WaitForSpace, as a learner's does.
  bool BeginMessage();
  // Returns once `byte_count` more bytes may be appended. They stay reserved until they are
  // written. An error ends the stream.
  Task<Status> WaitForSpace(uint64_t byte_count);

  // Nothing releases the log of a full sync before its first slot group is installed. So a learner
  // whose disk runs short reconnects without its history and gets a later origin. Its staged files
  // stay.
  bool ShouldRestartLog() const;
  // Fails if ShouldRestartLog().
  Status CheckLogRestart() const;
  // Precedes Store::BeginFullSync. `is_requested`: this copy has asked for a later origin.
  void RecordNewLog(bool is_requested);

 private:
  bool IsLearner() const;
  uint64_t ComputeReservedBytes(uint64_t byte_count) const;
  void ReleaseWrittenBytes();
  Task<> WaitForSpaceChange();
  bool IsMarkedFull() const;
  bool ShouldPauseSeeding() const;
  uint64_t ComputeRequiredBytes(const DiskSpace& space, uint64_t byte_count) const;
  Task<bool> ShouldPauseCatchUp(uint64_t byte_count);
  Task<bool> CanShardCommitWithoutCopy();

  CopyContext& context_;
  Store& store_;
  DiskSpaceManager& disk_space_;
  const ShardMetadata& metadata_;
  PausedLogHistory& history_;
  MonotonicTime next_poll_time_;
  DiskReservation reservation_;
};

}  // namespace pinkv
