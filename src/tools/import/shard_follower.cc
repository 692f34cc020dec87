#include "tools/import/shard_follower.h"

#include <algorithm>

#include "base/logging.h"
#include "tools/import/stream_applier.h"

namespace pinkv {
namespace {

// Also the precision of the deadlines that Redis 6 replicates as TTLs.
constexpr Duration kSampleInterval = 100ms;
constexpr uint64_t kMaxCaughtUpLagMillis = 500;

}  // namespace

Task<Status> ShardFollower::RunAttempt() {
  if (progress().write_digest) writer().ResetProgress();
  if (progress().is_loaded()) progress().phase = ImportPhase::kCatchingUp;
  received_offset_ = progress().applied_offset;
  spool_.Clear();
  samples_.clear();
  is_streaming_ = false;
  link_.reset();
  snapshot_.reset();
  co_return co_await Race(runtime(), Replicate(), SampleOffsets());
}

Task<Status> ShardFollower::Replicate() {
  CO_RETURN_IF_ERROR(co_await writer().CommitProgress());
  Semaphore::Permit permit;
  if (!progress().is_loaded()) permit = co_await context_.snapshot_permits.Acquire();
  while (permit && !snapshot_) {
    const Status status = co_await RunWhilePrimary(primary(), RequestSnapshot(primary()));
    if (!status) CO_RETURN_IF_ERROR(co_await DelayRetry(status.error()));
  }
  co_return co_await Race(runtime(), ReceiveSnapshotAndStream(),
                          ApplySnapshotAndStream(std::move(permit), received_offset_));
}

void ShardFollower::UpdateProgress() {
  ShardProgress& progress = this->progress();
  // FAILOVER promotes the first replica that acknowledges the last byte. WAIT does not need that
  // byte, because it appends a command to the stream, but SHUTDOWN does.
  const bool omits_last_byte = !is_source_shutting_down_ && progress.applied_offset > 0;
  if (link_ && is_streaming_) {
    link_->SendAcknowledgement(progress.applied_offset - (omits_last_byte ? 1 : 0));
  }
  if (!progress.is_loaded()) return;
  while (samples_.size() > 1 && samples_.front().offset <= progress.applied_offset) {
    samples_.pop_front();
  }
  if (samples_.empty()) return;
  const bool is_behind = samples_.back().offset > progress.applied_offset;
  progress.lag_bytes = is_behind ? samples_.back().offset - progress.applied_offset : 0;
  progress.lag_millis =
      is_behind ? std::max<int64_t>(runtime().GetUnixTime() - samples_.front().time, 0) : 0;
  // The first sample of a restarted importer is younger than the commands before it.
  if (is_streaming_ && progress.lag_millis <= kMaxCaughtUpLagMillis &&
      progress.applied_offset >= first_sampled_offset_) {
    progress.phase = ImportPhase::kFollowing;
  }
}

Task<Result<ReplicationInfo>> ShardFollower::OpenLink(Endpoint primary) {
  CO_ASSIGN_OR_RETURN(RedisConnection connection, co_await context_.source.Connect(primary));
  CO_ASSIGN_OR_RETURN(ReplicationInfo info, co_await FetchReplicationInfo(connection));
  if (context_.is_source_cluster) {
    // A deposed primary that is cut off from the others would offer an outdated snapshot.
    CO_ASSIGN_OR_RETURN(const ReplyView state, co_await connection.Call({"CLUSTER", "INFO"}));
    if (!info.is_primary || FindInfoField(state.text(), "cluster_state") != "ok") {
      co_return MakeError(ErrorCode::kUnavailable, "{} is a replica, or its cluster is down",
                          primary.ToString());
    }
  }
  dialect_ = {
      .keeps_claims_of_deleted_entries = info.version.redis < 7,
      .has_negative_range_offsets = info.version.valkey > 0,
      .omits_expired_fields_from_copies = info.version.valkey >= 9 && context_.has_format_level_6};
  link_ = std::make_unique<ReplicaLink>(std::move(connection));
  co_return info;
}

Task<Status> ShardFollower::RequestSnapshot(Endpoint primary) {
  CO_ASSIGN_OR_RETURN(SpoolFile file, SpoolFile::Create(context_.spool_directory));
  CO_RETURN_IF_ERROR(file.Map());
  CO_RETURN_IF_ERROR(co_await OpenLink(primary));
  CO_ASSIGN_OR_RETURN(progress().total_key_count, co_await FetchKeyCount(link_->connection()));
  CO_ASSIGN_OR_RETURN(const ReplicaLink::Reply reply, co_await link_->RequestSnapshot());
  progress().error.clear();
  progress().phase = ImportPhase::kLoading;
  progress().replication_id = reply.replication_id;
  received_offset_ = reply.snapshot_offset.value_or(0);
  snapshot_ = std::make_unique<SnapshotLoader>(runtime(), std::move(file), scope_, writer());
  co_return {};
}

Task<Status> ShardFollower::ReceiveSnapshotAndStream() {
  if (snapshot_) {
    const auto append_bytes = [&](std::string_view bytes) { return snapshot_->AppendBytes(bytes); };
    const Status status = co_await RunWhilePrimary(link_->connection().endpoint(),
                                                   link_->ReceiveSnapshot(append_bytes));
    if (!status) co_return co_await DelayRetry(status.error());
    snapshot_->MarkComplete();
    is_streaming_ = true;
  }
  co_return co_await ReceiveStream();
}

Task<Status> ShardFollower::ReceiveStream() {
  while (true) {
    const Endpoint endpoint = link_ ? link_->connection().endpoint() : primary();
    const Status status = co_await RunWhilePrimary(endpoint, ReceiveStreamFrom(endpoint));
    is_streaming_ = false;
    link_.reset();
    if (status) {
      LogWarning(
          "shard {}: it cannot continue the stream at offset {}, because its backlog is too short "
          "or a failover has lost writes; taking a new snapshot",
          endpoint.ToString(), received_offset_);
      co_return {};
    }
    CO_RETURN_IF_ERROR(co_await DelayRetry(status.error()));
  }
}

Task<Status> ShardFollower::ReceiveStreamFrom(Endpoint primary) {
  if (!is_streaming_) {
    CO_ASSIGN_OR_RETURN(is_streaming_, co_await ContinueStream(primary));
    if (!is_streaming_) co_return {};
    progress().error.clear();
  }
  for (RedisConnection& connection = link_->connection();;) {
    const std::string_view bytes = connection.socket().input();
    CO_RETURN_IF_ERROR(spool_.Append(bytes));
    received_offset_ += bytes.size();
    connection.socket().Consume(bytes.size());
    spool_grown_.NotifyAll();
    CO_RETURN_IF_ERROR(co_await connection.ReceiveBytes());
  }
}

Task<Result<bool>> ShardFollower::ContinueStream(Endpoint primary) {
  CO_ASSIGN_OR_RETURN(const ReplicationInfo info, co_await OpenLink(primary));
  // After a restart, some slots are ahead of the received offset. A promoted replica that lacks
  // their commands would still accept PSYNC.
  const std::string id = progress().replication_id;
  if (!info.CanContinue(id, received_offset_, writer().GetHighestOffset())) co_return false;
  CO_ASSIGN_OR_RETURN(const auto reply, co_await link_->RequestStream(id, received_offset_));
  if (reply.snapshot_offset) co_return false;
  if (reply.replication_id != info.replication_id) {
    co_return MakeError(ErrorCode::kUnavailable, "{} has just changed its role",
                        primary.ToString());
  }
  // The history's id is durable before any of its commands. An earlier try may have set it only.
  progress().replication_id = reply.replication_id;
  CO_RETURN_IF_ERROR(co_await writer().CommitProgress());
  co_return true;
}

Task<Status> ShardFollower::ApplySnapshotAndStream(Semaphore::Permit permit,
                                                   uint64_t snapshot_offset) {
  if (snapshot_) CO_RETURN_IF_ERROR(co_await snapshot_->LoadSnapshot(snapshot_offset));
  snapshot_.reset();
  permit.reset();
  StreamApplier applier(writer(), scope_);
  const auto get_time = [this](uint64_t offset) { return EstimateWriteTime(offset); };
  while (true) {
    while (spool_.empty()) co_await spool_grown_.Wait();
    CO_RETURN_IF_ERROR(spool_.TakeBytes(applier.input()));
    applier.set_dialect(dialect_);
    CO_RETURN_IF_ERROR(co_await applier.ApplyInput(get_time));
    CO_RETURN_IF_ERROR(co_await writer().ingest_writer().WaitForCapacity());
  }
}

// Its failures are also those of the link, which reports them.
Task<Status> ShardFollower::SampleOffsets() {
  while (true) {
    std::ignore = co_await RunWhilePrimary(primary(), SampleOffsetsOf(primary()));
    co_await runtime().Sleep(kSampleInterval);
  }
}

Task<Status> ShardFollower::SampleOffsetsOf(Endpoint primary) {
  CO_ASSIGN_OR_RETURN(RedisConnection connection, co_await context_.source.Connect(primary));
  while (true) {
    CO_ASSIGN_OR_RETURN(const ReplicationInfo info, co_await FetchReplicationInfo(connection));
    is_source_shutting_down_ = info.is_shutting_down;
    if (info.replication_id == progress().replication_id) {
      // A failover has lost these bytes before they arrived.
      while (!samples_.empty() && samples_.back().offset > info.offset) samples_.pop_back();
      if (samples_.empty()) first_sampled_offset_ = info.offset;
      if (samples_.empty() || samples_.back().offset < info.offset) {
        samples_.push_back({info.offset, runtime().GetUnixTime()});
      }
    }
    co_await runtime().Sleep(kSampleInterval);
  }
}

UnixMillis ShardFollower::EstimateWriteTime(uint64_t offset) const {
  const auto sample = std::ranges::lower_bound(samples_, offset, {}, &OffsetSample::offset);
  return sample != samples_.end() ? sample->time : runtime().GetUnixTime();
}

}  // namespace pinkv
