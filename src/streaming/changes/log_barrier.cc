#include "streaming/changes/log_barrier.h"

#include <algorithm>

#include "runtime/async/combinators.h"
#include "storage/store/shard_change.h"
#include "streaming/archive/log_tracker.h"

namespace pinkv::changes {
namespace {

using archive::LogHeader;
using archive::LogPoint;

// The address up to which the primary knew the log to be in archive `archive_id`, if `batch` says.
Result<std::optional<LogAddress>> FindArchivedAddress(const Batch& batch, uint64_t archive_id) {
  if (!batch.has_control_record) return std::nullopt;
  ASSIGN_OR_RETURN(const ShardChange change, ReadShardChange(batch));
  ASSIGN_OR_RETURN(const std::optional<LogCursor> cursor,
                   FindCursorUpdate(change, archive::kCursorName));
  if (!cursor) return std::nullopt;
  ASSIGN_OR_RETURN(const auto state, Decode<archive::CursorState>(cursor->state));
  // Until the first upload, the address is that at which the archive was started.
  if (state.archive_id != archive_id || state.initial_state) return std::nullopt;
  return cursor->address;
}

bool HasRecoveryAfter(const LogHeader& header, uint64_t sequence) {
  return std::ranges::any_of(header.spans, [&](const archive::LogSpan& span) {
    return span.origin == archive::SpanOrigin::kRecovered && span.begin.sequence > sequence;
  });
}

}  // namespace

Task<Result<LogBarrier>> LogBarrier::Create(archive::Archive& archive) {
  LogBarrier barrier(archive);
  CO_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids,
                      co_await archive.ListNumbers(std::string(archive::kShardsDirectory)));
  const auto list_log = [&](size_t index) -> Task<Status> {
    const ShardId shard{static_cast<uint32_t>(ids[index])};
    CO_ASSIGN_OR_RETURN(const uint64_t sequence,
                        co_await FindLogSequence(archive, shard, archive::LogEnd::kNewest));
    barrier.shards_[shard] = {.listed_sequence = sequence};
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(archive.runtime(), ids.size(),
                                              archive::kSmallRequestConcurrency, list_log));
  CO_RETURN_IF_ERROR(co_await CheckArchiveIsPresent(archive));
  co_return barrier;
}

Task<Result<bool>> LogBarrier::IsPassedBy(Cursor cursor) {
  bool is_passed = cursor.departures.empty();
  const auto check_track = [&](size_t index) -> Task<Status> {
    const LogTrack& track = cursor.tracks[index];
    CO_ASSIGN_OR_RETURN(const auto point, co_await FindPoint(track.shard, track.point.sequence));
    is_passed &= point && point->position <= track.point.position;
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(archive_->runtime(), cursor.tracks.size(),
                                              archive::kSmallRequestConcurrency, check_track));
  co_return is_passed;
}

Task<Result<bool>> LogBarrier::IsPassedBy(std::map<ShardId, LogPosition> positions) {
  Cursor cursor;
  for (const auto& [shard, position] : positions) {
    cursor.tracks.push_back({.slots = {}, .shard = shard, .point = {.position = position}});
  }
  const auto find_newest_object = [&](size_t index) -> Task<Status> {
    LogTrack& track = cursor.tracks[index];
    if (shards_[track.shard].point) co_return {};
    CO_ASSIGN_OR_RETURN(track.point.sequence,
                        co_await FindLogSequence(*archive_, track.shard, archive::LogEnd::kNewest));
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(archive_->runtime(), cursor.tracks.size(),
                                              archive::kSmallRequestConcurrency,
                                              find_newest_object));
  co_return co_await IsPassedBy(std::move(cursor));
}

Task<Result<bool>> LogBarrier::IsPassedBy(archive::RestorePlan plan) {
  if (plan.pieces.empty()) co_return false;
  const archive::LogPiece& piece = plan.pieces.back();
  CO_ASSIGN_OR_RETURN(const auto point, co_await FindPoint(piece.shard, piece.end.sequence));
  if (!point) co_return false;
  // Within a piece the shard's time does not go back, and selects the batches of the plan.
  co_return point->position <= piece.begin.position ||
      (point->position <= piece.end.position && point->time <= plan.time);
}

Task<Result<std::optional<LogPoint>>> LogBarrier::FindPoint(ShardId shard, uint64_t sequence) {
  ShardBarrier& barrier = shards_[shard];
  // The successor of the listed object was sealed before its upload could be reported.
  if (barrier.point || sequence <= std::max(barrier.listed_sequence + 1, barrier.read_sequence)) {
    co_return barrier.point;
  }
  const std::string name = archive::GetLogName(shard, sequence);
  CO_ASSIGN_OR_RETURN(const archive::ObjectContent object, co_await archive_->ReadObject(name));
  CO_ASSIGN_OR_RETURN(const auto header, archive_->DecodeSection<LogHeader>(name, object.header));
  // The addresses before a recovery say nothing about those after it.
  if (HasRecoveryAfter(header, barrier.listed_sequence)) {
    barrier.listed_sequence = sequence;
    co_return std::nullopt;
  }
  LogAddress listed_end;
  if (barrier.listed_sequence > 0) {
    std::vector<Error> errors;
    CO_ASSIGN_OR_RETURN(const std::optional<LogHeader> listed,
                        co_await FindReadableLogHeader(*archive_, shard, barrier.listed_sequence,
                                                       sequence, errors));
    // Any later end is as safe.
    listed_end = (listed ? listed->end() : header.begin).position.address;
    if (!listed) barrier.listed_sequence = sequence - 1;
  }
  LogPoint point = header.begin;
  for (std::string_view batches = object.body; !batches.empty() && !barrier.point;) {
    CO_ASSIGN_OR_RETURN(const Batch batch, ReadVerifiedBatch(batches, point.position));
    point = {sequence, batch.end, batch.logged_time};
    CO_ASSIGN_OR_RETURN(const auto address,
                        FindArchivedAddress(batch, archive_->root().archive_id));
    if (address > listed_end) barrier.point = point;
  }
  barrier.read_sequence = sequence;
  co_return barrier.point;
}

Task<Status> CheckArchiveIsPresent(archive::Archive& archive) {
  CO_ASSIGN_OR_RETURN(const auto root,
                      co_await archive.FindObject(std::string(archive::kRootName)));
  if (root) co_return {};
  co_return MakeError(ErrorCode::kUnavailable, "{} holds no archive now; check that it is mounted",
                      archive.location().url);
}

}  // namespace pinkv::changes
