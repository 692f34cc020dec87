// Commands on part of a string, or on a string as a number. Edits keep the key's expiry.
#include <limits>
#include <string>

#include "commands/families.h"
#include "commands/handler_support.h"

namespace pinkv {
namespace {

// INCR and DECR have no increment argument.
Result<int64_t> ParseIncrement(Arguments arguments, int64_t sign) {
  if (arguments.size() == 2) return sign;
  ASSIGN_OR_RETURN(const int64_t amount, ParseIntegerArgument(arguments[2]));
  if (sign < 0 && amount == std::numeric_limits<int64_t>::min()) {
    return MakeUserError("ERR decrement would overflow");
  }
  return sign * amount;
}

Task<Status> HandleIncrement(CommandContext& context, int64_t sign) {
  const Key& key = context.keys[0];
  CO_ASSIGN_OR_RETURN(const int64_t increment, ParseIncrement(context.arguments, sign));
  CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadString(context.transaction, key));
  CO_ASSIGN_OR_RETURN(const int64_t value, ParseIntegerArgument(stored.value.value_or("0")));
  CO_ASSIGN_OR_RETURN(const int64_t sum, AddIntegers(value, increment));
  const fmt::format_int text(sum);
  context.transaction.Put(key, {.expiry = stored.expiry}, {text.data(), text.size()});
  context.reply.WriteInteger(sum);
  co_return {};
}

Task<Status> HandleIncrementByFloat(CommandContext& context) {
  const Key& key = context.keys[0];
  CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadString(context.transaction, key));
  CO_ASSIGN_OR_RETURN(const auto value, ParseLongDoubleArgument(stored.value.value_or("0")));
  CO_ASSIGN_OR_RETURN(const auto increment, ParseLongDoubleArgument(context.arguments[2]));
  CO_ASSIGN_OR_RETURN(const std::string sum, AddAndFormatFloats(value, increment));
  context.transaction.Put(key, {.expiry = stored.expiry}, sum);
  context.reply.WriteBulkString(sum);
  co_return {};
}

// Stores the string with `patch` at `offset`, padded with zero bytes, and replies with its length.
Status PatchString(CommandContext& context, const StoredString& stored, uint64_t offset,
                   std::string_view patch) {
  const std::string_view old_value = stored.value.value_or("");
  const uint64_t size = std::max(old_value.size(), offset + patch.size());
  if (size > kMaxValueBytes) {
    return MakeUserError("ERR string exceeds maximum allowed size (proto-max-bulk-len)");
  }
  std::string value;
  value.reserve(size);
  value.append(old_value).resize(size);
  patch.copy(value.data() + offset, patch.size());
  context.transaction.Put(context.keys[0], {.expiry = stored.expiry}, value);
  context.reply.WriteInteger(size);
  return {};
}

Task<Status> HandleAppend(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadString(context.transaction, context.keys[0]));
  co_return PatchString(context, stored, stored.value.value_or("").size(), context.arguments[2]);
}

Task<Status> HandleStringLength(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadString(context.transaction, context.keys[0]));
  context.reply.WriteInteger(stored.value.value_or("").size());
  co_return {};
}

Task<Status> HandleSetRange(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const int64_t offset, ParseIntegerArgument(context.arguments[2]));
  if (offset < 0) co_return MakeUserError("ERR offset is out of range");
  if (context.arguments[3].empty()) co_return co_await HandleStringLength(context);
  CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadString(context.transaction, context.keys[0]));
  co_return PatchString(context, stored, offset, context.arguments[3]);
}

// Both indexes are inclusive, and count from the end if negative.
std::string_view GetSubstring(std::string_view value, int64_t first, int64_t last) {
  if (first < 0 && last < first) return {};
  const int64_t size = std::ssize(value);
  if (first < 0) first = std::max<int64_t>(first + size, 0);
  if (last < 0) last = std::max<int64_t>(last + size, 0);
  last = std::min(last, size - 1);
  return first > last ? std::string_view() : value.substr(first, last - first + 1);
}

Task<Status> HandleGetRange(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const int64_t first, ParseIntegerArgument(context.arguments[2]));
  CO_ASSIGN_OR_RETURN(const int64_t last, ParseIntegerArgument(context.arguments[3]));
  CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadString(context.transaction, context.keys[0]));
  context.reply.WriteBulkString(GetSubstring(stored.value.value_or(""), first, last));
  co_return {};
}

constexpr Command kCommands[] = {
    {"incr", 2, kFastInsert, kOneKey, 0, Bind<HandleIncrement, 1>},
    {"decr", 2, kFastInsert, kOneKey, 0, Bind<HandleIncrement, -1>},
    {"incrby", 3, kFastInsert, kOneKey, 0, Bind<HandleIncrement, 1>},
    {"decrby", 3, kFastInsert, kOneKey, 0, Bind<HandleIncrement, -1>},
    {"incrbyfloat", 3, kFastInsert, kOneKey, 0, HandleIncrementByFloat},
    {"append", 3, kFastInsert, kOneKey, 0, HandleAppend},
    {"strlen", 2, kFastRead, kOneKey, 0, HandleStringLength},
    {"setrange", 4, kSlowInsert, kOneKey, 0, HandleSetRange},
    {"getrange", 4, kSlowRead, kOneKey, 0, HandleGetRange},
    {"substr", 4, kSlowRead, kOneKey, 0, HandleGetRange},
};

}  // namespace

std::span<const Command> GetStringEditCommands() { return kCommands; }

}  // namespace pinkv
