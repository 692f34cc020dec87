#include "storage/log/log_recovery.h"

#include <algorithm>
#include <string>

#include "base/logging.h"
#include "storage/log/log_marker.h"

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

// Replaces the file of `segment` by a durable copy of its readable content. Both files are read
// again and compared first, so that a wrong read or write cannot replace intact bytes.
Task<Status> ReplaceByCopy(Runtime& runtime, const DataFile& segment, std::string copy_path) {
  static constexpr Duration kRetryDelay = 100ms;
  static constexpr Duration kRetryTimeout = 10s;
  const auto retry_step = [&](auto step) -> Task<Status> {
    const MonotonicTime deadline = runtime.Now() + kRetryTimeout;
    while (true) {
      const Status status = co_await step();
      if (status || runtime.Now() >= deadline) co_return status;
      co_await runtime.Sleep(kRetryDelay);
    }
  };
  FileSystem& file_system = runtime.file_system();
  std::unique_ptr<File> copy;
  const auto create_copy = [&]() -> Task<Status> {
    auto file = co_await file_system.OpenFile(copy_path, OpenMode::kCreateNew);
    if (!file) file = co_await file_system.OpenFile(copy_path, OpenMode::kExisting);
    CO_ASSIGN_OR_RETURN(copy, std::move(file));
    co_return co_await copy->Truncate(0);
  };
  const auto copy_extent = [&](uint64_t offset) -> Task<Status> {
    const uint64_t size = std::min(kMiB, segment.file().size() - offset);
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await segment.file().Read(offset, size));
    CO_RETURN_IF_ERROR(
        co_await copy->Write(offset, Buffer::CopyPadded(bytes.view()), WriteMode::kDurable));
    CO_ASSIGN_OR_RETURN(const Buffer original, co_await segment.file().Read(offset, size));
    CO_ASSIGN_OR_RETURN(const Buffer copied, co_await copy->Read(offset, size));
    if (original.view() == copied.view()) co_return {};
    co_return MakeError(ErrorCode::kIo, "{} differs from {} in the {} bytes at offset {}",
                        copy_path, segment.path(), size, offset);
  };
  CO_RETURN_IF_ERROR(co_await retry_step(create_copy));
  for (uint64_t offset = 0; offset < segment.file().size(); offset += kMiB) {
    CO_RETURN_IF_ERROR(co_await retry_step([&] { return copy_extent(offset); }));
  }
  co_return co_await retry_step([&] { return file_system.Rename(copy_path, segment.path()); });
}

// A write that failed, or was in flight when the process ended, may be readable without being
// durable. After a failed sync the next recovery's sync would succeed without storing it. The last
// write may also be an acknowledged one, which a repetition in place could tear.
// An unfinished copy therefore stays, and tells the next recovery that the sync proves nothing.
Task<Status> SyncLastWrite(FileRegistry& files, const DataFile& segment) {
  const std::string copy_path = files.directory() + "/log.tmp";
  const auto unfinished =
      co_await files.runtime().file_system().OpenFile(copy_path, OpenMode::kReadOnly);
  if (!unfinished && unfinished.error().code != ErrorCode::kNotFound) {
    co_return std::unexpected(unfinished.error());
  }
  const Status synced =
      unfinished ? MakeError(ErrorCode::kIo, "an earlier sync of {} failed", segment.path())
                 : co_await segment.file().Sync();
  if (synced) co_return {};
  // The next FileRegistry::Open makes the rename durable.
  if (const Status replaced = co_await ReplaceByCopy(files.runtime(), segment, copy_path);
      !replaced) {
    LogError("cannot replace {} by a durable copy: {}", segment.path(), replaced.error());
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
  if (log.segments.empty()) {
    CO_RETURN_IF_ERROR(co_await CheckLogIsUnstarted(files, log_id));
    co_return log;
  }

  LogSegment& newest = *log.segments.back();
  CO_RETURN_IF_ERROR(co_await SyncLastWrite(files, *newest.data_file()));
  CO_RETURN_IF_ERROR(co_await CheckChainEnds(log.segments, cut));

  std::string unverified;
  const auto verify_batches = [&](LogAddress address, std::string_view payload) -> Status {
    if (address < cut) payload.remove_prefix(std::min(cut - address, payload.size()));
    std::string_view input = unverified.append(payload);
    while (PeekBatchSize(input) <= input.size()) {
      ASSIGN_OR_RETURN(const Batch batch, ReadVerifiedBatch(input, log.end.position));
      AdvanceOrigin(log.end, batch.end);
      if (batch.has_control_record)
        log.control_batches.push_back({batch.end, std::string(batch.records)});
    }
    unverified.erase(0, unverified.size() - input.size());
    return {};
  };
  for (const LogSegmentRef& segment : log.segments) {
    if (segment->end() > cut) CO_RETURN_IF_ERROR(co_await segment->Scan(cut, verify_batches));
  }
  if (newest.end() < cut) {
    co_return MakeError(ErrorCode::kCorruption,
                        "the log ends at address {} in {}, before the checkpoint's cut {}",
                        newest.end(), newest.data_file()->path(), cut);
  }
  co_return log;
}

}  // namespace pinkv
