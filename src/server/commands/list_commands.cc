// List commands on ranks and values. The pushes, pops and moves are in list_end_commands.cc.
#include <algorithm>
#include <limits>

#include "server/commands/collection_handlers.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"
#include "server/commands/list.h"

namespace pinkv {
namespace {

using enum Direction;

constexpr uint64_t kUnlimited = std::numeric_limits<uint64_t>::max();

// A negative index counts from the tail.
std::optional<uint64_t> ResolveIndex(int64_t index, uint64_t size) {
  if (index < 0) index += static_cast<int64_t>(size);
  return index >= 0 && std::cmp_less(index, size) ? std::optional<uint64_t>(index) : std::nullopt;
}

// Valkey's counts are signed, and exclude the one value without a negation.
Result<int64_t> ParseSignedCount(std::string_view argument) {
  ASSIGN_OR_RETURN(const int64_t count, ParseIntegerArgument(argument));
  constexpr int64_t kMax = std::numeric_limits<int64_t>::max();
  if (count >= -kMax) return count;
  return MakeUserError(
      fmt::format("ERR value is out of range, value must between {} and {}", -kMax, kMax));
}

Task<Status> HandleLength(CommandContext& context) {
  List list(context, context.keys[0]);
  if (const Status status = co_await list.Open(); !status) [[unlikely]] {
    co_return co_await WriteLostMemberCount(context, status.error());
  }
  context.reply.WriteInteger(list.size());
  co_return {};
}

Task<Status> HandleIndex(CommandContext& context) {
  List list(context, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await list.Open());
  std::optional<uint64_t> rank;
  if (!list.empty()) {
    CO_ASSIGN_OR_RETURN(const int64_t index, ParseIntegerArgument(context.arguments[2]));
    rank = ResolveIndex(index, list.size());
  }
  if (!rank) {
    context.reply.WriteNull();
    co_return {};
  }
  co_return co_await list.Scan({*rank, *rank + 1}, list.GetNearerEnd(*rank),
                               ElementWriter{context.reply});
}

Task<Status> HandleSet(CommandContext& context) {
  List list(context, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await list.Open());
  if (list.empty()) co_return MakeUserError("ERR no such key");
  CO_ASSIGN_OR_RETURN(const int64_t index, ParseIntegerArgument(context.arguments[2]));
  const std::optional<uint64_t> rank = ResolveIndex(index, list.size());
  if (!rank) co_return MakeUserError("ERR index out of range");
  CO_RETURN_IF_ERROR(co_await list.Replace(*rank, context.arguments[3]));
  list.Save();
  context.reply.WriteOk();
  co_return {};
}

// LRANGE, or if `trims`, LTRIM.
Task<Status> HandleRange(CommandContext& context, bool trims) {
  CO_ASSIGN_OR_RETURN(const int64_t first, ParseIntegerArgument(context.arguments[2]));
  CO_ASSIGN_OR_RETURN(const int64_t last, ParseIntegerArgument(context.arguments[3]));
  List list(context, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await list.Open());
  const RankRange range = ResolveIndexRange(first, last, list.size());
  if (!trims) {
    context.reply.WriteArrayHeader(range.size());
    co_return co_await list.Scan(range, kAscending, ElementWriter{context.reply});
  }
  CO_RETURN_IF_ERROR(co_await list.Trim(kDescending, list.size() - range.end));
  CO_RETURN_IF_ERROR(co_await list.Trim(kAscending, range.begin));
  list.Save();
  context.reply.WriteOk();
  co_return {};
}

Task<Status> HandleInsert(CommandContext& context) {
  const bool is_after = IsKeyword(context.arguments[2], "after");
  if (!is_after && !IsKeyword(context.arguments[2], "before"))
    co_return MakeUserError(kSyntaxError);
  List list(context, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await list.Open());
  uint64_t rank = 0;
  const auto precedes_pivot = [&](std::string_view element) {
    if (element == context.arguments[3]) return false;
    ++rank;
    return true;
  };
  CO_RETURN_IF_ERROR(co_await list.Scan(list.ranks(), kAscending, precedes_pivot));
  if (rank == list.size()) {
    context.reply.WriteInteger(list.empty() ? 0 : -1);
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await list.Insert(rank + is_after, context.arguments[4],
                                          {context.arguments[3], is_after}));
  list.Save();
  context.reply.WriteInteger(list.size());
  co_return {};
}

Task<Status> HandleRemove(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const int64_t count, ParseSignedCount(context.arguments[2]));
  List list(context, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await list.Open());
  CO_ASSIGN_OR_RETURN(
      const uint64_t removed_count,
      co_await list.RemoveOccurrences(context.arguments[3], count < 0 ? kDescending : kAscending,
                                      count == 0 ? kUnlimited : std::abs(count)));
  list.Save();
  context.reply.WriteInteger(removed_count);
  co_return {};
}

struct SearchOptions {
  int64_t rank = 1;  // Of the first reported match. If negative, the search starts at the tail.
  std::optional<uint64_t> match_count;  // 0 means all.
  uint64_t max_length = 0;              // The same.
};

Result<SearchOptions> ParseSearchOptions(Arguments arguments) {
  SearchOptions options;
  for (size_t index = 0; index < arguments.size(); index += 2) {
    if (index + 1 == arguments.size()) return MakeUserError(kSyntaxError);
    const std::string_view operand = arguments[index + 1];
    if (IsKeyword(arguments[index], "rank")) {
      ASSIGN_OR_RETURN(options.rank, ParseSignedCount(operand));
      if (options.rank != 0) continue;
      return MakeUserError(
          "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or "
          "use negative to start from the end of the list");
    }
    if (IsKeyword(arguments[index], "count")) {
      ASSIGN_OR_RETURN(options.match_count,
                       ParseCountArgument(operand, 0, "ERR COUNT can't be negative"));
    } else if (IsKeyword(arguments[index], "maxlen")) {
      ASSIGN_OR_RETURN(options.max_length,
                       ParseCountArgument(operand, 0, "ERR MAXLEN can't be negative"));
    } else {
      return MakeUserError(kSyntaxError);
    }
  }
  return options;
}

Task<Status> HandlePosition(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const auto options, ParseSearchOptions(context.arguments.subspan(3)));
  List list(context, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await list.Open());
  ReplyWriter& reply = context.reply;
  const size_t reply_offset = reply.size();
  const Direction direction = options.rank > 0 ? kAscending : kDescending;
  uint64_t skipped_count = std::abs(options.rank) - 1;
  uint64_t match_count = 0;
  uint64_t scanned_count = 0;
  const auto visit = [&](std::string_view element) {
    ++scanned_count;
    if (element != context.arguments[2]) return true;
    if (skipped_count > 0) {
      --skipped_count;
      return true;
    }
    reply.WriteInteger(direction == kAscending ? scanned_count - 1 : list.size() - scanned_count);
    return ++match_count != options.match_count.value_or(1) && reply.CheckSize();
  };
  const uint64_t max_length = options.max_length == 0 ? kUnlimited : options.max_length;
  CO_RETURN_IF_ERROR(
      co_await list.Scan(list.ranks().Slice(direction, 0, max_length), direction, visit));
  if (options.match_count) {
    const size_t header_offset = reply.size();
    reply.WriteArrayHeader(match_count);
    co_await reply.MoveHeader(context.transaction.runtime(), header_offset, reply_offset);
  } else if (match_count == 0) {
    reply.WriteNull();
  }
  co_return {};
}

constexpr Command kCommands[] = {
    {"llen", 2, kFastRead, kOneKey, 0, HandleLength},
    {"lindex", 3, kSlowRead, kOneKey, 0, HandleIndex},
    {"lset", 4, kSlowInsert, kOneKey, 0, HandleSet},
    {"lrange", 4, kSlowRead, kOneKey, 0, Bind<HandleRange, /*trims=*/false>},
    {"ltrim", 4, kSlowWrite, kOneKey, 0, Bind<HandleRange, /*trims=*/true>},
    {"linsert", 5, kSlowInsert, kOneKey, 0, HandleInsert},
    {"lrem", 4, kSlowWrite, kOneKey, 0, HandleRemove},
    {"lpos", -3, kSlowRead, kOneKey, 0, HandlePosition},
};

}  // namespace

std::span<const Command> GetListCommands() { return kCommands; }

}  // namespace pinkv
