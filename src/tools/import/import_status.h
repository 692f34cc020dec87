// The state of a cluster's import, from the progress that its importers have stored.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "tools/import/shard_progress.h"
#include "tools/ingest/following.h"

namespace pinkv {

enum class ImportState { kNone, kCopying, kFollowing, kFinishing, kFinished, kAborting, kAborted };

struct ImportStatus {
  ImportState state = ImportState::kNone;
  std::string source;
  // Once a slot has finished: of the source's WriteStatistics, when the data was compared.
  std::optional<uint64_t> write_digest;
  uint64_t key_count = 0;                  // In pinkv.
  std::map<SlotId, ShardProgress> shards;  // By their lowest slots.
};

// The `source` of a finished session, from which SummarizeImport reads both back.
std::string FormatFinishedSource(std::string_view url, uint64_t write_digest);

// The import follows while every slot belongs to a shard that does, and has a running importer.
Result<ImportStatus> SummarizeImport(const FollowingStatus& status, UnixMillis now);

// Empty if the importer of `shard` is running and has no error.
std::string DescribeShardProblem(const ShardProgress& shard, UnixMillis now);

// Of several shards. The lag in time and the remaining time are the highest.
struct ImportTotals {
  void Add(const ShardProgress& shard);

  uint64_t slot_count = 0;
  uint64_t loaded_key_count = 0;
  uint64_t total_key_count = 0;  // Without the shards that wait.
  uint64_t lag_bytes = 0;
  uint64_t lag_millis = 0;
  std::optional<uint64_t> remaining_millis;
  std::map<ImportPhase, size_t> shard_counts;
};

std::string_view GetStateName(ImportState state);
std::string_view GetPhaseName(ImportPhase phase);

}  // namespace pinkv
