// Which epoch wrote each part of a log. Two logs agree wherever their histories do.
#pragma once

#include <vector>

#include "base/identifiers.h"

namespace pinkv {

struct EpochStart {
  Epoch epoch;
  LogAddress address;  // Of the epoch's first batch.

  bool operator==(const EpochStart&) const = default;
};

// Covers the log, and the last epochs of its truncated head. Both fields of `starts` increase.
struct EpochHistory {
  // Above 0 if the history is pruned.
  LogAddress GetFirstAddress() const {
    return starts.empty() ? LogAddress{} : starts.front().address;
  }

  std::vector<EpochStart> starts;
  LogAddress end;

  bool operator==(const EpochHistory&) const = default;
};

// The end of the longest common prefix of two logs. It is a batch boundary in both. Returns 0 if
// that prefix does not reach beyond the first address of both histories.
LogAddress FindCommonPrefix(const EpochHistory& first, const EpochHistory& second);
// The history of the log's prefix that ends at `end`.
EpochHistory TruncateHistory(EpochHistory history, LogAddress end);
// Removes the oldest epochs that start before `first_address`, the first one that the log has.
void PruneHistory(EpochHistory& history, LogAddress first_address);

}  // namespace pinkv
