// Sorted-set commands on ranges of ranks, scores or names.
#include <string>
#include <vector>

#include "server/commands/families.h"
#include "server/commands/handler_support.h"
#include "server/commands/member_list.h"
#include "server/commands/member_writer.h"
#include "server/commands/sorted_set_range.h"

namespace pinkv {
namespace {

using enum Direction;
using enum RangeKind;

// What the command name determines. ZRANGE and ZRANGESTORE take the rest from options.
struct RangeSyntax {
  std::optional<RangeKind> kind;
  std::optional<Direction> direction;
  bool stores = false;
};

struct RangeQuery {
  SortedSetRange range;
  Direction direction = kAscending;
  bool is_lexicographic = false;
  bool includes_scores = false;
  int64_t offset = 0;  // A negative offset selects nothing.
  int64_t limit = -1;  // A negative limit selects everything.

  RankRange ApplyLimit(RankRange ranks) const {
    return ranks.Slice(direction, static_cast<uint64_t>(offset), static_cast<uint64_t>(limit));
  }
};

// `arguments` start at the first bound.
Result<RangeQuery> ParseRangeQuery(Arguments arguments, RangeSyntax syntax) {
  RangeQuery query;
  for (size_t index = 2; index < arguments.size(); ++index) {
    const std::string_view option = arguments[index];
    if (!syntax.stores && IsKeyword(option, "withscores")) {
      query.includes_scores = true;
    } else if (IsKeyword(option, "limit") && index + 2 < arguments.size()) {
      ASSIGN_OR_RETURN(query.offset, ParseIntegerArgument(arguments[++index]));
      ASSIGN_OR_RETURN(query.limit, ParseIntegerArgument(arguments[++index]));
    } else if (!syntax.direction && IsKeyword(option, "rev")) {
      syntax.direction = kDescending;
    } else if (!syntax.kind && IsKeyword(option, "byscore")) {
      syntax.kind = kScore;
    } else if (!syntax.kind && IsKeyword(option, "bylex")) {
      syntax.kind = kName;
    } else {
      return MakeUserError(kSyntaxError);
    }
  }
  const RangeKind kind = syntax.kind.value_or(kRank);
  if (kind == kRank && query.limit != -1) {
    return MakeUserError(
        "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX");
  }
  if (kind == kName && query.includes_scores) {
    return MakeUserError("ERR syntax error, WITHSCORES not supported in combination with BYLEX");
  }
  if (kind == kRank) query.offset = 0;
  query.is_lexicographic = kind == kName;
  query.direction = syntax.direction.value_or(kAscending);
  ASSIGN_OR_RETURN(query.range,
                   SortedSetRange::Parse(kind, query.direction, arguments[0], arguments[1]));
  return query;
}

// For a write of an outside source. Its result for a lexicographic range with these `bounds`
// depends on its encoding and its random skip list, unless the names ascend with the ranks.
Task<Status> CheckNamesAscend(Collection& set, Arguments bounds) {
  const auto is_infinite = [](std::string_view bound) { return bound == "-" || bound == "+"; };
  if (!set.exists() || (is_infinite(bounds[0]) && is_infinite(bounds[1]))) co_return {};
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await set.CountMembers());
  std::vector<double> scores;
  const auto add_score = [&](const CollectionMember& member) {
    scores.push_back(member.score);
    return false;
  };
  for (const uint64_t rank : {uint64_t{0}, member_count - 1}) {
    CO_RETURN_IF_ERROR(co_await set.ScanRanks({rank, rank + 1}, kAscending, add_score));
  }
  if (scores.front() == scores.back()) co_return {};
  std::string previous_name;
  bool names_ascend = true;
  const auto compare_name = [&](const CollectionMember& member) {
    names_ascend = member.name >= previous_name;
    previous_name = member.name;
    return names_ascend;
  };
  CO_RETURN_IF_ERROR(co_await set.ScanRanks({0, member_count}, kAscending, compare_name));
  if (names_ascend) co_return {};
  co_return MakeUserError(
      "ERR the lexicographic range is undefined, because the names do not ascend with the scores");
}

Task<Status> ExecuteRangeQuery(CommandContext& context, RangeSyntax syntax) {
  CO_ASSIGN_OR_RETURN(const RangeQuery query,
                      ParseRangeQuery(context.arguments.subspan(1 + context.keys.size()), syntax));
  Collection set(context.transaction, context.keys.back(), ValueType::kSortedSet);
  CO_RETURN_IF_ERROR(co_await set.Open());
  if (syntax.stores && query.is_lexicographic && context.transaction.is_following()) {
    CO_RETURN_IF_ERROR(co_await CheckNamesAscend(set, context.arguments.subspan(3)));
  }
  CO_ASSIGN_OR_RETURN(RankRange ranks, co_await query.range.Resolve(set));
  ranks = query.ApplyLimit(ranks);
  if (syntax.stores) {
    context.reply.WriteInteger(ranks.size());
    co_return co_await CopyRanks(context, set, ranks, context.keys.front());
  }
  const auto parts = query.includes_scores ? MemberParts::kNameAndScore : MemberParts::kName;
  const MemberWriter writer(context.reply, parts, context.reply.is_resp3());
  writer.WriteArrayHeader(ranks.size());
  co_return co_await set.ScanRanks(ranks, query.direction, writer);
}

Task<Status> HandleRange(CommandContext& context) { return ExecuteRangeQuery(context, {}); }

Task<Status> HandleRangeStore(CommandContext& context) {
  return ExecuteRangeQuery(context, {.stores = true});
}

Task<Status> HandleRangeBy(CommandContext& context, RangeKind kind, Direction direction) {
  return ExecuteRangeQuery(context, {kind, direction});
}

Task<Status> CountOrRemoveRange(CommandContext& context, RangeKind kind, bool removes) {
  CO_ASSIGN_OR_RETURN(
      const auto range,
      SortedSetRange::Parse(kind, kAscending, context.arguments[2], context.arguments[3]));
  Collection set(context.transaction, context.keys[0], ValueType::kSortedSet);
  CO_RETURN_IF_ERROR(co_await set.Open());
  if (removes && kind == kName && context.transaction.is_following()) {
    CO_RETURN_IF_ERROR(co_await CheckNamesAscend(set, context.arguments.subspan(2)));
  }
  CO_ASSIGN_OR_RETURN(const RankRange ranks, co_await range.Resolve(set));
  context.reply.WriteInteger(ranks.size());
  if (!removes || ranks.size() == 0) co_return {};
  co_return co_await RemoveRanks(context, set, ranks);
}

Task<Status> HandleCount(CommandContext& context, RangeKind kind) {
  return CountOrRemoveRange(context, kind, /*removes=*/false);
}

Task<Status> HandleRemoveRange(CommandContext& context, RangeKind kind) {
  return CountOrRemoveRange(context, kind, /*removes=*/true);
}

constexpr Command kCommands[] = {
    {"zrange", -4, kSlowRead, kOneKey, 0, HandleRange},
    {"zrangestore", -5, kSlowInsert, kTwoKeys, 0, HandleRangeStore},
    {"zrevrange", -4, kSlowRead, kOneKey, 0, Bind<HandleRangeBy, kRank, kDescending>},
    {"zrangebyscore", -4, kSlowRead, kOneKey, 0, Bind<HandleRangeBy, kScore, kAscending>},
    {"zrevrangebyscore", -4, kSlowRead, kOneKey, 0, Bind<HandleRangeBy, kScore, kDescending>},
    {"zrangebylex", -4, kSlowRead, kOneKey, 0, Bind<HandleRangeBy, kName, kAscending>},
    {"zrevrangebylex", -4, kSlowRead, kOneKey, 0, Bind<HandleRangeBy, kName, kDescending>},
    {"zcount", 4, kFastRead, kOneKey, 0, Bind<HandleCount, kScore>},
    {"zlexcount", 4, kFastRead, kOneKey, 0, Bind<HandleCount, kName>},
    {"zremrangebyrank", 4, kSlowWrite, kOneKey, 0, Bind<HandleRemoveRange, kRank>},
    {"zremrangebyscore", 4, kSlowWrite, kOneKey, 0, Bind<HandleRemoveRange, kScore>},
    {"zremrangebylex", 4, kSlowWrite, kOneKey, 0, Bind<HandleRemoveRange, kName>},
};

}  // namespace

std::span<const Command> GetSortedSetRangeCommands() { return kCommands; }

}  // namespace pinkv
