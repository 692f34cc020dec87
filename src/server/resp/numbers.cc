#include "server/resp/numbers.h"

#include <absl/strings/ascii.h>
#include <fast_float/fast_float.h>
#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <cstdlib>

namespace pinkv {
namespace {

// Exceeds the length of the largest long double in fixed notation.
constexpr size_t kMaxLongDoubleBytes = 5120;
// A sign and 19 digits.
constexpr size_t kMaxIntegerBytes = 20;

char* WriteScientific(char* output, std::string_view digits, int exponent) {
  *output++ = digits.front();
  if (digits.size() > 1) *output++ = '.';
  return fmt::format_to(output, "{}e{:+}", digits.substr(1), exponent);
}

// Writes digits * 10^scale, choosing the notation by Valkey's thresholds.
char* WriteDecimal(char* output, std::string_view digits, int scale) {
  const int integer_digit_count = static_cast<int>(digits.size()) + scale;
  const int exponent = integer_digit_count - 1;
  if (scale > 7 || (scale < -6 && std::abs(exponent) > 3)) {
    return WriteScientific(output, digits, exponent);
  }
  if (scale >= 0) return std::fill_n(std::ranges::copy(digits, output).out, scale, '0');
  if (integer_digit_count > 0) {
    output = std::copy_n(digits.begin(), integer_digit_count, output);
    digits.remove_prefix(integer_digit_count);
  } else {
    *output++ = '0';
  }
  *output++ = '.';
  return std::ranges::copy(digits, std::fill_n(output, -integer_digit_count, '0')).out;
}

}  // namespace

std::optional<int64_t> ParseInteger(std::string_view text) {
  if (text.size() > kMaxIntegerBytes) return std::nullopt;
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  if (text.size() > 1 && text[text.front() == '-' ? 1 : 0] == '0') return std::nullopt;
  return value;
}

std::optional<double> ParseSaturatingDouble(std::string_view text) {
  if (text.size() > kMaxDoubleBytes) return std::nullopt;
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  double value = 0;
  const auto [end, error] = fast_float::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || std::isnan(value)) return std::nullopt;
  return value;
}

std::optional<double> ParseDouble(std::string_view text) {
  const std::optional<double> value = ParseSaturatingDouble(text);
  if (value && (*value == 0 || std::isinf(*value))) {
    const bool has_nonzero_significand = text.find_first_of("123456789") < text.find_first_of("eE");
    if (has_nonzero_significand) return std::nullopt;
  }
  return value;
}

std::optional<long double> ParseLongDouble(std::string_view text) {
  if (text.empty() || text.size() >= kMaxLongDoubleBytes || absl::ascii_isspace(text.front())) {
    return std::nullopt;
  }
  const std::string terminated(text);
  char* end = nullptr;
  errno = 0;
  const long double value = std::strtold(terminated.c_str(), &end);
  if (end != terminated.c_str() + terminated.size() || std::isnan(value)) return std::nullopt;
  if (errno == ERANGE && (value == 0 || std::isinf(value))) return std::nullopt;
  return value;
}

std::string_view FormatDouble(double value, DoubleBuffer& buffer) {
  if (std::isinf(value)) return value > 0 ? "inf" : "-inf";
  char* output = buffer.data();
  if (std::signbit(value)) *output++ = '-';
  value = std::abs(value);
  if (value <= 0x1p62) {
    const auto integer = static_cast<int64_t>(value);
    if (static_cast<double>(integer) == value) {
      return {buffer.data(), std::to_chars(output, buffer.end(), integer).ptr};
    }
  }
  // The shortest scientific form is "d[.ddd]e+dd".
  DoubleBuffer text;
  char* end = std::to_chars(text.begin(), text.end(), value, std::chars_format::scientific).ptr;
  end = std::remove_if(text.begin(), end, [](char byte) { return byte == '.' || byte == '+'; });
  const std::string_view digits(text.begin(), std::find(text.begin(), end, 'e'));
  int exponent = 0;
  std::from_chars(digits.end() + 1, end, exponent);
  const int scale = exponent + 1 - static_cast<int>(digits.size());
  return {buffer.data(), WriteDecimal(output, digits, scale)};
}

std::string FormatLongDouble(long double value) {
  std::array<char, kMaxLongDoubleBytes> buffer;
  std::string_view text(
      buffer.begin(),
      std::to_chars(buffer.begin(), buffer.end(), value, std::chars_format::fixed, 17).ptr);
  text = text.substr(0, text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.remove_suffix(1);
  return std::string(text == "-0" ? "0" : text);
}

}  // namespace pinkv
