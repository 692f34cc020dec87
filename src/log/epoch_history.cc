#include "log/epoch_history.h"

#include <algorithm>

namespace pinkv {

LogAddress FindCommonPrefix(const EpochHistory& first, const EpochHistory& second) {
  // The last shared epoch ends, in each log, where the next one starts.
  const auto [first_next, second_next] = std::ranges::mismatch(first.starts, second.starts);
  return std::min(first_next == first.starts.end() ? first.end : first_next->address,
                  second_next == second.starts.end() ? second.end : second_next->address);
}

EpochHistory TruncateHistory(EpochHistory history, LogAddress end) {
  std::erase_if(history.starts, [&](const EpochStart& start) { return start.address >= end; });
  history.end = std::min(history.end, end);
  return history;
}

}  // namespace pinkv
