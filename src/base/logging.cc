#include "base/logging.h"

#include <spdlog/logger.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>

#include <array>
#include <memory>
#include <mutex>
#include <utility>

#include "base/log_clock.h"
#include "base/standard_error.h"

namespace pinkv {
namespace {

class StandardErrorSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    WriteToStandardError({line.data(), line.size()});
  }
  void flush_() override {}
};

spdlog::logger& GetLogger() {
  static spdlog::logger logger("", std::make_shared<StandardErrorSink>());
  return logger;
}

spdlog::level::level_enum ConvertLevel(LogLevel level) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err, spdlog::level::off};
  return kLevels[std::to_underlying(level)];
}

class TimeFormatter final : public spdlog::custom_flag_formatter {
 public:
  explicit TimeFormatter(std::function<std::string()> format_time)
      : format_time_(std::move(format_time)) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    output.append(format_time_());
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<TimeFormatter>(format_time_);
  }

 private:
  std::function<std::string()> format_time_;
};

}  // namespace

void SetLogClock(std::function<std::string()> format_time) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<TimeFormatter>('*', std::move(format_time)).set_pattern("[%*] [%l] %v");
  GetLogger().set_formatter(std::move(formatter));
}

void SetLogLevel(LogLevel level) { GetLogger().set_level(ConvertLevel(level)); }

void WriteLogMessage(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (!GetLogger().should_log(ConvertLevel(level))) return;
  GetLogger().log(ConvertLevel(level), fmt::vformat(format, arguments));
}

}  // namespace pinkv
