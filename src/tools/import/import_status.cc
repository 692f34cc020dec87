#include "tools/import/import_status.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <utility>

namespace pinkv {
namespace {

// It includes the difference between the clocks of the importer and the reader.
constexpr int64_t kMaxProgressAgeMillis = 10'000;

void ParseFinishedSource(std::string_view text, ImportStatus& status) {
  const size_t index = text.rfind(' ');
  uint64_t digest = 0;
  if (index == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(index)), &digest))
    return;
  status.source = text.substr(0, index);
  status.write_digest = digest;
}

}  // namespace

std::string FormatFinishedSource(std::string_view url, uint64_t write_digest) {
  return fmt::format("{} {}", url, write_digest);
}

Result<ImportStatus> SummarizeImport(const FollowingStatus& status, UnixMillis now) {
  ImportStatus summary{.key_count = status.key_count};
  const std::optional<SourceSession> session = status.FindLatestSession();
  if (!session || session->kind != SourceKind::kImport) return summary;
  summary.source = session->source;
  const bool is_open = session->state == SessionState::kFollowing;
  if (!status.GetSlots(SessionState::kFinished).empty()) {
    summary.state = is_open ? ImportState::kFinishing : ImportState::kFinished;
    for (const SessionSlots& entry : status.sessions) {
      if (entry.session.number == session->number &&
          entry.session.state == SessionState::kFinished) {
        ParseFinishedSource(entry.session.source, summary);
      }
    }
    return summary;
  }
  if (!status.GetSlots(SessionState::kAborted).empty()) {
    summary.state = is_open ? ImportState::kAborting : ImportState::kAborted;
    return summary;
  }
  bool is_following = true;
  size_t slot_count = 0;
  for (const auto& [slot, encoded] : status.positions) {
    ASSIGN_OR_RETURN(ImportPosition position, DecodeImportPosition(encoded));
    if (!position.progress) continue;
    const ShardProgress& shard = summary.shards[slot] = std::move(*position.progress);
    is_following &=
        shard.phase == ImportPhase::kFollowing && DescribeShardProblem(shard, now).empty();
    slot_count += shard.slot_count;
  }
  summary.state =
      is_following && slot_count == kSlotCount ? ImportState::kFollowing : ImportState::kCopying;
  return summary;
}

std::string DescribeShardProblem(const ShardProgress& shard, UnixMillis now) {
  if (shard.has_failed) return "its importer has stopped: " + shard.error;
  if (const int64_t age = now - shard.update_time; age > kMaxProgressAgeMillis) {
    return fmt::format("no importer has reported for {} s", age / 1000);
  }
  return shard.error;
}

void ImportTotals::Add(const ShardProgress& shard) {
  slot_count += shard.slot_count;
  loaded_key_count += shard.loaded_key_count;
  total_key_count += shard.total_key_count;
  lag_bytes += shard.lag_bytes;
  lag_millis = std::max(lag_millis, shard.lag_millis);
  remaining_millis = std::max(remaining_millis, shard.remaining_millis);
  ++shard_counts[shard.phase];
}

std::string_view GetStateName(ImportState state) {
  constexpr std::array kNames = {"none",     "copying",  "following", "finishing",
                                 "finished", "aborting", "aborted"};
  return kNames.at(std::to_underlying(state));
}

std::string_view GetPhaseName(ImportPhase phase) {
  constexpr std::array kNames = {"waiting", "loading", "catching-up", "following"};
  return kNames.at(std::to_underlying(phase));
}

}  // namespace pinkv
