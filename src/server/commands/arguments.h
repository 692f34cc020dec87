// Parsing of command arguments. Failures are user errors.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "server/commands/errors.h"

namespace pinkv {

// Compares with the lower-case `keyword`, ignoring the case of `argument`.
inline bool IsKeyword(std::string_view argument, std::string_view keyword) {
  return std::ranges::equal(argument, keyword, {}, absl::ascii_tolower);
}

Result<int64_t> ParseIntegerArgument(std::string_view argument,
                                     std::string_view error_reply = kNotAnIntegerError);
// Accepts an integer of at least `minimum`, which is not negative.
Result<uint64_t> ParseCountArgument(
    std::string_view argument, int64_t minimum = 0,
    std::string_view error_reply = "ERR value is out of range, must be positive");
// Fails with kLimitExceeded past kMaxDoubleBytes.
Status CheckScoreTextSize(std::string_view argument);
Result<double> ParseDoubleArgument(std::string_view argument,
                                   std::string_view error_reply = kNotAFloatError);
Result<long double> ParseLongDoubleArgument(std::string_view argument,
                                            std::string_view error_reply = kNotAFloatError);

}  // namespace pinkv
