// Diagnostic log on standard error. Thread-safe. Format users' text with {:?}, which escapes it.
#pragma once

#include <fmt/format.h>

#include <string_view>

namespace pinkv {

enum class LogLevel { kDebug, kInfo, kWarning, kError, kOff };

// Messages below `level` are dropped. The default is kInfo.
void SetLogLevel(LogLevel level);
void WriteLogMessage(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <typename... Args>
void LogDebug(fmt::format_string<Args...> format, Args&&... arguments) {
  WriteLogMessage(LogLevel::kDebug, format, fmt::make_format_args(arguments...));
}
template <typename... Args>
void LogInfo(fmt::format_string<Args...> format, Args&&... arguments) {
  WriteLogMessage(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}
template <typename... Args>
void LogWarning(fmt::format_string<Args...> format, Args&&... arguments) {
  WriteLogMessage(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}
template <typename... Args>
void LogError(fmt::format_string<Args...> format, Args&&... arguments) {
  WriteLogMessage(LogLevel::kError, format, fmt::make_format_args(arguments...));
}

}  // namespace pinkv
