// The types of values.
#pragma once

#include <cstdint>

namespace pinkv {

enum class ValueType : uint8_t { kString, kHash, kSet, kSortedSet };

}  // namespace pinkv
