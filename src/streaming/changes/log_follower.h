// Reads the archived log of some slots as it grows, from shard to shard.
//
// Invariants:
//   - Each slot gets every batch of its owner once and in order, and a migration's target only from
//     the activation on. Anything else that changes its keys is an event too.
//   - A log object that is not there yet is awaited, and never skipped.
#pragma once

#include <list>
#include <map>
#include <optional>

#include "streaming/changes/departure_search.h"
#include "streaming/changes/shard_follower.h"

namespace pinkv::changes {

class LogFollower {
 public:
  enum class Extent {
    kCurrentEnd,  // Of each shard's log, when the follower first reads it.
    kEndless
  };

  LogFollower(archive::Archive& archive, Extent extent);

  // The slots must be new to the follower. Tracks of one shard merge as they meet. These three
  // invalidate the last event.
  void AddTrack(LogTrack track);
  void AddCursor(Cursor cursor);
  void RemoveSlots(const SlotSet& slots);

  // Nullopt if nothing has been downloaded. The event is valid until the next call. Fails with
  // kDataLoss if an object is damaged or deleted. An unreachable store is retried without limit,
  // unless the extent is kCurrentEnd.
  Result<std::optional<LogEvent>> ReadNextEvent();
  // If false, ReadNextEvent has nothing before the next notification.
  bool HasWork() const;
  // Notified when ReadNextEvent or IsAtEnd may have another result.
  Notifier& changed() { return context_.changed; }
  // True if every shard's last poll has found nothing, and all events are read. Slots may still
  // await the log of a migration's target.
  bool IsAtEnd() const;
  // After the last event.
  Cursor GetCursor() const;

 private:
  struct PendingDeparture {
    Departure departure;
    std::vector<Arrival> arrivals{};
    bool has_searched = false;
    std::unique_ptr<TaskScope> search{};
  };

  void AddDeparture(Departure departure);
  void StartSearch(PendingDeparture& pending);
  Task<> SearchArrivals(PendingDeparture& pending);
  // Turns the next found arrival into a track, and returns its event.
  std::optional<LogEvent> TakeArrivals();

  PrefetchContext context_;
  std::map<ShardId, ShardFollower> shards_;
  ShardId current_shard_;
  std::list<PendingDeparture> departures_;
  SlotSet arrived_slots_;  // Of the last event.
};

}  // namespace pinkv::changes
