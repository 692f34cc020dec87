// Numbers the key spaces of one collection in the range index. See docs/formats/range-run.md.
//
// A key space is a sorted set of opaque keys. A value type chooses what its spaces mean, and the
// range index needs only the number:
//   - An even space maps keys to values, and supports lookups by key.
//   - An odd space has keys without values, and supports only ranks and scans.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

namespace pinkv {

// Any number below kKeySpaceCount is valid. Format levels 1 to 4 have only the first two.
enum class KeySpaceId : uint8_t {
  kByField,         // range::FieldKey to a value or score.
  kByScore,         // range::ScoreKey. Sorted sets only.
  kFieldDeadlines,  // range::FieldKey to a stored expiry. Hashes only.
  kByDeadline,      // range::DeadlineKey. Hashes only.
};

// From here on, only the value type knows what the keys and values of a space mean.
inline constexpr KeySpaceId kFirstOpaqueKeySpace{4};
inline constexpr size_t kKeySpaceCount = 16;

constexpr bool IsValidKeySpace(KeySpaceId id) { return std::to_underlying(id) < kKeySpaceCount; }
constexpr bool HasValues(KeySpaceId id) { return std::to_underlying(id) % 2 == 0; }

}  // namespace pinkv
