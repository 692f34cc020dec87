#include "base/logging.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <memory>
#include <utility>

namespace pinkv {
namespace {

spdlog::logger& GetLogger() {
  static spdlog::logger logger("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  return logger;
}

spdlog::level::level_enum ConvertLevel(LogLevel level) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err, spdlog::level::off};
  return kLevels[std::to_underlying(level)];
}

}  // namespace

void SetLogLevel(LogLevel level) { GetLogger().set_level(ConvertLevel(level)); }

void WriteLogMessage(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (!GetLogger().should_log(ConvertLevel(level))) return;
  GetLogger().log(ConvertLevel(level), fmt::vformat(format, arguments));
}

}  // namespace pinkv
