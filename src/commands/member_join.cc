#include "commands/member_join.h"

#include <algorithm>

#include "commands/handler_support.h"

namespace pinkv {
namespace {

// A lookup costs about as much as scanning this many members.
constexpr double kMembersPerLookup = 6;

// Compares in storage order.
using HashedName = std::pair<uint32_t, std::string_view>;

bool IsScanCheaper(std::span<const HashedName> names, uint64_t member_count) {
  if (names.size() < 2 || !std::ranges::is_sorted(names)) return false;
  const double scanned_fraction = (names.back().first - names.front().first) * 0x1p-32;
  return scanned_fraction * static_cast<double>(member_count) <=
         kMembersPerLookup * static_cast<double>(names.size());
}

Task<Result<MatchedScores>> ScanForScores(CommandContext& context, Collection& collection,
                                          std::span<const HashedName> names) {
  MatchedScores scores(names.size());
  size_t index = 0;
  uint64_t scanned_count = 0;
  const auto match_member = [&](const CollectionMember& member) {
    ++scanned_count;
    const HashedName name(HashField(member.name), member.name);
    for (; index < names.size(); ++index) {
      const auto order = names[index] <=> name;
      if (order > 0) break;
      if (order == 0) scores[index] = member.score;
    }
    return index < names.size();
  };
  uint64_t cursor = 0;
  do {
    CO_ASSIGN_OR_RETURN(
        cursor, co_await collection.ScanFromCursor(std::max<uint64_t>(cursor, names[index].first),
                                                   UINT64_MAX, match_member));
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, std::exchange(scanned_count, 0)));
  } while (cursor != 0);
  co_return scores;
}

}  // namespace

Task<Result<MatchedScores>> FindScores(CommandContext& context, Collection& collection,
                                       const std::deque<CollectionMember>& batch) {
  if (collection.is_indexed()) {
    std::vector<HashedName> names;
    names.reserve(batch.size());
    for (const CollectionMember& member : batch)
      names.emplace_back(HashField(member.name), member.name);
    CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await collection.CountMembers());
    if (IsScanCheaper(names, member_count))
      co_return co_await ScanForScores(context, collection, names);
  }
  MatchedScores scores;
  scores.reserve(batch.size());
  for (const CollectionMember& member : batch) {
    CO_ASSIGN_OR_RETURN(const auto match, co_await collection.Find(member.name));
    scores.push_back(match ? std::optional(match->score) : std::nullopt);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return scores;
}

}  // namespace pinkv
