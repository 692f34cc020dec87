#include "server/commands/arguments.h"

#include "server/resp/numbers.h"

namespace pinkv {
namespace {

template <typename T>
Result<T> RequireValue(std::optional<T> value, std::string_view error_reply) {
  if (!value) return MakeUserError(error_reply);
  return *value;
}

}  // namespace

Result<int64_t> ParseIntegerArgument(std::string_view argument, std::string_view error_reply) {
  return RequireValue(ParseInteger(argument), error_reply);
}

Result<uint64_t> ParseCountArgument(std::string_view argument, int64_t minimum,
                                    std::string_view error_reply) {
  const std::optional<int64_t> count = ParseInteger(argument);
  if (!count || *count < minimum) return MakeUserError(error_reply);
  return static_cast<uint64_t>(*count);
}

Result<double> ParseDoubleArgument(std::string_view argument, std::string_view error_reply) {
  return RequireValue(ParseDouble(argument), error_reply);
}

Result<long double> ParseLongDoubleArgument(std::string_view argument,
                                            std::string_view error_reply) {
  return RequireValue(ParseLongDouble(argument), error_reply);
}

}  // namespace pinkv
