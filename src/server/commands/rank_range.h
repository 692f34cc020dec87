// An interval of the ranks of a collection or of one key space.
#pragma once

#include <algorithm>
#include <cstdint>

#include "storage/range/entry.h"

namespace pinkv {

// The ranks [begin, end). A sorted set is ranked in ScoreOrder; a hash or set has an unspecified
// order, which holds until the next edit.
struct RankRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t size() const { return end - begin; }
  // In `direction`: skips up to `offset` ranks, then takes up to `count`.
  RankRange Slice(Direction direction, uint64_t offset, uint64_t count) const {
    offset = std::min(offset, size());
    count = std::min(count, size() - offset);
    const uint64_t first =
        direction == Direction::kAscending ? begin + offset : end - offset - count;
    return {first, first + count};
  }
};

// The ranks from `first` through `last` among `member_count`. A negative index counts from the end.
inline RankRange ResolveIndexRange(int64_t first, int64_t last, uint64_t member_count) {
  const auto count = static_cast<int64_t>(member_count);
  if (first < 0) first = std::max<int64_t>(first + count, 0);
  last = last < 0 ? last + count : std::min(last, count - 1);
  if (first > last) return {};
  return {static_cast<uint64_t>(first), static_cast<uint64_t>(last) + 1};
}

}  // namespace pinkv
