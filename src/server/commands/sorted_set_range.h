// Ranges of a sorted set. Every kind resolves to ranks, so counts and offsets need no scan.
#pragma once

#include <string_view>

#include "server/commands/collection.h"

namespace pinkv {

enum class RangeKind { kRank, kScore, kName };

class SortedSetRange {
 public:
  // `start` and `stop` are in the order of `direction`, and outlive the range. Failures are user
  // errors.
  static Result<SortedSetRange> Parse(RangeKind kind, Direction direction, std::string_view start,
                                      std::string_view stop);

  // A range of names contains no name outside its bounds. It contains all those within them if the
  // scores are equal, or are ordered like the names.
  Task<Result<RankRange>> Resolve(Collection& set) const;

 private:
  struct Bound {
    int64_t rank = 0;  // Counts from the end if negative.
    double score = 0;  // For a name: infinite if the bound is "-" or "+".
    std::string_view name;
    bool is_exclusive = false;
  };

  static Result<Bound> ParseBound(RangeKind kind, std::string_view argument);
  // Counts the members below `bound`, and also those equal to it if `includes_equal`.
  Task<Result<uint64_t>> CountUpTo(Collection& set, Bound bound, bool includes_equal) const;
  // `range` is the result among the members that have the lowest score. If it reaches their end, it
  // is continued among the others.
  Task<Result<RankRange>> ExtendToHigherScores(Collection& set, RankRange range) const;
  bool IsBelowMinimum(std::string_view name) const;
  bool IsAboveMaximum(std::string_view name) const;

  RangeKind kind_ = RangeKind::kRank;
  Bound minimum_;
  Bound maximum_;
};

}  // namespace pinkv
