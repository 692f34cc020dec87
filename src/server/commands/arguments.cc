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

Status CheckScoreTextSize(std::string_view argument) {
  if (argument.size() <= kMaxDoubleBytes) return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "value is not a valid float: its {} bytes exceed the limit of {} bytes",
                   argument.size(), kMaxDoubleBytes);
}

Result<double> ParseDoubleArgument(std::string_view argument, std::string_view error_reply) {
  RETURN_IF_ERROR(CheckScoreTextSize(argument));
  return RequireValue(ParseDouble(argument), error_reply);
}

Result<long double> ParseLongDoubleArgument(std::string_view argument,
                                            std::string_view error_reply) {
  return RequireValue(ParseLongDouble(argument), error_reply);
}

}  // namespace pinkv
