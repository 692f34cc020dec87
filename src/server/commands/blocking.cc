#include "server/commands/blocking.h"

#include <algorithm>
#include <cmath>

#include "server/commands/arguments.h"

namespace pinkv {
namespace {

// Valkey refuses a deadline past 2^63 ms. The margin stands for the present time.
constexpr long double kMaxTimeoutMillis = 0x1p63L - 0x1p41L;
// A deadline in nanoseconds must not overflow.
constexpr Duration kMaxEffectiveTimeout = std::chrono::years(100);

Result<Duration> ConvertTimeout(long double timeout_ms) {
  if (timeout_ms < 0) return MakeUserError("ERR timeout is negative");
  if (timeout_ms > kMaxTimeoutMillis) return MakeUserError("ERR timeout is out of range");
  return std::min<int64_t>(static_cast<int64_t>(timeout_ms), kMaxEffectiveTimeout / 1ms) * 1ms;
}

}  // namespace

Result<Duration> ParseTimeoutSeconds(std::string_view argument) {
  ASSIGN_OR_RETURN(const long double seconds,
                   ParseLongDoubleArgument(argument, "ERR timeout is not a float or out of range"));
  return ConvertTimeout(std::ceil(seconds * 1000));
}

Result<Duration> ParseTimeoutMillis(std::string_view argument) {
  ASSIGN_OR_RETURN(const int64_t timeout_ms,
                   ParseIntegerArgument(argument, "ERR timeout is not an integer or out of range"));
  return ConvertTimeout(timeout_ms);
}

}  // namespace pinkv
