#include "streaming/changes/shard_follower.h"

#include <algorithm>

#include "cluster/migration/migration_state.h"
#include "streaming/archive/log_tracker.h"

namespace pinkv::changes {
namespace {

using archive::LogSpan;
using archive::SpanOrigin;

// Addresses alone are not in order, because a recovery reuses them.
std::pair<uint64_t, LogAddress> GetOrder(const LogTrack& track) {
  return {track.point.sequence, track.point.position.address};
}

void AddReset(LogEvent& event, const SlotSet& slots, ResetCause cause) {
  if (slots.empty()) return;
  if (!event.reset) event.reset = {.cause = cause};
  event.reset->slots = event.reset->slots | slots;
}

Result<HandoffTarget> FindHandoffTarget(const ShardChange& change, ImportId id) {
  ASSIGN_OR_RETURN(const MigrationState state,
                   DecodeMigrationState(change.migration_state.value_or("")));
  if (const Handoff* handoff = state.FindHandoff(id)) return HandoffTarget{id, handoff->target};
  return MakeError(ErrorCode::kDataLoss, "the log lacks handoff {}", id);
}

}  // namespace

void ShardFollower::AddTrack(LogTrack track) {
  const auto next = std::ranges::upper_bound(tracks_, GetOrder(track), {}, GetOrder);
  if (next != tracks_.begin() && GetOrder(next[-1]) == GetOrder(track) &&
      next[-1].point.position == track.point.position) {
    next[-1].slots = next[-1].slots | track.slots;
    return;
  }
  const bool is_first = next == tracks_.begin();
  tracks_.insert(next, std::move(track));
  if (is_first) RestartAtFirstTrack();
}

void ShardFollower::RemoveSlots(const SlotSet& slots) {
  if (tracks_.empty()) return;
  for (LogTrack& track : tracks_) track.slots = track.slots - slots;
  const bool loses_first_track = tracks_[0].slots.empty();
  std::erase_if(tracks_, [](const LogTrack& track) { return track.slots.empty(); });
  if (loses_first_track) RestartAtFirstTrack();
}

void ShardFollower::RestartAtFirstTrack() {
  unread_batches_.reset();
  tracks_.empty() ? prefetcher_.Stop() : prefetcher_.Start(tracks_[0].point.sequence);
}

Result<std::optional<LogEvent>> ShardFollower::ReadNextEvent(std::vector<Departure>& departures) {
  if (!tracks_.empty() && tracks_[0].slots.empty()) RemoveSlots({});
  const LogObject* object = prefetcher_.FindFirstObject();
  if (object == nullptr) return std::nullopt;
  if (!unread_batches_ && object->sequence == tracks_[0].point.sequence) {
    RETURN_IF_ERROR(SeekFirstTrack(*object));
  } else if (!unread_batches_) {
    if (auto event = EnterObject(*object, departures); !event || *event) return event;
  }
  RETURN_IF_ERROR(MergeReachedTracks());
  std::string_view& batches = unread_batches_.value();
  if (batches.empty()) {
    unread_batches_.reset();
    prefetcher_.DropFirstObject();
    return std::nullopt;
  }
  LogTrack& track = tracks_[0];
  const Result<Batch> batch = ReadVerifiedBatch(batches, track.point.position);
  if (!batch) return MakeLogError(batch.error().message);
  track.point.position = batch->end;
  track.point.time = std::max(track.point.time, batch->logged_time);
  LogEvent event{.shard = shard_, .slots = &track.slots};
  if (batch->has_control_record) {
    RETURN_IF_ERROR(ApplyShardChange(*object, *batch, event, departures));
  } else {
    event.records = batch->records;
  }
  event.end = track.point;
  return event;
}

Status ShardFollower::MergeReachedTracks() {
  while (tracks_.size() > 1 && GetOrder(tracks_[1]) <= GetOrder(tracks_[0])) {
    if (tracks_[1].point.position != tracks_[0].point.position) {
      return MakeLogError(fmt::format("it has no batch that ends at the cursor's address {}",
                                      tracks_[1].point.position.address));
    }
    tracks_[0].slots = tracks_[0].slots | tracks_[1].slots;
    tracks_.erase(tracks_.begin() + 1);
  }
  return {};
}

Status ShardFollower::SeekFirstTrack(const LogObject& object) {
  const LogPosition& expected = tracks_[0].point.position;
  LogPosition position = object.header.begin.position;
  std::string_view batches = object.batches;
  while (position.address < expected.address && !batches.empty()) {
    const Result<Batch> batch = ReadBatch(batches);
    if (!batch) return MakeLogError(batch.error().message);
    position = batch->end;
  }
  if (position != expected) {
    return MakeLogError(
        fmt::format("it has no batch that ends at the cursor's address {}", expected.address));
  }
  unread_batches_ = batches;
  return {};
}

Result<std::optional<LogEvent>> ShardFollower::EnterObject(const LogObject& object,
                                                           std::vector<Departure>& departures) {
  LogTrack& track = tracks_[0];
  track.point.sequence = object.sequence;
  unread_batches_ = object.batches;
  const auto span = std::ranges::find_if(object.header.spans, [&](const LogSpan& candidate) {
    return candidate.origin != SpanOrigin::kContinued &&
           candidate.begin.sequence == object.sequence;
  });
  if (span == object.header.spans.end()) {
    if (object.header.begin.position == track.point.position) return std::nullopt;
    return MakeLogError("it does not begin where its predecessor ends");
  }
  const ResetCause cause =
      span->origin == SpanOrigin::kRecovered ? ResetCause::kRecovery : ResetCause::kGap;
  track.point = span->begin;
  LogEvent event{.shard = shard_, .end = track.point, .slots = &track.slots};
  AddReset(event, track.slots, cause);
  if (SlotSet slots = track.slots - span->owned_slots; !slots.empty()) {
    departures.push_back({.slots = std::move(slots), .time = track.point.time, .cause = cause});
  }
  track.slots = track.slots & span->owned_slots;
  return event;
}

Status ShardFollower::ApplyShardChange(const LogObject& object, const Batch& batch, LogEvent& event,
                                       std::vector<Departure>& departures) {
  const Result<ShardChange> change = ReadShardChange(batch);
  if (!change) return MakeLogError(change.error().message);
  LogTrack& track = tracks_[0];
  if (change->expiry && change->expiry->resets_time) {
    track.point.time = batch.logged_time;
    for (const ExpiryWatermark& floor : change->expiry->state.floors) {
      if (floor.generation != change->expiry->state.generation) continue;
      event.expired = {track.slots & floor.slots, floor.time};
    }
  }
  if (change->owned_slots) {
    SlotSet slots = track.slots - *change->owned_slots;
    track.slots = track.slots - slots;
    const auto span = std::ranges::find_if(object.header.spans, [&](const LogSpan& candidate) {
      return candidate.handoff && candidate.begin.position == batch.end;
    });
    if (!slots.empty() && span != object.header.spans.end()) {
      ASSIGN_OR_RETURN(const HandoffTarget target,
                       FindHandoffTarget(*change, span->handoff.value().id));
      departures.push_back({std::move(slots), track.point.time, target});
    } else if (!slots.empty()) {
      AddReset(event, slots, ResetCause::kRecovery);
      departures.push_back({std::move(slots), track.point.time, {}, ResetCause::kRecovery});
    }
  }
  AddReset(event, track.slots & change->imported_slots, ResetCause::kRestore);
  if (change->loss) AddReset(event, track.slots & change->loss->lost_slots, ResetCause::kRecovery);
  if (change->source && change->source->session.kind == SourceKind::kRetired &&
      change->source->session.state == SessionState::kFollowing) {
    event.retired_slots = track.slots & change->source->slots;
  }
  if (const auto cursor = FindCursorUpdate(*change, archive::kCursorName); cursor && *cursor) {
    const auto state = Decode<archive::CursorState>((*cursor)->state);
    if (state && state->retired_slots) event.retired_slots = track.slots & *state->retired_slots;
  }
  if (change->source)
    event.session = {track.slots & change->source->slots, change->source->session};
  if (!change->dropped_slots.empty()) {
    event.flushed_slots = track.slots & (change->dropped_slots - change->imported_slots);
  }
  return {};
}

std::unexpected<Error> ShardFollower::MakeLogError(std::string message) const {
  return archive_.DescribeFailure(archive::GetLogName(shard_, tracks_[0].point.sequence),
                                  {ErrorCode::kDataLoss, std::move(message)});
}

}  // namespace pinkv::changes
