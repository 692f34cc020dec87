#include "storage/log/epoch_history.h"

#include <algorithm>

namespace pinkv {

// A copy that has missed more epochs than this, and their log, needs a full sync anyway.
constexpr ptrdiff_t kRetainedEpochCount = 32;

LogAddress FindCommonPrefix(const EpochHistory& first, const EpochHistory& second) {
  const LogAddress begin = std::max(first.GetFirstAddress(), second.GetFirstAddress());
  const auto first_begin = std::ranges::lower_bound(first.starts, begin, {}, &EpochStart::address);
  const auto second_begin =
      std::ranges::lower_bound(second.starts, begin, {}, &EpochStart::address);
  // The last shared epoch ends, in each log, where the next one starts.
  const auto [first_next, second_next] =
      std::mismatch(first_begin, first.starts.end(), second_begin, second.starts.end());
  if (first_next == first_begin) return {};
  return std::min(first_next == first.starts.end() ? first.end : first_next->address,
                  second_next == second.starts.end() ? second.end : second_next->address);
}

EpochHistory TruncateHistory(EpochHistory history, LogAddress end) {
  std::erase_if(history.starts, [&](const EpochStart& start) { return start.address >= end; });
  history.end = std::min(history.end, end);
  return history;
}

void PruneHistory(EpochHistory& history, LogAddress first_address) {
  std::vector<EpochStart>& starts = history.starts;
  const auto released_end =
      std::ranges::lower_bound(starts, first_address, {}, &EpochStart::address);
  starts.erase(starts.begin(),
               std::ranges::prev(released_end, kRetainedEpochCount, starts.begin()));
}

}  // namespace pinkv
