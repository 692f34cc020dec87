#include "commands/glob.h"

#include <algorithm>
#include <optional>

namespace pinkv {
namespace {

// Consumes the character class that follows '[', and returns whether it contains `byte`.
bool ConsumeClass(std::string_view& pattern, char byte) {
  const bool is_negated = pattern.starts_with('^');
  if (is_negated) pattern.remove_prefix(1);
  bool is_listed = false;
  while (!pattern.empty() && pattern.front() != ']') {
    size_t size = 1;
    if (pattern.size() >= 2 && pattern[0] == '\\') {
      is_listed |= pattern[1] == byte;
      size = 2;
    } else if (pattern.size() >= 3 && pattern[1] == '-') {
      const auto [low, high] = std::minmax(pattern[0], pattern[2]);
      is_listed |= low <= byte && byte <= high;
      size = 3;
    } else {
      is_listed |= pattern[0] == byte;
    }
    pattern.remove_prefix(size);
  }
  if (!pattern.empty()) pattern.remove_prefix(1);
  return is_listed != is_negated;
}

// Consumes one element other than '*', and returns whether it matches `byte`.
bool ConsumeElement(std::string_view& pattern, char byte) {
  char element = pattern.front();
  pattern.remove_prefix(1);
  if (element == '?') return true;
  if (element == '[') return ConsumeClass(pattern, byte);
  if (element == '\\' && !pattern.empty()) {
    element = pattern.front();
    pattern.remove_prefix(1);
  }
  return element == byte;
}

}  // namespace

bool MatchesGlob(std::string_view pattern, std::string_view text) {
  // After a mismatch only the latest '*' needs to take another byte.
  std::optional<std::string_view> pattern_after_star;
  std::string_view text_after_star;
  while (!text.empty()) {
    if (pattern.starts_with('*')) {
      pattern.remove_prefix(1);
      if (pattern.empty()) return true;
      pattern_after_star = pattern;
      text_after_star = text;
    } else if (!pattern.empty() && ConsumeElement(pattern, text.front())) {
      text.remove_prefix(1);
    } else if (pattern_after_star) {
      text_after_star.remove_prefix(1);
      pattern = *pattern_after_star;
      text = text_after_star;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

}  // namespace pinkv
