// Finds the log in which slots continue after they have left a shard.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "streaming/changes/cursor.h"

namespace pinkv::changes {

struct Arrival {
  LogTrack track;
  std::optional<ResetCause> reset;  // Nullopt at the activation of the departure's handoff.
};

using SpansByShard = std::map<ShardId, std::vector<archive::LogSpan>>;

// The arrivals that `spans` prove, which may be of only some slots of `departure`, or of none.
// Without an activation, that is where their present owner got them. Pure.
std::vector<Arrival> SelectArrivals(const Departure& departure, const SpansByShard& spans);

// The same from the newest headers: that of the handoff's target, or those of all shards.
Task<Result<std::vector<Arrival>>> FindArrivals(archive::Archive& archive, Departure departure,
                                                bool reads_all_shards);

}  // namespace pinkv::changes
