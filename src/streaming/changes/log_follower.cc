#include "streaming/changes/log_follower.h"

#include <algorithm>

namespace pinkv::changes {
namespace {

constexpr Duration kTargetPollInterval = 250ms;
// Reading every shard's newest header takes three requests per shard.
constexpr Duration kFullSearchInterval = 5s;

}  // namespace

LogFollower::LogFollower(archive::Archive& archive, Extent extent)
    : context_{archive, extent == Extent::kEndless} {}

void LogFollower::AddTrack(LogTrack track) {
  const ShardId shard = track.shard;
  shards_.try_emplace(shard, context_, shard).first->second.AddTrack(std::move(track));
}

void LogFollower::AddCursor(Cursor cursor) {
  for (LogTrack& track : cursor.tracks) AddTrack(std::move(track));
  for (Departure& departure : cursor.departures) AddDeparture(std::move(departure));
}

void LogFollower::RemoveSlots(const SlotSet& slots) {
  for (auto& [shard, follower] : shards_) follower.RemoveSlots(slots);
  for (PendingDeparture& pending : departures_)
    pending.departure.slots = pending.departure.slots - slots;
  departures_.remove_if(
      [](const PendingDeparture& pending) { return pending.departure.slots.empty(); });
}

Result<std::optional<LogEvent>> LogFollower::ReadNextEvent() {
  if (std::optional<LogEvent> event = TakeArrivals()) return event;
  // The shards take turns, with one object each.
  auto entry = shards_.lower_bound(current_shard_);
  for (size_t idle_count = 0; idle_count < shards_.size(); ++entry) {
    if (entry == shards_.end()) entry = shards_.begin();
    current_shard_ = entry->first;
    idle_count = entry->second.HasObject() ? 0 : idle_count + 1;
    std::vector<Departure> departures;
    Result<std::optional<LogEvent>> event = entry->second.ReadNextEvent(departures);
    for (Departure& departure : departures) AddDeparture(std::move(departure));
    if (!event || *event) return event;
  }
  if (context_.failure) return std::unexpected(*context_.failure);
  return std::nullopt;
}

bool LogFollower::HasWork() const {
  const auto has_arrival = [](const PendingDeparture& pending) {
    return !pending.arrivals.empty();
  };
  return context_.failure || std::ranges::any_of(departures_, has_arrival) ||
         std::ranges::any_of(shards_, [](const auto& entry) { return entry.second.HasObject(); });
}

bool LogFollower::IsAtEnd() const {
  return std::ranges::all_of(shards_, [](const auto& entry) { return entry.second.IsAtEnd(); }) &&
         std::ranges::all_of(departures_, [](const PendingDeparture& pending) {
           return pending.has_searched && pending.arrivals.empty();
         });
}

Cursor LogFollower::GetCursor() const {
  Cursor cursor{.archive_id = context_.archive.root().archive_id};
  for (const auto& [shard, follower] : shards_) {
    for (const LogTrack& track : follower.tracks()) {
      if (!track.slots.empty()) cursor.tracks.push_back(track);
    }
  }
  for (const PendingDeparture& pending : departures_)
    cursor.departures.push_back(pending.departure);
  return cursor;
}

void LogFollower::AddDeparture(Departure departure) {
  StartSearch(departures_.emplace_back(std::move(departure)));
}

void LogFollower::StartSearch(PendingDeparture& pending) {
  pending.has_searched = false;
  pending.search = std::make_unique<TaskScope>(context_.archive.runtime());
  pending.search->Spawn(SearchArrivals(pending));
}

Task<> LogFollower::SearchArrivals(PendingDeparture& pending) {
  Runtime& runtime = context_.archive.runtime();
  MonotonicTime full_search_time =
      runtime.Now() + (pending.departure.target ? kFullSearchInterval : 0s);
  for (bool is_first = true;; is_first = false) {
    const bool is_full = context_.is_endless ? runtime.Now() >= full_search_time : !is_first;
    Result<std::vector<Arrival>> arrivals =
        co_await FindArrivals(context_.archive, pending.departure, is_full);
    if (!arrivals && !context_.HandleFailure(arrivals.error())) co_return;
    if (is_full) full_search_time = runtime.Now() + kFullSearchInterval;
    pending.arrivals = std::move(arrivals).value_or(std::vector<Arrival>());
    pending.has_searched = context_.is_endless || is_full;
    context_.changed.NotifyAll();
    if (!pending.arrivals.empty() || (is_full && !context_.is_endless)) co_return;
    if (context_.is_endless) co_await runtime.Sleep(kTargetPollInterval);
  }
}

std::optional<LogEvent> LogFollower::TakeArrivals() {
  for (auto pending = departures_.begin(); pending != departures_.end();) {
    if (pending->arrivals.empty()) {
      ++pending;
      continue;
    }
    Arrival arrival = std::move(pending->arrivals.back());
    pending->arrivals.pop_back();
    const UnixMillis departure_time = pending->departure.time;
    SlotSet& slots = pending->departure.slots;
    // RemoveSlots may have taken some since the search.
    arrived_slots_ = arrival.track.slots = arrival.track.slots & slots;
    slots = slots - arrived_slots_;
    if (slots.empty()) {
      pending = departures_.erase(pending);
    } else if (pending->arrivals.empty()) {
      StartSearch(*pending);
    }
    if (arrived_slots_.empty()) continue;
    context_.archive.runtime().ReachProbe(arrival.reset ? "changes.arrival_with_reset"
                                                        : "changes.handoff_followed");
    AddTrack(arrival.track);
    LogEvent event{.shard = arrival.track.shard,
                   .end = arrival.track.point,
                   .slots = &arrived_slots_,
                   .is_activation = !arrival.reset};
    if (arrival.reset) event.reset = {arrived_slots_, *arrival.reset};
    if (event.is_activation && departure_time > event.end.time) {
      event.expired = {arrived_slots_, departure_time};
    }
    return event;
  }
  return std::nullopt;
}

}  // namespace pinkv::changes
