#include "streaming/archive/catalog.h"

#include <algorithm>

#include "runtime/async/combinators.h"

namespace pinkv::archive {
namespace {

constexpr size_t kConcurrentShardCount = 8;
constexpr size_t kMaxSkippedObjectCount = 4 * kSmallRequestConcurrency;

// Any other error says nothing about the object.
bool IsUnreadable(const Error& error) { return error.code == ErrorCode::kDataLoss; }

template <typename Header>
Task<Result<std::map<uint64_t, Header>>> LoadHeaders(Archive& archive, std::string directory,
                                                     std::vector<Error>& unreadable_objects) {
  CO_ASSIGN_OR_RETURN(const auto sequences, co_await archive.ListNumbers(directory));
  std::map<uint64_t, Header> headers;
  const auto load_header = [&](size_t index) -> Task<Status> {
    auto header = co_await archive.ReadHeader<Header>(directory + FormatNumber(sequences[index]));
    if (header) {
      headers[sequences[index]] = std::move(*header);
    } else if (IsUnreadable(header.error())) {
      unreadable_objects.push_back(header.error());
    } else {
      co_return std::unexpected(header.error());
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(archive.runtime(), sequences.size(),
                                              kSmallRequestConcurrency, load_header));
  co_return headers;
}

Task<Result<std::vector<LogSpan>>> LoadSpans(Archive& archive, ShardId shard,
                                             std::vector<Error>& unreadable_objects) {
  CO_ASSIGN_OR_RETURN(const uint64_t first,
                      co_await FindLogSequence(archive, shard, LogEnd::kOldest));
  if (first == 0) co_return std::vector<LogSpan>();
  CO_ASSIGN_OR_RETURN(const uint64_t last,
                      co_await FindLogSequence(archive, shard, LogEnd::kNewest));
  CO_ASSIGN_OR_RETURN(const auto oldest, co_await FindReadableLogHeader(archive, shard, first, last,
                                                                        unreadable_objects));
  CO_ASSIGN_OR_RETURN(
      auto newest, co_await FindReadableLogHeader(archive, shard, last, first, unreadable_objects));
  if (!oldest || !newest) co_return std::vector<LogSpan>();
  const LogPoint& begin = oldest->begin;
  std::vector<LogSpan>& spans = newest->spans;
  std::erase_if(spans, [&](const LogSpan& span) { return span.end.sequence < begin.sequence; });
  if (!spans.empty() && spans.front().begin.sequence < begin.sequence) {
    const LogSpan& span = spans.front();
    spans.front() = {.begin = begin,
                     .end = span.end,
                     .owned_slots = span.owned_slots,
                     .has_known_times = span.has_known_times};
  }
  co_return std::move(spans);
}

// One that is damaged is omitted, so that it cannot block every restore.
Task<Result<std::map<std::string, Deletions>>> LoadAnnouncements(Archive& archive) {
  const std::string directory(kDeletionsDirectory);
  CO_ASSIGN_OR_RETURN(const auto children, co_await archive.ListChildren(directory));
  std::map<std::string, Deletions> announcements;
  for (const std::string& child : children) {
    Result<Deletions> deletions = co_await archive.ReadHeader<Deletions>(directory + child);
    if (!deletions && IsUnreadable(deletions.error())) continue;
    CO_ASSIGN_OR_RETURN(announcements[directory + child], std::move(deletions));
  }
  co_return announcements;
}

}  // namespace

Task<Result<std::map<uint64_t, BackupHeader>>> LoadBackups(Archive& archive,
                                                           std::vector<Error>& unreadable_objects) {
  return LoadHeaders<BackupHeader>(archive, std::string(kBackupsDirectory), unreadable_objects);
}

Task<Result<Catalog>> LoadCatalog(Archive& archive) {
  Catalog catalog;
  std::vector<Error>& errors = catalog.unreadable_objects;
  // A pass whose announcement is gone has finished before the other listings.
  CO_ASSIGN_OR_RETURN(catalog.announcements, co_await LoadAnnouncements(archive));
  // The backups come first, so the catalog has every snapshot that they name.
  CO_ASSIGN_OR_RETURN(catalog.backups, co_await LoadBackups(archive, errors));
  for (const auto& [name, deletions] : catalog.announcements) {
    for (const uint64_t sequence : deletions.backups) {
      catalog.announced_backups.insert(catalog.backups.extract(sequence));
    }
  }
  CO_ASSIGN_OR_RETURN(const auto ids, co_await archive.ListNumbers(std::string(kShardsDirectory)));
  const auto load_shard = [&](size_t index) -> Task<Status> {
    const ShardId id{static_cast<uint32_t>(ids[index])};
    ShardCatalog& shard = catalog.shards[id];
    CO_ASSIGN_OR_RETURN(shard.snapshots, co_await LoadHeaders<SnapshotHeader>(
                                             archive, GetSnapshotDirectory(id), errors));
    CO_ASSIGN_OR_RETURN(shard.spans, co_await LoadSpans(archive, id, errors));
    co_return {};
  };
  CO_RETURN_IF_ERROR(
      co_await RunConcurrently(archive.runtime(), ids.size(), kConcurrentShardCount, load_shard));
  co_return catalog;
}

uint64_t FindNextSnapshotSequence(const std::map<uint64_t, BackupHeader>& backups, ShardId shard,
                                  uint64_t newest_sequence) {
  for (const auto& [sequence, backup] : backups) {
    for (const BackupPartReference& part : backup.parts) {
      if (part.shard == shard) newest_sequence = std::max(newest_sequence, part.snapshot);
    }
  }
  return newest_sequence + 1;
}

Task<Result<LogHeader>> ReadLogHeader(Archive& archive, ShardId shard, uint64_t sequence) {
  const std::string name = GetLogName(shard, sequence);
  Result<LogHeader> header = co_await archive.ReadHeader<LogHeader>(name);
  if (!header || !header->spans.empty()) co_return header;
  co_return archive.DescribeFailure(name, {ErrorCode::kDataLoss, "it has no span"});
}

Task<Result<uint64_t>> FindLogSequence(Archive& archive, ShardId shard, LogEnd end) {
  CO_ASSIGN_OR_RETURN(auto indexes, co_await archive.ListNumbers(GetLogDirectory(shard)));
  if (end == LogEnd::kNewest) std::ranges::reverse(indexes);
  for (const uint64_t index : indexes) {
    CO_ASSIGN_OR_RETURN(const auto sequences,
                        co_await archive.ListNumbers(GetLogSubdirectory(shard, index)));
    if (!sequences.empty()) co_return end == LogEnd::kNewest ? sequences.back() : sequences.front();
  }
  co_return 0;
}

Task<Result<std::optional<LogHeader>>> FindReadableLogHeader(
    Archive& archive, ShardId shard, uint64_t from, uint64_t to,
    std::vector<Error>& unreadable_objects) {
  for (size_t count = 0; count < kMaxSkippedObjectCount; ++count) {
    const uint64_t sequence = from <= to ? from + count : from - count;
    Result<LogHeader> header = co_await ReadLogHeader(archive, shard, sequence);
    if (header || !IsUnreadable(header.error())) co_return header;
    unreadable_objects.push_back(header.error());
    if (sequence == to) break;
  }
  co_return std::nullopt;
}

Task<Result<uint64_t>> SearchLog(Archive& archive, ShardId shard, uint64_t first, uint64_t last,
                                 std::function<bool(const LogPoint&)> is_reached) {
  while (first < last) {
    // An object that the caller does not need may be damaged, or retention may have deleted it.
    std::vector<Error> errors;
    const uint64_t middle = first + (last - first) / 2;
    CO_ASSIGN_OR_RETURN(auto header,
                        co_await FindReadableLogHeader(archive, shard, middle, last, errors));
    if (!header) {
      CO_ASSIGN_OR_RETURN(const uint64_t oldest,
                          co_await FindLogSequence(archive, shard, LogEnd::kOldest));
      if (middle < oldest && oldest <= last) {
        CO_ASSIGN_OR_RETURN(header,
                            co_await FindReadableLogHeader(archive, shard, oldest, last, errors));
      }
    }
    if (header && !is_reached(header->end())) {
      first = std::clamp(header->begin.sequence + 1, middle + 1, last);
    } else if (header && !errors.empty() && !is_reached(header->begin)) {
      co_return header->begin.sequence;
    } else {
      last = middle;
    }
  }
  co_return first;
}

}  // namespace pinkv::archive
