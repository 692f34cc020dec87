#include "server/commands/expiry.h"

#include "server/commands/arguments.h"
#include "server/commands/collection.h"

namespace pinkv {
namespace {

Task<Status> SetHashDeadline(Transaction& transaction, const Key& key, UnixMillis deadline) {
  Collection hash(transaction, key, ValueType::kHash);
  co_return co_await hash.SetKeyDeadline(deadline);
}

}  // namespace

Result<UnixMillis> ParseExpiry(const CommandContext& context, std::string_view argument,
                               ExpiryFormat format, int64_t minimum) {
  ASSIGN_OR_RETURN(const int64_t amount, ParseIntegerArgument(argument));
  const UnixMillis base = format.is_absolute ? 0 : context.transaction.now();
  UnixMillis expiry = 0;
  if (amount < minimum || __builtin_mul_overflow(amount, format.unit_millis, &expiry) ||
      __builtin_add_overflow(expiry, base, &expiry)) {
    return MakeUserError(fmt::format("ERR invalid expire time in '{}' command",
                                     absl::AsciiStrToLower(std::string(context.arguments[0]))));
  }
  return expiry;
}

std::optional<ExpiryFormat> FindExpiryFormat(std::string_view option) {
  if (IsKeyword(option, "ex")) return kRelativeSeconds;
  if (IsKeyword(option, "px")) return kRelativeMillis;
  if (IsKeyword(option, "exat")) return kAbsoluteSeconds;
  if (IsKeyword(option, "pxat")) return kAbsoluteMillis;
  return std::nullopt;
}

int64_t FormatDeadline(Transaction& transaction, UnixMillis deadline, ExpiryFormat format) {
  const UnixMillis base = format.is_absolute ? 0 : transaction.now();
  const uint64_t millis = std::max<int64_t>(deadline - base, 0);
  return static_cast<int64_t>((millis + format.unit_millis / 2) / format.unit_millis);
}

Result<ExpireConditions> ParseExpireConditions(Arguments options) {
  ExpireConditions conditions;
  for (const std::string_view option : options) {
    if (IsKeyword(option, "nx")) {
      conditions.if_persistent = true;
    } else if (IsKeyword(option, "xx")) {
      conditions.if_volatile = true;
    } else if (IsKeyword(option, "gt")) {
      conditions.if_later = true;
    } else if (IsKeyword(option, "lt")) {
      conditions.if_earlier = true;
    } else {
      return MakeUserError(fmt::format("ERR Unsupported option {}", option.substr(0, 128)));
    }
  }
  if (conditions.if_persistent &&
      (conditions.if_volatile || conditions.if_later || conditions.if_earlier)) {
    return MakeUserError("ERR NX and XX, GT or LT options at the same time are not compatible");
  }
  if (conditions.if_later && conditions.if_earlier) {
    return MakeUserError("ERR GT and LT options at the same time are not compatible");
  }
  return conditions;
}

ReadyOrTask<Status> SetKeyDeadline(Transaction& transaction, const Key& key, const KeyInfo& info,
                                   UnixMillis deadline) {
  if (!info.field_deadlines.empty()) [[unlikely]]
    return SetHashDeadline(transaction, key, deadline);
  transaction.SetExpiry(key, deadline);
  return Status();
}

ReadyOrTask<Status> ExpireKeyAt(Transaction& transaction, const Key& key, const KeyInfo& info,
                                UnixMillis deadline) {
  if (deadline > transaction.GetExpiryTime())
    return SetKeyDeadline(transaction, key, info, deadline);
  transaction.Delete(key);
  return Status();
}

}  // namespace pinkv
