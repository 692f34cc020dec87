// The flags of pinkv-bench.
#pragma once

#include <optional>

#include "load/options.h"

namespace pinkv::bench {

// `arguments` excludes the program name. Returns nullopt after printing the help text.
Result<std::optional<Options>> ParseCommandLine(const std::vector<std::string>& arguments);

}  // namespace pinkv::bench
