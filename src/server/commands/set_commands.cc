#include "server/commands/collection_handlers.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"
#include "server/commands/member_list.h"

namespace pinkv {
namespace {

constexpr ValueType kSet = ValueType::kSet;

// Returns how many of `names` were absent.
Task<Result<uint64_t>> AddMembers(CommandContext& context, const Key& key, Arguments names) {
  Collection set(context.transaction, key, kSet);
  CO_RETURN_IF_ERROR(co_await set.Open());
  uint64_t added_count = 0;
  for (size_t index = 0; const std::string_view name : names) {
    set.PrefetchNames(names, index++);
    CO_ASSIGN_OR_RETURN(const auto member, co_await set.Find(name));
    if (!member) CO_RETURN_IF_ERROR(set.Write(member, {.name = name}));
    added_count += !member;
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  CO_RETURN_IF_ERROR(co_await set.Save());
  co_return added_count;
}

Task<Status> HandleAdd(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const uint64_t added_count,
                      co_await AddMembers(context, context.keys[0], context.arguments.subspan(2)));
  context.reply.WriteInteger(added_count);
  co_return {};
}

Task<Status> HandleMove(CommandContext& context) {
  const Key& destination = context.keys[1];
  Collection source(context.transaction, context.keys[0], kSet);
  CO_RETURN_IF_ERROR(co_await source.Open());
  if (source.exists()) CO_RETURN_IF_ERROR(FindKey(context.transaction, destination, kSet));
  CO_ASSIGN_OR_RETURN(const auto member, co_await source.Find(context.arguments[3]));
  context.reply.WriteInteger(member.has_value());
  if (!member || context.keys[0].name == destination.name) co_return {};
  source.Remove(*member);
  CO_RETURN_IF_ERROR(co_await AddMembers(context, destination, context.arguments.subspan(3)));
  co_return co_await source.Save();
}

Task<Status> HandlePop(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> count, ParsePopCount(context.arguments));
  Collection set(context.transaction, context.keys[0], kSet);
  CO_RETURN_IF_ERROR(co_await set.Open());
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await set.CountMembers());
  const uint64_t pop_count = std::min(count.value_or(1), member_count);
  if (count) {
    context.reply.WriteSetHeader(pop_count);
  } else if (pop_count == 0) {
    context.reply.WriteNull();
  }
  CO_RETURN_IF_ERROR(CheckMemberChangeCount(pop_count));
  MemberList popped(context.reply.quota());
  const MemberWriter writer(context.reply, MemberParts::kName);
  const auto pop = [&](const CollectionMember& member) {
    return popped.Add(member) && writer(member);
  };
  CO_RETURN_IF_ERROR(co_await SampleDistinctMembers(context, set, member_count, pop_count, pop));
  CO_RETURN_IF_ERROR(popped.CheckSize());
  CO_RETURN_IF_ERROR(co_await RemoveMembers(context, set, popped));
  co_return co_await set.Save();
}

constexpr Command kCommands[] = {
    {"sadd", -3, kFastInsert | CommandTrait::kVariadic, kOneKey, 0, HandleAdd, kMemberAfterKey},
    {"srem", -3, kFastWrite | CommandTrait::kVariadic, kOneKey, 0, Bind<HandleMemberRemoval, kSet>,
     kMemberAfterKey},
    {"smove", 4, kFastWrite, kTwoKeys, 0, HandleMove},
    {"spop", -2, kFastWrite, kOneKey, 0, HandlePop},
    {"sismember", 3, kFastRead, kOneKey, 0, Bind<HandleMemberLookup, kSet>, kMemberAfterKey},
    {"smismember", -3, kFastRead | CommandTrait::kVariadic, kOneKey, 0,
     Bind<HandleMultiMemberLookup, kSet>},
    {"scard", 2, kFastRead, kOneKey, 0, Bind<HandleMemberCount, kSet>},
    {"smembers", 2, kSlowRead, kOneKey, 0, Bind<HandleAllMembers, kSet, MemberParts::kName>},
    {"srandmember", -2, kSlowRead, kOneKey, 0, Bind<HandleRandomMembers, kSet>},
    {"sscan", -3, kSlowRead, kOneKey, 0, Bind<HandleMemberScan, kSet>},
};

}  // namespace

std::span<const Command> GetSetCommands() { return kCommands; }

}  // namespace pinkv
