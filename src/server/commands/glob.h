// The patterns of KEYS and of the MATCH option.
#pragma once

#include <optional>
#include <string_view>

#include "base/result.h"
#include "runtime/async/task.h"

namespace pinkv {

// Supports *, ?, [abc], [^abc], [a-z] and backslash escapes. Takes at most
// O(pattern.size() * text.size()) time, and no recursion.
class GlobMatcher {
 public:
  // Reading this much of the pattern takes about two microseconds.
  static constexpr size_t kPatternBytesPerIteration = 512;

  GlobMatcher(std::string_view pattern, std::string_view text);

  // Reads about `max_bytes` of the pattern, or one longer class. Returns the number of bytes read.
  size_t Advance(size_t max_bytes = kPatternBytesPerIteration);
  // nullopt until the match is decided.
  std::optional<bool> result() const { return result_; }

 private:
  // Returns the number of pattern bytes read.
  size_t MatchElement();

  std::string_view pattern_;
  std::string_view text_;
  // After a mismatch only the latest '*' needs to take another byte.
  std::optional<std::string_view> pattern_after_star_;
  std::string_view text_after_star_;
  std::optional<bool> result_;
};

// nullopt unless the match takes so little time that a page of names needs no PaceLoop for it.
std::optional<bool> TryMatchGlob(std::string_view pattern, std::string_view text);

// Awaits PaceLoop(context, iteration_count) at least once. Both views stay valid meanwhile.
Task<Result<bool>> MatchGlob(auto& context, std::string_view pattern, std::string_view text) {
  GlobMatcher matcher(pattern, text);
  do {
    const size_t iteration_count = 1 + matcher.Advance() / GlobMatcher::kPatternBytesPerIteration;
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, iteration_count));
  } while (!matcher.result());
  co_return *matcher.result();
}

}  // namespace pinkv
