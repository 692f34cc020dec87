// How a request ended, and what a model concludes from it.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <expected>
#include <string>

namespace pinkv::bench {

enum class Outcome : uint8_t {
  kAcknowledged,
  kRefused,  // The server stated that it did not execute the request.
  kUnknown,  // The request may have been executed, or may be executed at any later time.
};

// An answer that no correct server could have given.
struct Violation {
  // The least number of completed writes that the answer omits; 0 if it is wrong in another way.
  uint64_t missing_write_count = 0;
  std::string message;
};

using Verdict = std::expected<void, Violation>;

template <typename... Args>
[[nodiscard]] std::unexpected<Violation> MakeStaleAnswer(uint64_t missing_write_count,
                                                         fmt::format_string<Args...> format,
                                                         Args&&... arguments) {
  return std::unexpected(
      Violation{missing_write_count, fmt::format(format, std::forward<Args>(arguments)...)});
}

template <typename... Args>
[[nodiscard]] std::unexpected<Violation> MakeWrongAnswer(fmt::format_string<Args...> format,
                                                         Args&&... arguments) {
  return MakeStaleAnswer(0, format, std::forward<Args>(arguments)...);
}

// Keeps the first message and adds up the missing writes.
inline void MergeVerdict(Verdict& total, Verdict part) {
  if (part) return;
  if (total) {
    total = std::move(part);
  } else {
    total.error().missing_write_count += part.error().missing_write_count;
  }
}

}  // namespace pinkv::bench
