#include "server/commands/scan_options.h"

#include <charconv>
#include <utility>

#include "server/commands/arguments.h"

namespace pinkv {
namespace {

// Leading zeros are accepted.
constexpr size_t kMaxCursorBytes = 1024;

Result<std::string_view> ParseTypeName(std::string_view argument) {
  for (const TypeDescriptor& type : ListTypeDescriptors()) {
    if (IsKeyword(argument, type.name)) return type.name;
  }
  if (IsKeyword(argument, GetTypeName(kUncertainType))) return GetTypeName(kUncertainType);
  return MakeUserError(fmt::format("ERR unknown type name '{}'", argument.substr(0, 128)));
}

}  // namespace

std::string_view GetTypeName(ValueType type) { return GetTypeDescriptor(type).name; }

Result<uint64_t> ParseScanCursor(std::string_view argument) {
  if (argument.starts_with('+')) argument.remove_prefix(1);
  if (argument.size() > kMaxCursorBytes) return MakeUserError("ERR invalid cursor");
  uint64_t cursor = 0;
  const auto [end, error] = std::from_chars(argument.begin(), argument.end(), cursor);
  if (error != std::errc() || end != argument.end()) return MakeUserError("ERR invalid cursor");
  return cursor;
}

Result<ScanOptions> ParseScanOptions(Arguments arguments,
                                     std::optional<ValueType> collection_type) {
  ScanOptions options;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const std::string_view option = arguments[index];
    const bool has_operand = index + 1 < arguments.size();
    if (IsKeyword(option, "match") && has_operand) {
      options.pattern = arguments[++index];
      if (options.pattern.size() > kMaxPatternBytes) {
        return MakeError(ErrorCode::kLimitExceeded, "pattern exceeds the limit of {} bytes",
                         kMaxPatternBytes);
      }
    } else if (IsKeyword(option, "count") && has_operand) {
      ASSIGN_OR_RETURN(const int64_t count, ParseIntegerArgument(arguments[++index]));
      if (count < 1) return MakeUserError(kSyntaxError);
      options.count = count;
    } else if (IsKeyword(option, "type") && has_operand && !collection_type) {
      ASSIGN_OR_RETURN(options.type_name, ParseTypeName(arguments[++index]));
    } else if (IsKeyword(option, "novalues")) {
      if (collection_type != ValueType::kHash) {
        return MakeUserError("ERR NOVALUES option can only be used in HSCAN");
      }
      options.omits_values = true;
    } else if (IsKeyword(option, "noscores")) {
      if (collection_type != ValueType::kSortedSet) {
        return MakeUserError("ERR NOSCORES option can only be used in ZSCAN");
      }
      options.omits_values = true;
    } else {
      return MakeUserError(kSyntaxError);
    }
  }
  return options;
}

}  // namespace pinkv
