// What the `pinkv standby` commands do, apart from promotion.h. They run outside the cluster, and
// can be repeated.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "node/standby/standby_formats.h"
#include "tools/ingest/following.h"

namespace pinkv::standby {

struct StandbyStatus {
  enum class State : uint8_t { kNone, kLoading, kFollowing, kPromoted, kRetired };

  State state = State::kNone;
  StandbySource source{};  // Only the URL if the cluster is retired.

  // ---- While it is loading or following

  SlotSet unloaded_slots{};
  SlotSet outdated_slots{};    // They serve their old data until they are loaded again.
  SlotSet unloadable_slots{};  // Their last load has failed for a lasting cause.
  SlotSet retired_slots{};     // They have the last write of a source that has seen the promotion.
  SlotSet unreported_slots{};  // Their primary has just started, or cannot open the archive.
  std::optional<UnixMillis> source_time{};  // Every loaded slot has the writes until then.
  std::vector<std::string> delays{};        // One for each cause.
  bool is_partly_promoted = false;
  bool is_loading = false;
  bool awaits_handoff = false;
  std::map<ShardId, LogPosition> log_positions{};  // The lowest in each of the source's shards.
  std::map<SlotId, StandbyPosition> positions{};   // The stored ones. Only with `has_positions`.
};

Task<Result<StandbyStatus>> FetchStandbyStatus(const ClusterAccess& cluster,
                                               bool has_positions = false);

// Fails unless `source` is another cluster's continuous archive with a restorable time, and the
// cluster can become its standby.
Task<Status> CheckStandbySource(const ClusterAccess& cluster, archive::Archive& source);
// With `replaces_keys` the cluster need not be empty, and may be retired.
Task<Status> StartStandby(const ClusterAccess& cluster, archive::Archive& source,
                          bool replaces_keys);

// Opens the slots with the data that they have, and does not use the archive. Fails if a slot was
// never loaded.
Task<Result<StandbyStatus>> DetachStandby(const ClusterAccess& cluster);

}  // namespace pinkv::standby
