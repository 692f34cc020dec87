// Valkey commands whose features are out of scope.
#pragma once

#include <optional>
#include <string_view>

namespace pinkv {

// The feature that the command belongs to, such as "lists". Ignores case.
std::optional<std::string_view> FindUnsupportedFeature(std::string_view command_name);

}  // namespace pinkv
