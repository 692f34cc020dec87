#include "tools/import/shard_import.h"

#include <algorithm>

#include "base/logging.h"

namespace pinkv {
namespace {

// `import finish` waits for the next publication.
constexpr Duration kPublicationInterval = 100ms;
constexpr Duration kRetryDelay = 200ms;
// A load advances in the steps of SlotSorter, which take long for a large sorted set.
constexpr Duration kRateInterval = 60s;
constexpr Duration kFailureStorageTimeout = 10s;

}  // namespace

void ImportContext::MergeRecoveryEpochs(const RecoveryEpochs& epochs) {
  for (const auto& [id, epoch] : epochs) recovery_epochs[id] = std::max(recovery_epochs[id], epoch);
}

ShardImport::ShardImport(ImportContext& context, const RedisShard& shard)
    : context_(context),
      scope_(shard.slots, context.source.location().database),
      slots_(shard.slots),
      primary_(shard.primary),
      primary_changed_(context.cluster.runtime) {}

void ShardImport::SetPrimary(const Endpoint& primary) {
  primary_ = primary;
  primary_changed_.NotifyAll();
}

Task<Status> ShardImport::Run() {
  for (bool needs_snapshot = false;; needs_snapshot = true) {
    CO_RETURN_IF_ERROR(co_await AttachWriter());
    if (needs_snapshot) writer_->ResetProgress();
    const Status status = co_await Race(runtime(), RunAttempt(), PublishPeriodically());
    const Status writer_status = writer_->ingest_writer().status();
    if (status && writer_status) continue;
    Error error = writer_status ? status.error() : writer_status.error();
    if (!writer_status) {
      if (error.code == ErrorCode::kAborted || error.code == ErrorCode::kConflict) {
        co_return writer_status;
      }
      if (error.code == ErrorCode::kDataLoss) continue;
      if (error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kLimitExceeded) {
        error = {ErrorCode::kLimitExceeded,
                 fmt::format("pinkv cannot apply a command of the source: {}", error)};
      }
    }
    error.message = fmt::format("shard {}: {}", primary_.ToString(), error);
    const Status stored =
        co_await WithTimeout(runtime(), kFailureStorageTimeout, StoreFailure(error));
    if (!stored) LogWarning("cannot store the import's failure: {}", stored.error());
    co_return std::unexpected(std::move(error));
  }
}

Task<Status> ShardImport::AttachWriter() {
  writer_.reset();
  CO_ASSIGN_OR_RETURN(const auto epochs, co_await FetchRecoveryEpochsWithRetry(context_.cluster));
  context_.MergeRecoveryEpochs(epochs);
  attached_epochs_ = context_.recovery_epochs;
  CO_ASSIGN_OR_RETURN(auto writer, co_await IngestWriter::Attach(context_.cluster, slots_));
  const uint64_t digest =
      ComputeLayoutDigest(slots_, context_.source.location().database, attached_epochs_);
  CO_ASSIGN_OR_RETURN(writer_, ShardWriter::Create(runtime(), std::move(writer), slots_, digest));
  progress().primary = primary_;
  co_return {};
}

Task<Status> ShardImport::PublishPeriodically() {
  while (attached_epochs_ == context_.recovery_epochs) {
    CO_RETURN_IF_ERROR(writer_->ingest_writer().status());
    progress().primary = primary_;
    UpdateProgress();
    EstimateRemainingTime();
    writer_->PublishProgress();
    co_await runtime().Sleep(kPublicationInterval);
  }
  LogWarning("shard {}: a shard of pinkv has been recovered; taking a new snapshot",
             primary_.ToString());
  co_return {};
}

void ShardImport::EstimateRemainingTime() {
  ShardProgress& progress = this->progress();
  const bool is_loading = progress.phase == ImportPhase::kLoading;
  // The source keeps writing, so catching up advances only as the lag shrinks.
  const int64_t work_done = is_loading ? static_cast<int64_t>(progress.work_done)
                                       : -static_cast<int64_t>(progress.lag_bytes);
  const int64_t work_total = is_loading ? static_cast<int64_t>(progress.work_total) : 0;
  const MonotonicTime now = runtime().Now();
  work_samples_.push_back({now, progress.phase, work_done});
  while (work_samples_.front().phase != progress.phase ||
         now - work_samples_.front().time > kRateInterval) {
    work_samples_.pop_front();
  }
  const WorkSample& oldest = work_samples_.front();
  progress.remaining_millis.reset();
  if (progress.phase == ImportPhase::kFollowing || work_done <= oldest.work_done) return;
  // The transfer of a huge first value would look like a rate near zero.
  if (is_loading && work_done < work_total / 1000) return;
  const double rate =
      static_cast<double>(work_done - oldest.work_done) / ToFractionalSeconds(now - oldest.time);
  progress.remaining_millis = static_cast<uint64_t>(
      1000 * static_cast<double>(std::max<int64_t>(work_total - work_done, 0)) / rate);
}

Task<Status> ShardImport::DelayRetry(Error error) {
  if (!IsTransientError(error) || !writer_->ingest_writer().status()) {
    co_return std::unexpected(std::move(error));
  }
  // It also says why no other server takes the place of primary().
  if (!context_.topology_error.empty()) error.message = context_.topology_error;
  if (error.message != progress().error) {
    LogWarning("shard {}: {}; retrying", primary_.ToString(), error);
  }
  progress().error = std::move(error.message);
  co_await runtime().Sleep(kRetryDelay);
  co_return {};
}

Task<Status> ShardImport::StoreFailure(Error error) {
  CO_RETURN_IF_ERROR(co_await AttachWriter());
  // The stream would lead to the same command again.
  if (error.code == ErrorCode::kLimitExceeded || error.code == ErrorCode::kInProgress) {
    writer_->ResetProgress();
  }
  progress().error = std::move(error.message);
  progress().has_failed = true;
  co_return co_await writer_->CommitProgress();
}

}  // namespace pinkv
