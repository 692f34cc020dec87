// What an archive holds, from a few listings and headers per shard.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "streaming/archive/archive.h"

namespace pinkv::archive {

struct ShardCatalog {
  std::map<uint64_t, SnapshotHeader> snapshots;  // By sequence number.
  std::vector<LogSpan> spans;                    // From the oldest log object that exists.
};

// What one pass of retention deletes. It is announced first, under kDeletionsDirectory.
struct Deletions {
  UnixMillis min_log_time = INT64_MIN;  // Log and snapshots from before this time.
  std::vector<uint64_t> backups{};
};

inline constexpr std::string_view kDeletionsDirectory = "deletions/";

struct Catalog {
  std::map<ShardId, ShardCatalog> shards;
  std::map<uint64_t, BackupHeader> backups;
  // About the objects that it omits because they are damaged, or were deleted during the load.
  std::vector<Error> unreadable_objects;
  // Of running and interrupted passes, by name. No new reader may rely on what they delete.
  std::map<std::string, Deletions> announcements{};
  std::map<uint64_t, BackupHeader> announced_backups{};  // `backups` omits them.
};

Task<Result<Catalog>> LoadCatalog(Archive& archive);
// Catalog::backups alone.
Task<Result<std::map<uint64_t, BackupHeader>>> LoadBackups(Archive& archive,
                                                           std::vector<Error>& unreadable_objects);

// The number after the shard's newest snapshot. It also skips those that `backups` name, because a
// snapshot that an operator has deleted must stay missing.
uint64_t FindNextSnapshotSequence(const std::map<uint64_t, BackupHeader>& backups, ShardId shard,
                                  uint64_t newest_sequence);

// Fails with kDataLoss if the header has no span.
Task<Result<LogHeader>> ReadLogHeader(Archive& archive, ShardId shard, uint64_t sequence);

enum class LogEnd { kOldest, kNewest };

// The sequence number of the shard's oldest or newest log object, or 0 if it has none.
Task<Result<uint64_t>> FindLogSequence(Archive& archive, ShardId shard, LogEnd end);

// The first readable header from object `from` to object `to`, in either direction, or nullopt if
// the first few are unreadable. Adds the errors to `unreadable_objects`.
Task<Result<std::optional<LogHeader>>> FindReadableLogHeader(
    Archive& archive, ShardId shard, uint64_t from, uint64_t to,
    std::vector<Error>& unreadable_objects);

// The first of the objects `first` to `last` whose end satisfies `is_reached`, or `last`. Once an
// end does, all later ones must.
Task<Result<uint64_t>> SearchLog(Archive& archive, ShardId shard, uint64_t first, uint64_t last,
                                 std::function<bool(const LogPoint&)> is_reached);

}  // namespace pinkv::archive
