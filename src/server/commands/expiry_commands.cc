// EXPIRE, TTL, PERSIST and their variants. They read a value only to change the deadline of a hash
// with field deadlines.
#include <limits>

#include "server/commands/expiry.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"

namespace pinkv {
namespace {

Task<Status> HandleExpire(CommandContext& context, ExpiryFormat format) {
  CO_ASSIGN_OR_RETURN(const auto conditions, ParseExpireConditions(context.arguments.subspan(3)));
  CO_ASSIGN_OR_RETURN(const UnixMillis expiry, ParseExpiry(context, context.arguments[2], format,
                                                           std::numeric_limits<int64_t>::min()));
  const std::optional<KeyInfo> info = context.transaction.Find(context.keys[0]);
  const bool is_allowed = info && conditions.AllowChange(info->GetKeyDeadline(), expiry);
  if (is_allowed)
    CO_RETURN_IF_ERROR(co_await ExpireKeyAt(context.transaction, context.keys[0], *info, expiry));
  context.reply.WriteInteger(is_allowed);
  co_return {};
}

Task<Status> HandleTtl(CommandContext& context, ExpiryFormat format) {
  const std::optional<KeyInfo> info = context.transaction.Find(context.keys[0]);
  if (!info || info->GetKeyDeadline() == kNoExpiry) {
    context.reply.WriteInteger(info ? -1 : -2);
    co_return {};
  }
  context.reply.WriteInteger(FormatDeadline(context.transaction, info->GetKeyDeadline(), format));
  co_return {};
}

Task<Status> HandlePersist(CommandContext& context) {
  const std::optional<KeyInfo> info = context.transaction.Find(context.keys[0]);
  const bool is_volatile = info && info->GetKeyDeadline() != kNoExpiry;
  if (is_volatile)
    CO_RETURN_IF_ERROR(
        co_await SetKeyDeadline(context.transaction, context.keys[0], *info, kNoExpiry));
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
