// Sizes and durations as operators write and read them.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace pinkv {

// A lower limit or rate without a unit is more likely meant in KB, MB or GB than in bytes.
inline constexpr uint64_t kMinSizeWithoutUnit = 1'000'000;

// For example "4096", "150MB" or "1.5 GiB". Units ignore case.
Result<uint64_t> ParseSize(const std::string& text);
// Like ParseSize, but requires a unit below kMinSizeWithoutUnit. That includes "0", which could
// mean "no limit".
Result<uint64_t> ParseSizeLimit(const std::string& text);
// Bytes per second: "0", or a size limit with an optional "/s". Refuses "Mb", which could be bits.
Result<uint64_t> ParseRate(const std::string& text);
// For example "500ms", "120s", "2m", "1h" or "7d". The unit is required.
Result<Duration> ParseDuration(const std::string& text);
// A decimal integer without a unit.
Result<uint64_t> ParseCount(const std::string& text);

// For example "1.5 GiB".
std::string FormatSize(uint64_t bytes);
// For example "1.0 GiB of 4.0 GiB (25%)", or "-" if `bytes_total` is 0.
std::string FormatProgress(uint64_t bytes_done, uint64_t bytes_total);
// For example "250 ms", "4.2 s" or "3 min 20 s".
std::string FormatDuration(Duration duration);

}  // namespace pinkv
