// Looks up a batch of names in one collection.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "commands/collection.h"
#include "commands/command.h"

namespace pinkv {

// For each name, its score (0 in a set), or nullopt if it is absent.
using MatchedScores = std::vector<std::optional<double>>;

// `batch` has distinct names. If they are in storage order and dense in `collection`, one scan
// finds them all.
Task<Result<MatchedScores>> FindScores(CommandContext& context, Collection& collection,
                                       const std::deque<CollectionMember>& batch);

}  // namespace pinkv
