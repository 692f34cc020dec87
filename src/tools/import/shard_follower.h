// Imports one shard as a replica of its primary: a snapshot, and then the replication stream.
//
// Receiving and applying are separate tasks with a spool between them, so that the source never has
// to buffer for this replica.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "tools/import/replica_link.h"
#include "tools/import/shard_import.h"
#include "tools/import/snapshot_reader.h"
#include "tools/import/source_info.h"

namespace pinkv {

class ShardFollower final : public ShardImport {
 public:
  ShardFollower(ImportContext& context, const RedisShard& shard)
      : ShardImport(context, shard),
        spool_(context.spool_directory),
        spool_grown_(context.cluster.runtime) {}

 private:
  struct Snapshot {
    Semaphore::Permit permit;
    MappedFile file;
    uint64_t offset = 0;
  };

  // The source had written the stream up to `offset` at `time`.
  struct OffsetSample {
    uint64_t offset;
    UnixMillis time;
  };

  Task<Status> RunAttempt() override;
  uint64_t UpdateProgress() override;
  Task<Status> Replicate();

  // Sets link_, and returns the server's state from just before.
  Task<Result<ReplicationInfo>> OpenLink(Endpoint primary);
  Task<Result<Snapshot>> ObtainSnapshot();
  Task<Result<Snapshot>> ReceiveSnapshot(Endpoint primary);
  // These two succeed if the source cannot continue the stream.
  Task<Status> ReceiveStream();
  Task<Status> ReceiveStreamFrom(Endpoint primary);
  Task<Result<bool>> ContinueStream(Endpoint primary);

  Task<Status> ApplySnapshotAndStream(std::optional<Snapshot> snapshot);
  Task<Status> LoadSnapshot(Snapshot snapshot);
  Task<Status> ReadSnapshot(const MappedFile& file, SnapshotReader& reader,
                            SnapshotReader::Sink sink);

  Task<Status> SampleOffsets();
  Task<Status> SampleOffsetsOf(Endpoint primary);
  UnixMillis EstimateWriteTime(uint64_t offset) const;

  std::unique_ptr<ReplicaLink> link_;
  bool is_streaming_ = false;  // On `link_`.
  uint64_t received_offset_ = 0;
  StreamSpool spool_;
  Notifier spool_grown_;
  std::deque<OffsetSample> samples_;  // In ascending order. Only the last may be applied.
  uint64_t first_sampled_offset_ = 0;
};

}  // namespace pinkv
