// Sorted-set commands on individual members.
#include <cmath>

#include "server/commands/blocking.h"
#include "server/commands/collection_handlers.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"
#include "server/commands/member_list.h"
#include "server/commands/multi_key_pop.h"

namespace pinkv {
namespace {

using enum Direction;

constexpr ValueType kSortedSet = ValueType::kSortedSet;

struct AddOptions {
  bool if_absent = false;
  bool if_present = false;
  bool if_greater = false;
  bool if_less = false;
  bool counts_updates = false;
  bool increments = false;
  Arguments pairs;  // Scores and names alternate.
};

// Returns false if `argument` is not an option.
bool ParseAddOption(std::string_view argument, AddOptions& options) {
  if (IsKeyword(argument, "nx")) return options.if_absent = true;
  if (IsKeyword(argument, "xx")) return options.if_present = true;
  if (IsKeyword(argument, "gt")) return options.if_greater = true;
  if (IsKeyword(argument, "lt")) return options.if_less = true;
  if (IsKeyword(argument, "ch")) return options.counts_updates = true;
  if (IsKeyword(argument, "incr")) return options.increments = true;
  return false;
}

Result<AddOptions> ParseAddOptions(Arguments arguments, bool increments) {
  AddOptions options{.increments = increments, .pairs = arguments.subspan(2)};
  while (!options.pairs.empty() && ParseAddOption(options.pairs.front(), options)) {
    options.pairs = options.pairs.subspan(1);
    RETURN_IF_ERROR(CheckOptionCount(arguments.size() - options.pairs.size()));
  }
  if (options.pairs.empty() || options.pairs.size() % 2 != 0) return MakeUserError(kSyntaxError);
  if (options.if_absent && options.if_present) {
    return MakeUserError("ERR XX and NX options at the same time are not compatible");
  }
  if (options.if_absent + options.if_greater + options.if_less > 1) {
    return MakeUserError("ERR GT, LT, and/or NX options at the same time are not compatible");
  }
  if (options.increments && options.pairs.size() > 2) {
    return MakeUserError("ERR INCR option supports a single increment-element pair");
  }
  return options;
}

// nullopt if a condition prevents the write. An increment can produce NaN.
std::optional<double> ComputeNewScore(const AddOptions& options,
                                      const std::optional<CollectionMember>& current,
                                      double operand) {
  if (current ? options.if_absent : options.if_present) return std::nullopt;
  if (!current) return operand;
  const double score = options.increments ? current->score + operand : operand;
  if (options.if_greater && score <= current->score) return std::nullopt;
  if (options.if_less && score >= current->score) return std::nullopt;
  return score;
}

Task<Status> HandleAdd(CommandContext& context, bool increments) {
  CO_ASSIGN_OR_RETURN(const AddOptions options, ParseAddOptions(context.arguments, increments));
  // The loop below parses the first score before any write. The others must be checked now.
  for (size_t index = 2; index < options.pairs.size(); index += 2) {
    CO_RETURN_IF_ERROR(ParseDoubleArgument(options.pairs[index]));
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  Collection set(context.transaction, context.keys[0], kSortedSet);
  uint64_t changed_count = 0;
  std::optional<double> score;
  for (size_t index = 0; index < options.pairs.size(); index += 2) {
    const std::string_view name = options.pairs[index + 1];
    CO_ASSIGN_OR_RETURN(const double operand, ParseDoubleArgument(options.pairs[index]));
    if (index == 0) CO_RETURN_IF_ERROR(co_await set.Open());
    set.PrefetchNames(options.pairs.subspan(1), index, /*stride=*/2);
    CO_ASSIGN_OR_RETURN(const auto current, co_await set.Find(name));
    score = ComputeNewScore(options, current, operand);
    if (score && std::isnan(*score)) {
      co_return MakeUserError("ERR resulting score is not a number (NaN)");
    }
    if (score && (!current || current->score != *score)) {
      CO_RETURN_IF_ERROR(set.Write(current, {.name = name, .score = *score}));
      changed_count += !current || options.counts_updates;
    }
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  if (options.increments) {
    score ? context.reply.WriteDouble(*score) : context.reply.WriteNull();
  } else {
    context.reply.WriteInteger(changed_count);
  }
  co_return co_await set.Save();
}

Task<Status> HandleRank(CommandContext& context, Direction direction) {
  const Arguments arguments = context.arguments;
  if (arguments.size() > 4) {
    co_return MakeArityError(direction == kAscending ? "zrank" : "zrevrank");
  }
  const bool includes_score = arguments.size() == 4;
  if (includes_score && !IsKeyword(arguments[3], "withscore")) {
    co_return MakeUserError(kSyntaxError);
  }
  Collection set(context.transaction, context.keys[0], kSortedSet);
  CO_RETURN_IF_ERROR(co_await set.Open());
  CO_ASSIGN_OR_RETURN(const auto member, co_await set.Find(arguments[2]));
  if (!member) {
    includes_score ? context.reply.WriteNullArray() : context.reply.WriteNull();
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(uint64_t rank, co_await set.CountBelow(*member));
  if (direction == kDescending) {
    CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await set.CountMembers());
    rank = member_count - 1 - rank;
  }
  if (includes_score) context.reply.WriteArrayHeader(2);
  context.reply.WriteInteger(rank);
  if (includes_score) context.reply.WriteDouble(member->score);
  co_return {};
}

// How the popped members are written.
enum class PopReply : uint8_t { kFlatArray, kNestedArray, kWithoutHeader };

// Removes up to `count` members from the end at which `direction` starts.
Task<Status> PopMembers(CommandContext& context, const Key& key, Direction direction,
                        uint64_t count, PopReply format) {
  Collection set(context.transaction, key, kSortedSet);
  CO_RETURN_IF_ERROR(co_await set.Open());
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await set.CountMembers());
  const RankRange range = RankRange{0, member_count}.Slice(direction, 0, count);
  const MemberWriter writer(context.reply, MemberParts::kNameAndScore,
                            format == PopReply::kNestedArray);
  if (format != PopReply::kWithoutHeader) writer.WriteArrayHeader(range.size());
  CO_RETURN_IF_ERROR(CheckMemberChangeCount(range.size()));
  MemberList popped(context.reply.quota());
  const auto pop = [&](const CollectionMember& member) {
    return popped.Add(member) && writer(member);
  };
  CO_RETURN_IF_ERROR(co_await set.ScanRanks(range, direction, pop));
  CO_RETURN_IF_ERROR(popped.CheckSize());
  CO_RETURN_IF_ERROR(co_await RemoveMembers(context, set, popped));
  co_return co_await set.Save();
}

Task<Status> HandlePop(CommandContext& context, Direction direction) {
  CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> count, ParsePopCount(context.arguments));
  const bool nests_pairs = count && context.reply.is_resp3();
  co_return co_await PopMembers(context, context.keys[0], direction, count.value_or(1),
                                nests_pairs ? PopReply::kNestedArray : PopReply::kFlatArray);
}

Task<Status> HandleBlockingPop(CommandContext& context, Direction direction) {
  CO_ASSIGN_OR_RETURN(const Duration timeout, ParseTimeoutSeconds(context.arguments.back()));
  CO_ASSIGN_OR_RETURN(const Key* key,
                      co_await SelectPoppedKey(context, context.keys.size(), kSortedSet, timeout));
  if (key == nullptr) co_return {};
  context.reply.WriteArrayHeader(3);
  context.reply.WriteBulkString(key->name);
  co_return co_await PopMembers(context, *key, direction, 1, PopReply::kWithoutHeader);
}

Task<Status> HandleMultiPop(CommandContext& context, bool is_blocking) {
  CO_ASSIGN_OR_RETURN(const MultiPopOptions options,
                      ParseMultiPopOptions(context, {"min", "max"}, is_blocking));
  CO_ASSIGN_OR_RETURN(const Key* key, co_await SelectPoppedKey(context, context.keys.size(),
                                                               kSortedSet, options.timeout));
  if (key == nullptr) co_return {};
  context.reply.WriteArrayHeader(2);
  context.reply.WriteBulkString(key->name);
  co_return co_await PopMembers(context, *key, options.direction, options.count,
                                PopReply::kNestedArray);
}

constexpr Command kCommands[] = {
    {"zadd", -4, kFastInsert | CommandTrait::kVariadic, kOneKey, 0,
     Bind<HandleAdd, /*increments=*/false>, kMemberAfterScore},
    {"zincrby", 4, kFastInsert, kOneKey, 0, Bind<HandleAdd, /*increments=*/true>,
     kMemberAfterScore},
    {"zrem", -3, kFastWrite | CommandTrait::kVariadic, kOneKey, 0,
     Bind<HandleMemberRemoval, kSortedSet>, kMemberAfterKey},
    {"zpopmin", -2, kFastWrite, kOneKey, 0, Bind<HandlePop, kAscending>},
    {"zpopmax", -2, kFastWrite, kOneKey, 0, Bind<HandlePop, kDescending>},
    {"zmpop", -4, kSlowWrite, kMultiPopKeys, 0, Bind<HandleMultiPop, /*is_blocking=*/false>},
    {"bzpopmin", -3, kFastWrite | CommandFlag::kBlocking, kKeysBeforeTimeout, 0,
     Bind<HandleBlockingPop, kAscending>},
    {"bzpopmax", -3, kFastWrite | CommandFlag::kBlocking, kKeysBeforeTimeout, 0,
     Bind<HandleBlockingPop, kDescending>},
    {"bzmpop", -5, kSlowWrite | CommandFlag::kBlocking, kBlockingMultiPopKeys, 0,
     Bind<HandleMultiPop, /*is_blocking=*/true>},
    {"zscore", 3, kFastRead, kOneKey, 0, Bind<HandleMemberLookup, kSortedSet>, kMemberAfterKey},
    {"zmscore", -3, kFastRead | CommandTrait::kVariadic, kOneKey, 0,
     Bind<HandleMultiMemberLookup, kSortedSet>},
    {"zcard", 2, kFastRead, kOneKey, 0, Bind<HandleMemberCount, kSortedSet>},
    {"zrank", -3, kFastRead, kOneKey, 0, Bind<HandleRank, kAscending>, kRankOfMember},
    {"zrevrank", -3, kFastRead, kOneKey, 0, Bind<HandleRank, kDescending>, kRankOfMember},
    {"zrandmember", -2, kSlowRead, kOneKey, 0, Bind<HandleRandomMembers, kSortedSet>},
    {"zscan", -3, kSlowRead, kOneKey, 0, Bind<HandleMemberScan, kSortedSet>},
};

}  // namespace

std::span<const Command> GetSortedSetCommands() { return kCommands; }

}  // namespace pinkv
