#include "tools/cli/quantities.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

namespace pinkv {
namespace {

struct Unit {
  std::string_view name;
  double factor;
};

constexpr auto kSizeUnits = std::to_array<Unit>({{"", 1},
                                                 {"b", 1},
                                                 {"kb", 1e3},
                                                 {"mb", 1e6},
                                                 {"gb", 1e9},
                                                 {"tb", 1e12},
                                                 {"kib", 0x1p10},
                                                 {"mib", 0x1p20},
                                                 {"gib", 0x1p30},
                                                 {"tib", 0x1p40}});
constexpr auto kDurationUnits = std::to_array<Unit>(
    {{"ms", 1e6}, {"s", 1e9}, {"m", 60e9}, {"min", 60e9}, {"h", 3600e9}, {"d", 86400e9}});

struct Quantity {
  int64_t value;
  std::string unit_name;  // As written.
};

std::optional<Quantity> ParseQuantity(const std::string& text, std::span<const Unit> units) {
  const absl::string_view trimmed = absl::StripAsciiWhitespace(text);
  double number = 0;
  const auto [end, error] =
      std::from_chars(trimmed.begin(), trimmed.end(), number, std::chars_format::fixed);
  const std::string name(absl::StripAsciiWhitespace(trimmed.substr(end - trimmed.begin())));
  const auto unit = std::ranges::find(units, absl::AsciiStrToLower(name), &Unit::name);
  if (error != std::errc() || unit == units.end()) return std::nullopt;
  const double value = number * unit->factor;
  if (std::isnan(value) || value < 0 || value >= 0x1p62) return std::nullopt;
  // Only an exact 0 may become 0, which turns some limits off.
  return Quantity{std::max<int64_t>(std::llround(value), value > 0), name};
}

}  // namespace

Result<uint64_t> ParseSize(const std::string& text) {
  if (const auto size = ParseQuantity(text, kSizeUnits)) return size->value;
  return MakeError(ErrorCode::kInvalidArgument,
                   "expected a size in B, KB, MB, GB, TB, KiB, MiB, GiB or TiB, got {:?}", text);
}

Result<uint64_t> ParseSizeLimit(const std::string& text) {
  ASSIGN_OR_RETURN(const uint64_t bytes, ParseSize(text));
  if (bytes >= kMinSizeWithoutUnit || !ParseQuantity(text, kSizeUnits)->unit_name.empty()) {
    return bytes;
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "{0:?} has no unit; write \"{0}GiB\" or \"{0}MB\", or \"{0}B\" for bytes", text);
}

Result<uint64_t> ParseRate(const std::string& text) {
  const std::string size_text(absl::StripSuffix(absl::StripAsciiWhitespace(text), "/s"));
  ASSIGN_OR_RETURN(const uint64_t bytes, ParseSize(size_text));
  if (bytes == 0) return bytes;
  const std::string unit_name = ParseQuantity(size_text, kSizeUnits)->unit_name;
  if (unit_name.ends_with('b') && absl::ascii_isupper(unit_name.front())) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} could mean bits or bytes; write bytes per second, with a capital B",
                     text);
  }
  return ParseSizeLimit(size_text);
}

Result<Duration> ParseDuration(const std::string& text) {
  const auto duration = ParseQuantity(text, kDurationUnits);
  if (!duration) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "expected a duration with the unit ms, s, m, h or d, got {:?}", text);
  }
  if (duration->unit_name != "M") return Duration(duration->value);
  return MakeError(ErrorCode::kInvalidArgument,
                   "{:?} could mean minutes or months; write m for minutes or d for days", text);
}

Result<uint64_t> ParseCount(const std::string& text) {
  if (uint64_t count = 0; absl::SimpleAtoi(text, &count)) return count;
  return MakeError(ErrorCode::kInvalidArgument, "expected a non-negative integer, got {:?}", text);
}

std::string FormatSize(uint64_t bytes) {
  if (bytes < kKiB) return fmt::format("{} B", bytes);
  double value = static_cast<double>(bytes) / kKiB;
  size_t prefix_index = 0;
  for (; value >= kKiB; ++prefix_index) value /= kKiB;
  return fmt::format("{:.1f} {}iB", value, "KMGTPE"[prefix_index]);
}

std::string FormatProgress(uint64_t bytes_done, uint64_t bytes_total) {
  if (bytes_total == 0) return "-";
  return fmt::format("{} of {} ({}%)", FormatSize(bytes_done), FormatSize(bytes_total),
                     bytes_done * 100 / bytes_total);
}

std::string FormatDuration(Duration duration) {
  if (duration < 1s) return fmt::format("{} ms", duration / 1ms);
  if (duration < 1min) return fmt::format("{}.{} s", duration / 1s, duration % 1s / 100ms);
  if (duration < 1h) return fmt::format("{} min {} s", duration / 1min, duration % 1min / 1s);
  return fmt::format("{} h {} min", duration / 1h, duration % 1h / 1min);
}

}  // namespace pinkv
