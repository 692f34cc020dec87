#include "log/log_recovery.h"

#include <algorithm>
#include <string>

namespace pinkv {
namespace {

// Finds the newest segment and follows the predecessors until one is missing. That skips the
// segments that a truncation discarded, and released ones that reappeared behind a gap.
Task<Result<std::deque<LogSegmentRef>>> FindSegmentChain(FileRegistry& files, uint64_t log_id) {
  std::vector<FileRef> candidates = files.List(FileKind::kLogSegment);
  std::ranges::reverse(candidates);
  std::deque<LogSegmentRef> chain;
  for (const FileRef& file : candidates) {
    if (!chain.empty() && file->id() != chain.front()->header().predecessor) continue;
    CO_ASSIGN_OR_RETURN(LogSegmentRef segment, co_await LogSegment::Open(file, log_id));
    if (segment) {
      if (!chain.empty()) segment->SetEnd(chain.front()->begin());
      chain.push_front(std::move(segment));
    } else if (chain.empty()) {
      CO_RETURN_IF_ERROR(co_await LogSegment::CheckUnused(file, log_id));
    }
  }
  co_return chain;
}

Task<Status> CheckChainEnds(const std::deque<LogSegmentRef>& chain, LogAddress cut) {
  if (chain.front()->begin() > cut) {
    co_return MakeError(ErrorCode::kCorruption,
                        "the log has a gap from address {} to {}, where {} begins", cut,
                        chain.front()->begin(), chain.front()->data_file()->path());
  }
  CO_ASSIGN_OR_RETURN(const bool is_sealed, co_await chain.back()->IsSealed());
  if (is_sealed) {
    co_return MakeError(ErrorCode::kCorruption,
                        "log segment {} is truncated, or its successor is missing",
                        chain.back()->data_file()->path());
  }
  co_return Status{};
}

// A write that failed, or was in flight when the process ended, may be readable without being
// durable. After a failed sync the next recovery's sync would succeed without storing it.
Task<Status> SyncLastWrite(Runtime& runtime, LogSegment& segment) {
  static constexpr Duration kRetryDelay = 100ms;
  static constexpr Duration kRetryTimeout = 10s;
  const Status synced = co_await segment.data_file()->file().Sync();
  const MonotonicTime deadline = runtime.Now() + kRetryTimeout;
  while (!synced && runtime.Now() < deadline) {
    const Status repeated = co_await segment.RepeatLastWrite();
    if (repeated || repeated.error().code != ErrorCode::kIo) break;
    co_await runtime.Sleep(kRetryDelay);
  }
  co_return synced;
}

}  // namespace

void AdvanceOrigin(LogOrigin& origin, const LogPosition& batch_end) {
  std::vector<EpochStart>& starts = origin.history.starts;
  if (starts.empty() || starts.back().epoch != batch_end.epoch) {
    starts.push_back({batch_end.epoch, origin.position.address});
  }
  origin.history.end = batch_end.address;
  origin.position = batch_end;
}

Task<Result<RecoveredLog>> RecoverLog(FileRegistry& files, uint64_t log_id, LogOrigin origin) {
  const LogAddress cut = origin.position.address;
  RecoveredLog log{.end = std::move(origin)};
  CO_ASSIGN_OR_RETURN(log.segments, co_await FindSegmentChain(files, log_id));
  if (log.segments.empty()) co_return log;

  LogSegment& newest = *log.segments.back();
  CO_RETURN_IF_ERROR(co_await SyncLastWrite(files.runtime(), newest));
  CO_RETURN_IF_ERROR(co_await CheckChainEnds(log.segments, cut));

  std::string unverified;
  const auto verify_batches = [&](LogAddress address, std::string_view payload) -> Status {
    if (address < cut) payload.remove_prefix(std::min(cut - address, payload.size()));
    std::string_view input = unverified.append(payload);
    while (PeekBatchSize(input) <= input.size()) {
      ASSIGN_OR_RETURN(const Batch batch, ReadVerifiedBatch(input, log.end.position));
      AdvanceOrigin(log.end, batch.end);
    }
    unverified.erase(0, unverified.size() - input.size());
    return {};
  };
  for (const LogSegmentRef& segment : log.segments) {
    if (segment->end() > cut) CO_RETURN_IF_ERROR(co_await segment->Scan(verify_batches));
  }
  if (newest.end() < cut) {
    co_return MakeError(ErrorCode::kCorruption,
                        "the log ends at address {} in {}, before the checkpoint's cut {}",
                        newest.end(), newest.data_file()->path(), cut);
  }
  co_return log;
}

}  // namespace pinkv
