// Numbers as text, with the syntax that Valkey accepts and produces.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace pinkv {

// Far more than the 1,100 bytes of the longest exact double. It bounds the time to parse one.
inline constexpr size_t kMaxDoubleBytes = 16384;

// Accepts only the canonical form: no plus sign, whitespace, leading zero or "-0".
std::optional<int64_t> ParseInteger(std::string_view text);

// Both accept infinities, and reject NaN, whitespace, overflow and underflow to zero.
std::optional<double> ParseDouble(std::string_view text);
std::optional<long double> ParseLongDouble(std::string_view text);
// Like ParseDouble, but overflow gives an infinity and underflow gives zero.
std::optional<double> ParseSaturatingDouble(std::string_view text);

using DoubleBuffer = std::array<char, 32>;
// The shortest digits that parse back to `value`, which is not NaN. May point into `buffer`.
std::string_view FormatDouble(double value, DoubleBuffer& buffer);

// A finite `value` with up to 17 decimals and no exponent, as INCRBYFLOAT stores it.
std::string FormatLongDouble(long double value);

}  // namespace pinkv
