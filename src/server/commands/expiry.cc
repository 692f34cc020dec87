#include "server/commands/expiry.h"

#include "server/commands/arguments.h"

namespace pinkv {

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

void ExpireKeyAt(Transaction& transaction, const Key& key, UnixMillis expiry) {
  expiry <= transaction.now() ? transaction.Delete(key) : transaction.SetExpiry(key, expiry);
}

}  // namespace pinkv
