// Begins, reports and ends a session in which all slots of a cluster follow an outside source.
//
// Each slot changes atomically, and the shards one by one. An interrupted call is completed by its
// repetition. All calls retry through failovers and migrations.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "server/following/messages.h"
#include "tools/backup/cluster_access.h"

namespace pinkv {

struct FollowingStatus {
  // The session with the highest number. Its state is kFollowing while any of its slots follows.
  std::optional<SourceSession> FindLatestSession() const;
  // The slots on which that session is in `state`.
  SlotSet GetSlots(SessionState state) const;

  std::vector<SessionSlots> sessions;
  std::map<SlotId, std::string> positions;  // Without the empty ones.
  std::map<SlotId, uint64_t> sequences;     // Without those that are 0.
  uint64_t key_count = 0;                   // Includes expired keys that are still stored.
  SlotSet slots_without_position;
  std::vector<following::StandbyProgress> standbys;
};

// Includes everything that was committed before the call. Without `has_positions` it omits the
// positions and the sequences.
Task<Result<FollowingStatus>> FetchFollowingStatus(const ClusterAccess& cluster,
                                                   SlotSet slots = SlotSet::All(),
                                                   bool has_positions = true);

// Closes every slot to clients' writes. Fails with kInvalidArgument if the cluster has keys or is
// below format level 5. It joins a running session of `kind`, which keeps its own `source`.
// With `replaces_keys` the cluster may have keys, and may be retired.
Task<Status> BeginFollowing(const ClusterAccess& cluster, SourceKind kind, std::string source,
                            bool replaces_keys = false);
// Opens the slots with the data that they have, and fails their writers with kAborted. `source`
// replaces that of their session.
Task<Status> FinishFollowing(const ClusterAccess& cluster, SourceKind kind,
                             std::optional<std::string> source = std::nullopt);
// The same, but it deletes their keys. Fails with kInvalidArgument once a slot has finished.
Task<Status> AbortFollowing(const ClusterAccess& cluster, SourceKind kind);

}  // namespace pinkv
