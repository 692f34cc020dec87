// The arguments of SCAN, HSCAN, SSCAN and ZSCAN. Failures are user errors.
#pragma once

#include <optional>
#include <string_view>

#include "server/commands/command.h"

namespace pinkv {

// Bounds the time to match one page, during which the key of a collection is locked.
inline constexpr size_t kMaxPatternBytes = 1024;

struct ScanOptions {
  std::string_view pattern = "*";
  uint64_t count = 10;
  std::optional<std::string_view> type_name;  // TYPE, in lower case.
  bool omits_values = false;                  // NOVALUES or NOSCORES.
};

// As TYPE prints it.
std::string_view GetTypeName(ValueType type);

Result<uint64_t> ParseScanCursor(std::string_view argument);
// `arguments` follow the cursor. `collection_type` is nullopt for SCAN.
Result<ScanOptions> ParseScanOptions(Arguments arguments, std::optional<ValueType> collection_type);

}  // namespace pinkv
