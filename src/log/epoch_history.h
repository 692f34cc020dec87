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

// Covers the log from address 0, including its truncated head. Both fields of `starts` increase.
struct EpochHistory {
  std::vector<EpochStart> starts;
  LogAddress end;

  bool operator==(const EpochHistory&) const = default;
};

// The end of the longest common prefix of two logs. It is a batch boundary in both.
LogAddress FindCommonPrefix(const EpochHistory& first, const EpochHistory& second);
// The history of the log's prefix that ends at `end`.
EpochHistory TruncateHistory(EpochHistory history, LogAddress end);

}  // namespace pinkv
