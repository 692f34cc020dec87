#include "server/commands/multi_key_pop.h"

#include "server/commands/blocking.h"
#include "server/commands/handler_support.h"

namespace pinkv {
namespace {

Task<Result<const Key*>> SearchKeys(CommandContext& context, size_t key_count, ValueType type,
                                    std::optional<Duration> timeout) {
  for (const Key& key : context.keys.first(key_count)) {
    const std::optional<KeyInfo> info = context.transaction.Find(key);
    if (info && info->type == type) co_return &key;
    if (info && !HasWaited(context)) co_return MakeUserError(kWrongTypeError);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  context.reply.WriteNullArray();
  if (timeout) BlockOnKeys(context, {.key_count = key_count, .timeout = *timeout});
  co_return nullptr;
}

}  // namespace

Result<Direction> ParseEnd(std::string_view argument, const EndNames& names) {
  if (IsKeyword(argument, names[0])) return Direction::kAscending;
  if (IsKeyword(argument, names[1])) return Direction::kDescending;
  return MakeUserError(kSyntaxError);
}

Result<MultiPopOptions> ParseMultiPopOptions(const CommandContext& context, const EndNames& names,
                                             bool is_blocking) {
  const Arguments rest = context.arguments.subspan((is_blocking ? 3 : 2) + context.keys.size());
  if (rest.empty()) return MakeUserError(kSyntaxError);
  MultiPopOptions options;
  ASSIGN_OR_RETURN(options.direction, ParseEnd(rest[0], names));
  const bool has_count = rest.size() >= 3 && IsKeyword(rest[1], "count");
  if (has_count) {
    ASSIGN_OR_RETURN(options.count,
                     ParseCountArgument(rest[2], 1, "ERR count should be greater than 0"));
  }
  if (rest.size() != (has_count ? 3 : 1)) return MakeUserError(kSyntaxError);
  if (is_blocking) {
    ASSIGN_OR_RETURN(options.timeout, ParseTimeoutSeconds(context.arguments[1]));
  }
  return options;
}

ReadyOrTask<Result<const Key*>> SelectPoppedKey(CommandContext& context, size_t key_count,
                                                ValueType type, std::optional<Duration> timeout) {
  const std::optional<KeyInfo> info = context.transaction.Find(context.keys.front());
  if (info && info->type == type) return &context.keys.front();
  return SearchKeys(context, key_count, type, timeout);
}

}  // namespace pinkv
