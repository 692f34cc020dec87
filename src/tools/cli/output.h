// Output of the command line. Unlike fmt::print, it does not throw if the stream is closed or full,
// which would abort the process inside a coroutine. RunCommandLine reports the failure at the end.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <utility>

namespace pinkv {

template <typename... Values>
void PrintText(std::FILE* stream, fmt::format_string<Values...> format, Values&&... values) {
  std::fputs(fmt::format(format, std::forward<Values>(values)...).c_str(), stream);
}

}  // namespace pinkv
