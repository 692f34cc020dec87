// SUNION, SINTER, SDIFF, their sorted-set counterparts, and the STORE and CARD forms.
#include <absl/container/btree_set.h>

#include <limits>

#include "server/commands/families.h"
#include "server/commands/handler_support.h"
#include "server/commands/member_writer.h"
#include "server/commands/set_algebra.h"

namespace pinkv {
namespace {

using enum SetOperator;
using enum ValueType;

Result<ScoreAggregate> ParseAggregate(std::string_view argument) {
  if (IsKeyword(argument, "sum")) return ScoreAggregate::kSum;
  if (IsKeyword(argument, "min")) return ScoreAggregate::kMinimum;
  if (IsKeyword(argument, "max")) return ScoreAggregate::kMaximum;
  return MakeUserError(kSyntaxError);
}

// What follows the command name, `numkeys` and the keys.
Arguments GetOptions(const CommandContext& context) {
  return context.arguments.subspan(2 + context.keys.size());
}

// Applies WEIGHTS and AGGREGATE to `expression`, and returns the parts that WITHSCORES selects.
Task<Result<MemberParts>> ParseScoreOptions(CommandContext& context, Arguments options, bool stores,
                                            SetExpression& expression) {
  const bool combines_scores = expression.set_operator != kDifference;
  MemberParts parts = MemberParts::kName;
  for (size_t index = 0; index < options.size(); ++index) {
    const std::string_view option = options[index];
    if (combines_scores && IsKeyword(option, "weights") &&
        index + expression.operands.size() < options.size()) {
      for (SetOperand& operand : expression.operands) {
        CO_ASSIGN_OR_RETURN(operand.weight, ParseDoubleArgument(options[++index],
                                                                "ERR weight value is not a float"));
        CO_RETURN_IF_ERROR(co_await PaceLoop(context));
      }
    } else if (combines_scores && IsKeyword(option, "aggregate") && index + 1 < options.size()) {
      CO_ASSIGN_OR_RETURN(expression.aggregate, ParseAggregate(options[++index]));
    } else if (!stores && IsKeyword(option, "withscores")) {
      parts = MemberParts::kNameAndScore;
    } else {
      co_return MakeUserError(kSyntaxError);
    }
  }
  co_return parts;
}

struct SetRequest {
  SetExpression expression;
  MemberParts reply_parts = MemberParts::kName;
};

Task<Result<SetRequest>> ParseSetRequest(CommandContext& context, ValueType type,
                                         SetOperator set_operator, bool stores) {
  const auto input_keys = context.keys.subspan(stores ? 1 : 0);
  CO_ASSIGN_OR_RETURN(SetExpression expression,
                      co_await PrepareSetExpression(context, set_operator, input_keys, type));
  const Arguments options = type == kSortedSet ? GetOptions(context) : Arguments();
  CO_ASSIGN_OR_RETURN(const MemberParts parts,
                      co_await ParseScoreOptions(context, options, stores, expression));
  co_return SetRequest{std::move(expression), parts};
}

// Removes each member that it has written, because freeing them all is one long step.
Task<Status> WriteMembers(CommandContext& context, auto& members, MemberWriter writer) {
  while (!members.empty()) {
    writer(*members.begin());
    members.erase(members.begin());
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return {};
}

Task<Status> HandleQuery(CommandContext& context, ValueType type, SetOperator set_operator) {
  CO_ASSIGN_OR_RETURN(SetRequest request,
                      co_await ParseSetRequest(context, type, set_operator, false));
  MemberList result(context.reply.quota());
  CO_RETURN_IF_ERROR(
      co_await EvaluateSetExpression(context, std::move(request.expression), result));
  const MemberWriter writer(context.reply, request.reply_parts, context.reply.is_resp3());
  if (type == kSet) {
    context.reply.WriteSetHeader(result.members().size());
    co_return co_await WriteMembers(context, result.members(), writer);
  }
  // Unlike std::sort, insertion into a B-tree can yield.
  absl::btree_set<CollectionMember, ScoreOrder> sorted;
  for (auto& members = result.members(); !members.empty(); members.pop_front()) {
    sorted.insert(members.front());
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  writer.WriteArrayHeader(sorted.size());
  co_return co_await WriteMembers(context, sorted, writer);
}

Task<Status> HandleStore(CommandContext& context, ValueType type, SetOperator set_operator) {
  CO_ASSIGN_OR_RETURN(SetRequest request,
                      co_await ParseSetRequest(context, type, set_operator, true));
  Collection destination(context.transaction, context.keys[0], type);
  CO_RETURN_IF_ERROR(
      co_await StoreSetExpression(context, std::move(request.expression), destination));
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await destination.CountMembers());
  context.reply.WriteInteger(member_count);
  co_return co_await destination.Save();
}

Result<uint64_t> ParseCardinalityLimit(Arguments options) {
  uint64_t limit = 0;
  for (; !options.empty(); options = options.subspan(2)) {
    if (options.size() < 2 || !IsKeyword(options[0], "limit")) return MakeUserError(kSyntaxError);
    ASSIGN_OR_RETURN(limit, ParseCountArgument(options[1], 0, "ERR LIMIT can't be negative"));
  }
  return limit == 0 ? std::numeric_limits<uint64_t>::max() : limit;
}

Task<Status> HandleCardinality(CommandContext& context, ValueType type) {
  // SINTERCARD reports an invalid option before a wrong type, and ZINTERCARD after it.
  const Result<uint64_t> limit = ParseCardinalityLimit(GetOptions(context));
  if (type == kSet && !limit) co_return std::unexpected(limit.error());
  CO_ASSIGN_OR_RETURN(SetExpression expression,
                      co_await PrepareSetExpression(context, kIntersection, context.keys, type));
  if (!limit) co_return std::unexpected(limit.error());
  CO_ASSIGN_OR_RETURN(const uint64_t member_count,
                      co_await CountIntersection(context, std::move(expression), *limit));
  context.reply.WriteInteger(member_count);
  co_return {};
}

constexpr KeyCountErrors kSetKeyCountErrors{
    kInvalidKeyCountError, kInvalidKeyCountError,
    "ERR Number of keys can't be greater than number of args"};
constexpr KeyPositions kCountedSetKeys{.count_index = 1, .count_errors = &kSetKeyCountErrors};

constexpr Command kSetCommands[] = {
    {"sunion", -2, kSlowRead, kAllKeys, 0, Bind<HandleQuery, kSet, kUnion>},
    {"sinter", -2, kSlowRead, kAllKeys, 0, Bind<HandleQuery, kSet, kIntersection>},
    {"sdiff", -2, kSlowRead, kAllKeys, 0, Bind<HandleQuery, kSet, kDifference>},
    {"sunionstore", -3, kSlowInsert, kAllKeys, 0, Bind<HandleStore, kSet, kUnion>},
    {"sinterstore", -3, kSlowInsert, kAllKeys, 0, Bind<HandleStore, kSet, kIntersection>},
    {"sdiffstore", -3, kSlowInsert, kAllKeys, 0, Bind<HandleStore, kSet, kDifference>},
    {"sintercard", -3, kSlowRead, kCountedSetKeys, 0, Bind<HandleCardinality, kSet>},
};

constexpr KeyCountErrors kInputCountErrors{kNotAnIntegerError,
                                           "ERR at least 1 input key is needed for '{}' command"};
constexpr KeyPositions kInputKeys{.count_index = 1, .count_errors = &kInputCountErrors};
constexpr KeyPositions kStoreKeys{
    .first = 1, .last = 1, .count_index = 2, .count_errors = &kInputCountErrors};

constexpr Command kSortedSetCommands[] = {
    {"zunion", -3, kSlowRead, kInputKeys, 0, Bind<HandleQuery, kSortedSet, kUnion>},
    {"zinter", -3, kSlowRead, kInputKeys, 0, Bind<HandleQuery, kSortedSet, kIntersection>},
    {"zdiff", -3, kSlowRead, kInputKeys, 0, Bind<HandleQuery, kSortedSet, kDifference>},
    {"zunionstore", -4, kSlowInsert, kStoreKeys, 0, Bind<HandleStore, kSortedSet, kUnion>},
    {"zinterstore", -4, kSlowInsert, kStoreKeys, 0, Bind<HandleStore, kSortedSet, kIntersection>},
    {"zdiffstore", -4, kSlowInsert, kStoreKeys, 0, Bind<HandleStore, kSortedSet, kDifference>},
    {"zintercard", -3, kSlowRead, kInputKeys, 0, Bind<HandleCardinality, kSortedSet>},
};

}  // namespace

std::span<const Command> GetSetAlgebraCommands() { return kSetCommands; }
std::span<const Command> GetSortedSetAlgebraCommands() { return kSortedSetCommands; }

}  // namespace pinkv
