// Scans of a key space in the range index by rank, in steps between which the event loop runs.
#pragma once

#include <string_view>
#include <vector>

#include "server/commands/rank_range.h"
#include "storage/range/range_index.h"
#include "storage/store/transaction.h"

namespace pinkv {

// Divides a scan of the range index into steps of about 100 microseconds.
class ScanStep {
 public:
  // Returns whether the step has room for another entry.
  bool AddEntry(size_t byte_count) {
    cost_ += kCostPerEntry + byte_count;
    return !is_full();
  }
  bool is_full() const { return cost_ >= 1024 * kCostPerEntry; }

 private:
  // In units of the time to copy one byte.
  static constexpr size_t kCostPerEntry = 256;

  size_t cost_ = 0;
};

// Calls visit(key, value) for the ranks of the nonempty `range` until that returns false. Requires
// range.end <= the number of keys. `hints` are as in RangeIndex::ScanHints.
Task<Status> ScanRanksInSteps(Transaction& transaction, range::KeySpace space, RankRange range,
                              Direction direction, std::vector<range::RankedKey> hints,
                              auto visit) {
  const bool is_ascending = direction == Direction::kAscending;
  ScanStep step;
  range::RankedKey next_hint;
  const auto visit_entry = [&](std::string_view key, std::string_view value) {
    is_ascending ? ++range.begin : --range.end;
    const bool has_room = step.AddEntry(key.size() + value.size());
    if (!has_room) {
      next_hint.key = key;
      if (is_ascending) next_hint.key.push_back('\0');
      next_hint.rank = is_ascending ? range.begin : range.end;
    }
    if (!visit(key, value)) range = {};
    return range.size() > 0 && has_room;
  };
  for (;; step = {}, hints = {next_hint}) {
    const uint64_t rank = is_ascending ? range.begin : range.end - 1;
    CO_RETURN_IF_ERROR(
        co_await transaction.range_index().ScanKeys(space, rank, direction, visit_entry, hints));
    if (range.size() == 0) co_return {};
    co_await transaction.runtime().Yield();
    CO_RETURN_IF_ERROR(transaction.CheckCanCommit());
    if (!step.is_full()) {
      co_return MakeError(ErrorCode::kInternal, "collection {} has no members at ranks [{}, {})",
                          space.collection.id, range.begin, range.end);
    }
  }
}

}  // namespace pinkv
