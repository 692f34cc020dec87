#include "server/commands/sorted_set_range.h"

#include <cmath>
#include <limits>
#include <numeric>
#include <string>

#include "server/commands/arguments.h"
#include "server/resp/numbers.h"

namespace pinkv {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

Task<Result<double>> ReadScore(Collection& set, uint64_t rank) {
  double score = 0;
  const auto take_score = [&](const CollectionMember& member) {
    score = member.score;
    return false;
  };
  CO_RETURN_IF_ERROR(co_await set.ScanRanks({rank, rank + 1}, Direction::kAscending, take_score));
  co_return score;
}

}  // namespace

Result<SortedSetRange> SortedSetRange::Parse(RangeKind kind, Direction direction,
                                             std::string_view start, std::string_view stop) {
  SortedSetRange range;
  range.kind_ = kind;
  ASSIGN_OR_RETURN(range.minimum_, ParseBound(kind, start));
  ASSIGN_OR_RETURN(range.maximum_, ParseBound(kind, stop));
  if (direction == Direction::kDescending) {
    std::swap(range.minimum_, range.maximum_);
    // Descending rank 0 is ascending rank -1, and the reverse.
    range.minimum_.rank = -1 - range.minimum_.rank;
    range.maximum_.rank = -1 - range.maximum_.rank;
  }
  return range;
}

Result<SortedSetRange::Bound> SortedSetRange::ParseBound(RangeKind kind,
                                                         std::string_view argument) {
  Bound bound{.is_exclusive = argument.starts_with('(')};
  if (kind == RangeKind::kRank) {
    ASSIGN_OR_RETURN(bound.rank, ParseIntegerArgument(argument));
  } else if (kind == RangeKind::kScore) {
    if (bound.is_exclusive) argument.remove_prefix(1);
    RETURN_IF_ERROR(CheckScoreTextSize(argument));
    const std::optional<double> score = ParseSaturatingDouble(argument.empty() ? "0" : argument);
    if (!score) return MakeUserError("ERR min or max is not a float");
    bound.score = *score;
  } else if (argument == "-" || argument == "+") {
    bound = {.score = argument == "-" ? -kInfinity : kInfinity};
  } else if (bound.is_exclusive || argument.starts_with('[')) {
    // No stored name is longer, so the remaining bytes cannot change a comparison.
    bound.name = argument.substr(1, kMaxMemberNameBytes + 1);
  } else {
    return MakeUserError("ERR min or max not valid string range item");
  }
  return bound;
}

Task<Result<RankRange>> SortedSetRange::Resolve(Collection& set) const {
  if (!set.exists()) co_return RankRange{};
  if (kind_ == RangeKind::kRank) {
    CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await set.CountMembers());
    co_return ResolveIndexRange(minimum_.rank, maximum_.rank, member_count);
  }
  bool needs_extension = false;
  if (kind_ == RangeKind::kName &&
      (std::isfinite(minimum_.score) || std::isfinite(maximum_.score))) {
    CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await set.CountMembers());
    CO_ASSIGN_OR_RETURN(const double lowest_score, co_await ReadScore(set, 0));
    CO_ASSIGN_OR_RETURN(const double highest_score, co_await ReadScore(set, member_count - 1));
    needs_extension = lowest_score != highest_score;
  }
  CO_ASSIGN_OR_RETURN(const auto begin, co_await CountUpTo(set, minimum_, minimum_.is_exclusive));
  CO_ASSIGN_OR_RETURN(const auto end, co_await CountUpTo(set, maximum_, !maximum_.is_exclusive));
  if (needs_extension && begin <= end) co_return co_await ExtendToHigherScores(set, {begin, end});
  co_return RankRange{begin, std::max(begin, end)};
}

Task<Result<RankRange>> SortedSetRange::ExtendToHigherScores(Collection& set,
                                                             RankRange range) const {
  CO_ASSIGN_OR_RETURN(const double lowest_score, co_await ReadScore(set, 0));
  CO_ASSIGN_OR_RETURN(const double next_score, co_await ReadScore(set, range.end));
  if (next_score == lowest_score) co_return range;
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await set.CountMembers());
  // A binary search for the first name, which assumes that the names ascend.
  for (uint64_t limit = member_count; range.size() == 0 && range.begin < limit;) {
    const uint64_t rank = std::midpoint(range.begin, limit);
    const auto compare_name = [&](const CollectionMember& member) {
      if (IsBelowMinimum(member.name)) {
        range = {rank + 1, rank + 1};
      } else {
        limit = rank;
      }
      return false;
    };
    CO_RETURN_IF_ERROR(
        co_await set.ScanRanks({rank, rank + 1}, Direction::kAscending, compare_name));
  }
  // They need not ascend, so each one is checked.
  const auto add_member = [&](const CollectionMember& member) {
    if (IsBelowMinimum(member.name) || IsAboveMaximum(member.name)) return false;
    ++range.end;
    return true;
  };
  CO_RETURN_IF_ERROR(
      co_await set.ScanRanks({range.end, member_count}, Direction::kAscending, add_member));
  co_return range;
}

bool SortedSetRange::IsBelowMinimum(std::string_view name) const {
  if (!std::isfinite(minimum_.score)) return minimum_.score > 0;
  return minimum_.is_exclusive ? name <= minimum_.name : name < minimum_.name;
}

bool SortedSetRange::IsAboveMaximum(std::string_view name) const {
  if (!std::isfinite(maximum_.score)) return maximum_.score < 0;
  return maximum_.is_exclusive ? name >= maximum_.name : name > maximum_.name;
}

Task<Result<uint64_t>> SortedSetRange::CountUpTo(Collection& set, Bound bound,
                                                 bool includes_equal) const {
  bool is_name = kind_ == RangeKind::kName;
  // A member with a higher score may have a name below minimum_, so "+" ends at the lowest score.
  if (is_name && bound.score == kInfinity && std::isfinite(minimum_.score)) {
    CO_ASSIGN_OR_RETURN(bound.score, co_await ReadScore(set, 0));
    is_name = false;
    includes_equal = true;
  }
  if (bound.score == -kInfinity && (is_name || !includes_equal)) co_return 0;
  if (bound.score == kInfinity && (is_name || includes_equal)) {
    co_return co_await set.CountMembers();
  }
  // Members up to and including a bound are the members below its successor.
  std::string name(bound.name);
  if (is_name) {
    CO_ASSIGN_OR_RETURN(bound.score, co_await ReadScore(set, 0));
    if (includes_equal) name.push_back('\0');
  } else if (includes_equal) {
    bound.score = std::nextafter(bound.score, kInfinity);
  }
  const CollectionMember successor{.name = name, .score = bound.score};
  CO_ASSIGN_OR_RETURN(const uint64_t rank, co_await set.CountBelow(successor));
  set.AddScanHint(successor, rank);
  co_return rank;
}

}  // namespace pinkv
