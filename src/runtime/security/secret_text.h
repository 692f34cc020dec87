// The syntax of a secret file. See docs/security.md.
//
// Invariant: release 0.2.0 took every byte of a line as the value, and its clients and peers still
// do. So a line is taken whole or the file is refused; nothing is trimmed, unquoted or skipped as a
// comment. The exceptions are blank lines and kLiteralPrefix.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace pinkv {

// The rest of a line with this prefix is a value, whatever it looks like.
inline constexpr std::string_view kLiteralPrefix = "#literal:";

// The values of `text`, one per line. The message of an error continues a sentence whose subject is
// the file, and quotes nothing from `text`.
Result<std::vector<std::string>> ParseSecretLines(std::string_view text);

}  // namespace pinkv
