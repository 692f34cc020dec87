// The Redis version reported to clients, which select features by it. Valkey reports the same.
#pragma once

#include <string_view>

namespace pinkv {

inline constexpr std::string_view kCompatibleRedisVersion = "7.2.4";
inline constexpr int kCompatibleRedisVersionNumber = 0x07'02'04;

}  // namespace pinkv
