#include "server/commands/glob.h"

#include <algorithm>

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

GlobMatcher::GlobMatcher(std::string_view pattern, std::string_view text)
    : pattern_(pattern), text_(text) {
  // As in Valkey, "**" does not match the empty string.
  if (pattern == "*" || text.empty()) result_ = pattern == "*" || pattern.empty();
}

size_t GlobMatcher::Advance(size_t max_bytes) {
  size_t byte_count = 0;
  while (!result_ && byte_count < max_bytes) byte_count += MatchElement();
  return byte_count;
}

std::optional<bool> TryMatchGlob(std::string_view pattern, std::string_view text) {
  constexpr size_t kMaxPatternBytes = 64;
  if (pattern.size() > kMaxPatternBytes) return std::nullopt;
  GlobMatcher matcher(pattern, text);
  matcher.Advance(kMaxPatternBytes);
  return matcher.result();
}

[[gnu::always_inline]] inline size_t GlobMatcher::MatchElement() {
  if (pattern_.starts_with('*')) {
    pattern_.remove_prefix(1);
    if (pattern_.empty()) result_ = true;
    pattern_after_star_ = pattern_;
    text_after_star_ = text_;
    return 1;
  }
  if (text_.empty()) {
    result_ = pattern_.empty();
    return 1;
  }
  const size_t initial_size = pattern_.size();
  const bool is_match = !pattern_.empty() && ConsumeElement(pattern_, text_.front());
  const size_t byte_count = std::max<size_t>(initial_size - pattern_.size(), 1);
  if (is_match) {
    text_.remove_prefix(1);
  } else if (pattern_after_star_) {
    text_after_star_.remove_prefix(1);
    pattern_ = *pattern_after_star_;
    text_ = text_after_star_;
  } else {
    result_ = false;
  }
  return byte_count;
}

}  // namespace pinkv
