#include "streaming/changes/log_prefetcher.h"

#include "base/logging.h"

namespace pinkv::changes {
namespace {

constexpr size_t kMaxShardObjectCount = 3;
// An uploader writes an object every 1.5 s, and at once when it has 8 MiB.
constexpr Duration kDelayAfterNewObject = 1s;
constexpr size_t kMaxPeriodicObjectBytes = 4 * kMiB;
constexpr Duration kPollInterval = 100ms;
// After this time without an object, the polls slow down, and a listing looks for a hole.
constexpr Duration kStallTimeout = 10s;
constexpr Duration kStalledPollInterval = 1s;
constexpr Duration kRetryDelay = 1s;

}  // namespace

bool PrefetchContext::HandleFailure(const Error& error) {
  if (is_endless && archive::IsTransient(error)) {
    LogWarning("cannot read the archive, and will retry: {}", error);
    return true;
  }
  if (!failure) failure = error;
  changed.NotifyAll();
  return false;
}

LogPrefetcher::LogPrefetcher(PrefetchContext& context, ShardId shard)
    : context_(context),
      shard_(shard),
      object_dropped_(context.archive.runtime()),
      scope_(context.archive.runtime()) {}

void LogPrefetcher::Start(uint64_t sequence) {
  Stop();
  has_reached_end_ = has_missed_object_ = false;
  scope_.Spawn(Run(sequence));
}

void LogPrefetcher::Stop() {
  scope_.CancelAll();
  objects_.clear();
  has_reached_end_ = true;
}

void LogPrefetcher::DropFirstObject() {
  objects_.pop_front();
  object_dropped_.NotifyAll();
}

Task<> LogPrefetcher::Run(uint64_t first_sequence) {
  next_sequence_ = first_sequence;
  while (true) {
    while (objects_.size() >= kMaxShardObjectCount) co_await object_dropped_.Wait();
    const Result<std::optional<Duration>> delay =
        co_await RunStep(/*must_exist=*/next_sequence_ == first_sequence);
    if (delay ? !*delay : !context_.HandleFailure(delay.error())) co_return;
    if (const Duration duration = delay ? delay->value_or(0s) : kRetryDelay; duration > 0s) {
      co_await context_.archive.runtime().Sleep(duration);
    }
  }
}

Task<Result<std::optional<Duration>>> LogPrefetcher::RunStep(bool must_exist) {
  archive::Archive& archive = context_.archive;
  Runtime& runtime = archive.runtime();
  if (context_.is_endless ? has_missed_object_ && runtime.Now() >= next_listing_time_
                          : known_sequence_ == 0) {
    CO_RETURN_IF_ERROR(co_await archive.CheckRoot());
    CO_ASSIGN_OR_RETURN(known_sequence_,
                        co_await FindLogSequence(archive, shard_, archive::LogEnd::kNewest));
    next_listing_time_ = runtime.Now() + kStallTimeout;
  }
  must_exist |= next_sequence_ <= known_sequence_;
  bool exists = false;
  if (must_exist || context_.is_endless) {
    CO_ASSIGN_OR_RETURN(exists, co_await DownloadNextObject());
  }
  if (!exists && must_exist) {
    co_return archive.DescribeFailure(
        archive::GetLogName(shard_, next_sequence_),
        {ErrorCode::kDataLoss, "it is missing; retention deletes the log after --log-retention"});
  }
  const bool is_new = std::exchange(has_missed_object_, !exists) && exists &&
                      objects_.back().batches.size() <= kMaxPeriodicObjectBytes;
  const bool had_reached_end = std::exchange(has_reached_end_, !exists || is_new);
  if (exists || !had_reached_end) context_.changed.NotifyAll();
  if (exists) co_return is_new ? kDelayAfterNewObject : 0s;
  if (!context_.is_endless) co_return std::nullopt;
  co_return runtime.Now() - download_time_ < kStallTimeout ? kPollInterval : kStalledPollInterval;
}

Task<Result<bool>> LogPrefetcher::DownloadNextObject() {
  archive::Archive& archive = context_.archive;
  Semaphore::Permit permit = co_await context_.object_permits.Acquire();
  const std::string name = archive::GetLogName(shard_, next_sequence_);
  CO_ASSIGN_OR_RETURN(std::optional<archive::ObjectContent> content,
                      co_await archive.FindObject(name));
  if (!content) co_return false;
  CO_ASSIGN_OR_RETURN(auto header,
                      archive.DecodeSection<archive::LogHeader>(name, content->header));
  objects_.push_back(
      {next_sequence_++, std::move(header), std::move(content->body), std::move(permit)});
  download_time_ = archive.runtime().Now();
  next_listing_time_ = download_time_ + kStallTimeout;
  co_return true;
}

}  // namespace pinkv::changes
