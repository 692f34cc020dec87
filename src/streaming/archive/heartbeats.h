// Small objects by which a shard whose log does not advance shows that it is running. The store
// shows no upload before its end, so a backlog on a slow link would look like a lost source.
//
// A heartbeat is deleted only after a later one of its shard has been created.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "streaming/archive/archive.h"

namespace pinkv::archive {

// Creates a heartbeat per second while `is_log_delayed`. It opens the store for itself, so it
// shares no connection and no error state with the uploads. Never returns.
Task<> WriteHeartbeats(Runtime& runtime, ObjectStoreFactory open_store, ObjectLocation location,
                       uint64_t archive_id, ShardId shard, std::function<bool()> is_log_delayed);

// The sorted names of the heartbeats of all shards.
Task<Result<std::vector<std::string>>> ListHeartbeats(Archive& archive);

// Whether `shard` has created a heartbeat between two results of ListHeartbeats.
bool HasNewHeartbeat(const std::vector<std::string>& earlier, const std::vector<std::string>& later,
                     ShardId shard);

}  // namespace pinkv::archive
