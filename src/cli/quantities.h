// Sizes and durations as operators write and read them.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace pinkv {

// For example "4096", "150MB" or "1.5 GiB". Units ignore case.
Result<uint64_t> ParseSize(const std::string& text);
// For example "500ms", "120s", "2m" or "1h". The unit is required.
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
