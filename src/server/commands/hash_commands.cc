#include <cmath>

#include "server/commands/collection_handlers.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"
#include "server/commands/member_writer.h"

namespace pinkv {
namespace {

constexpr ValueType kHash = ValueType::kHash;

// HMSET differs from HSET only in its reply.
Task<Status> HandleSetFields(CommandContext& context, bool replies_with_count) {
  const Arguments arguments = context.arguments;
  if (arguments.size() % 2 != 0) co_return MakeArityError(replies_with_count ? "hset" : "hmset");
  Collection hash(context.transaction, context.keys[0], kHash);
  CO_RETURN_IF_ERROR(co_await hash.Open());
  uint64_t added_count = 0;
  for (size_t index = 2; index < arguments.size(); index += 2) {
    hash.PrefetchNames(arguments.subspan(2), index - 2, /*stride=*/2);
    CO_ASSIGN_OR_RETURN(const auto field, co_await hash.Find(arguments[index]));
    CO_RETURN_IF_ERROR(hash.Write(field, {arguments[index], arguments[index + 1]}));
    added_count += !field;
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, CountIterations(arguments[index + 1])));
  }
  replies_with_count ? context.reply.WriteInteger(added_count) : context.reply.WriteOk();
  co_return co_await hash.Save();
}

// What a command does with the field that argument 2 names.
using FieldAction = Status (*)(CommandContext&, Collection& hash,
                               const std::optional<CollectionMember>&);

template <FieldAction kAction>
Task<Status> HandleField(CommandContext& context) {
  Collection hash(context.transaction, context.keys[0], kHash);
  CO_RETURN_IF_ERROR(co_await hash.Open());
  CO_ASSIGN_OR_RETURN(const auto field, co_await hash.Find(context.arguments[2]));
  CO_RETURN_IF_ERROR(kAction(context, hash, field));
  co_return co_await hash.Save();
}

Status SetIfAbsent(CommandContext& context, Collection& hash,
                   const std::optional<CollectionMember>& field) {
  context.reply.WriteInteger(!field);
  return field ? Status() : hash.Write(field, {context.arguments[2], context.arguments[3]});
}

Status WriteExistence(CommandContext& context, Collection&,
                      const std::optional<CollectionMember>& field) {
  context.reply.WriteInteger(field.has_value());
  return {};
}

Status WriteLength(CommandContext& context, Collection&,
                   const std::optional<CollectionMember>& field) {
  context.reply.WriteInteger(field ? field->value.size() : 0);
  return {};
}

// Keeps the deadline of `field`.
Status ReplaceValue(Collection& hash, const std::optional<CollectionMember>& field,
                    std::string_view name, std::string_view value) {
  return hash.Write(field,
                    {.name = name, .value = value, .expiry = field ? field->expiry : kNoExpiry});
}

Task<Status> HandleIncrement(CommandContext& context) {
  const std::string_view name = context.arguments[2];
  CO_ASSIGN_OR_RETURN(const int64_t increment, ParseIntegerArgument(context.arguments[3]));
  Collection hash(context.transaction, context.keys[0], kHash);
  CO_RETURN_IF_ERROR(co_await hash.Open());
  CO_ASSIGN_OR_RETURN(const auto field, co_await hash.Find(name));
  const std::string_view old_text = field ? field->value : "0";
  CO_ASSIGN_OR_RETURN(const int64_t value,
                      ParseIntegerArgument(old_text, "ERR hash value is not an integer"));
  CO_ASSIGN_OR_RETURN(const int64_t sum, AddIntegers(value, increment));
  const fmt::format_int text(sum);
  CO_RETURN_IF_ERROR(ReplaceValue(hash, field, name, {text.data(), text.size()}));
  context.reply.WriteInteger(sum);
  co_return co_await hash.Save();
}

Task<Status> HandleIncrementByFloat(CommandContext& context) {
  const std::string_view name = context.arguments[2];
  CO_ASSIGN_OR_RETURN(const auto increment, ParseLongDoubleArgument(context.arguments[3]));
  if (std::isinf(increment)) co_return MakeUserError("ERR value is NaN or Infinity");
  Collection hash(context.transaction, context.keys[0], kHash);
  CO_RETURN_IF_ERROR(co_await hash.Open());
  CO_ASSIGN_OR_RETURN(const auto field, co_await hash.Find(name));
  const std::string_view old_text = field ? field->value : "0";
  CO_ASSIGN_OR_RETURN(const auto value,
                      ParseLongDoubleArgument(old_text, "ERR hash value is not a float"));
  CO_ASSIGN_OR_RETURN(const std::string sum, AddAndFormatFloats(value, increment));
  CO_RETURN_IF_ERROR(ReplaceValue(hash, field, name, sum));
  context.reply.WriteBulkString(sum);
  co_return co_await hash.Save();
}

Task<Status> HandleGetDelete(CommandContext& context) {
  const Arguments names = context.arguments.subspan(4);
  CO_ASSIGN_OR_RETURN(const int64_t field_count, ParseIntegerArgument(context.arguments[3]));
  if (field_count != std::ssize(names)) {
    co_return MakeUserError(
        "ERR numfields should be greater than 0 and match the provided number of fields");
  }
  if (!IsKeyword(context.arguments[2], "fields")) co_return MakeUserError(kSyntaxError);
  Collection hash(context.transaction, context.keys[0], kHash);
  CO_RETURN_IF_ERROR(co_await hash.Open());
  context.reply.WriteArrayHeader(names.size());
  for (const std::string_view name : names) {
    CO_ASSIGN_OR_RETURN(const auto field, co_await hash.Find(name));
    field ? context.reply.WriteBulkString(field->value) : context.reply.WriteNull();
    if (field) hash.Remove(*field);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return co_await hash.Save();
}

constexpr Command kCommands[] = {
    {"hset", -4, kFastInsert | CommandTrait::kVariadic, kOneKey, 0,
     Bind<HandleSetFields, /*replies_with_count=*/true>, kMemberAfterKey},
    {"hmset", -4, kFastInsert | CommandTrait::kVariadic, kOneKey, 0,
     Bind<HandleSetFields, /*replies_with_count=*/false>, kMemberAfterKey},
    {"hsetnx", 4, kFastInsert, kOneKey, 0, HandleField<SetIfAbsent>, kMemberAfterKey},
    {"hincrby", 4, kFastInsert, kOneKey, 0, HandleIncrement, kMemberAfterKey},
    {"hincrbyfloat", 4, kFastInsert, kOneKey, 0, HandleIncrementByFloat, kMemberAfterKey},
    {"hdel", -3, kFastWrite | CommandTrait::kVariadic, kOneKey, 0, Bind<HandleMemberRemoval, kHash>,
     kMemberAfterKey},
    {"hgetdel", -5, kFastWrite | CommandTrait::kVariadic, kOneKey, 0, HandleGetDelete},
    {"hget", 3, kFastRead, kOneKey, 0, Bind<HandleMemberLookup, kHash>, kMemberAfterKey},
    {"hmget", -3, kFastRead | CommandTrait::kVariadic, kOneKey, 0,
     Bind<HandleMultiMemberLookup, kHash>},
    {"hexists", 3, kFastRead, kOneKey, 0, HandleField<WriteExistence>, kMemberAfterKey},
    {"hstrlen", 3, kFastRead, kOneKey, 0, HandleField<WriteLength>, kMemberAfterKey},
    {"hlen", 2, kFastRead, kOneKey, 0, Bind<HandleMemberCount, kHash>},
    {"hgetall", 2, kSlowRead, kOneKey, 0,
     Bind<HandleAllMembers, kHash, MemberParts::kNameAndValue>},
    {"hkeys", 2, kSlowRead, kOneKey, 0, Bind<HandleAllMembers, kHash, MemberParts::kName>},
    {"hvals", 2, kSlowRead, kOneKey, 0, Bind<HandleAllMembers, kHash, MemberParts::kValue>},
    {"hrandfield", -2, kSlowRead, kOneKey, 0, Bind<HandleRandomMembers, kHash>},
    {"hscan", -3, kSlowRead, kOneKey, 0, Bind<HandleMemberScan, kHash>},
};

}  // namespace

std::span<const Command> GetHashCommands() { return kCommands; }

}  // namespace pinkv
