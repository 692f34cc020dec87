// Imports one shard as a replica of its primary: a snapshot, and then the replication stream.
//
// Receiving and applying are separate tasks with a spool between them, so that the source never has
// to buffer for this replica.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "tools/import/command_translator.h"
#include "tools/import/replica_link.h"
#include "tools/import/shard_import.h"
#include "tools/import/snapshot_loader.h"
#include "tools/import/source_info.h"

namespace pinkv {

class ShardFollower final : public ShardImport {
 public:
  ShardFollower(ImportContext& context, const RedisShard& shard)
      : ShardImport(context, shard),
        spool_(context.spool_directory),
        spool_grown_(context.cluster.runtime) {}

 private:
  // The source had written the stream up to `offset` at `time`.
  struct OffsetSample {
    uint64_t offset;
    UnixMillis time;
  };

  Task<Status> RunAttempt() override;
  void UpdateProgress() override;
  Task<Status> Replicate();

  // Sets link_, and returns the server's state from just before.
  Task<Result<ReplicationInfo>> OpenLink(Endpoint primary);
  Task<Status> RequestSnapshot(Endpoint primary);
  // These three succeed if the import needs a new snapshot.
  Task<Status> ReceiveSnapshotAndStream();
  Task<Status> ReceiveStream();
  Task<Status> ReceiveStreamFrom(Endpoint primary);
  Task<Result<bool>> ContinueStream(Endpoint primary);

  Task<Status> ApplySnapshotAndStream(Semaphore::Permit permit, uint64_t snapshot_offset);

  Task<Status> SampleOffsets();
  Task<Status> SampleOffsetsOf(Endpoint primary);
  UnixMillis EstimateWriteTime(uint64_t offset) const;

  std::unique_ptr<ReplicaLink> link_;
  std::unique_ptr<SnapshotLoader> snapshot_;  // From its request to the end of its load.
  bool is_streaming_ = false;                 // On `link_`.
  SourceDialect dialect_;                     // Of the last link.
  bool is_source_shutting_down_ = false;
  uint64_t received_offset_ = 0;
  StreamSpool spool_;
  Notifier spool_grown_;
  std::deque<OffsetSample> samples_;  // In ascending order. Only the last may be applied.
  uint64_t first_sampled_offset_ = 0;
};

}  // namespace pinkv
