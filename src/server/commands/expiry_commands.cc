// EXPIRE, TTL, PERSIST and their variants. None reads a value.
#include <limits>

#include "server/commands/expiry.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"

namespace pinkv {
namespace {

struct ExpireConditions {
  bool if_persistent = false;
  bool if_volatile = false;
  bool if_later = false;
  bool if_earlier = false;

  // A persistent key counts as expiring infinitely late.
  bool AllowChange(UnixMillis current, UnixMillis requested) const {
    if (current == kNoExpiry) return !if_volatile && !if_later;
    return !if_persistent && (!if_later || requested > current) &&
           (!if_earlier || requested < current);
  }
};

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

Task<Status> HandleExpire(CommandContext& context, ExpiryFormat format) {
  CO_ASSIGN_OR_RETURN(const auto conditions, ParseExpireConditions(context.arguments.subspan(3)));
  CO_ASSIGN_OR_RETURN(const UnixMillis expiry, ParseExpiry(context, context.arguments[2], format,
                                                           std::numeric_limits<int64_t>::min()));
  const std::optional<KeyInfo> info = context.transaction.Find(context.keys[0]);
  const bool is_allowed = info && conditions.AllowChange(info->expiry, expiry);
  if (is_allowed) ExpireKeyAt(context.transaction, context.keys[0], expiry);
  context.reply.WriteInteger(is_allowed);
  co_return {};
}

Task<Status> HandleTtl(CommandContext& context, ExpiryFormat format) {
  const std::optional<KeyInfo> info = context.transaction.Find(context.keys[0]);
  if (!info || info->expiry == kNoExpiry) {
    context.reply.WriteInteger(info ? -1 : -2);
    co_return {};
  }
  const UnixMillis base = format.is_absolute ? 0 : context.transaction.now();
  const uint64_t millis = std::max<int64_t>(info->expiry - base, 0);
  context.reply.WriteInteger((millis + format.unit_millis / 2) / format.unit_millis);
  co_return {};
}

Task<Status> HandlePersist(CommandContext& context) {
  const std::optional<KeyInfo> info = context.transaction.Find(context.keys[0]);
  const bool is_volatile = info && info->expiry != kNoExpiry;
  if (is_volatile) context.transaction.SetExpiry(context.keys[0], kNoExpiry);
  context.reply.WriteInteger(is_volatile);
  co_return {};
}

constexpr Command kCommands[] = {
    {"expire", -3, kFastWrite | CommandTrait::kUsesTime, kOneKey, 0,
     Bind<HandleExpire, kRelativeSeconds>},
    {"pexpire", -3, kFastWrite | CommandTrait::kUsesTime, kOneKey, 0,
     Bind<HandleExpire, kRelativeMillis>},
    {"expireat", -3, kFastWrite | CommandTrait::kUsesTime, kOneKey, 0,
     Bind<HandleExpire, kAbsoluteSeconds>},
    {"pexpireat", -3, kFastWrite | CommandTrait::kUsesTime, kOneKey, 0,
     Bind<HandleExpire, kAbsoluteMillis>},
    {"ttl", 2, kFastRead, kOneKey, 0, Bind<HandleTtl, kRelativeSeconds>},
    {"pttl", 2, kFastRead, kOneKey, 0, Bind<HandleTtl, kRelativeMillis>},
    {"expiretime", 2, kFastRead, kOneKey, 0, Bind<HandleTtl, kAbsoluteSeconds>},
    {"pexpiretime", 2, kFastRead, kOneKey, 0, Bind<HandleTtl, kAbsoluteMillis>},
    {"persist", 2, kFastWrite | CommandTrait::kUsesTime, kOneKey, 0, HandlePersist},
};

}  // namespace

std::span<const Command> GetExpiryCommands() { return kCommands; }

}  // namespace pinkv
