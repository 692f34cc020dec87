// The part of a LogFollower that reads one shard's log, for the tracks in it.
//
// Only the earliest track advances. It merges with each later one that it reaches.
#pragma once

#include <vector>

#include "streaming/changes/log_event.h"
#include "streaming/changes/log_prefetcher.h"

namespace pinkv::changes {

class ShardFollower {
 public:
  ShardFollower(PrefetchContext& context, ShardId shard)
      : archive_(context.archive), shard_(shard), prefetcher_(context, shard) {}

  void AddTrack(LogTrack track);
  void RemoveSlots(const SlotSet& slots);
  // The first one may have no slots.
  const std::vector<LogTrack>& tracks() const { return tracks_; }

  bool HasObject() const { return prefetcher_.FindFirstObject() != nullptr; }
  bool IsAtEnd() const { return prefetcher_.IsAtEnd(); }
  // Nullopt at the end of each object. Adds the slots that leave the shard to `departures`.
  Result<std::optional<LogEvent>> ReadNextEvent(std::vector<Departure>& departures);

 private:
  void RestartAtFirstTrack();
  Status MergeReachedTracks();
  Status SeekFirstTrack(const LogObject& object);
  // Returns an event if the object does not continue its predecessor.
  Result<std::optional<LogEvent>> EnterObject(const LogObject& object,
                                              std::vector<Departure>& departures);
  Status ApplyShardChange(const LogObject& object, const Batch& batch, LogEvent& event,
                          std::vector<Departure>& departures);
  std::unexpected<Error> MakeLogError(std::string message) const;

  archive::Archive& archive_;
  const ShardId shard_;
  std::vector<LogTrack> tracks_;  // In log order.
  // Of the prefetcher's first object, once the first track is in it.
  std::optional<std::string_view> unread_batches_;
  LogPrefetcher prefetcher_;
};

}  // namespace pinkv::changes
