#include "streaming/changes/cursor.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/serialization.h"

namespace pinkv::changes {
namespace {

constexpr std::string_view kCursorPrefix = "c1.";

uint32_t ComputeCursorChecksum(std::string_view encoded) {
  return static_cast<uint32_t>(ComputeChecksum(encoded));
}

bool IsValid(const Cursor& cursor) {
  SlotSet slots;
  const auto add_slots = [&](const auto& element) {
    const bool is_new = !element.slots.empty() && (element.slots & slots).empty();
    slots = slots | element.slots;
    return is_new;
  };
  const auto has_object = [](const LogTrack& track) { return track.point.sequence > 0; };
  const auto has_cause = [](const Departure& departure) {
    return departure.cause <= ResetCause::kRecovery;
  };
  return std::ranges::all_of(cursor.tracks, add_slots) &&
         std::ranges::all_of(cursor.departures, add_slots) && !slots.empty() &&
         std::ranges::all_of(cursor.tracks, has_object) &&
         std::ranges::all_of(cursor.departures, has_cause);
}

}  // namespace

UnixMillis Cursor::GetTime() const {
  UnixMillis time = kMaxUnixMillis;
  for (const LogTrack& track : tracks) time = std::min(time, track.point.time);
  for (const Departure& departure : departures) time = std::min(time, departure.time);
  return time;
}

SlotSet Cursor::GetSlots() const {
  SlotSet slots;
  for (const LogTrack& track : tracks) slots = slots | track.slots;
  for (const Departure& departure : departures) slots = slots | departure.slots;
  return slots;
}

std::string FormatCursor(const Cursor& cursor) {
  std::string encoded = Encode(cursor);
  AppendFixed(encoded, ComputeCursorChecksum(encoded));
  return std::string(kCursorPrefix) + absl::WebSafeBase64Escape(encoded);
}

Result<Cursor> ParseCursor(std::string_view text) {
  std::string bytes;
  if (!text.starts_with(kCursorPrefix) ||
      !absl::WebSafeBase64Unescape(std::string(text.substr(kCursorPrefix.size())), &bytes) ||
      bytes.size() < sizeof(uint32_t)) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a cursor", text.substr(0, 40));
  }
  const std::string_view encoded(bytes.data(), bytes.size() - sizeof(uint32_t));
  if (LoadFixed<uint32_t>(encoded.end()) != ComputeCursorChecksum(encoded)) {
    return MakeError(ErrorCode::kInvalidArgument, "the cursor is truncated or damaged");
  }
  Result<Cursor> cursor = Decode<Cursor>(encoded);
  if (cursor && IsValid(*cursor)) return cursor;
  return MakeError(ErrorCode::kInvalidArgument, "the cursor has an unknown format");
}

Task<Result<LogTrack>> FindTrackAfter(archive::Archive& archive, const archive::RestorePlan& plan) {
  if (plan.pieces.empty()) co_return MakeError(ErrorCode::kInvalidArgument, "a backup has no log");
  const archive::LogPiece& piece = plan.pieces.back();
  const LogAddress begin = piece.begin.position.address;
  const auto is_reached = [&](const archive::LogPoint& end) {
    return end.time > plan.time && end.position.address > begin;
  };
  CO_ASSIGN_OR_RETURN(const uint64_t sequence,
                      co_await archive::SearchLog(archive, piece.shard, piece.begin.sequence,
                                                  piece.end.sequence, is_reached));
  const std::string name = archive::GetLogName(piece.shard, sequence);
  CO_ASSIGN_OR_RETURN(const archive::ObjectContent object, co_await archive.ReadObject(name));
  CO_ASSIGN_OR_RETURN(const auto header,
                      archive.DecodeSection<archive::LogHeader>(name, object.header));
  LogPosition position = header.begin.position;
  for (std::string_view batches = object.body; position.address < piece.end.position.address;) {
    const Result<Batch> batch = ReadVerifiedBatch(batches, position);
    if (!batch)
      co_return archive.DescribeFailure(name, {ErrorCode::kDataLoss, batch.error().message});
    if (batch->address >= begin && batch->logged_time > plan.time) break;
    position = batch->end;
  }
  co_return LogTrack{plan.slots, piece.shard, {sequence, position, plan.time}};
}

}  // namespace pinkv::changes
