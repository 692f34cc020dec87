// Invariant checks. They stay enabled in release builds.
#pragma once

#include <fmt/format.h>

#include <source_location>
#include <string_view>

namespace pinkv {

// Logs the failed condition and aborts the process.
[[noreturn]] void FailCheck(std::string_view condition, std::string_view detail = {},
                            std::source_location location = std::source_location::current());

}  // namespace pinkv

// PINKV_CHECK(condition) or PINKV_CHECK(condition, "format", arguments...). For programming errors
// only: input from a client, a peer or a disk produces an Error instead.
#define PINKV_CHECK(condition, ...)                  \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::pinkv::FailCheck(#condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))))
