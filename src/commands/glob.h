// The patterns of KEYS and of the MATCH option.
#pragma once

#include <string_view>

namespace pinkv {

// Supports *, ?, [abc], [^abc], [a-z] and backslash escapes. Takes at most
// O(pattern.size() * text.size()) time, and no recursion.
bool MatchesGlob(std::string_view pattern, std::string_view text);

}  // namespace pinkv
